package dev.mailrun.bench.model;

import java.time.Instant;

/**
 * Time since the start of the warm-up. Ledgers store it in ticks of 10 microseconds, which fit 5.9
 * hours into an {@code int}. The wall-clock origin relates it to the times that workers record.
 */
public record PhaseClock(long originNanoTime, long originEpochMicros) {
  /** The tick of an event that was sent outside the timed phase. */
  public static final int UNTIMED = -1;

  private static final long TICK_MICROS = 10;

  /** Returns a clock whose origin is at a wall-clock time, which may be in the future. */
  public static PhaseClock startingAt(long epochMillis) {
    Instant now = Instant.now();
    long nanoTime = System.nanoTime();
    long nowMicros = now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    return new PhaseClock(
        nanoTime + (epochMillis * 1_000 - nowMicros) * 1_000, epochMillis * 1_000);
  }

  public long getElapsedNanos() {
    return System.nanoTime() - originNanoTime;
  }

  public static int toTick(long elapsedNanos) {
    return (int) (elapsedNanos / (TICK_MICROS * 1_000));
  }

  public static long toElapsedMicros(int tick) {
    return tick * TICK_MICROS;
  }
}
