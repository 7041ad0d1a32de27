package dev.mailrun.server.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Chooses for how long the permits of a rate limit last. A longer validity lowers the rate, so it
 * is raised only when a permit expires on its way to the step. From time to time one permit is
 * shortened as a probe. If that does not expire, the validity is lowered to the probe's.
 */
final class PermitValidity {
  /** The longest validity that allows the full rate. */
  static final long DEFAULT_VALIDITY_NANOS = MILLISECONDS.toNanos(195);

  /**
   * It allows two thirds of the rate. Only a run that misses permits in a row gets a longer one.
   */
  static final long MAX_SINGLE_MISS_VALIDITY_NANOS = MILLISECONDS.toNanos(795);

  /** Validities are multiples of it, so that a {@link StartSchedule} tracks few of them. */
  private static final long STEP_NANOS = MILLISECONDS.toNanos(5);

  private static final long MIN_PROBE_PERIOD_NANOS = SECONDS.toNanos(1);

  /** Bounds the share of the permits that failed probes waste. */
  private static final int MIN_PROBE_PERIOD_INTERVALS = 40;

  /** Lets the task of an expired permit end, and its queue send the next request. */
  private static final long REPORT_TIMEOUT_NANOS =
      LimitLedger.MAX_POLL_NANOS + MILLISECONDS.toNanos(250);

  private record Probe(long validityNanos, long endNanos) {}

  private long validityNanos = DEFAULT_VALIDITY_NANOS;
  private long lastMissNanos;
  private @Nullable Probe probe;

  /** The longest validity of the next probe. It returns quickly from that of one slow run. */
  private long maxProbeNanos = Long.MAX_VALUE;

  /** Returns an upper bound of the validity of the next permits. */
  long getValidityNanos() {
    return validityNanos;
  }

  void recordMiss(long requiredNanos, long nowNanos) {
    if (requiredNanos > validityNanos) {
      validityNanos = normalizeValidity(requiredNanos);
      maxProbeNanos = MAX_SINGLE_MISS_VALIDITY_NANOS;
    }
    lastMissNanos = nowNanos;
    probe = null;
  }

  /** Returns the validity of a permit that is issued now for {@code startNanos}. */
  long chooseValidityNanos(long startNanos, long intervalNanos, long nowNanos) {
    if (probe != null && nowNanos - probe.endNanos() >= 0) {
      validityNanos = probe.validityNanos();
      probe = null;
    }
    long periodNanos = Math.max(MIN_PROBE_PERIOD_NANOS, MIN_PROBE_PERIOD_INTERVALS * intervalNanos);
    if (validityNanos == DEFAULT_VALIDITY_NANOS
        || probe != null
        || nowNanos - lastMissNanos < periodNanos) {
      return validityNanos;
    }
    probe =
        new Probe(
            normalizeValidity(Math.min(validityNanos * 3 / 4, maxProbeNanos)),
            startNanos + validityNanos + REPORT_TIMEOUT_NANOS);
    maxProbeNanos = Long.MAX_VALUE;
    return probe.validityNanos();
  }

  private static long normalizeValidity(long nanos) {
    long clampedNanos = Math.max(nanos, DEFAULT_VALIDITY_NANOS);
    return Math.ceilDiv(clampedNanos, STEP_NANOS) * STEP_NANOS;
  }
}
