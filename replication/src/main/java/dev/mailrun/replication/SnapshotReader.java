package dev.mailrun.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.replication.proto.ReplicaRecord;
import dev.mailrun.replication.proto.SnapshotChunk;
import dev.mailrun.replication.proto.SnapshotRows;
import dev.mailrun.replication.proto.StoredSlots;
import dev.mailrun.storage.StateStore;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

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
    nextKey = encodeSlot(record.getState().getSlots().getFirstSlot());
  }

  static int computeChecksum(ByteString rows) {
    CRC32C checksum = new CRC32C();
    checksum.update(rows.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }

  SnapshotChunk.Builder readChunk(int chunkBytes) {
    StoredSlots slots = record.getState().getSlots();
    SnapshotRows.Builder rows = SnapshotRows.newBuilder();
    long remainingBytes = chunkBytes;
    while (tableIndex < TABLES.size() && remainingBytes > 0) {
      Table table = TABLES.get(tableIndex);
      try (KeyValueReader.Cursor cursor = view.openCursor(table, encodeSlot(slots.getEndSlot()))) {
        boolean found = cursor.seek(nextKey);
        for (; found && remainingBytes > 0; found = cursor.next()) {
          SnapshotRows.Row row = createRow(table, cursor);
          rows.addRows(row);
          remainingBytes -= row.getSerializedSize();
        }
        nextKey = found ? cursor.getKey() : encodeSlot(slots.getFirstSlot());
        tableIndex += found ? 0 : 1;
      }
    }
    ByteString encoded = rows.build().toByteString();
    return SnapshotChunk.newBuilder()
        .setRows(encoded)
        .setChecksum(computeChecksum(encoded))
        .setLast(tableIndex == TABLES.size());
  }

  private static SnapshotRows.Row createRow(Table table, KeyValueReader.Cursor cursor) {
    return SnapshotRows.Row.newBuilder()
        .setTableFormatId(table.getFormatId())
        .setKey(UnsafeByteOperations.unsafeWrap(cursor.getKey()))
        .setValue(UnsafeByteOperations.unsafeWrap(cursor.getValue()))
        .build();
  }

  private static byte[] encodeSlot(int slot) {
    return new byte[] {(byte) (slot >>> Byte.SIZE), (byte) slot};
  }

  @Override
  public void close() {
    view.close();
  }
}
