package dev.mailrun.storage.wal;

import com.google.protobuf.ByteString;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A durable log of opaque records, shared by all Raft groups of a node. {@link WalRecovery} opens
 * it. A position is the number of stored bytes before a record, so positions have no gaps.
 *
 * <p>One thread calls {@link #append}, {@link #releaseBelow} and {@link #close}; any thread may
 * read. After a failed write or sync the state of the page cache is unknown, so the log refuses all
 * further writes.
 *
 * <p>After each sync, the synced position is written to the segment's header, and the next sync
 * carries it to the disk. Recovery thereby tells a damaged batch from a torn one without a second
 * sync per batch (journal/write-ahead-log.md).
 */
public final class WriteAheadLog implements AutoCloseable {
  /** The limit for one record: an entry of 16 MiB and its envelope. */
  public static final int MAX_RECORD_BYTES = 17 << 20;

  private static final int MAX_RETAINED_BUFFER_BYTES = 4 << 20;
  private static final int MIN_BLOCKS_PER_SEGMENT = 64;
  private static final byte[] ZEROS = new byte[4096];

  private final Disk disk;
  private final WalSettings settings;
  private final SpareSegments spares;
  private final RandomGenerator random;
  private final ConcurrentNavigableMap<Long, WalSegment> segments = new ConcurrentSkipListMap<>();
  private volatile long startPosition;
  private volatile long endPosition;
  private volatile boolean evictsPages;
  private WalSegment activeSegment;
  private long activeFileBytes;
  private int nonce;

  /** The files of the segments below this position are deleted instead of recycled. */
  private long scrubPosition;

  private ByteBuffer retainedBuffer = ByteBuffer.allocate(0);
  private boolean writable = true;

  WriteAheadLog(
      Disk disk,
      WalSettings settings,
      SpareSegments spares,
      RandomGenerator random,
      List<Long> basePositions,
      long endPosition) {
    this.disk = disk;
    this.settings = settings;
    this.spares = spares;
    this.random = random;
    this.startPosition = basePositions.isEmpty() ? endPosition : basePositions.getFirst();
    this.endPosition = endPosition;
    this.nonce = random.nextInt();
    basePositions.forEach(base -> segments.put(base, WalSegment.open(disk, base)));
    this.activeSegment = segments.isEmpty() ? createSegment() : segments.lastEntry().getValue();
    this.activeFileBytes = activeSegment.file().getSize();
    activeSegment.rewriteUnsyncedRecords(endPosition);
    activeSegment.file().sync();
    syncHeader();
    spares.replenish();
  }

  /** Returns how far a record of {@code recordBytes} advances the position. */
  public static int getStoredBytes(int recordBytes) {
    return WalRecord.HEADER_BYTES + recordBytes;
  }

  /** Returns the position of the oldest record that is not released. */
  public long getStartPosition() {
    return startPosition;
  }

  /** Returns the position of the next record. Everything before it is durable. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Appends {@code records} atomically, syncs them, and returns their positions. */
  public long[] append(List<ByteString> records) {
    int batchBytes = computeBatchBytes(records);
    long[] positions = new long[records.size()];
    if (records.isEmpty()) {
      return positions;
    }
    beginWrite();
    if (needsNewSegment(batchBytes)) {
      rollSegment();
    }
    int paddingBytes = computePaddingBytes(batchBytes);
    ByteBuffer buffer = acquireBuffer(batchBytes + paddingBytes);
    for (int i = 0; i < positions.length; i++) {
      positions[i] = endPosition + buffer.position();
      new WalRecord(positions[i], nonce, i == positions.length - 1, records.get(i)).encode(buffer);
    }
    long batchEndPosition = endPosition + batchBytes;
    buffer.put(ZEROS, 0, paddingBytes);
    activeSegment.file().write(activeSegment.getOffset(endPosition), buffer.flip());
    activeSegment.file().sync();
    endPosition = batchEndPosition;
    activeSegment.writeHeader(createHeader(false));
    writable = true;
    return positions;
  }

  /**
   * Returns the record at {@code position}, or null if it was released.
   *
   * @throws CorruptionException if the record is damaged
   */
  public @Nullable ByteString read(long position) {
    if (position >= endPosition) {
      throw new IllegalArgumentException(
          "position " + position + " is not below endPosition " + endPosition);
    }
    Map.Entry<Long, WalSegment> entry = segments.floorEntry(position);
    if (entry == null) {
      return null;
    }
    WalSegment segment = entry.getValue();
    try {
      WalRecord record =
          WalRecord.read(segment.file()::read, segment.getOffset(position), position);
      if (record == null) {
        throw new CorruptionException(
            "invalid record at position %d of %s"
                .formatted(position, WalSegment.getPath(segment.basePosition())));
      }
      return record.payload();
    } catch (CorruptionException | UncheckedIOException e) {
      if (position < startPosition) {
        return null; // A concurrent release closed or recycled the file.
      }
      throw e;
    }
  }

  /** Releases the segments that end at or below {@code position}, except the newest. */
  public void releaseBelow(long position) {
    Long newStartPosition = segments.floorKey(position);
    if (newStartPosition == null || newStartPosition == startPosition) {
      return;
    }
    beginWrite();
    startPosition = newStartPosition;
    syncHeader();
    while (segments.firstKey() < newStartPosition) {
      WalSegment released = segments.pollFirstEntry().getValue();
      released.file().close();
      spares.recycle(
          WalSegment.getPath(released.basePosition()), released.basePosition() >= scrubPosition);
    }
    segments.firstEntry().getValue().markAsFirst();
    // A recycled file must not reappear under its old name once it has new contents.
    disk.syncDirectory(WalSegment.DIRECTORY);
    writable = true;
  }

  /**
   * Selects whether a segment leaves the page cache once it is sealed. Only a restart and a
   * follower that lags read it then. Any thread may call this.
   */
  public void setEvictsPages(boolean evictsPages) {
    this.evictsPages = evictsPages;
  }

  /**
   * Continues in a file that has never held a record, and returns the position. No file with bytes
   * of earlier records is used again. The writing thread calls it, after an append.
   */
  public long beginScrub() {
    beginWrite();
    spares.trimTo(0);
    rollSegment();
    scrubPosition = endPosition;
    writable = true;
    return scrubPosition;
  }

  /**
   * Returns whether the files from before {@link #beginScrub} are durably gone. The writing thread
   * calls it.
   */
  public boolean tryFinishScrub() {
    if (startPosition < scrubPosition || spares.isDeleting()) {
      return false;
    }
    disk.syncDirectory(WalSegment.DIRECTORY);
    return true;
  }

  /** Frees the disk space of all but two spare segments. The writing thread calls it. */
  public void trimSpareSegments() {
    spares.trimTo(2);
  }

  @Override
  public void close() {
    spares.close();
    try {
      if (writable) {
        writable = false;
        activeSegment.file().sync();
      }
    } finally {
      segments.values().forEach(segment -> segment.file().close());
    }
  }

  /** Leaves the log unwritable unless the caller completes. */
  private void beginWrite() {
    if (!writable) {
      throw new IllegalStateException("the write-ahead log is closed or a write to it has failed");
    }
    writable = false;
  }

  private static int computeBatchBytes(List<ByteString> records) {
    int batchBytes = 0;
    for (ByteString record : records) {
      if (record.size() > MAX_RECORD_BYTES) {
        throw new IllegalArgumentException(
            "record has " + record.size() + " bytes; the limit is " + MAX_RECORD_BYTES);
      }
      batchBytes = Math.addExact(batchBytes, getStoredBytes(record.size()));
    }
    return batchBytes;
  }

  /**
   * Returns the zeros that extend a write to the end of its last block. A recycled file may have
   * left the page cache, and the kernel would read the rest of that block before the write.
   */
  private int computePaddingBytes(int batchBytes) {
    long endOffset = activeSegment.getOffset(endPosition) + batchBytes;
    int blockBytes = Math.min(ZEROS.length, settings.segmentBytes() / MIN_BLOCKS_PER_SEGMENT);
    return Math.clamp(activeFileBytes - endOffset, 0, Math.floorMod(-endOffset, blockBytes));
  }

  private ByteBuffer acquireBuffer(int batchBytes) {
    if (batchBytes > MAX_RETAINED_BUFFER_BYTES) {
      return ByteBuffer.allocate(batchBytes);
    }
    if (batchBytes > retainedBuffer.capacity()) {
      retainedBuffer = ByteBuffer.allocate(Math.min(2 * batchBytes, MAX_RETAINED_BUFFER_BYTES));
    }
    return retainedBuffer.clear().limit(batchBytes);
  }

  /** A segment that was not preallocated is left as soon as a spare file is ready. */
  private boolean needsNewSegment(int batchBytes) {
    long endOffset = activeSegment.getOffset(endPosition) + batchBytes;
    return endPosition > activeSegment.basePosition()
        && (endOffset > settings.segmentBytes()
            || (endOffset > activeFileBytes && spares.hasReadyFile()));
  }

  private void rollSegment() {
    WalSegment previous = activeSegment;
    WalSegment.Header sealedHeader = createHeader(true);
    nonce = random.nextInt();
    activeSegment = createSegment();
    activeFileBytes = activeSegment.file().getSize();
    previous.writeHeader(sealedHeader);
    previous.file().sync();
    if (evictsPages) {
      previous.file().evictPages(0, settings.segmentBytes());
    }
    spares.replenish();
  }

  /** Gives the file its name only after its header is durable. */
  private WalSegment createSegment() {
    String sparePath = spares.takePath();
    WalSegment segment = new WalSegment(endPosition, disk.open(sparePath));
    segment.writeHeader(createHeader(false));
    segment.file().sync();
    disk.rename(sparePath, WalSegment.getPath(endPosition));
    disk.syncDirectory(WalSegment.DIRECTORY);
    segments.put(endPosition, segment);
    return segment;
  }

  private void syncHeader() {
    activeSegment.writeHeader(createHeader(false));
    activeSegment.file().sync();
  }

  private WalSegment.Header createHeader(boolean sealed) {
    return new WalSegment.Header(startPosition, endPosition, nonce, sealed);
  }
}
