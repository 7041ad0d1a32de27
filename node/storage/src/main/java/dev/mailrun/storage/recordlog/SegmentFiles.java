package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;

import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.regex.Pattern;

/**
 * The files of the record log, by segment ID. Thread-safe.
 *
 * <p>A new segment overwrites the file of a released one if it can. A sync then changes no file
 * system metadata, and does not wait for the file system's journal.
 */
final class SegmentFiles implements AutoCloseable {
  private static final String DIRECTORY = RecordLogStore.DIRECTORY;
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,10})\\.segment");

  private final Disk disk;
  private final long salt;
  private final Map<Integer, SegmentFile> filesBySegmentId = new ConcurrentHashMap<>();
  private final Deque<SegmentFile> spareFiles = new ConcurrentLinkedDeque<>();

  /** The files below this number may hold erased bytes, also beyond their segment's extent. */
  private int minReusedFileNumber;

  SegmentFiles(Disk disk, long salt) {
    this.disk = disk;
    this.salt = salt;
    disk.createDirectory(DIRECTORY);
  }

  SegmentFile openFile(int segmentId, int fileNumber) {
    if (!disk.exists(getPath(fileNumber))) {
      throw new CorruptionException(disk + "/" + getPath(fileNumber) + " is missing");
    }
    return addFile(segmentId, fileNumber, disk.open(getPath(fileNumber)));
  }

  /** A new file is numbered after its first segment, so no older file has that number. */
  SegmentFile createFile(int segmentId) {
    SegmentFile spare = spareFiles.pollLast();
    if (spare != null) {
      return addFile(segmentId, spare.fileNumber, spare.handle);
    }
    SegmentFile file = addFile(segmentId, segmentId, disk.open(getPath(segmentId)));
    disk.syncDirectory(DIRECTORY);
    return file;
  }

  /** Deletes the files that are not open. */
  void deleteUnusedFiles() {
    Set<String> usedPaths = new HashSet<>();
    filesBySegmentId.values().forEach(file -> usedPaths.add(getPath(file.fileNumber)));
    for (String name : disk.list(DIRECTORY)) {
      if (FILE_NAME.matcher(name).matches() && !usedPaths.contains(DIRECTORY + "/" + name)) {
        disk.delete(DIRECTORY + "/" + name);
      }
    }
  }

  SegmentFile getFile(int segmentId) {
    SegmentFile file = filesBySegmentId.get(segmentId);
    if (file == null) {
      throw new IllegalStateException("segment " + segmentId + " is closed");
    }
    return file;
  }

  byte[] readValue(RecordEntry entry) {
    return getFile(entry.segmentId()).readValue(entry.location());
  }

  /** Makes a spare of a file that no reader and no recoverable state refers to. */
  synchronized void releaseFile(int segmentId) {
    SegmentFile file = requireNonNull(filesBySegmentId.remove(segmentId));
    if (file.fileNumber < minReusedFileNumber) {
      deleteFile(file);
    } else {
      spareFiles.add(file);
    }
  }

  /**
   * Deletes the spare files, and the others when they are released. No file may be created
   * meanwhile.
   */
  synchronized void retireFiles(int nextSegmentId) {
    minReusedFileNumber = nextSegmentId;
    trimSpareFiles(0);
  }

  synchronized boolean hasRetiredFiles() {
    return filesBySegmentId.values().stream()
        .anyMatch(file -> file.fileNumber < minReusedFileNumber);
  }

  private void deleteFile(SegmentFile file) {
    file.handle.close();
    disk.delete(getPath(file.fileNumber));
  }

  /** Removes the file of a segment from the page cache, unless it has been released. */
  void evictPages(int segmentId) {
    SegmentFile file = filesBySegmentId.get(segmentId);
    if (file != null) {
      file.handle.evictPages(0, Integer.MAX_VALUE);
    }
  }

  boolean hasSpareFiles() {
    return !spareFiles.isEmpty();
  }

  void trimSpareFiles(long keptCount) {
    for (long excessCount = spareFiles.size() - keptCount; excessCount > 0; excessCount--) {
      SegmentFile spare = spareFiles.pollFirst();
      if (spare != null) {
        deleteFile(spare);
      }
    }
  }

  long getFreeBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public void close() {
    spareFiles.addAll(filesBySegmentId.values());
    filesBySegmentId.clear();
    spareFiles.forEach(spare -> spare.handle.close());
    spareFiles.clear();
  }

  private SegmentFile addFile(int segmentId, int fileNumber, Disk.OpenFile openFile) {
    int checksumMask = new SplittableRandom(salt + segmentId).nextInt();
    var file =
        new SegmentFile(fileNumber, openFile, disk + "/" + getPath(fileNumber), checksumMask);
    filesBySegmentId.put(segmentId, file);
    return file;
  }

  private static String getPath(int fileNumber) {
    return DIRECTORY + "/" + fileNumber + ".segment";
  }
}
