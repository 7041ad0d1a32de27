package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.storage.archive.GarbageScan.ScannedFile;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the files in which a {@link GarbageScan} finds garbage, a few rows at a time. It takes
 * the earliest first, so no crash can leave a row whose tombstone is gone.
 */
final class ArchiveScrub {
  /** The copy of {@code source}, without the slots and rows that are gone when it begins. */
  record Copy(ArchiveFileWriter writer, LiveFile source, Horizons horizons) {
    boolean keepsRow(byte[] key, byte[] value) {
      int slot = ArchiveKeys.getSlot(key);
      return source.hasSlot(slot) && ArchiveRows.getTime(value) > horizons.getTime(slot);
    }
  }

  private final ArchiveVersion version;
  private final ArrayDeque<ScannedFile> remainingFiles;
  private final Function<ArchiveFile, @Nullable Copy> beginCopy;
  private final BiConsumer<ArchiveFile, @Nullable ArchiveFile> replaceFile;
  private GarbageScan scan;
  private @Nullable Copy copy;
  private boolean isStopped;

  /** Unlike {@link GarbageScan#isDone}, it is right after a read has interrupted the scan. */
  private boolean isScanning;

  private @Nullable FileCursor cursor;
  private int rowNumber;

  /**
   * Prepares the scrub of {@code version}, which has no staged row and no incomplete import.
   *
   * @param beginCopy begins the copy of a file, or returns null while the disk lacks the space
   * @param replaceFile takes a file and its copy, which is null if no row remains
   */
  ArchiveScrub(
      ArchiveVersion version,
      Function<ArchiveFile, @Nullable Copy> beginCopy,
      BiConsumer<ArchiveFile, @Nullable ArchiveFile> replaceFile) {
    this.version = version;
    this.beginCopy = beginCopy;
    this.replaceFile = replaceFile;
    scan = new GarbageScan(version);
    isScanning = !scan.isDone();
    remainingFiles = new ArrayDeque<>(scan.files);
  }

  boolean isDone() {
    return remainingFiles.isEmpty();
  }

  /** Returns whether {@code file} must not be merged. */
  boolean needsFile(ArchiveFile file) {
    return remainingFiles.stream().anyMatch(scanned -> scanned.live.file.equals(file));
  }

  /** Returns whether the scrub is reading all its files side by side. */
  boolean isScanning() {
    return !isStopped && isScanning;
  }

  /** Leaves out {@code files}, which are dropped whole. The scrub must not be scanning them. */
  void forgetFiles(List<ArchiveFile> files) {
    if (copy != null && files.contains(copy.source().file)) {
      abandonCopy();
    }
    remainingFiles.removeIf(scanned -> files.contains(scanned.live.file));
  }

  /** Ends the work after damage. The scrub is then done only once all its files have expired. */
  void stop() {
    isStopped = true;
    abandonCopy();
  }

  /** Makes the scan, or else the current copy, begin again, since a read of it has failed. */
  void restartStage() {
    abandonCopy();
    if (isScanning) {
      scan = new GarbageScan(version);
      remainingFiles.clear();
      remainingFiles.addAll(scan.files);
    }
  }

  private void abandonCopy() {
    if (copy != null) {
      copy.writer().deleteFile();
      copy = null;
    }
  }

  /** Scans or copies about {@code maxBytes}. */
  void continueScrub(long maxBytes) {
    if (isStopped) {
      return;
    }
    if (isScanning) {
      scan.scanRows(maxBytes);
      isScanning = !scan.isDone();
      return;
    }
    remainingFiles.removeIf(scanned -> scanned.garbageRows.isEmpty());
    if (!isDone()) {
      copyRows(remainingFiles.getFirst(), maxBytes);
    }
  }

  private void copyRows(ScannedFile scanned, long maxBytes) {
    ArchiveFile file = scanned.live.file;
    if (copy == null) {
      copy = beginCopy.apply(file);
      if (copy == null) {
        return;
      }
      cursor = GarbageScan.createRawCursor(file, 1);
      cursor.seek(new byte[1]);
      rowNumber = 0;
    }
    FileCursor rows = requireNonNull(cursor);
    for (long readBytes = 0; rows.getKey() != null && readBytes < maxBytes; rows.next()) {
      byte[] key = requireNonNull(rows.getKey());
      byte[] value = rows.getValue();
      if (!scanned.garbageRows.get(rowNumber++) && copy.keepsRow(key, value)) {
        copy.writer().addRow(key, value);
      }
      readBytes += key.length + value.length;
    }
    if (rows.getKey() == null) {
      ArchiveFile copied = copy.writer().finishFile();
      copy = null;
      remainingFiles.removeFirst();
      replaceFile.accept(file, copied);
    }
  }

  void closeFile() {
    if (copy != null) {
      copy.writer().closeFile();
    }
  }
}
