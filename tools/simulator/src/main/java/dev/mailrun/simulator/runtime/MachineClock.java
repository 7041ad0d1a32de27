package dev.mailrun.simulator.runtime;

import dev.mailrun.server.SystemMonotonicClock;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * A machine's wall clock and monotonic clock. A healthy wall clock is within 0.2 ms of true time,
 * and the monotonic clock has an arbitrary origin and drifts by up to 200 ppm.
 */
public final class MachineClock {
  private static final long MAX_HEALTHY_ERROR_NANOS = 200_000;
  private static final double MAX_MONOTONIC_DRIFT = 200e-6;

  private final Scheduler scheduler;
  private final long healthyErrorNanos;
  private final double monotonicDrift;
  private final long startNanos;
  private final long bootReadingNanos;
  private long bootId = 1;
  private int sleepCount;
  private long sleptNanos;
  private long monotonicOriginNanos;
  private long wallErrorNanos;
  private double wallDrift;
  private long wallDriftStartNanos;

  MachineClock(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    healthyErrorNanos = random.nextLong(-MAX_HEALTHY_ERROR_NANOS, MAX_HEALTHY_ERROR_NANOS);
    monotonicDrift = random.nextDouble(-MAX_MONOTONIC_DRIFT, MAX_MONOTONIC_DRIFT);
    monotonicOriginNanos = random.nextLong(-(1L << 60), 1L << 60);
    bootReadingNanos = monotonicOriginNanos;
    startNanos = scheduler.getNowNanos();
  }

  public long getWallMillis() {
    return getWallNanos() / 1_000_000;
  }

  private long getWallNanos() {
    long nowNanos = scheduler.getNowNanos();
    long driftNanos = (long) ((double) (nowNanos - wallDriftStartNanos) * wallDrift);
    return nowNanos + healthyErrorNanos + wallErrorNanos + driftNanos;
  }

  long getMonotonicNanos() {
    long elapsedNanos = scheduler.getNowNanos() - startNanos;
    return monotonicOriginNanos + elapsedNanos + (long) ((double) elapsedNanos * monotonicDrift);
  }

  /** Returns one of the monotonic clocks of Linux, of which one counts the machine's sleep. */
  public long readLinuxClock(int clockId) {
    return getMonotonicNanos() + (clockId == SystemMonotonicClock.CLOCK_BOOTTIME ? sleptNanos : 0);
  }

  /** Until {@link #endSleep}, the kernel counts suspensions, as it does a laptop's sleep. */
  public void beginSleep() {
    sleepCount++;
  }

  public void endSleep() {
    sleepCount--;
  }

  /** Returns a true duration in which the monotonic clock advances by at least {@code nanos}. */
  long toTrueNanos(long nanos) {
    return (long) ((double) nanos / (1 + monotonicDrift)) + 2;
  }

  /** Removes a suspension, which has just ended, from the monotonic clock. */
  void skipSuspension(long durationNanos) {
    long skippedNanos = durationNanos + (long) ((double) durationNanos * monotonicDrift) - 2;
    monotonicOriginNanos -= skippedNanos;
    sleptNanos += sleepCount > 0 ? skippedNanos : 0;
  }

  /** Sets the monotonic clock back to its first reading, as a reboot does. */
  public void resetMonotonicClock() {
    monotonicOriginNanos -= getMonotonicNanos() - bootReadingNanos;
    sleptNanos = 0;
    bootId++;
  }

  public boolean hasRebooted() {
    return bootId > 1;
  }

  public long getBootId() {
    return bootId;
  }

  /** Steps the wall clock to {@code error} from true time, plus {@code drift} seconds a second. */
  public void setWallError(Duration error, double drift) {
    wallErrorNanos = error.toNanos();
    wallDrift = drift;
    wallDriftStartNanos = scheduler.getNowNanos();
  }

  /** Returns whether the wall clock stays within {@code maxError} of true time. */
  public boolean isWallErrorWithin(Duration maxError) {
    return Math.abs(wallErrorNanos) <= maxError.toNanos() && wallDrift == 0;
  }

  public boolean isWallCorrect() {
    return isWallErrorWithin(Duration.ZERO);
  }
}
