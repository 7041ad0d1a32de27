package dev.mailrun.storage;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import java.util.List;

/** Maps all tables to one key space: a stored key is the table's format ID, then the key. */
public final class StoreKeys {
  public static final int SLOT_BYTES = Short.BYTES;

  /** The tables whose keys start with a slot. */
  public static final List<Table> SLOTTED_TABLES =
      Arrays.stream(Table.values()).filter(table -> table != Table.REPLICAS).toList();

  private StoreKeys() {}

  public static byte[] encodeKey(Table table, byte[] key) {
    byte[] storedKey = new byte[1 + key.length];
    storedKey[0] = (byte) table.getFormatId();
    System.arraycopy(key, 0, storedKey, 1, key.length);
    return storedKey;
  }

  public static byte[] decodeKey(byte[] storedKey) {
    return Arrays.copyOfRange(storedKey, 1, storedKey.length);
  }

  /** Returns the first two bytes of {@code key}, which is padded with zeros if it is shorter. */
  public static int decodeSlot(byte[] key) {
    return (key.length > 0 ? Byte.toUnsignedInt(key[0]) << Byte.SIZE : 0)
        | (key.length > 1 ? Byte.toUnsignedInt(key[1]) : 0);
  }

  /** Returns the least stored key of {@code slot}. */
  public static byte[] encodeSlotStart(Table table, int slot) {
    return encodeKey(table, Slots.encodeKeyPrefix(slot));
  }
}
