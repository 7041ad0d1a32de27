package dev.mailrun.simulator.history;

import java.time.Duration;

/**
 * The limits on lateness in one simulation.
 *
 * @param healthyNanos the true time from which a majority and the workers stayed healthy
 * @param maxTimeoutDelay how long after that, or after its deadline, a timeout may reach a handler
 * @param maxClockLag how long after a deadline an event may be sent and still win
 * @param hasWitness whether a worker ran throughout, so that no suspension excuses lateness
 */
public record Timeliness(
    long healthyNanos, Duration maxTimeoutDelay, Duration maxClockLag, boolean hasWitness) {
  public static Timeliness withoutFaults() {
    return new Timeliness(
        0, Duration.ofMillis(250), Duration.ofMillis(10), /* hasWitness= */ false);
  }

  public static Timeliness afterFaults(long healthyNanos) {
    return new Timeliness(
        healthyNanos, Duration.ofSeconds(5), Duration.ofSeconds(5), /* hasWitness= */ false);
  }

  public Timeliness withWitness() {
    return new Timeliness(healthyNanos, maxTimeoutDelay, maxClockLag, /* hasWitness= */ true);
  }
}
