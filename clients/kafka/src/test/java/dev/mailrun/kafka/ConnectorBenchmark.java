package dev.mailrun.kafka;

import static dev.mailrun.kafka.TestProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Times {@code mailrun kafka} on a backlog, and checks every mailbox. See scripts/bench-kafka. */
public final class ConnectorBenchmark implements Callable<Integer> {
  private static final String TOPIC = "scans";

  @Option(names = "--launcher", required = true)
  private String launcher;

  @Option(names = "--directory", required = true)
  private Path directory;

  @Option(names = "--addresses", required = true, split = ",")
  private List<String> addresses;

  @Option(names = "--connector-cores", required = true)
  private String connectorCores;

  @Option(names = "--java-options", description = "Further JVM options of the connector.")
  private String javaOptions = "";

  @Option(names = "--records")
  private int recordCount = 4_000_000;

  @Option(names = "--runs")
  private int runCount = 100_000;

  @Option(names = "--padding-bytes")
  private int paddingBytes = 200;

  @Option(names = "--uniform", description = "Instead of a Zipf distribution of the targets.")
  private boolean isUniform;

  @Option(names = "--keys", description = "Send to keys that the runs hold.")
  private boolean sendsToKeys;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ConnectorBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    try (var broker = new TestBroker(directory, List.of("-Xmx1g"));
        var client =
            MailrunClient.builder(ConnectionOptions.of(addresses))
                .requestTimeout(Duration.ofMinutes(2))
                .build()) {
      broker.createTopic(TOPIC, 12, Map.of());
      broker.createTopic("dead", 1, Map.of());
      startRuns(client);
      int[] targets = produceRecords(broker);
      String summary = measureConnector(broker);
      checkMailboxes(client, targets);
      assertThat(broker.readRecords("dead")).isEmpty();
      System.out.println(summary);
    }
    return 0;
  }

  /** The runs wait for another event, so no handler executes during the measurement. */
  private void startRuns(MailrunClient client) throws Exception {
    for (int first = 0; first < runCount; first += 500) {
      IntStream.range(first, Math.min(first + 500, runCount))
          .mapToObj(index -> client.startAsync("run-" + index, "script", createScript(index)))
          .toList()
          .forEach(CompletableFuture::join);
    }
    if (sendsToKeys) {
      for (int index = 0; index < runCount; index += 50) {
        String key = "run-" + index;
        waitUntil(key + " is claimed", () -> client.describeKey(key).isPresent());
      }
    }
  }

  private Object createScript(int index) {
    var wait = Map.of("op", "wait", "name", "end");
    var claim = Map.of("op", "claimKey", "key", "run-" + index);
    return Map.of("operations", sendsToKeys ? List.of(claim, wait) : List.of(wait));
  }

  private int[] produceRecords(TestBroker broker) {
    var random = new SplittableRandom();
    int[] targets = new int[recordCount];
    var text = new StringBuilder();
    random.ints((1 << 20) + paddingBytes, 'a', 'q').forEach(text::appendCodePoint);
    Map<String, Object> properties = Map.of("batch.size", 128 << 10, "compression.type", "lz4");
    try (var producer = broker.createProducer(properties)) {
      for (int index = 0; index < recordCount; index++) {
        targets[index] =
            isUniform
                ? random.nextInt(runCount)
                : (int) Math.pow(runCount, random.nextDouble()) - 1;
        int start = random.nextInt(1 << 20);
        String value =
            "{\"id\":"
                + index
                + ",\"type\":\"scan\",\"data\":{\"depot\":17,\"note\":\""
                + text.substring(start, start + paddingBytes)
                + "\"}}";
        var _ = producer.send(new ProducerRecord<>(TOPIC, "run-" + targets[index], value));
      }
    }
    return targets;
  }

  private Process startConnector(TestBroker broker, String metricsAddress) throws IOException {
    var builder =
        new ProcessBuilder(
            "taskset",
            "-c",
            connectorCores,
            launcher,
            "kafka",
            "--addresses=" + String.join(",", addresses),
            "--bootstrap-servers=" + broker.address,
            "--topics=" + TOPIC,
            "--group=" + TOPIC,
            "--dead-letter-topic=dead",
            sendsToKeys ? "--key={key}" : "--run-id={key}",
            "--event-name={/type}",
            "--reference-id={/id}",
            "--metrics-address=" + metricsAddress);
    builder.environment().put("MAILRUN_JAVA_OPTS", javaOptions);
    return builder.inheritIO().start();
  }

  private record Reading(double seconds, double recordCount, double cpuSeconds) {
    String describeSince(Reading start) {
      double count = recordCount - start.recordCount;
      return "%.0f events/s, %.1f us of CPU an event"
          .formatted(
              count / (seconds - start.seconds), (cpuSeconds - start.cpuSeconds) * 1e6 / count);
    }
  }

  private String measureConnector(TestBroker broker) throws Exception {
    String metricsAddress = TestProcess.findFreeAddress();
    var status = new StatusClient(() -> metricsAddress);
    List<Reading> readings = new ArrayList<>(List.of(new Reading(System.nanoTime() / 1e9, 0, 0)));
    Process connector = startConnector(broker, metricsAddress);
    try {
      while (readings.getLast().recordCount() < recordCount) {
        Thread.sleep(250);
        readings.add(
            new Reading(
                System.nanoTime() / 1e9,
                status.readValues("mailrun_kafka_records_total").sum(),
                connector.info().totalCpuDuration().orElseThrow().toNanos() / 1e9));
      }
      broker.waitUntilCommitted(TOPIC);
      return "From the start: %s. From 25%% to 90%% of the records: %s. Retries: %.0f"
          .formatted(
              readings.getLast().describeSince(readings.getFirst()),
              findReading(readings, 0.9).describeSince(findReading(readings, 0.25)),
              status.readValues("mailrun_kafka_retries_total").sum());
    } finally {
      connector.destroy();
      connector.waitFor();
    }
  }

  private Reading findReading(List<Reading> readings, double fraction) {
    return readings.stream()
        .filter(reading -> reading.recordCount() >= fraction * recordCount)
        .findFirst()
        .orElseThrow();
  }

  private void checkMailboxes(MailrunClient client, int[] targets) {
    int[] expectedCounts = new int[runCount];
    IntStream.of(targets).forEach(target -> expectedCounts[target]++);
    int threadCount = 64;
    IntStream.range(0, threadCount)
        .mapToObj(
            thread ->
                CompletableFuture.runAsync(
                    () -> {
                      for (int run = thread; run < runCount; run += threadCount) {
                        checkMailbox(client, run, targets, expectedCounts[run]);
                      }
                    },
                    Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void checkMailbox(MailrunClient client, int run, int[] targets, int eventCount) {
    int[] indexes =
        client.listEvents("run-" + run).mapToInt(e -> Integer.parseInt(e.referenceId())).toArray();
    assertThat(indexes).as("run-" + run).hasSize(eventCount).isSorted();
    assertThat(IntStream.of(indexes).distinct().filter(index -> targets[index] == run).count())
        .isEqualTo(eventCount);
  }
}
