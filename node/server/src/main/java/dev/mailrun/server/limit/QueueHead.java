package dev.mailrun.server.limit;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Slots;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.PartitionContext;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Yields the entries of one queue of LIMITED strictly from the oldest, in bounded memory. It may
 * yield an entry that no longer exists, and never omits one.
 *
 * <p>Every entry before {@link #end} is in the buffer or was yielded. The others are in the store,
 * or will be after a checkpoint.
 */
public final class QueueHead {
  private static final long COUNT_PERIOD_NANOS = SECONDS.toNanos(5);

  private final Leadership leadership;
  private final String queueName;
  private final Runnable onChange;
  private final TreeSet<QueuedRun> buffer = new TreeSet<>();

  /** The slots that may have entries, from the partition's first. */
  private final BitSet slots = new BitSet();

  private final int firstSlot;

  /** Whether {@link #slots} covers the stored entries, or will once the running scan has ended. */
  private boolean isDiscovered;

  private int capacity;
  private QueuedRun end;

  /** While a scan runs: its first entry. The buffer may lack entries from there on. */
  private @Nullable QueuedRun scanStart;

  private long storedCount;
  private long nextCountNanos;

  /** Without {@code mayHaveEntries}, the queue has only the entries that are added from now on. */
  public QueueHead(
      Leadership leadership, String queueName, boolean mayHaveEntries, Runnable onChange) {
    this.leadership = leadership;
    this.queueName = queueName;
    this.onChange = onChange;
    capacity = leadership.getContext().limits().queueCapacity();
    firstSlot = leadership.getReplica().getSlots().firstSlot();
    isDiscovered = !mayHaveEntries;
    end = mayHaveEntries ? QueuedRun.FIRST : QueuedRun.END;
    nextCountNanos = leadership.getContext().loop().getNanoTime();
  }

  /** Adds an entry that the index has now, or will have after the next checkpoint. */
  public void addRun(QueuedRun run) {
    slots.set(Slots.computeSlot(run.runId()) - firstSlot);
    if (run.compareTo(end) < 0) {
      buffer.add(run);
      while (buffer.size() > capacity) {
        end = buffer.removeLast();
      }
    }
  }

  /** Yields every entry of the queue again, also those that an earlier object has yielded. */
  public void rescanIndex() {
    buffer.clear();
    end = QueuedRun.FIRST;
    isDiscovered = false;
  }

  /** Returns the known entries from the oldest. Removing one from the result yields it. */
  public NavigableSet<QueuedRun> getOldest() {
    return scanStart == null ? buffer : buffer.headSet(scanStart, false);
  }

  public boolean isEmpty() {
    return buffer.isEmpty() && isComplete();
  }

  private boolean isComplete() {
    return scanStart == null && end.equals(QueuedRun.END);
  }

  /** Estimates the length of the queue, of which {@code yieldedCount} entries still wait. */
  public long estimateCount(int yieldedCount) {
    return Math.max(buffer.size() + yieldedCount, isComplete() ? 0 : storedCount);
  }

  /** Starts the reads that are due, for a buffer of {@code newCapacity} entries. */
  public void refill(int newCapacity) {
    capacity = newCapacity;
    if (isComplete() || scanStart != null) {
      return;
    }
    PartitionContext context = leadership.getContext();
    if (isDiscovered && context.loop().getNanoTime() - nextCountNanos >= 0) {
      nextCountNanos = context.loop().getNanoTime() + COUNT_PERIOD_NANOS;
      int[] usedSlots = listSlots();
      context.scanStore(
          store -> LimitScans.estimateCount(store, usedSlots, queueName),
          count -> storedCount = count);
    }
    if (buffer.size() <= capacity / 2) {
      startScan();
    }
  }

  private int[] listSlots() {
    return slots.stream().map(index -> firstSlot + index).toArray();
  }

  private void startScan() {
    QueuedRun first = end;
    scanStart = first;
    end = QueuedRun.END;
    leadership
        .getEngine()
        .forEachUnstoredEntry(
            (index, run) -> {
              if (index == Table.LIMITED
                  && run.getIndexEntries().getQueueName().equals(queueName)
                  && QueuedRun.of(run).compareTo(first) >= 0) {
                addRun(QueuedRun.of(run));
              }
            });
    if (isDiscovered) {
      readOldest(first);
    } else {
      isDiscovered = true;
      leadership
          .getDiscovery(Table.LIMITED)
          .findFirstEntries(
              queueName, entry -> slots.set(entry.slot() - firstSlot), () -> readOldest(first));
    }
  }

  private void readOldest(QueuedRun first) {
    int[] usedSlots = listSlots();
    // One entry more than fits marks the new end.
    int maxCount = capacity + 1;
    leadership
        .getContext()
        .scanStore(
            store -> LimitScans.readOldest(store, usedSlots, queueName, first, maxCount),
            runs -> {
              scanStart = null;
              if (runs.size() == maxCount && runs.last().compareTo(end) < 0) {
                end = runs.last();
                buffer.tailSet(end, true).clear();
              }
              runs.forEach(this::addRun);
              onChange.run();
            });
  }
}
