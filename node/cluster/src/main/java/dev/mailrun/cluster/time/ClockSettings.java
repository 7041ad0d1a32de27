package dev.mailrun.cluster.time;

import java.time.Duration;

/**
 * Settings of cluster time. docs/internals/time.md states the assumptions behind them.
 *
 * @param sampleInterval the period of clock requests once time is confirmed
 * @param maxSkew the largest difference between clocks that still agree
 * @param stepQuarantine how long a wall clock that departs from cluster time is ignored
 * @param maxSampledPeers how many peers a node samples, at any cluster size
 */
public record ClockSettings(
    Duration sampleInterval, Duration maxSkew, Duration stepQuarantine, int maxSampledPeers) {
  public static final ClockSettings DEFAULT =
      new ClockSettings(Duration.ofMillis(500), Duration.ofSeconds(1), Duration.ofMinutes(15), 4);

  private static final int SAMPLE_LIFETIME_INTERVALS = 6;

  public ClockSettings {
    if (!sampleInterval.isPositive() || !maxSkew.isPositive() || !stepQuarantine.isPositive()) {
      throw new IllegalArgumentException(
          "sampleInterval %s, maxSkew %s and stepQuarantine %s must be positive"
              .formatted(sampleInterval, maxSkew, stepQuarantine));
    }
    if (maxSampledPeers < 2) {
      throw new IllegalArgumentException("maxSampledPeers must be at least 2: " + maxSampledPeers);
    }
  }

  /** Returns the interval between two rounds beyond which the process counts as paused. */
  long getPauseThresholdNanos() {
    return 2 * sampleInterval.toNanos();
  }

  long getSampleLifetimeNanos() {
    return SAMPLE_LIFETIME_INTERVALS * sampleInterval.toNanos();
  }
}
