package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.QueueProbe;
import dev.mailrun.server.partition.Scheduler.WorkClass;
import java.util.function.LongConsumer;

/**
 * Limits the paced tasks of one workflow that one worker has yet to start. Credits allow thousands,
 * and live tasks and heartbeats would wait behind those. A backlog instead waits on the node, where
 * live tasks overtake it.
 *
 * <p>The worker answers a {@link QueueProbe} once the tasks before it have started, with the time
 * that this took. The size follows that time, so neither long steps nor a slow network lower it.
 * See journal/task-window.md.
 */
final class TaskWindow {
  static final int MIN_SIZE = 16;

  /** Exceeds the longest linger, so that a worker does not become idle between two turns. */
  static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private static final int PROBES_PER_WINDOW = 4;

  /** An unused size says nothing about the worker's capacity. */
  private static final long DECAY_TIME_CONSTANT_NANOS = SECONDS.toNanos(1);

  private static final int LIVE_TASKS_PER_PACED_TASK =
      WorkClass.LIVE_TASK.getWeight() / WorkClass.BACKLOG_TASK.getWeight();

  private final LongConsumer sendProbe;
  private double size = MIN_SIZE;
  private long updateNanos;

  // Counts of all paced tasks so far, each at most the previous one.
  private long sentCount;
  private long probedCount;
  private long startedCount;

  private int reservedCount;

  /** The value of {@link #probedCount} when half of the window was last in use. */
  private long usedCount;

  /** The live tasks that have passed the full window, and have not paid for a paced one. */
  private int liveTaskCount;

  /** {@code sendProbe} gets the number of paced tasks that precede the probe. */
  TaskWindow(LongConsumer sendProbe) {
    this.sendProbe = sendProbe;
  }

  /** Paced tasks keep the share of their weight while live tasks fill the worker's queue. */
  boolean hasRoom() {
    // A window that has shrunk can be full without a probe, which the next task then causes.
    return !isFull(reservedCount)
        || (reservedCount == 0 && probedCount == startedCount)
        || liveTaskCount >= (reservedCount + 1) * LIVE_TASKS_PER_PACED_TASK;
  }

  private boolean isFull(int addedCount) {
    return (double) (sentCount - startedCount + addedCount) >= size;
  }

  /** Sets room aside for tasks that are loading. A negative {@code countDelta} releases it. */
  void reserveTasks(int countDelta) {
    reservedCount += countDelta;
  }

  void recordLiveTask() {
    liveTaskCount = isFull(0) ? liveTaskCount + 1 : 0;
  }

  /** Counts a paced task that has just been sent. */
  void recordPacedTask(long nowNanos) {
    if (startedCount >= usedCount) {
      double decay = Math.exp((double) (updateNanos - nowNanos) / DECAY_TIME_CONSTANT_NANOS);
      size = Math.max(size * Math.min(decay, 1), MIN_SIZE);
    }
    updateNanos = nowNanos;
    liveTaskCount = Math.max(liveTaskCount - LIVE_TASKS_PER_PACED_TASK, 0);
    sentCount++;
    if ((double) (sentCount - probedCount) * PROBES_PER_WINDOW >= size) {
      probedCount = sentCount;
      sendProbe.accept(probedCount);
    }
    if (2.0 * (double) (sentCount - startedCount) >= size) {
      usedCount = probedCount;
    }
  }

  /** The answers for one window multiply its size by the target over the delay, at most by 2. */
  void recordAnswer(QueueProbe answer, long nowNanos) {
    long taskCount = Math.clamp(answer.getTaskCount(), startedCount, probedCount) - startedCount;
    double delayNanos = (double) MICROSECONDS.toNanos(Math.max(answer.getDelayMicros(), 1));
    boolean wasUsed = startedCount < usedCount;
    double factor = Math.min(TARGET_DELAY_NANOS / delayNanos, wasUsed ? 2 : 1);
    size = Math.max(size + Math.min((double) taskCount, size) * (factor - 1), MIN_SIZE);
    startedCount += taskCount;
    updateNanos = wasUsed ? nowNanos : updateNanos;
  }
}
