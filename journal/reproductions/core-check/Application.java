import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.*;
import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/** The worker and the SDK senders of record.py. Each process writes one JSON object a line. */
public class Application {
  static final int SINK_COUNT = 16;
  static final int CHAIN_ROUND_COUNT = 60;
  static final List<String> NAMES = List.of("a", "b", "a", "b", "noise");
  static FileOutputStream recordFile;
  static String processName;

  public static void main(String[] arguments) throws Exception {
    processName = arguments[2];
    recordFile = new FileOutputStream(processName + ".jsonl", true);
    var connection = ConnectionOptions.of(arguments[1].split(","))
        .withCaFile(Path.of("secrets/ca.crt"))
        .withAccessToken(Files.readString(Path.of("secrets/tokens/" + (arguments[0].equals("worker") ? "worker" : "send") + ".token")));
    switch (arguments[0]) {
      case "worker" -> runWorkers(connection, Integer.parseInt(arguments[3]));
      case "load" -> runLoad(connection, Long.parseLong(arguments[3]), Long.parseLong(arguments[4]), Integer.parseInt(arguments[5]));
      default -> runSurge(connection, Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
    }
  }

  /** Writes without a buffer, so that the record survives SIGKILL. */
  static void writeRecord(String kind, String runId, Object... fields) {
    var line = new StringBuilder("{\"kind\":\"" + kind + "\",\"run\":\"" + runId + "\",\"process\":\"" + processName
        + "\",\"end\":" + System.currentTimeMillis());
    for (int index = 0; index < fields.length; index += 2) {
      Object value = fields[index + 1];
      line.append(",\"").append(fields[index]).append("\":").append(value instanceof String ? "\"" + value + "\"" : value);
    }
    try {
      recordFile.write(line.append("}\n").toString().getBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static EventKey<byte[]> getKey(String name) {
    return EventKey.of(name, byte[].class);
  }

  static byte[] createPayload(String runId, String referenceId) {
    return (runId + "/" + referenceId + ";").repeat(referenceId.equals("r7") ? 500 : 4).getBytes();
  }

  static byte[] createRandomPayload(String referenceId, int size) {
    byte[] payload = new byte[size];
    new SplittableRandom(referenceId.hashCode()).nextBytes(payload);
    return payload;
  }

  static List<Long> listSequences(String runId, List<Received<byte[]>> events) {
    for (var event : events) {
      if (!event.name().contains("/") && !Arrays.equals(event.payload(), createPayload(runId, event.referenceId().value()))) {
        writeRecord("wrong_payload", runId, "sequence", event.sequence());
      }
    }
    return events.stream().map(Received::sequence).toList();
  }

  static void runWorkers(ConnectionOptions connection, int instanceCount) throws Exception {
    var smallWorker = Worker.builder(connection)
        .workerId(processName + "-small")
        .maxConcurrentTasks(Integer.parseInt(System.getenv().getOrDefault("SMALL_WORKER_TASKS", "4")))
        .register(WorkflowDefinition.of("chain", Integer.class, Application::runChain))
        .register(WorkflowDefinition.of("chain-child", String.class, (context, input) -> {
          context.sleep(Duration.ofMillis(100));
          return input;
        }))
        .start();
    Runtime.getRuntime().addShutdownHook(new Thread(smallWorker::close));
    IntStream.range(0, instanceCount).mapToObj(index -> startWorker(connection, index)).toList().getFirst().awaitTermination();
  }

  static Worker startWorker(ConnectionOptions connection, int instanceIndex) {
    var worker = Worker.builder(connection)
        .workerId(processName + "-" + instanceIndex)
        .register(WorkflowDefinition.of("plain", Integer.class, Application::readEvents))
        .register(WorkflowDefinition.of("policy", Integer.class, Application::readEvents)
            .discardUnread(getKey("noise")).forwardUnreadTo("collector"))
        .register(WorkflowDefinition.of("collector", Integer.class,
            (context, input) -> context.closeMailbox().stream().map(event -> event.referenceId().value()).toList()))
        .register(WorkflowDefinition.of("child", String.class, (context, input) -> {
          context.sleep(Duration.ofMillis(100));
          return input;
        }))
        .register(WorkflowDefinition.of("churn", Integer.class, (context, input) -> {
          for (int count = 0; count < 5; count++) {
            var event = context.waitFor(getKey("surge"));
            if (!Arrays.equals(event.payload(), createRandomPayload(event.referenceId().value(), event.payload().length))) {
              writeRecord("wrong_payload", context.runId(), "sequence", event.sequence());
            }
            writeRecord("churn", context.runId(), "sequence", event.sequence(), "position", input + count + 1);
          }
          return context.continueAsNew(input + 5);
        }))
        .register(WorkflowDefinition.of("sink", Integer.class, (context, input) -> context.waitFor(getKey("end")).sequence()))
        .start();
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
    return worker;
  }

  /** Performs six operations that derive from the run ID. A third of the runs continue as new after three. */
  static String readEvents(WorkflowContext context, Integer firstIndex) {
    String runId = context.runId();
    int seed = runId.hashCode() & Integer.MAX_VALUE;
    for (int index = firstIndex; index < 6; index++) {
      if (index == 3 && firstIndex == 0 && seed % 3 == 0) {
        return context.continueAsNew(3);
      }
      var random = new SplittableRandom(seed * 8L + index);
      var names = List.of(List.of("a"), List.of("b"), List.of("a", "b")).get(random.nextInt(3));
      int timeoutMs = new int[] {0, 20, 300, 700, 1500, 3000}[random.nextInt(6)];
      boolean closesNames = random.nextInt(8) == 0;
      var options = WaitOptions.timeout(Duration.ofMillis(timeoutMs));
      long callTime = System.currentTimeMillis();
      var events = context.waitForBatch(names.stream().map(Application::getKey).toList(), 1 + random.nextInt(2) * 2,
          closesNames ? options.closeOnTimeout() : options);
      writeRecord("wait", runId, "index", index, "names", String.join(",", names), "timeout", timeoutMs,
          "closes", closesNames, "sequences", listSequences(runId, events), "start", callTime);
      int stepIndex = index;
      int action = random.nextInt(10);
      String result = "";
      if (action < 4) {
        try {
          result = context.step("step" + index, String.class, action == 0 ? StepOptions.DEFAULT.atMostOnce() : StepOptions.DEFAULT, step -> {
            String nonce = Long.toHexString(ThreadLocalRandom.current().nextLong());
            writeRecord("step", runId, "index", stepIndex, "key", step.idempotencyKey(), "nonce", nonce, "atMostOnce", action == 0);
            Thread.sleep(action == 1 ? Integer.parseInt(System.getenv().getOrDefault("LONG_STEP_MILLIS", "400")) : 2);
            return nonce;
          });
        } catch (StepFailedException e) {
          writeRecord("step_failed", runId, "index", index, "type", e.failureType());
        }
      } else if (action == 4) {
        String sinkId = "sink-" + random.nextInt(SINK_COUNT);
        long sequence = context.send(sinkId, getKey(runId + "/" + index), new byte[1]);
        writeRecord("transfer", runId, "index", index, "sink", sinkId, "sequence", sequence);
      } else if (action == 6) {
        // The receiver may be open, closed, or about to start.
        String receiverId = "run-" + (Integer.parseInt(runId.substring(4)) + random.nextInt(150));
        long sequence = 0;
        try {
          sequence = context.send(receiverId, getKey(runId + "/" + index), new byte[1]);
        } catch (SendRefusedException e) {
          // A sequence of 0 records the refusal.
        }
        writeRecord("transfer", runId, "index", index, "sink", receiverId, "sequence", sequence);
      } else if (action == 5) {
        String childId = runId + "-child" + index;
        result = context.startChild(childId, "child", childId, String.class).awaitResult();
        writeRecord("child", runId, "index", index, "isCorrect", result.equals(childId));
      }
    }
    if (seed % 5 == 0) {
      writeRecord("drain", runId, "sequences", listSequences(runId, context.closeMailbox()));
    }
    if (seed % 7 == 0) {
      throw new TerminalException("planned failure");
    }
    return runId;
  }

  record ChainState(int round, long checksum) {}

  /** Executes consecutive steps for longer than a task's time slice, and returns a checksum of their results. */
  static long runChain(WorkflowContext context, Integer seed) {
    var state = new ChainState(0, 0);
    if (seed % 2 == 0) {
      state = context.loop("rounds", ChainState.class, state,
          current -> current.round() == CHAIN_ROUND_COUNT ? Loop.exit(current) : Loop.next(runRound(context, seed, current)));
    }
    while (state.round() < CHAIN_ROUND_COUNT) {
      state = runRound(context, seed, state);
    }
    var childIds = IntStream.range(0, 5).mapToObj(index -> context.runId() + "-child" + index).toList();
    var children = context.startChildren(childIds.stream().map(id -> new ChildRequest(id, "chain-child", id)).toList(), String.class);
    writeRecord("child", context.runId(), "isCorrect", context.awaitResults(children).equals(childIds));
    return state.checksum();
  }

  /** Executes one step or three parallel ones. Each is ordinary, at-most-once, or fails its first attempt. */
  static ChainState runRound(WorkflowContext context, int seed, ChainState state) {
    String runId = context.runId();
    var random = new SplittableRandom(seed * 1000L + state.round());
    var steps = IntStream.range(0, random.nextInt(4) == 0 ? 3 : 1).mapToObj(branch -> {
      int index = state.round() * 3 + branch;
      int durationMillis = random.nextInt(250);
      boolean isAtMostOnce = random.nextInt(5) == 0;
      boolean failsOnce = !isAtMostOnce && random.nextInt(100) == 0;
      return new Step<>("step" + index, String.class, isAtMostOnce ? StepOptions.DEFAULT.atMostOnce() : StepOptions.DEFAULT, step -> {
        if (failsOnce && step.attempt() == 1) {
          throw new IOException("planned failure");
        }
        String nonce = Long.toHexString(ThreadLocalRandom.current().nextLong(1L << 40));
        writeRecord("step", runId, "index", index, "key", step.idempotencyKey(), "nonce", nonce, "atMostOnce", isAtMostOnce,
            "checksum", state.checksum());
        Thread.sleep(durationMillis);
        return nonce;
      });
    }).toList();
    long checksum = state.checksum();
    try {
      checksum += context.parallel(steps).stream().mapToLong(nonce -> Long.parseLong(nonce, 16)).sum() * (state.round() + 1);
    } catch (StepFailedException e) {
      writeRecord("step_failed", runId, "index", state.round(), "type", e.failureType());
    }
    return new ChainState(state.round() + 1, checksum);
  }

  static void startRun(MailrunClient client, String runId, String workflow, int input) {
    long start = System.currentTimeMillis();
    client.startAsync(runId, workflow, input).whenComplete((result, error) ->
        writeRecord("start", runId, "start", start, "answer", error == null ? result.toString().toLowerCase(Locale.ROOT)
            : error instanceof RequestRefusedException || error.getCause() instanceof RequestRefusedException ? "refused" : "unknown"));
  }

  static CompletableFuture<?> sendEvent(MailrunClient client, String runId, String name, String referenceId, byte[] payload, long order) {
    long start = System.currentTimeMillis();
    return client.sendAsync(runId, getKey(name), payload, ReferenceId.of(referenceId)).handle((result, error) -> {
      String answer = "unknown";
      long sequence = 0;
      boolean conflict = false;
      if (result instanceof SendResult.Accepted accepted) {
        answer = "accepted";
        sequence = accepted.sequence();
      } else if (result instanceof SendResult.Duplicate duplicate) {
        answer = "duplicate";
        sequence = duplicate.sequence();
        conflict = duplicate.conflict();
      } else if (result instanceof SendResult.Refused refused) {
        answer = refused.code().name().toLowerCase(Locale.ROOT);
      }
      writeRecord("send", runId, "start", start, "name", name, "reference", referenceId, "answer", answer,
          "sequence", sequence, "conflict", conflict, "order", order);
      return null;
    });
  }

  static void runLoad(ConnectionOptions connection, long startTime, long endTime, int runsPerSecond) throws Exception {
    var random = new Random();
    long order = 0;
    try (var client = MailrunClient.builder(connection).build()) {
      for (int index = 0; System.currentTimeMillis() < endTime; index++) {
        Thread.sleep(Math.max(0, startTime + index * 1000L / runsPerSecond - System.currentTimeMillis()));
        startRun(client, "run-" + index, index % 2 == 0 ? "plain" : "policy", 0);
        // Every 20 s, 24 chains fill the small workers.
        if (index % (20 * runsPerSecond) < 24) {
          startRun(client, "chain-" + index, "chain", index);
        }
        for (int count = 0; count < 7; count++) {
          String runId = "run-" + Math.max(0, index + 2 - random.nextInt(4 * runsPerSecond));
          int reference = random.nextInt(15);
          String name = random.nextInt(20) == 0 ? "a" : NAMES.get(reference % 5);
          sendEvent(client, runId, name, "r" + reference, createPayload(runId, "r" + reference), 0);
        }
        for (int count = 0; count < 3; count++) {
          order++;
          sendEvent(client, "sink-" + index % 16, "ordered", "o" + order, new byte[8], order);
        }
      }
    }
    Thread.sleep(500);
  }

  /** Offers sendCount pipelined sends of payloadSize bytes, in bursts of 2 MB or 5,000 sends every 50 ms. */
  static void runSurge(ConnectionOptions connection, int sendCount, int payloadSize) throws Exception {
    // The churn runs delete what they have read, which makes the nodes clean their record logs.
    String prefix = payloadSize > 1000 ? "churn-" : "sink-";
    try (var client = MailrunClient.builder(connection).build()) {
      client.start("sink-0", "sink", 0);
      for (int order = 1; order <= sendCount; order++) {
        String referenceId = processName + "-" + order;
        sendEvent(client, prefix + order % SINK_COUNT, "surge", referenceId, createRandomPayload(referenceId, payloadSize), order);
        if (order % Math.min(5000, 2_000_000 / payloadSize) == 0) {
          Thread.sleep(50);
        }
      }
    }
    Thread.sleep(500);
  }
}
