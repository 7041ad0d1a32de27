package dev.mailrun.kafka;

import static dev.mailrun.kafka.TestBroker.getHeader;
import static dev.mailrun.kafka.TestProcess.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.mailrun.sdk.EventInfo;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceAccessMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.ResourceLockTarget;
import picocli.CommandLine;

/** Runs connector processes between a real broker and a real cluster. */
@Timeout(600)
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock(
    value = "servers",
    mode = ResourceAccessMode.READ,
    target = ResourceLockTarget.CHILDREN)
class ConnectorTest {
  private static final String WITH_START = "--run-id={key} --event-name=scan --start-workflow=w ";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestBroker broker;
  private static TestNodes nodes;
  private static MailrunClient client;

  private final List<TestProcess> processes = new ArrayList<>();
  private String topic;
  private String deadLetterTopic;

  private record RunningConnector(TestProcess process, StatusClient status) {}

  public static final class ConnectorMain {
    public static void main(String[] arguments) {
      System.exit(
          new CommandLine(new KafkaCommand())
              .setOverwrittenOptionsAllowed(true)
              .execute(arguments));
    }

    private ConnectorMain() {}
  }

  @BeforeAll
  static void startServers() throws Exception {
    nodes = new TestNodes(directory);
    broker = new TestBroker(directory, TestProcess.SMALL_JVM);
    nodes.formCluster();
    client =
        MailrunClient.builder(nodes.createConnection())
            .requestTimeout(Duration.ofMinutes(2))
            .build();
  }

  @AfterAll
  static void stopServers() {
    try (var _ = broker;
        var _ = nodes) {
      client.close();
    }
  }

  @BeforeEach
  void createDeadLetterTopic(TestInfo test) throws Exception {
    topic = test.getTestMethod().orElseThrow().getName();
    deadLetterTopic = topic + "-dead";
    broker.createTopic(deadLetterTopic, 1, Map.of());
  }

  @AfterEach
  void stopConnectors() {
    processes.forEach(TestProcess::close);
  }

  private RunningConnector startConnector(String options) throws Exception {
    return startConnector(TestProcess.SMALL_JVM, options);
  }

