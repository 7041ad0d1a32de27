package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request body that is a JSON object with known fields. It keeps the source text of each value,
 * so that a workflow input is stored exactly as it was written. An empty body has no fields.
 */
public final class JsonBody {
  private record Value(JsonToken type, String text, String source) {}

  private final Map<String, Value> values = new HashMap<>();

  private JsonBody() {}

  static JsonBody parse(byte[] body, List<String> allowedFields) {
    var result = new JsonBody();
    String text = Utf8.decode(body, body.length, "The request body");
    try (JsonParser parser = Json.createParser(text)) {
      JsonToken first = parser.nextToken();
      if (first == null) {
        return result;
      }
      if (first == JsonToken.START_OBJECT) {
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
          result.readField(parser, text, allowedFields);
        }
      }
      if (first != JsonToken.START_OBJECT || parser.nextToken() != null) {
        throw Problem.invalidArgument("The request body must be one JSON object");
      }
      return result;
    } catch (IOException e) {
      throw Json.describeSyntaxError(e);
    }
  }

  private void readField(JsonParser parser, String document, List<String> allowedFields)
      throws IOException {
    String name = parser.currentName();
    if (!allowedFields.contains(name)) {
      throw Problem.invalidArgument("Unknown field \"" + name + "\"; expected " + allowedFields);
    }
    JsonToken type = parser.nextToken();
    int start = (int) parser.currentTokenLocation().getCharOffset();
    String text = parser.skipChildren().getText();
    int end = (int) parser.currentLocation().getCharOffset();
    values.put(name, new Value(type, text, document.substring(start, end)));
  }

  /** Returns the JSON text of a field of any type. */
  public @Nullable String getSource(String field) {
    Value value = values.get(field);
    return value == null ? null : value.source();
  }

  public @Nullable String getString(String field) {
    Value value = values.get(field);
    if (value == null || value.type() == JsonToken.VALUE_NULL) {
      return null;
    }
    if (value.type() != JsonToken.VALUE_STRING) {
      throw Problem.invalidArgument("The field \"" + field + "\" must be a string");
    }
    return value.text();
  }

  /** Returns the fields of an object whose values are strings. It is empty if absent. */
  Map<String, String> getStringMap(String field) {
    Value value = values.get(field);
    Map<String, String> strings = new LinkedHashMap<>();
    if (value == null || value.type() == JsonToken.VALUE_NULL) {
      return strings;
    }
    try (JsonParser parser = Json.createParser(value.source())) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        while (parser.nextToken() == JsonToken.FIELD_NAME
            && parser.nextToken() == JsonToken.VALUE_STRING) {
          strings.put(parser.currentName(), parser.getText());
        }
      }
      if (parser.currentToken() != JsonToken.END_OBJECT) {
        throw Problem.invalidArgument("The field \"" + field + "\" must be an object of strings");
      }
      return strings;
    } catch (IOException e) {
      throw Json.describeSyntaxError(e);
    }
  }

  /** Returns the elements of an array of strings, or null if the field is absent. */
  @Nullable List<String> getStringList(String field) {
    Value value = values.get(field);
    if (value == null || value.type() == JsonToken.VALUE_NULL) {
      return null;
    }
    List<String> strings = new ArrayList<>();
    try (JsonParser parser = Json.createParser(value.source())) {
      if (parser.nextToken() == JsonToken.START_ARRAY) {
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          strings.add(parser.getText());
        }
      }
      if (parser.currentToken() != JsonToken.END_ARRAY) {
        throw Problem.invalidArgument("The field \"" + field + "\" must be an array of strings");
      }
      return strings;
    } catch (IOException e) {
      throw Json.describeSyntaxError(e);
    }
  }

  /**
   * Returns the elements of an array of 1 to {@code maxCount} objects with {@code allowedFields}.
   */
  List<JsonBody> requireObjects(String field, List<String> allowedFields, int maxCount) {
    String source = Objects.requireNonNullElse(getSource(field), "null");
    List<JsonBody> objects = new ArrayList<>();
    try (JsonParser parser = Json.createParser(source)) {
      boolean isArray = parser.nextToken() == JsonToken.START_ARRAY;
      while (isArray && parser.nextToken() == JsonToken.START_OBJECT && objects.size() < maxCount) {
        objects.add(new JsonBody());
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
          objects.getLast().readField(parser, source, allowedFields);
        }
      }
      if (objects.isEmpty() || parser.currentToken() != JsonToken.END_ARRAY) {
        throw Problem.invalidArgument(
            "The field \"%s\" must be an array of 1 to %d objects".formatted(field, maxCount));
      }
      return objects;
    } catch (IOException e) {
      throw Json.describeSyntaxError(e);
    }
  }

  public int getInt(String field, int defaultValue) {
    Value value = values.get(field);
    if (value == null || value.type() == JsonToken.VALUE_NULL) {
      return defaultValue;
    }
    if (!value.source().matches("[0-9]{1,9}")) {
      throw Problem.invalidArgument("The field \"" + field + "\" must be a non-negative integer");
    }
    return Integer.parseInt(value.source());
  }

  /** Returns 0 if the field is absent. */
  long getPositiveLong(String field) {
    String source = getSource(field);
    if (source != null && !source.matches("[1-9][0-9]{0,14}")) {
      throw Problem.invalidArgument(
          "The field \"" + field + "\" must be a positive integer of at most 15 digits");
    }
    return source == null ? 0 : Long.parseLong(source);
  }

  /** Returns false for an absent field. */
  public boolean getBoolean(String field) {
    Value value = values.get(field);
    if (value != null && value.type() != JsonToken.VALUE_NULL && !value.type().isBoolean()) {
      throw Problem.invalidArgument("The field \"" + field + "\" must be true or false");
    }
    return value != null && value.type() == JsonToken.VALUE_TRUE;
  }

  public String requireString(String field) {
    String text = getString(field);
    if (text == null) {
      throw Problem.invalidArgument("The field \"" + field + "\" is required");
    }
    return text;
  }
}
