package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.storage.disk.Checksums;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to one segment after another. It writes whole blocks, because the kernel would
 * read the rest of a partial one from the disk. One thread uses it at a time.
 */
final class RecordAppender {
  private static final int MAX_BLOCK_BYTES = 4096;
  private static final int BLOCKS_PER_BUFFER = 64;
  private static final byte[] ZEROS = new byte[MAX_BLOCK_BYTES];

  private final RecordManifest manifest;
  private final int segmentBytes;
  private final IntConsumer onSealed;
  private final int blockBytes;
  private final ByteBuffer encodedEntry =
      ByteBuffer.allocate(RecordEntry.KEY_OFFSET + RecordEntry.MAX_KEY_BYTES);
  private final ByteBuffer encodedChecksum = ByteBuffer.allocate(Checksums.BYTES);
  private final CRC32C checksum = new CRC32C();

  /**
   * The end of the segment, from the block at {@link #bufferOffset} on. It is direct, because a
   * write first copies any other buffer.
   */
  private final ByteBuffer buffer;

  private int bufferOffset;
  private int bufferedBytes;
  private boolean hasUnsyncedBytes;
  private @Nullable RecordSegment segment;

  /**
   * Continues {@code segment}, unless it is null. {@code onSealed} gets each synced segment's ID.
   */
  RecordAppender(
      RecordManifest manifest,
      int segmentBytes,
      @Nullable RecordSegment segment,
      IntConsumer onSealed) {
    this.onSealed = onSealed;
    this.manifest = manifest;
    this.segmentBytes = segmentBytes;
    this.blockBytes = Math.min(MAX_BLOCK_BYTES, Math.ceilDiv(segmentBytes, BLOCKS_PER_BUFFER));
    this.buffer = ByteBuffer.allocateDirect(blockBytes * BLOCKS_PER_BUFFER);
    this.segment = segment;
    if (segment != null) {
      bufferedBytes = segment.getDataBytes() % blockBytes;
      bufferOffset = segment.getDataBytes() - bufferedBytes;
      segment.file.readBytes(bufferOffset, buffer.slice(0, bufferedBytes));
    }
  }

  RecordEntry appendRecord(Mutation put, long listingKey, long dueKey) {
    byte[] key = put.key();
    byte[] array = requireNonNull(put.array());
    if (segment == null) {
      segment = manifest.createSegment();
    }
    long location = segment.getNextLocation(RecordEntry.computeStoredBytes(key, put.length()));
    var entry = new RecordEntry(key, segment.id, location, listingKey, dueKey);
    entry.writeTo(encodedEntry, 0);
    checksum.reset();
    checksum.update(encodedEntry.array(), 0, entry.getEncodedBytes());
    checksum.update(array, put.offset(), put.length());
    int storedChecksum = segment.file.maskChecksum(checksum);
    appendBytes(segment, encodedChecksum.putInt(0, storedChecksum).array(), 0, Checksums.BYTES);
    appendBytes(segment, encodedEntry.array(), 0, entry.getEncodedBytes());
    appendBytes(segment, array, put.offset(), put.length());
    segment.addRecord(entry, encodedEntry.array(), storedChecksum);
    if (segment.isFull(segmentBytes)) {
      sealSegment(segment);
    }
    return entry;
  }

  /** Makes the next record start a segment. */
  void sealTail() {
    if (segment != null) {
      sealSegment(segment);
    }
  }

  /** Makes the appended records durable, and reports the new extent to the manifest. */
  void syncRecords() {
    if (segment != null && hasUnsyncedBytes) {
      writeBuffer(segment);
      segment.file.handle.sync();
      manifest.markChanged(segment);
      hasUnsyncedBytes = false;
    }
  }

  @SuppressWarnings("ByteBufferBackingArray")
  private void sealSegment(RecordSegment target) {
    ByteBuffer summary = target.seal();
    appendBytes(target, summary.array(), 0, summary.limit());
    syncRecords();
    onSealed.accept(target.id);
    segment = null;
    bufferOffset = 0;
    bufferedBytes = 0;
  }

  private void appendBytes(RecordSegment target, byte[] bytes, int firstIndex, int length) {
    hasUnsyncedBytes = true;
    for (int offset = 0; offset < length; ) {
      if (bufferedBytes == buffer.capacity()) {
        writeBuffer(target);
        target.file.handle.startWriteback(
            (long) bufferOffset - buffer.capacity(), buffer.capacity());
      }
      int copiedBytes = Math.min(length - offset, buffer.capacity() - bufferedBytes);
      buffer.put(bufferedBytes, bytes, firstIndex + offset, copiedBytes);
      bufferedBytes += copiedBytes;
      offset += copiedBytes;
    }
  }

  /** Keeps a partial block, which the next write repeats with the same first bytes. */
  private void writeBuffer(RecordSegment target) {
    int paddedBytes = Math.ceilDiv(bufferedBytes, blockBytes) * blockBytes;
    buffer.put(bufferedBytes, ZEROS, 0, paddedBytes - bufferedBytes);
    target.file.handle.write(bufferOffset, buffer.slice(0, paddedBytes));
    int partialBytes = bufferedBytes % blockBytes;
    buffer.put(0, buffer, bufferedBytes - partialBytes, partialBytes);
    bufferOffset += bufferedBytes - partialBytes;
    bufferedBytes = partialBytes;
  }
}
