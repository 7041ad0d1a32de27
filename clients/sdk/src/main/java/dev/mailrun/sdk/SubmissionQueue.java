package dev.mailrun.sdk;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.client.SendOrder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the calls of any thread to the I/O thread, in order. That thread polls its sockets between
 * short batches, so callers that repeat many refused sends do not delay the admitted ones.
 */
final class SubmissionQueue {
  static final int MAX_QUEUED_COUNT = 100_000;
  static final int MAX_QUEUED_BYTES = 128 << 20;
  static final int MAX_BATCH_SIZE = 512;

  private static final CommandResult QUEUE_FULL =
      Results.create(ResultCode.RESULT_CODE_OVERLOADED, "The client's I/O thread is behind");

  /** {@code refusal} is null if the send was queued. */
  record Offer(SendOrder.Ticket ticket, @Nullable CommandResult refusal) {}

  private record Submission(Runnable action, int sizeBytes) {}

  private final EventLoop loop;
  private final SendOrder order;

  // Guarded by this.
  private final Queue<Submission> submissions = new ArrayDeque<>();
  private long queuedBytes;
  private boolean closed;

  SubmissionQueue(EventLoop loop, SendOrder order) {
    this.loop = loop;
    this.order = order;
  }

  /** Returns the refusal, or null if {@code action} will run on the loop. */
  synchronized @Nullable CommandResult offerCall(MessageLite request, Runnable action) {
    requireOpen();
    if (submissions.size() >= MAX_QUEUED_COUNT || queuedBytes >= MAX_QUEUED_BYTES) {
      return QUEUE_FULL;
    }
    enqueueAction(action, request.getSerializedSize());
    return null;
  }

  /**
   * Registers {@code send} and queues {@code action} in one step, so that the loop gets sends in
   * the order of their tickets.
   */
  synchronized Offer offerSend(
      Command send, boolean isPipelined, Consumer<SendOrder.Ticket> action) {
    requireOpen();
    SendOrder.Ticket ticket = order.registerSend(send, isPipelined, loop.getNanoTime());
    CommandResult refusal = ticket.getRefusal();
    if (refusal == null) {
      refusal = offerCall(send, () -> action.accept(ticket));
      if (refusal != null) {
        order.recordImmediateFailure(ticket, refusal);
      }
    }
    return new Offer(ticket, refusal);
  }

  /** Makes later calls throw, and runs {@code lastAction} after the queued ones, once. */
  synchronized void close(Runnable lastAction) {
    if (!closed) {
      closed = true;
      enqueueAction(lastAction, 0);
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("The client is closed");
    }
  }

  private void enqueueAction(Runnable action, int sizeBytes) {
    queuedBytes += sizeBytes;
    submissions.add(new Submission(action, sizeBytes));
    if (submissions.size() == 1) {
      loop.execute(this::runBatch);
    }
  }

  private void runBatch() {
    for (Submission submission : takeBatch()) {
      submission.action().run();
    }
  }

  private synchronized Submission[] takeBatch() {
    var batch = new Submission[Math.min(submissions.size(), MAX_BATCH_SIZE)];
    for (int index = 0; index < batch.length; index++) {
      batch[index] = submissions.remove();
      queuedBytes -= batch[index].sizeBytes();
    }
    if (!submissions.isEmpty()) {
      loop.execute(this::runBatch);
    }
    return batch;
  }
}
