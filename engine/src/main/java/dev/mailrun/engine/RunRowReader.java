package dev.mailrun.engine;

import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayDeque;
import java.util.List;

/** Cuts the runs of some slots into backup chunks. Calls block and must not overlap. */
public final class RunRowReader {
  public static final int MAX_CHUNK_ROWS = 1024;

  /** A chunk ends with the row that reaches {@link Limits#PAGE_BYTES}. */
  public static final int MAX_CHUNK_BYTES = Limits.PAGE_BYTES + 2 * Limits.MAX_COMMIT_BYTES;

  private static final List<Table> TABLES = List.of(Table.RUNS, Table.OVERFLOW, Table.PAYLOADS);

  @SuppressWarnings("ArrayRecordComponent")
  private record KeyRange(Table table, byte[] firstKey, byte[] endKey) {}

  private final KeyValueReader snapshot;
  private final ArrayDeque<KeyRange> unreadRanges = new ArrayDeque<>();

  public RunRowReader(KeyValueReader snapshot, List<SlotRange> slotRanges) {
    this.snapshot = snapshot;
    for (SlotRange slots : slotRanges) {
      for (Table table : TABLES) {
        unreadRanges.add(
            new KeyRange(
                table,
                Slots.encodeKeyPrefix(slots.firstSlot()),
                Slots.encodeKeyPrefix(slots.endSlot())));
      }
    }
  }

  /** Returns the next rows. The chunk is empty once all rows have been read. */
  public BackupChunk readChunk() {
    BackupChunk.Builder chunk = BackupChunk.newBuilder();
    int sizeBytes = 0;
    while (!unreadRanges.isEmpty()) {
      KeyRange range = unreadRanges.removeFirst();
      try (KeyValueReader.Cursor cursor = snapshot.openCursor(range.table(), range.endKey())) {
        for (boolean found = cursor.seek(range.firstKey()); found; found = cursor.next()) {
          if (chunk.getRowsCount() == MAX_CHUNK_ROWS || sizeBytes >= Limits.PAGE_BYTES) {
            unreadRanges.addFirst(new KeyRange(range.table(), cursor.getKey(), range.endKey()));
            return chunk.build();
          }
          RunRow row = createRow(range.table(), cursor);
          chunk.addRows(row);
          sizeBytes += row.getSerializedSize();
        }
      }
    }
    return chunk.build();
  }

  private static RunRow createRow(Table table, KeyValueReader.Cursor cursor) {
    RunRow.Builder row =
        table == Table.RUNS
            ? RunRow.newBuilder().setRunId(RunKeys.decodeRunId(cursor.getKey()))
            : RunItems.decodeKey(cursor.getKey());
    return row.setValue(UnsafeByteOperations.unsafeWrap(cursor.getValue())).build();
  }
}