  private RunningConnector startConnector(List<String> jvmOptions, String options)
      throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--addresses=" + String.join(",", nodes.clientAddresses),
                "--token-file=" + nodes.credentials.getTokenFile("send"),
                "--ca-file=" + nodes.credentials.getCaFile(),
                "--bootstrap-servers=" + broker.address,
                "--topics=" + topic,
                "--group=" + topic,
                "--reference-id={position}",
                "--dead-letter-topic=" + deadLetterTopic,
                "--metrics-address=127.0.0.1:0"));
    arguments.addAll(List.of(options.strip().split(" ")));
    Path logFile = directory.resolve(topic + "-" + processes.size() + ".log");
    processes.add(new TestProcess(logFile, jvmOptions, ConnectorMain.class, arguments));
    return new RunningConnector(
        processes.getLast(), StatusClient.createFromLog(processes.getLast()));
  }

  private String writeProperties(String text) throws Exception {
    return "--kafka-properties="
        + Files.writeString(Files.createTempFile(directory, topic, ".properties"), text);
  }

  /** Writes a record for each pair of a key and a value, all with one timestamp. */
  private void produce(String... keysAndValues) throws Exception {
    try (var producer = broker.createProducer(Map.of("max.request.size", 8 << 20))) {
      long timestamp = System.currentTimeMillis();
      for (int index = 0; index < keysAndValues.length; index += 2) {
        String key = keysAndValues[index];
        producer
            .send(new ProducerRecord<>(topic, 0, timestamp, key, keysAndValues[index + 1]))
            .get();
      }
    }
  }

  private static List<String> readPayloads(String runId) {
    if (client.describe(runId).isEmpty()) {
      return List.of();
    }
    return client
        .listEvents(runId)
        .map(event -> client.getEvent(runId, event.sequence()).payload().orElseThrow())
        .map(payload -> new String(payload.getBytes(), UTF_8))
        .toList();
  }

  private List<String> readDeadLetterHeaders(String name) throws Exception {
    return broker.readRecords(deadLetterTopic).stream()
        .map(record -> getHeader(record, name))
        .toList();
  }

  private long readCommittedOffset() throws Exception {
    return broker.readCommittedOffsets(topic).getOrDefault(new TopicPartition(topic, 0), -1L);
  }

  @Test
  @ResourceLock("servers")
  void forwardsEachRecordOnceAndInOrderThroughFaults() throws Exception {
    broker.createTopic(topic, 6, Map.of());
    String options =
        WITH_START + writeProperties("session.timeout.ms=3000\nheartbeat.interval.ms=300");
    var isStopped = new AtomicBoolean();
    var production =
        CompletableFuture.supplyAsync(() -> produceUntil(isStopped), Thread::startVirtualThread);
    try {
      RunningConnector first = startConnector(options);
      waitForProgress(first);
      RunningConnector second = startConnector(options);
      waitForProgress(second);

      first.process().restart();
      waitForProgress(first);

      nodes.processes.get(0).restart();
      waitForProgress(first);

      // The group expels the frozen instance, which then resumes with records that it has read.
      second.process().sendSignal("STOP");
      waitUntil(
          "one instance has all partitions",
          () -> first.status().readValues("mailrun_kafka_lag_records").count() == 6);
      waitForProgress(first);
      second.process().sendSignal("CONT");
      waitForProgress(second);

      broker.process.restart();
      waitForProgress(second);

      second.process().sendSignal("TERM");
      second.process().waitForExit();
      waitForProgress(first);
    } finally {
      isStopped.set(true);
    }
    Map<String, List<Future<RecordMetadata>>> recordsByRunId = production.get();
    broker.waitUntilCommitted(topic);

    for (var entry : recordsByRunId.entrySet()) {
      List<Long> expectedOffsets = new ArrayList<>();
      for (Future<RecordMetadata> record : entry.getValue()) {
        expectedOffsets.add(record.get().offset());
      }
      List<Long> offsets =
          client
              .listEvents(entry.getKey())
              .map(event -> Long.parseLong(event.referenceId().split(":", -1)[2]))
              .toList();
      assertThat(offsets).as(entry.getKey()).isEqualTo(expectedOffsets);
    }
    assertThat(broker.readRecords(deadLetterTopic)).isEmpty();
  }

  /** A few runs of each group of 6,000 records get most of them. */
  private Map<String, List<Future<RecordMetadata>>> produceUntil(AtomicBoolean isStopped) {
    Map<String, List<Future<RecordMetadata>>> recordsByRunId = new HashMap<>();
    var random = new SplittableRandom(1);
    try (var producer = broker.createProducer(Map.of())) {
      for (int index = 0; !isStopped.get(); index++) {
        String runId = "faults-" + index / 6_000 + "-" + (int) Math.pow(60, random.nextDouble());
        recordsByRunId
            .computeIfAbsent(runId, _ -> new ArrayList<>())
            .add(producer.send(new ProducerRecord<>(topic, runId, Integer.toString(index))));
        if (index % 10 == 0) {
          LockSupport.parkNanos(5_000_000);
        }
      }
    }
    return recordsByRunId;
  }

  private static void waitForProgress(RunningConnector connector) throws Exception {
    double expectedCount = connector.status().countRecords("accepted") + 1_000;
    waitUntil(
        "more records are accepted",
        () -> connector.status().countRecords("accepted") >= expectedCount);
  }

  @Test
  void deadLettersEachMalformedOrRefusedRecordWithItsReason() throws Exception {
    broker.createTopic(topic, 1, Map.of("max.message.bytes", "8000000"));
    for (String runId : List.of("open", "closed", "full")) {
      client.start(runId, "w", null);
    }
    client.terminate("closed", "test");
    String first = "{\"id\":1,\"type\":\"scan\"}";
    String last = "{\"id\":9,\"type\":\"paid\"}";
    String large = "{\"id\":%d,\"type\":\"scan\",\"padding\":\"" + "x".repeat(800_000) + "%s\"}";
    produce(
        "open",
        first,
        "open",
        first,
        "open",
        "{\"id\":1,\"type\":\"scan\",\"other\":true}",
        "open",
        "{\"id\":2,",
        "open",
        null,
        null,
        first,
        "open",
        "{\"type\":\"ping\"}",
        "open",
        large.formatted(3, "x".repeat(400_000)),
        "closed",
        first,
        "missing",
        first,
        "full",
        large.formatted(1, ""),
        "full",
        large.formatted(2, ""),
        "full",
        large.formatted(3, ""),
        "open",
        last);

    var connector =
        startConnector(
            "--run-id={key} --event-name={/type} --event-types=scan,paid=payment --reference-id={/id} --wait-timeout=PT0.3S");
    broker.waitUntilCommitted(topic);

    assertThat(readPayloads("open")).containsExactly(first, last);
    assertThat(client.listEvents("open").map(EventInfo::name)).containsExactly("scan", "payment");
    List<ConsumerRecord<String, String>> deadLetters = broker.readRecords(deadLetterTopic);
    assertThat(deadLetters)
        .extracting(
            record -> getHeader(record, "mailrun-offset"),
            record -> getHeader(record, "mailrun-reason"))
        .containsExactlyInAnyOrder(
            tuple("2", "conflict"),
            tuple("3", "malformed"),
            tuple("4", "malformed"),
            tuple("5", "malformed"),
            tuple("7", "payload_too_large"),
            tuple("8", "run_closed"),
            tuple("9", "run_not_found"),
            tuple("12", "quota_exceeded"));
    List<ConsumerRecord<String, String>> originals = broker.readRecords(topic);
    for (var deadLetter : deadLetters) {
      var original = originals.get(Integer.parseInt(getHeader(deadLetter, "mailrun-offset")));
      assertThat(deadLetter.key()).isEqualTo(original.key());
      assertThat(deadLetter.value()).isEqualTo(original.value());
    }
    assertThat(connector.status().countRecords("ignored")).isEqualTo(1);
    assertThat(connector.status().countRecords("dead_letter")).isEqualTo(8);
    assertThat(connector.process().readLog())
        .contains("at offset 3 to the dead-letter topic " + deadLetterTopic + " as malformed: ")
        .contains("at offset 8 to the dead-letter topic " + deadLetterTopic + " as run_closed: ");

    // A second connector forwards the dead letters, once the missing run exists.
    client.start("missing", "w", null);
    broker.createTopic("dead-again", 1, Map.of());
    String sourceTopic = topic;
    topic = deadLetterTopic;
    deadLetterTopic = "dead-again";
    startConnector(
        "--run-id={key} --event-name={/type} --reference-id={header:mailrun-reference-id} --wait-timeout=PT0S");
    broker.waitUntilCommitted(topic);
    assertThat(client.listEvents("missing").map(EventInfo::referenceId)).containsExactly("1");
    assertThat(readDeadLetterHeaders("mailrun-topic")).hasSize(7).containsOnly(sourceTopic);
  }

  @Test
  void commitsNoRecordBeforeItsRunOrItsDeadLetterExists() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    setMaxDeadLetterBytes(100);
    client.start("present", "w", null);
    produce("present", "0", "late", "1", "late", "2", "present", "{", "present", "4", "late", "5");

    var connector = startConnector("--run-id={key} --event-name=scan --wait-timeout=PT1H");
    waitUntil("other runs are served", () -> readPayloads("present").equals(List.of("0", "4")));
    waitUntil("the first record is committed", () -> readCommittedOffset() >= 1);
    assertThat(readCommittedOffset()).isEqualTo(1);
    assertThat(connector.status().readValues("mailrun_kafka_lag_records").sum()).isEqualTo(4);

    client.start("late", "w", null);
    waitUntil("the late run is served", () -> readPayloads("late").size() == 3);
    assertThat(readPayloads("late")).containsExactly("1", "2", "5");
    waitUntil("its records are committed", () -> readCommittedOffset() >= 3);
    assertThat(readCommittedOffset()).isEqualTo(3);
    waitUntil(
        "the health names the cause",
        () -> connector.status().readHealth().matches("(?s)503 .*offset 3.*RecordTooLarge.*"));

    setMaxDeadLetterBytes(1 << 20);
    broker.waitUntilCommitted(topic);
    assertThat(readDeadLetterHeaders("mailrun-offset")).containsExactly("3");
  }

  private void setMaxDeadLetterBytes(int byteCount) throws Exception {
    setMaxMessageBytes(deadLetterTopic, byteCount);
  }

  private void setMaxMessageBytes(String topicName, int byteCount) throws Exception {
    setTopicConfig(topicName, "max.message.bytes", Integer.toString(byteCount));
  }

  private void setTopicConfig(String topicName, String name, String value) throws Exception {
    var entry = new ConfigEntry(name, value);
    broker
        .admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, topicName),
                List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  @Test
  void buffersCommittedTransactionsAtKeysAndCountsOpenOnesAsLag() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    var connector =
        startConnector(
            "--key=dhl/{key} --event-name=scan " + writeProperties("group.protocol=consumer"));
    try (var producer = broker.createProducer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      writeTransaction(producer, "1");
      producer.commitTransaction();
      writeTransaction(producer, "2");
      producer.abortTransaction();
      broker.waitUntilCommitted(topic);
      assertThat(connector.status().readHealth()).isEqualTo("200 ok\n");

      writeTransaction(producer, "3");
      produce("7", "4");
      waitUntil(
          "the lag grows",
          () ->
              connector.status().readValues("mailrun_kafka_lag_seconds").sum() > 3
                  && connector.status().readValues("mailrun_kafka_lag_records").sum() == 2);
      // A send that is repeated after a late answer counts as a duplicate.
      StatusClient status = connector.status();
      assertThat(status.countRecords("queued") + status.countRecords("duplicate")).isEqualTo(1);
      producer.commitTransaction();
    }
    broker.waitUntilCommitted(topic);
    waitUntil("the lag falls", () -> connector.status().readValues("mailrun_kafka_lag").sum() < 2);

    WorkflowDefinition<Void> tracker =
        WorkflowDefinition.of(
            "tracker",
            Void.class,
            (context, _) -> {
              context.claimKey("dhl/7");
              return context.waitFor(EventKey.of("end", Void.class)).payload();
            });
    try (var _ = Worker.builder(nodes.createConnection()).register(tracker).start()) {
      client.start("holder", "tracker", null);
      produce("7", "5");
      waitUntil("the holder has the events", () -> readPayloads("holder").contains("5"));
      assertThat(readPayloads("holder")).containsExactly("1", "3", "4", "5");
    }
  }

  private void writeTransaction(Producer<String, String> producer, String value) throws Exception {
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(topic, "7", value)).get();
  }

  @Test
  void reportsDeletedOffsetsAndReadsARecreatedTopicFromItsStart() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    var partition = new TopicPartition(topic, 0);
    produce("reset", "0", "reset", "1", "reset", "2", "reset", "3");
    setCommittedOffset(1);
    broker.admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(3))).all().get();

    var connector = startConnector(WITH_START);
    broker.waitUntilCommitted(topic);
    waitUntilNoticesAreWritten();
    assertThat(readPayloads("reset")).containsExactly("3");
    assertThat(readDeadLetterHeaders("mailrun-message"))
        .containsExactly(
            "The offsets 1 to 2 were deleted before they were read. Reading continues at offset 3");

    // The new topic passes the connector's position while the connector cannot notice.
    connector.process().sendSignal("STOP");
    broker.admin.deleteTopics(List.of(topic)).all().get();
    broker.createTopic(topic, 1, Map.of());
    produce("reset", "3", "reset", "3", "reset", "3", "reset", "3", "reset", "3");
    connector.process().sendSignal("CONT");
    waitUntil("the new topic is forwarded", () -> readPayloads("reset").size() >= 6);
    broker.waitUntilCommitted(topic);
    assertThat(client.listEvents("reset").map(event -> event.referenceId().split(":", -1)[2]))
        .containsExactly("3", "0", "1", "2", "3", "4");

    connector.process().sendSignal("TERM");
    connector.process().waitForExit();
    setCommittedOffset(100);
    produce("reset", "5");
    startConnector(WITH_START);
    broker.waitUntilCommitted(topic);
    waitUntilNoticesAreWritten();
    assertThat(readPayloads("reset")).hasSize(7).endsWith("5");
    assertThat(readDeadLetterHeaders("mailrun-message"))
        .endsWith("The log was truncated below offset 100. Reading continues at offset 0");
  }

  private void waitUntilNoticesAreWritten() throws Exception {
    var partition = new TopicPartition(topic, 0);
    waitUntil(
        "the commit has no notice",
        () -> CommitMetadata.parse(broker.readCommit(topic, partition)).resetNotice().isEmpty());
  }

  private void setCommittedOffset(long offset) throws Exception {
    var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset));
    broker.admin.alterConsumerGroupOffsets(topic, offsets).all().get();
  }

  @Test
  void retriesWithBoundedMemoryWhileItsTokenIsRefused() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    int recordCount = 1_500;
    String value = "\"" + "x".repeat(100_000) + "\"";
    try (var producer = broker.createProducer(Map.of("compression.type", "snappy"))) {
      var _ =
          IntStream.range(0, recordCount)
              .mapToObj(index -> producer.send(new ProducerRecord<>(topic, "big-" + index, value)))
              .toList();
    }
    Path tokenFile = Files.copy(nodes.credentials.getTokenFile("read"), directory.resolve("token"));
    String sasl =
        writeProperties(
            """
            \uFEFFsecurity.protocol = SASL_PLAINTEXT \r
            sasl.mechanism=PLAIN\r
            sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required \\\r
              username="mailrun" password="secret";\r
            """);

    // The records have 150 MB.
    var connector =
        startConnector(
            List.of("-Xmx96m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
            "%s%s --bootstrap-servers=%s --token-file=%s"
                .formatted(WITH_START, sasl, broker.saslAddress, tokenFile));
    waitUntil(
        "the health names the cause",
        () -> connector.status().readHealth().matches("(?s)503 .*permission_denied.*"));
    waitUntil(
        "the buffer is full and retried",
        () -> connector.status().readValues("mailrun_kafka_retries_total").sum() > 1_000);
    assertThat(connector.status().readValues("mailrun_kafka_pending_bytes").sum())
        .isBetween(20e6, 40e6);
    assertThat(connector.status().readValues("mailrun_kafka_lag_records").sum())
        .isEqualTo(recordCount);
    assertThat(readCommittedOffset()).isNotPositive();

    connector.process().sendSignal("TERM");
    connector.process().waitForExit();
    assertThat(readCommittedOffset()).isZero();
    Files.writeString(tokenFile, Files.readString(nodes.credentials.getTokenFile("send")));
    connector.process().restart();
    broker.waitUntilCommitted(topic);
    assertThat(connector.status().countRecords("accepted")).isPositive();
    assertThat(readPayloads("big-0")).containsExactly(value);
    assertThat(broker.readRecords(deadLetterTopic)).isEmpty();
  }

  @Test
  void keepsLargeCompressedRecordsOfManyPartitionsWithinItsBuffer() throws Exception {
    int partitionCount = 8;
    broker.createTopic(topic, partitionCount, Map.of());
    String value = "\"" + "x".repeat(900_000) + "\"";
    try (var producer = broker.createProducer(Map.of("compression.type", "zstd"))) {
      for (int index = 0; index < 400; index++) {
        // The first partition alone exceeds the heap in one poll.
        int partition = index < 150 ? 0 : index % partitionCount;
        var record = new ProducerRecord<>(topic, partition, "absent-" + index, value);
        record.headers().add("source", new byte[1]);
        var _ = producer.send(record);
      }
    }

    var connector =
        startConnector(
            List.of("-Xmx96m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
            "--run-id={key} --event-name=scan --wait-timeout=PT1H");
    waitUntil(
        "the health names the full buffer",
        () -> connector.status().readHealth().matches("(?s)503 .*is paused until.*"));
    assertThat(connector.status().readValues("mailrun_kafka_pending_bytes").sum())
        .isBetween(20e6, 26e6);
  }

  @Test
  void aBlockedTargetWhoseRecordsExceedTheBufferHoldsUpNoOther() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    client.start("healthy", "w", null);
    // The records take 120 MB, and the buffer has 24 MB.
    int recordCount = 2_000;
    try (var producer = broker.createProducer(Map.of("compression.type", "zstd"))) {
      for (int index = 0; index < recordCount; index++) {
        var record = new ProducerRecord<>(topic, "evicted", "1");
        record.headers().add("padding", new byte[60_000]);
        var _ = producer.send(record);
      }
    }
    produce("healthy", "1");

    var connector =
        startConnector(
            List.of("-Xmx96m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
            "--run-id={key} --event-name=scan --wait-timeout=PT1H");
    waitUntil("the healthy run is served", () -> !readPayloads("healthy").isEmpty());
    waitUntil(
        "the lag has the evicted records",
        () -> connector.status().readValues("mailrun_kafka_lag_records").sum() == recordCount);
    assertThat(readCommittedOffset()).isZero();

    client.start("evicted", "w", null);
    broker.waitUntilCommitted(topic);
    assertThat(client.listEvents("evicted").map(event -> event.referenceId().split(":", -1)[2]))
        .isEqualTo(IntStream.range(0, recordCount).mapToObj(Integer::toString).toList());
    assertThat(readDeadLetterHeaders("mailrun-reason")).isEmpty();
  }

  @Test
  void theResponseThatAPausedPartitionRetainsHasTheSizeOfOnePartitionsFetch() throws Exception {
    int partitionCount = 8;
    broker.createTopic(topic, partitionCount, Map.of());
    try (var producer = broker.createProducer(Map.of("compression.type", "none"))) {
      for (int index = 0; index < 100 * partitionCount; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>(topic, index % partitionCount, "a", "1".repeat(10_000)));
      }
    }
    var deserializer = new BoundedDeserializer(Long.MAX_VALUE, () -> {});
    try (var consumer =
        new KafkaProperties(null, broker.address, topic).createConsumer(deserializer)) {
      consumer.assign(broker.readEndOffsets(topic).keySet());
      consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
      waitUntil("the first records", () -> !consumer.poll(Duration.ofMillis(100)).isEmpty());

      // The poll may have begun to receive a second response.
      assertThat(consumer.metrics().values())
          .filteredOn(metric -> metric.metricName().name().equals("incoming-byte-total"))
          .isNotEmpty()
          .allSatisfy(metric -> assertThat((Double) metric.metricValue()).isLessThan(3 << 20));
    }
  }

  @Test
  void reportsEvictedRecordsThatCompactionHasRemoved() throws Exception {
    broker.createTopic(topic, 1, Map.of("min.cleanable.dirty.ratio", "0"));
    client.start("uncompacted", "w", null);
    int recordCount = 600;
    try (var producer = broker.createProducer(Map.of("compression.type", "zstd"))) {
      for (int index = 0; index < recordCount; index++) {
        var record = new ProducerRecord<>(topic, "compacted", "1");
        record.headers().add("padding", new byte[60_000]);
        var _ = producer.send(record);
      }
    }
    produce("uncompacted", "1");
    startConnector(
        List.of("-Xmx96m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
        "--run-id={key} --event-name=scan --wait-timeout=PT1H");
    waitUntil("the records are read", () -> !readPayloads("uncompacted").isEmpty());

    setTopicConfig(topic, "cleanup.policy", "compact");
    setTopicConfig(topic, "segment.ms", "1");
    waitUntil(
        "the topic is compacted",
        () -> {
          // Only an append closes the active segment.
          produce("uncompacted", "2");
          return broker.readRecords(topic).getFirst().offset() > 0;
        });
    client.start("compacted", "w", null);
    broker.waitUntilCommitted(topic);

    waitUntil("the notice", () -> !readDeadLetterHeaders("mailrun-reason").isEmpty());
    assertThat(readDeadLetterHeaders("mailrun-reason")).containsOnly("offset_reset");
    long missingCount = recordCount - client.listEvents("compacted").count();
    assertThat(readDeadLetterHeaders("mailrun-message"))
        .singleElement()
        .asString()
        .startsWith(missingCount + " records that waited");
  }

  @Test
  void theNextOwnerSkipsADeadLetterBehindABlockedRecord() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    setMaxDeadLetterBytes(2_000);
    String tooLarge = new SplittableRandom(1).ints(2_000).boxed().toList() + "{";
    produce("blocked", tooLarge, "reopened", "1");
    var connector = startConnector("--run-id={key} --event-name=scan --wait-timeout=PT0S");
    waitUntil("the dead letter", () -> readDeadLetterHeaders("mailrun-offset").contains("1"));
    client.start("reopened", "w", null);
    produce("reopened", "2");
    waitUntil("the later record", () -> !readPayloads("reopened").isEmpty());
    assertThat(readCommittedOffset()).isZero();

    connector.process().sendSignal("TERM");
    connector.process().waitForExit();
    setMaxDeadLetterBytes(1 << 20);
    connector.process().restart();
    broker.waitUntilCommitted(topic);
    assertThat(readPayloads("reopened")).containsExactly("2");
  }

  @Test
  void keepsTheEpochOfAnIdlePartitionAndFindsANewPartition() throws Exception {
    broker.createTopic(topic, 2, Map.of());
    RunningConnector connector = null;
    try (var producer = broker.createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, 1, "idle", "0")).get();
      for (int index = 0; index < 2; index++) {
        produce("busy", "1");
        connector = startConnector(WITH_START);
        broker.waitUntilCommitted(topic);
        connector.process().sendSignal("TERM");
        connector.process().waitForExit();
        assertThat(broker.readCommit(topic, new TopicPartition(topic, 1)).leaderEpoch())
            .isPresent();
      }
    }

    produce("busy", "1");
    connector.process().restart();
    broker.waitUntilCommitted(topic);
    broker.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
    waitUntil("the new partition is read", () -> broker.readCommittedOffsets(topic).size() == 3);
  }

  @Test
  void completesTheRecordsOfADeletedTopic() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    client.start("witness", "w", null);
    produce("orphan", "1", "witness", "2");
    var connector = startConnector("--run-id={key} --event-name=scan --wait-timeout=PT1H");
    waitUntil("both records are read", () -> !readPayloads("witness").isEmpty());

    broker.admin.deleteTopics(List.of(topic)).all().get();
    waitUntil("the notice", () -> readDeadLetterHeaders("mailrun-reason").contains("offset_reset"));
    waitUntil("the health fails", () -> connector.status().readHealth().startsWith("503"));
    client.start("orphan", "w", null);
    waitUntil("the pending record arrives", () -> readPayloads("orphan").equals(List.of("1")));
  }

  @Test
  void aRecordOfADeletedTopicDelaysOnlyItsOwnTargetInTheNewTopic() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    client.start("unaffected", "w", null);
    produce("delayed", "1", "unaffected", "1");
    var connector = startConnector("--run-id={key} --event-name=scan --wait-timeout=PT1H");
    waitUntil("both records are read", () -> !readPayloads("unaffected").isEmpty());

    connector.process().sendSignal("STOP");
    broker.admin.deleteTopics(List.of(topic)).all().get();
    broker.createTopic(topic, 1, Map.of());
    produce("delayed", "2", "unaffected", "2");
    connector.process().sendSignal("CONT");
    waitUntil("the new topic is read", () -> readPayloads("unaffected").equals(List.of("1", "2")));
    client.start("delayed", "w", null);
    waitUntil("both records arrive", () -> readPayloads("delayed").size() == 2);
    assertThat(readPayloads("delayed")).containsExactly("1", "2");
  }

  @Test
  void anUnwrittenResetNoticeStopsNoSendAndPassesToTheNextOwner() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    produce("noticed", "1", "noticed", "2");
    broker
        .admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();
    setMaxDeadLetterBytes(100);
    var connector = startConnector(WITH_START);
    broker.waitUntilCommitted(topic);
    assertThat(readPayloads("noticed")).containsExactly("2");

    connector.process().sendSignal("TERM");
    connector.process().waitForExit();
    setMaxDeadLetterBytes(1 << 20);
    connector.process().restart();
    waitUntil("the notice", () -> !readDeadLetterHeaders("mailrun-message").isEmpty());
    assertThat(readDeadLetterHeaders("mailrun-message").getFirst())
        .contains("The offsets 0 to 0 were deleted");
  }

  @Test
  void commitsInheritedRefusalsThatExceedOneRecordBatch() throws Exception {
    int partitionCount = 300;
    broker.createTopic(topic, partitionCount, Map.of());
    String identity =
        broker.admin.describeCluster().clusterId().get()
            + "/"
            + broker
                .admin
                .describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .topicId();
    String metadata = new CommitMetadata(identity, "", "", "0" + ",9:1".repeat(900), "").format();
    for (int index = 0; index < partitionCount; index++) {
      var offsets = Map.of(new TopicPartition(topic, index), new OffsetAndMetadata(0, metadata));
      broker.admin.alterConsumerGroupOffsets(topic, offsets).all().get();
    }
    // With a lower limit, a request is too large even if the partitions begin at different times.
    setMaxMessageBytes("__consumer_offsets", 300_000);
    produce("inheritor", "1");

    var _ = startConnector(WITH_START);
    waitUntil("the record arrives", () -> !readPayloads("inheritor").isEmpty());
    waitUntil(
        "each partition has a lease",
        () ->
            broker
                .admin
                .listConsumerGroupOffsets(topic)
                .partitionsToOffsetAndMetadata()
                .get()
                .values()
                .stream()
                .noneMatch(commit -> CommitMetadata.parse(commit).leaseId().isEmpty()));
  }

  @Test
  @ResourceLock("servers")
  void readsARecreatedTopicWhoseLeaderEpochIsLower() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    broker.process.restart();
    broker.process.waitUntilListening(broker.address);
    client.start("epochs", "w", null);
    produce("epochs-late", "1", "epochs", "1");
    assertThat(broker.readRecords(topic).getFirst().leaderEpoch().orElseThrow()).isPositive();
    var connector = startConnector("--run-id={key} --event-name=scan --wait-timeout=PT1H");
    waitUntil("both records are read", () -> !readPayloads("epochs").isEmpty());

    connector.process().sendSignal("STOP");
    broker.admin.deleteTopics(List.of(topic)).all().get();
    broker.createTopic(topic, 1, Map.of());
    produce("epochs", "2");
    connector.process().sendSignal("CONT");
    waitUntil("the notice", () -> readDeadLetterHeaders("mailrun-reason").contains("offset_reset"));
    client.start("epochs-late", "w", null);
    waitUntil("the new topic is read", () -> readPayloads("epochs").equals(List.of("1", "2")));
    waitUntil("the pending record arrives", () -> readPayloads("epochs-late").equals(List.of("1")));
  }

  @Test
  void rejoinsItsGroupAfterAnAuthorizationError() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    var denial =
        new AclBinding(
            new ResourcePattern(ResourceType.GROUP, topic, PatternType.LITERAL),
            new AccessControlEntry("User:mailrun", "*", AclOperation.READ, AclPermissionType.DENY));
    String properties =
        writeProperties(
            """
            group.protocol=consumer
            security.protocol=SASL_PLAINTEXT
            sasl.mechanism=PLAIN
            sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required \\
              username="mailrun" password="secret";
            """);
    var connector =
        startConnector(WITH_START + properties + " --bootstrap-servers=" + broker.saslAddress);
    broker.waitUntilCommitted(topic);
    broker.admin.createAcls(List.of(denial)).all().get();
    waitUntil(
        "the partition is lost",
        () -> connector.status().readValues("mailrun_kafka_lag_records").count() == 0);

    broker.admin.deleteAcls(List.of(denial.toFilter())).all().get();
    produce("rejoined", "1");
    waitUntil("the record arrives", () -> !readPayloads("rejoined").isEmpty());
  }

  @Test
  void sendsNothingAfterTheOffsetOfAnotherMailrunCluster() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    produce("restored", "0", "restored", "1");
    var commit =
        new OffsetAndMetadata(1, new CommitMetadata("", "lost-cluster", "", "", "").format());
    var partition = new TopicPartition(topic, 0);
    broker.admin.alterConsumerGroupOffsets(topic, Map.of(partition, commit)).all().get();
    var connector = startConnector(WITH_START);
    waitUntil(
        "the health names the cluster, and the record is read",
        () ->
            connector.status().readHealth().matches("(?s)503 .*lost-cluster.*")
                && connector.status().readValues("mailrun_kafka_pending_bytes").sum() > 0);
    connector.process().sendSignal("TERM");
    connector.process().waitForExit();
    assertThat(broker.readCommit(topic, partition)).isEqualTo(commit);

    setCommittedOffset(0);
    connector.process().restart();
    broker.waitUntilCommitted(topic);
    assertThat(readPayloads("restored")).containsExactly("0", "1");
  }

  @Test
  void exitsWithAWrongTokenOrAnUnusableTemporaryDirectory() throws Exception {
    broker.createTopic(topic, 1, Map.of());
    Path tokenFile = Files.writeString(directory.resolve("wrong-token"), "wrong");
    TestProcess refused = startConnector(WITH_START + "--token-file=" + tokenFile).process();
    assertThat(refused.waitForExit()).isNotZero();
    assertThat(refused.readLog()).contains("Cannot use Mailrun at --addresses");

    TestProcess withoutLibrary =
        startConnector(List.of("-Djava.io.tmpdir=" + tokenFile), WITH_START).process();
    assertThat(withoutLibrary.waitForExit()).isNotZero();
    assertThat(withoutLibrary.readLog()).contains("Cannot load the zstd library");
  }

  @Test
  void refusesAMissingTopicAndACompactedDeadLetterTopic() throws Exception {
    TestProcess missing = startConnector(WITH_START).process();
    assertThat(missing.waitForExit()).isNotZero();
    assertThat(missing.readLog()).contains("The topic '" + topic + "' does not exist");

    broker.createTopic(topic, 1, Map.of());
    broker.createTopic("compacted", 1, Map.of("cleanup.policy", "compact"));
    TestProcess compacted = startConnector(WITH_START + "--dead-letter-topic=compacted").process();
    assertThat(compacted.waitForExit()).isNotZero();
    assertThat(compacted.readLog()).contains("has cleanup.policy=compact");
  }
}
