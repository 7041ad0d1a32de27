package dev.mailrun.cluster.time;

import dev.mailrun.cluster.wire.ClockMessage;
import dev.mailrun.cluster.wire.ClockStatus;
import org.jspecify.annotations.Nullable;

/**
 * What a reply that arrived at the monotonic time {@code receiveTime} says of a peer's clocks.
 *
 * @param possibleOffsets where true time can be, as far as the peer knows
 * @param wallError how far the peer's wall clock is ahead of its steady clock
 * @param restarted whether no majority has voted since the peer started
 * @param mayLag see {@link SteadyClock#mayLag}
 * @param agreement the peer's agreement, or null if it has none
 */
record PeerSample(
    long receiveTime,
    OffsetRange steadyOffset,
    OffsetRange wallOffset,
    OffsetRange possibleOffsets,
    long wallError,
    ClockStatus status,
    boolean restarted,
    boolean mayLag,
    UptimeReading uptime,
    @Nullable Agreement agreement) {

  static PeerSample fromReply(ClockMessage reply, long now) {
    long requestTime = reply.getRequestTimeNanos();
    long margin = SteadyClock.READING_ERROR_NANOS + MachineClocks.getMaxDrift(now - requestTime);
    OffsetRange steadyOffset =
        OffsetRange.fromReading(reply.getSteadyTimeNanos(), requestTime, now).widen(margin);
    OffsetRange possibleOffsets = steadyOffset.widen(reply.getUncertaintyNanos());
    long wallError = reply.getWallTimeNanos() - reply.getSteadyTimeNanos();
    return new PeerSample(
        now,
        steadyOffset,
        OffsetRange.fromReading(reply.getWallTimeNanos(), requestTime, now).widen(margin),
        possibleOffsets,
        wallError,
        reply.getStatus(),
        reply.getRestarted(),
        reply.getMayLag(),
        new UptimeReading(reply.getBootId(), reply.getUptimeNanos(), requestTime),
        reply.hasAgreement()
            ? Agreement.fromMessage(reply.getAgreement(), requestTime, now)
            : null);
  }

  OffsetRange getVote(long now) {
    return steadyOffset.widen(MachineClocks.getMaxDrift(now - receiveTime));
  }

  OffsetRange getWallOffset(long now) {
    return wallOffset.widen(MachineClocks.getMaxDrift(now - receiveTime));
  }

  /** Returns the highest time since the epoch that the peer's clocks allow at the reply. */
  long getUpperBoundNanos() {
    return receiveTime + Math.max(possibleOffsets.upper(), wallOffset.upper());
  }

  boolean hasSynchronized() {
    return status != ClockStatus.CLOCK_STATUS_UNSYNCHRONIZED;
  }

  /** Returns whether this clock adopted a time that may lag, and {@code other} has a majority's. */
  boolean isSupersededBy(PeerSample other) {
    return restarted && mayLag && other.hasSynchronized() && !other.restarted && !other.mayLag;
  }

  boolean hasWallStepped() {
    return SteadyClock.isStep(wallError);
  }

  /** Returns how far the peer's clock steps if it follows a majority at {@code wallRange}. */
  long getStepTo(OffsetRange wallRange, long now) {
    return Math.max(wallError, wallRange.lower() - getVote(now).lower());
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
    boolean sameWall =
        !hasWallStepped() && !previous.hasWallStepped() && previousWall.overlaps(wallOffset);
    return new PeerSample(
        receiveTime,
        steadyOffset.intersect(previousVote),
        sameWall ? wallOffset.intersect(previousWall) : wallOffset,
        possibleOffsets,
        wallError,
        status,
        restarted,
        mayLag,
        uptime,
        agreement);
  }
}
