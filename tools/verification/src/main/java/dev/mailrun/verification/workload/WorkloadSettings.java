package dev.mailrun.verification.workload;

import java.time.Duration;
import java.util.Map;

/**
 * The size of a workload.
 *
 * @param rates runs per second
 * @param stormPeriod storms happen whenever true time is a multiple of this
 * @param settleTimeout how long after the workload a run may stay open or unreadable
 */
public record WorkloadSettings(
    Map<Scenario, Double> rates, Duration stormPeriod, Duration settleTimeout) {
  private static final long MIN_STORM_LEAD_MILLIS = 2_000;

  public WorkloadSettings {
    if (stormPeriod.toSeconds() < 1) {
      throw new IllegalArgumentException("stormPeriod must be at least 1 s, but is " + stormPeriod);
    }
    if (!rates.values().stream().allMatch(rate -> rate >= 0 && Double.isFinite(rate))) {
      throw new IllegalArgumentException("rates must not be negative, but are " + rates);
    }
    rates = Map.copyOf(rates);
  }

  /** Returns the time of the first storm that is at least 2 s after {@code nowMillis}. */
  public long getNextStormMillis(long nowMillis) {
    long periodMillis = stormPeriod.toMillis();
    return Math.ceilDiv(nowMillis + MIN_STORM_LEAD_MILLIS, periodMillis) * periodMillis;
  }

  public boolean hasCombinedScenario() {
    return rates.getOrDefault(Scenario.COMBINED, 0.0) > 0;
  }
}
