package dev.mailrun.server.partition;

import static dev.mailrun.server.partition.IndexCursor.NEVER;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.partition.DueIndexScan.SlotPosition;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Yields the runs of one due index as they fall due, in bounded memory. It may yield a run that is
 * no longer due, so the caller checks the run; it never omits one.
 *
 * <p>Every entry is in the buffer, or ahead of one of two cursors. The upcoming cursor reads each
 * entry shortly before it is due, however full the buffer is, so no entry waits in the store behind
 * a backlog. The backlog cursor reads evicted and long overdue entries when the buffer has room, or
 * has yielded as many runs as it holds.
 */
public final class DueQueue {
  /** A scan reads this far, and starts when half is left, so one seek yields several entries. */
  private static final long LOOKAHEAD_MILLIS = 1_500;

  /** Purges may be late, so their scans read further and wait for room instead of evicting. */
  private static final long RETENTION_LOOKAHEAD_MILLIS = 6_000;

  private final Leadership leadership;
  private final Table table;
  private final String workflow;
  private final IntPredicate groupFilter;
  private final int capacity;
  private final FairBuffer buffer = new FairBuffer();
  private final IndexCursor upcoming = new IndexCursor(NEVER);
  private final IndexCursor backlog = new IndexCursor(0);
  private final Scheduler.Flow flow;
  private long yieldCountSinceBacklogScan;
  private boolean isDiscoveryDue = true;
  private boolean isDiscovered;

  /**
   * Creates a queue that starts by finding its stored entries, and serves the groups that pass a
   * test.
   */
  public DueQueue(
      Leadership leadership,
      Table table,
      String workflow,
      IntPredicate groupFilter,
      Scheduler.WorkClass workClass,
      Scheduler.@Nullable FlowGroup flowGroup,
      Predicate<DueQueue> startRun) {
    this.leadership = leadership;
    this.table = table;
    this.workflow = workflow;
    this.groupFilter = groupFilter;
    flow = new Scheduler.Flow(workClass, flowGroup, () -> startRun.test(this));
    capacity = leadership.getContext().limits().queueCapacity();
  }

  /** Adds an entry that the index has now, or will have after the next checkpoint. */
  public void addRun(DueRun run) {
    if (run.readyTime() <= leadership.getTime() + LOOKAHEAD_MILLIS) {
      buffer.addRun(run);
      evictRuns(capacity);
    } else {
      addPosition(upcoming, run.slot(), run.dueTime());
    }
    requestTurn();
  }

  private void evictRuns(int maxSize) {
    buffer.evictRuns(maxSize, run -> addPosition(backlog, run.slot(), run.dueTime()));
  }

  private void addPosition(IndexCursor cursor, int slot, long dueTime) {
    cursor.addUnstoredPosition(
        new SlotPosition(slot, dueTime, null), leadership.getNextCheckpoint());
  }

  public boolean hasDueRun(long now) {
    return buffer.hasReadyRun(now, groupFilter);
  }

  /** Returns 0 if no run is due, and otherwise the number of runs in the buffer. */
  public int estimateDueRunCount(long now) {
    return hasDueRun(now) ? buffer.getSize() : 0;
  }

  /** Removes a due run. A turn follows, in which {@link #refill} sees the free space. */
  public @Nullable DueRun pollDueRun(long now) {
    DueRun run = buffer.pollReadyRun(now, groupFilter);
    if (run != null) {
      yieldCountSinceBacklogScan++;
      requestTurn();
    }
    return run;
  }

  /** Charges a run that was yielded like {@code itemCount} further ones. */
  void chargeItems(int itemCount) {
    leadership.getScheduler().chargeItems(flow, itemCount);
  }

  /** Returns whether the queue has no entry, and needs no {@link #refill} until it gets one. */
  public boolean isIdle() {
    return isDiscovered && buffer.getSize() == 0 && upcoming.isIdle() && backlog.isIdle();
  }

