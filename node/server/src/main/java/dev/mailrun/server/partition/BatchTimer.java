package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.protocol.CommandBatch;

/** Measures the true time since the last batch of a replica's log was stamped. */
final class BatchTimer {
  private final NodeTime time;

  /** A monotonic time at which that batch had already been stamped. */
  private long lastBatchNanos;

  /** The value of {@link #lastBatchNanos} if the last stamped header is proposed. */
  private long stampedNanos;

  private boolean hasLoggedBatch;

  BatchTimer(NodeTime time) {
    this.time = time;
    this.lastBatchNanos = time.readMonotonicNanos();
  }

  void onBatchLogged() {
    lastBatchNanos = time.readMonotonicNanos();
    hasLoggedBatch = true;
  }

  /**
   * Follows {@link #onBatchLogged} if this node has stamped the batch. The next batch then counts
   * from the stamp, and also gets the fraction of a millisecond that this one has omitted. A
   * partition counts any time that no batch reports as a catch-up, which postpones timeouts.
   */
  void onBatchProposed(CommandBatch batch) {
    lastBatchNanos = batch.hasElapsedMs() ? stampedNanos : time.getSampleEndNanos();
  }

  void setElapsedTime(CommandBatch.Builder nextBatch) {
    long elapsedNanos = time.getNanosSince(lastBatchNanos);
    stampedNanos = time.getSampleEndNanos() - elapsedNanos % MILLISECONDS.toNanos(1);
    nextBatch.setElapsedMs(NANOSECONDS.toMillis(elapsedNanos)).setElapsedIsComplete(hasLoggedBatch);
  }
}
