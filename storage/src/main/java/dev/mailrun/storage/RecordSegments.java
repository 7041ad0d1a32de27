package dev.mailrun.storage;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The files of the record log. {@code N.segment} is a sequence of {@linkplain RecordEntry entries}.
 * A sealed segment also has {@code N.summary}: a checksum, the salt plus N, and the entries'
 * headers. Thread-safe.
 */
final class RecordSegments implements AutoCloseable {
  private static final String DIRECTORY = RecordLogStore.DIRECTORY;
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,10})\\.(segment|summary)");

  private final Disk disk;
  private final long salt;
  private final Map<Integer, Disk.OpenFile> files = new ConcurrentHashMap<>();

  RecordSegments(Disk disk, long salt) {
    this.disk = disk;
    this.salt = salt;
  }

  /** Durably deletes the files of the segments that {@code isObsolete} accepts. None is open. */
  static void deleteFiles(Disk disk, IntPredicate isObsolete) {
    if (disk.exists(DIRECTORY)) {
      for (String name : disk.list(DIRECTORY)) {
        Matcher matcher = FILE_NAME.matcher(name);
        if (matcher.matches() && isObsolete.test(Integer.parseInt(matcher.group(1)))) {
          disk.delete(DIRECTORY + "/" + name);
        }
      }
      disk.syncDirectory(DIRECTORY);
    }
  }

  /** Also makes the name of the previous segment's summary durable. */
  void createSegment(int segment) {
    files.put(segment, disk.open(getSegmentPath(segment)));
    disk.syncDirectory(DIRECTORY);
  }

  void openSegment(int segment) {
    files.put(segment, openExisting(getSegmentPath(segment)));
  }

  Disk.OpenFile getFile(int segment) {
    Disk.OpenFile file = files.get(segment);
    if (file == null) {
      throw new IllegalStateException(getSegmentPath(segment) + " is closed");
    }
    return file;
  }

  int getSegmentCount() {
    return files.size();
  }

  int[] listSegments(IntPredicate filter) {
    return files.keySet().stream().mapToInt(Integer::intValue).filter(filter).sorted().toArray();
  }

  void deleteSegment(int segment) {
    Disk.OpenFile file = files.remove(segment);
    if (file != null) {
      file.close();
      disk.delete(getSegmentPath(segment));
      disk.delete(getSummaryPath(segment));
    }
  }

  long getFreeBytes() {
    return disk.getFreeBytes();
  }

  /** Fills {@code buffer} from {@code offset} of {@code segment}, and flips it. */
  ByteBuffer readBytes(int segment, int offset, ByteBuffer buffer) {
    if (!getFile(segment).read(offset, buffer)) {
      throw createCorruptionError(segment, offset);
    }
    return buffer.flip();
  }

  ByteBuffer readBody(RecordLocation location) {
    ByteBuffer entry = ByteBuffer.allocate(location.sizeBytes());
    return verifyEntry(location, readBytes(location.segment(), location.offset(), entry));
  }

  /** Checks the checksum of {@code entry}, which starts at index 0, and advances to its body. */
  ByteBuffer verifyEntry(RecordLocation location, ByteBuffer entry) {
    if (entry.getInt(0) != computeChecksum(location, entry)) {
      throw createCorruptionError(location.segment(), location.offset());
    }
    return entry.position(RecordEntry.BODY_OFFSET);
  }

  /** An entry of another log or from another location fails this checksum. */
  int computeChecksum(RecordLocation location, ByteBuffer entry) {
    var checksum = new CRC32C();
    checksum.update(entry.slice(Checksums.BYTES, location.sizeBytes() - Checksums.BYTES));
    long position = (long) location.segment() << Integer.SIZE | location.offset();
    return (int) checksum.getValue() ^ Long.hashCode((salt + position) * 0x9E3779B97F4A7C15L);
  }

  void writeSummary(int segment, byte[] headers) {
    ByteBuffer body = ByteBuffer.allocate(Long.BYTES + headers.length);
    // A crash may have left a longer one.
    disk.delete(getSummaryPath(segment));
    try (Disk.OpenFile file = disk.open(getSummaryPath(segment))) {
      file.write(0, Checksums.addChecksum(body.putLong(salt + segment).put(headers).flip()));
      file.sync();
    }
  }

  Summary readSummary(int segment) {
    String path = getSummaryPath(segment);
    try (Disk.OpenFile file = openExisting(path)) {
      ByteBuffer body = Checksums.readVerified(file, Math.toIntExact(file.getSize()));
      if (body == null || body.remaining() < Long.BYTES || body.getLong() != salt + segment) {
        throw new CorruptionException("checksum mismatch in " + disk + "/" + path);
      }
      return new Summary(segment, body);
    }
  }

  CorruptionException createCorruptionError(int segment, int offset) {
    return new CorruptionException(
        "%s/%s is damaged or truncated near offset %d"
            .formatted(disk, getSegmentPath(segment), offset));
  }

  @Override
  public void close() {
    files.values().forEach(Disk.OpenFile::close);
    files.clear();
  }

  private Disk.OpenFile openExisting(String path) {
    if (!disk.exists(path)) {
      throw new CorruptionException(disk + "/" + path + " is missing");
    }
    return disk.open(path);
  }

  private static String getSegmentPath(int segment) {
    return DIRECTORY + "/" + segment + ".segment";
  }

  private static String getSummaryPath(int segment) {
    return DIRECTORY + "/" + segment + ".summary";
  }

  /** Iterates over the entries of a sealed segment. */
  static final class Summary {
    private final int segment;
    private final ByteBuffer headers;
    private int offset;

    private Summary(int segment, ByteBuffer headers) {
      this.segment = segment;
      this.headers = headers;
    }

    boolean hasNext() {
      return headers.hasRemaining();
    }

    RecordEntry readEntry() {
      RecordEntry entry = RecordEntry.readHeader(headers, segment, offset);
      offset = entry.getEndOffset();
      return entry;
    }

    /** Returns the offset of the next entry in the segment. */
    int getOffset() {
      return offset;
    }
  }
}
