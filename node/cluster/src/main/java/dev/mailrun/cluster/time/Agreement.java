package dev.mailrun.cluster.time;

import dev.mailrun.cluster.wire.ClockAgreement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on true time that a majority of all members' clocks established. Every majority contains a
 * correct clock, so the bounds hold whichever minority is wrong. They stay valid when they are held
 * or passed to another node, because they widen by the drift and the round trip.
 *
 * @param time the monotonic time at which the ranges were valid
 * @param range the range of the steady clocks
 * @param possibleLag how far true time is beyond {@code range} if the steady clocks were suspended
 * @param wallRange the range of the wall clocks, or null if no majority of them is known to agree
 * @param hasMatchingWallClock whether a wall clock that has not stepped lies in {@code range}
 */
record Agreement(
    long time,
    OffsetRange range,
    long possibleLag,
    @Nullable OffsetRange wallRange,
    boolean hasMatchingWallClock) {
  /** A larger step of a majority of wall clocks is always quarantined: 1.5 s, less read errors. */
  static final long MAX_SHORT_LAG_NANOS = 1_495 * SteadyClock.NANOS_PER_MILLI;

  /**
   * Returns the agreement among {@code quorum} of the samples, or null if there is none.
   *
   * @param mayUseWallClocks whether the wall clocks decide if no sample is synchronized
   */
  static @Nullable Agreement countVotes(
      List<PeerSample> samples, int quorum, long maxSkew, boolean mayUseWallClocks, long now) {
    List<OffsetRange> votes =
        samples.stream()
            .filter(PeerSample::hasSynchronized)
            .filter(
                sample -> !sample.mayLag() || samples.stream().noneMatch(sample::isSupersededBy))
            .map(sample -> sample.getVote(now))
            .toList();
    OffsetRange wallRange = OffsetRange.findAgreement(listWalls(samples, now), quorum, maxSkew);
    OffsetRange range =
        votes.isEmpty() && mayUseWallClocks
            ? wallRange
            : OffsetRange.findAgreement(votes, quorum, maxSkew);
    return range == null
        ? null
        : new Agreement(now, range, 0, wallRange, false).coverWallClocks(samples, quorum);
  }

  /**
   * Returns whether all votes are copies of one steady clock that may have been suspended: the
   * other nodes have restarted and adopted it, and every wall clock is ahead of it.
   */
  static boolean dependsOnSuspendedClock(List<PeerSample> samples) {
    return samples.stream().filter(sample -> !sample.restarted()).count() <= 1
        && samples.stream().anyMatch(sample -> sample.restarted() && sample.hasSynchronized())
        && samples.stream().filter(PeerSample::hasSynchronized).allMatch(PeerSample::mayLag);
  }

  /** Returns the agreement of the wall clocks if they are a short lag ahead, or else this. */
  Agreement stepToWallClocks(List<PeerSample> samples) {
    OffsetRange target = wallRange;
    return target != null
            && samples.stream()
                .filter(PeerSample::mayLag)
                .anyMatch(sample -> sample.getStepTo(target, time) <= MAX_SHORT_LAG_NANOS)
        ? new Agreement(time, target, 0, target, false)
        : this;
  }

  /** Returns the bounds that one synchronized clock has held since its last agreement. */
  static Agreement fromClock(PeerSample clock, List<PeerSample> samples, long now) {
    long drift = MachineClocks.getMaxDrift(now - clock.receiveTime());
    return new Agreement(now, clock.possibleOffsets().widen(drift), 0, null, false)
        .coverWallClocks(samples, samples.size());
  }

  /** Returns the agreement that {@code message} stated between two monotonic times. */
  static Agreement fromMessage(ClockAgreement message, long notBefore, long notAfter) {
    return new Agreement(
        notBefore,
        new OffsetRange(
            message.getEarliestNanos() - notAfter, message.getLatestNanos() - notBefore),
        message.getPossibleLagNanos(),
        message.getWallLatestNanos() == 0
            ? null
            : new OffsetRange(
                message.getWallEarliestNanos() - notAfter,
                message.getWallLatestNanos() - notBefore),
        message.getHasMatchingWallClock());
  }

  /** Returns the bounds of an instant between two monotonic times. */
  ClockAgreement toMessage(long notBefore, long notAfter) {
    long drift = MachineClocks.getMaxDrift(Math.max(notAfter - time, time - notBefore));
    ClockAgreement.Builder message =
        ClockAgreement.newBuilder()
            .setEarliestNanos(notBefore + range.lower() - drift)
            .setLatestNanos(notAfter + range.upper() + drift)
            .setPossibleLagNanos(possibleLag)
            .setHasMatchingWallClock(hasMatchingWallClock);
    if (wallRange != null) {
      message
          .setWallEarliestNanos(notBefore + wallRange.lower() - drift)
          .setWallLatestNanos(notAfter + wallRange.upper() + drift);
    }
    return message.build();
  }

  OffsetRange getRange(long now) {
    return range.widen(MachineClocks.getMaxDrift(now - time));
  }

  /** Returns the highest time since the epoch that is possible at {@code now}. */
  long getUpperBoundNanos(long now) {
    return now + getRange(now).upper() + possibleLag;
  }

  /**
   * Returns whether this agreement is narrower than {@code other}. Of two disjoint ones the later
   * is better, since the earlier lags.
   */
  boolean isBetterThan(Agreement other, long now) {
    OffsetRange ownRange = getRange(now);
    OffsetRange otherRange = other.getRange(now);
    return ownRange.overlaps(otherRange)
        ? ownRange.getWidth() + possibleLag < otherRange.getWidth() + other.possibleLag
        : ownRange.lower() > otherRange.upper();
  }

  /**
   * Sets the possible lag to the time that {@code quorum} wall clocks have not passed. A suspension
   * can make a steady clock lag, but leaves its wall clock right. No single clock bounds the lag,
   * because a node whose two clocks match may have had both stopped.
   */
  private Agreement coverWallClocks(List<PeerSample> samples, int quorum) {
    long upperBound = OffsetRange.combine(listWalls(samples, time), quorum).upper();
    boolean hasMatch = !listMatchingWalls(samples, range, time).isEmpty();
    return new Agreement(time, range, Math.max(upperBound - range.upper(), 0), wallRange, hasMatch);
  }

  /**
   * Keeps a held agreement from widening for ever. It ends {@code margin} beyond the wall clocks
   * within reach that have not stepped and lie inside it, if those are at least two and a majority
   * of {@code samples}. It loses true time only if all of them have drifted that far the same way.
   */
  Agreement narrowToWallClocks(List<PeerSample> samples, long margin, long now) {
    OffsetRange current = getRange(now);
    List<OffsetRange> walls = listMatchingWalls(samples, current, now);
    if (walls.size() < 2 || 2 * walls.size() <= samples.size()) {
      return this;
    }
    OffsetRange narrowed =
        current.intersect(OffsetRange.combine(walls, walls.size()).widen(margin));
    return narrowed.equals(current) ? this : new Agreement(now, narrowed, possibleLag, null, true);
  }

  private static List<OffsetRange> listMatchingWalls(
      List<PeerSample> samples, OffsetRange range, long now) {
    return samples.stream()
        .filter(sample -> sample.hasSynchronized() && !sample.hasWallStepped())
        .map(sample -> sample.getWallOffset(now))
        .filter(range::overlaps)
        .toList();
  }

  private static List<OffsetRange> listWalls(List<PeerSample> samples, long now) {
    return samples.stream().map(sample -> sample.getWallOffset(now)).toList();
  }
}
