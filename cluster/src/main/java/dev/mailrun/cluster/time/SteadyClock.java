package dev.mailrun.cluster.time;

import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_INTERRUPTED;
import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_SYNCHRONIZED;
import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_UNSYNCHRONIZED;

import dev.mailrun.cluster.wire.ClockMessage;
import dev.mailrun.cluster.wire.ClockStatus;
import dev.mailrun.transport.EventLoop;
import java.util.function.LongSupplier;

/**
 * This node's vote on the time: its monotonic clock plus an offset. The offset follows the wall
 * clock at a bounded rate, ignores its steps during a quarantine, and is kept inside the range that
 * the cluster agrees on. A node with a wrong wall clock therefore still votes for the right time,
 * and can form a majority with one other node.
 */
final class SteadyClock {
  static final long NANOS_PER_MILLI = 1_000_000;

  /** The error of a correct steady clock: the wall clock's resolution, and drift between reads. */
  static final long READING_ERROR_NANOS = 1_500_000;

  /** A larger difference from the wall clock is a step, not drift. */
  private static final long STEP_THRESHOLD_NANOS = 5 * NANOS_PER_MILLI;

  /** More than the wall clock gains by drift between two reads. */
  private static final long GAIN_THRESHOLD_NANOS = NANOS_PER_MILLI / 2;

  /** The year 2096, which keeps sums of nanoseconds from overflowing. */
  private static final long MAX_WALL_MILLIS = 4_000_000_000_000L;

  private static final long MAX_POSSIBLE_LAG_NANOS = Long.MAX_VALUE / 8;
  private static final int MAX_READ_ATTEMPTS = 3;
  private static final long MAX_READ_NANOS = 100_000;

  private final EventLoop loop;
  private final LongSupplier wallClockMillis;
  private final ClockSettings settings;
  private final long originNanos;
  private ClockStatus status = CLOCK_STATUS_UNSYNCHRONIZED;
  private OffsetRange wallOffset;
  private long offset;
  private long wallReadTime;
  private long wallMatchTime;
  private long agreementTime;
  private long agreementUncertainty;
  private long possibleLag;

  /** Whether a peer has confirmed a suspension since this clock last matched the wall clock. */
  private boolean wasSuspended;

  private boolean verified;

  SteadyClock(EventLoop loop, LongSupplier wallClockMillis, ClockSettings settings) {
    this.loop = loop;
    this.wallClockMillis = wallClockMillis;
    this.settings = settings;
    this.originNanos = loop.getNanoTime();
    this.wallOffset = measureWallOffset();
    this.offset = wallOffset.lower();
  }

  /** Returns the monotonic nanoseconds since construction, to which all offsets refer. */
  long getMonotonicTime() {
    return loop.getNanoTime() - originNanos;
  }

  ClockStatus getStatus() {
    return status;
  }

  long getOffset() {
    return offset;
  }

  long getTimeSinceAgreement() {
    return getMonotonicTime() - agreementTime;
  }

  OffsetRange getVote() {
    return new OffsetRange(offset, offset).widen(READING_ERROR_NANOS);
  }

  /** Returns whether a wall clock that differs by this much from its steady clock has stepped. */
  static boolean isStep(long differenceNanos) {
    return Math.abs(differenceNanos) > STEP_THRESHOLD_NANOS;
  }

  OffsetRange getWallOffset() {
    return wallOffset;
  }

  /** Returns whether a suspension may explain why the wall clock is ahead of this clock. */
  boolean mayLag() {
    long difference = wallOffset.lower() - offset;
    return (wasSuspended || possibleLag > 0) && difference > STEP_THRESHOLD_NANOS;
  }

  /** Returns whether this clock has been part of an agreement among clocks that could not lag. */
  boolean isVerified() {
    return verified;
  }

  void markVerified() {
    verified = true;
  }

  /** Returns a message with the current reading. */
  ClockMessage.Builder createReading() {
    long now = getMonotonicTime();
    return ClockMessage.newBuilder()
        .setSteadyTimeNanos(now + offset)
        .setWallTimeNanos(now + wallOffset.lower())
        .setUncertaintyNanos(Math.min(getUncertainty(now), settings.maxSkew().toNanos()))
        .setPossibleLagNanos(possibleLag)
        .setMayLag(mayLag())
        .setVerified(verified)
        .setStatus(status);
  }

  /**
   * Returns whether the wall clock has stepped since {@link #followWallClock}. It gains when a
   * virtual machine resumes, and a backward step could hide that gain. A thread that is preempted
   * between the two reads also sees a loss, so a loss is measured again.
   */
  boolean hasWallStepped() {
    long reading = readWallNanos() - getMonotonicTime();
    long lowestExpected = wallOffset.lower() - NANOS_PER_MILLI - GAIN_THRESHOLD_NANOS;
    return reading > wallOffset.upper() + GAIN_THRESHOLD_NANOS
        || (reading < lowestExpected && measureWallOffset().upper() < lowestExpected);
  }

