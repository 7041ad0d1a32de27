package dev.mailrun.storage.archive;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one {@link FileKind} after some write. It is immutable.
 *
 * @param staged the rows that no file has
 * @param sealing earlier such rows, whose file is being written
 * @param files from the earliest to the latest
 */
record FileSet(StagedRows staged, StagedRows sealing, List<LiveFile> files, Horizons horizons) {

  static FileSet createForFiles(List<LiveFile> files, Horizons horizons) {
    return new FileSet(StagedRows.EMPTY, StagedRows.EMPTY, files, horizons);
  }

  FileSet withStaged(StagedRows newStaged, StagedRows newSealing) {
    return new FileSet(newStaged, newSealing, files, horizons);
  }

  FileSet withFiles(List<LiveFile> newFiles) {
    return new FileSet(staged, sealing, List.copyOf(newFiles), horizons);
  }

  FileSet withHorizons(Horizons newHorizons) {
    return new FileSet(staged, sealing, files, newHorizons);
  }

  /** Implements {@link StateStore#get} or, without {@code mayBlock}, {@code getIfCached}. */
  byte @Nullable [] readValue(Table table, byte[] key, boolean mayBlock) {
    byte[] storedKey = StoreKeys.encodeKey(table, key);
    int slot = StoreKeys.decodeSlot(key);
    byte[] value = staged.findValue(storedKey);
    value = value == null ? sealing.findValue(storedKey) : value;
    int lookupLength = ArchiveRows.getLookupLength(table, key);
    long hash = KeyFilter.computeHash(storedKey, 1 + lookupLength);
    for (int index = files.size() - 1; index >= 0 && value == null; index--) {
      LiveFile live = files.get(index);
      if (live.hasSlot(slot) && (lookupLength == 0 || live.file.filter.mayContain(hash))) {
        if (!mayBlock) {
          return StateStore.UNCACHED;
        }
        value = live.file.findValue(storedKey);
      }
    }
    return value == null
            || ArchiveRows.isTombstone(value)
            || ArchiveRows.getTime(value) <= horizons.getTime(slot)
        ? null
        : Compressor.decompressValue(value);
  }

  MergingCursor openCursor(byte[] storedEndKey, boolean keepsTombstones) {
    List<RowSource> sources = new ArrayList<>();
    sources.add(staged.openCursor());
    sources.add(sealing.openCursor());
    files
        .reversed()
        .forEach(live -> sources.add(new FileCursor(live, horizons, storedEndKey, files.size())));
    return new MergingCursor(sources, horizons, storedEndKey, keepsTombstones);
  }

  /** Returns a lower bound of the next slot with a row of {@code table}, without a read. */
  int skipEmptySlots(Table table, int firstSlot) {
    int slot = Slots.COUNT;
    for (RowSource rows : List.of(staged.openCursor(), sealing.openCursor())) {
      rows.seek(StoreKeys.encodeSlotStart(table, firstSlot));
      byte[] key = rows.getKey();
      if (key != null && key[0] == table.getFormatId()) {
        slot = Math.min(slot, ArchiveKeys.getSlot(key));
      }
    }
    for (int index = files.size() - 1; index >= 0 && slot > firstSlot; index--) {
      int liveSlot = files.get(index).findLiveSlot(firstSlot, slot, horizons);
      slot = liveSlot < 0 ? slot : liveSlot;
    }
    return slot;
  }

  long sumFileBytes() {
    return files.stream().mapToLong(live -> live.file.sizeBytes).sum();
  }
}
