package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The number of commands that a node admits at once: as many as it answers in a few periods, which
 * absorbs bursts and pauses. Under lasting overload that would only be a standing queue, which
 * delays every answer and lengthens garbage collections. The limit is then that of one period. The
 * commands in transit between regions are no queue, and count in addition.
 *
 * <p>Commits bypass the limit, but workers' credits bound them, so sends that each cause many
 * commits would outrun their handlers. In an overload, the runs that this leaves waiting therefore
 * take the place of commands in {@link #MIN_LIMIT}. See journal/overload.md.
 */
final class CommandLimit {
  /**
   * Keeps up the throughput when a slow disk or network makes commits take longer than a period.
   */
  static final int MIN_LIMIT = 1_024;

  /** The part of {@link #MIN_LIMIT} that waiting runs leave, so that no sender starves. */
  static final int MIN_BLOCKED_LIMIT = MIN_LIMIT / 16;

  static final int BURST_FACTOR = 6;

  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(50);

  /** An overload begins once the periods' {@link #weighCongestion} adds up to more than this. */
  private static final int BURST_PERIOD_COUNT = 20;

  /**
   * Tasks that are held back in favour of commands make an overload after 20 s. That is the time in
   * which the compiler raises the capacity of a node that has just started.
   */
  private static final double HELD_TASK_WEIGHT = 0.05;

  private final int maxLimit;
  private final IntSupplier countBlockedRuns;
  private final BooleanSupplier isHoldingTasks;
  private int blockedRunCount;
  private long periodStartNanos;
  private double congestedPeriodCount;
  private int maxQueuedCount;
  private int answerCount;
  private int meanAnswerCount;
  private long transitCount;
  private LongSupplier getPropagationNanos = () -> 0;

  CommandLimit(
      int maxLimit, IntSupplier countBlockedRuns, BooleanSupplier isHoldingTasks, long nowNanos) {
    this.isHoldingTasks = isHoldingTasks;
    this.maxLimit = maxLimit;
    this.countBlockedRuns = countBlockedRuns;
    periodStartNanos = nowNanos;
  }

  /** Sets the source of the propagation delay that a commit can include. */
  void setPropagationSource(LongSupplier getPropagationNanos) {
    this.getPropagationNanos = getPropagationNanos;
  }

  int getLimit() {
    int factor = isOverloaded() ? 1 : BURST_FACTOR;
    return (int) Math.min((long) factor * getOverloadLimit() + transitCount, maxLimit);
  }

  private boolean isOverloaded() {
    return congestedPeriodCount > BURST_PERIOD_COUNT;
  }

  private int getOverloadLimit() {
    int minLimit =
        isOverloaded() ? Math.max(MIN_LIMIT - blockedRunCount, MIN_BLOCKED_LIMIT) : MIN_LIMIT;
    return Math.max(meanAnswerCount, minLimit);
  }

  /** Records a command that arrives behind {@code queuedCount} others. */
  void recordArrival(int queuedCount) {
    maxQueuedCount = Math.max(maxQueuedCount, queuedCount);
  }

  void recordAnswer() {
    answerCount++;
  }

  void recordTurn(long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      congestedPeriodCount =
          Math.clamp(congestedPeriodCount + weighCongestion(), 0, 2 * BURST_PERIOD_COUNT);
      blockedRunCount = countBlockedRuns.getAsInt();
      meanAnswerCount += (answerCount - meanAnswerCount) / BURST_PERIOD_COUNT;
      transitCount =
          Math.max(answerCount, meanAnswerCount) * getPropagationNanos.getAsLong() / PERIOD_NANOS;
      periodStartNanos = nowNanos;
      maxQueuedCount = 0;
      answerCount = 0;
    }
  }

  /**
   * Returns -1 for a period without a standing queue or held tasks, and otherwise the fraction of
   * the room for bursts that the queue has filled. So the longer the queue, the sooner it counts as
   * an overload.
   */
  private double weighCongestion() {
    long standingCount = getOverloadLimit() + transitCount;
    double minWeight = isHoldingTasks.getAsBoolean() ? HELD_TASK_WEIGHT : -1;
    if (maxQueuedCount < standingCount) {
      return minWeight;
    }
    int limit = getLimit();
    return maxQueuedCount >= limit
        ? 1
        : Math.max(minWeight, (double) (maxQueuedCount - standingCount) / (limit - standingCount));
  }
}
