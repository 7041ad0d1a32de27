package dev.mailrun.storage.wal;

import dev.mailrun.storage.disk.Checksums;
import dev.mailrun.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One file of the write-ahead log: a header sector, which is rewritten in place, followed by the
 * records from {@code basePosition} on. The file name is the base position.
 */
public record WalSegment(long basePosition, Disk.OpenFile file) {
  public static final String DIRECTORY = "wal";
  static final int HEADER_BYTES = 512;
  static final int FORMAT_VERSION = 1;

  private static final String SUFFIX = ".wal";

  /**
   * The mutable state of a segment.
   *
   * @param startPosition the start of the whole log, which reveals missing older segments
   * @param syncedPosition a position up to which this segment is known to have been synced
   * @param nonce the random value in every live record after {@code syncedPosition}
   * @param sealed whether a successor exists, which reveals a missing newer segment
   */
  record Header(long startPosition, long syncedPosition, int nonce, boolean sealed) {}

  static WalSegment open(Disk disk, long basePosition) {
    return new WalSegment(basePosition, disk.open(getPath(basePosition)));
  }

  static String getPath(long basePosition) {
    return DIRECTORY + "/" + HexFormat.of().toHexDigits(basePosition) + SUFFIX;
  }

  /** Returns the base positions of the segment files in ascending order. */
  static List<Long> listBasePositions(Disk disk) {
    return disk.list(DIRECTORY).stream()
        .filter(name -> name.matches("[0-7][0-9a-f]{15}\\" + SUFFIX))
        .map(name -> HexFormat.fromHexDigitsToLong(name, 0, 16))
        .toList();
  }

  long getOffset(long position) {
    return HEADER_BYTES + position - basePosition;
  }

  void writeHeader(Header header) {
    ByteBuffer body =
        ByteBuffer.allocate(HEADER_BYTES - Checksums.BYTES)
            .putInt(FORMAT_VERSION)
            .putLong(basePosition)
            .putLong(header.startPosition())
            .putLong(header.syncedPosition())
            .putInt(header.nonce())
            .put((byte) (header.sealed() ? 1 : 0));
    file.write(0, Checksums.addChecksum(body.clear()));
  }

  /**
   * Writes the records from the synced position up to {@code endPosition} again. They may be only
   * in the page cache, and if their sync failed, Linux has marked them clean: no later sync would
   * write them.
   */
  void rewriteUnsyncedRecords(long endPosition) {
    Header header = readHeader();
    long position = header == null ? basePosition : header.syncedPosition();
    while (position < endPosition) {
      WalRecord record = WalRecord.read(file::read, getOffset(position), position);
      if (record == null) {
        // The kernel has evicted the page since the replay. The next start finds a torn tail.
        throw new IllegalStateException(
            "the unsynced record at position %d vanished during the recovery; start the node again"
                .formatted(position));
      }
      ByteBuffer bytes = ByteBuffer.allocate((int) (record.getEndPosition() - position));
      record.encode(bytes);
      file.write(getOffset(position), bytes.flip());
      position = record.getEndPosition();
    }
  }

  /** Records that the log starts here, so that it stays replayable if the newest file is lost. */
  void markAsFirst() {
    Header header = readHeader();
    if (header != null) {
      writeHeader(
          new Header(basePosition, header.syncedPosition(), header.nonce(), header.sealed()));
    }
  }

  /** Returns null if the header is damaged or belongs to another base position. */
  @Nullable Header readHeader() {
    ByteBuffer body = Checksums.readVerified(file, HEADER_BYTES);
    if (body == null) {
      return null;
    }
    int version = body.getInt();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "%s has format version %d; this release supports version %d"
              .formatted(getPath(basePosition), version, FORMAT_VERSION));
    }
    if (body.getLong() != basePosition) {
      return null;
    }
    return new Header(body.getLong(), body.getLong(), body.getInt(), body.get() != 0);
  }
}
