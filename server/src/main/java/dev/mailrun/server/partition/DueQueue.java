package dev.mailrun.server.partition;

import dev.mailrun.engine.DueIndex;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.partition.DueIndexScan.SlotPosition;
import java.util.ArrayList;
import java.util.Arrays;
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
 * queue, so that its other entries do not wait behind them.
 */
public final class DueQueue {
  private static final int HEAP_CAPACITY = 4_096;
  private static final int SCAN_ENTRIES = 2_048;
  private static final long LOOKAHEAD_MILLIS = 1_000;

  /**
   * A scan of the retention index reads this much further, so that one seek yields several entries
   * of a slot. Other indexes often gain entries that near, and would be scanned twice.
   */
  private static final long RETENTION_EXTRA_LOOKAHEAD_MILLIS = 5_000;

  /** More than one scan reads, and less than the heap holds. */
  static final int MIN_STORM_ENTRIES = 2_500;

  private static final long NEVER = Long.MAX_VALUE;

  private record DueRun(long dueTime, long order, String runId) implements Comparable<DueRun> {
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

  // Indexed by slot offset: the earliest entry outside the heap, by where the entry is.
  private final long[] dirtyDueTimes;
  private final long[] checkpointDueTimes;
  private final long[] storedDueTimes;
  private final byte[] @Nullable [] resumeKeys;
  private long earliestStoredDueTime;
  private boolean hasDirtyEntries;
  private boolean hasCheckpointEntries;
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
    storedDueTimes = new long[slots.size()];
    resumeKeys = new byte[slots.size()][];
    dirtyDueTimes = new long[slots.size()];
    Arrays.fill(dirtyDueTimes, NEVER);
    checkpointDueTimes = dirtyDueTimes.clone();
  }

  /** Returns a new queue, which yields this queue's storms in its place from now on. */
  DueQueue createStormQueue() {
    var queue = new DueQueue(leadership, table, workflow);
    Arrays.fill(queue.storedDueTimes, NEVER);
    queue.earliestStoredDueTime = NEVER;
    queue.lastDueTime = -1;
    stormQueue = queue;
    return queue;
  }

  /** Adds an entry that the index has now, or will have after the next checkpoint. */
  public void add(int slot, String runId, long dueTime) {
    if (stormQueue != null && dueTime == stormDueTime) {
      stormQueue.add(slot, runId, dueTime);
    } else if (heap.size() < HEAP_CAPACITY && dueTime <= leadership.getTime() + LOOKAHEAD_MILLIS) {
      heap.add(new DueRun(dueTime, nextOrder++, runId));
      leadership.getContext().turns().requestTurn();
    } else {
      int offset = slot - slots.firstSlot();
      dirtyDueTimes[offset] = Math.min(dirtyDueTimes[offset], dueTime);
      if (!hasDirtyEntries) {
        hasDirtyEntries = true;
        leadership.getContext().turns().requestTurn();
      }
    }
  }

  /**
   * Adds a run that was polled but not handled, to be yielded again at {@code retryTime}. It always
   * stays in memory, where it takes the space that it had before.
   */
  public void retry(String runId, long retryTime) {
    heap.add(new DueRun(retryTime, nextOrder++, runId));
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
    return heap.isEmpty() && !scanInFlight && earliestStoredDueTime == NEVER;
  }

  /** Starts a scan if one is needed, and sets the alarm. It is called once per turn. */
  public void refill(long now) {
    NodeTime time = leadership.getContext().time();
    requestCheckpointIfIdle();
    if (!scanInFlight && earliestStoredDueTime != NEVER) {
      if (earliestStoredDueTime - LOOKAHEAD_MILLIS > now) {
        time.requestTurnAt(earliestStoredDueTime - LOOKAHEAD_MILLIS);
      } else if (heap.size() <= HEAP_CAPACITY / 2) {
        long spanMillis =
            LOOKAHEAD_MILLIS + (table == Table.RETENTION ? RETENTION_EXTRA_LOOKAHEAD_MILLIS : 0);
        startScan(Math.min(now, NEVER - 1 - spanMillis) + spanMillis);
      } else if (earliestStoredDueTime > now) {
        time.requestTurnAt(earliestStoredDueTime);
      } else if (!hasDueRun(now)) {
        // A heap that is full of future entries must not delay overdue ones.
        startScan(now);
      }
    }
    if (!hasDueRun(now)) {
      time.requestTurnAt(getFirstDueTime());
    }
  }

