package dev.mailrun.server.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.StepLimits;
import org.jspecify.annotations.Nullable;

/**
 * The delays that the permits of one queue of a rate limit must allow for. It outlives the queue,
 * which is empty while its only run has a task.
 *
 * <p>A longer validity lowers the rate, so it is raised only when a permit expires on its way to
 * the step. From time to time one permit is shortened as a probe. If that does not expire, the
 * validity is lowered to the probe's.
 */
public final class PermitTiming {
  /** The longest validity that allows the full rate. */
  static final long DEFAULT_VALIDITY_NANOS = MILLISECONDS.toNanos(195);

  /** It allows two thirds of the rate. A new leader of a limit must assume it. */
  static final long MAX_VALIDITY_NANOS = MILLISECONDS.toNanos(795);

  /** Validities are multiples of it, so that a {@link StartSchedule} tracks few of them. */
  private static final long VALIDITY_STEP_NANOS = MILLISECONDS.toNanos(5);

  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(20);
  private static final long MIN_PROBE_PERIOD_NANOS = SECONDS.toNanos(1);

  /** Bounds the share of the permits that failed probes waste. */
  private static final int MIN_PROBE_PERIOD_INTERVALS = 40;

  /** Lets the commit of a task whose permit has expired end that task. */
  private static final long COMMIT_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  private record Probe(long validityNanos, long endNanos) {}

  long roundTripNanos;

  private long validityNanos = DEFAULT_VALIDITY_NANOS;
  private long nextProbeNanos;
  private @Nullable Probe probe;

  long getValidityNanos(long nowNanos) {
    if (probe != null && nowNanos - probe.endNanos() >= 0) {
      validityNanos = probe.validityNanos();
      probe = null;
    }
    return validityNanos;
  }

  /** Shortens {@code permit}, which is about to be used, if a probe is due. */
  void shortenIfProbeIsDue(Permit.Builder permit, long nowNanos) {
    if (getValidityNanos(nowNanos) > DEFAULT_VALIDITY_NANOS
        && probe == null
        && nowNanos - nextProbeNanos >= 0) {
      long probeNanos =
          Math.min(permit.getValidityNanos(), normalizeValidity(validityNanos * 3 / 4));
      probe = new Probe(probeNanos, nowNanos + validityNanos + COMMIT_TIMEOUT_NANOS);
      permit
          .setExpiresAtNanos(permit.getExpiresAtNanos() - permit.getValidityNanos() + probeNanos)
          .setValidityNanos(probeNanos);
    }
  }

  /** Notes that {@code permit} has started no step, and could not have before {@code useNanos}. */
  public void recordMiss(Permit permit, long useNanos, long nowNanos) {
    long increaseNanos = useNanos - permit.getExpiresAtNanos() + MARGIN_NANOS;
    if (increaseNanos <= 0) {
      return;
    }
    // One paused worker must not cause the maximum.
    long requiredNanos =
        permit.getValidityNanos() + Math.min(increaseNanos, permit.getValidityNanos());
    long intervalNanos = StepLimits.computeIntervalNanos(permit.getLimitsList().getLast());
    validityNanos = Math.max(getValidityNanos(nowNanos), normalizeValidity(requiredNanos));
    probe = null;
    nextProbeNanos =
        nowNanos + Math.max(MIN_PROBE_PERIOD_NANOS, MIN_PROBE_PERIOD_INTERVALS * intervalNanos);
  }

  /** Rounds {@code nanos} up to a validity within the range. */
  static long normalizeValidity(long nanos) {
    long clampedNanos = Math.clamp(nanos, DEFAULT_VALIDITY_NANOS, MAX_VALIDITY_NANOS);
    return Math.ceilDiv(clampedNanos, VALIDITY_STEP_NANOS) * VALIDITY_STEP_NANOS;
  }
}
