package dev.mailrun.storage.wal;

import com.google.protobuf.ByteString;
import dev.mailrun.storage.disk.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Replays the valid prefix of a write-ahead log, in whole batches, and classifies what follows it.
 * Nothing on disk changes before {@link #openLog}, so the caller can first record a corruption.
 *
 * <table>
 *   <caption>Recovery cases</caption>
 *   <tr><th>Finding<th>Status
 *   <tr><td>No segment<td>MISSING
 *   <tr><td>The newest segment's batches end at or after its synced position<td>INTACT
 *   <tr><td>The same, followed by records of an incomplete batch<td>TORN_TAIL
 *   <tr><td>A segment's batches end before its synced position<td>CORRUPT
 *   <tr><td>A segment's header is invalid<td>CORRUPT
 *   <tr><td>No segment begins at the start position, or where the previous one ends<td>CORRUPT
 *   <tr><td>The newest segment is sealed<td>CORRUPT
 * </table>
 */
public final class WalRecovery {
  /** What recovery found. */
  public enum Status {
    /** There is no log, which is correct only for a new node. */
    MISSING,
    INTACT,
    /** The last batch is incomplete. It was not synced, so nothing relied on it. */
    TORN_TAIL,
    /** Synced records are lost. */
    CORRUPT
  }

  /** Receives the replayed records in order. */
  public interface RecordVisitor {
    void visit(long position, ByteString record);
  }

  private final Disk disk;
  private final List<Long> validBasePositions = new ArrayList<>();
  private Status status = Status.INTACT;
  private String detail = "no damage";
  private long startPosition;
  private long endPosition;

  private WalRecovery(Disk disk) {
    this.disk = disk;
  }

  public static WalRecovery replay(Disk disk, RecordVisitor visitor) {
    WalRecovery recovery = new WalRecovery(disk);
    recovery.replaySegments(visitor);
    return recovery;
  }

  public Status getStatus() {
    return status;
  }

  /** Describes the finding for the operator. */
  public String getDetail() {
    return detail;
  }

  /** Returns the end of the valid prefix. */
  public long getEndPosition() {
    return endPosition;
  }

  /**
   * Discards everything after the valid prefix, syncs the prefix and opens it for appending. After
   * CORRUPT, the positions of the lost records are used again.
   *
   * @param background zero-fills and deletes files; no append waits for it
   */
  public WriteAheadLog openLog(WalSettings settings, Executor background, RandomGenerator random) {
    disk.createDirectory(WalSegment.DIRECTORY);
    deleteSegments(base -> base >= startPosition && !validBasePositions.contains(base));
    SpareSegments spares = new SpareSegments(disk, settings, background);
    WriteAheadLog log =
        new WriteAheadLog(disk, settings, spares, random, validBasePositions, endPosition);
    // Only now is the header that released these segments certain to be synced.
    deleteSegments(base -> base < startPosition);
    return log;
  }

  private void deleteSegments(Predicate<Long> basePositionFilter) {
    WalSegment.listBasePositions(disk).reversed().stream()
        .filter(basePositionFilter)
        .forEach(basePosition -> disk.delete(WalSegment.getPath(basePosition)));
    disk.syncDirectory(WalSegment.DIRECTORY);
  }

  private void replaySegments(RecordVisitor visitor) {
    NavigableMap<Long, WalSegment.@Nullable Header> headers = readHeaders();
    if (headers.isEmpty()) {
      setFinding(Status.MISSING, "no segment exists");
      return;
    }
    endPosition = startPosition;
    // Segments below startPosition remain from an interrupted release.
    for (var entry : headers.tailMap(startPosition, true).entrySet()) {
      long basePosition = entry.getKey();
      WalSegment.Header header = entry.getValue();
      if (header == null) {
        setFinding(Status.CORRUPT, WalSegment.getPath(basePosition) + " has an invalid header");
      } else if (basePosition != endPosition) {
        setFinding(Status.CORRUPT, "positions " + endPosition + "-" + basePosition + " are lost");
      } else {
        replaySegment(basePosition, header, visitor);
        if (header.sealed() && basePosition == headers.lastKey() && status != Status.CORRUPT) {
          setFinding(Status.CORRUPT, WalSegment.getPath(endPosition) + " is missing");
        }
      }
      if (status == Status.CORRUPT) {
        return;
      }
    }
  }

  private NavigableMap<Long, WalSegment.@Nullable Header> readHeaders() {
    NavigableMap<Long, WalSegment.@Nullable Header> headers = new TreeMap<>();
    for (long basePosition : WalSegment.listBasePositions(disk)) {
      WalSegment segment = WalSegment.open(disk, basePosition);
      try (Disk.OpenFile _ = segment.file()) {
        WalSegment.Header header = segment.readHeader();
        headers.put(basePosition, header);
        // Without a readable header, the log is assumed to start at its first file.
        long knownStart = header != null ? header.startPosition() : headers.firstKey();
        startPosition = Math.max(startPosition, knownStart);
      }
    }
    return headers;
  }

  private void replaySegment(long basePosition, WalSegment.Header header, RecordVisitor visitor) {
    validBasePositions.add(basePosition);
    WalSegment segment = WalSegment.open(disk, basePosition);
    List<WalRecord> batch = new ArrayList<>();
    try (Disk.OpenFile file = segment.file()) {
      WalRecord.Source source = new ReadAheadSource(file);
      WalRecord record = readLiveRecord(source, segment, header, basePosition);
      while (record != null) {
        batch.add(record);
        if (record.endsBatch()) {
          batch.forEach(member -> visitor.visit(member.position(), member.payload()));
          batch.clear();
          endPosition = record.getEndPosition();
        }
        record = readLiveRecord(source, segment, header, record.getEndPosition());
      }
    }
    if (endPosition < header.syncedPosition()) {
      setFinding(
          Status.CORRUPT,
          "%s is valid up to position %d but was synced up to %d"
              .formatted(WalSegment.getPath(basePosition), endPosition, header.syncedPosition()));
    } else if (!batch.isEmpty()) {
      setFinding(Status.TORN_TAIL, "the unsynced batch at position " + endPosition + " is torn");
    }
  }

  /** Rejects the remains of a recycled file, and of a batch that an earlier recovery discarded. */
  private static @Nullable WalRecord readLiveRecord(
      WalRecord.Source source, WalSegment segment, WalSegment.Header header, long position) {
    WalRecord record = WalRecord.read(source, segment.getOffset(position), position);
    boolean live =
        record != null && (position < header.syncedPosition() || record.nonce() == header.nonce());
    return live ? record : null;
  }

  private void setFinding(Status status, String detail) {
    this.status = status;
    this.detail = detail;
  }
}
