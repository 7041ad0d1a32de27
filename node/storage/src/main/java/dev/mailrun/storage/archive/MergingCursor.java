package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Yields the latest row of each key in several sources, unless that has expired. */
final class MergingCursor {
  private final RowSource[] sources;
  private final Horizons horizons;
  private final byte[] endKey;
  private final boolean keepsTombstones;
  private RowSource[] activeSources = {};
  private byte @Nullable [] key;
  private Block block = new Block(new byte[0]);
  private int row;

  /** {@code sources} are in the order from the latest to the earliest. */
  MergingCursor(
      List<RowSource> sources, Horizons horizons, byte[] endKey, boolean keepsTombstones) {
    this.sources = sources.toArray(RowSource[]::new);
    this.horizons = horizons;
    this.endKey = endKey;
    this.keepsTombstones = keepsTombstones;
  }

  boolean seek(byte[] storedKey) {
    return seekInSources(storedKey, sources);
  }

  /** Until the next seek, only the rows whose prefix has {@code hash} are valid. */
  boolean seekFiltered(byte[] storedKey, long hash) {
    int slot = ArchiveKeys.getSlot(storedKey);
    List<RowSource> candidates = new ArrayList<>();
    for (RowSource source : sources) {
      if (source.mayContain(slot, hash)) {
        candidates.add(source);
      }
    }
    return seekInSources(storedKey, candidates.toArray(RowSource[]::new));
  }

  boolean next() {
    skipKey(getKey());
    return findVisibleRow();
  }

  byte[] getKey() {
    return requireNonNull(key, "the cursor is not positioned on a key");
  }

  /** Returns the stored form. */
  byte[] getValue() {
    return block.getValue(row);
  }

  /** Adds the current row to {@code writer}, and returns its size. */
  int copyRowTo(ArchiveFileWriter writer) {
    writer.addRow(getKey(), block, row);
    return getKey().length + block.getValueLength(row);
  }

  long getBlockReadCount() {
    long readCount = 0;
    for (RowSource source : sources) {
      readCount += source.getBlockReadCount();
    }
    return readCount;
  }

  private boolean seekInSources(byte[] storedKey, RowSource[] candidates) {
    activeSources = candidates;
    for (RowSource source : candidates) {
      source.seek(storedKey);
    }
    return findVisibleRow();
  }

  private boolean findVisibleRow() {
    while (true) {
      RowSource latest = null;
      byte[] leastKey = endKey;
      for (RowSource source : activeSources) {
        byte[] sourceKey = source.getKey();
        if (sourceKey != null && Arrays.compareUnsigned(sourceKey, leastKey) < 0) {
          latest = source;
          leastKey = sourceKey;
        }
      }
      if (latest == null) {
        key = null;
        return false;
      }
      block = latest.readBlock();
      row = latest.getRow();
      if (block.getValueTime(row) > horizons.getTime(ArchiveKeys.getSlot(leastKey))
          && (keepsTombstones || !block.hasTombstone(row))) {
        key = leastKey;
        return true;
      }
      skipKey(leastKey);
    }
  }

  private void skipKey(byte[] storedKey) {
    for (RowSource source : activeSources) {
      if (Arrays.equals(source.getKey(), storedKey)) {
        source.next();
      }
    }
  }
}
