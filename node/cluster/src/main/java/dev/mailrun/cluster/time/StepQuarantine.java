package dev.mailrun.cluster.time;

/** Measures for how long a majority of wall clocks has been ahead of cluster time. */
final class StepQuarantine {
  /** A longer interval between two votes counts only this much, since the node may have paused. */
  private static final long MAX_VOTE_INTERVAL_NANOS = 10_000 * SteadyClock.NANOS_PER_MILLI;

  private final ClockSettings settings;
  private long quarantinedStepNanos;
  private long elapsedNanos;
  private long voteTime;

  StepQuarantine(ClockSettings settings) {
    this.settings = settings;
  }

  /**
   * Records a vote whose wall clocks are {@code stepNanos} ahead, and returns whether that step has
   * outlasted the quarantine. A further step starts a new quarantine.
   */
  boolean recordVote(long stepNanos, long now) {
    long maxSkew = settings.maxSkew().toNanos();
    elapsedNanos += Math.min(now - voteTime, MAX_VOTE_INTERVAL_NANOS);
    voteTime = now;
    if (stepNanos <= maxSkew || stepNanos > quarantinedStepNanos + maxSkew) {
      quarantinedStepNanos = stepNanos;
      elapsedNanos = 0;
    }
    return elapsedNanos > settings.stepQuarantine().toNanos();
  }
}
