package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Holds back new tasks while the loop is saturated and has more commits queued than it answers in a
 * few periods. Workers' credits allow thousands more, and every send would wait behind those. A run
 * loses nothing by waiting for its task instead, because its events are already stored. A queue in
 * front of a slow disk or network holds nothing back. Nor does a loop that paced work fills: that
 * work would take the capacity of the held tasks. See journal/cold-nodes.md.
 */
final class CommitLimit {
  /** Keeps the batches of a slow node large. */
  static final int MIN_LIMIT = 512;

  /** Tasks that never stop committing cannot keep more than this many answers from a new task. */
  static final int ANSWERS_PER_TASK = 16;

  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(50);
  private static final int MEAN_PERIOD_COUNT = 4;
  private static final double SATURATED_UTILIZATION = 0.75;

  private LongSupplier getLoopBusyNanos = () -> 0;
  private BooleanSupplier canBackgroundWorkYield = () -> false;
  private boolean isSaturated;
  private int queuedCount;
  private int workflowCount;
  private double meanAnswerCount;
  private double meanUtilization;

  /** The recent answers that no task has been charged for. */
  private int unusedAnswerCount;

  private long periodStartNanos;
  private long periodStartBusyNanos;
  private int answerCount;

  /** The tasks of this period, less the first commits that have arrived in it. */
  private int uncommittedTaskCount;

  private boolean hasHeldTask;
  private boolean hasHeldTaskInLastPeriod;

  CommitLimit(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** {@code busyNanos} returns the total time that the loop has had work. */
  void setLoopMeter(LongSupplier busyNanos) {
    getLoopBusyNanos = busyNanos;
    periodStartBusyNanos = busyNanos.getAsLong();
  }

  void setBackgroundSource(BooleanSupplier canYield) {
    canBackgroundWorkYield = canYield;
  }

  /**
   * Returns whether a workflow with {@code ownCount} assigned tasks may start another. One with
   * less than an equal share of the limit always may.
   */
  boolean canStartTask(int ownCount) {
    double limit = Math.max(MEAN_PERIOD_COUNT * meanAnswerCount, MIN_LIMIT);
    // A task commits a little later, so all held tasks would otherwise start at once.
    int expectedCount =
        queuedCount + (hasHeldTask || hasHeldTaskInLastPeriod ? uncommittedTaskCount : 0);
    boolean canStart =
        expectedCount < limit
            || !isSaturated
            || (double) ownCount * workflowCount < limit
            || unusedAnswerCount >= ANSWERS_PER_TASK;
    hasHeldTask |= !canStart;
    return canStart;
  }

  boolean isSaturated() {
    return isSaturated;
  }

  boolean isHoldingTasks() {
    return hasHeldTaskInLastPeriod;
  }

  void recordTask() {
    uncommittedTaskCount++;
    unusedAnswerCount = Math.max(unusedAnswerCount - ANSWERS_PER_TASK, 0);
  }

  /** Notes that {@link #recordCommit} has counted the first commit of a task. */
  void recordFirstCommit() {
    uncommittedTaskCount = Math.max(uncommittedTaskCount - 1, 0);
  }

  void recordCommit() {
    queuedCount++;
  }

  void recordAnswer() {
    queuedCount--;
    answerCount++;
    unusedAnswerCount = Math.min(unusedAnswerCount + 1, MIN_LIMIT);
  }

  /** Records the end of a turn, in which {@code workflowCount} workflows had tasks. */
  void recordTurn(int workflowCount, long nowNanos) {
    this.workflowCount = workflowCount;
    double elapsedNanos = (double) (nowNanos - periodStartNanos);
    if (elapsedNanos >= PERIOD_NANOS) {
      long busyNanos = getLoopBusyNanos.getAsLong();
      double weight = Math.min(elapsedNanos / (MEAN_PERIOD_COUNT * PERIOD_NANOS), 1);
      meanUtilization +=
          weight * ((double) (busyNanos - periodStartBusyNanos) / elapsedNanos - meanUtilization);
      meanAnswerCount +=
          weight * ((double) answerCount * PERIOD_NANOS / elapsedNanos - meanAnswerCount);
      isSaturated =
          !canBackgroundWorkYield.getAsBoolean() && meanUtilization >= SATURATED_UTILIZATION;
      periodStartNanos = nowNanos;
      periodStartBusyNanos = busyNanos;
      answerCount = 0;
      uncommittedTaskCount = 0;
      hasHeldTaskInLastPeriod = hasHeldTask;
      hasHeldTask = false;
    }
  }
}
