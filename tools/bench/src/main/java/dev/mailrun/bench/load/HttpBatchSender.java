package dev.mailrun.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.transport.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Collects events with JSON payloads into requests to {@code POST /v1/events}. */
final class HttpBatchSender implements Sender {
  /** A batch that is not full leaves after this time, which counts as latency. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(10);

  /** Above the size of an event's other fields, and of the batch's envelope. */
  private static final int EVENT_OVERHEAD_BYTES = 256;

  private record PendingSend(
      Event.Content content, IntConsumer onRetryAfter, CompletableFuture<SendResult> result) {}

  private final HttpSender http;
  private final EventLoop loop;
  private final int batchSize;
  private List<PendingSend> openBatch = new ArrayList<>();
  private int openBatchBytes;

  HttpBatchSender(HttpSender http, EventLoop loop, int batchSize) {
    this.http = http;
    this.loop = loop;
    this.batchSize = batchSize;
  }

  @Override
  public CompletableFuture<SendResult> send(Event.Content content) {
    return send(content, _ -> {});
  }

  @Override
  public CompletableFuture<SendResult> send(Event.Content content, IntConsumer onRetryAfter) {
    var send = new PendingSend(content, onRetryAfter, new CompletableFuture<>());
    loop.execute(() -> addSend(send));
    return send.result();
  }

  @Override
  public long getQueuedCount() {
    return http.getQueuedCount();
  }

  private void addSend(PendingSend send) {
    int byteCount = send.content().payload().length + EVENT_OVERHEAD_BYTES;
    if (openBatchBytes + byteCount > Limits.MAX_BATCH_BYTES) {
      postIfOpen(openBatch);
    }
    List<PendingSend> batch = openBatch;
    batch.add(send);
    openBatchBytes += byteCount;
    if (batch.size() == batchSize) {
      postIfOpen(batch);
    } else if (batch.size() == 1) {
      loop.schedule(LINGER_NANOS, () -> postIfOpen(batch));
    }
  }

  @SuppressWarnings("ReferenceEquality") // The identity of the list names the batch.
  private void postIfOpen(List<PendingSend> batch) {
    if (batch != openBatch) {
      return;
    }
    ByteBuf body = encodeBatch(batch, openBatchBytes);
    openBatch = new ArrayList<>();
    openBatchBytes = 0;
    var _ =
        http.sendBatch(
                body,
                batch.stream().map(PendingSend::content).toList(),
                seconds -> batch.forEach(send -> send.onRetryAfter().accept(seconds)))
            .thenAccept(results -> completeSends(batch, results))
            .exceptionally(
                failure -> {
                  batch.forEach(send -> send.result().completeExceptionally(failure));
                  return null;
                });
  }

  private static void completeSends(List<PendingSend> batch, List<Supplier<SendResult>> results) {
    for (int index = 0; index < batch.size(); index++) {
      var _ = batch.get(index).result().completeAsync(results.get(index), Runnable::run);
    }
  }

  /** The generator's IDs and names need no escapes. */
  private static ByteBuf encodeBatch(List<PendingSend> batch, int maxBytes) {
    ByteBuf body = Unpooled.wrappedBuffer(new byte[maxBytes]).clear();
    String prefix = "{\"events\":[";
    for (PendingSend send : batch) {
      Event.Content event = send.content();
      String fields =
          (event.target() == null
                  ? "{\"runId\":\"" + event.runId()
                  : "{\"key\":\"" + event.target().key())
              + "\",\"name\":\""
              + event.key().name()
              + "\",\"referenceId\":\""
              + event.referenceId()
              + "\",\"payload\":";
      body.writeBytes((prefix + fields).getBytes(UTF_8)).writeBytes(event.payload()).writeByte('}');
      prefix = ",";
    }
    return body.writeByte(']').writeByte('}');
  }
}
