package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.storage.archive.GarbageScan.ScannedFile;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the files in which a {@link GarbageScan} finds garbage, a few rows at a time. It takes
 * the earliest first, so no crash can leave a row whose tombstone is gone.
 */
final class ArchiveScrub {
  private final GarbageScan scan;
  private final ArrayDeque<ScannedFile> remainingFiles;
  private final Function<ArchiveFile, @Nullable ArchiveFileWriter> createWriter;
  private final BiConsumer<ArchiveFile, @Nullable ArchiveFile> replaceFile;
  private @Nullable ArchiveFileWriter writer;
  private @Nullable FileCursor cursor;
  private int rowNumber;

  /**
   * Prepares the scrub of {@code version}, which has no staged row and no incomplete import.
   *
   * @param createWriter begins the copy of a file, or returns null while the disk lacks the space
   * @param replaceFile takes a file and its copy, which is null if no row remains
   */
  ArchiveScrub(
      ArchiveVersion version,
      Function<ArchiveFile, @Nullable ArchiveFileWriter> createWriter,
      BiConsumer<ArchiveFile, @Nullable ArchiveFile> replaceFile) {
    this.createWriter = createWriter;
    this.replaceFile = replaceFile;
    scan = new GarbageScan(version);
    remainingFiles = new ArrayDeque<>(scan.files);
  }

  boolean isDone() {
    return remainingFiles.isEmpty();
  }

  /** Returns whether {@code file} must neither be merged nor dropped. */
  boolean needsFile(ArchiveFile file) {
    return remainingFiles.stream().anyMatch(scanned -> scanned.live.file.equals(file));
  }

  /** Scans or copies about {@code maxBytes}. */
  void continueScrub(long maxBytes) {
    if (!scan.isDone()) {
      scan.scanRows(maxBytes);
      return;
    }
    remainingFiles.removeIf(scanned -> scanned.garbageRows.isEmpty());
    if (!isDone()) {
      copyRows(remainingFiles.getFirst(), maxBytes);
    }
  }

  private void copyRows(ScannedFile scanned, long maxBytes) {
    ArchiveFile file = scanned.live.file;
    if (writer == null) {
      writer = createWriter.apply(file);
      if (writer == null) {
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
      if (!scanned.garbageRows.get(rowNumber++)) {
        writer.addRow(key, value);
      }
      readBytes += key.length + value.length;
    }
    if (rows.getKey() == null) {
      ArchiveFile copy = writer.finishFile();
      writer = null;
      remainingFiles.removeFirst();
      replaceFile.accept(file, copy);
    }
  }

  void closeFile() {
    if (writer != null) {
      writer.closeFile();
    }
  }
}
