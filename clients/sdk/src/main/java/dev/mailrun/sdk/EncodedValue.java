package dev.mailrun.sdk;

import static java.util.Objects.requireNonNullElse;

import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.internal.codec.CodecRules;
import dev.mailrun.sdk.internal.codec.CodecVersion;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.codec.ReleaseComparison;
import dev.mailrun.sdk.internal.codec.ThreadRules;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Bytes with a content type: a stored input, result or event payload. As a value or as the type of
 * an {@link EventKey}, it bypasses the codec.
 */
public final class EncodedValue {
  public static final String JSON_CONTENT_TYPE = "application/json";

  private static final String UNKNOWN_SENDER_REASON =
      "the SDK of 0.3.0 and this one map it to JSON differently, and its sender is unknown. In a"
          + " handler, use payloadAs. Elsewhere, decode a copy from EncodedValue.ofBytes if the"
          + " JSON has the form that the class declares";

  /** The release whose rules have produced the bytes. */
  private enum Writer {
    CURRENT,
    /** As {@link #CURRENT}, and the earlier rules would read another value. */
    CURRENT_ONLY,
    EARLIER,
    UNKNOWN
  }

  private final byte[] bytes;
  private final String contentType;
  private final transient Writer writer;

  /** The rules of the decoding that has created this value, if any. */
  private final transient @Nullable CodecRules rules = ThreadRules.findFixedRules();

  /** Takes ownership of {@code bytes}. */
  EncodedValue(byte[] bytes, String contentType) {
    this(
        bytes,
        contentType,
        switch (ThreadRules.getPayloadMark()) {
          case NONE -> Writer.CURRENT;
          case CODEC_UNKNOWN -> Writer.UNKNOWN;
          case NEEDS_CURRENT_CODEC -> Writer.CURRENT_ONLY;
        });
  }

  private EncodedValue(byte[] bytes, String contentType, Writer writer) {
    this.bytes = bytes;
    this.writer = writer;
    this.contentType = contentType.isEmpty() ? JSON_CONTENT_TYPE : contentType;
  }

  /** Copies {@code bytes}. An empty {@code contentType} means JSON. */
  public static EncodedValue ofBytes(byte[] bytes, String contentType) {
    return new EncodedValue(bytes.clone(), contentType);
  }

  /** Like {@link #ofBytes}, for the remaining bytes of {@code buffer}. Its position stays. */
  public static EncodedValue ofBuffer(ByteBuffer buffer, String contentType) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return new EncodedValue(bytes, contentType);
  }

  /** Encodes {@code value} with the default codec, for example for a {@link RunInfo} in a test. */
  public static EncodedValue of(@Nullable Object value) {
    return Payloads.toEncodedValue(Payloads.encode(value));
  }

  static Optional<EncodedValue> fromProto(boolean present, Payload payload) {
    return fromProto(present, payload, CodecVersion.CURRENT);
  }

  /** For a step result or scope value, whose entry has the {@code codec_version} {@code mark}. */
  static Optional<EncodedValue> fromProto(
      boolean present, Payload payload, CodecRecord codec, int mark) {
    int unmarkedVersion =
        codec.getEarlierVersion() == 0 ? codec.getVersion() : codec.getEarlierVersion();
    return fromProto(present, payload, mark != 0 ? mark : unmarkedVersion);
  }

  /** {@code codecVersion} is that of the handler that has written the payload. */
  static Optional<EncodedValue> fromProto(boolean present, Payload payload, int codecVersion) {
    Writer writer =
        codecVersion < CodecVersion.CURRENT
            ? Writer.EARLIER
            : (payload.getCodecUnknown() ? Writer.UNKNOWN : Writer.CURRENT);
    return present
        ? Optional.of(
            new EncodedValue(payload.getData().toByteArray(), payload.getContentType(), writer))
        : Optional.empty();
  }

  /** Does the same as {@link #decode(TypeToken)} for a class. */
  public <T> @Nullable T decode(Class<T> type) {
    return decode(TypeToken.of(type));
  }

  /** Does the same as {@link #decode(TypeToken, PayloadCodec)} with the default codec. */
  public <T> @Nullable T decode(TypeToken<T> type) {
    return decode(type, JacksonCodec.DEFAULT);
  }

  /**
   * Decodes the value with {@code codec}.
   *
   * @throws PayloadDecodeException if the bytes are not a value of {@code type}, or if an SDK of
   *     0.3.0 may have sent them and would have meant another value
   */
  public <T> @Nullable T decode(TypeToken<T> type, PayloadCodec codec) {
    Payload payload = Payloads.toPayload(this);
    if (writer == Writer.CURRENT_ONLY) {
      return ThreadRules.callWithRules(
          requireNonNullElse(rules, CodecRules.CURRENT),
          () -> Payloads.decode(codec, payload, type));
    }
    if (writer != Writer.CURRENT) {
      ReleaseComparison<T> comparison = ReleaseComparison.create(codec, type);
      return comparison.decode(
          payload,
          ambiguous -> {
            if (writer == Writer.UNKNOWN) {
              throw Payloads.createDecodeException(type, UNKNOWN_SENDER_REASON, null);
            }
            return comparison.decodeAsEarlier(ambiguous);
          });
    }
    if (rules == null) {
      return Payloads.decode(codec, payload, type);
    }
    // A handler of 0.2.0 got this value, so that a replay needs its rules. Fixed rules also exempt
    // the value, which belongs to one run, from the search for shared values.
    return ThreadRules.callWithRules(
        rules.version() == CodecVersion.FIRST_STRICT ? rules : ThreadRules.selectRules(),
        () -> Payloads.decode(codec, payload, type));
  }

  /** Returns a copy of the bytes. */
  public byte[] getBytes() {
    return bytes.clone();
  }

  /** Returns the bytes without a copy. The caller must not modify them. */
  byte[] getSharedBytes() {
    return bytes;
  }

  public String getContentType() {
    return contentType;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedValue value
        && Arrays.equals(bytes, value.bytes)
        && contentType.equals(value.contentType);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(bytes) + contentType.hashCode();
  }

  @Override
  public String toString() {
    return "EncodedValue[" + bytes.length + " bytes]";
  }
}
