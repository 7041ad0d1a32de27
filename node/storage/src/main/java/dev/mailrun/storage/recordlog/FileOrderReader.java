package dev.mailrun.storage.recordlog;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/**
 * Reads records for a backup or a refill in the order of their files and offsets, so that adjacent
 * ones share a disk read. The pages that it loads do not stay in the page cache.
 */
final class FileOrderReader {
  private final SegmentFiles files;
  private final NavigableMap<Integer, LongStream.Builder> locationsBySegmentId = new TreeMap<>();
  private int segmentId;
  private long[] locations = {};
  private int nextIndex;

  FileOrderReader(SegmentFiles files) {
    this.files = files;
  }

  void addEntry(RecordEntry entry) {
    locationsBySegmentId
        .computeIfAbsent(entry.segmentId(), _ -> LongStream.builder())
        .add(entry.location());
  }

  boolean hasRecords() {
    return nextIndex < locations.length || !locationsBySegmentId.isEmpty();
  }

  /** Passes the records of one disk read to {@code consumer}. Requires {@link #hasRecords}. */
  void readRecords(BiConsumer<RecordEntry, byte[]> consumer) {
    if (nextIndex == locations.length) {
      Map.Entry<Integer, LongStream.Builder> segment = locationsBySegmentId.pollFirstEntry();
      segmentId = segment.getKey();
      locations = segment.getValue().build().sorted().toArray();
      nextIndex = 0;
    }
    nextIndex = files.getFile(segmentId).copyRecords(locations, nextIndex, consumer);
  }
}
