package dev.mailrun.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the current records of the oldest segment, so that they can be rewritten and the segment
 * dropped. It never selects another segment, whose deletions would have to be kept for older puts.
 * One thread uses it at a time.
 */
final class RecordCleaner {
  private static final int MAX_READ_BYTES = 256 << 10;

  /** Scanning an entry of a summary costs about as much as copying this many bytes. */
  private static final int ENTRY_COST_BYTES = 32;

  private final RecordSegments segments;
  private final RecordIndex index;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private RecordSegments.@Nullable Summary summary;
  private int firstSegment;
  private long cleanedBytes;

  RecordCleaner(RecordSegments segments, RecordIndex index, int firstSegment) {
    this.segments = segments;
    this.index = index;
    this.firstSegment = firstSegment;
  }

  /** Returns the oldest segment that is not completely cleaned. */
  int getFirstSegment() {
    return firstSegment;
  }

  /** Returns the size of all entries that were cleaned, current or not. */
  long getCleanedBytes() {
    return cleanedBytes;
  }

  /**
   * Passes the bodies of the current records among about the next {@code maxBytes} to {@code
   * rewriter}, and returns the cost in bytes. The index must have all entries of the first segment.
   */
  long cleanRange(long maxBytes, BiConsumer<Fingerprint, ByteBuffer> rewriter) {
    RecordSegments.Summary entries = summary == null ? segments.readSummary(firstSegment) : summary;
    long endOffset = entries.getOffset() + Math.min(maxBytes, MAX_READ_BYTES);
    List<RecordEntry> liveEntries = new ArrayList<>();
    long costBytes = 0;
    while (entries.hasNext() && entries.getOffset() < endOffset) {
      RecordEntry entry = entries.readEntry();
      cleanedBytes += entry.location().sizeBytes();
      costBytes += ENTRY_COST_BYTES;
      if (entry.kind() == RecordEntry.PUT
          && entry.location().equals(index.findLocation(entry.fingerprint()))) {
        liveEntries.add(entry);
        costBytes += entry.location().sizeBytes();
      }
    }
    if (!liveEntries.isEmpty()) {
      rewriteEntries(liveEntries, rewriter);
    }
    summary = entries.hasNext() ? entries : null;
    firstSegment += entries.hasNext() ? 0 : 1;
    return costBytes;
  }

  private void rewriteEntries(
      List<RecordEntry> entries, BiConsumer<Fingerprint, ByteBuffer> rewriter) {
    int startOffset = entries.getFirst().location().offset();
    int sizeBytes = entries.getLast().getEndOffset() - startOffset;
    if (sizeBytes > buffer.capacity()) {
      buffer = ByteBuffer.allocate(sizeBytes);
    }
    segments.readBytes(firstSegment, startOffset, buffer.clear().limit(sizeBytes));
    for (RecordEntry entry : entries) {
      RecordLocation location = entry.location();
      ByteBuffer bytes = buffer.slice(location.offset() - startOffset, location.sizeBytes());
      rewriter.accept(entry.fingerprint(), segments.verifyEntry(location, bytes));
    }
  }
}
