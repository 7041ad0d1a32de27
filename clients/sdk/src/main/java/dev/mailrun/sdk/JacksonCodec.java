package dev.mailrun.sdk;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.mailrun.sdk.internal.codec.Literals;
import dev.mailrun.sdk.internal.codec.StrictJson;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Maps values to JSON with a Jackson mapper. It reads a payload of any content type, and an empty
 * payload as JSON {@code null}.
 *
 * <pre>{@code
 * var codec = new JacksonCodec(JacksonCodec.createMapperBuilder().addModule(module).build());
 * }</pre>
 */
public final class JacksonCodec extends VersionedCodec {
  /** The codec with the unchanged settings of {@link #createMapperBuilder}. */
  public static final JacksonCodec DEFAULT = new JacksonCodec(createMapperBuilder().build());

  private static final byte[] JSON_NULL = {'n', 'u', 'l', 'l'};

  private final ObjectMapper mapper;
  private final boolean isStrict;
  // The number of types in the program bounds both caches.
  private final Map<Type, ObjectReader> readers = new ConcurrentHashMap<>();
  private final Map<Type, ObjectReader> recordedValueReaders = new ConcurrentHashMap<>();

  /**
   * Uses {@code mapper} as it is, except that {@link #decodeRecorded} refuses unknown fields if
   * {@code mapper} is from {@link #createMapperBuilder}.
   */
  public JacksonCodec(ObjectMapper mapper) {
    super(mapper);
    this.mapper = mapper;
    this.isStrict = StrictJson.isStrict(mapper);
  }

  /**
   * Returns the default settings. They refuse to round a number, to read an enum or a time from a
   * number, and to leave out a field that is neither {@code Optional} nor {@code @Nullable}. They
   * also map private fields, classes without a default constructor, Kotlin classes, and the
   * annotations of Jackson 3.
   */
  public static JsonMapper.Builder createMapperBuilder() {
    return StrictJson.createMapperBuilder();
  }

  @Override
  protected JacksonCodec withMapper(ObjectMapper otherMapper) {
    return new JacksonCodec(otherMapper);
  }

  @Override
  public EncodedValue encode(@Nullable Object value, Type type) throws IOException {
    var rules = (JacksonCodec) selectCopy();
    byte[] literal = equals(DEFAULT) ? Literals.tryEncode(value) : null;
    try {
      return new EncodedValue(
          literal != null ? literal : rules.writeJson(value, type), EncodedValue.JSON_CONTENT_TYPE);
    } catch (JsonProcessingException e) {
      throw new IOException(describeError(e), e);
    }
  }

  @Override
  public @Nullable Object decode(EncodedValue value, Type type) throws IOException {
    return decodeJson(value.getSharedBytes(), type, false);
  }

  @Override
  public @Nullable Object decodeRecorded(EncodedValue value, Type type) throws IOException {
    return decodeJson(value.getSharedBytes(), type, true);
  }

  private @Nullable Object decodeJson(byte[] json, Type type, boolean isRecorded)
      throws IOException {
    var rules = (JacksonCodec) selectDecoder();
    Object literal = equals(DEFAULT) ? Literals.tryDecode(json, type) : null;
    if (literal != null) {
      return literal;
    }
    return readJson(
        isRecorded
            ? rules.recordedValueReaders.computeIfAbsent(type, rules::createRecordedReader)
            : rules.readers.computeIfAbsent(type, rules::createReader),
        json.length == 0 ? JSON_NULL : json);
  }

  private ObjectReader createRecordedReader(Type type) {
    return isStrict
        ? createReader(type).with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        : createReader(type);
  }

  private ObjectReader createReader(Type type) {
    return mapper.readerFor(mapper.constructType(type));
  }

  /** Type arguments give polymorphic elements their type IDs, but a supertype would hide fields. */
  private byte[] writeJson(@Nullable Object value, Type type) throws JsonProcessingException {
    if (value != null && !(type instanceof Class)) {
      JavaType declared = mapper.constructType(type);
      if (declared.hasRawClass(value.getClass())
          || (declared.isContainerType() && declared.getRawClass().isInstance(value))) {
        // ObjectMapper.writerFor would write only the fields of the declared element type.
        return mapper.writer().forType(declared).writeValueAsBytes(value);
      }
    }
    return mapper.writeValueAsBytes(value);
  }

  /** {@code json} is a whole array, because Jackson 2.21.4 reads past a range with UTF-16. */
  private @Nullable Object readJson(ObjectReader reader, byte[] json) throws IOException {
    try (JsonParser parser = reader.createParser(json)) {
      Object decoded = reader.readValue(parser);
      if (isStrict) {
        StrictJson.refuseTrailingTokens(parser);
      }
      return decoded;
    } catch (JsonProcessingException e) {
      throw new IOException(describeError(e), e);
    }
  }

  private static String describeError(JsonProcessingException error) {
    if (!(error instanceof JsonMappingException mapping) || mapping.getPath().isEmpty()) {
      return error.getOriginalMessage();
    }
    var path = new StringBuilder();
    for (JsonMappingException.Reference segment : mapping.getPath()) {
      path.append('/')
          .append(segment.getFieldName() != null ? segment.getFieldName() : segment.getIndex());
    }
    return "field " + path + ": " + error.getOriginalMessage();
  }
}
