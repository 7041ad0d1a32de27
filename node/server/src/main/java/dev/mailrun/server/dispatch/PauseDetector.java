package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.server.partition.Leadership;

/**
 * Stops dispatching after a pause of this node, until a majority has confirmed its leadership.
 * Another leader may have finished the tasks meanwhile, and a worker would repeat their steps.
 */
final class PauseDetector {
  /** Shorter than an election timeout, and several times the interval of heartbeats. */
  static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(600);

  private final Leadership leadership;
  private long lastCheckNanos;
  private int openConfirmationCount;

  PauseDetector(Leadership leadership) {
    this.leadership = leadership;
    this.lastCheckNanos = leadership.getContext().loop().getNanoTime();
  }

  /** Returns whether tasks may be dispatched in this turn. It is called in every turn. */
  boolean checkLeadership() {
    long nowNanos = leadership.getContext().loop().getNanoTime();
    if (nowNanos - lastCheckNanos > MIN_PAUSE_NANOS) {
      openConfirmationCount++;
      // If the confirmation fails, the leadership ends.
      leadership.getReplica().confirmRead(_ -> onConfirmation());
    }
    lastCheckNanos = nowNanos;
    return openConfirmationCount == 0;
  }

  private void onConfirmation() {
    openConfirmationCount--;
    leadership.getContext().turns().requestTurn();
  }
}
