package dev.mailrun.server.limit;

import static dev.mailrun.server.limit.LimitLedger.MAX_HORIZON_NANOS;
import static dev.mailrun.server.limit.LimitLedger.MIN_HORIZON_NANOS;
import static dev.mailrun.server.limit.PermitValidity.DEFAULT_VALIDITY_NANOS;
import static dev.mailrun.server.limit.PermitValidity.MAX_SINGLE_MISS_VALIDITY_NANOS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.PermitBounds;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The horizon and the validity that the rate limits of one leadership may use. A value above the
 * default is used only once the partition's log has it. So a successor, also the other half of a
 * split, pauses and slows down only as much as the permits of its predecessors require.
 */
final class LoggedBounds {
  /**
   * With the logged validity, it exceeds the longest horizon and span. So no permit depends on
   * bounds that are lowered.
   */
  static final long LOWERING_DELAY_NANOS = SECONDS.toNanos(3);

  final long inheritedHorizonNanos;
  final long inheritedValidityNanos;
  private final Supplier<PermitBounds> applied;
  private final Predicate<PermitBounds> proposer;
  private PermitBounds proposed;
  private long periodStartNanos;

  /** The highest values that were requested since {@link #periodStartNanos}. */
  private long requiredHorizonNanos;

  private long requiredValidityNanos;

  /**
   * @param applied supplies the bounds of the last applied entry
   * @param proposer adds bounds to the log, and returns false if the log cannot take any yet
   */
  LoggedBounds(Supplier<PermitBounds> applied, Predicate<PermitBounds> proposer, long nowNanos) {
    this.applied = applied;
    this.proposer = proposer;
    proposed = applied.get();
    inheritedHorizonNanos = getHorizonNanos();
    inheritedValidityNanos = getValidityNanos();
    periodStartNanos = nowNanos;
  }

  /** Returns how far ahead start times may be issued now. */
  long getHorizonNanos() {
    return Math.max(
        MIN_HORIZON_NANOS, Math.min(applied.get().getHorizonNanos(), proposed.getHorizonNanos()));
  }

  /** Returns the longest validity that a permit may get now. */
  long getValidityNanos() {
    return Math.max(
        DEFAULT_VALIDITY_NANOS,
        Math.min(applied.get().getValidityNanos(), proposed.getValidityNanos()));
  }

  /**
   * Must precede the issue of permits. Raises the bounds to the given values, or lowers them to the
   * highest of the last period.
   */
  void requestBounds(long horizonNanos, long validityNanos, long nowNanos) {
    // A horizon follows each measured round trip, and would otherwise be logged as often.
    requiredHorizonNanos =
        Math.max(requiredHorizonNanos, horizonNanos > MIN_HORIZON_NANOS ? MAX_HORIZON_NANOS : 0);
    requiredValidityNanos =
        Math.max(requiredValidityNanos, validityNanos > DEFAULT_VALIDITY_NANOS ? validityNanos : 0);
    // With a second proposal in flight, the log could pass through a value below both.
    if (!applied.get().equals(proposed)) {
      return;
    }
    long excessNanos = Math.max(0, proposed.getValidityNanos() - MAX_SINGLE_MISS_VALIDITY_NANOS);
    if (nowNanos - periodStartNanos >= LOWERING_DELAY_NANOS + excessNanos) {
      proposeBounds(requiredHorizonNanos, requiredValidityNanos);
      periodStartNanos = nowNanos;
      requiredHorizonNanos = 0;
      requiredValidityNanos = 0;
      requestBounds(horizonNanos, validityNanos, nowNanos);
    } else {
      proposeBounds(
          Math.max(requiredHorizonNanos, proposed.getHorizonNanos()),
          Math.max(requiredValidityNanos, proposed.getValidityNanos()));
    }
  }

  private void proposeBounds(long horizonNanos, long validityNanos) {
    PermitBounds bounds =
        PermitBounds.newBuilder()
            .setHorizonNanos(horizonNanos)
            .setValidityNanos(validityNanos)
            .build();
    if (!bounds.equals(proposed) && proposer.test(bounds)) {
      proposed = bounds;
    }
  }
}
