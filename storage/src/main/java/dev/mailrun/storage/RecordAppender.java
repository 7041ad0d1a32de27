package dev.mailrun.storage;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Recovers the record log, and appends to its tail. One thread uses it at a time. */
final class RecordAppender {
  private static final int MAX_BUFFER_BYTES = 1 << 20;

  private final RecordSegments segments;
  private final int segmentBytes;
  private final long salt;
  private final ByteBuffer buffer;
  private final ByteArrayOutputStream tailHeaders = new ByteArrayOutputStream();
  private List<RecordEntry> unsyncedEntries = new ArrayList<>();
  private int tailSegment;

  /** Includes the bytes in {@link #buffer}. */
  private int tailBytes;

  private int tailChecksum;
  private long totalBytes;

  RecordAppender(RecordSegments segments, int segmentBytes, long salt) {
    this.segments = segments;
    this.segmentBytes = segmentBytes;
    this.salt = salt;
    this.buffer = ByteBuffer.allocate(Math.min(segmentBytes, MAX_BUFFER_BYTES));
  }

  /** Opens the segments of {@code state}, and passes their entries to {@code consumer} in order. */
  void recoverEntries(RecordLogState state, Consumer<RecordEntry> consumer) {
    for (int segment = state.firstSegment(); segment < state.tailSegment(); segment++) {
      segments.openSegment(segment);
      RecordSegments.Summary summary = segments.readSummary(segment);
      while (summary.hasNext()) {
        consumer.accept(summary.readEntry());
      }
      if (segments.getFile(segment).getSize() < summary.getOffset()) {
        throw segments.createCorruptionError(segment, summary.getOffset());
      }
      totalBytes += summary.getOffset();
    }
    tailSegment = state.tailSegment();
    segments.openSegment(tailSegment);
    ByteBuffer tail = segments.readBytes(tailSegment, 0, ByteBuffer.allocate(state.tailBytes()));
    while (tailBytes < state.tailBytes()) {
      consumer.accept(recoverTailEntry(tail.slice(tailBytes, state.tailBytes() - tailBytes)));
    }
    if (tailChecksum != state.tailChecksum()) {
      throw segments.createCorruptionError(tailSegment, tailBytes);
    }
  }

  private RecordEntry recoverTailEntry(ByteBuffer bytes) {
    int sizeBytes = bytes.limit() < RecordEntry.BODY_OFFSET ? 0 : bytes.getInt(Checksums.BYTES);
    if (sizeBytes < RecordEntry.BODY_OFFSET || sizeBytes > bytes.limit()) {
      throw segments.createCorruptionError(tailSegment, tailBytes);
    }
    RecordEntry entry =
        RecordEntry.readHeader(bytes.position(Checksums.BYTES), tailSegment, tailBytes);
    advanceTail(entry, segments.verifyEntry(entry.location(), bytes));
    return entry;
  }

  void appendDeletion(byte kind, Fingerprint fingerprint) {
    appendEntry(kind, fingerprint, ByteBuffer.allocate(0));
  }

  void appendPut(Fingerprint fingerprint, ByteBuffer body) {
    appendEntry(RecordEntry.PUT, fingerprint, body);
  }

  /** Makes the entries since the last call durable, and returns them. */
  List<RecordEntry> syncEntries() {
    List<RecordEntry> entries = unsyncedEntries;
    if (!entries.isEmpty()) {
      syncTail();
    }
    unsyncedEntries = new ArrayList<>();
    return entries;
  }

  RecordLogState getState(int firstSegment) {
    return new RecordLogState(salt, firstSegment, tailSegment, tailBytes, tailChecksum, null);
  }

  /** Returns the size of all entries that were recovered or appended. */
  long getTotalBytes() {
    return totalBytes;
  }

  void sealTail() {
    syncTail();
    segments.writeSummary(tailSegment, tailHeaders.toByteArray());
    tailSegment = Math.incrementExact(tailSegment);
    segments.createSegment(tailSegment);
    tailHeaders.reset();
    tailBytes = 0;
    tailChecksum = 0;
  }

  private void appendEntry(byte kind, Fingerprint fingerprint, ByteBuffer body) {
    if (tailBytes >= segmentBytes) {
      sealTail();
    }
    int sizeBytes = RecordEntry.BODY_OFFSET + body.remaining();
    if (sizeBytes > buffer.remaining()) {
      writeBuffer();
    }
    boolean isBuffered = sizeBytes <= buffer.remaining();
    ByteBuffer bytes =
        isBuffered ? buffer.slice(buffer.position(), sizeBytes) : ByteBuffer.allocate(sizeBytes);
    var location = new RecordLocation(tailSegment, tailBytes, sizeBytes);
    var entry = new RecordEntry(kind, fingerprint, location);
    entry.writeHeader(bytes.position(Checksums.BYTES));
    bytes.put(body).putInt(0, segments.computeChecksum(location, bytes));
    if (isBuffered) {
      buffer.position(buffer.position() + sizeBytes);
    } else {
      segments.getFile(tailSegment).write(tailBytes, bytes.flip());
    }
    advanceTail(entry, bytes);
    unsyncedEntries.add(entry);
  }

  @SuppressWarnings("ByteBufferBackingArray")
  private void advanceTail(RecordEntry entry, ByteBuffer bytes) {
    tailHeaders.write(
        bytes.array(), bytes.arrayOffset() + Checksums.BYTES, RecordEntry.HEADER_BYTES);
    tailChecksum = 31 * tailChecksum + bytes.getInt(0);
    tailBytes = entry.getEndOffset();
    totalBytes += entry.location().sizeBytes();
  }

  private void syncTail() {
    writeBuffer();
    segments.getFile(tailSegment).sync();
  }

  private void writeBuffer() {
    if (buffer.position() > 0) {
      int offset = tailBytes - buffer.position();
      segments.getFile(tailSegment).write(offset, buffer.flip());
      buffer.clear();
    }
  }
}
