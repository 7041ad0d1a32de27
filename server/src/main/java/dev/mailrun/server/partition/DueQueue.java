package dev.mailrun.server.partition;

import static dev.mailrun.server.partition.SlotPositions.NEVER;

import dev.mailrun.engine.DueIndex;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.partition.DueIndexScan.SlotPosition;
import java.util.AbstractList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Yields the runs of one due index as they fall due, in bounded memory. It may yield a run that is
 * no longer due, so the caller checks the run; it never omits one.
 *
 * <p>Entries that are due within the lookahead sit in a heap. For all others the queue keeps only
 * the earliest due time per slot, and scans a slot when that time approaches. A scan sees only the
 * store, so the due time of a new entry counts once the checkpoint that holds it has been stored.
 *
 * <p>A storm is a large number of entries with one due time. A queue can leave storms to a second
 * queue, so that its other entries do not wait behind them. The second queue finds them again by
 * scanning the index from that due time. A retry is stored under an earlier time than it has in the
 * heap, so such a scan would miss it: it never leaves the heap except by being yielded.
 */
public final class DueQueue {

  private static final long LOOKAHEAD_MILLIS = 1_000;

  /**
   * A scan of the retention index reads this much further, so that one seek yields several entries
   * of a slot. Other indexes often gain entries that near, and would be scanned twice.
   */
  private static final long RETENTION_EXTRA_LOOKAHEAD_MILLIS = 5_000;

  private record DueRun(long dueTime, long order, String runId, boolean isRetry)
      implements Comparable<DueRun> {
    @Override
    public int compareTo(DueRun other) {
      int comparison = Long.compare(dueTime, other.dueTime);
      return comparison != 0 ? comparison : Long.compare(order, other.order);
    }
  }

  private final Leadership leadership;
  private final Table table;
  private final String workflow;
  private final SlotRange slots;
  private final PriorityQueue<DueRun> heap = new PriorityQueue<>();
  private long nextOrder;

  private final int heapCapacity;

  // The earliest entries outside the heap, by where they are.
  private final SlotPositions dirty;
  private final SlotPositions inCheckpoint;
  private final SlotPositions stored;

  /** Whether the first scan, which covers every slot, has yet to start. */
  private boolean needsFullScan = true;

  private boolean scanInFlight;

  /** Later entries are not this queue's. Only a storm queue has such a limit. */
  private long lastDueTime = NEVER;

  private @Nullable DueQueue stormQueue;

  /** The due time whose entries belong to {@link #stormQueue}, or -1. */
  private long stormDueTime = -1;

  /** Creates a queue that starts by scanning every slot. */
  public DueQueue(Leadership leadership, Table table, String workflow) {
    this.leadership = leadership;
    this.table = table;
    this.workflow = workflow;
    this.slots = leadership.getReplica().getSlots();
    heapCapacity = leadership.getContext().limits().queueCapacity();
    dirty = new SlotPositions(slots);
    inCheckpoint = new SlotPositions(slots);
    stored = new SlotPositions(slots);
  }

  /** Returns a new queue, which yields this queue's storms in its place from now on. */
  DueQueue createStormQueue() {
    var queue = new DueQueue(leadership, table, workflow);
    queue.needsFullScan = false;
    queue.lastDueTime = -1;
    stormQueue = queue;
    return queue;
  }

  /** Adds an entry that the index has now, or will have after the next checkpoint. */
  public void add(int slot, String runId, long dueTime) {
    if (stormQueue != null && dueTime == stormDueTime) {
      stormQueue.add(slot, runId, dueTime);
    } else if (heap.size() < heapCapacity && dueTime <= leadership.getTime() + LOOKAHEAD_MILLIS) {
      heap.add(new DueRun(dueTime, nextOrder++, runId, false));
      leadership.getContext().turns().requestTurn();
    } else {
      if (dirty.isEmpty()) {
        leadership.getContext().turns().requestTurn();
      }
      dirty.lowerPosition(slot, dueTime, null);
    }
  }

  /**
   * Adds a run that was polled but not handled, to be yielded again at {@code retryTime}. It always
   * stays in memory, where it takes the space that it had before.
   */
  public void retry(String runId, long retryTime) {
    heap.add(new DueRun(retryTime, nextOrder++, runId, true));
    leadership.getContext().turns().requestTurn();
  }

  public boolean hasDueRun(long now) {
    return !heap.isEmpty() && heap.element().dueTime() <= now;
  }

  /** Returns the number of runs in memory, whether or not they are due. */
  public int getSize() {
    return heap.size();
  }

  /** Removes the earliest run. The caller has checked {@link #hasDueRun}. */
  public String removeFirst() {
    return heap.remove().runId();
  }

  /** Returns the earliest due time in memory, or {@link Long#MAX_VALUE}. */
  private long getFirstDueTime() {
    return heap.isEmpty() ? NEVER : heap.element().dueTime();
  }

  /** Returns whether every entry that was stored has been yielded. */
  public boolean isExhausted() {
    return heap.isEmpty() && !scanInFlight && !needsFullScan && stored.isEmpty();
  }

