package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides when queued tasks start, within the worker's limits on handlers and memory. Credits bound
 * its queues, and the nodes share those among workflows.
 */
final class HandlerScheduler {
  /**
   * A task that waits for its node takes no credit, so that commit latency does not limit
   * throughput. All tasks together are bounded by this multiple of the handler limit.
   */
  private static final int MAX_TASKS_PER_HANDLER = 4;

  /** The most credits that a node counts. */
  private static final int MAX_FREE_TASK_COUNT = 1 << 16;

  /** After this time in a queue, a task is better off on another worker. */
  private static final long QUEUE_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final int maxRunningCount;
  private final long maxBytes;

  /** Maps each task to the time at which it was queued. */
  private final SequencedMap<ActiveTask, Long> ready = new LinkedHashMap<>();

  private final SequencedSet<ActiveTask> awaitingMemory = new LinkedHashSet<>();
  private final SuspectQueue suspects = new SuspectQueue();
  private int taskCount;
  private int runningCount;
  private long taskBytes;
  private long reservedBytes;

  /** Tasks, and the reservations for their results, may each take {@code maxBytes}. */
  HandlerScheduler(int maxRunningCount, long maxBytes) {
    this.maxRunningCount = maxRunningCount;
    this.maxBytes = maxBytes;
  }

  int countFreeTasks() {
    long freeCount =
        Math.min(
            maxRunningCount - runningCount - ready.size() - awaitingMemory.size(),
            (long) maxRunningCount * MAX_TASKS_PER_HANDLER - taskCount);
    return Math.clamp(freeCount, 0, MAX_FREE_TASK_COUNT);
  }

  long countFreeBytes() {
    return maxBytes - taskBytes;
  }

  /** Returns whether the end of a task may let another one start or arrive. */
  boolean isConstrained() {
    return taskCount > maxRunningCount
        || 2 * taskBytes > maxBytes
        || !awaitingMemory.isEmpty()
        || suspects.peek() != null;
  }

  void onTaskAdded(ActiveTask task) {
    taskCount++;
    taskBytes += task.getTask().getSerializedSize();
  }

  void onTaskEnded(ActiveTask task) {
    dequeue(task);
    taskCount--;
    taskBytes -= task.getTask().getSerializedSize();
    reservedBytes -= task.getReservedBytes();
  }

  void enqueue(ActiveTask task, long nowNanos) {
    if (suspects.isUnstartedSuspect(task)) {
      suspects.add(task, nowNanos);
      return;
    }
    if (task.handler.hasCommittedEntries()) {
      suspects.remove(task);
    }
    ready.put(task, nowNanos);
  }

  void dequeue(ActiveTask task) {
    ready.remove(task);
    awaitingMemory.remove(task);
    suspects.remove(task);
  }

  /** Returns the next task that may start. The caller must start or dequeue it. */
  @Nullable ActiveTask findStartableTask(long nowNanos) {
    if (runningCount >= maxRunningCount) {
      return null;
    }
    ActiveTask suspect = suspects.peek();
    if (suspect != null && nowNanos - suspects.getNextStartNanos() >= 0 && reserveMemory(suspect)) {
      return suspect;
    }
    while (!ready.isEmpty() && ready.firstEntry().getKey().needsReservation()) {
      awaitingMemory.add(ready.pollFirstEntry().getKey());
    }
    if (!awaitingMemory.isEmpty() && reserveMemory(awaitingMemory.getFirst())) {
      return awaitingMemory.getFirst();
    }
    return ready.isEmpty() ? null : ready.firstEntry().getKey();
  }

  /** Returns how long the next suspect has to wait, which is not positive if none does. */
  long getSuspectDelayNanos(long nowNanos) {
    return suspects.peek() == null ? 0 : suspects.getNextStartNanos() - nowNanos;
  }

  void onHandlerStarting(ActiveTask task, long nowNanos) {
    runningCount++;
    if (suspects.isUnstartedSuspect(task)) {
      suspects.markStarted(task, nowNanos);
    } else if (ready.remove(task) == null) {
      awaitingMemory.remove(task);
    }
  }

  void onHandlerStopped() {
    runningCount--;
  }

  /** Returns the tasks that have waited too long for a handler, and have committed nothing. */
  List<ActiveTask> listOverdueTasks(long nowNanos) {
    return ready.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue() > QUEUE_TIMEOUT_NANOS)
        .map(Map.Entry::getKey)
        .filter(task -> !task.handler.hasCommittedEntries())
        .toList();
  }

  private boolean reserveMemory(ActiveTask task) {
    long sizeBytes = task.needsReservation() ? task.workflow.getLargeResultBytes() : 0;
    if (sizeBytes > 0) {
      if (reservedBytes > 0 && reservedBytes + sizeBytes > maxBytes) {
        return false;
      }
      task.setReservedBytes(sizeBytes);
      reservedBytes += sizeBytes;
    }
    return true;
  }
}