  /** Starts scans, sets the alarm, and offers the flow if a run is due, once per turn. */
  public void refill(long now) {
    if (isDiscoveryDue) {
      discoverEntries();
    }
    upcoming.markStoredUpTo(leadership.getStoredCheckpoint());
    backlog.markStoredUpTo(leadership.getStoredCheckpoint());
    boolean hasDueRun = hasDueRun(now);
    leadership.requestTurnAt(buffer.findNextReadyTime(now));
    long scanTime = upcoming.getScanTime();
    if (scanTime != NEVER && awaitTime(scanTime - LOOKAHEAD_MILLIS / 2, now)) {
      if (table != Table.RETENTION) {
        long horizon = Math.min(now, NEVER - 1 - LOOKAHEAD_MILLIS) + LOOKAHEAD_MILLIS;
        // Only the buffer tells groups apart, so it must see every overdue timer once.
        startScan(upcoming, table == Table.TIMERS ? 1 : now - LOOKAHEAD_MILLIS, horizon);
      } else if (buffer.getSize() <= capacity / 2) {
        startScan(upcoming, 0, now + RETENTION_LOOKAHEAD_MILLIS);
      }
    }
    boolean hasRoom = buffer.getSize() <= capacity / 2 || !hasDueRun;
    // Runs that return to the buffer at once can keep it full for ever.
    if ((hasRoom || yieldCountSinceBacklogScan >= capacity)
        && awaitTime(backlog.getScanTime(), now)) {
      yieldCountSinceBacklogScan = 0;
      evictRuns(capacity / 2);
      startScan(backlog, 0, Math.min(now, backlog.lastDueTime));
    }
    // Without dirty state no checkpoint follows, and an empty queue must not wait for the next one.
    boolean isClean = leadership.getEngine().getDirtyBytes() == 0;
    if ((isClean && upcoming.awaitsCheckpoint(leadership.getNextCheckpoint()))
        || ((isClean || !hasDueRun) && backlog.awaitsCheckpoint(leadership.getNextCheckpoint()))) {
      leadership.getReplica().requestCheckpoint();
    }
    if (hasDueRun) {
      leadership.getScheduler().offerFlow(flow, buffer.getSize());
    }
  }

  private void discoverEntries() {
    isDiscoveryDue = false;
    leadership
        .getDiscovery(table)
        .findFirstEntries(
            workflow,
            entry ->
                upcoming.addStoredPosition(new SlotPosition(entry.slot(), entry.dueTime(), null)),
            () -> {
              isDiscovered = true;
              requestTurn();
            });
  }

  /** Returns whether {@code time} has been reached, and otherwise requests a turn at that time. */
  private boolean awaitTime(long time, long now) {
    if (time > now) {
      leadership.requestTurnAt(time);
    }
    return time <= now;
  }

  private void startScan(IndexCursor cursor, long minDueTime, long maxDueTime) {
    List<SlotPosition> starts = cursor.beginScan(maxDueTime);
    var scan = new DueIndexScan(table, workflow, starts, minDueTime, maxDueTime, capacity / 2);
    leadership
        .getContext()
        .scanIndex(table, scan::execute, result -> endScan(cursor, scan, result));
  }

  private void endScan(IndexCursor cursor, DueIndexScan scan, DueIndexScan.Result result) {
    cursor.endScan(result);
    for (SlotPosition position : result.earlierPositions) {
      backlog.lastDueTime = Math.max(backlog.lastDueTime, scan.minDueTime());
      backlog.addStoredPosition(position);
    }
    result.runs.forEach(buffer::addRun);
    evictRuns(capacity);
    requestTurn();
  }

  /** Yields every entry of the index again, after the next checkpoint. */
  public void rescanIndex() {
    SlotRange slots = leadership.getReplica().getSlots();
    for (int slot = slots.firstSlot(); slot < slots.endSlot(); slot++) {
      addPosition(upcoming, slot, 0);
    }
    leadership.getReplica().requestCheckpoint();
  }

  private void requestTurn() {
    leadership.getContext().turns().requestTurn();
  }
}
