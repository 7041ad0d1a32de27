package dev.mailrun.cluster.time;

import dev.mailrun.cluster.wire.ClockMessage;

/**
 * The number of corrections that an operator has ordered, and the highest log time since the last.
 *
 * <p>Within an epoch, time does not go back. A time below a log's is either from slow wall clocks,
 * which would make timeouts early, or follows a time that was ahead. No node can tell which, so
 * none uses it. Both values only grow, and spread with every clock message.
 */
final class TimeEpoch {
  private final long toleranceNanos;
  private long number;
  private long logTimeMillis;

  TimeEpoch(ClockSettings settings) {
    this.toleranceNanos = settings.maxSkew().toNanos();
  }

  long getNumber() {
    return number;
  }

  long getLogTimeNanos() {
    return SteadyClock.toNanos(logTimeMillis);
  }

  /** Records that {@code epoch} has reached {@code millis}, and returns whether it is a new one. */
  boolean recordLogTime(long epoch, long millis) {
    boolean isNew = epoch > number;
    if (epoch >= number) {
      number = epoch;
      logTimeMillis = isNew ? millis : Math.max(logTimeMillis, millis);
    }
    return isNew;
  }

  /** Returns whether a log shows that true time is beyond {@code upperBoundNanos}. */
  boolean excludesTime(long upperBoundNanos) {
    return upperBoundNanos < getLogTimeNanos() - toleranceNanos;
  }

  ClockMessage.Builder addTo(ClockMessage.Builder message) {
    return message.setTimeEpoch(number).setLogTimeMs(logTimeMillis);
  }
}
