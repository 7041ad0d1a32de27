package dev.mailrun.sdk;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.client.SendFailures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;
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

  private record Submission(LongConsumer action, long callNanos, int sizeBytes) {}

  private final EventLoop loop;

  // Guarded by this.
  private final Queue<Submission> submissions = new ArrayDeque<>();
  private final SendFailures failures = new SendFailures();
  private long queuedBytes;
  private boolean closed;

  SubmissionQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the refusal, or null if {@code action} will receive the time of this call. */
  synchronized @Nullable CommandResult offerCall(MessageLite request, LongConsumer action) {
    requireOpen();
    if (submissions.size() >= MAX_QUEUED_COUNT || queuedBytes >= MAX_QUEUED_BYTES) {
      return QUEUE_FULL;
    }
    enqueueAction(action, request.getSerializedSize());
    return null;
  }

  /**
   * Does the same as {@link #offerCall}, and also refuses the sends behind a refused one. Unless
   * the result {@linkplain #isRefusalBehind is such a refusal}, {@link #recordDelivery} must
   * follow.
   */
  synchronized @Nullable CommandResult offerSend(Command send, LongConsumer action) {
    requireOpen();
    long nowNanos = loop.getNanoTime();
    CommandResult refusal = failures.checkSend(send, nowNanos);
    if (refusal != null) {
      return refusal;
    }
    failures.recordOpenSend(send);
    refusal = offerCall(send, action);
    if (refusal != null) {
      failures.recordFailure(send, refusal, nowNanos);
    }
    return refusal;
  }

  /** Such a refusal does not prolong the failure, or a steady sender would never get through. */
  static boolean isRefusalBehind(CommandResult refusal) {
    return !refusal.equals(QUEUE_FULL);
  }

  synchronized void recordDelivery(Command send) {
    failures.recordDelivery(send, loop.getNanoTime());
  }

  /**
   * Notes that a send failed on the I/O thread. If this queue recorded the refusal of a later send
   * instead, it would refuse the repetition of {@code send}, and admit that of the later one.
   */
  synchronized void recordFailure(Command send, CommandResult result) {
    failures.recordFailure(send, result, loop.getNanoTime());
  }

  /** Makes later calls throw, and runs {@code lastAction} after the queued ones, once. */
  synchronized void close(Runnable lastAction) {
    if (!closed) {
      closed = true;
      enqueueAction(callNanos -> lastAction.run(), 0);
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("The client is closed");
    }
  }

  private void enqueueAction(LongConsumer action, int sizeBytes) {
    queuedBytes += sizeBytes;
    submissions.add(new Submission(action, loop.getNanoTime(), sizeBytes));
    if (submissions.size() == 1) {
      loop.execute(this::runBatch);
    }
  }

  private void runBatch() {
    for (Submission submission : takeBatch()) {
      submission.action().accept(submission.callNanos());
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
