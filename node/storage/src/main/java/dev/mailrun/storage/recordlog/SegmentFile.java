package dev.mailrun.storage.recordlog;

import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.disk.Checksums;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;

/**
 * Reads the file of one segment, from any thread. The file is a sequence of records, each after a
 * checksum and its {@link RecordEntry}. Once the segment is sealed, a summary with all its entries
 * follows. Any further bytes are left from an earlier segment.
 */
final class SegmentFile {
  /** A disk of 3,000 operations and 125 MiB a second transfers 43 KiB in the time of each. */
  private static final int MAX_SKIPPED_BYTES = 48 << 10;

  private static final int MAX_READ_BYTES = 256 << 10;
  private static final ThreadLocal<ByteBuffer> READ_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(RecordEntry.MAX_STORED_BYTES));

  final int fileNumber;
  final Disk.OpenFile handle;
  private final String description;
  private final int checksumMask;

  SegmentFile(int fileNumber, Disk.OpenFile handle, String description, int checksumMask) {
    this.fileNumber = fileNumber;
    this.handle = handle;
    this.description = description;
    this.checksumMask = checksumMask;
  }

  /** Returns the record at {@code location}, or {@link StateStore#UNCACHED}. */
  byte[] readCachedValue(long location) {
    ByteBuffer bytes = READ_BUFFER.get().clear().limit(RecordEntry.decodeStoredBytes(location));
    return handle.readCached(RecordEntry.decodeOffset(location), bytes)
        ? decodeValue(bytes, 0, location)
        : StateStore.UNCACHED;
  }

  byte[] readValue(long location) {
    return decodeValue(readRange(location, location, /* keepsPages= */ true), 0, location);
  }

  /**
   * Passes the record at {@code firstIndex} of the ascending {@code locations} to {@code consumer},
   * and as many further ones as suit one disk read. Returns the index of the next one.
   */
  int readRecords(long[] locations, int firstIndex, BiConsumer<RecordEntry, byte[]> consumer) {
    return readRecords(locations, firstIndex, /* keepsPages= */ true, consumer);
  }

  /** Like {@link #readRecords}, but leaves no page in the cache if it has to read the disk. */
  int copyRecords(long[] locations, int firstIndex, BiConsumer<RecordEntry, byte[]> consumer) {
    return readRecords(locations, firstIndex, /* keepsPages= */ false, consumer);
  }

  private int readRecords(
      long[] locations,
      int firstIndex,
      boolean keepsPages,
      BiConsumer<RecordEntry, byte[]> consumer) {
    int startOffset = RecordEntry.decodeOffset(locations[firstIndex]);
    int endIndex = firstIndex + 1;
    while (endIndex < locations.length
        && RecordEntry.decodeEndOffset(locations[endIndex]) - startOffset <= MAX_READ_BYTES
        && RecordEntry.decodeOffset(locations[endIndex])
            <= RecordEntry.decodeEndOffset(locations[endIndex - 1]) + MAX_SKIPPED_BYTES) {
      endIndex++;
    }
    ByteBuffer bytes = readRange(locations[firstIndex], locations[endIndex - 1], keepsPages);
    for (int index = firstIndex; index < endIndex; index++) {
      int offset = RecordEntry.decodeOffset(locations[index]) - startOffset;
      byte[] value = decodeValue(bytes, offset, locations[index]);
      consumer.accept(RecordEntry.readFrom(bytes, offset + Checksums.BYTES), value);
    }
    return endIndex;
  }

  /** Verifies the records below {@code endOffset}, and passes each entry and checksum on. */
  void scanRecords(int endOffset, ObjIntConsumer<RecordEntry> consumer) {
    ByteBuffer bytes = readBytes(0, ByteBuffer.allocate(endOffset));
    for (int offset = 0; offset < endOffset; ) {
      int keyOffset = offset + Checksums.BYTES + RecordEntry.KEY_OFFSET;
      long location =
          keyOffset > endOffset
              ? 0
              : bytes.getLong(offset + Checksums.BYTES + RecordEntry.LOCATION_OFFSET);
      int nextOffset = RecordEntry.decodeEndOffset(location);
      if (RecordEntry.decodeOffset(location) != offset
          || nextOffset < keyOffset
          || nextOffset > endOffset) {
        throw createCorruptionError(offset);
      }
      verifyRecord(bytes, offset, location);
      consumer.accept(RecordEntry.readFrom(bytes, offset + Checksums.BYTES), bytes.getInt(offset));
      offset = nextOffset;
    }
  }

  /** Fills {@code buffer} from {@code offset}, and flips it. */
  ByteBuffer readBytes(int offset, ByteBuffer buffer) {
    return readBytes(offset, buffer, /* keepsPages= */ true);
  }

  private ByteBuffer readBytes(int offset, ByteBuffer buffer, boolean keepsPages) {
    // The first attempt starts a read of exactly these bytes, so the kernel does not read ahead.
    if (!handle.readCached(offset, buffer)) {
      if (!handle.read(offset, buffer)) {
        throw createCorruptionError(offset);
      }
      if (!keepsPages) {
        handle.evictPages(offset, buffer.limit());
      }
    }
    return buffer.flip();
  }

  /** Returns the stored form of {@code checksum}, which is invalid in any other segment or log. */
  int maskChecksum(CRC32C checksum) {
    return (int) checksum.getValue() ^ checksumMask;
  }

  CorruptionException createCorruptionError(int offset) {
    return new CorruptionException(description + " is damaged or truncated near offset " + offset);
  }

  private ByteBuffer readRange(long firstLocation, long lastLocation, boolean keepsPages) {
    int offset = RecordEntry.decodeOffset(firstLocation);
    int sizeBytes = RecordEntry.decodeEndOffset(lastLocation) - offset;
    return readBytes(offset, READ_BUFFER.get().clear().limit(sizeBytes), keepsPages);
  }

  @SuppressWarnings("ByteBufferBackingArray")
  private byte[] decodeValue(ByteBuffer bytes, int offset, long location) {
    verifyRecord(bytes, offset, location);
    int entryOffset = offset + Checksums.BYTES;
    return Arrays.copyOfRange(
        bytes.array(),
        entryOffset + RecordEntry.readEncodedBytes(bytes, entryOffset),
        offset + RecordEntry.decodeStoredBytes(location));
  }

  private void verifyRecord(ByteBuffer bytes, int offset, long location) {
    var checksum = new CRC32C();
    int entryOffset = offset + Checksums.BYTES;
    checksum.update(
        bytes.slice(entryOffset, RecordEntry.decodeStoredBytes(location) - Checksums.BYTES));
    if (bytes.getInt(offset) != maskChecksum(checksum)
        || bytes.getLong(entryOffset + RecordEntry.LOCATION_OFFSET) != location) {
      throw createCorruptionError(RecordEntry.decodeOffset(location));
    }
  }
}
