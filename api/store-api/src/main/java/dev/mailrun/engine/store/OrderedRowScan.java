package dev.mailrun.engine.store;

import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads tables in key order. It keeps no cursor open between calls. */
final class OrderedRowScan implements RowScan {
  private static final int BUFFER_BYTES = 256 << 10;

  private final KeyValueReader snapshot;
  private final ArrayDeque<Table> tables;
  private final SlotRange slots;
  private final ArrayDeque<Mutation> rows = new ArrayDeque<>();
  private byte[] nextKey;

  OrderedRowScan(KeyValueReader snapshot, List<Table> tables, SlotRange slots) {
    this.snapshot = snapshot;
    this.tables = new ArrayDeque<>(tables);
    this.slots = slots;
    this.nextKey = Slots.encodeKeyPrefix(slots.firstSlot());
  }

  @Override
  public @Nullable Mutation readRow() {
    while (rows.isEmpty() && !tables.isEmpty()) {
      fillBuffer(tables.getFirst());
    }
    return rows.poll();
  }

  private void fillBuffer(Table table) {
    try (var cursor = snapshot.openCursor(table, Slots.encodeKeyPrefix(slots.endSlot()))) {
      var batch = new WriteBatch();
      boolean hasKey = cursor.seek(nextKey);
      for (; hasKey && batch.getSizeBytes() < BUFFER_BYTES; hasKey = cursor.next()) {
        batch.put(table, cursor.getKey(), cursor.getValue());
      }
      rows.addAll(batch.getMutations());
      nextKey = hasKey ? cursor.getKey() : Slots.encodeKeyPrefix(slots.firstSlot());
      if (!hasKey) {
        tables.removeFirst();
      }
    }
  }
}
