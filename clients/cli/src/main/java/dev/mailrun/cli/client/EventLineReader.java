package dev.mailrun.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads events from JSON lines in bounded memory, without changing their bytes. It skips blank
 * lines, and reports those that would make a node refuse a whole batch or that lack a reference ID.
 */
final class EventLineReader {
  /** {@code number} counts from 1. */
  @SuppressWarnings("ArrayRecordComponent") // Lines are never compared.
  record Line(long number, byte[] json) {}

  /** The levels of a payload, and the event's object. */
  private static final int MAX_DEPTH = 1_001;

  private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\uFEFF");

  private final InputStream input;
  private final int maxLineBytes;
  private final BiConsumer<Long, String> onInvalidLine;
  private final byte[] buffer = new byte[64 << 10];
  private int position;
  private int limit;
  private long lineNumber;

  EventLineReader(InputStream input, int maxLineBytes, BiConsumer<Long, String> onInvalidLine) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
    this.onInvalidLine = onInvalidLine;
  }

  /** Returns the next valid line, or null at the end of the input. */
  @Nullable Line readLine() throws IOException {
    while (fillBuffer()) {
      lineNumber++;
      byte[] line = readBytes();
      try {
        if (checkLine(line)) {
          return new Line(lineNumber, line);
        }
      } catch (JsonProcessingException e) {
        onInvalidLine.accept(lineNumber, "Not valid JSON: " + e.getOriginalMessage());
      } catch (IllegalArgumentException e) {
        onInvalidLine.accept(lineNumber, String.valueOf(e.getMessage()));
      }
    }
    return null;
  }

  private boolean fillBuffer() throws IOException {
    if (position == limit) {
      position = 0;
      limit = input.read(buffer);
    }
    return limit > 0;
  }

  /** Consumes one line, and returns only a prefix of one that exceeds the limit. */
  private byte[] readBytes() throws IOException {
    var line = new ByteArrayOutputStream();
    boolean ended = false;
    while (!ended && fillBuffer()) {
      int end = position;
      while (end < limit && buffer[end] != '\n') {
        end++;
      }
      if (line.size() <= maxLineBytes) {
        line.write(buffer, position, end - position);
      }
      ended = end < limit;
      position = ended ? end + 1 : end;
    }
    byte[] bytes = line.toByteArray();
    // Concatenated files have a mark at the start of any line.
    return UnsafeByteOperations.unsafeWrap(bytes).startsWith(BYTE_ORDER_MARK)
        ? Arrays.copyOfRange(bytes, BYTE_ORDER_MARK.size(), bytes.length)
        : bytes;
  }

  /** Returns false for a blank line, and throws for an invalid one. */
  private boolean checkLine(byte[] line) throws IOException {
    if (line.length > maxLineBytes) {
      throw new IllegalArgumentException("The line exceeds " + maxLineBytes + " bytes");
    }
    if (!UnsafeByteOperations.unsafeWrap(line).isValidUtf8()) {
      throw new IllegalArgumentException("The line is not valid UTF-8");
    }
    // The parser of bytes would accept UTF-16 and a byte order mark.
    JsonNode event = ApiClient.parseJson(new String(line, UTF_8));
    if (event.isMissingNode()) {
      return false;
    }
    if (!event.path("referenceId").isTextual()) {
      throw new IllegalArgumentException(
          "The line must be an object with the string \"referenceId\"");
    }
    if (computeDepth(event) > MAX_DEPTH) {
      throw new IllegalArgumentException("The line has over " + MAX_DEPTH + " levels of JSON");
    }
    return true;
  }

  private static int computeDepth(JsonNode node) {
    int childDepth = 0;
    for (JsonNode child : node) {
      childDepth = Math.max(childDepth, computeDepth(child));
    }
    return node.isContainerNode() ? childDepth + 1 : 0;
  }
}
