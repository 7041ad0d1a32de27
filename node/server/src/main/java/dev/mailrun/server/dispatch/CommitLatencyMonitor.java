package dev.mailrun.server.dispatch;

/**
 * Tells whether the commits of workers are slower than this node's disks and network require.
 * Admission control then refuses other commands in their favour.
 *
 * <p>The required latency is that of the fastest commit. Refusals relieve an overload within a
 * fraction of {@link #TRIAL_MICROS}. If they have lasted that long and no commit was fast, the
 * latency has another cause, and the fastest commit of that period becomes the new baseline.
 */
final class CommitLatencyMonitor {
  /** Several lingers and syncs. */
  private static final long MIN_SLOW_LATENCY_MICROS = 50_000;

  private static final int SLOW_LATENCY_FACTOR = 4;
  private static final long TRIAL_MICROS = 1_000_000;
  private static final long NO_LATENCY = Integer.MAX_VALUE;

  private int pendingCount;

  /** It may overflow, which its difference to a multiple of the time undoes. */
  private long pendingSubmitMicrosSum;

  /** Before the first commit, none is slow. */
  private long baselineMicros = NO_LATENCY;

  /** Since the last fast commit: the time with delayed runs, and the lowest latency. */
  private long trialMicros;

  private long minTrialLatencyMicros = NO_LATENCY;
  private long lastTurnMicros;
  private boolean hasDelayedRuns;

  void onSubmitted(long submitMicros) {
    pendingCount++;
    pendingSubmitMicrosSum += submitMicros;
  }

  void onAnswered(long submitMicros) {
    pendingCount--;
    pendingSubmitMicrosSum -= submitMicros;
  }

  void recordAppliedCommit(long latencyMicros) {
    baselineMicros = Math.min(baselineMicros, latencyMicros);
    minTrialLatencyMicros = Math.min(minTrialLatencyMicros, latencyMicros);
    if (latencyMicros <= getSlowLatencyMicros()) {
      endTrial();
    } else if (trialMicros >= TRIAL_MICROS) {
      baselineMicros = minTrialLatencyMicros;
      endTrial();
    }
  }

  void endTurn(long nowMicros, boolean hasDelayedRuns) {
    trialMicros += this.hasDelayedRuns ? nowMicros - lastTurnMicros : 0;
    this.hasDelayedRuns = hasDelayedRuns;
    lastTurnMicros = nowMicros;
  }

  /** The mean age of unanswered commands is half of their latency. */
  boolean areCommitsSlow(long nowMicros) {
    long totalAgeMicros = pendingCount * nowMicros - pendingSubmitMicrosSum;
    return 2 * totalAgeMicros > pendingCount * getSlowLatencyMicros();
  }

  private long getSlowLatencyMicros() {
    return Math.max(MIN_SLOW_LATENCY_MICROS, SLOW_LATENCY_FACTOR * baselineMicros);
  }

  private void endTrial() {
    trialMicros = 0;
    minTrialLatencyMicros = NO_LATENCY;
  }
}
