package dev.mailrun.bench.check;

import dev.mailrun.bench.model.PhaseClock;
import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.Storm;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the run retention can explain a missing shipment run. That requires a run that
 * the benchmark caused to close, by its last event or by the storm's deadline, at least {@code
 * runRetention} ago. Any other missing run is a wrong answer.
 *
 * @param runRetention the cluster's setting, or null if no run may be missing
 */
public record RunExpiry(@Nullable Duration runRetention, PhaseClock clock, InstantSource time) {
  public static final RunExpiry NEVER =
      new RunExpiry(null, new PhaseClock(0, 0), InstantSource.system());

  boolean mayHaveExpired(ShipmentLedger ledger, int runIndex) {
    Storm storm = ledger.findStorm(runIndex);
    if (storm != null) {
      return hasRetentionElapsed(storm.deadlineMillis());
    }
    if (ledger.getEventCount(runIndex) < ShipmentLedger.EVENTS_PER_RUN) {
      return false;
    }
    // The scheduled time, because a run can close long before a retried send is acknowledged.
    int sendTick = ledger.getSendTick(runIndex, ShipmentLedger.EVENTS_PER_RUN - 1);
    return sendTick != PhaseClock.UNTIMED
        && hasRetentionElapsed(
            (clock.originEpochMicros() + PhaseClock.toElapsedMicros(sendTick)) / 1_000);
  }

  private boolean hasRetentionElapsed(long sinceMillis) {
    return runRetention != null
        && !time.instant().isBefore(Instant.ofEpochMilli(sinceMillis).plus(runRetention));
  }
}
