package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The number of commands that a node admits at once. The highest limit absorbs bursts and pauses.
 * Under lasting overload it would only be a standing queue, which delays every answer and the
 * decision of every timeout. The limit is then the most commands that the node answered in one
 * period of the overload, which is the queue that it can drain in a period.
 *
 * <p>A maximum cannot fall, so a low throughput never lowers the limit, which would lower the
 * throughput further. See journal/overload.md.
 */
final class CommandLimit {
  private static final int MAX_SHRINK_FACTOR = 4;
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);
  private static final int BURST_PERIOD_COUNT = 10;

  private final int maxLimit;
  private long periodStartNanos;
  private int overloadedPeriodCount;
  private boolean hasRefused;
  private int answerCount;
  private int peakAnswerCount;

  CommandLimit(int maxLimit, long nowNanos) {
    this.maxLimit = maxLimit;
    periodStartNanos = nowNanos;
  }

  int getLimit() {
    return overloadedPeriodCount <= BURST_PERIOD_COUNT
        ? maxLimit
        : Math.clamp(peakAnswerCount, Math.ceilDiv(maxLimit, MAX_SHRINK_FACTOR), maxLimit);
  }

  void recordRefusal() {
    hasRefused = true;
  }

  void recordAnswer() {
    answerCount++;
  }

  void recordTurn(long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      // A period without refusals is common in an overload, so only several of them end it.
      overloadedPeriodCount =
          Math.clamp(overloadedPeriodCount + (hasRefused ? 1L : -1L), 0, 2 * BURST_PERIOD_COUNT);
      peakAnswerCount = overloadedPeriodCount == 0 ? 0 : Math.max(peakAnswerCount, answerCount);
      periodStartNanos = nowNanos;
      hasRefused = false;
      answerCount = 0;
    }
  }
}
