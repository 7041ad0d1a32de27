package dev.mailrun.engine.restore;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.RecordCompression;
import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts the runs of some slots into backup chunks. Calls block and must not overlap. */
public final class RunRowReader {
  public static final int MAX_CHUNK_ROWS = 1024;

  /** A chunk ends with the row that reaches {@link Limits#PAGE_BYTES}. */
  public static final int MAX_CHUNK_BYTES = Limits.PAGE_BYTES + 2 * Limits.MAX_COMMIT_BYTES;

  private static final List<Table> TABLES = List.of(Table.RUNS, Table.OVERFLOW, Table.PAYLOADS);

  private final ArrayDeque<RowScan> scans = new ArrayDeque<>();

  public RunRowReader(KeyValueReader snapshot, List<SlotRange> slotRanges) {
    for (SlotRange slots : slotRanges) {
      scans.add(snapshot.scanRows(TABLES, slots));
      scans.add(new CursorScan(snapshot, Table.ARCHIVED_RUNS, slots));
      scans.add(new CursorScan(snapshot, Table.ARCHIVED_HISTORIES, slots));
    }
  }

  /** Returns the next rows. The chunk is empty once all rows have been read. */
  public BackupChunk readChunk() {
    BackupChunk.Builder chunk = BackupChunk.newBuilder();
    int sizeBytes = 0;
    while (!scans.isEmpty()
        && chunk.getRowsCount() < MAX_CHUNK_ROWS
        && sizeBytes < Limits.PAGE_BYTES) {
      Mutation stored = scans.getFirst().readRow();
      if (stored == null) {
        scans.removeFirst();
      } else {
        RunRow row = createRow(stored);
        chunk.addRows(row);
        sizeBytes += row.getSerializedSize();
      }
    }
    return chunk.build();
  }

  static RunRow createRow(Mutation stored) {
    byte[] value = requireNonNull(stored.value());
    if (ArchiveRows.isArchiveTable(stored.table())) {
      return ArchiveBackups.createRow(stored.table(), stored.key(), value);
    }
    RunRow.Builder row;
    if (stored.table() == Table.RUNS) {
      row = RunRow.newBuilder().setRunId(RunKeys.decodeRunId(stored.key()));
      value = RecordCompression.decompressRecord(value);
    } else {
      row = RunItems.decodeKey(stored.key());
    }
    return row.setValue(UnsafeByteOperations.unsafeWrap(value)).build();
  }

  /** Unlike a store's own scan, it yields the archive's values without their compression. */
  private static final class CursorScan implements RowScan {
    private final KeyValueReader snapshot;
    private final Table table;
    private final SlotRange slots;
    private KeyValueReader.@Nullable Cursor cursor;

    CursorScan(KeyValueReader snapshot, Table table, SlotRange slots) {
      this.snapshot = snapshot;
      this.table = table;
      this.slots = slots;
    }

    @Override
    public @Nullable Mutation readRow() {
      boolean isFirst = cursor == null;
      if (cursor == null) {
        cursor = snapshot.openCursor(table, Slots.encodeKeyPrefix(slots.endSlot()));
      }
      if (isFirst ? cursor.seek(Slots.encodeKeyPrefix(slots.firstSlot())) : cursor.next()) {
        return new Mutation(table, cursor.getKey(), cursor.getValue());
      }
      cursor.close();
      return null;
    }
  }

  /** Returns the number of runs whose record is among {@code rows}. A key is not a run. */
  public static long countRuns(List<RunRow> rows) {
    return rows.stream()
        .filter(row -> row.getItemKind() == 0)
        .filter(row -> !RecordCodec.decodeRecord(row.getValue().toByteArray()).hasKeyRecord())
        .count();
  }
}
