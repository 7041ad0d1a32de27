package dev.mailrun.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HeaderMaps;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class RecordMapperTest {
  private static RecordMapper createMapper(String options) {
    var command = new KafkaCommand();
    String required = "--topics=t --group=g --dead-letter-topic=d --reference-id={position} ";
    new CommandLine(command)
        .setOverwrittenOptionsAllowed(true)
        .parseArgs((required + options).split(" "));
    return command.createMapper();
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(
      long timestamp, byte[] key, byte[] value) {
    return new ConsumerRecord<>(
        "scans",
        2,
        17,
        timestamp,
        TimestampType.CREATE_TIME,
        0,
        0,
        key,
        value,
        new RecordHeaders(),
        Optional.empty());
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(String value) {
    return createRecord(1, "zürich".getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8));
  }

  /** Jackson's hash adds the groups of 4 bytes behind the first 12, so these keys have one hash. */
  @Test
  void mapsARecordWhoseKeysHaveOneHash() {
    var value = new StringBuilder("{");
    for (int number = 1_000; number < 5_000; number++) {
      String digits = Integer.toString(number);
      value.append("\"warehouse-1/").append(digits);
      digits.chars().forEach(digit -> value.append((char) ('z' - digit + '0')));
      value.append("\":1,");
    }
    value.append("\"id\":\"a\"}");

    Command send =
        createMapper("--run-id={/id} --event-name=scan").createSend(createRecord(value.toString()));

    assertThat(send).extracting(Command::getRunId).isEqualTo("a");
  }

  @Test
  void expandsEveryKindOfPlaceholderAndKeepsThePayload() {
    String value =
        "\uFEFF{\"x\":{\"id\":0},\"a/b\":[{\"id\":1},{\"id\":12345678901234567890.50}]}\r\n";
    var record = createRecord(value);
    record.headers().add("type", "old".getBytes(UTF_8)).add("type", "paid".getBytes(UTF_8));
    record.headers().add("traceparent", "00-1".getBytes(UTF_8)).add("tracestate", new byte[1]);

    Command command =
        createMapper(
                "--key=dhl/{key} --event-name={topic}.{header:type} --reference-id={/a~1b/1/id}")
            .createSend(record);

    assertThat(command.getSend().getKey().getKey()).isEqualTo("dhl/zürich");
    assertThat(command.getSend().getKey().getBuffer()).isTrue();
    assertThat(command.getSend().getName()).isEqualTo("scans.paid");
    assertThat(command.getSend().getReferenceId()).isEqualTo("12345678901234567890.50");
    assertThat(command.getSend().getPayload().getData().toStringUtf8()).isEqualTo(value);
    assertThat(HeaderMaps.getHeaders(command.getSend().getPayload()))
        .isEqualTo(Map.of("traceparent", "00-1"));
  }

  @Test
  void requiresTheChoiceOfAReferenceId() {
    var command = new KafkaCommand();
    new CommandLine(command)
        .parseArgs(
            "--topics=t --group=g --dead-letter-topic=d --run-id=a --event-name=b".split(" "));

    assertThatIllegalArgumentException()
        .isThrownBy(command::createMapper)
        .withMessageContaining("Set --reference-id");
  }

  @ParameterizedTest
  @CsvSource({"{position}, scans:2:17:6acf3a66", "{topic}:{key}, scans:zürich"})
  void mapsADeadLetterLikeItsRecord(String template, String expectedId) {
    RecordMapper mapper =
        createMapper("--run-id={topic}/{key} --event-name={topic} --reference-id=" + template);
    var record = createRecord("1");
    var deadLetter = new ConsumerRecord<>("dead", 0, 5, record.key(), record.value());
    RecordOrigin.readOrigin(record).writeHeaders(deadLetter.headers());

    assertThat(mapper.createSend(deadLetter)).isEqualTo(mapper.createSend(record));
    assertThat(mapper.createSend(record).getSend().getReferenceId()).isEqualTo(expectedId);
  }

  /** The format must never change, or an upgrade would deliver uncommitted records twice. */
  @Test
  void derivesAnotherReferenceIdForAnotherRecordAtTheSameOffset() {
    assertThat(RecordMapper.deriveReferenceId(createRecord("1"))).isEqualTo("scans:2:17:6acf3a66");
    assertThat(
            Stream.of(createRecord("1"), createRecord("2"), createRecord(2, null, new byte[] {'1'}))
                .map(RecordMapper::deriveReferenceId))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                    | The value is empty
          {"id":1} {}           | more than one JSON document
          {"id":1,"x":[}        | not valid JSON
          {"id":1,"id":2}       | two fields at /id
          {"id":null}           | at /id is missing or empty
          {"id":""}             | at /id is missing or empty
          {"id":{"a":1}}        | at /id is missing or empty
          {"id":"\\ud800"}      | surrogate
          """)
  void refusesAMalformedValue(String value, String expectedMessage) {
    RecordMapper mapper = createMapper("--run-id=order-{/id} --event-name=scan");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> mapper.createSend(createRecord(value)))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void refusesOtherEncodingsAndOversizedInput() {
    RecordMapper mapper = createMapper("--run-id={key} --event-name=scan");
    byte[] valid = {'1'};
    Map.of(
            createRecord(1, "é".getBytes(ISO_8859_1), valid), "key is not valid UTF-8",
            createRecord(1, new byte[513], valid), "has 513 bytes",
            createRecord(1, valid, "\"é\"".getBytes(ISO_8859_1)), "not valid UTF-8",
            createRecord(1, valid, "{}".getBytes(UTF_16LE)), "not valid JSON",
            createRecord("[".repeat(100_000)), "nesting depth")
        .forEach(
            (record, expectedMessage) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> mapper.createSend(record))
                    .withMessageContaining(expectedMessage));
  }

  @Test
  void forwardsOtherContentTypesAndTombstonesOnRequest() {
    String options = "--run-id={key} --event-name=scan --content-type=avro/binary --tombstones=";
    RecordMapper sending = createMapper(options + "send");

    assertThat(sending.createSend(createRecord("{")).getSend().getPayload().getContentType())
        .isEqualTo("avro/binary");
    assertThat(
            sending.createSend(createRecord(null)).getSend().getPayload().getData().toStringUtf8())
        .isEqualTo("null");
    assertThat(createMapper(options + "ignore").createSend(createRecord(null))).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --event-name=a                                            | exactly one of --run-id and --key
          --event-name=a --run-id=key                               | a placeholder needs braces
          --event-name=/type --run-id={key}                         | a placeholder needs braces
          --event-name=a --run-id={id}                              | expected text with the placeholders
          --event-name=a --run-id={key                              | expected text with the placeholders
          --event-name= --run-id={key}                              | expected text with the placeholders
          --event-name=a --run-id={key} --reference-id=id           | only one event
          --event-name=a --run-id={key} --event-types=a             | needs a placeholder
          --event-name={topic} --run-id={key} --event-types=a.*     | without wildcards
          --event-name=a --run-id={/id} --content-type=avro/binary  | needs JSON values
          --event-name=a --run-id={/id} --tombstones=send           | a tombstone has no value
          """)
  void refusesInvalidOptions(String options, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createMapper(options))
        .withMessageContaining(expectedMessage);
  }
}
