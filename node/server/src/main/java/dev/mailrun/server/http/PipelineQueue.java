package dev.mailrun.server.http;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The decoded messages that wait behind a connection's current request. They count against the
 * buffer budget, because a few bytes of input decode to a much larger object.
 */
final class PipelineQueue {
  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  private final BufferBudget budget;
  private final Queue<HttpObject> messages = new ArrayDeque<>(1);
  private long sizeBytes;
  private boolean closed;

  PipelineQueue(BufferBudget budget) {
    this.budget = budget;
  }

  /** Takes ownership of {@code message}. If there is no space for it, the queue closes. */
  void add(HttpObject message) {
    if (!closed && budget.tryReserve(estimateSize(message), Integer.MAX_VALUE)) {
      messages.add(message);
      sizeBytes += estimateSize(message);
    } else {
      ReferenceCountUtil.release(message);
      close();
    }
  }

  HttpObject remove() {
    HttpObject message = messages.remove();
    budget.release(estimateSize(message));
    sizeBytes -= estimateSize(message);
    return message;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  boolean isClosed() {
    return closed;
  }

  /** Drops the queued messages and all later ones. */
  void close() {
    closed = true;
    while (!isEmpty()) {
      ReferenceCountUtil.release(remove());
    }
  }

  private static int estimateSize(HttpObject message) {
    int byteCount = MESSAGE_OVERHEAD_BYTES;
    if (message instanceof HttpRequest head) {
      byteCount += head.uri().length() + LimitedHeaders.estimateSize(head.headers());
    }
    if (message instanceof HttpContent content) {
      byteCount += content.content().readableBytes();
    }
    if (message instanceof LastHttpContent last) {
      byteCount += LimitedHeaders.estimateSize(last.trailingHeaders());
    }
    return byteCount;
  }
}
