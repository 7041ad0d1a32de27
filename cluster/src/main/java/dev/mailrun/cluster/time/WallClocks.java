package dev.mailrun.cluster.time;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The wall clocks of a node and its sampled peers at one instant. A suspension makes a steady clock
 * lag but leaves its wall clock right, so they bound the lag of an agreement among steady clocks.
 */
final class WallClocks {
  private final List<OffsetRange> offsets = new ArrayList<>();

  /** The wall clocks that still match the steady clocks of their nodes. */
  private final List<OffsetRange> unsteppedOffsets = new ArrayList<>();

  private final boolean anyMayLag;

  WallClocks(SteadyClock steadyClock, Collection<PeerSample> samples, long now) {
    anyMayLag = steadyClock.mayLag() || samples.stream().anyMatch(PeerSample::mayLag);
    long ownOffset = steadyClock.getWallOffset().lower();
    add(
        new OffsetRange(ownOffset, ownOffset).widen(SteadyClock.READING_ERROR_NANOS),
        SteadyClock.isStep(ownOffset - steadyClock.getOffset()));
    for (PeerSample sample : samples) {
      // A peer that has not synchronized may be about to leave its wall clock.
      add(sample.getWallOffset(now), sample.wallStepped() || !sample.hasSynchronized());
    }
  }

  /**
   * Returns how many nanoseconds true time may be beyond {@code agreement}. One node whose two
   * clocks both match the agreement was not suspended, so its wall clock is a bound by itself. That
   * keeps the lag at 0 when one of two survivors has a wrong wall clock. It does not hold beside a
   * suspended node, because the two clocks of a restarted node match even if they are wrong.
   */
  long getPossibleLag(OffsetRange agreement) {
    long upperBound = OffsetRange.combine(offsets, getQuorum()).upper();
    for (OffsetRange offset : unsteppedOffsets) {
      if (!anyMayLag && offset.overlaps(agreement)) {
        upperBound = Math.min(upperBound, offset.upper());
      }
    }
    return Math.max(upperBound - agreement.upper(), 0);
  }

  boolean hasMajorityAt(long offset) {
    return offsets.stream().filter(range -> range.contains(offset)).count() >= getQuorum();
  }

  private int getQuorum() {
    return offsets.size() / 2 + 1;
  }

  private void add(OffsetRange offset, boolean stepped) {
    offsets.add(offset);
    if (!stepped) {
      unsteppedOffsets.add(offset);
    }
  }
}
