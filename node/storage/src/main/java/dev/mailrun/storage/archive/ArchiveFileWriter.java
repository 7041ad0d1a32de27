package dev.mailrun.storage.archive;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.storage.archive.ArchiveFile.Extent;
import dev.mailrun.storage.archive.ArchiveFile.Footer;
import dev.mailrun.storage.disk.Checksums;
import dev.mailrun.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes an {@link ArchiveFile}. No other thread may use it meanwhile. */
final class ArchiveFileWriter {
  /** An fsync of the Raft log waits behind whatever the disk has queued. */
  private static final int WRITEBACK_BYTES = 256 << 10;

  /** A large file would otherwise displace the pages of live runs, and end with one long fsync. */
  private static final int EVICTION_BYTES = 4 << 20;

  private static final int INDEX_BLOCK_DIVISOR = 2;

  private final Disk disk;
  private final FileKind kind;
  private final long id;
  private final int blockBytes;
  private final Disk.OpenFile file;
  private final Compressor compressor = new Compressor();
  private final KeyFilter filter;
  private final SlotSummary.Builder summary = new SlotSummary.Builder();
  private final Block.Builder rows = new Block.Builder();
  private final Block.Builder index = new Block.Builder();
  private final Block.Builder root = new Block.Builder();
  private ByteBuffer output = ByteBuffer.allocate(0);
  private long writtenBytes;
  private long evictedBytes;
  private byte[] lastKey = {};
  private long lastHash;
  private long keyCount;
  private int compressedValueBytes;
  private boolean evictsPages;
  private boolean isClosed;

  /** {@code maxKeyCount} sizes the filter. More keys only make it less selective. */
  ArchiveFileWriter(
      Disk disk, FileKind kind, long id, long maxKeyCount, int blockBytes, boolean evictsPages) {
    this.evictsPages = evictsPages;
    this.disk = disk;
    this.kind = kind;
    this.id = id;
    this.blockBytes = blockBytes;
    if (!disk.exists(ArchiveStore.DIRECTORY)) {
      disk.createDirectory(ArchiveStore.DIRECTORY);
    }
    file = disk.open(ArchiveFile.getPath(kind, id));
    filter = KeyFilter.createForKeys(maxKeyCount);
  }

  void addRow(byte[] storedKey, byte[] value) {
    addRow(storedKey, value, 0, value.length);
  }

  void addRow(byte[] storedKey, Block source, int row) {
    addRow(storedKey, source.getBytes(), source.getValueOffset(row), source.getValueLength(row));
  }

  private void addRow(byte[] storedKey, byte[] array, int valueOffset, int valueLength) {
    recordRow(storedKey, ArchiveRows.getTime(array, valueOffset), valueLength);
    rows.addRow(storedKey, array, valueOffset, valueLength);
    compressedValueBytes += array[valueOffset] == ArchiveRows.COMPRESSED ? valueLength : 0;
    if (rows.getSizeBytes() >= blockBytes) {
      endBlock();
    }
  }

  /**
   * Appends a block of another file as it is stored, or returns false if it is damaged or out of
   * order. It is decoded only for the filter and the summary. A file cannot also take single rows.
   */
  boolean tryAddStoredFrame(byte[] frame) {
    if (!ArchiveFile.isIntact(frame)) {
      return false;
    }
    var block = new Block(ArchiveFile.decodeFrame(frame));
    if (Arrays.compareUnsigned(lastKey, block.getKey(0)) >= 0) {
      return false;
    }
    for (int row = 0; row < block.getRowCount(); row++) {
      recordRow(block.getKey(row), block.getValueTime(row), block.getValueLength(row));
    }
    evictsPages = true;
    var extent = new Extent(writtenBytes + output.position(), frame.length);
    reserveOutput(frame.length);
    output.put(frame);
    addIndexRow(extent);
    if (output.position() >= WRITEBACK_BYTES) {
      writeOutput();
    }
    return true;
  }

