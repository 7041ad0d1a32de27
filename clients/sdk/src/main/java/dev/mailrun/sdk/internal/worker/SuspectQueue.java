package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Task;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Staggers the starts of suspects: tasks whose run was on several lost workers in a row. That finds
 * a run that kills workers, while all suspects still execute concurrently.
 *
 * <p>Each start is reported to the node, and only a started suspect has a loss counted. The run
 * that causes the losses therefore always has the highest count, and that starts first. The
 * interval between starts quadruples with the count, so at each loss fewer others have started,
 * until the run executes alone. Only then does a loss count as a failed task.
 *
 * <p>Once the worker has outlived the time in which such a run would have ended it, the interval
 * shrinks with each start. So the last of n suspects waits for about ln n intervals instead of n.
 */
final class SuspectQueue {
  /** The interval at a count of 2 is 0.5 ms. It is 2 ms at 3, and 32 s from 10 on. */
  private static final long BASE_INTERVAL_NANOS = 31_250;

  private static final int MAX_LOSS_COUNT = 10;

  /**
   * The suspects that started after a harmful run, within its survival time, now precede it at four
   * times the interval. So it ends this worker within five times its survival time.
   */
  private static final int SURVIVAL_FACTOR = 5;

  /** The suspects of all nodes arrive within about this time, and are then started in order. */
  private static final long COLLECTION_NANOS = MILLISECONDS.toNanos(50);

  /** A start that is late by up to this much does not delay the next. */
  private static final long TIMER_SLACK_NANOS = MILLISECONDS.toNanos(2);

  /**
   * A suspect with up to this many losses waits for at most {@link #MAX_WAIT_NANOS}, and then
   * executes like any other task. Otherwise a few runs with slow steps, which every unrelated loss
   * hits, would hold up all others for minutes.
   */
  private static final int MAX_OVERTAKING_LOSS_COUNT = 4;

  private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(250);

  private final Queue<ActiveTask> waiting =
      new PriorityQueue<>(
          Comparator.comparing(
              ActiveTask::getTask,
              Comparator.comparingInt(Task::getWorkerLossCount)
                  .reversed()
                  .thenComparingLong(Task::getWorkerSurvivalMicros)));
  private final SequencedSet<ActiveTask> started = new LinkedHashSet<>();
  private final SequencedMap<ActiveTask, Long> overtakingTimes = new LinkedHashMap<>();
  private final Set<ActiveTask> overtakers = new HashSet<>();

  /** The retries of runs that were parked for losses. They enter {@link #waiting} one at a time. */
  private final SequencedSet<ActiveTask> exclusiveTasks = new LinkedHashSet<>();

  private long collectionEndNanos;
  private long lastStartNanos;

  /** A suspect that causes the losses ends this worker before this time. */
  private long expectedLossNanos = Long.MIN_VALUE;

  /** The starts after {@link #expectedLossNanos}, beside other suspects. */
  private int lateStartCount;

  /** Returns whether {@code task} must pass this queue before its handler starts. */
  boolean isUnstartedSuspect(ActiveTask task) {
    return task.getTask().getWorkerLossCount() > 0
        && !task.handler.hasCommittedEntries()
        && !started.contains(task)
        && !overtakers.contains(task);
  }

  void add(ActiveTask task, long nowNanos) {
    if (isExclusive(task) && !canAdmitExclusiveTask()) {
      exclusiveTasks.add(task);
      return;
    }
    if (waiting.isEmpty() && started.isEmpty()) {
      collectionEndNanos = nowNanos + COLLECTION_NANOS;
    }
    long survivalNanos = MICROSECONDS.toNanos(task.getTask().getWorkerSurvivalMicros());
    expectedLossNanos = Math.max(expectedLossNanos, nowNanos + SURVIVAL_FACTOR * survivalNanos);
    waiting.add(task);
    if (task.getTask().getWorkerLossCount() <= MAX_OVERTAKING_LOSS_COUNT) {
      overtakingTimes.put(task, nowNanos + MAX_WAIT_NANOS);
    }
  }

  @Nullable ActiveTask peek() {
    return isOvertakerNext() ? overtakingTimes.firstEntry().getKey() : waiting.peek();
  }

  /** Returns when the result of {@link #peek}, which is not null, may start. */
  long getNextStartNanos() {
    return isOvertakerNext() ? overtakingTimes.firstEntry().getValue() : getStaggeredStartNanos();
  }

  private boolean isOvertakerNext() {
    return !overtakingTimes.isEmpty()
        && overtakingTimes.firstEntry().getValue() - getStaggeredStartNanos() < 0;
  }

  private long getStaggeredStartNanos() {
    return started.isEmpty()
        ? collectionEndNanos
        : lastStartNanos
            + Math.max(getIntervalNanos(started.getLast()), getIntervalNanos(waiting.element()))
                / (1 + lateStartCount);
  }

  /** Reports that the handler of {@code task} is about to start. */
  void markStarted(ActiveTask task, long nowNanos) {
    boolean overtakes = isOvertakerNext();
    long latenessNanos = nowNanos - getNextStartNanos();
    removeWaiting(task);
    if (overtakes) {
      overtakers.add(task);
      report(task, false);
      return;
    }
    lastStartNanos =
        nowNanos - (started.isEmpty() ? 0 : Math.min(latenessNanos, TIMER_SLACK_NANOS));
    lateStartCount = started.isEmpty() || nowNanos <= expectedLossNanos ? 0 : lateStartCount + 1;
    if (started.size() == 1) {
      report(started.getFirst(), false);
    }
    started.add(task);
    report(task, started.size() == 1);
  }

  /** Forgets a task that has ended, has committed, or cannot start. */
  void remove(ActiveTask task) {
    if (task.getTask().getWorkerLossCount() == 0
        || overtakers.remove(task)
        || exclusiveTasks.remove(task)) {
      return;
    }
    if (!started.remove(task)) {
      removeWaiting(task);
    } else if (started.size() == 1) {
      report(started.getFirst(), true);
    }
    if (!exclusiveTasks.isEmpty() && canAdmitExclusiveTask()) {
      waiting.add(exclusiveTasks.removeFirst());
    }
  }

  private boolean canAdmitExclusiveTask() {
    return started.isEmpty() && waiting.stream().noneMatch(SuspectQueue::isExclusive);
  }

  private static boolean isExclusive(ActiveTask task) {
    return task.getTask().getExclusive() && task.getTask().getWorkerLossCount() >= MAX_LOSS_COUNT;
  }

  private void removeWaiting(ActiveTask task) {
    waiting.remove(task);
    overtakingTimes.remove(task);
  }

  private static void report(ActiveTask task, boolean alone) {
    TaskAssignment assignment = task.getAssignment();
    if (assignment != null) {
      assignment.session().reportSuspect(assignment.token(), alone);
    }
  }

  private static long getIntervalNanos(ActiveTask task) {
    return BASE_INTERVAL_NANOS
        << (2 * Math.min(task.getTask().getWorkerLossCount(), MAX_LOSS_COUNT));
  }
}
