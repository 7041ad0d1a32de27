package dev.mailrun.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.internal.codec.JsonFactories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Validates a JSON document and reads the values at several pointers, in one pass. */
final class JsonFieldReader {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final JsonFactory FACTORY =
      JsonFactories.createBuilder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Limits.MAX_PAYLOAD_BYTES)
                  .maxNameLength(Limits.MAX_PAYLOAD_BYTES)
                  .build())
          .build();

  /** A node of the tree that the pointers form. */
  private static final class PathNode {
    final Map<String, PathNode> children = new HashMap<>();

    /** The pointer that ends here. */
    @Nullable JsonPointer pointer;
  }

  private final PathNode root = new PathNode();

  JsonFieldReader(Collection<JsonPointer> pointers) {
    for (JsonPointer pointer : pointers) {
      PathNode node = root;
      for (JsonPointer rest = pointer; !rest.matches(); rest = rest.tail()) {
        node = node.children.computeIfAbsent(rest.getMatchingProperty(), _ -> new PathNode());
      }
      node.pointer = pointer;
    }
  }

  /**
   * Returns the text at each pointer that has a string or a number.
   *
   * @throws IllegalArgumentException if {@code document} is not exactly one JSON value in UTF-8, or
   *     has two values at a pointer
   */
  Map<JsonPointer, String> readFields(byte[] document) {
    if (!UnsafeByteOperations.unsafeWrap(document).isValidUtf8()) {
      throw new IllegalArgumentException("The value is not valid UTF-8");
    }
    int markLength = BYTE_ORDER_MARK.length;
    int start = Arrays.mismatch(document, BYTE_ORDER_MARK) == markLength ? markLength : 0;
    Map<JsonPointer, String> fields = new HashMap<>();
    try (JsonParser parser = FACTORY.createParser(document, start, document.length - start)) {
      if (parser.nextToken() == null) {
        throw new IllegalArgumentException("The value is empty; expected JSON");
      }
      readValue(parser, root, fields);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("The value has more than one JSON document");
      }
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "The value is not valid JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return fields;
  }

  private static void readValue(
      JsonParser parser, @Nullable PathNode node, Map<JsonPointer, String> fields)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (node == null) {
      parser.skipChildren();
    } else if (token == JsonToken.START_OBJECT) {
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        PathNode child = node.children.get(parser.currentName());
        parser.nextToken();
        readValue(parser, child, fields);
      }
    } else if (token == JsonToken.START_ARRAY) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        readValue(parser, node.children.get(Integer.toString(index)), fields);
      }
    } else if (node.pointer != null
        && (token == JsonToken.VALUE_STRING || token.isNumeric())
        && fields.put(node.pointer, parser.getText()) != null) {
      throw new IllegalArgumentException("The value has two fields at " + node.pointer);
    }
  }
}
