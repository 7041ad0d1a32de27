package dev.mailrun.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;

/** Where a record was first written. A dead letter has the origin of its record. */
record RecordOrigin(String topic, int partition, long offset, long timestamp) {
  private static final List<String> HEADER_NAMES =
      List.of("mailrun-topic", "mailrun-partition", "mailrun-offset", "mailrun-timestamp");

  static RecordOrigin readOrigin(ConsumerRecord<?, ?> record) {
    Headers headers = record.headers();
    if (headers.lastHeader(HEADER_NAMES.getFirst()) != null) {
      List<String> values =
          HEADER_NAMES.stream()
              .map(headers::lastHeader)
              .map(header -> header == null ? null : header.value())
              .filter(Objects::nonNull)
              .map(value -> new String(value, UTF_8))
              .toList();
      if (String.join(" ", values).matches("[\\w.-]+ \\d{1,9} -?\\d{1,18} -?\\d{1,18}")
          && values.size() == HEADER_NAMES.size()) {
        return new RecordOrigin(
            values.get(0),
            Integer.parseInt(values.get(1)),
            Long.parseLong(values.get(2)),
            Long.parseLong(values.get(3)));
      }
    }
    return new RecordOrigin(
        record.topic(), record.partition(), record.offset(), record.timestamp());
  }

  void writeHeaders(Headers headers) {
    List<String> values =
        Stream.<Object>of(topic, partition, offset, timestamp).map(Object::toString).toList();
    for (int index = 0; index < values.size(); index++) {
      DeadLetterWriter.setHeader(headers, HEADER_NAMES.get(index), values.get(index));
    }
  }
}
