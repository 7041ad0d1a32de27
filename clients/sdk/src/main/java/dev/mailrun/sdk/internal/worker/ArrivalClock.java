package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.protocol.NodeFrame;

/**
 * Bounds from below the cluster time at which a node's frame arrives. A frame that is further
 * behind this process's clock than earlier ones has spent the difference in transit.
 *
 * <p>Both clocks of the frame must show the delay. Cluster time alone also falls behind when it is
 * corrected, and the node's clock alone when its machine is suspended.
 */
final class ArrivalClock {
  /** The monotonic clocks of a worker and a node differ in rate by less than 1 in this. */
  private static final long DRIFT_DIVISOR = 1_000;

  private final Baseline nodeClock = new Baseline();
  private final Baseline clusterTime = new Baseline();
  private long lastArrivalTime;

  void recordFrame(NodeFrame frame, long nowNanos) {
    long sendTime = frame.getEarliestMillis();
    // The node built the frame after it had received the one that it acknowledges.
    long maxDelayMillis =
        frame.hasAcknowledgedNanos()
            ? Math.max(0, NANOSECONDS.toMillis(nowNanos - frame.getAcknowledgedNanos()))
            : Long.MAX_VALUE;
    lastArrivalTime =
        sendTime == 0 || !frame.hasNodeMillis()
            ? 0
            : sendTime
                + Math.min(
                    nodeClock.measureDelayMillis(frame.getNodeMillis(), nowNanos, maxDelayMillis),
                    clusterTime.measureDelayMillis(sendTime, nowNanos, maxDelayMillis));
  }

  /** Returns 0 if the last frame had no cluster time. */
  long getLastArrivalTime() {
    return lastArrivalTime;
  }

  /** The reading of a remote clock that has arrived with the least delay. */
  private static final class Baseline {
    private boolean hasReading;
    private long readingMillis;
    private long arrivalNanos;

    /**
     * A delay above {@code maxDelayMillis} is a gain of the local clock, and resets the baseline.
     */
    long measureDelayMillis(long remoteMillis, long nowNanos, long maxDelayMillis) {
      long elapsedNanos = nowNanos - arrivalNanos;
      long delayMillis =
          readingMillis
              + NANOSECONDS.toMillis(elapsedNanos - elapsedNanos / DRIFT_DIVISOR)
              - remoteMillis;
      if (hasReading && delayMillis - 1 > maxDelayMillis) {
        readingMillis = remoteMillis + maxDelayMillis;
        arrivalNanos = nowNanos;
        return maxDelayMillis;
      }
      if (hasReading && delayMillis > 0) {
        // remoteMillis is rounded down.
        return delayMillis - 1;
      }
      hasReading = true;
      readingMillis = remoteMillis;
      arrivalNanos = nowNanos;
      return 0;
    }
  }
}
