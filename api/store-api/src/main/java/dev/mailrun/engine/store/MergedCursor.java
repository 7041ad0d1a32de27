package dev.mailrun.engine.store;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.KeyValueReader.Cursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Merges two cursors that have no key in common. */
public final class MergedCursor implements Cursor {
  private final Runnable onClose;
  private Cursor current;
  private Cursor other;
  private byte @Nullable [] currentKey;
  private byte @Nullable [] otherKey;

  public MergedCursor(Cursor first, Cursor second, Runnable onClose) {
    this.current = first;
    this.other = second;
    this.onClose = onClose;
  }

  @Override
  public boolean seek(byte[] key) {
    otherKey = other.seek(key) ? other.getKey() : null;
    return selectLeastKey(current.seek(key));
  }

  @Override
  public boolean seekInPrefix(byte[] key, int prefixLength) {
    otherKey = other.seekInPrefix(key, prefixLength) ? other.getKey() : null;
    return selectLeastKey(current.seekInPrefix(key, prefixLength));
  }

  @Override
  public int skipEmptySlots(int firstSlot) {
    return Math.min(current.skipEmptySlots(firstSlot), other.skipEmptySlots(firstSlot));
  }

  @Override
  public long getBlockReadCount() {
    return current.getBlockReadCount() + other.getBlockReadCount();
  }

  @Override
  public boolean next() {
    return selectLeastKey(current.next());
  }

  @Override
  public byte[] getKey() {
    return requireNonNull(currentKey, "the cursor is not positioned on a key").clone();
  }

  @Override
  public byte[] getValue() {
    return current.getValue();
  }

  @Override
  public void close() {
    current.close();
    other.close();
    onClose.run();
  }

  private boolean selectLeastKey(boolean currentHasKey) {
    byte[] key = currentHasKey ? current.getKey() : null;
    if (otherKey != null && (key == null || Arrays.compareUnsigned(otherKey, key) < 0)) {
      Cursor previous = current;
      current = other;
      other = previous;
      currentKey = otherKey;
      otherKey = key;
    } else {
      currentKey = key;
    }
    return currentKey != null;
  }
}
