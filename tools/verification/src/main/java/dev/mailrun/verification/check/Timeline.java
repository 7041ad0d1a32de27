package dev.mailrun.verification.check;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The known lower bounds, over true time, of a quantity that never decreases. */
final class Timeline {
  /** Both keys and values increase strictly. */
  private final NavigableMap<Long, Long> boundsByTime = new TreeMap<>();

  /** Notes that the quantity was at least {@code bound} at {@code micros}. */
  void addBound(long micros, long bound) {
    if (bound <= getBoundBefore(micros + 1)) {
      return;
    }
    boundsByTime.put(micros, bound);
    Map.Entry<Long, Long> later = boundsByTime.higherEntry(micros);
    while (later != null && later.getValue() <= bound) {
      boundsByTime.remove(later.getKey());
      later = boundsByTime.higherEntry(micros);
    }
  }

  /** Returns the highest bound that was known before {@code micros}, or 0. */
  long getBoundBefore(long micros) {
    Map.Entry<Long, Long> entry = boundsByTime.lowerEntry(micros);
    return entry == null ? 0 : entry.getValue();
  }
}
