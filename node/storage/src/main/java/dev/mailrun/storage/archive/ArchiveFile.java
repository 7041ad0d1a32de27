package dev.mailrun.storage.archive;

import dev.mailrun.storage.disk.Checksums;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of sorted rows. Any thread may read it. Every byte has a checksum, which is
 * verified before the byte is used.
 *
 * <p>A <i>frame</i> is a checksum, an encoding byte and the content. The file has:
 *
 * <ol>
 *   <li>frames with a {@link Block} of rows, and after every few hundred one with an index block,
 *       which maps their last keys to their {@link Extent}s;
 *   <li>a frame with the root, which does the same for the index blocks;
 *   <li>a frame with the {@link SlotSummary};
 *   <li>the {@link KeyFilter};
 *   <li>a {@link Footer} with a checksum.
 * </ol>
 *
 * <p>All from the root on is in memory, so a lookup that passes the filter costs two reads.
 */
final class ArchiveFile implements AutoCloseable {
  static final byte PLAIN_FRAME = 0;
  static final byte ZSTD_FRAME = 1;
  static final int FRAME_HEADER_BYTES = Checksums.BYTES + 1;

  /** A range of bytes of the file. */
  record Extent(long offset, int sizeBytes) {
    static final int BYTES = Long.BYTES + Integer.BYTES;

    static Extent decode(ByteBuffer input) {
      return new Extent(input.getLong(), input.getInt());
    }

    byte[] encode() {
      return ByteBuffer.allocate(BYTES).putLong(offset).putInt(sizeBytes).array();
    }
  }

  /** {@code id} is random, so that no file of another store or time can pass for this one. */
  record Footer(
      long id, long keyCount, Extent root, Extent summary, Extent filter, int filterChecksum) {
    static final int BYTES = 2 * Long.BYTES + 3 * Extent.BYTES + Integer.BYTES;

    ByteBuffer encode() {
      ByteBuffer output = ByteBuffer.allocate(BYTES).putLong(id).putLong(keyCount);
      output.put(root.encode()).put(summary.encode()).put(filter.encode());
      return Checksums.addChecksum(output.putInt(filterChecksum).flip());
    }

    static Footer decode(ByteBuffer input) {
      return new Footer(
          input.getLong(),
          input.getLong(),
          Extent.decode(input),
          Extent.decode(input),
          Extent.decode(input),
          input.getInt());
    }
  }

  final FileKind kind;
  final long id;
  final long sizeBytes;

  /** The number of keys in the filter. */
  final long keyCount;

  final Block root;
  final SlotSummary summary;
  final KeyFilter filter;
  private final Disk disk;

  /** Null for histories. They are rarely read, and snapshots bring hundreds for each partition. */
  private final Disk.@Nullable OpenFile keptFile;

  private ArchiveFile(Disk disk, Disk.OpenFile file, FileKind kind, long id) {
    this.disk = disk;
    this.keptFile = kind == FileKind.RUNS ? file : null;
    this.kind = kind;
    this.id = id;
    sizeBytes = file.getSize();
    int footerBytes = Checksums.BYTES + Footer.BYTES;
    check(sizeBytes >= footerBytes, "is truncated");
    byte[] tail = readVerified(new Extent(sizeBytes - footerBytes, footerBytes));
    Footer footer = Footer.decode(ByteBuffer.wrap(tail).position(Checksums.BYTES));
    check(footer.id == id, "has another ID");
    keyCount = footer.keyCount;
    root = new Block(readFrame(footer.root));
    summary = new SlotSummary(readFrame(footer.summary));
    filter = new KeyFilter(footer.filter.sizeBytes);
    try {
      check(
          file.read(footer.filter.offset, filter.getBytes())
              && Checksums.computeChecksum(filter.getBytes()) == footer.filterChecksum,
          "has a damaged filter");
    } catch (RuntimeException e) {
      filter.close();
      throw e;
    }
  }