  private void recordRow(byte[] storedKey, long time, int valueLength) {
    if (Arrays.compareUnsigned(lastKey, storedKey) >= 0) {
      throw new IllegalArgumentException("the rows of an archive file are not in ascending order");
    }
    int lookupLength = ArchiveKeys.getLookupLength(storedKey);
    long hash = lookupLength == 0 ? lastHash : KeyFilter.computeHash(storedKey, lookupLength);
    if (lookupLength > 0 && (hash != lastHash || keyCount == 0)) {
      filter.addHash(hash);
      keyCount++;
    }
    lastHash = hash;
    lastKey = storedKey;
    summary.addRow(ArchiveKeys.getSlot(storedKey), time, storedKey.length + valueLength);
  }

  /** Makes the file durable and opens it. Without rows, it deletes the file and returns null. */
  @Nullable ArchiveFile finishFile() {
    if (lastKey.length == 0) {
      deleteFile();
      return null;
    }
    if (rows.getSizeBytes() > 0) {
      endBlock();
    }
    if (index.getSizeBytes() > 0) {
      endIndexBlock();
    }
    Extent rootExtent = addFrame(root.takeView(), true);
    Extent summaryExtent = addFrame(ByteBuffer.wrap(summary.encode()), true);
    writeOutput();
    ByteBuffer filterBytes = filter.getBytes();
    var filterExtent = new Extent(writtenBytes, filterBytes.remaining());
    int filterChecksum = Checksums.computeChecksum(filterBytes);
    writeBytes(filterBytes);
    writeBytes(
        new Footer(id, keyCount, rootExtent, summaryExtent, filterExtent, filterChecksum).encode());
    syncFile();
    closeFile();
    disk.syncDirectory(ArchiveStore.DIRECTORY);
    return ArchiveFile.open(disk, kind, id);
  }

  void deleteFile() {
    closeFile();
    disk.delete(ArchiveFile.getPath(kind, id));
  }

  /** Leaves an unfinished file to the next start, which deletes it. */
  void closeFile() {
    if (!isClosed) {
      isClosed = true;
      filter.close();
      compressor.close();
      file.close();
    }
  }

  private void endBlock() {
    boolean isCompressible = compressedValueBytes < rows.getSizeBytes() / 8 * 7;
    compressedValueBytes = 0;
    addIndexRow(addFrame(rows.takeView(), isCompressible));
  }

  private void addIndexRow(Extent extent) {
    index.addRow(lastKey, extent.encode());
    if (index.getSizeBytes() >= blockBytes / INDEX_BLOCK_DIVISOR) {
      endIndexBlock();
    }
  }

  private void endIndexBlock() {
    root.addRow(lastKey, addFrame(index.takeView(), false).encode());
  }

  private Extent addFrame(ByteBuffer content, boolean compresses) {
    reserveOutput(Checksums.BYTES + 1 + Compressor.computeMaxBytes(content.remaining()));
    int frameOffset = output.position();
    int bodyOffset = frameOffset + Checksums.BYTES;
    output.position(bodyOffset).put(compresses ? ArchiveFile.ZSTD_FRAME : ArchiveFile.PLAIN_FRAME);
    if (compresses) {
      compressor.compressInto(content, output);
    } else {
      output.put(content);
    }
    ByteBuffer body = output.slice(bodyOffset, output.position() - bodyOffset);
    output.putInt(frameOffset, Checksums.computeChecksum(body));
    var extent = new Extent(writtenBytes + frameOffset, output.position() - frameOffset);
    if (output.position() >= WRITEBACK_BYTES) {
      writeOutput();
    }
    return extent;
  }

  private void reserveOutput(int byteCount) {
    if (output.remaining() < byteCount) {
      output = ByteBuffer.allocate(2 * output.position() + byteCount).put(output.flip());
    }
  }

  private void writeOutput() {
    writeBytes(output.flip());
    output.clear();
    if (evictsPages && writtenBytes - evictedBytes >= EVICTION_BYTES) {
      syncFile();
    }
  }

  private void syncFile() {
    file.sync();
    if (evictsPages) {
      file.evictPages(evictedBytes, Math.toIntExact(writtenBytes - evictedBytes));
      evictedBytes = writtenBytes;
    }
  }

  private void writeBytes(ByteBuffer bytes) {
    int sizeBytes = bytes.remaining();
    file.write(writtenBytes, bytes);
    if (sizeBytes >= WRITEBACK_BYTES) {
      file.startWriteback(writtenBytes, sizeBytes);
    }
    writtenBytes += sizeBytes;
  }
}
