package dev.mailrun.cluster.time;

import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_INTERRUPTED;
import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_SYNCHRONIZED;
import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_UNSYNCHRONIZED;

import dev.mailrun.cluster.wire.ClockMessage;
import dev.mailrun.cluster.wire.ClockStatus;
import org.jspecify.annotations.Nullable;

/**
 * This node's vote on the time: its monotonic clock plus an offset. The offset follows the wall
 * clock at a bounded rate, ignores its steps during a quarantine, and is kept inside the range that
 * the cluster agrees on. A node with a wrong wall clock therefore still votes for the right time,
 * and can form a majority with one other node.
 */
final class SteadyClock {
  static final long NANOS_PER_MILLI = 1_000_000;
  static final int MESSAGE_VERSION = 1;

  /** The error of a correct steady clock: the wall clock's resolution, and drift between reads. */
  static final long READING_ERROR_NANOS = 1_500_000;

  /** A larger difference from the wall clock is a step, not drift. */
  private static final long STEP_THRESHOLD_NANOS = 5 * NANOS_PER_MILLI;

  /** More than the wall clock gains by drift between two reads. */
  private static final long GAIN_THRESHOLD_NANOS = NANOS_PER_MILLI / 2;

  /** A shorter lag is within the 100 ms by which a healthy cluster's timeouts may be late. */
  private static final long MIN_WITNESSED_LAG_NANOS = 100 * NANOS_PER_MILLI;

  /** The year 2096, which keeps sums of nanoseconds from overflowing. */
  private static final long MAX_WALL_MILLIS = 4_000_000_000_000L;

  private static final int MAX_READ_ATTEMPTS = 3;
  private static final long MAX_READ_NANOS = 100_000;

  private final MachineClocks clocks;
  private final StepQuarantine quarantine;
  private final ClockSettings settings;
  private final long originNanos;
  private ClockStatus status = CLOCK_STATUS_UNSYNCHRONIZED;
  private OffsetRange wallOffset;
  private long offset;
  private long wallReadTime;
  private long quarantineStartTime;
  private long agreementTime;
  private long agreementUncertainty;
  private boolean restarted = true;

  /**
   * The offsets that no agreement has excluded, or null before the first. Only the wall clock chose
   * {@code offset} among them, so a backward step within them needs no quarantine.
   */
  private @Nullable OffsetRange plausibleOffsets;

  /** The forward steps of the wall clock since the last vote, which may have been suspensions. */
  private long wallGain;

  /** The same since the two clocks last matched. */
  private long unexplainedWallGain;

  SteadyClock(MachineClocks clocks, ClockSettings settings) {
    this.clocks = clocks;
    this.quarantine = new StepQuarantine(settings);
    this.settings = settings;
    this.originNanos = clocks.monotonicNanos().getAsLong();
    this.wallOffset = measureWallOffset();
    this.offset = wallOffset.lower();
  }

  /** Returns the monotonic nanoseconds since construction, to which all offsets refer. */
  long getMonotonicTime() {
    return toMonotonicTime(clocks.monotonicNanos().getAsLong());
  }

  long toMonotonicTime(long uptimeNanos) {
    return uptimeNanos - originNanos;
  }

  UptimeReading createUptimeReading(long time) {
    return new UptimeReading(clocks.bootId(), originNanos + time, time);
  }

  /** Returns to the state of a new process, in which this clock equals the wall clock. */
  void forgetTime() {
    status = CLOCK_STATUS_UNSYNCHRONIZED;
    restarted = true;
    plausibleOffsets = null;
    wallGain = 0;
    unexplainedWallGain = 0;
    followWallClock();
  }

  boolean hasSynchronized() {
    return status != CLOCK_STATUS_UNSYNCHRONIZED;
  }

  /** Returns how many nanoseconds the wall clock is ahead of this clock. */
  long getWallError() {
    return wallOffset.lower() - offset;
  }

  /** Returns whether a wall clock that differs by this much from its steady clock has stepped. */
  static boolean isStep(long differenceNanos) {
    return Math.abs(differenceNanos) > STEP_THRESHOLD_NANOS;
  }

  /** Returns this node's clocks in the form of a peer's. */
  PeerSample createSample() {
    long now = getMonotonicTime();
    return new PeerSample(
        now,
        toRange(offset),
        toRange(wallOffset.lower()),
        toRange(offset).widen(getUncertainty(now)),
        getWallError(),
        status,
        restarted,
        mayLag(),
        createUptimeReading(now),
        null);
  }

  /** After an agreement, this holds only if most wall clocks confirm this clock against it. */
  boolean isAheadOf(OffsetRange range) {
    return offset > range.upper();
  }

  /** Returns whether a suspension since the last vote may explain why the wall clock is ahead. */
  boolean mayLag() {
    return Math.min(wallGain, getWallError()) > READING_ERROR_NANOS;
  }

