package dev.mailrun.storage.recordlog;

import java.util.Objects;

/**
 * The limits of a {@link RecordLogStore}. Records beyond them go to the ordered store.
 *
 * @param segmentBytes the size at which a segment is sealed
 * @param maxSegmentCount limits the file descriptors, of which a segment takes two
 * @param maxIndexBytes the memory of the index and the {@link RecordCache}, outside the heap
 * @param minItemBytes the size from which a value of OVERFLOW or PAYLOADS is worth an index entry
 */
public record RecordLogSettings(
    int segmentBytes, int maxSegmentCount, long maxIndexBytes, int minItemBytes) {

  public RecordLogSettings {
    Objects.checkIndex(segmentBytes, RecordEntry.MAX_OFFSET);
  }

  /** Returns the part of the index's memory that is left by buckets and unused capacity. */
  long getMaxEntryBytes() {
    return maxIndexBytes / 10 * 7;
  }

  /** The inverse of {@link #getMaxEntryBytes}. */
  static long estimateIndexBytes(long entryBytes) {
    return entryBytes / 7 * 10;
  }
}
