package dev.mailrun.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.sdk.EncodedValue;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A JSON object from the host. A getter throws {@link IllegalArgumentException} if its field is
 * missing or has another type, except that a missing flag is false and a missing collection empty.
 */
record Message(JsonNode node, int frameBytes) {
  static final JsonNodeFactory JSON = JsonNodeFactory.instance;

  /** Creates a part of a frame. */
  Message(JsonNode node) {
    this(node, 0);
  }

  void discardFields() {
    ((ObjectNode) node).removeAll();
  }

  static ObjectNode createNode(String type) {
    return JSON.objectNode().put("type", type);
  }

  /**
   * Returns JSON in UTF-8 as a string, and any other value as an object with its bytes. The node
   * copies {@code value} only while it is written.
   */
  static JsonNode formatValue(EncodedValue value) {
    return JSON.pojoNode(new ValueWriter(value));
  }

  private static final class ValueWriter extends JsonSerializable.Base {
    private final EncodedValue value;

    ValueWriter(EncodedValue value) {
      this.value = value;
    }

    @Override
    public void serialize(JsonGenerator json, SerializerProvider provider) throws IOException {
      byte[] bytes = value.getBytes();
      if (value.getContentType().equals(EncodedValue.JSON_CONTENT_TYPE)
          && UnsafeByteOperations.unsafeWrap(bytes).isValidUtf8()) {
        json.writeUTF8String(bytes, 0, bytes.length);
      } else {
        json.writeStartObject();
        json.writeBinaryField("base64", bytes);
        json.writeStringField("contentType", value.getContentType());
        json.writeEndObject();
      }
    }

    @Override
    public void serializeWithType(
        JsonGenerator json, SerializerProvider provider, TypeSerializer typeSerializer)
        throws IOException {
      serialize(json, provider);
    }
  }

  static ObjectNode formatMap(Map<String, String> map) {
    ObjectNode object = JSON.objectNode();
    map.forEach(object::put);
    return object;
  }

  String getType() {
    return getText("type");
  }

  boolean has(String name) {
    return node.hasNonNull(name);
  }

  String getText(String name) {
    return requireField(name, JsonNode::isTextual, "a string").textValue();
  }

  long getLong(String name) {
    return requireField(name, field -> field.isInt() || field.isLong(), "a 64-bit integer")
        .longValue();
  }

  int getInt(String name) {
    return requireField(name, JsonNode::isInt, "a 32-bit integer").intValue();
  }

  double getDouble(String name) {
    return requireField(name, JsonNode::isNumber, "a number").doubleValue();
  }

  Duration getDuration(String name) {
    return Duration.ofMillis(getLong(name));
  }

  Instant getInstant(String name) {
    return Instant.ofEpochMilli(getLong(name));
  }

  boolean getFlag(String name) {
    return has(name) && requireField(name, JsonNode::isBoolean, "a boolean").booleanValue();
  }

  Message getObject(String name) {
    return new Message(requireField(name, JsonNode::isObject, "an object"));
  }

  List<Message> getObjects(String name) {
    return getElements(name, JsonNode::isObject, "objects").stream().map(Message::new).toList();
  }

  List<String> getTexts(String name) {
    return getElements(name, JsonNode::isTextual, "strings").stream()
        .map(JsonNode::textValue)
        .toList();
  }

  Map<String, String> getTextMap(String name) {
    Map<String, String> map = new LinkedHashMap<>();
    if (has(name)) {
      Message object = getObject(name);
      object.node.fieldNames().forEachRemaining(key -> map.put(key, object.getText(key)));
    }
    return map;
  }

  /** The inverse of {@link #formatValue}. */
  EncodedValue getValue(String name) {
    if (node.path(name).isObject()) {
      Message value = getObject(name);
      return EncodedValue.ofBytes(
          Base64.getDecoder().decode(value.getText("base64")), value.getText("contentType"));
    }
    return EncodedValue.ofBytes(getText(name).getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);
  }

  private List<JsonNode> getElements(String name, Predicate<JsonNode> isValid, String expected) {
    Predicate<JsonNode> isValidArray =
        field -> field.isArray() && field.valueStream().allMatch(isValid);
    return has(name)
        ? requireField(name, isValidArray, "an array of " + expected).valueStream().toList()
        : List.of();
  }

  private JsonNode requireField(String name, Predicate<JsonNode> isValid, String expected) {
    JsonNode field = node.path(name);
    if (!isValid.test(field)) {
      throw new IllegalArgumentException(name + " must be " + expected);
    }
    return field;
  }
}