  /**
   * Steps forward to a lower bound on true time, by no more than the wall clock has gained, and
   * returns whether it did. A bound that is far beyond that gain is no evidence of a suspension.
   */
  boolean catchUpTo(long earliestNanos) {
    long lagNanos = earliestNanos - getMonotonicTime() - offset;
    long stepNanos = Math.min(lagNanos, wallGain);
    if (stepNanos <= STEP_THRESHOLD_NANOS || lagNanos > wallGain + settings.maxSkew().toNanos()) {
      return false;
    }
    offset += stepNanos;
    wallGain -= stepNanos;
    status = CLOCK_STATUS_INTERRUPTED;
    return true;
  }

  /**
   * Steps forward, and returns true, if another machine's monotonic clock has counted some of what
   * the wall clock gained. That part was then a suspension, which needs no quarantine.
   *
   * @param wallRange the range of a majority of wall clocks, if one is known
   */
  boolean catchUpIfWitnessed(long witnessedOffset, @Nullable OffsetRange wallRange) {
    long lagNanos = getWallError();
    long maxSkew = settings.maxSkew().toNanos();
    long tolerance = getWitnessTolerance(lagNanos);
    long provenLagNanos = Math.min(lagNanos, witnessedOffset - offset);
    boolean witnessed =
        provenLagNanos > MIN_WITNESSED_LAG_NANOS
            && unexplainedWallGain > Math.max(provenLagNanos - maxSkew, provenLagNanos / 2)
            && witnessedOffset - wallOffset.lower() <= tolerance
            && (wallRange == null || wallRange.widen(maxSkew).overlaps(wallOffset));
    if (witnessed) {
      // A wall clock beyond the witness's own error may be fast, and would make timeouts early.
      long excessNanos = wallOffset.lower() - witnessedOffset;
      boolean wallMayBeFast = isStep(Math.max(0, excessNanos - (tolerance - maxSkew)));
      offset = wallMayBeFast ? witnessedOffset : wallOffset.lower();
      wallGain = getWallError();
      unexplainedWallGain = Math.max(unexplainedWallGain - provenLagNanos, 0);
      // Two clocks support this one, so it outranks a peer whose clocks may both have stopped.
      status = CLOCK_STATUS_SYNCHRONIZED;
    }
    return witnessed;
  }

  /** The witness subtracts its largest drift over {@code lagNanos}, and may have drifted back. */
  long getWitnessTolerance(long lagNanos) {
    return settings.maxSkew().toNanos() + 2 * MachineClocks.getMaxDrift(lagNanos);
  }

  /** Returns a message with the current reading. */
  ClockMessage.Builder createReading() {
    long now = getMonotonicTime();
    return ClockMessage.newBuilder()
        .setSteadyTimeNanos(now + offset)
        .setWallTimeNanos(now + wallOffset.lower())
        .setUncertaintyNanos(getUncertainty(now))
        .setVersion(MESSAGE_VERSION)
        .setSenderTimeNanos(now)
        .setUptimeNanos(originNanos + now)
        .setBootId(clocks.bootId())
        .setRestarted(restarted)
        .setMayLag(mayLag())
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
    long previousWallOffset = wallOffset.lower();
    wallOffset = measureWallOffset();
    long now = getMonotonicTime();
    long difference = wallOffset.clamp(offset) - offset;
    long maxSlew = 2 * MachineClocks.getMaxDrift(now - wallReadTime);
    wallReadTime = now;
    if (status == CLOCK_STATUS_UNSYNCHRONIZED) {
      offset += difference;
      quarantineStartTime = now;
    } else if (!isStep(difference)) {
      slewBy(Math.clamp(difference, -maxSlew, maxSlew));
      quarantineStartTime = now;
      unexplainedWallGain = 0;
    } else if (difference < 0
        && plausibleOffsets != null
        && plausibleOffsets.overlaps(wallOffset)) {
      // Otherwise the errors of wall clocks that were wrong in turn could form a majority.
      // A gain may be only part of a suspension, so it needs catchUpIfConfirmedBy.
      slewBy(difference);
    } else if (isStep(wallOffset.lower() - previousWallOffset)) {
      quarantineStartTime = now;
    } else if (now - quarantineStartTime > settings.stepQuarantine().toNanos()
        && getUncertainty(now) < settings.maxSkew().toNanos() / 2) {
      // The limit keeps two survivors with different wall clocks within maxSkew of each other.
      slewBy(Math.clamp(difference, -maxSlew, maxSlew));
    }
  }

  void markInterrupted() {
    if (status != CLOCK_STATUS_UNSYNCHRONIZED) {
      status = CLOCK_STATUS_INTERRUPTED;
      long gain = Math.max(measureWallOffset().lower() - wallOffset.lower(), 0);
      wallGain = Math.min(wallGain + gain, MAX_WALL_MILLIS * NANOS_PER_MILLI);
      unexplainedWallGain = Math.min(unexplainedWallGain + gain, MAX_WALL_MILLIS * NANOS_PER_MILLI);
    }
  }

