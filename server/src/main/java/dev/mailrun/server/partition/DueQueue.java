package dev.mailrun.server.partition;

import static dev.mailrun.server.partition.SlotPositions.NEVER;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.partition.DueIndexScan.SlotPosition;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Yields the runs of one due index as they fall due, in bounded memory. It may yield a run that is
 * no longer due, so the caller checks the run; it never omits one.
 *
 * <p>Every entry is in the buffer, or ahead of one of two cursors. The upcoming cursor reads each
 * entry shortly before it is due, however full the buffer is, so no entry waits in the store behind
 * a backlog. The backlog cursor reads evicted and long overdue entries when the buffer has room.
 */
public final class DueQueue {
  /** A scan reads this far, and starts when half is left, so one seek yields several entries. */
  private static final long LOOKAHEAD_MILLIS = 1_500;

  /** Purges may be late, so their scans read further and wait for room instead of evicting. */
  private static final long RETENTION_LOOKAHEAD_MILLIS = 6_000;

  /**
   * The earliest unread entry of each slot. A scan sees only the store, so a new position counts
   * once the next checkpoint has been stored.
   */
  private static final class Cursor {
    final SlotPositions dirty;
    final SlotPositions inCheckpoint;
    final SlotPositions stored;

    /** The rest of the current pass. It is read first, so that low slots cannot starve others. */
    List<SlotPosition> unread = List.of();

    /** Later entries are not this cursor's. */
    long lastDueTime;

    boolean scanInFlight;

    Cursor(SlotRange slots) {
      dirty = new SlotPositions(slots);
      inCheckpoint = new SlotPositions(slots);
      stored = new SlotPositions(slots);
    }

    void addRun(DueRun run) {
      dirty.lowerPosition(run.slot(), run.dueTime(), null);
      lastDueTime = Math.max(lastDueTime, run.dueTime());
    }

    /** Returns a lower bound of the due times that a new scan can read, or NEVER. */
    long getScanTime() {
      if (scanInFlight) {
        return NEVER;
      }
      return unread.isEmpty() ? stored.getEarliestDueTime() : 0;
    }

    boolean isIdle() {
      return !scanInFlight && getScanTime() == NEVER && dirty.isEmpty() && inCheckpoint.isEmpty();
    }
  }

  private final Leadership leadership;
  private final Table table;
  private final String workflow;
  private final IntPredicate groupFilter;
  private final int capacity;
  private final FairBuffer buffer = new FairBuffer();
  private final Cursor upcoming;
  private final Cursor backlog;
  private long checkpointPhase;

  /** Creates a queue that starts by scanning every slot, and serves the groups that pass a test. */
  public DueQueue(Leadership leadership, Table table, String workflow, IntPredicate groupFilter) {
    this.leadership = leadership;
    this.table = table;
    this.workflow = workflow;
    this.groupFilter = groupFilter;
    capacity = leadership.getContext().limits().queueCapacity();
    SlotRange slots = leadership.getReplica().getSlots();
    backlog = new Cursor(slots);
    upcoming = new Cursor(slots);
    upcoming.lastDueTime = NEVER;
    upcoming.unread = DueIndexScan.listSlotStarts(slots);
  }

  /** Adds an entry that the index has now, or will have after the next checkpoint. */
  public void addRun(DueRun run) {
    followCheckpoints();
    if (run.readyTime() <= leadership.getTime() + LOOKAHEAD_MILLIS) {
      buffer.addRun(run);
      buffer.evictRuns(capacity, backlog::addRun);
      requestTurn();
    } else {
      if (upcoming.dirty.isEmpty()) {
        requestTurn();
      }
      upcoming.addRun(run);
    }
  }

  public boolean hasDueRun(long now) {
    return buffer.hasReadyRun(now, groupFilter);
  }

  /** Removes a due run. A turn follows, in which {@link #refill} sees the free space. */
  public @Nullable DueRun pollDueRun(long now) {
    DueRun run = buffer.pollReadyRun(now, groupFilter);
    if (run != null) {
      requestTurn();
    }
    return run;
  }

  /** Returns whether the queue has no entry, and needs no {@link #refill} until it gets one. */
  public boolean isIdle() {
    return buffer.getSize() == 0 && upcoming.isIdle() && backlog.isIdle();
  }

