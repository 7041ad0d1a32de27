package dev.mailrun.replication.group;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.checkpoint.RowCodec;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.EncodedRows;
import dev.mailrun.replication.proto.ReplicaRecord;
import dev.mailrun.storage.StateStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts some of a group's slots in a view of the store into chunks. Calls block and must not
 * overlap.
 */
final class SnapshotReader implements AutoCloseable {
  /** An {@code ArchiveExport} has the others. */
  private static final List<Table> TABLES =
      RowCodec.TABLES.stream().filter(table -> !ArchiveRows.isArchiveTable(table)).toList();

  /** Without state if the replica lost it before the view was opened. */
  final ReplicaRecord record;

  private final StateStore.Snapshot view;
  private @Nullable RowScan scan;
  private @Nullable SlotRange scannedSlots;
  private boolean exhausted;

  SnapshotReader(StateStore store, int groupId) {
    view = store.openSnapshot();
    byte[] value = view.get(Table.REPLICAS, Records.encodeReplicaKey(groupId));
    record = value == null ? ReplicaRecord.getDefaultInstance() : Records.parseReplica(value);
  }

  /** Returns whether {@link #readRows} has begun to read {@code slots}. */
  boolean hasBegun(SlotRange slots) {
    return slots.equals(scannedSlots);
  }

  /** Reads from the first of {@code ranges}. Later calls may pass only a suffix of that list. */
  EncodedRows readRows(List<SlotRange> ranges, int chunkBytes) {
    if (scan == null || !hasBegun(ranges.getFirst())) {
      view.restrictTo(ranges);
      scannedSlots = ranges.getFirst();
      scan = view.scanRows(TABLES, scannedSlots);
      exhausted = false;
    }
    WriteBatch rows = new WriteBatch();
    while (!exhausted && rows.getSizeBytes() < chunkBytes) {
      Mutation row = scan.readRow();
      if (row == null) {
        exhausted = true;
      } else {
        rows.add(row);
      }
    }
    return RowCodec.encode(rows);
  }

  boolean isExhausted() {
    return exhausted;
  }

  @Override
  public void close() {
    view.close();
  }
}
