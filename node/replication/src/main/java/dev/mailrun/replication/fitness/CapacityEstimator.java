package dev.mailrun.replication.fitness;

/**
 * Estimates the share of a normal node's leadership that this node should have. A slow core, stolen
 * CPU, a slow disk and an overload all show as latency, so capacity is the part of the latency
 * limit that the node leaves unused, relative to its median peer. See journal/capacity.md.
 *
 * <p>The result moves in steps, and only after the average has passed the next step. Less load can
 * lower the latency, so an increase may cause the next decrease, and increases back off.
 *
 * <p>A node has no more capacity with load than without. So the mean of a recovery, in which it
 * leads nothing, bounds the average at once. Otherwise it would take back the share that made it
 * slow, and repeat that until the average had followed.
 */
public final class CapacityEstimator {
  public static final int FULL_PERCENT = 100;

  /** One of the four partitions that a node leads by default. */
  private static final int STEP_PERCENT = 25;

  /** A node at the limit loses its first step after 20 s. Shorter bursts change nothing. */
  private static final int TIME_CONSTANT_TICKS = 400;

  private static final int MIN_BACKOFF_TICKS = 600;
  private static final int MAX_BACKOFF_TICKS = 9_600;

  private final RelapseBackoff backoff = new RelapseBackoff(MIN_BACKOFF_TICKS, MAX_BACKOFF_TICKS);
  private int capacityPercent = FULL_PERCENT;
  private double averagePercent = FULL_PERCENT + STEP_PERCENT;
  private double recoveryMeanPercent;
  private int recoverySampleCount;
  private long tickCount;

  public int getCapacityPercent() {
    return capacityPercent;
  }

  /**
   * Adds one tick's peak latencies, of this node and of its median peer.
   *
   * @param isRecovering whether the node has given up its leaderships, and waits to take them back
   */
  public void addSample(long latencyMicros, long peerLatencyMicros, boolean isRecovering) {
    tickCount++;
    long limitMicros = SlownessDetector.computeLimitMicros(peerLatencyMicros);
    double unusedShare = (double) (limitMicros - latencyMicros) / (limitMicros - peerLatencyMicros);
    // An average never reaches the bounds of its samples, so they lie one step beyond its range.
    double maxPercent = FULL_PERCENT + STEP_PERCENT;
    double samplePercent = Math.clamp(unusedShare * maxPercent, -STEP_PERCENT, maxPercent);
    averagePercent += (samplePercent - averagePercent) / TIME_CONSTANT_TICKS;
    if (isRecovering) {
      recoveryMeanPercent += (samplePercent - recoveryMeanPercent) / ++recoverySampleCount;
    } else if (recoverySampleCount > 0) {
      averagePercent = Math.min(averagePercent, recoveryMeanPercent);
      recoverySampleCount = 0;
    }
    int nextPercent = capacityPercent + STEP_PERCENT;
    if (averagePercent >= nextPercent) {
      averagePercent = nextPercent;
      if (nextPercent <= FULL_PERCENT && !backoff.isActive(tickCount)) {
        capacityPercent = nextPercent;
      }
    }
    while (capacityPercent > 0 && averagePercent <= capacityPercent - STEP_PERCENT) {
      capacityPercent -= STEP_PERCENT;
      backoff.recordFault(tickCount);
    }
  }
}
