package dev.mailrun.storage.archive;

import org.jspecify.annotations.Nullable;

/** A cursor over sorted rows, with their tombstones and expired rows. It needs no closing. */
interface RowSource {
  /** Moves to the first row at or after {@code storedKey}. */
  void seek(byte[] storedKey);

  void next();

  /** Returns the key of the current row, or null at the end. The caller must not change it. */
  byte @Nullable [] getKey();

  /** Returns the block that has the current row, with its value. */
  Block readBlock();

  /** Returns the number of the current row in its block. */
  int getRow();

  default byte[] getValue() {
    return readBlock().getValue(getRow());
  }

  default long getBlockReadCount() {
    return 0;
  }

  /** Returns false if no key in {@code slot} has a prefix with that {@link KeyFilter} hash. */
  boolean mayContain(int slot, long hash);
}
