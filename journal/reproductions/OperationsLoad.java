import com.fasterxml.jackson.databind.*;
import dev.mailrun.sdk.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Times queries and bulk commands beside live sends. operations-load starts it with a cluster.
 *
 * <p>Of RUN_COUNT runs, 70% are shipments that get the sends, 15% wait, and 15% have failed.
 */
static final ObjectMapper JSON = new ObjectMapper();
static final List<String> EVENT_NAMES = List.of("payment", "customs", "delivered");

final AtomicInteger errorCount = new AtomicInteger();
final Queue<long[]> startsAndLatencies = new ConcurrentLinkedQueue<>();
final List<Phase> phases = new ArrayList<>();
Path secrets;
MailrunClient client;

record Phase(String description, long startNanos, long endNanos) {}

void main(String[] arguments) throws Exception {
  secrets = Path.of(arguments[0]);
  int runCount = Integer.parseInt(arguments[1]);
  int sendRate = Integer.parseInt(arguments[2]);
  int shipmentCount = runCount * 70 / 100;
  int bulkCount = runCount * 15 / 100;
  client = MailrunClient.builder(
      ConnectionOptions.of("127.0.0.1:7421", "127.0.0.1:7431", "127.0.0.1:7441")
          .withCaFile(secrets.resolve("ca.crt")).withAccessToken(readToken("admin"))).build();

  long failUntil = System.currentTimeMillis() + 10_000 + bulkCount / 10;
  String label = "{\"op\": \"setLabel\", \"name\": \"group\", \"value\": \"%s\"}";
  String script = "{\"operations\": [" + label + ", %s]}";
  String wait = "{\"op\": \"wait\", \"name\": \"a\"}";
  startRuns("scr-failed-", bulkCount, "script",
      script.formatted("failed", "{\"op\": \"step\", \"name\": \"a\", \"failUntil\": " + failUntil + "}"));
  startRuns("scr-waiting-", bulkCount, "script", script.formatted("waiting", wait));
  startRuns("scrip-", 100, "script", script.formatted("rare", wait));
  startRuns("order-", shipmentCount, "shipment", "{}");
  Thread.sleep(Math.max(0, failUntil - System.currentTimeMillis()));

  Thread.ofPlatform().daemon().start(() -> sendEvents(shipmentCount, sendRate));
  Thread.sleep(15_000);
  long idleNanos = System.nanoTime();
  Thread.sleep(10_000);
  phases.add(new Phase("no operation", idleNanos, System.nanoTime()));
  timeQuery("admin", "workflows");
  timeQuery("admin", "runs?status=failed");
  timeQuery("admin", "runs?label=group:rare");
  timeQuery("admin", "runs?waitingFor=absent");
  for (String token : List.of("scr", "scrip")) {
    timeQuery(token, "runs");
    timeQuery(token, "run-count");
    timeQuery(token, "workflows");
  }
  timeCommand("reset", "--status", "failed", "--dry-run");
  timeCommand("reset", "--status", "failed");
  timeCommand("terminate", "--label", "group:waiting");
  timeCommand("erase", "--label", "group:waiting");
  Thread.sleep(3_000);

  for (Phase phase : phases) {
    long[] millis = startsAndLatencies.stream()
        .filter(send -> send[0] >= phase.startNanos && send[0] < phase.endNanos)
        .mapToLong(send -> send[1] / 1_000_000).sorted().toArray();
    System.out.printf("%s; ack %d/%d/%d%n", phase.description,
        millis[millis.length / 2], millis[millis.length * 99 / 100], millis[millis.length - 1]);
  }
  System.out.println("ack is p50/p99/max in ms; failed sends: " + errorCount);
  System.exit(0);
}

String readToken(String name) throws Exception {
  return Files.readString(secrets.resolve("tokens/" + name + ".token")).strip();
}

void startRuns(String prefix, int count, String workflow, String inputJson) throws Exception {
  JsonNode input = JSON.readTree(inputJson);
  var inFlight = new Semaphore(2_000);
  for (int index = 0; index < count; index++) {
    inFlight.acquire();
    startRun(prefix + index, workflow, input, inFlight);
  }
  inFlight.acquire(2_000);
}

void startRun(String runId, String workflow, JsonNode input, Semaphore inFlight) {
  client.startAsync(runId, workflow, input).whenComplete((_, error) -> {
    if (error == null) {
      inFlight.release();
    } else {
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS)
          .execute(() -> startRun(runId, workflow, input, inFlight));
    }
  });
}

/** Latency counts from each send's scheduled time. */
void sendEvents(int shipmentCount, int rate) {
  long firstNanos = System.nanoTime();
  for (int index = 0; index < EVENT_NAMES.size() * shipmentCount; index++) {
    long dueNanos = firstNanos + index * 1_000_000_000L / rate;
    LockSupport.parkNanos(dueNanos - System.nanoTime());
    var key = EventKey.of(EVENT_NAMES.get(index / shipmentCount), String.class);
    client.sendAsync("order-" + index % shipmentCount, key, UUID.randomUUID().toString(), ReferenceId.of("r" + index))
        .whenComplete((_, error) -> {
          errorCount.addAndGet(error == null ? 0 : 1);
          startsAndLatencies.add(new long[] {dueNanos, System.nanoTime() - dueNanos});
        });
  }
}

void timeQuery(String token, String path) throws Exception {
  long startNanos = System.nanoTime();
  var millis = new ArrayList<Long>();
  long count = 0;
  for (int attempt = 0; attempt < 3; attempt++) {
    long attemptNanos = System.nanoTime();
    count = 0;
    // A page may be short, so this follows the pages to 100 runs, as the console does.
    for (String next = ""; next != null && count < 100; ) {
      String page = next.isEmpty() ? "" : (path.contains("?") ? "&" : "?") + "pageToken=" + next;
      JsonNode answer = runProcess("curl", "-sf", "--cacert", secrets + "/ca.crt", "-H",
          "Authorization: Bearer " + readToken(token), "https://127.0.0.1:7420/v1/" + path + page);
      count += answer.has("count") ? answer.get("count").asLong() : answer.required("runs").size();
      next = answer.path("nextPageToken").textValue();
    }
    millis.add((System.nanoTime() - attemptNanos) / 1_000_000);
  }
  phases.add(new Phase("%s %s: %d in %s ms".formatted(token, path, count, millis), startNanos, System.nanoTime()));
}

void timeCommand(String... arguments) throws Exception {
  var command = new ArrayList<>(List.of("bin/mailrun"));
  command.addAll(List.of(arguments));
  command.addAll(List.of("--json", "--url", "https://127.0.0.1:7420", "--ca-file", secrets + "/ca.crt",
      "--token-file", secrets + "/tokens/admin.token"));
  long startNanos = System.nanoTime();
  JsonNode summary = runProcess(command.toArray(String[]::new));
  double seconds = (System.nanoTime() - startNanos) / 1e9;
  long count = summary.required("runCount").asLong();
  phases.add(new Phase("%s: %d in %.1f s, %.0f/s, %s refused".formatted(
      String.join(" ", arguments), count, seconds, count / seconds, summary.get("refusedCount")),
      startNanos, System.nanoTime()));
}

JsonNode runProcess(String... command) throws Exception {
  Process process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  return JSON.readTree(process.getInputStream().readAllBytes());
}
