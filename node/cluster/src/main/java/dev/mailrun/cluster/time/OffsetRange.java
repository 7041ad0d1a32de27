package dev.mailrun.cluster.time;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds, in nanoseconds, on a clock's time since the epoch minus this node's monotonic time.
 * Unlike a reading, an offset stays valid as time passes, except for drift.
 */
record OffsetRange(long lower, long upper) {
  /** Returns the offsets of a clock that showed {@code time} between two monotonic times. */
  static OffsetRange fromReading(long time, long notBefore, long notAfter) {
    return new OffsetRange(time - notAfter, time - notBefore);
  }

  /**
   * Returns the range from the latest time that {@code quorum} clocks have reached to the earliest
   * that {@code quorum} clocks have not passed. It contains true time unless {@code quorum} clocks
   * are wrong in the same direction.
   */
  static OffsetRange combine(List<OffsetRange> clocks, int quorum) {
    long[] lowers = clocks.stream().mapToLong(OffsetRange::lower).sorted().toArray();
    long[] uppers = clocks.stream().mapToLong(OffsetRange::upper).sorted().toArray();
    return new OffsetRange(lowers[lowers.length - quorum], uppers[quorum - 1]);
  }

  /**
   * Returns the combined range if {@code quorum} of {@code clocks} may be within {@code maxSkew} of
   * each other, and otherwise null.
   */
  static @Nullable OffsetRange findAgreement(List<OffsetRange> clocks, int quorum, long maxSkew) {
    for (OffsetRange slowest : clocks) {
      OffsetRange window = new OffsetRange(slowest.upper, slowest.upper + maxSkew);
      if (clocks.stream().filter(window::overlaps).count() >= quorum) {
        return combine(clocks, quorum);
      }
    }
    return null;
  }

  long getWidth() {
    return upper - lower;
  }

  boolean contains(long offset) {
    return lower <= offset && offset <= upper;
  }

  boolean overlaps(OffsetRange other) {
    return lower <= other.upper && other.lower <= upper;
  }

  long clamp(long offset) {
    return Math.clamp(offset, lower, upper);
  }

  OffsetRange widen(long margin) {
    return new OffsetRange(lower - margin, upper + margin);
  }

  OffsetRange intersect(OffsetRange other) {
    return new OffsetRange(Math.max(lower, other.lower), Math.min(upper, other.upper));
  }
}
