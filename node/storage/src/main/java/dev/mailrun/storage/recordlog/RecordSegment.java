package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.Table;
import dev.mailrun.storage.disk.Checksums;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** What the writer of the record log knows of one segment: its extent and its obsolete records. */
final class RecordSegment {
  private static final int SUMMARY_HEADER_BYTES = Checksums.BYTES + Integer.BYTES;
  private static final int EXTENT_BYTES = 4 * Integer.BYTES;

  final int id;
  final SegmentFile file;
  final BitSet obsoleteOrdinals = new BitSet();

  /** Whether the stored bitmap lacks some of {@link #obsoleteOrdinals}. */
  boolean hasUnstoredOrdinals;

  /** The encoded entries of a segment that is not sealed. */
  private @Nullable ByteArrayOutputStream pendingSummary = new ByteArrayOutputStream();

  private int summaryBytes;
  private int dataBytes;
  private int recordCount;

  /** Combines the checksums of all records, and so identifies the contents. */
  private int dataChecksum;

  private int liveBytes;
  private int liveItemCount;

  RecordSegment(int id, SegmentFile file) {
    this.id = id;
    this.file = file;
  }

  static int decodeFileNumber(ByteBuffer extent) {
    return extent.getInt(0);
  }

  byte[] encodeExtent() {
    ByteBuffer extent = ByteBuffer.allocate(EXTENT_BYTES).putInt(file.fileNumber);
    return extent.putInt(dataBytes).putInt(dataChecksum).putInt(summaryBytes).array();
  }

  void recoverExtent(ByteBuffer extent) {
    int expectedDataBytes = extent.position(Integer.BYTES).getInt();
    int expectedChecksum = extent.getInt();
    summaryBytes = extent.getInt();
    if (summaryBytes == 0) {
      file.scanRecords(expectedDataBytes, this::addScannedRecord);
    } else {
      pendingSummary = null;
      dataBytes = expectedDataBytes;
      dataChecksum = expectedChecksum;
    }
    if (dataChecksum != expectedChecksum) {
      throw file.createCorruptionError(dataBytes);
    }
  }

  /** Returns the location of a further record of {@code storedBytes}. */
  long getNextLocation(int storedBytes) {
    return RecordEntry.encodeLocation(dataBytes, recordCount, storedBytes);
  }

  /** Adds the record at the next location. {@code encodedEntry} starts with its entry. */
  void addRecord(RecordEntry entry, byte[] encodedEntry, int checksum) {
    extendData(entry, encodedEntry, checksum);
    countEntry(entry, 1);
  }

  void markObsolete(RecordEntry entry) {
    obsoleteOrdinals.set(entry.getOrdinal());
    hasUnstoredOrdinals = true;
    countEntry(entry, -1);
  }

  boolean isLive(RecordEntry entry) {
    return !obsoleteOrdinals.get(entry.getOrdinal());
  }

  /** Ends the segment, and returns the summary that must follow its records. */
  ByteBuffer seal() {
    byte[] entries = requireNonNull(pendingSummary).toByteArray();
    ByteBuffer body = ByteBuffer.allocate(entries.length + Integer.BYTES);
    ByteBuffer summary = Checksums.addChecksum(body.putInt(dataChecksum).put(entries).flip());
    pendingSummary = null;
    summaryBytes = summary.remaining();
    return summary;
  }

  /**
   * Passes on the buffer and offset of each live record's entry in order. A sealed segment reads
   * {@link #getSummaryBytes} into {@code buffer}.
   */
  void forEachLiveEntry(ByteBuffer buffer, ObjIntConsumer<ByteBuffer> consumer) {
    ByteBuffer entries =
        pendingSummary == null
            ? readSummary(buffer)
            : ByteBuffer.wrap(pendingSummary.toByteArray());
    for (int offset = entries.position(), ordinal = 0; offset < entries.limit(); ordinal++) {
      if (!obsoleteOrdinals.get(ordinal)) {
        consumer.accept(entries, offset);
      }
      offset += RecordEntry.readEncodedBytes(entries, offset);
    }
  }

  boolean isSealed() {
    return pendingSummary == null;
  }

  boolean isFull(int segmentBytes) {
    return getSizeBytes() >= segmentBytes || recordCount > RecordEntry.MAX_ORDINAL;
  }

  int getSummaryBytes() {
    return summaryBytes;
  }

  int getDataBytes() {
    return dataBytes;
  }

  /** Returns the size of the records and of their entries in the summary. */
  int getSizeBytes() {
    return dataBytes
        + (pendingSummary == null ? summaryBytes - SUMMARY_HEADER_BYTES : pendingSummary.size());
  }

  /** Returns the part of {@link #getSizeBytes} that belongs to live records. */
  int getLiveBytes() {
    return liveBytes;
  }

  boolean hasItems() {
    return liveItemCount > 0;
  }

  private void addScannedRecord(RecordEntry entry, int checksum) {
    ByteBuffer encodedEntry = ByteBuffer.allocate(entry.getEncodedBytes());
    entry.writeTo(encodedEntry, 0);
    extendData(entry, encodedEntry.array(), checksum);
  }

  private void extendData(RecordEntry entry, byte[] encodedEntry, int checksum) {
    requireNonNull(pendingSummary).write(encodedEntry, 0, entry.getEncodedBytes());
    dataBytes += entry.getStoredBytes();
    dataChecksum = 31 * dataChecksum + checksum;
    recordCount++;
  }

  /** Adds a live entry to the totals, or subtracts it if {@code sign} is -1. */
  void countEntry(RecordEntry entry, int sign) {
    liveBytes += sign * (entry.getStoredBytes() + entry.getEncodedBytes());
    liveItemCount += LogKeys.decodeTable(entry.key()) == Table.RUNS ? 0 : sign;
  }

  private ByteBuffer readSummary(ByteBuffer buffer) {
    ByteBuffer body =
        Checksums.verifyFrame(file.readBytes(dataBytes, buffer.clear().limit(summaryBytes)));
    if (body == null || body.getInt() != dataChecksum) {
      throw file.createCorruptionError(dataBytes);
    }
    return body;
  }
}
