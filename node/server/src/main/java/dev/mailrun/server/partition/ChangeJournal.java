package dev.mailrun.server.partition;

import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.partition.format.ChangeRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Adds to each checkpoint the keys that it changes, from which a backup learns what is new. The
 * rows start with a slot, so they follow their partition through restarts, failovers and moves.
 *
 * <p>Each row names the log entries that it covers. A reader thus detects a gap, or a log that was
 * replaced, and copies those slots in full. So any replica may delete any row.
 */
public final class ChangeJournal {
  /** The tables from which a restore derives all others. */
  public static final List<Table> RUN_TABLES =
      List.of(
          Table.RUNS,
          Table.OVERFLOW,
          Table.PAYLOADS,
          Table.ARCHIVED_RUNS,
          Table.ARCHIVED_HISTORIES);

  /** A split halves its partition, so each row stays with its slots through this many splits. */
  private static final int SPLIT_DEPTH = 3;

  private final List<SlotRange> rowRanges = new ArrayList<>();
  private ChangeRow.Builder entries = ChangeRow.newBuilder();

  ChangeJournal(SlotRange slots, long position, long logTime) {
    divideSlots(slots, SPLIT_DEPTH);
    recordEntry(position, logTime);
  }

  private void divideSlots(SlotRange slots, int depth) {
    if (depth == 0 || slots.size() == 1) {
      rowRanges.add(slots);
    } else {
      int splitSlot = slots.firstSlot() + slots.size() / 2;
      divideSlots(new SlotRange(slots.firstSlot(), splitSlot), depth - 1);
      divideSlots(new SlotRange(splitSlot, slots.endSlot()), depth - 1);
    }
  }

  void recordEntry(long position, long logTime) {
    entries.addPositions(position).addLogTimes(logTime);
  }

  /** Ends the checkpoint in {@code batch}, to which it adds rows if {@code isStored}. */
  void drainWrites(WriteBatch batch, boolean isStored) {
    ChangeRow covered = entries.build();
    int lastIndex = covered.getPositionsCount() - 1;
    entries = ChangeRow.newBuilder();
    recordEntry(covered.getPositions(lastIndex), covered.getLogTimes(lastIndex));
    if (!isStored || lastIndex == 0) {
      return;
    }
    NavigableMap<Integer, ChangeRow.Builder> rowsByFirstSlot = new TreeMap<>();
    for (SlotRange slots : rowRanges) {
      rowsByFirstSlot.put(slots.firstSlot(), covered.toBuilder().setEndSlot(slots.endSlot()));
    }
    for (WriteBatch.Mutation mutation : batch.getMutations()) {
      if (RUN_TABLES.contains(mutation.table())) {
        rowsByFirstSlot
            .floorEntry(RunKeys.decodeSlot(mutation.key()))
            .getValue()
            .addKeys(UnsafeByteOperations.unsafeWrap(encodeChangedKey(mutation)));
      }
    }
    rowsByFirstSlot.forEach(
        (slot, row) ->
            batch.put(
                Table.BACKUP_CHANGES,
                encodeRowKey(slot, covered.getPositions(lastIndex)),
                row.build().toByteArray()));
  }

  /**
   * Returns an element of {@code ChangeRow.keys}. A record counts as a row of RUNS even if it is
   * archived: a checkpoint that both creates and archives a run does not delete it from RUNS,
   * although another replica's checkpoint may have stored it there.
   */
  public static byte[] encodeChangedKey(WriteBatch.Mutation mutation) {
    Table table = mutation.table() == Table.ARCHIVED_RUNS ? Table.RUNS : mutation.table();
    return ByteBuffer.allocate(1 + mutation.key().length)
        .put((byte) table.getFormatId())
        .put(mutation.key())
        .array();
  }

  /**
   * Returns the table of an element of {@code ChangeRow.keys} that starts with {@code formatId}.
   */
  public static Table decodeTable(byte formatId) {
    return RUN_TABLES.stream()
        .filter(table -> table.getFormatId() == formatId)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the end of the slots whose changes {@code row} lists. */
  public static int getEndSlot(ChangeRow row) {
    return row.hasRedaction() ? row.getRedaction().getEndSlot() : row.getEndSlot();
  }

  /** Returns the key of the row of the checkpoint that ends at {@code position}. */
  public static byte[] encodeRowKey(int firstSlot, long position) {
    return ByteBuffer.allocate(RunKeys.SLOT_BYTES + Long.BYTES)
        .putShort((short) firstSlot)
        .putLong(position)
        .array();
  }
}
