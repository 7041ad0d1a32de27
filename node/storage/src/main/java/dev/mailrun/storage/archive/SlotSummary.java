package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.SlotRange;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The times and the size of a file's rows in each slot that has any. Partitions expire and leave
 * independently, so only this tells whether a file is still needed.
 */
final class SlotSummary {
  /** Collects the rows of a file. */
  static final class Builder {
    private static final class Entry {
      long minTime = Long.MAX_VALUE;
      long maxTime = Long.MIN_VALUE;
      long sizeBytes;
    }

    private final Map<Integer, Entry> entriesBySlot = new HashMap<>();

    void addRow(int slot, long time, int rowBytes) {
      Entry entry = entriesBySlot.computeIfAbsent(slot, _ -> new Entry());
      entry.minTime = Math.min(entry.minTime, time);
      entry.maxTime = Math.max(entry.maxTime, time);
      entry.sizeBytes += rowBytes;
    }

    byte[] encode() {
      ByteBuffer output = ByteBuffer.allocate(entriesBySlot.size() * ENTRY_BYTES);
      for (int slot : entriesBySlot.keySet().stream().mapToInt(key -> key).sorted().toArray()) {
        Entry entry = requireNonNull(entriesBySlot.get(slot));
        output.putChar((char) slot).putLong(entry.minTime).putLong(entry.maxTime);
        output.putFloat((float) entry.sizeBytes);
      }
      return output.array();
    }
  }

  private static final int MIN_TIME_OFFSET = Character.BYTES;
  private static final int MAX_TIME_OFFSET = MIN_TIME_OFFSET + Long.BYTES;
  private static final int SIZE_OFFSET = MAX_TIME_OFFSET + Long.BYTES;
  private static final int ENTRY_BYTES = SIZE_OFFSET + Float.BYTES;

  private final ByteBuffer entries;
  private final long minTime;

  SlotSummary(byte[] encoded) {
    entries = ByteBuffer.wrap(encoded);
    minTime = IntStream.range(0, getCount()).mapToLong(this::getMinTime).min().orElse(0);
  }

  int getCount() {
    return entries.limit() / ENTRY_BYTES;
  }

  /** Returns the index of the first entry at or after {@code slot}, or the number of entries. */
  int findCeiling(int slot) {
    int low = 0;
    for (int high = getCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (getSlot(middle) < slot) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int getSlot(int index) {
    return entries.getChar(index * ENTRY_BYTES);
  }

  long getMinTime() {
    return minTime;
  }

  long getMinTime(int index) {
    return entries.getLong(index * ENTRY_BYTES + MIN_TIME_OFFSET);
  }

  long getMaxTime(int index) {
    return entries.getLong(index * ENTRY_BYTES + MAX_TIME_OFFSET);
  }

  double sumRowBytes(SlotRange slots) {
    return IntStream.range(findCeiling(slots.firstSlot()), findCeiling(slots.endSlot()))
        .mapToDouble(this::getRowBytes)
        .sum();
  }

  /** Returns the size before the compression of blocks. */
  double getRowBytes(int index) {
    return entries.getFloat(index * ENTRY_BYTES + SIZE_OFFSET);
  }
}
