package dev.mailrun.engine.time;

/** Arithmetic on times and durations in milliseconds. */
public final class Millis {
  private Millis() {}

  /** Adds a non-negative duration to a non-negative time, saturating at {@link Long#MAX_VALUE}. */
  public static long addSaturated(long time, long durationMillis) {
    long sum = time + durationMillis;
    return sum < 0 ? Long.MAX_VALUE : sum;
  }
}
