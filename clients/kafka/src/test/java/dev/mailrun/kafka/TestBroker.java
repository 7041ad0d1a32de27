package dev.mailrun.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A Kafka broker and controller in one process, with a plain listener and one with SASL. */
final class TestBroker implements AutoCloseable {
  final String address = TestProcess.findFreeAddress();
  final String saslAddress = TestProcess.findFreeAddress();
  final TestProcess process;
  final Admin admin;

  /** Formats the directory of the configuration file in the argument, and runs the broker. */
  public static final class BrokerMain {
    public static void main(String[] arguments) {
      String[] format = {
        "format", "--ignore-formatted", "--cluster-id=" + arguments[1], "-c", arguments[0]
      };
      kafka.tools.StorageTool.execute(format, System.out);
      kafka.Kafka.main(new String[] {arguments[0]});
    }

    private BrokerMain() {}
  }

  TestBroker(Path directory, List<String> jvmOptions) throws Exception {
    String controllerAddress = TestProcess.findFreeAddress();
    Path configFile = directory.resolve("broker.properties");
    Files.writeString(
        configFile,
        """
        process.roles=broker,controller
        node.id=1
        controller.quorum.voters=1@%s
        listeners=CONTROLLER://%s,PLAINTEXT://%s,SASL_PLAINTEXT://%s
        listener.security.protocol.map=\
        CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT
        controller.listener.names=CONTROLLER
        log.dirs=%s
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_plaintext.plain.sasl.jaas.config=\
        org.apache.kafka.common.security.plain.PlainLoginModule required user_mailrun="secret";
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        allow.everyone.if.no.acl.found=true
        super.users=User:ANONYMOUS
        auto.create.topics.enable=false
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.num.partitions=1
        transaction.state.log.min.isr=1
        group.initial.rebalance.delay.ms=0
        group.min.session.timeout.ms=1000
        broker.heartbeat.interval.ms=300
        broker.session.timeout.ms=3000
        log.cleaner.backoff.ms=500
        log.cleaner.dedupe.buffer.size=4194304
        """
            .formatted(
                controllerAddress,
                controllerAddress,
                address,
                saslAddress,
                directory.resolve("broker")));
    process =
        new TestProcess(
            directory.resolve("broker.log"),
            jvmOptions,
            BrokerMain.class,
            List.of(configFile.toString(), Uuid.randomUuid().toString()));
    process.waitUntilListening(address);
    admin = Admin.create(Map.of("bootstrap.servers", address, "default.api.timeout.ms", 120_000));
  }

  void createTopic(String name, int partitionCount, Map<String, String> config) throws Exception {
    var topic = new NewTopic(name, partitionCount, (short) 1).configs(config);
    admin.createTopics(List.of(topic)).all().get();
    TestProcess.waitUntil(
        "the broker knows " + name, () -> admin.listTopics().names().get().contains(name));
    // This waits for each partition's leader. If that refused a producer's first batch and accepted
    // the second, it would refuse every retry of the first as out of order.
    var _ = readEndOffsets(name);
  }

  Producer<String, String> createProducer(Map<String, Object> properties) {
    Map<String, Object> all = new HashMap<>(properties);
    all.put("bootstrap.servers", address);
    return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
  }

  Map<TopicPartition, Long> readEndOffsets(String topic) throws Exception {
    Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
    for (var partition :
        admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions()) {
      specs.put(new TopicPartition(topic, partition.partition()), OffsetSpec.latest());
    }
    return admin.listOffsets(specs).all().get().entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  Map<TopicPartition, Long> readCommittedOffsets(String group) throws Exception {
    Map<TopicPartition, OffsetAndMetadata> offsets =
        admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
    return offsets.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  OffsetAndMetadata readCommit(String group, TopicPartition partition) throws Exception {
    return admin
        .listConsumerGroupOffsets(group)
        .partitionsToOffsetAndMetadata()
        .get()
        .get(partition);
  }

  /** Waits until the group with the name of {@code topic} has committed all of it. */
  void waitUntilCommitted(String topic) throws Exception {
    TestProcess.waitUntil(
        topic + " is committed", () -> readCommittedOffsets(topic).equals(readEndOffsets(topic)));
  }

  /** Returns the records of a topic with one partition. */
  List<ConsumerRecord<String, String>> readRecords(String topic) throws Exception {
    var partition = new TopicPartition(topic, 0);
    long endOffset = readEndOffsets(topic).get(partition);
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", address, "fetch.max.wait.ms", 10),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      while (consumer.position(partition) < endOffset) {
        consumer.poll(Duration.ofSeconds(1)).forEach(records::add);
      }
    }
    return records;
  }

  static String getHeader(ConsumerRecord<?, ?> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    process.close();
  }
}
