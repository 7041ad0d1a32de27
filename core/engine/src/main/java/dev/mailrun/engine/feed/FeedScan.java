package dev.mailrun.engine.feed;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.format.FeedRow;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeFilter;
import dev.mailrun.protocol.ChangeRange;
import dev.mailrun.protocol.ChangeSlice;
import dev.mailrun.protocol.FeedPosition;
import dev.mailrun.protocol.Prefixes;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.feed.FeedPositions;
import java.nio.ByteBuffer;
import java.util.NavigableMap;

/** One read of a partition's changes. It runs once, on any thread, and does bounded work. */
public final class FeedScan {
  /** The bytes of rows after which a scan ends, even if few of their changes have matched. */
  private static final int MAX_SCANNED_BYTES = 2 << 20;

  private final ChangeRange range;
  private final int slot;
  private final long timeEpoch;
  private final NavigableMap<byte[], WriteBatch.Mutation> unstoredRows;
  private final ByteString openRow;
  private final ChangeSlice.Builder slice = ChangeSlice.newBuilder();
  private long nextSequence;
  private long scannedBytes;
  private long matchedBytes;

  FeedScan(
      ChangeRange range,
      FeedPosition end,
      NavigableMap<byte[], WriteBatch.Mutation> unstoredRows,
      ByteString openRow) {
    this.range = range;
    this.slot = end.getSlot();
    this.timeEpoch = FeedPositions.getTimeEpoch(end.getFeedTime());
    this.unstoredRows = unstoredRows;
    this.openRow = openRow;
    slice.setEnd(FeedPositions.min(range.getEnd(), end));
  }

  /** Returns the key of the row whose last change has {@code feedTime} and {@code sequence}. */
  static byte[] encodeRowKey(int slot, long feedTime, long sequence) {
    return ByteBuffer.allocate(Short.BYTES + 2 * Long.BYTES)
        .putShort((short) slot)
        .putLong(feedTime)
        .putLong(sequence)
        .array();
  }

  /**
   * Returns a slice without a status. {@code store} may be newer than the scan, so only a status
   * from after this call tells whether a change has expired.
   */
  public ChangeSlice.Builder readSlice(KeyValueReader store) {
    FeedPosition start = range.getStart();
    byte[] startKey =
        encodeRowKey(slot, start.getFeedTime(), start.getSlot() == slot ? start.getSequence() : 0);
    boolean isInLastEpoch = FeedPositions.getTimeEpoch(start.getFeedTime()) == timeEpoch;
    long omittedTime = isInLastEpoch ? FeedPositions.getLogTime(start.getFeedTime()) - 1 : 0;
    try (KeyValueReader.Cursor rows =
        store.openCursorAfter(
            Table.ARCHIVED_CHANGES, Slots.encodeKeyPrefix(slot + 1), omittedTime)) {
      for (boolean found = rows.seek(startKey); found; found = rows.next()) {
        // An erasure may have replaced the row.
        WriteBatch.Mutation newer = unstoredRows.get(rows.getKey());
        if (!addRow(
            FeedRows.getBody(newer == null ? rows.getValue() : requireNonNull(newer.value())))) {
          return slice;
        }
      }
    }
    for (WriteBatch.Mutation row : unstoredRows.tailMap(startKey).values()) {
      if (!addRow(FeedRows.getBody(requireNonNull(row.value())))) {
        return slice;
      }
    }
    addRow(openRow);
    return slice;
  }

  /** Returns false once the slice is complete. */
  private boolean addRow(ByteString row) {
    for (Change change : StoredMessages.parse(FeedRow.parser(), row).getChangesList()) {
      // The store may by now have the rows that were in memory.
      if (change.getSequence() < nextSequence
          || FeedPositions.precedes(change, slot, range.getStart())) {
        continue;
      }
      if (!FeedPositions.precedes(change, slot, slice.getEnd())) {
        return false;
      }
      if (slice.getChangesCount() >= range.getMaxCount()
          || matchedBytes >= range.getMaxBytes()
          || scannedBytes >= MAX_SCANNED_BYTES) {
        slice.setEnd(FeedPositions.create(change.getFeedTime(), slot, change.getSequence()));
        return false;
      }
      nextSequence = change.getSequence() + 1;
      scannedBytes += change.getSerializedSize();
      if (matchesFilter(change, range.getFilter())) {
        slice.addChanges(change);
        matchedBytes += change.getSerializedSize();
      }
    }
    return true;
  }

  private static boolean matchesFilter(Change change, ChangeFilter filter) {
    if (filter.getTypesCount() > 0 && !filter.getTypesList().contains(change.getType())) {
      return false;
    }
    int runSlot = Slots.computeSlot(change.getRunId());
    return runSlot >= filter.getFirstSlot()
        && runSlot < filter.getEndSlot()
        && Prefixes.matchesRun(filter.getPrefix(), change.getRunId(), change.getWorkflow());
  }
}
