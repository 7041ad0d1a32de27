package dev.mailrun.sdk.internal.worker;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what handlers accumulate beyond their delivered tasks: pages, outcomes, committed entries,
 * buffered replies and the values of a host. No credit can cover that, since it is unknown in
 * advance. The class is thread-safe.
 *
 * <p>Each handler may take an even share of the budget. Larger ones are ordered by when they
 * exceeded it, and only earlier ones count against each, so they cannot block each other. The first
 * that does not fit is exempt: it may have any size, and counts against none, until it fits or
 * ends.
 */
final class HandlerMemory {
  private final long maxBytes;
  private final long evenShareBytes;

  /** The largest size so far of each large task, including a refused one. */
  private final Map<ActiveTask, Long> sizesByTask = new LinkedHashMap<>();

  /** The sizes of the latest tasks that left for lack of memory. Only the loop uses it. */
  private final SequencedMap<RunPosition, Long> refusedSizes = new LinkedHashMap<>();

  private final int maxRefusedCount;
  private long totalBytes;
  private @Nullable ActiveTask exemptTask;

  HandlerMemory(long maxBytes, int handlerCount) {
    this.maxRefusedCount = handlerCount;
    this.maxBytes = maxBytes;
    this.evenShareBytes = maxBytes / handlerCount;
  }

  boolean isLarge(long sizeBytes) {
    return sizeBytes > Math.max(evenShareBytes, ResultSize.MIN_LARGE_BYTES);
  }

  /** Charges {@code task} until {@link #release}, and returns whether it may go on. */
  synchronized boolean tryReserve(ActiveTask task, long sizeBytes) {
    Long previousBytes = sizesByTask.put(task, sizeBytes);
    totalBytes += sizeBytes - (previousBytes == null ? 0 : previousBytes);
    return leavesShare(sizeBytes, totalBytes) || listAdmittedTasks().contains(task);
  }

  /** Returns the large tasks that may go on. */
  synchronized List<ActiveTask> listAdmittedTasks() {
    List<ActiveTask> admitted = new ArrayList<>();
    long usedBytes = 0;
    for (Map.Entry<ActiveTask, Long> entry : sizesByTask.entrySet()) {
      ActiveTask task = entry.getKey();
      boolean isWithinShare = leavesShare(entry.getValue(), usedBytes + entry.getValue());
      if (exemptTask == null || task.equals(exemptTask)) {
        exemptTask = isWithinShare ? null : task;
      }
      usedBytes += task.equals(exemptTask) ? 0 : entry.getValue();
      if (isWithinShare || task.equals(exemptTask)) {
        admitted.add(task);
      }
    }
    return admitted;
  }

  private boolean leavesShare(long sizeBytes, long usedBytes) {
    return sizeBytes <= HandlerScheduler.MAX_RESERVED_BYTES_PER_FREE_BYTE * (maxBytes - usedBytes);
  }

  /** Remembers the size of a task that leaves, so that it need not execute to be refused again. */
  synchronized void recordRefusal(ActiveTask task) {
    refusedSizes.put(new RunPosition(task), sizesByTask.getOrDefault(task, 0L));
    if (refusedSizes.size() > maxRefusedCount) {
      refusedSizes.pollFirstEntry();
    }
  }

  /** Returns the size with which {@code task} has left before, or 0. */
  long pollRefusedBytes(ActiveTask task) {
    Long sizeBytes = refusedSizes.isEmpty() ? null : refusedSizes.remove(new RunPosition(task));
    return sizeBytes == null ? 0 : sizeBytes;
  }

  synchronized void release(ActiveTask task) {
    Long sizeBytes = sizesByTask.remove(task);
    totalBytes -= sizeBytes == null ? 0 : sizeBytes;
    if (task.equals(exemptTask)) {
      exemptTask = null;
    }
  }
}
