package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The number of commands that a node admits at once. The highest limit absorbs bursts and pauses.
 * Under lasting overload it would only be a standing queue, which delays every answer and the
 * decision of every timeout, so the limit then shrinks until commands are answered quickly again.
 *
 * <p>A low limit costs throughput, and so causes refusals of its own. A mild overload, with no more
 * refusals than answers, as after a node takes over partitions, usually ends within seconds, so the
 * limit shrinks later and less.
 *
 * <p>It shrinks only while turns are long, which means that the event loop is saturated. If
 * commands wait for a slow disk or network, a lower limit would lower the throughput instead. See
 * journal/pacing-and-admission.md.
 */
final class CommandLimit {
  private static final int MAX_SHRINK_FACTOR = 16;
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);
  private static final long SATURATED_TURN_NANOS = MILLISECONDS.toNanos(6);
  private static final Policy HEAVY = new Policy(3, MILLISECONDS.toNanos(50));
  private static final Policy MILD = new Policy(20, MILLISECONDS.toNanos(100));

  /** After how many periods with refusals the limit shrinks, and down to which mean latency. */
  private record Policy(int toleratedPeriodCount, long targetLatencyNanos) {}

  private final int maxLimit;
  private int limit;
  private long periodStartNanos;
  private int overloadedPeriodCount;
  private int refusalCount;
  private int turnCount;
  private int answerCount;
  private long latencySumNanos;

  CommandLimit(int maxLimit, long nowNanos) {
    this.maxLimit = maxLimit;
    limit = maxLimit;
    periodStartNanos = nowNanos;
  }

  int getLimit() {
    return limit;
  }

  void recordRefusal() {
    refusalCount++;
  }

  void recordAnswer(long latencyNanos) {
    answerCount++;
    latencySumNanos += latencyNanos;
  }

  void recordTurn(long nowNanos) {
    turnCount++;
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      limit =
          Math.clamp(
              computeLimit(elapsedNanos), Math.ceilDiv(maxLimit, MAX_SHRINK_FACTOR), maxLimit);
      periodStartNanos = nowNanos;
      refusalCount = 0;
      turnCount = 0;
      answerCount = 0;
      latencySumNanos = 0;
    }
  }

  private int computeLimit(long elapsedNanos) {
    if (refusalCount == 0) {
      overloadedPeriodCount = 0;
      return limit * 2;
    }
    overloadedPeriodCount++;
    Policy policy = refusalCount > answerCount ? HEAVY : MILD;
    boolean isLasting = overloadedPeriodCount > policy.toleratedPeriodCount();
    boolean isSlow = latencySumNanos > answerCount * policy.targetLatencyNanos();
    boolean isSaturated = elapsedNanos > turnCount * SATURATED_TURN_NANOS;
    return isLasting && isSlow && isSaturated ? limit * 4 / 5 : Math.max(limit + 1, limit * 9 / 8);
  }
}
