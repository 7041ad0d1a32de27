package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import dev.mailrun.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Streaming JSON input and output. Users' values are copied as text and never converted. */
public final class Json {
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Limits.MAX_PAYLOAD_BYTES)
                  .maxNameLength(Limits.MAX_PAYLOAD_BYTES)
                  .build())
          .build();

  /** Writes the fields of an object. */
  public interface FieldWriter {
    void write(JsonGenerator json) throws IOException;
  }

  /** Writes the fields of the object that represents one list element. */
  public interface ElementWriter<T> {
    void write(JsonGenerator json, T element) throws IOException;
  }

  private Json() {}

  static byte[] writeObject(FieldWriter fields) {
    var output = new ByteArrayBuilder();
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      json.writeStartObject();
      fields.write(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Writes a field whose value is an array with one object for each of {@code elements}. */
  public static <T> void writeList(
      JsonGenerator json, String field, Iterable<T> elements, ElementWriter<T> writer)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (T element : elements) {
      json.writeStartObject();
      writer.write(json, element);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Writes a protobuf enum constant in lower case and without {@code prefix}. */
  static void writeEnum(JsonGenerator json, String field, Enum<?> value, String prefix)
      throws IOException {
    json.writeStringField(field, value.name().replace(prefix, "").toLowerCase(Locale.ROOT));
  }

  static JsonParser createParser(String text) throws IOException {
    return FACTORY.createParser(text);
  }

  /** Returns whether {@code text} is exactly one JSON value, without a repeated key. */
  static boolean isValid(String text) {
    try {
      checkSyntax(text);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns the text of a request body, which must be UTF-8 and satisfy {@link #isValid}. */
  static String decodeDocument(byte[] body) {
    String text = Utf8.decode(body, body.length, "The request body");
    String document = text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    try {
      checkSyntax(document);
    } catch (IOException e) {
      throw describeSyntaxError(e);
    }
    return document;
  }

  private static void checkSyntax(String text) throws IOException {
    try (JsonParser parser = createParser(text)) {
      if (parser.nextToken() == null || parser.skipChildren().nextToken() != null) {
        throw new JsonParseException(parser, "expected exactly one value");
      }
    }
  }

  /** Returns the text of the string or number at {@code pointer}, or null if there is none. */
  static @Nullable String findScalar(String document, JsonPointer pointer) {
    try (JsonParser parser = createParser(document)) {
      JsonToken token = seekValue(parser, pointer);
      boolean found = token != null && (token == JsonToken.VALUE_STRING || token.isNumeric());
      return found ? parser.getText() : null;
    } catch (IOException e) {
      throw describeSyntaxError(e);
    }
  }

  /** Returns whether the value at {@code pointer} is a number with a fraction or an exponent. */
  static boolean hasFloat(String document, JsonPointer pointer) {
    return findToken(document, pointer) == JsonToken.VALUE_NUMBER_FLOAT;
  }

  /** Returns whether {@code document} has a value of any type at {@code pointer}. */
  static boolean hasValue(String document, JsonPointer pointer) {
    return findToken(document, pointer) != null;
  }

  private static @Nullable JsonToken findToken(String document, JsonPointer pointer) {
    try (JsonParser parser = createParser(document)) {
      return seekValue(parser, pointer);
    } catch (IOException e) {
      throw describeSyntaxError(e);
    }
  }

  /**
   * Returns the source text of the first {@code maxCount} elements of the array at {@code pointer},
   * or null if there is no array.
   */
  static @Nullable List<String> findElements(String document, JsonPointer pointer, int maxCount) {
    try (JsonParser parser = createParser(document)) {
      if (seekValue(parser, pointer) != JsonToken.START_ARRAY) {
        return null;
      }
      List<String> elements = new ArrayList<>();
      while (elements.size() < maxCount && parser.nextToken() != JsonToken.END_ARRAY) {
        int start = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        elements.add(document.substring(start, (int) parser.currentLocation().getCharOffset()));
      }
      return elements;
    } catch (IOException e) {
      throw describeSyntaxError(e);
    }
  }

  /** Moves a new parser to the first token of the value at {@code pointer}, and returns it. */
  private static @Nullable JsonToken seekValue(JsonParser parser, JsonPointer pointer)
      throws IOException {
    TokenFilter filter =
        pointer.matches() ? TokenFilter.INCLUDE_ALL : new JsonPointerBasedFilter(pointer);
    return new FilteringParserDelegate(
            parser, filter, TokenFilter.Inclusion.ONLY_INCLUDE_ALL, false)
        .nextToken();
  }

  static Problem describeSyntaxError(IOException error) {
    String cause =
        error instanceof JsonProcessingException jsonError
            ? jsonError.getOriginalMessage()
            : error.getMessage();
    return Problem.invalidArgument("The request body is not valid JSON: " + cause);
  }

  /** Writes an object with a number for each key of {@code numbers}. */
  static void writeNumbers(JsonGenerator json, String field, Map<String, Integer> numbers)
      throws IOException {
    json.writeObjectFieldStart(field);
    for (Map.Entry<String, Integer> entry : numbers.entrySet()) {
      json.writeNumberField(entry.getKey(), entry.getValue());
    }
    json.writeEndObject();
  }
}
