package dev.mailrun.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.Names;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Converts a record to a send. The result depends only on the record and the settings. */
final class RecordMapper {
  private static final Pattern JSON_TYPE =
      Pattern.compile("(application/json|[^;]+\\+json)\\s*(;.*)?", Pattern.CASE_INSENSITIVE);
  private static final List<String> TRACE_HEADERS =
      List.of(HeaderMaps.TRACE_PARENT, HeaderMaps.TRACE_STATE);
  private static final Payload NULL_PAYLOAD =
      Payload.newBuilder().setData(ByteString.copyFromUtf8("null")).build();

  /** What happens to a record without a value. */
  enum Tombstones {
    REFUSE,
    IGNORE,
    SEND
  }

  /**
   * @param eventNamesByType the types to forward; if empty, every type is forwarded as its own name
   */
  record Settings(
      Template target,
      boolean sendsToKey,
      Template eventType,
      Map<String, String> eventNamesByType,
      Template referenceId,
      String contentType,
      Tombstones tombstones) {}

  private final Settings settings;
  private final @Nullable JsonFieldReader jsonReader;
  private final String storedContentType;

  RecordMapper(Settings settings) {
    this.settings = settings;
    String contentType = settings.contentType();
    List<JsonPointer> pointers =
        Stream.of(settings.target(), settings.eventType(), settings.referenceId())
            .flatMap(Template::getPointers)
            .toList();
    boolean isJson = JSON_TYPE.matcher(contentType).matches();
    if (!isJson && !pointers.isEmpty()) {
      throw new IllegalArgumentException(
          "{%s} needs JSON values, but --content-type is '%s'"
              .formatted(pointers.getFirst(), contentType));
    }
    if (settings.tombstones() == Tombstones.SEND && !pointers.isEmpty()) {
      throw new IllegalArgumentException(
          "--tombstones is send, but a tombstone has no value for {%s}"
              .formatted(pointers.getFirst()));
    }
    jsonReader = isJson ? new JsonFieldReader(pointers) : null;
    storedContentType = contentType.equals(EncodedValue.JSON_CONTENT_TYPE) ? "" : contentType;
  }

  /**
   * Returns the send for {@code record}, or null if the settings ignore it.
   *
   * @throws IllegalArgumentException if the record is malformed
   */
  @Nullable Command createSend(ConsumerRecord<byte[], byte[]> record) {
    byte[] value = record.value();
    if (value == null && settings.tombstones() == Tombstones.IGNORE) {
      return null;
    }
    if (value == null && settings.tombstones() == Tombstones.REFUSE) {
      throw new IllegalArgumentException("The record is a tombstone; see --tombstones");
    }
    Map<JsonPointer, String> fields =
        value == null || jsonReader == null ? Map.of() : jsonReader.readFields(value);
    String type = expand(settings.eventType(), record, fields);
    String name =
        settings.eventNamesByType().isEmpty() ? type : settings.eventNamesByType().get(type);
    if (name == null) {
      return null;
    }
    String referenceId =
        Names.requireValid("The reference ID", expand(settings.referenceId(), record, fields));
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(Names.requireValid("The event name", name))
            .setReferenceId(referenceId)
            .setPayload(HeaderMaps.addToPayload(createPayload(value), readTraceContext(record)));
    String target = expand(settings.target(), record, fields);
    return settings.sendsToKey()
        ? Keys.createSend(Names.requireValid("The key", target), send, true)
        : Command.newBuilder()
            .setRunId(Names.requireValid("The run ID", target))
            .setSend(send)
            .build();
  }

  /**
   * A re-created topic or a truncated log reuses offsets. The checksum keeps a new record at an old
   * offset from being taken for a duplicate.
   */
  static String deriveReferenceId(ConsumerRecord<byte[], byte[]> record) {
    RecordOrigin origin = RecordOrigin.readOrigin(record);
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(origin.timestamp()).array());
    if (record.value() != null) {
      checksum.update(record.value());
    }
    String suffix = HexFormat.of().toHexDigits((int) checksum.getValue());
    return origin.topic() + ":" + origin.partition() + ":" + origin.offset() + ":" + suffix;
  }

  private Payload createPayload(byte @Nullable [] value) {
    return value == null
        ? NULL_PAYLOAD
        : Payload.newBuilder()
            .setData(UnsafeByteOperations.unsafeWrap(value))
            .setContentType(storedContentType)
            .build();
  }

  /** A producer may not know that it adds a trace context, so an invalid part is only dropped. */
  private static Map<String, String> readTraceContext(ConsumerRecord<byte[], byte[]> record) {
    Map<String, String> context = Map.of();
    for (String name : TRACE_HEADERS) {
      byte[] value = findHeader(record, name);
      if (value == null) {
        break;
      }
      Map<String, String> extended = new HashMap<>(context);
      extended.put(name, new String(value, UTF_8));
      if (HeaderMaps.findViolation(extended) != null) {
        break;
      }
      context = extended;
    }
    return context;
  }

  private static String expand(
      Template template, ConsumerRecord<byte[], byte[]> record, Map<JsonPointer, String> fields) {
    return template.expand(
        part -> {
          String text = findText(part, record, fields);
          // With a literal beside it, an empty value would merge the records of many entities.
          if (text == null || text.isEmpty()) {
            throw new IllegalArgumentException(describePart(part) + " is missing or empty");
          }
          return text;
        });
  }

  private static @Nullable String findText(
      Template.Part part, ConsumerRecord<byte[], byte[]> record, Map<JsonPointer, String> fields) {
    return switch (part) {
      case Template.Literal literal -> literal.text();
      case Template.Topic _ -> RecordOrigin.readOrigin(record).topic();
      case Template.Position _ -> deriveReferenceId(record);
      case Template.RecordKey _ -> decodeText(record.key(), part);
      case Template.HeaderValue header -> decodeText(findHeader(record, header.name()), part);
      case Template.JsonField field -> fields.get(field.pointer());
    };
  }

  private static String describePart(Template.Part part) {
    return switch (part) {
      case Template.HeaderValue header -> "The header " + header.name();
      case Template.JsonField field -> "The string or number at " + field.pointer();
      default -> "The record's key";
    };
  }

  private static byte @Nullable [] findHeader(ConsumerRecord<byte[], byte[]> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null ? null : header.value();
  }

  /** Replacing invalid bytes would give distinct IDs the same text. */
  private static @Nullable String decodeText(byte @Nullable [] bytes, Template.Part part) {
    if (bytes != null && !UnsafeByteOperations.unsafeWrap(bytes).isValidUtf8()) {
      throw new IllegalArgumentException(describePart(part) + " is not valid UTF-8");
    }
    return bytes == null ? null : new String(bytes, UTF_8);
  }
}
