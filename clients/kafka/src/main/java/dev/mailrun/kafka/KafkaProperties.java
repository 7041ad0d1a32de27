package dev.mailrun.kafka;

import dev.mailrun.protocol.PrintableText;
import dev.mailrun.protocol.TextFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The user's Kafka client properties, combined with those that the guarantees depend on. */
final class KafkaProperties {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaProperties.class);

  private static final Map<String, String> REQUIRED_VALUES =
      Map.of(
          "enable.auto.commit", "false",
          "auto.offset.reset", "none",
          "isolation.level", "read_committed",
          "allow.auto.create.topics", "false",
          "acks", "all");

  /** A consumer finds a topic's new partitions only in new metadata, and they report no lag. */
  private static final long MAX_METADATA_AGE_MILLIS = 5_000;

  /** They would change the bytes or the positions of records, or leave dead letters uncommitted. */
  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of(
          "key.deserializer",
          "value.deserializer",
          "key.serializer",
          "value.serializer",
          "interceptor.classes",
          "transactional.id");

  private static final Map<String, String> DEFAULT_VALUES =
      Map.of(
          "client.id", "mailrun",
          // The records of a poll that do not fit in the buffer are fetched again.
          "max.poll.records", "100",
          // A resumed partition waits for the broker's answer to a fetch of the idle ones.
          "fetch.max.wait.ms", "100",
          // The default of 64 KiB limits a distant consumer; -1 leaves it to the operating system.
          "receive.buffer.bytes", "-1",
          // A dead letter is larger than its record, which may also have been compressed.
          "compression.type", "zstd",
          "max.request.size", Integer.toString(32 << 20));

  private final Map<String, Object> values = new HashMap<>(DEFAULT_VALUES);

  KafkaProperties(@Nullable Path file, @Nullable String bootstrapServers, String group)
      throws IOException {
    if (file != null) {
      readFile(file);
    }
    values.putAll(REQUIRED_VALUES);
    Object fileGroup = values.put("group.id", group);
    if (fileGroup != null && !fileGroup.equals(group)) {
      LOG.warn("{}: group.id has no effect, and the group is --group {}", file, group);
    }
    if (bootstrapServers != null) {
      values.put("bootstrap.servers", bootstrapServers);
    } else if (!values.containsKey("bootstrap.servers")) {
      throw new IllegalArgumentException(
          "Set --bootstrap-servers, or bootstrap.servers in the --kafka-properties file");
    }
    // With the protocol "consumer", the broker assigns the partitions and the property is an error.
    if (!"consumer".equalsIgnoreCase(String.valueOf(values.get("group.protocol")))) {
      values.putIfAbsent(
          "partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
    }
  }

  private void readFile(Path file) throws IOException {
    var properties = new Properties();
    properties.load(new StringReader(TextFiles.readText(file)));
    for (String name : properties.stringPropertyNames()) {
      String value = properties.getProperty(name).strip();
      if (UNSUPPORTED_NAMES.contains(name)) {
        throw new IllegalArgumentException(
            "%s: remove %s, which the connector does not support".formatted(file, name));
      }
      boolean isAllAcks = name.equals("acks") && value.equals("-1");
      if (!isAllAcks && !REQUIRED_VALUES.getOrDefault(name, value).equalsIgnoreCase(value)) {
        throw new IllegalArgumentException(
            "%s: %s is '%s', but the connector needs '%s'; remove the line"
                .formatted(file, name, value, REQUIRED_VALUES.get(name)));
      }
      // A login module or a configuration provider can have properties of its own.
      if (Stream.of(
              ConsumerConfig.configNames(),
              ProducerConfig.configNames(),
              AdminClientConfig.configNames())
          .noneMatch(names -> names.contains(name))) {
        LOG.warn("{}: Kafka's clients have no property {}", file, PrintableText.escape(name));
      }
      values.put(name, value);
    }
  }

  String getBootstrapServers() {
    return String.valueOf(values.get("bootstrap.servers"));
  }

  String getGroup() {
    return String.valueOf(values.get("group.id"));
  }

  Admin createAdmin() {
    return Admin.create(values);
  }

  Consumer<byte[], byte[]> createConsumer(BoundedDeserializer deserializer) {
    Map<String, Object> consumerValues = new HashMap<>(values);
    consumerValues.merge(
        "metadata.max.age.ms",
        MAX_METADATA_AGE_MILLIS,
        (age, _) -> {
          Object millis = ConfigDef.parseType("metadata.max.age.ms", age, ConfigDef.Type.LONG);
          return Math.min((Long) millis, MAX_METADATA_AGE_MILLIS);
        });
    // The unread records of a paused partition retain the whole response that they came in, and
    // each partition can retain another one.
    consumerValues.putIfAbsent(
        "fetch.max.bytes",
        values.getOrDefault(
            "max.partition.fetch.bytes", ConsumerConfig.DEFAULT_MAX_PARTITION_FETCH_BYTES));
    return new KafkaConsumer<>(consumerValues, deserializer, deserializer);
  }

  Producer<byte[], byte[]> createProducer() {
    return new KafkaProducer<>(values, new ByteArraySerializer(), new ByteArraySerializer());
  }
}
