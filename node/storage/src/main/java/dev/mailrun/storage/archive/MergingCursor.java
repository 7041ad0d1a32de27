package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.ArchiveRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Yields the latest row of each key in several sources, unless that has expired. */
final class MergingCursor {
  private final List<RowSource> sources;
  private final Horizons horizons;
  private final byte[] endKey;
  private final boolean keepsTombstones;
  private List<RowSource> activeSources = List.of();
  private byte @Nullable [] key;
  private byte[] value = {};

  /** {@code sources} are in the order from the latest to the earliest. */
  MergingCursor(
      List<RowSource> sources, Horizons horizons, byte[] endKey, boolean keepsTombstones) {
    this.sources = sources;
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
    return seekInSources(storedKey, candidates);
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
    return value;
  }

  long getBlockReadCount() {
    long readCount = 0;
    for (RowSource source : sources) {
      readCount += source.getBlockReadCount();
    }
    return readCount;
  }

  private boolean seekInSources(byte[] storedKey, List<RowSource> candidates) {
    activeSources = candidates;
    candidates.forEach(source -> source.seek(storedKey));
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
      value = latest.getValue();
      if (ArchiveRows.getTime(value) > horizons.getTime(ArchiveKeys.getSlot(leastKey))
          && (keepsTombstones || !ArchiveRows.isTombstone(value))) {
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
