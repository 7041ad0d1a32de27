package dev.mailrun.server.partition;

import dev.mailrun.protocol.CommandBatch;

/** Measures the true time since the last batch of a replica's log was stamped. */
final class BatchTimer {
  private final NodeTime time;

  /** A monotonic time at which that batch had already been stamped. */
  private long lastBatchNanos;

  private boolean hasLoggedBatch;

  BatchTimer(NodeTime time) {
    this.time = time;
    this.lastBatchNanos = time.readMonotonicNanos();
  }

  void onBatchLogged() {
    lastBatchNanos = time.readMonotonicNanos();
    hasLoggedBatch = true;
  }

  void setElapsedTime(CommandBatch.Builder nextBatch) {
    nextBatch
        .setElapsedMs(time.getMillisSince(lastBatchNanos))
        .setElapsedIsComplete(hasLoggedBatch);
  }
}
