package dev.mailrun.replication;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.proto.ReplicaRecord;
import dev.mailrun.replication.proto.SnapshotChunk;
import dev.mailrun.replication.proto.StoredSlots;
import dev.mailrun.storage.StateStore;
import java.util.Arrays;
import java.util.List;

/** Cuts one group's keys in a view of the store into chunks. Calls block and must not overlap. */
final class SnapshotReader implements AutoCloseable {
  static final List<Table> TABLES =
      Arrays.stream(Table.values()).filter(table -> table != Table.REPLICAS).toList();

  /** Without state if the replica lost it before the view was opened. */
  final ReplicaRecord record;

  private final StateStore.Snapshot view;
  private int tableIndex;
  private byte[] nextKey;

  SnapshotReader(StateStore store, int groupId) {
    view = store.openSnapshot();
    byte[] value = view.get(Table.REPLICAS, Records.encodeReplicaKey(groupId));
    record = value == null ? ReplicaRecord.getDefaultInstance() : Records.parseReplica(value);
    nextKey = Slots.encodeKeyPrefix(record.getState().getSlots().getFirstSlot());
  }

  SnapshotChunk.Builder readChunk(int chunkBytes) {
    StoredSlots slots = record.getState().getSlots();
    WriteBatch rows = new WriteBatch();
    while (tableIndex < TABLES.size() && rows.getSizeBytes() < chunkBytes) {
      Table table = TABLES.get(tableIndex);
      try (KeyValueReader.Cursor cursor =
          view.openCursor(table, Slots.encodeKeyPrefix(slots.getEndSlot()))) {
        boolean found = cursor.seek(nextKey);
        for (; found && rows.getSizeBytes() < chunkBytes; found = cursor.next()) {
          rows.put(table, cursor.getKey(), cursor.getValue());
        }
        nextKey = found ? cursor.getKey() : Slots.encodeKeyPrefix(slots.getFirstSlot());
        tableIndex += found ? 0 : 1;
      }
    }
    return SnapshotChunk.newBuilder()
        .setRows(RowCodec.encode(rows))
        .setLast(tableIndex == TABLES.size());
  }

  @Override
  public void close() {
    view.close();
  }
}
