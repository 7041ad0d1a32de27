package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.ArchiveRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Reads the files of one version side by side, a few rows at a time, and marks each row that no
 * read can return: replaced and expired ones, those of deleted slots, and tombstones.
 */
final class GarbageScan {
  /** One file, and a bit for each of its rows that is garbage. */
  static final class ScannedFile {
    final LiveFile live;
    final BitSet garbageRows = new BitSet();
    private final int index;
    private final FileCursor cursor;
    private int rowNumber;

    private ScannedFile(LiveFile live, int index, int fileCount) {
      this.live = live;
      this.index = index;
      cursor = createRawCursor(live.file, fileCount);
    }

    private byte[] getKey() {
      return requireNonNull(cursor.getKey());
    }
  }

  /** The files of each kind are in the order from the earliest to the latest. */
  final List<ScannedFile> files = new ArrayList<>();

  private final ArchiveVersion version;
  private final PriorityQueue<ScannedFile> queue =
      new PriorityQueue<>(
          Comparator.<ScannedFile, byte[]>comparing(ScannedFile::getKey, Arrays::compareUnsigned)
              .thenComparingInt(file -> -file.index));
  private int openedCount;

  /** The last key for which a file had a row in a slot that it still has. */
  private byte[] lastKey = {};

  GarbageScan(ArchiveVersion version) {
    this.version = version;
    List<LiveFile> liveFiles = version.streamFiles().toList();
    liveFiles.forEach(live -> files.add(new ScannedFile(live, files.size(), liveFiles.size())));
  }

  /** Returns a cursor that skips no row of {@code file}. */
  static FileCursor createRawCursor(ArchiveFile file, int cursorCount) {
    return new FileCursor(
        new LiveFile(file, 0, new BitSet()), Horizons.NONE, ArchiveKeys.END, cursorCount);
  }

  boolean isDone() {
    return openedCount == files.size() && queue.isEmpty();
  }

  void scanRows(long maxBytes) {
    for (; openedCount < files.size(); openedCount++) {
      files.get(openedCount).cursor.seek(new byte[1]);
      enqueueFile(files.get(openedCount));
    }
    for (long scannedBytes = 0; scannedBytes < maxBytes && !queue.isEmpty(); ) {
      ScannedFile file = queue.remove();
      byte[] key = file.getKey();
      byte[] value = file.cursor.getValue();
      int slot = ArchiveKeys.getSlot(key);
      boolean isLatest = file.live.hasSlot(slot) && !Arrays.equals(key, lastKey);
      lastKey = isLatest ? key : lastKey;
      if (!isLatest
          || ArchiveRows.isTombstone(value)
          || ArchiveRows.getTime(value)
              <= version.getSet(file.live.file.kind).horizons().getTime(slot)) {
        file.garbageRows.set(file.rowNumber);
      }
      scannedBytes += key.length + value.length;
      file.rowNumber = Math.incrementExact(file.rowNumber);
      file.cursor.next();
      enqueueFile(file);
    }
  }

  private void enqueueFile(ScannedFile file) {
    if (file.cursor.getKey() != null) {
      queue.add(file);
    }
  }
}