  /** An entry can be added while the partition has no dirty state to cause a checkpoint. */
  private void requestCheckpointIfIdle() {
    if (hasDirtyEntries && leadership.getEngine().getDirtyBytes() == 0) {
      leadership.getReplica().requestCheckpoint();
    }
  }

  private void startScan(long horizon) {
    List<SlotPosition> starts = new ArrayList<>();
    earliestStoredDueTime = NEVER;
    for (int offset = 0; offset < storedDueTimes.length; offset++) {
      long dueTime = storedDueTimes[offset];
      if (dueTime <= horizon) {
        starts.add(new SlotPosition(slots.firstSlot() + offset, dueTime, resumeKeys[offset]));
        storedDueTimes[offset] = NEVER;
        resumeKeys[offset] = null;
      } else {
        earliestStoredDueTime = Math.min(earliestStoredDueTime, dueTime);
      }
    }
    scanInFlight = true;
    var scan =
        new DueIndexScan(
            table, workflow, starts, Math.min(horizon, lastDueTime), stormDueTime, SCAN_ENTRIES);
    leadership.getContext().scanStore(scan::execute, this::completeScan);
  }

  private void completeScan(DueIndexScan scan) {
    scanInFlight = false;
    for (DueIndex.Entry entry : scan.getEntries()) {
      heap.add(new DueRun(entry.dueTime(), nextOrder++, entry.runId()));
    }
    for (SlotPosition remainder : scan.getRemainders()) {
      lowerStoredDueTime(
          remainder.slot() - slots.firstSlot(), remainder.dueTime(), remainder.key());
    }
    if (stormQueue != null && heap.size() >= MIN_STORM_ENTRIES) {
      divertStorm(stormQueue);
    }
    leadership.getContext().turns().requestTurn();
  }

  private void divertStorm(DueQueue target) {
    long[] dueTimes = heap.stream().mapToLong(DueRun::dueTime).sorted().toArray();
    for (int index = 0; index + MIN_STORM_ENTRIES <= dueTimes.length; index++) {
      if (dueTimes[index] == dueTimes[index + MIN_STORM_ENTRIES - 1]) {
        stormDueTime = dueTimes[index];
        heap.removeIf(run -> run.dueTime() == stormDueTime);
        target.addAllSlots(stormDueTime);
        return;
      }
    }
  }

  /** Adds every entry with {@code dueTime}. The next checkpoint makes all of them visible. */
  private void addAllSlots(long dueTime) {
    lastDueTime = Math.max(lastDueTime, dueTime);
    Arrays.setAll(dirtyDueTimes, offset -> Math.min(dirtyDueTimes[offset], dueTime));
    hasDirtyEntries = true;
    leadership.getReplica().requestCheckpoint();
  }

  private void lowerStoredDueTime(int offset, long dueTime, byte @Nullable [] resumeKey) {
    if (dueTime <= Math.min(storedDueTimes[offset], lastDueTime)) {
      // Among entries with one due time, only a seek to that time is sure to find them all.
      resumeKeys[offset] = dueTime < storedDueTimes[offset] ? resumeKey : null;
      storedDueTimes[offset] = dueTime;
      earliestStoredDueTime = Math.min(earliestStoredDueTime, dueTime);
    }
  }

  void onCheckpointStart() {
    if (hasDirtyEntries) {
      System.arraycopy(dirtyDueTimes, 0, checkpointDueTimes, 0, dirtyDueTimes.length);
      Arrays.fill(dirtyDueTimes, NEVER);
      hasDirtyEntries = false;
      hasCheckpointEntries = true;
    }
  }

  void onCheckpointStored() {
    if (hasCheckpointEntries) {
      hasCheckpointEntries = false;
      for (int offset = 0; offset < checkpointDueTimes.length; offset++) {
        if (checkpointDueTimes[offset] != NEVER) {
          lowerStoredDueTime(offset, checkpointDueTimes[offset], null);
        }
      }
    }
  }
}
