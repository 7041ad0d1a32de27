package dev.mailrun.storage.archive;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** For each slot, the time up to which its rows have expired. An instance is immutable. */
final class Horizons {
  static final Horizons NONE = new Horizons(new int[] {0}, new long[] {0});

  private static final int RANGE_BYTES = Character.BYTES + Long.BYTES;

  /** Ascends from 0. A range of slots ends where the next one starts. */
  private final int[] firstSlots;

  private final long[] times;

  private Horizons(int[] firstSlots, long[] times) {
    this.firstSlots = firstSlots;
    this.times = times;
  }

  long getTime(int slot) {
    int index = Arrays.binarySearch(firstSlots, slot);
    return times[index < 0 ? -index - 2 : index];
  }

  /** Returns the first slot after {@code slot} that has another time. */
  int findEndSlot(int slot) {
    return Arrays.stream(firstSlots).filter(first -> first > slot).findFirst().orElse(Slots.COUNT);
  }

  long getMaxTime() {
    return Arrays.stream(times).max().orElseThrow();
  }

  Horizons withTime(SlotRange slots, LongUnaryOperator change) {
    int[] bounds = Arrays.copyOf(firstSlots, firstSlots.length + 2);
    bounds[bounds.length - 2] = slots.firstSlot();
    bounds[bounds.length - 1] = slots.endSlot();
    Arrays.sort(bounds);
    long[] newTimes = new long[bounds.length];
    int count = 0;
    for (int slot : bounds) {
      long time = slots.contains(slot) ? change.applyAsLong(getTime(slot)) : getTime(slot);
      if (slot < Slots.COUNT && (count == 0 || newTimes[count - 1] != time)) {
        bounds[count] = slot;
        newTimes[count++] = time;
      }
    }
    return new Horizons(Arrays.copyOf(bounds, count), Arrays.copyOf(newTimes, count));
  }

  byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(times.length * RANGE_BYTES);
    for (int index = 0; index < times.length; index++) {
      output.putChar((char) firstSlots[index]).putLong(times[index]);
    }
    return output.array();
  }

  static Horizons decode(ByteBuffer input) {
    int count = input.remaining() / RANGE_BYTES;
    var horizons = new Horizons(new int[count], new long[count]);
    for (int index = 0; index < count; index++) {
      horizons.firstSlots[index] = input.getChar();
      horizons.times[index] = input.getLong();
    }
    return horizons;
  }
}
