package dev.mailrun.server.partition;

import dev.mailrun.server.partition.DueIndexScan.SlotPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The earliest unread entry of a due index in each slot that has one. A scan sees only the store,
 * so a new entry counts once the checkpoint that contains it has been stored.
 */
final class IndexCursor {
  static final long NEVER = Long.MAX_VALUE;

  /** Later entries are not this cursor's. */
  long lastDueTime;

  private final NavigableMap<Long, Map<Integer, SlotPosition>> unstored = new TreeMap<>();
  private final Map<Integer, SlotPosition> storedBySlot = new HashMap<>();
  private long earliestDueTime = NEVER;
  private boolean scanInFlight;

  /** The rest of the current pass. It is read first, so that low slots cannot starve others. */
  private List<SlotPosition> unread = List.of();

  IndexCursor(long lastDueTime) {
    this.lastDueTime = lastDueTime;
  }

  void addUnstoredPosition(SlotPosition position, long checkpointNumber) {
    unstored
        .computeIfAbsent(checkpointNumber, _ -> new HashMap<>())
        .merge(position.slot(), position, SlotPosition::selectEarlier);
    lastDueTime = Math.max(lastDueTime, position.dueTime());
  }

  void addStoredPosition(SlotPosition position) {
    if (position.dueTime() <= lastDueTime) {
      storedBySlot.merge(position.slot(), position, SlotPosition::selectEarlier);
      earliestDueTime = Math.min(earliestDueTime, position.dueTime());
    }
  }

  boolean awaitsCheckpoint(long checkpointNumber) {
    return unstored.containsKey(checkpointNumber);
  }

  void markStoredUpTo(long checkpointNumber) {
    while (!unstored.isEmpty() && unstored.firstKey() <= checkpointNumber) {
      unstored.pollFirstEntry().getValue().values().forEach(this::addStoredPosition);
    }
  }

  /** Returns a lower bound of the due times that a new scan can read, or {@link #NEVER}. */
  long getScanTime() {
    return scanInFlight ? NEVER : unread.isEmpty() ? earliestDueTime : 0;
  }

  boolean isIdle() {
    return !scanInFlight && getScanTime() == NEVER && unstored.isEmpty();
  }

  /** Returns the rest of the pass, or else the positions up to {@code horizon}, in slot order. */
  List<SlotPosition> beginScan(long horizon) {
    scanInFlight = true;
    if (unread.isEmpty()) {
      var positions = storedBySlot.values().stream().filter(start -> start.dueTime() <= horizon);
      unread = positions.sorted(Comparator.comparingInt(SlotPosition::slot)).toList();
      unread.forEach(position -> storedBySlot.remove(position.slot()));
      earliestDueTime =
          storedBySlot.values().stream().mapToLong(SlotPosition::dueTime).min().orElse(NEVER);
    }
    return unread;
  }

  void endScan(DueIndexScan.Result result) {
    scanInFlight = false;
    unread = result.unread;
    result.laterPositions.forEach(this::addStoredPosition);
  }
}
