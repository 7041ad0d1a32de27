package dev.mailrun.storage;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.KeyValueReader.Cursor;
import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges the records of the log, which it sorts slot by slot, with those of the ordered store. */
final class RecordCursor implements Cursor {
  private final RecordSegments segments;
  private final RecordIndex.Snapshot index;
  private final Cursor orderedCursor;
  private final byte[] endKey;
  private final int endSlot;
  private final Runnable onClose;

  /** The log's records of one slot, from the current key on. */
  private final NavigableMap<byte[], RecordLocation> locations =
      new TreeMap<>(Arrays::compareUnsigned);

  private int nextSlot;
  private byte @Nullable [] orderedKey;
  private byte @Nullable [] currentKey;

  RecordCursor(
      RecordSegments segments,
      RecordIndex.Snapshot index,
      Cursor orderedCursor,
      byte[] endKey,
      Runnable onClose) {
    this.segments = segments;
    this.index = index;
    this.orderedCursor = orderedCursor;
    this.endKey = endKey;
    int lastSlot = Fingerprint.decodeSlot(endKey);
    this.endSlot = Math.min(Slots.COUNT, endKey.length > Short.BYTES ? lastSlot + 1 : lastSlot);
    this.onClose = onClose;
  }

  @Override
  public boolean seek(byte[] key) {
    locations.clear();
    nextSlot = Fingerprint.decodeSlot(key);
    orderedKey = orderedCursor.seek(key) ? orderedCursor.getKey() : null;
    return selectKey(key);
  }

  @Override
  public boolean next() {
    byte[] key = getKey();
    locations.remove(key);
    if (Arrays.equals(key, orderedKey)) {
      orderedKey = orderedCursor.next() ? orderedCursor.getKey() : null;
    }
    return selectKey(key);
  }

  @Override
  public byte[] getKey() {
    return requireNonNull(currentKey, "the cursor is not positioned on a key").clone();
  }

  @Override
  public byte[] getValue() {
    RecordLocation location = locations.get(getKey());
    if (location == null) {
      return orderedCursor.getValue();
    }
    ByteBuffer body = segments.readBody(location);
    RecordBody.readKey(body);
    return RecordBody.readValue(body);
  }

  @Override
  public void close() {
    orderedCursor.close();
    onClose.run();
  }

  private boolean selectKey(byte[] minKey) {
    while (locations.isEmpty() && nextSlot < endSlot) {
      nextSlot = index.findUsedSlot(nextSlot, endSlot);
      if (nextSlot < endSlot) {
        loadSlot(nextSlot++, minKey);
      }
    }
    boolean isLogFirst =
        !locations.isEmpty()
            && (orderedKey == null || Arrays.compareUnsigned(locations.firstKey(), orderedKey) < 0);
    currentKey = isLogFirst ? locations.firstKey() : orderedKey;
    return currentKey != null;
  }

  private void loadSlot(int slot, byte[] minKey) {
    for (RecordLocation location : index.listLocations(slot)) {
      byte[] key = RecordBody.readKey(segments.readBody(location));
      if (Arrays.compareUnsigned(key, minKey) >= 0 && Arrays.compareUnsigned(key, endKey) < 0) {
        locations.put(key, location);
      }
    }
  }
}