  static ArchiveFile open(Disk disk, FileKind kind, long id) {
    String path = getPath(kind, id);
    if (!disk.exists(path)) {
      throw new CorruptionException(path + " is missing");
    }
    Disk.OpenFile file = disk.open(path);
    try {
      var opened = new ArchiveFile(disk, file, kind, id);
      if (opened.keptFile == null) {
        file.close();
      }
      return opened;
    } catch (RuntimeException e) {
      try (file) {
        throw e;
      }
    }
  }

  static String getPath(FileKind kind, long id) {
    return ArchiveStore.DIRECTORY + "/" + HexFormat.of().toHexDigits(id) + kind.suffix;
  }

  String getPath() {
    return getPath(kind, id);
  }

  /** Reads the block to which {@code row} of the root or of an index block refers. */
  Block readBlock(Block index, int row) {
    return new Block(readFrame(Extent.decode(ByteBuffer.wrap(index.getValue(row)))));
  }

  byte @Nullable [] findValue(byte[] storedKey) {
    int row = root.findCeiling(storedKey);
    if (row == root.getRowCount()) {
      return null;
    }
    Block index = readBlock(root, row);
    Block block = readBlock(index, index.findCeiling(storedKey));
    row = block.findCeiling(storedKey);
    return Arrays.equals(block.getKey(row), storedKey) ? block.getValue(row) : null;
  }

  void verifyBlocks() {
    for (int indexNumber = 0; indexNumber < root.getRowCount(); indexNumber++) {
      Block index = readBlock(root, indexNumber);
      for (int number = 0; number < index.getRowCount(); number++) {
        readBlock(index, number);
      }
    }
  }

  @Override
  public void close() {
    filter.close();
    if (keptFile != null) {
      keptFile.close();
    }
  }

  /**
   * Returns the frames of adjacent {@code extents}, with verified checksums. It reads them at once,
   * and does not let them displace the pages of live runs.
   */
  List<byte[]> readStoredFrames(List<Extent> extents) {
    long offset = extents.getFirst().offset;
    ByteBuffer bytes = ByteBuffer.allocate(extents.stream().mapToInt(Extent::sizeBytes).sum());
    // The eviction takes a second descriptor, which the kept file would never release.
    try (Disk.OpenFile file = disk.open(getPath())) {
      check(file.read(offset, bytes), "is truncated");
      file.evictPages(offset, bytes.capacity());
    }
    List<byte[]> frames = new ArrayList<>();
    for (Extent extent : extents) {
      byte[] frame = new byte[extent.sizeBytes];
      bytes.get(Math.toIntExact(extent.offset - offset), frame);
      if (!isIntact(frame)) {
        throw createDamageException(extent);
      }
      frames.add(frame);
    }
    return frames;
  }

  static boolean isIntact(byte[] frame) {
    return frame.length >= FRAME_HEADER_BYTES
        && Checksums.verifyFrame(ByteBuffer.wrap(frame)) != null;
  }

  private byte[] readFrame(Extent extent) {
    return decodeFrame(readVerified(extent));
  }

  static byte[] decodeFrame(byte[] frame) {
    return frame[Checksums.BYTES] == PLAIN_FRAME
        ? Arrays.copyOfRange(frame, FRAME_HEADER_BYTES, frame.length)
        : Compressor.decompressBytes(frame, FRAME_HEADER_BYTES);
  }

  /** Returns the bytes of {@code extent}, with their checksum. */
  private byte[] readVerified(Extent extent) {
    byte[] bytes = new byte[extent.sizeBytes];
    if (!readBytes(extent.offset, ByteBuffer.wrap(bytes)) || !isIntact(bytes)) {
      throw createDamageException(extent);
    }
    return bytes;
  }

  private boolean readBytes(long offset, ByteBuffer buffer) {
    if (keptFile != null) {
      return keptFile.read(offset, buffer);
    }
    try (Disk.OpenFile file = disk.open(getPath())) {
      return file.read(offset, buffer);
    }
  }

  private CorruptionException createDamageException(Extent extent) {
    return new CorruptionException(getPath() + " is damaged at offset " + extent.offset);
  }

  private void check(boolean condition, String problem) {
    if (!condition) {
      throw new CorruptionException(getPath() + " " + problem);
    }
  }
}
