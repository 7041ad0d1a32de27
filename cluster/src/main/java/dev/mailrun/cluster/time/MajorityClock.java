package dev.mailrun.cluster.time;

import static dev.mailrun.cluster.time.SteadyClock.NANOS_PER_MILLI;
import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_INTERRUPTED;
import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_UNSYNCHRONIZED;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.wire.ClockMessage;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cluster time as the range that a majority of the sampled {@link SteadyClock}s agree on. Once one
 * of them has been synchronized, the majority is taken among those that answer, and needs only two:
 * a partition with two live replicas must have time whatever else is down. docs/time.md lists the
 * assumptions, and journal/cluster-time.md the alternatives.
 */
public final class MajorityClock implements ClusterClock, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(MajorityClock.class);
  private static final long RETRY_DELAY_NANOS = 50 * NANOS_PER_MILLI;
  private static final long WARNING_INTERVAL_NANOS = 60_000 * NANOS_PER_MILLI;

  /** A peer that gains this much between two messages shows that this node's clocks stopped. */
  private static final long PEER_JUMP_THRESHOLD_NANOS = 20 * NANOS_PER_MILLI;

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final ClockSettings settings;
  private final SteadyClock steadyClock;
  private final PeerSamples samples;
  private final long pauseThresholdNanos;
  private EventLoop.@Nullable ScheduledTask nextRound;
  private long roundDelayNanos = RETRY_DELAY_NANOS;
  private long roundTime;
  private long session;
  private @Nullable OffsetRange agreement;
  private long agreementTime;
  private long possibleLagNanos;

  /** For how long a majority of wall clocks has been observed ahead of the agreement. */
  private long wallMajorityAheadNanos;

  private long nextWarningTime;

  /**
   * Creates a clock that is unconfirmed until started.
   *
   * @param peerIds the nodes that may be sampled, including all that share a partition with this
   *     one; an empty list means that this node is the whole cluster
   */
  public MajorityClock(
      int selfNodeId,
      EventLoop loop,
      PeerMessenger messenger,
      LongSupplier wallClockMillis,
      Supplier<List<Integer>> peerIds,
      ClockSettings settings) {
    this.loop = loop;
    this.messenger = messenger;
    this.settings = settings;
    this.steadyClock = new SteadyClock(loop, wallClockMillis, settings);
    this.samples = new PeerSamples(selfNodeId, peerIds, settings);
    this.pauseThresholdNanos = 2 * settings.sampleInterval().toNanos();
    this.session = 31 * wallClockMillis.getAsLong() + loop.getNanoTime();
  }

  /** Starts sampling. The peers must be known by now, or this node's clock is trusted alone. */
  public void start() {
    messenger.register(PeerChannel.CLOCK, this::onMessage);
    runRound();
  }

  @Override
  public @Nullable Interval getInterval() {
    if (nextRound == null) {
      return null;
    }
    long now = checkContinuity();
    if (agreement == null) {
      return null;
    }
    long drift = OffsetRange.getMaxDrift(now - agreementTime);
    return new Interval(
        Math.floorDiv(now + agreement.lower() - drift, NANOS_PER_MILLI),
        Math.ceilDiv(now + agreement.upper() + drift, NANOS_PER_MILLI),
        Math.ceilDiv(possibleLagNanos, NANOS_PER_MILLI));
  }

  @Override
  public boolean isAvailable() {
    return nextRound != null
        && steadyClock.getStatus() != CLOCK_STATUS_UNSYNCHRONIZED
        && steadyClock.getTimeSinceAgreement() <= pauseThresholdNanos;
  }

  /** Returns how far this node's wall clock is ahead of its estimate of cluster time. */
  public long getWallClockErrorMillis() {
    return (steadyClock.getWallOffset().lower() - steadyClock.getOffset()) / NANOS_PER_MILLI;
  }

  @Override
  public void close() {
    if (nextRound != null) {
      nextRound.cancel();
      nextRound = null;
    }
  }

  /** Starts over if the monotonic clock may have lost or gained time, and returns its time. */
  private long checkContinuity() {
    boolean stepped = steadyClock.hasWallStepped();
    long now = steadyClock.getMonotonicTime();
    if (!stepped && now - roundTime <= pauseThresholdNanos) {
      return now;
    }
    steadyClock.markInterrupted();
    resample();
    return steadyClock.getMonotonicTime();
  }

  private void resample() {
    session++;
    samples.clear();
    runRound();
  }

  private void onRoundDue() {
    long sessionBefore = session;
    checkContinuity();
    if (session == sessionBefore) {
      runRound();
    }
  }

  private void runRound() {
    close();
    roundTime = steadyClock.getMonotonicTime();
    steadyClock.followWallClock();
    List<Integer> targets = samples.selectTargets(roundTime);
    updateAgreement();
    // The first round trips are slow, so the delay grows gradually after a confirmation.
    long delayNanos = agreement == null ? RETRY_DELAY_NANOS : 2 * roundDelayNanos;
    roundDelayNanos = Math.min(delayNanos, settings.sampleInterval().toNanos());
    nextRound = loop.schedule(roundDelayNanos, this::onRoundDue);
    for (int nodeId : targets) {
      ClockMessage.Builder request = steadyClock.createReading().setSession(session);
      request.setRequestTimeNanos(steadyClock.getMonotonicTime());
      messenger.sendNow(nodeId, PeerChannel.CLOCK, request.build());
    }
  }

  private void onMessage(int nodeId, ByteString bytes) throws InvalidProtocolBufferException {
    ClockMessage message = ClockMessage.parseFrom(bytes);
    if (nextRound == null) {
      return;
    }
    long now = checkContinuity();
    if (hasPeerJumpedAhead(nodeId, message, now)) {
      resample();
    }
    if (!message.getReply()) {
      sendReply(nodeId, message);
    } else if (message.getSession() == session
        && now - message.getRequestTimeNanos() <= settings.getSampleLifetimeNanos()) {
      PeerSample sample = PeerSample.fromReply(message, now);
      steadyClock.catchUpIfConfirmedBy(sample);
      samples.add(nodeId, sample);
      updateAgreement();
    }
  }

  private boolean hasPeerJumpedAhead(int nodeId, ClockMessage message, long now) {
    PeerSample sample = samples.get(nodeId);
    return sample != null
        && message.getStatus() != CLOCK_STATUS_UNSYNCHRONIZED
        && message.getSteadyTimeNanos() - now
            > sample.getVote(now).upper() + PEER_JUMP_THRESHOLD_NANOS;
  }

  private void sendReply(int nodeId, ClockMessage request) {
    ClockMessage reply =
        steadyClock
            .createReading()
            .setReply(true)
            .setSession(request.getSession())
            .setRequestTimeNanos(request.getRequestTimeNanos())
            .build();
    messenger.sendNow(nodeId, PeerChannel.CLOCK, reply);
  }

  private void updateAgreement() {
    long now = steadyClock.getMonotonicTime();
    if (steadyClock.getStatus() == CLOCK_STATUS_UNSYNCHRONIZED || findAgreement(now) == null) {
      adoptMostTrustedPeer();
    }
    long elapsedNanos = Math.min(now - agreementTime, pauseThresholdNanos);
    agreement = findAgreement(now);
    agreementTime = now;
    if (agreement != null) {
      WallClocks walls = new WallClocks(steadyClock, samples.getAll(), now);
      possibleLagNanos = walls.getPossibleLag(agreement);
      steadyClock.onAgreement(agreement, walls.hasMajorityAt(steadyClock.getOffset()));
      if (!walls.mayAnyLag()) {
        steadyClock.markVerified();
      }
      followWallMajority(agreement, elapsedNanos);
    }
    warnOfDisagreement(now);
  }

  private @Nullable OffsetRange findAgreement(long now) {
    List<OffsetRange> votes = collectVotes(steadyClock.getVote(), sample -> sample.getVote(now));
    boolean anySynchronized =
        steadyClock.getStatus() != CLOCK_STATUS_UNSYNCHRONIZED
            || samples.getAll().stream().anyMatch(PeerSample::hasSynchronized);
    int voterCount = samples.getVoterCount();
    int countedVoters = anySynchronized ? Math.max(votes.size(), 2) : voterCount;
    OffsetRange range = combineMajority(votes, Math.min(countedVoters, voterCount));
    // A slow reply agrees with almost any clock, so it must not make a wrong one trusted.
    boolean tooWide =
        range != null
            && steadyClock.getStatus() == CLOCK_STATUS_UNSYNCHRONIZED
            && range.upper() - range.lower() > settings.maxSkew().toNanos();
    return tooWide ? null : range;
  }

  private @Nullable OffsetRange combineMajority(List<OffsetRange> votes, int voterCount) {
    int quorum = voterCount / 2 + 1;
    return OffsetRange.hasAgreement(votes, quorum, settings.maxSkew().toNanos())
        ? OffsetRange.combine(votes, quorum)
        : null;
  }

  private List<OffsetRange> collectVotes(
      OffsetRange ownVote, Function<PeerSample, OffsetRange> getVote) {
    List<OffsetRange> votes = new ArrayList<>(List.of(ownVote));
    samples.getAll().forEach(sample -> votes.add(getVote.apply(sample)));
    return votes;
  }

  /** The higher status wins, and then the later time: a suspended monotonic clock loses time. */
  private void adoptMostTrustedPeer() {
    samples.getAll().stream()
        .filter(this::isMoreTrusted)
        .max(
            Comparator.comparing(PeerSample::status)
                .thenComparingLong(sample -> sample.steadyOffset().lower()))
        .ifPresent(steadyClock::adopt);
  }

  private boolean isMoreTrusted(PeerSample peer) {
    if (!peer.hasSynchronized()) {
      return steadyClock.getStatus() == CLOCK_STATUS_INTERRUPTED
          && steadyClock.isLagConfirmedBy(peer);
    }
    int statusOrder = peer.status().compareTo(steadyClock.getStatus());
    return statusOrder > 0
        || (statusOrder == 0 && peer.steadyOffset().lower() > steadyClock.getOffset());
  }

  /**
   * Steps forward once a majority of wall clocks has been ahead for the whole quarantine, as after
   * a suspension of all nodes. A step backward would stop log time, so that direction only slews.
   */
  private void followWallMajority(OffsetRange agreed, long elapsedNanos) {
    List<OffsetRange> wallVotes = collectVotes(steadyClock.getWallOffset(), PeerSample::wallOffset);
    OffsetRange wall = combineMajority(wallVotes, samples.getVoterCount());
    if (wall == null) {
      return;
    }
    boolean ahead = wall.lower() > agreed.upper() + settings.maxSkew().toNanos();
    wallMajorityAheadNanos = ahead ? wallMajorityAheadNanos + elapsedNanos : 0;
    if (wallMajorityAheadNanos > settings.stepQuarantine().toNanos()) {
      steadyClock.stepTo(wall.lower());
    }
  }

  private void warnOfDisagreement(long now) {
    long errorMillis = getWallClockErrorMillis();
    if (now < nextWarningTime) {
      return;
    }
    if (Math.abs(errorMillis) > settings.maxSkew().toMillis()) {
      logger.warn("The wall clock is {} ms ahead of cluster time and is ignored", errorMillis);
      nextWarningTime = now + WARNING_INTERVAL_NANOS;
    } else if (agreement == null && samples.getAll().size() + 1 == samples.getVoterCount()) {
      logger.warn("No cluster time: no majority of clocks is within {}", settings.maxSkew());
      nextWarningTime = now + WARNING_INTERVAL_NANOS;
    }
  }
}
