package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StoreKeys;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps the tables whose values the record log can hold to one key space. A log key is the key with
 * its slot replaced by a <i>shard</i>, which identifies the table and the slot.
 */
final class LogKeys {
  private static final List<Table> TABLES = List.of(Table.RUNS, Table.OVERFLOW, Table.PAYLOADS);
  static final int SHARD_COUNT = TABLES.size() * Slots.COUNT;

  private LogKeys() {}

  /** Returns null if the log cannot hold {@code key}. A key of RUNS is its own log key. */
  static byte @Nullable [] encodeKey(Table table, byte[] key) {
    int slot = StoreKeys.decodeSlot(key);
    return TABLES.contains(table)
            && key.length >= StoreKeys.SLOT_BYTES
            && key.length <= RecordEntry.MAX_KEY_BYTES
            && slot < Slots.COUNT
        ? replacePrefix(key, getShard(table, slot))
        : null;
  }

  static byte[] decodeKey(byte[] logKey) {
    return replacePrefix(logKey, decodeShard(logKey) % Slots.COUNT);
  }

  static Table decodeTable(byte[] logKey) {
    return TABLES.get(decodeShard(logKey) / Slots.COUNT);
  }

  static int decodeShard(byte[] logKey) {
    return StoreKeys.decodeSlot(logKey);
  }

  static boolean isRunShard(int shard) {
    return shard < Slots.COUNT;
  }

  /** Returns whether the log can hold rows of {@code table}, as records or in their entries. */
  static boolean hasRowsOf(Table table) {
    return TABLES.contains(table) || IndexKeyCodec.canPack(table);
  }

  /** Returns the shard whose entries hold the rows of {@code table} in {@code slot}. */
  static int getShard(Table table, int slot) {
    return Math.max(TABLES.indexOf(table), 0) * Slots.COUNT + slot;
  }

  private static byte[] replacePrefix(byte[] key, int prefix) {
    return StoreKeys.decodeSlot(key) == prefix
        ? key
        : ByteBuffer.wrap(key.clone()).putChar((char) prefix).array();
  }
}