  /** Returns whether the queue has no entry, and needs no {@link #refill} until it gets one. */
  public boolean isIdle() {
    return isExhausted() && dirty.isEmpty() && inCheckpoint.isEmpty();
  }

  /** Starts a scan if one is needed, and sets the alarm. It is called once per turn. */
  public void refill(long now) {
    requestCheckpointIfNeeded(now);
    long earliestStoredDueTime = needsFullScan ? 0 : stored.getEarliestDueTime();
    if (!scanInFlight && earliestStoredDueTime != NEVER) {
      if (earliestStoredDueTime - LOOKAHEAD_MILLIS > now) {
        leadership.requestTurnAt(earliestStoredDueTime - LOOKAHEAD_MILLIS);
      } else if (heap.size() <= heapCapacity / 2) {
        long spanMillis =
            LOOKAHEAD_MILLIS + (table == Table.RETENTION ? RETENTION_EXTRA_LOOKAHEAD_MILLIS : 0);
        startScan(Math.min(now, NEVER - 1 - spanMillis) + spanMillis);
      } else if (earliestStoredDueTime > now) {
        leadership.requestTurnAt(earliestStoredDueTime);
      } else if (!hasDueRun(now)) {
        // A heap that is full of future entries must not delay overdue ones.
        startScan(now);
      }
    }
    if (!hasDueRun(now)) {
      leadership.requestTurnAt(getFirstDueTime());
    }
  }

  /**
   * An entry can be added while the partition has no dirty state to cause a checkpoint. And one
   * that did not fit into the heap must not wait for the periodic checkpoint once the heap has
   * drained.
   */
  private void requestCheckpointIfNeeded(long now) {
    if (!dirty.isEmpty()
        && (leadership.getEngine().getDirtyBytes() == 0
            || (dirty.getEarliestDueTime() <= now
                && !hasDueRun(now)
                && !scanInFlight
                && stored.getEarliestDueTime() > now))) {
      leadership.getReplica().requestCheckpoint();
    }
  }

  private void startScan(long horizon) {
    List<SlotPosition> starts = stored.removeUpTo(horizon);
    if (needsFullScan) {
      needsFullScan = false;
      starts = listSlotStarts();
    }
    scanInFlight = true;
    var scan =
        new DueIndexScan(
            table,
            workflow,
            starts,
            Math.min(horizon, lastDueTime),
            stormDueTime,
            heapCapacity / 2);
    leadership.getContext().scanStore(scan::execute, this::completeScan);
  }

  /** Returns a view, because the queues of many workflows can wait for their scans at once. */
  private List<SlotPosition> listSlotStarts() {
    return new AbstractList<>() {
      @Override
      public SlotPosition get(int offset) {
        return new SlotPosition(slots.firstSlot() + offset, 0, null);
      }

      @Override
      public int size() {
        return slots.size();
      }
    };
  }

  private void completeScan(DueIndexScan scan) {
    scanInFlight = false;
    for (DueIndex.Entry entry : scan.getEntries()) {
      heap.add(new DueRun(entry.dueTime(), nextOrder++, entry.runId(), false));
    }
    for (SlotPosition remainder : scan.getRemainders()) {
      if (remainder.dueTime() <= lastDueTime) {
        stored.lowerPosition(remainder.slot(), remainder.dueTime(), remainder.key());
      }
    }
    if (stormQueue != null && heap.size() >= getMinStormSize()) {
      divertStorm(stormQueue);
    }
    leadership.getContext().turns().requestTurn();
  }

  /** Returns more than one scan reads, and at most what the heap holds: 2,500 of 4,096. */
  private int getMinStormSize() {
    return Math.ceilDiv(heapCapacity * 625, 1_024);
  }

  private void divertStorm(DueQueue target) {
    int minStormSize = getMinStormSize();
    long[] dueTimes =
        heap.stream().filter(run -> !run.isRetry()).mapToLong(DueRun::dueTime).sorted().toArray();
    for (int index = 0; index + minStormSize <= dueTimes.length; index++) {
      if (dueTimes[index] == dueTimes[index + minStormSize - 1]) {
        stormDueTime = dueTimes[index];
        heap.removeIf(run -> !run.isRetry() && run.dueTime() == stormDueTime);
        target.addAllSlots(stormDueTime);
        return;
      }
    }
  }

  /** Adds every entry with {@code dueTime}. The next checkpoint makes all of them visible. */
  private void addAllSlots(long dueTime) {
    lastDueTime = Math.max(lastDueTime, dueTime);
    for (int slot = slots.firstSlot(); slot < slots.endSlot(); slot++) {
      dirty.lowerPosition(slot, dueTime, null);
    }
    leadership.getReplica().requestCheckpoint();
  }

  /** Yields every entry of the index again, after the next checkpoint. */
  void rescan() {
    stormDueTime = -1;
    addAllSlots(0);
  }

  void onCheckpointStart() {
    dirty.moveAllTo(inCheckpoint);
  }

  void onCheckpointStored() {
    inCheckpoint.moveAllTo(stored);
  }
}
