package dev.mailrun.cluster.time;

import dev.mailrun.cluster.wire.ClockMessage;
import dev.mailrun.cluster.wire.ClockStatus;

/**
 * What a reply that arrived at the monotonic time {@code receiveTime} says of a peer's clocks.
 *
 * @param possibleOffsets where true time can be, as far as the peer knows
 * @param wallStepped whether the peer's wall clock differs from its steady clock
 * @param mayLag see {@link SteadyClock#mayLag}
 * @param verified see {@link SteadyClock#isVerified}
 */
record PeerSample(
    long receiveTime,
    OffsetRange steadyOffset,
    OffsetRange wallOffset,
    OffsetRange possibleOffsets,
    boolean wallStepped,
    boolean mayLag,
    boolean verified,
    ClockStatus status) {

  static PeerSample fromReply(ClockMessage reply, long now) {
    long requestTime = reply.getRequestTimeNanos();
    long margin = SteadyClock.READING_ERROR_NANOS + OffsetRange.getMaxDrift(now - requestTime);
    OffsetRange steadyOffset =
        OffsetRange.fromReading(reply.getSteadyTimeNanos(), requestTime, now).widen(margin);
    return new PeerSample(
        now,
        steadyOffset,
        OffsetRange.fromReading(reply.getWallTimeNanos(), requestTime, now).widen(margin),
        steadyOffset.widen(reply.getUncertaintyNanos()).extendUpper(reply.getPossibleLagNanos()),
        SteadyClock.isStep(reply.getWallTimeNanos() - reply.getSteadyTimeNanos()),
        reply.getMayLag(),
        reply.getVerified(),
        reply.getStatus());
  }

  OffsetRange getVote(long now) {
    return steadyOffset.widen(OffsetRange.getMaxDrift(now - receiveTime));
  }

  OffsetRange getWallOffset(long now) {
    return wallOffset.widen(OffsetRange.getMaxDrift(now - receiveTime));
  }

  boolean hasSynchronized() {
    return status != ClockStatus.CLOCK_STATUS_UNSYNCHRONIZED;
  }

  /** Keeps the bounds of a faster earlier round trip, so that one slow reply widens nothing. */
  PeerSample narrow(PeerSample previous) {
    OffsetRange previousVote = previous.getVote(receiveTime);
    // An interrupted clock may have lagged, and its bounds would outlast its correction.
    if (previous.status == ClockStatus.CLOCK_STATUS_INTERRUPTED
        || !previousVote.overlaps(steadyOffset)) {
      return this;
    }
    OffsetRange previousWall = previous.getWallOffset(receiveTime);
    boolean sameWall = !wallStepped && !previous.wallStepped && previousWall.overlaps(wallOffset);
    return new PeerSample(
        receiveTime,
        steadyOffset.intersect(previousVote),
        sameWall ? wallOffset.intersect(previousWall) : wallOffset,
        possibleOffsets,
        wallStepped,
        mayLag,
        verified,
        status);
  }
}
