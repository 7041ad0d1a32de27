package dev.mailrun.server.http;

import dev.mailrun.protocol.ResultCode;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Collects one request body. Memory is reserved as bytes arrive, not as the client announces them,
 * and stays reserved until {@link #release}, like the memory for the parts of its answer.
 */
final class RequestBody {
  private static final byte[] EMPTY = {};

  private final BufferBudget budget;
  private final int maxBytes;
  private final int expectedBytes;
  private byte[] bytes = EMPTY;
  private int length;
  private int answerBytes;

  /** {@code contentLength} is negative for a chunked body. */
  RequestBody(BufferBudget budget, int maxBytes, long contentLength) {
    this.budget = budget;
    this.maxBytes = maxBytes;
    checkSize(contentLength);
    this.expectedBytes = contentLength < 0 ? maxBytes : (int) contentLength;
  }

  void append(ByteBuf content) {
    int newLength = length + content.readableBytes();
    checkSize(newLength);
    if (newLength > bytes.length) {
      int capacity = Math.max(newLength, Math.min(2 * bytes.length, expectedBytes));
      if (!budget.tryReserve(capacity - bytes.length, capacity)) {
        throw Problem.fromResult(
            ResultCode.RESULT_CODE_OVERLOADED, "The node has no buffer space for the request body");
      }
      bytes = Arrays.copyOf(bytes, capacity);
    }
    content.getBytes(content.readerIndex(), bytes, length, content.readableBytes());
    length = newLength;
  }

  byte[] toByteArray() {
    if (length < bytes.length) {
      budget.release(bytes.length - length);
      bytes = Arrays.copyOf(bytes, length);
    }
    return bytes;
  }

  boolean tryReserveForAnswer(int byteCount) {
    boolean reserved = budget.tryReserve(byteCount, answerBytes + byteCount);
    answerBytes += reserved ? byteCount : 0;
    return reserved;
  }

  int getSizeBytes() {
    return bytes.length;
  }

  void release() {
    budget.release(bytes.length + answerBytes);
    answerBytes = 0;
    bytes = EMPTY;
    length = 0;
  }

  private void checkSize(long byteCount) {
    if (byteCount > maxBytes) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_PAYLOAD_TOO_LARGE,
          "The request body exceeds the limit of " + maxBytes + " bytes");
    }
  }
}
