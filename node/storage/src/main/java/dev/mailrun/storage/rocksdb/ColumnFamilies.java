package dev.mailrun.storage.rocksdb;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Slots;

/**
 * Assigns each key to one of RocksDB's column families, which are numbered from 0.
 *
 * <p>Family 0 holds the indexes: small, mostly short-lived keys that are scanned. Each other family
 * holds the records, items and payloads of an eighth of the slots. A compaction then needs an
 * eighth of the time and of the temporary space, so each family can merge many more flushes at
 * once.
 */
public final class ColumnFamilies {
  static final int INDEXES = 0;
  private static final int SHARD_COUNT = 8;
  static final int COUNT = 1 + SHARD_COUNT;

  private ColumnFamilies() {}

  static String getName(int family) {
    return family == INDEXES ? "default" : "runs-" + family;
  }

  /** Returns the family of {@code key}. Within a table, a greater key has no lesser family. */
  public static int findFamily(Table table, byte[] key) {
    return switch (table) {
      case RUNS, OVERFLOW, PAYLOADS -> {
        int slotBound = key.length == 0 ? 0 : Byte.toUnsignedInt(key[0]) << Byte.SIZE;
        yield 1 + Math.min(slotBound * SHARD_COUNT / Slots.COUNT, SHARD_COUNT - 1);
      }
      default -> INDEXES;
    };
  }
}
