package dev.mailrun.simulator.runtime;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A uniform distribution of delays. */
public record Latency(long minNanos, long maxNanos) {
  public static final Latency NONE = new Latency(0, 0);

  public static Latency ofMicros(long minMicros, long maxMicros) {
    return new Latency(minMicros * 1_000, maxMicros * 1_000);
  }

  public static Latency ofMillis(long minMillis, long maxMillis) {
    return ofMicros(minMillis * 1_000, maxMillis * 1_000);
  }

  public long drawNanos(RandomGenerator random) {
    return minNanos == maxNanos ? minNanos : random.nextLong(minNanos, maxNanos);
  }

  public Duration draw(RandomGenerator random) {
    return Duration.ofNanos(drawNanos(random));
  }
}
