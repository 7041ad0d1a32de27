package dev.mailrun.replication.group;

import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.checkpoint.RowCodec;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.ReplicaRecord;
import dev.mailrun.replication.proto.SnapshotChunk;
import dev.mailrun.storage.StateStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts one group's keys in a view of the store into chunks. Calls block and must not overlap. */
final class SnapshotReader implements AutoCloseable {

  /** Without state if the replica lost it before the view was opened. */
  final ReplicaRecord record;

  private final StateStore.Snapshot view;
  private @Nullable RowScan scan;

  SnapshotReader(StateStore store, int groupId) {
    view = store.openSnapshot();
    byte[] value = view.get(Table.REPLICAS, Records.encodeReplicaKey(groupId));
    record = value == null ? ReplicaRecord.getDefaultInstance() : Records.parseReplica(value);
    if (record.hasState()) {
      SlotRange slots = Records.decodeSlots(record.getState().getSlots());
      view.restrictTo(List.of(slots));
      scan = view.scanRows(RowCodec.TABLES, slots);
    }
  }

  SnapshotChunk.Builder readChunk(int chunkBytes) {
    WriteBatch rows = new WriteBatch();
    while (scan != null && rows.getSizeBytes() < chunkBytes) {
      Mutation row = scan.readRow();
      if (row == null) {
        scan = null;
      } else {
        rows.add(row);
      }
    }
    return SnapshotChunk.newBuilder().setRows(RowCodec.encode(rows)).setLast(scan == null);
  }

  @Override
  public void close() {
    view.close();
  }
}
