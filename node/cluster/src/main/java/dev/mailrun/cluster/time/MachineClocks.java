package dev.mailrun.cluster.time;

import java.util.function.LongSupplier;

/**
 * The clocks of a node's machine.
 *
 * @param wallMillis the time since the epoch, which may be wrong
 * @param monotonicNanos the time since any origin, preferably including suspensions
 * @param bootId identifies that origin among all machines, unless it is {@link #UNKNOWN_BOOT_ID}
 */
public record MachineClocks(LongSupplier wallMillis, LongSupplier monotonicNanos, long bootId) {
  public static final long UNKNOWN_BOOT_ID = 0;

  /** The assumed bound on the rate error of a monotonic clock: 500 parts per million. */
  private static final long NANOS_PER_DRIFT_NANO = 2_000;

  public static long getMaxDrift(long elapsedNanos) {
    return elapsedNanos / NANOS_PER_DRIFT_NANO;
  }
}