  /** Starts scans and sets the alarm, once per turn. Returns whether a run is due. */
  public boolean refill(long now) {
    followCheckpoints();
    boolean hasDueRun = hasDueRun(now);
    leadership.requestTurnAt(buffer.findNextReadyTime(now));
    long scanTime = upcoming.getScanTime();
    if (scanTime != NEVER && awaitTime(scanTime - LOOKAHEAD_MILLIS / 2, now)) {
      if (table != Table.RETENTION) {
        long horizon = Math.min(now, NEVER - 1 - LOOKAHEAD_MILLIS) + LOOKAHEAD_MILLIS;
        startScan(upcoming, now - LOOKAHEAD_MILLIS, horizon);
      } else if (buffer.getSize() <= capacity / 2) {
        startScan(upcoming, 0, now + RETENTION_LOOKAHEAD_MILLIS);
      }
    }
    boolean hasRoom = buffer.getSize() <= capacity / 2 || !hasDueRun;
    if (hasRoom && awaitTime(backlog.getScanTime(), now)) {
      buffer.evictRuns(capacity / 2, backlog::addRun);
      startScan(backlog, 0, Math.min(now, backlog.lastDueTime));
    }
    // Without dirty state no checkpoint follows, and an empty queue must not wait for the next one.
    if (leadership.getEngine().getDirtyBytes() == 0
        ? !upcoming.dirty.isEmpty() || !backlog.dirty.isEmpty()
        : !hasDueRun && !backlog.scanInFlight && backlog.dirty.getEarliestDueTime() <= now) {
      leadership.getReplica().requestCheckpoint();
    }
    return hasDueRun;
  }

  /** Returns whether {@code time} has been reached, and otherwise requests a turn at that time. */
  private boolean awaitTime(long time, long now) {
    if (time > now) {
      leadership.requestTurnAt(time);
    }
    return time <= now;
  }

  private void startScan(Cursor cursor, long minDueTime, long maxDueTime) {
    List<SlotPosition> starts =
        cursor.unread.isEmpty() ? cursor.stored.removeUpTo(maxDueTime) : cursor.unread;
    cursor.scanInFlight = true;
    var scan = new DueIndexScan(table, workflow, starts, minDueTime, maxDueTime, capacity / 2);
    leadership.getContext().scanStore(scan::execute, _ -> completeScan(cursor, scan));
  }

  private void completeScan(Cursor cursor, DueIndexScan scan) {
    followCheckpoints();
    cursor.scanInFlight = false;
    cursor.unread = scan.unread;
    for (SlotPosition position : scan.laterPositions) {
      if (position.dueTime() <= cursor.lastDueTime) {
        cursor.stored.lowerPosition(position.slot(), position.dueTime(), position.key());
      }
    }
    for (SlotPosition position : scan.earlierPositions) {
      backlog.stored.lowerPosition(position.slot(), position.dueTime(), position.key());
      backlog.lastDueTime = Math.max(backlog.lastDueTime, scan.minDueTime);
    }
    scan.runs.forEach(buffer::addRun);
    buffer.evictRuns(capacity, backlog::addRun);
    requestTurn();
  }

  /** Yields every entry of the index again, after the next checkpoint. */
  void rescanIndex() {
    followCheckpoints();
    for (SlotPosition start : DueIndexScan.listSlotStarts(leadership.getReplica().getSlots())) {
      upcoming.dirty.lowerPosition(start.slot(), 0, null);
    }
    leadership.getReplica().requestCheckpoint();
  }

  /** Must precede every change of a dirty position, which an earlier checkpoint does not cover. */
  private void followCheckpoints() {
    long currentPhase = leadership.getCheckpointPhase();
    // Any three consecutive steps include a whole checkpoint.
    for (long phase = Math.max(checkpointPhase, currentPhase - 3); phase < currentPhase; phase++) {
      for (Cursor cursor : List.of(upcoming, backlog)) {
        if (phase % 2 == 0) {
          cursor.dirty.moveAllTo(cursor.inCheckpoint);
        } else {
          cursor.inCheckpoint.moveAllTo(cursor.stored);
        }
      }
    }
    checkpointPhase = currentPhase;
  }

  private void requestTurn() {
    leadership.getContext().turns().requestTurn();
  }
}