  /** Reads the wall clock and moves toward it, unless it is in quarantine. */
  void followWallClock() {
    wallOffset = measureWallOffset();
    long now = getMonotonicTime();
    long difference = wallOffset.clamp(offset) - offset;
    long maxSlew = 2 * OffsetRange.getMaxDrift(now - wallReadTime);
    wallReadTime = now;
    if (status == CLOCK_STATUS_UNSYNCHRONIZED) {
      offset += difference;
      wallMatchTime = now;
    } else if (!isStep(difference)) {
      slewBy(Math.clamp(difference, -maxSlew, maxSlew));
      wallMatchTime = now;
      wasSuspended = false;
    } else if (now - wallMatchTime > settings.stepQuarantine().toNanos()
        && getUncertainty(now) < settings.maxSkew().toNanos() / 2) {
      // The limit keeps two survivors with different wall clocks within maxSkew of each other.
      slewBy(Math.clamp(difference, -maxSlew, maxSlew));
    }
  }

  void markInterrupted() {
    if (status != CLOCK_STATUS_UNSYNCHRONIZED) {
      status = CLOCK_STATUS_INTERRUPTED;
      OffsetRange newWallOffset = measureWallOffset();
      long gain = Math.max(newWallOffset.upper() - wallOffset.lower(), 0);
      // A wall clock that returns to this clock was wrong, so its gains were no suspensions.
      boolean corrected =
          isStep(wallOffset.lower() - offset) && !isStep(newWallOffset.lower() - offset);
      possibleLag = corrected ? 0 : Math.min(possibleLag + gain, MAX_POSSIBLE_LAG_NANOS);
    }
  }

  /**
   * Moves into the agreement, unless the clock is ahead of it and most wall clocks confirm it. The
   * other nodes were then suspended, and need this clock to catch up.
   */
  void onAgreement(OffsetRange agreement, boolean confirmedByWallClocks) {
    if (!confirmedByWallClocks
        || offset < agreement.lower()
        || status == CLOCK_STATUS_UNSYNCHRONIZED) {
      offset = agreement.clamp(offset);
    }
    agreementUncertainty = Math.max(offset - agreement.lower(), agreement.upper() - offset);
    agreementTime = getMonotonicTime();
    possibleLag = 0;
    status = CLOCK_STATUS_SYNCHRONIZED;
  }

  void stepTo(long newOffset) {
    offset = newOffset;
  }

  /** Returns whether the peer's time confirms that the wall clock's gain was a suspension. */
  boolean isLagConfirmedBy(PeerSample peer) {
    OffsetRange ownRange = getVote().widen(getUncertainty(getMonotonicTime()));
    return peer.steadyOffset().lower() > ownRange.upper()
        && peer.steadyOffset().overlaps(ownRange.extendUpper(possibleLag));
  }

  /**
   * Steps to the wall clock if a peer's steady clock is ahead of this one and shows the same time.
   * The peer proves that the wall clock's gain was a suspension, even if it is outvoted. Its own
   * wall clock must agree, because a steady clock keeps the error of a wall clock that was wrong at
   * a cold start.
   */
  void catchUpIfConfirmedBy(PeerSample peer) {
    wasSuspended |= possibleLag > 0 && isLagConfirmedBy(peer);
    OffsetRange peerOffset = peer.steadyOffset();
    boolean trusted = peer.hasSynchronized() && !peer.wallStepped();
    if (trusted && peerOffset.lower() > offset && peerOffset.overlaps(wallOffset)) {
      offset = peerOffset.clamp(wallOffset.lower());
    }
  }

  /** Takes the peer's time, unless the peer considers this clock's time possible. */
  void adopt(PeerSample peer) {
    if (!peer.possibleOffsets().contains(offset)) {
      // Only the request can have waited for a connection, so the lower bound is the tight one.
      long peerOffset = peer.steadyOffset().lower() + READING_ERROR_NANOS;
      // The peer's time may come from a fast wall clock. After a suspension this node's wall clock
      // is a second opinion, and the earlier of the two is not ahead of true time.
      long wall = wallOffset.lower();
      boolean wallIsBound = wall > offset && peerOffset - wall < settings.maxSkew().toNanos();
      offset = wallIsBound ? Math.min(peerOffset, wall) : peerOffset;
    }
  }

  private void slewBy(long change) {
    offset += change;
    agreementUncertainty += Math.abs(change);
  }

  private long getUncertainty(long now) {
    return agreementUncertainty + OffsetRange.getMaxDrift(now - agreementTime);
  }

  private OffsetRange measureWallOffset() {
    for (int attempt = 1; ; attempt++) {
      long before = getMonotonicTime();
      long wallNanos = readWallNanos();
      long after = getMonotonicTime();
      if (after - before <= MAX_READ_NANOS || attempt == MAX_READ_ATTEMPTS) {
        return new OffsetRange(wallNanos - after, wallNanos + NANOS_PER_MILLI - before);
      }
    }
  }

  private long readWallNanos() {
    return Math.clamp(wallClockMillis.getAsLong(), 0, MAX_WALL_MILLIS) * NANOS_PER_MILLI;
  }
}