  /** Applies an agreement that a majority has just voted for. */
  void onVote(Agreement agreement) {
    if (mayLag() && agreement.range().equals(agreement.wallRange())) {
      offset = agreement.range().clamp(wallOffset.lower());
    }
    restarted = false;
    wallGain = 0;
    // They do not widen without votes, since the nodes within reach may then all step wrongly.
    if (plausibleOffsets != null) {
      plausibleOffsets =
          plausibleOffsets.widen(MachineClocks.getMaxDrift(getMonotonicTime() - agreementTime));
    }
    onAgreement(agreement);
    followWallMajority(agreement);
  }

  /**
   * Moves into the agreement, unless the clock is ahead of it and most wall clocks confirm it. The
   * other nodes were then suspended, and need this clock to catch up.
   */
  void onAgreement(Agreement agreement) {
    OffsetRange range = agreement.getRange(getMonotonicTime());
    OffsetRange wallRange = agreement.wallRange();
    boolean othersLag =
        hasSynchronized()
            && offset > range.upper()
            && wallRange != null
            && wallRange.contains(offset);
    if (!othersLag && !range.contains(offset)) {
      offset = chooseOffsetIn(range);
    }
    setUncertainty(range);
    status = CLOCK_STATUS_SYNCHRONIZED;
  }

  /**
   * Steps forward once a majority of wall clocks has been ahead for the whole quarantine, as after
   * a suspension that the monotonic clocks missed. In the other direction the clock only slews.
   */
  private void followWallMajority(Agreement agreement) {
    OffsetRange wallRange = agreement.wallRange();
    if (wallRange != null
        && quarantine.recordVote(
            wallRange.lower() - agreement.range().upper(), getMonotonicTime())) {
      offset = wallRange.clamp(wallOffset.lower());
    }
  }

  /**
   * Steps to the wall clock if a peer's steady clock is ahead of this one and shows the same time.
   * The peer proves that the wall clock's gain was a suspension, even if it is outvoted. Its own
   * wall clock must agree, because a steady clock keeps the error of a wall clock that was wrong at
   * a cold start. A slow reply overlaps almost any time, so all of its range must be nearer to the
   * wall clock than to this clock.
   */
  void catchUpIfConfirmedBy(PeerSample peer) {
    OffsetRange peerOffset = peer.steadyOffset();
    boolean trusted = peer.hasSynchronized() && !peer.hasWallStepped();
    boolean ahead = peerOffset.lower() - offset > Math.max(getWallError() / 2, 0);
    if (trusted && ahead && peerOffset.overlaps(wallOffset)) {
      offset = peerOffset.clamp(wallOffset.lower());
      setUncertainty(peer.possibleOffsets());
    }
  }

  /** Starts from the peer's time, unless the peer considers the wall clock's time possible. */
  void adopt(PeerSample peer) {
    offset = wallOffset.clamp(offset);
    if (!peer.possibleOffsets().contains(offset)) {
      // Only the request can have waited for a connection, so the lower bound is the tight one.
      offset = peer.steadyOffset().lower() + READING_ERROR_NANOS;
    }
    setUncertainty(peer.possibleOffsets());
    wallGain = peer.mayLag() ? peer.wallError() : 0;
    status = CLOCK_STATUS_INTERRUPTED;
  }

  private long chooseOffsetIn(OffsetRange range) {
    if (range.contains(wallOffset.lower())) {
      // A clock that matches its wall clock bounds the possible lag, so that one must not be slow.
      boolean wallMayBeSlow = offset < range.lower() && isStep(range.upper() - wallOffset.upper());
      return wallMayBeSlow ? range.lower() : wallOffset.lower();
    }
    long nearest = range.clamp(offset);
    return isStep(nearest - offset) ? range.lower() + range.getWidth() / 2 : nearest;
  }

  private void setUncertainty(OffsetRange range) {
    agreementUncertainty = Math.max(offset - range.lower(), range.upper() - offset);
    agreementTime = getMonotonicTime();
    plausibleOffsets =
        plausibleOffsets != null && plausibleOffsets.overlaps(range)
            ? plausibleOffsets.intersect(range)
            : range;
  }

  private static OffsetRange toRange(long reading) {
    return new OffsetRange(reading, reading).widen(READING_ERROR_NANOS);
  }

  private void slewBy(long change) {
    offset += change;
    agreementUncertainty += Math.abs(change);
  }

  private long getUncertainty(long now) {
    return agreementUncertainty + MachineClocks.getMaxDrift(now - agreementTime);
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
    return toNanos(clocks.wallMillis().getAsLong());
  }

  static long toNanos(long epochMillis) {
    return Math.clamp(epochMillis, 0, MAX_WALL_MILLIS) * NANOS_PER_MILLI;
  }
}
