package dev.mailrun.engine.item;

import dev.mailrun.engine.store.Table;
import java.util.Arrays;

/** A store key that compares by content, for hash maps. */
public final class ItemKey {
  private final Table table;
  private final byte[] bytes;

  public ItemKey(Table table, byte[] bytes) {
    this.table = table;
    this.bytes = bytes;
  }

  /** Returns whether a run writes the value of this key only once. */
  public boolean isImmutable() {
    return table == Table.PAYLOADS;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ItemKey key && table == key.table && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    // Arrays.hashCode maps consecutive item numbers to few values: its multiplier is below 256.
    int hash = 0;
    for (byte value : bytes) {
      hash = hash * 257 + (value & 0xFF);
    }
    return hash;
  }
}
