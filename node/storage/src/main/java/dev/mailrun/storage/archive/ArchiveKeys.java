package dev.mailrun.storage.archive;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;
import dev.mailrun.storage.StoreKeys;

/** Takes apart the keys of archive files, which are those of {@link StoreKeys}. */
final class ArchiveKeys {
  /** Follows the keys of all tables. */
  static final byte[] END = {-1};

  private static final Table[] TABLES = ArchiveRows.TABLES.toArray(Table[]::new);

  private ArchiveKeys() {}

  static int getSlot(byte[] storedKey) {
    return (storedKey.length > 1 ? Byte.toUnsignedInt(storedKey[1]) << Byte.SIZE : 0)
        | (storedKey.length > 2 ? Byte.toUnsignedInt(storedKey[2]) : 0);
  }

  /** Returns the least key of {@code slot} in the table of {@code storedKey}. */
  static byte[] getSlotStart(byte[] storedKey, int slot) {
    return new byte[] {storedKey[0], (byte) (slot >>> Byte.SIZE), (byte) slot};
  }

  static byte[] getNextTableStart(byte[] storedKey) {
    return new byte[] {(byte) (storedKey[0] + 1)};
  }

  /** Returns the length of the prefix that filters have, or 0 if the key is shorter. */
  static int getLookupLength(byte[] storedKey) {
    for (Table table : TABLES) {
      if (table.getFormatId() == storedKey[0]) {
        int length = ArchiveRows.getLookupLength(table, storedKey, 1);
        return length == 0 ? 0 : 1 + length;
      }
    }
    throw new IllegalArgumentException("table " + storedKey[0] + " is not in the archive");
  }
}
