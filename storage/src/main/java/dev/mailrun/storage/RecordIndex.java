package dev.mailrun.storage;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The location of each current record of the log, and snapshots of that. Thread-safe. */
final class RecordIndex implements AutoCloseable {
  /** In an undo map: the snapshot has no such record. */
  private static final RecordLocation ABSENT = new RecordLocation(0, 0, -1);

  private final LocationMap locations = new LocationMap();
  private final long[] bytesBySlot = new long[Slots.COUNT];
  private final List<Snapshot> snapshots = new ArrayList<>();
  private long liveBytes;
  private int recordCount;

  @Nullable RecordLocation findLocation(Fingerprint fingerprint) {
    return locations.get(fingerprint);
  }

  /** Must be called for the entries in the order of the log. */
  synchronized void applyEntry(RecordEntry entry) {
    Fingerprint fingerprint = entry.fingerprint();
    switch (entry.kind()) {
      case RecordEntry.PUT -> setLocation(fingerprint, entry.location());
      case RecordEntry.DELETE -> setLocation(fingerprint, null);
      case RecordEntry.DELETE_SLOT ->
          locations.copyEntries(fingerprint.slot()).forEach((key, _) -> setLocation(key, null));
      default -> throw new CorruptionException("the record log has the invalid " + entry);
    }
  }

  synchronized long getLiveBytes() {
    return liveBytes;
  }

  synchronized long getLiveBytes(SlotRange slots) {
    long sizeBytes = 0;
    for (int slot = slots.firstSlot(); slot < Math.min(slots.endSlot(), Slots.COUNT); slot++) {
      sizeBytes += bytesBySlot[slot];
    }
    return sizeBytes;
  }

  synchronized int getRecordCount() {
    return recordCount;
  }

  int getRecordCount(int slot) {
    return locations.getEntryCount(slot);
  }

  synchronized Snapshot openSnapshot() {
    var snapshot = new Snapshot();
    snapshots.add(snapshot);
    return snapshot;
  }

  @Override
  public synchronized void close() {
    List.copyOf(snapshots).forEach(Snapshot::close);
    locations.close();
  }

  private void setLocation(Fingerprint fingerprint, @Nullable RecordLocation location) {
    RecordLocation previous =
        location == null ? locations.remove(fingerprint) : locations.put(fingerprint, location);
    int addedBytes =
        (location == null ? 0 : location.sizeBytes())
            - (previous == null ? 0 : previous.sizeBytes());
    bytesBySlot[fingerprint.slot()] += addedBytes;
    liveBytes += addedBytes;
    recordCount += (location == null ? 0 : 1) - (previous == null ? 0 : 1);
    for (Snapshot snapshot : snapshots) {
      snapshot.recordChange(
          fingerprint, previous == null ? ABSENT : previous, location == null ? ABSENT : location);
    }
  }

  /** The index at one time: the current one, overlaid with the old value of each changed entry. */
  final class Snapshot implements AutoCloseable {
    /** Null until the first change, which most snapshots never see. */
    private @Nullable LocationMap undoMap;

    private boolean closed;

    @Nullable RecordLocation findLocation(Fingerprint fingerprint) {
      synchronized (RecordIndex.this) {
        checkOpen();
        RecordLocation original = undoMap == null ? null : undoMap.get(fingerprint);
        if (original == null) {
          return locations.get(fingerprint);
        }
        return original.equals(ABSENT) ? null : original;
      }
    }

    /** Returns the first slot from {@code firstSlot} that may have records, or {@code endSlot}. */
    int findUsedSlot(int firstSlot, int endSlot) {
      synchronized (RecordIndex.this) {
        checkOpen();
        for (int slot = firstSlot; slot < endSlot; slot++) {
          if (bytesBySlot[slot] > 0 || (undoMap != null && undoMap.getEntryCount(slot) > 0)) {
            return slot;
          }
        }
        return endSlot;
      }
    }

    List<RecordLocation> listLocations(int slot) {
      Map<Fingerprint, RecordLocation> entries;
      synchronized (RecordIndex.this) {
        checkOpen();
        entries = locations.copyEntries(slot);
        if (undoMap != null) {
          entries.putAll(undoMap.copyEntries(slot));
        }
      }
      return entries.values().stream().filter(location -> !location.equals(ABSENT)).toList();
    }

    @Override
    public void close() {
      synchronized (RecordIndex.this) {
        closed = true;
        if (snapshots.remove(this) && undoMap != null) {
          undoMap.close();
        }
      }
    }

    private void recordChange(
        Fingerprint fingerprint, RecordLocation previous, RecordLocation current) {
      if (undoMap == null) {
        undoMap = new LocationMap();
      }
      RecordLocation original = undoMap.get(fingerprint);
      if (original == null) {
        undoMap.put(fingerprint, previous);
      } else if (original.equals(current)) {
        // Records that are created and deleted during a snapshot must not accumulate.
        undoMap.remove(fingerprint);
      }
    }

    private void checkOpen() {
      if (closed) {
        throw new IllegalStateException("the snapshot is closed");
      }
    }
  }
}
