package dev.mailrun.engine.query;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the keys of an index against a budget, and omits each seek whose result it knows. */
final class KeyReader {
  private final KeyValueReader.Cursor cursor;
  private final @Nullable Table scopeTable;
  private final ScanBudget budget;

  /** Within its scope, the index has no key above this one and below {@link #currentKey}. */
  private byte @Nullable [] gapStart;

  private byte @Nullable [] currentKey;

  private long chargedReadCount;

  /**
   * Creates a reader whose seeks stay within the prefix by which {@code scopeTable} is looked up,
   * unless that is null. The archive then skips the files that lack the label or the workflow.
   */
  KeyReader(KeyValueReader.Cursor cursor, @Nullable Table scopeTable, ScanBudget budget) {
    this.scopeTable = scopeTable;
    this.cursor = cursor;
    this.budget = budget;
  }

  /** Returns the least key at or above {@code prefix + minSuffix}, if it has that prefix. */
  byte @Nullable [] seekInPrefix(byte[] prefix, byte[] minSuffix) {
    return filterByPrefix(seekKey(joinKey(prefix, minSuffix)), prefix);
  }

  /** Returns the key after the last result, which was not null, if it has {@code prefix}. */
  byte @Nullable [] readNextInPrefix(byte[] prefix) {
    budget.chargeNext();
    gapStart = requireNonNull(currentKey);
    updateCurrentKey(cursor.next());
    return filterByPrefix(currentKey, prefix);
  }

  /** Returns a slot from {@code firstSlot} on that no key precedes, or {@link Slots#COUNT}. */
  int findUsedSlot(int firstSlot) {
    if (scopeTable != null) {
      budget.chargeSeek();
      gapStart = null;
      return cursor.skipEmptySlots(firstSlot);
    }
    byte[] key = seekKey(Slots.encodeKeyPrefix(firstSlot));
    return key == null ? Slots.COUNT : RunKeys.decodeSlot(key);
  }

  private byte @Nullable [] seekKey(byte[] key) {
    int scopeLength = scopeTable == null ? 0 : ArchiveRows.getLookupLength(scopeTable, key);
    if (gapStart == null
        || (scopeTable != null && scopeLength == 0)
        || filterByPrefix(gapStart, Arrays.copyOf(key, scopeLength)) == null
        || Arrays.compareUnsigned(key, gapStart) <= 0
        || (currentKey != null && Arrays.compareUnsigned(key, currentKey) > 0)) {
      budget.chargeSeek();
      gapStart = key;
      updateCurrentKey(cursor.seekInPrefix(key, scopeLength));
    }
    return currentKey;
  }

  private void updateCurrentKey(boolean found) {
    currentKey = found ? cursor.getKey() : null;
    long readCount = cursor.getBlockReadCount();
    budget.chargeBlockReads(readCount - chargedReadCount);
    chargedReadCount = readCount;
  }

  private static byte @Nullable [] filterByPrefix(byte @Nullable [] key, byte[] prefix) {
    return key != null
            && key.length >= prefix.length
            && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)
        ? key
        : null;
  }

  static byte[] joinKey(byte[] prefix, byte[] suffix) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, key, prefix.length, suffix.length);
    return key;
  }
}
