package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The number of commands that a node admits at once. The highest limit absorbs bursts and pauses.
 * Under lasting overload it would only be a standing queue, which delays every answer and the
 * decision of every timeout, so the limit then shrinks until commands are answered quickly again.
 *
 * <p>It shrinks only while turns are long, which means that the event loop is saturated. If
 * commands wait for a slow disk or network, a lower limit would lower the throughput instead. See
 * journal/pacing-and-admission.md.
 */
final class CommandLimit {
  static final int MAX_LIMIT = 4_096;
  static final int MIN_LIMIT = 256;
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);
  private static final int TOLERATED_OVERLOADED_PERIODS = 3;
  private static final long TARGET_LATENCY_NANOS = MILLISECONDS.toNanos(50);
  private static final long SATURATED_TURN_NANOS = MILLISECONDS.toNanos(6);

  private int limit = MAX_LIMIT;
  private long periodStartNanos;
  private int overloadedPeriodCount;
  private boolean hasRefused;
  private int turnCount;
  private int answerCount;
  private long latencySumNanos;

  CommandLimit(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  int getLimit() {
    return limit;
  }

  void recordRefusal() {
    hasRefused = true;
  }

  void recordAnswer(long latencyNanos) {
    answerCount++;
    latencySumNanos += latencyNanos;
  }

  void recordTurn(long nowNanos) {
    turnCount++;
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      limit = Math.clamp(computeLimit(elapsedNanos), MIN_LIMIT, MAX_LIMIT);
      periodStartNanos = nowNanos;
      hasRefused = false;
      turnCount = 0;
      answerCount = 0;
      latencySumNanos = 0;
    }
  }

  private int computeLimit(long elapsedNanos) {
    if (!hasRefused) {
      overloadedPeriodCount = 0;
      return limit * 2;
    }
    boolean isSlow = latencySumNanos > answerCount * TARGET_LATENCY_NANOS;
    boolean isSaturated = elapsedNanos > turnCount * SATURATED_TURN_NANOS;
    if (overloadedPeriodCount < TOLERATED_OVERLOADED_PERIODS) {
      overloadedPeriodCount++;
      return limit;
    }
    return isSlow && isSaturated ? limit * 4 / 5 : limit * 9 / 8;
  }
}
