package dev.mailrun.replication.fitness;

/**
 * Decides whether a node is too slow to wait for the controller. It sums how far each tick's
 * latency is above or below the limit. The node is slow from when the sum is full until it is empty
 * again, so a latency near the limit changes nothing in either direction.
 */
public final class SlownessDetector {
  private static final int LIMIT_RATIO = 2;
  private static final long LIMIT_MARGIN_MICROS = 20_000;

  /** A latency of this many limits, or more, fills the sum in {@link #SEVERE_TICKS}. */
  private static final int SEVERE_LIMIT_RATIO = 3;

  private static final int SEVERE_TICKS = 11;

  /** Lets peers report a stall that all nodes share before any of them acts on it. */
  private static final int STALL_TICKS = 3;

  /** From 0 to {@link #SEVERE_TICKS}. */
  private double excessSum;

  private boolean slow;

  /** Returns the latency above which a node counts as slower than {@code referenceMicros}. */
  public static long computeLimitMicros(long referenceMicros) {
    return LIMIT_RATIO * referenceMicros + LIMIT_MARGIN_MICROS;
  }

  /**
   * Adds one tick, and returns whether the node is slow.
   *
   * @param limitRatio the tick's latency divided by its limit
   * @param stalled whether that latency makes the node useless as a leader, however busy its peers
   * @param peersCanTakeLoad false keeps a node that is not stalled from becoming slow
   */
  public boolean addSample(double limitRatio, boolean stalled, boolean peersCanTakeLoad) {
    double excess =
        stalled && limitRatio > 1
            ? Math.ceilDiv(SEVERE_TICKS, STALL_TICKS)
            : Math.min((limitRatio - 1) / (SEVERE_LIMIT_RATIO - 1), 1);
    excessSum = Math.clamp(excessSum + excess, 0, SEVERE_TICKS);
    slow = slow ? excessSum > 0 : excessSum == SEVERE_TICKS && (stalled || peersCanTakeLoad);
    return slow;
  }
}
