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

  /**
   * The wall clocks that still match the steady clocks of their nodes. Those of a restarted node
   * match even if they are wrong, so they do not count beside a node that may lag.
   */
  private final List<OffsetRange> trustedOffsets = new ArrayList<>();

  private final boolean anyMayLag;

  WallClocks(SteadyClock steadyClock, Collection<PeerSample> samples, long now) {
    anyMayLag = steadyClock.mayLag() || samples.stream().anyMatch(PeerSample::mayLag);
    long ownOffset = steadyClock.getWallOffset().lower();
    add(
        new OffsetRange(ownOffset, ownOffset).widen(SteadyClock.READING_ERROR_NANOS),
        !SteadyClock.isStep(ownOffset - steadyClock.getOffset()),
        steadyClock.isVerified());
    for (PeerSample sample : samples) {
      // A peer that has not synchronized may be about to leave its wall clock.
      boolean matches = !sample.wallStepped() && sample.hasSynchronized();
      add(sample.getWallOffset(now), matches, sample.verified());
    }
  }

  /**
   * Returns how many nanoseconds true time may be beyond {@code agreement}. One node whose two
   * clocks both match the agreement was not suspended, so its wall clock is a bound by itself. That
   * keeps the lag at 0 when one of two survivors has a wrong wall clock.
   */
  long getPossibleLag(OffsetRange agreement) {
    long upperBound = OffsetRange.combine(offsets, getQuorum()).upper();
    for (OffsetRange offset : trustedOffsets) {
      if (offset.overlaps(agreement)) {
        upperBound = Math.min(upperBound, offset.upper());
      }
    }
    return Math.max(upperBound - agreement.upper(), 0);
  }

  boolean mayAnyLag() {
    return anyMayLag;
  }

  boolean hasMajorityAt(long offset) {
    return offsets.stream().filter(range -> range.contains(offset)).count() >= getQuorum();
  }

  private int getQuorum() {
    return offsets.size() / 2 + 1;
  }

  private void add(OffsetRange offset, boolean matchesSteadyClock, boolean verified) {
    offsets.add(offset);
    if (matchesSteadyClock && (verified || !anyMayLag)) {
      trustedOffsets.add(offset);
    }
  }
}
