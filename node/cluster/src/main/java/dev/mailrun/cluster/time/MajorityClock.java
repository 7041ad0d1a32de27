package dev.mailrun.cluster.time;

import static dev.mailrun.cluster.time.SteadyClock.NANOS_PER_MILLI;
import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_SYNCHRONIZED;
import static dev.mailrun.cluster.wire.ClockStatus.CLOCK_STATUS_UNSYNCHRONIZED;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.wire.ClockMessage;
import dev.mailrun.protocol.MachineUptime;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cluster time as the range that the {@link SteadyClock}s of a majority of all members agree on.
 *
 * <p>Only such a majority establishes or moves time, so no minority of wrong clocks can. A node
 * counts the votes itself if it samples all members, and otherwise gets the {@link Agreement} from
 * a {@link ClockPoller}. Without a majority it holds its last agreement on the monotonic clock, or
 * takes a peer's: a partition with two live replicas must have time whatever else is down.
 *
 * <p>Time goes back only with a new {@link TimeEpoch}, in which the wall clocks establish it again.
 * docs/internals/time.md lists the assumptions.
 */
public final class MajorityClock implements ClusterClock, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(MajorityClock.class);
  private static final long RETRY_DELAY_NANOS = 50 * NANOS_PER_MILLI;
  private static final long WARNING_INTERVAL_NANOS = 60_000 * NANOS_PER_MILLI;

  /** A peer that gains this much between two messages shows that this node's clocks stopped. */
  private static final long PEER_JUMP_THRESHOLD_NANOS = 20 * NANOS_PER_MILLI;

  /** How long a started node waits for silent members, one of which may hold the time. */
  private static final long COLD_START_DELAY_NANOS = 1_000 * NANOS_PER_MILLI;

  /** Exceeds the interval between two polls of 1,000 nodes. */
  private static final long WALL_RANGE_LIFETIME_NANOS = 10_000 * NANOS_PER_MILLI;

  /** How long a node waits for a majority's votes before it relies on held time. */
  private static final long VOTE_TIMEOUT_NANOS = 2_000 * NANOS_PER_MILLI;

  private static final Comparator<PeerSample> TRUST_ORDER =
      Comparator.comparing(PeerSample::status)
          .thenComparingLong(sample -> sample.possibleOffsets().lower());

  private final int selfNodeId;
  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final Supplier<ClockMembers> members;
  private final ClockSettings settings;
  private final SteadyClock steadyClock;
  private final PeerSamples samples;
  private final ClockPoller poller;
  private final PeerUptimes uptimes = new PeerUptimes();
  private @Nullable PollerUptime pollerUptime;
  private final TimeEpoch epoch;
  private EventLoop.@Nullable ScheduledTask nextRound;
  private long roundDelayNanos = RETRY_DELAY_NANOS;
  private long roundTime;
  private long nextPollTickTime;
  private long session;

  /** Null from a discontinuity of this node's clocks until the next confirmation. */
  private @Nullable Agreement agreement;

  /** Whether there is an agreement, and a peer with time answers or none is needed. */
  private boolean confirmed;

  private long availableUntilTime;

  /** When the process started or last resumed from a pause. */
  private long resumeTime;

  /** The last result of a vote, also if the epoch excludes it. */
  private @Nullable Agreement lastVote;

  private long voteExpiryTime;
  private @Nullable Integer lastPollerId;
  private long nextWarningTime;
  private long nextWitnessCheckTime;

  /** Until {@code witnessExpiryTime}: the highest witnessed offset that no wall clock confirms. */
  private long unconfirmedOffset;

  private long witnessExpiryTime;
  private final PeerUpperBounds peerBounds;

  /** Sessions count up from this value. Requests for upper bounds subtract their round from it. */
  private final long firstSession;

  private long lastRound;
  private UpperBoundListener upperBoundListener = (_, _) -> false;

  /** Creates a clock that is unconfirmed until started. */
  public MajorityClock(
      int selfNodeId,
      EventLoop loop,
      PeerMessenger messenger,
      MachineClocks clocks,
      Supplier<ClockMembers> members,
      ClockSettings settings) {
    this.selfNodeId = selfNodeId;
    this.loop = loop;
    this.messenger = messenger;
    this.members = members;
    this.settings = settings;
    this.steadyClock = new SteadyClock(clocks, settings);
    this.samples = new PeerSamples(selfNodeId, settings);
    this.poller = new ClockPoller(selfNodeId, messenger);
    this.epoch = new TimeEpoch(settings);
    this.peerBounds = new PeerUpperBounds(settings);
    this.firstSession = 31 * clocks.wallMillis().getAsLong() + loop.getNanoTime();
    this.session = firstSession;
  }

  /** Starts sampling. The members must be known by now, or this node's clock is trusted alone. */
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
    if (agreement == null || !confirmed) {
      return null;
    }
    OffsetRange range = agreement.getRange(now);
    // The next vote ends a short lag. Until then the interval covers it, so that no deadline moves.
    long lag = agreement.possibleLag();
    boolean isLagLikely = steadyClock.mayLag() || steadyClock.isAheadOf(range);
    long coveredLag = isLagLikely && lag <= Agreement.MAX_SHORT_LAG_NANOS ? lag : 0;
    coveredLag = Math.max(coveredLag, peerBounds.computeExtension(range, now));
    long workerLag = computeWorkerLag(range, now);
    long maxLag = Math.max(lag, Math.max(workerLag, peerBounds.computeLag(range, now)));
    // A difference within the clocks' resolution is no lag that log entries need to track.
    coveredLag = SteadyClock.isStep(maxLag - coveredLag) ? coveredLag : maxLag;
    return new Interval(
        Math.floorDiv(now + range.lower(), NANOS_PER_MILLI),
        Math.ceilDiv(now + range.upper() + coveredLag, NANOS_PER_MILLI),
        Math.ceilDiv(maxLag - coveredLag, NANOS_PER_MILLI),
        agreement.hasMatchingWallClock() && !SteadyClock.isStep(workerLag));
  }

  /**
   * Wall clocks that stopped with their machines may later be set to the time of the witness. That
   * time trails, so a tolerance is added. It grows with the lag from 0, because a stop that is
   * shorter than the witness trails goes unnoticed anyway.
   */
  private long computeWorkerLag(OffsetRange range, long now) {
    long lag = unconfirmedOffset - range.upper();
    return now < witnessExpiryTime && lag > 0
        ? lag + Math.min(lag, steadyClock.getWitnessTolerance(lag))
        : 0;
  }

  @Override
  public void requestUpperBound(int nodeId, long round, long maxReplyDelayNanos) {
    lastRound = round;
    ClockMessage request =
        createRequest()
            .setSession(firstSession - round)
            .setMaxReplyDelayNanos(maxReplyDelayNanos)
            .build();
    if (maxReplyDelayNanos > 0) {
      messenger.send(nodeId, PeerChannel.CLOCK, request);
    } else {
      messenger.sendNow(nodeId, PeerChannel.CLOCK, request);
    }
  }

  @Override
  public void setUpperBoundListener(UpperBoundListener listener) {
    upperBoundListener = listener;
  }

  @Override
  public boolean isAvailable() {
    return nextRound != null && steadyClock.getMonotonicTime() < availableUntilTime;
  }

  @Override
  public long getEpoch() {
    return epoch.getNumber();
  }

  @Override
  public void recordLogTime(long logEpoch, long millis) {
    boolean isNewEpoch = epoch.recordLogTime(logEpoch, millis);
    if (nextRound == null) {
      return;
    }
    long now = checkContinuity();
    if (isNewEpoch) {
      logger.info("Establishing cluster time from the wall clocks for time epoch {}", logEpoch);
      forgetTime();
    } else if (agreement != null && epoch.excludesTime(agreement.getUpperBoundNanos(now))) {
      forgetTime();
    }
  }

  @Override
  public @Nullable WallComparison compareToWallClocks() {
    long now = steadyClock.getMonotonicTime();
    if (lastVote == null
        || lastVote.wallRange() == null
        || now - lastVote.time() > WALL_RANGE_LIFETIME_NANOS) {
      return null;
    }
    long clusterNanos = Math.max(now + lastVote.range().lower(), epoch.getLogTimeNanos());
    return new WallComparison(
        Math.max(clusterNanos - now - lastVote.wallRange().upper(), 0) / NANOS_PER_MILLI,
        agreement == null && epoch.excludesTime(lastVote.getUpperBoundNanos(now)));
  }

  @Override
  public List<MachineUptime> listUptimes(long notBeforeNanos, long notAfterNanos) {
    long notBefore = steadyClock.toMonotonicTime(notBeforeNanos);
    long notAfter = steadyClock.toMonotonicTime(notAfterNanos);
    List<MachineUptime> bounds = new ArrayList<>();
    bounds.add(steadyClock.createUptimeReading(notBefore).toMessage(selfNodeId, notAfter));
    samples.forEach(
        (nodeId, sample) ->
            sample.uptime().addTo(bounds, nodeId, sample.receiveTime(), notBefore, notAfter));
    // Two nodes of a large cluster may sample no machine in common, but they have one poller.
    if (pollerUptime != null && samples.get(pollerUptime.nodeId()) == null) {
      pollerUptime
          .reading()
          .addTo(bounds, pollerUptime.nodeId(), pollerUptime.receiveTime(), notBefore, notAfter);
    }
    bounds.removeIf(uptime -> uptime.getBootId() == MachineClocks.UNKNOWN_BOOT_ID);
    return bounds;
  }

  @Override
  public void onWorkerTime(long workerEpoch, long earliestMillis) {
    if (nextRound == null || workerEpoch != epoch.getNumber()) {
      return;
    }
    long now = checkContinuity();
    long witnessedOffset = SteadyClock.toNanos(earliestMillis) - now;
    OffsetRange wallRange = agreement == null ? null : agreement.wallRange();
    if (steadyClock.catchUpIfWitnessed(witnessedOffset, wallRange)) {
      resample();
    } else if (agreement != null && now + witnessedOffset > agreement.getUpperBoundNanos(now)) {
      // Both clocks may have stopped.
      unconfirmedOffset =
          now < witnessExpiryTime ? Math.max(unconfirmedOffset, witnessedOffset) : witnessedOffset;
      witnessExpiryTime = now + settings.getSampleLifetimeNanos();
      // The limit keeps a faulty worker from withholding time.
      if (now >= nextWitnessCheckTime) {
        nextWitnessCheckTime = now + settings.sampleInterval().toNanos();
        resample();
      }
    }
  }

  /** Returns how far this node's wall clock is ahead of its estimate of cluster time. */
  public long getWallClockErrorMillis() {
    return steadyClock.getWallError() / NANOS_PER_MILLI;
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
    if (now - roundTime > settings.getPauseThresholdNanos()) {
      resumeTime = now;
    } else if (!stepped) {
      return now;
    }
    steadyClock.markInterrupted();
    resample();
    return steadyClock.getMonotonicTime();
  }

  /** Starts over as after a restart, so that a peer or the wall clocks establish time. */
  private void forgetTime() {
    steadyClock.forgetTime();
    uptimes.clear();
    peerBounds.clear();
    witnessExpiryTime = 0;
    availableUntilTime = 0;
    lastVote = null;
    resumeTime = steadyClock.getMonotonicTime();
    resample();
  }

  private record PollerUptime(int nodeId, UptimeReading reading, long receiveTime) {}

  private void resample() {
    session++;
    agreement = null;
    voteExpiryTime = 0;
    samples.clear();
    pollerUptime = null;
    poller.discardPoll();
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
    List<Integer> targets = samples.selectTargets(members.get().peerIds(), roundTime);
    // Votes also expire between two polls of a large cluster, whose poller cannot answer all nodes.
    boolean needsPeer = roundTime >= voteExpiryTime && !(confirmed && samples.isComplete());
    if (needsPeer && lastPollerId != null && !targets.contains(lastPollerId)) {
      targets.add(lastPollerId);
    }
    if (!samplesAllMembers() && roundTime >= nextPollTickTime) {
      runPollTick();
    }
    updateAgreement(null);
    // The first round trips are slow, so the delay grows gradually after a confirmation.
    long delayNanos = confirmed ? 2 * roundDelayNanos : RETRY_DELAY_NANOS;
    roundDelayNanos = Math.min(delayNanos, settings.sampleInterval().toNanos());
    nextRound = loop.schedule(roundDelayNanos, this::onRoundDue);
    for (int nodeId : targets) {
      messenger.sendNow(nodeId, PeerChannel.CLOCK, createRequest().build());
    }
  }

  private boolean samplesAllMembers() {
    return members.get().otherNodeIds().size() <= settings.maxSampledPeers();
  }

  private void runPollTick() {
    // The loop's timers use another clock, so a round can be slightly early.
    nextPollTickTime = roundTime + settings.sampleInterval().toNanos() - RETRY_DELAY_NANOS;
    if (poller.canEnd(members.get())) {
      endPoll();
    }
    poller.pollIfDue(members.get(), createRequest());
  }

  private void endPoll() {
    Agreement counted = countVotes(addOwnSample(poller.listSamples()));
    if (counted != null) {
      acceptVote(counted);
      poller.sendResults(counted, steadyClock.createUptimeReading(steadyClock.getMonotonicTime()));
    }
    poller.endPoll(members.get());
  }

  private ClockMessage.Builder createRequest() {
    ClockMessage.Builder request = epoch.addTo(steadyClock.createReading()).setSession(session);
    return request.setRequestTimeNanos(request.getSenderTimeNanos());
  }

  private void onMessage(int nodeId, ByteString bytes) throws InvalidProtocolBufferException {
    ClockMessage message = ClockMessage.parseFrom(bytes);
    if (nextRound == null) {
      return;
    }
    recordLogTime(message.getTimeEpoch(), message.getLogTimeMs());
    if (message.getTimeEpoch() < epoch.getNumber()) {
      // The reply tells the sender of the correction that it has missed.
      if (!message.getReply()) {
        sendReply(nodeId, message);
      }
      return;
    }
    long now = steadyClock.getMonotonicTime();
    if (steadyClock.catchUpTo(uptimes.computeEarliestNanos(nodeId, message))
        || hasPeerJumpedAhead(nodeId, message, now)) {
      resample();
    }
    uptimes.recordReading(nodeId, message, members.get());
    long round = firstSession - message.getSession();
    if (!message.getReply()) {
      onRequest(nodeId, message);
    } else if (round > 0 && round <= lastRound) {
      onUpperBound(nodeId, round, message, now);
    } else if (message.getSession() == session) {
      poller.onAnswer(nodeId);
      if (now - message.getRequestTimeNanos() > settings.getSampleLifetimeNanos()) {
        return;
      }
      if (message.getPoll()) {
        onPollResult(nodeId, message, now);
      } else {
        peerBounds.lowerBound(nodeId, message, now);
        onReply(nodeId, message, PeerSample.fromReply(message, now));
      }
    }
  }

  private boolean hasPeerJumpedAhead(int nodeId, ClockMessage message, long now) {
    PeerSample sample = samples.get(nodeId);
    long peerOffset = message.getSteadyTimeNanos() - now;
    // A peer also jumps when it moves into the agreement.
    return sample != null
        && sample.hasSynchronized()
        && message.getStatus() != CLOCK_STATUS_UNSYNCHRONIZED
        && peerOffset > sample.getVote(now).upper() + PEER_JUMP_THRESHOLD_NANOS
        && (agreement == null || peerOffset > agreement.getRange(now).upper());
  }

  private void onRequest(int nodeId, ClockMessage request) {
    if (request.getPoll() && request.getStatus() != CLOCK_STATUS_UNSYNCHRONIZED) {
      lastPollerId = nodeId;
    }
    sendReply(nodeId, request);
  }

  private void sendReply(int nodeId, ClockMessage request) {
    ClockMessage.Builder reply =
        epoch
            .addTo(steadyClock.createReading())
            .setReply(true)
            .setSession(request.getSession())
            .setRequestTimeNanos(request.getRequestTimeNanos())
            .setSenderSession(session);
    if (agreement != null) {
      long now = reply.getSenderTimeNanos();
      reply.setAgreement(agreement.toMessage(now, now));
    }
    messenger.sendWithin(nodeId, PeerChannel.CLOCK, reply.build(), request.getMaxReplyDelayNanos());
  }

  private void onUpperBound(int nodeId, long round, ClockMessage reply, long now) {
    if (reply.getStatus() != CLOCK_STATUS_UNSYNCHRONIZED
        && upperBoundListener.acceptUpperBound(nodeId, round)) {
      peerBounds.recordBound(nodeId, reply, now);
    }
  }

  private void onPollResult(int nodeId, ClockMessage result, long now) {
    long replyTime = result.getRequestTimeNanos();
    var uptime = new UptimeReading(result.getBootId(), result.getUptimeNanos(), replyTime);
    pollerUptime = new PollerUptime(nodeId, uptime, now);
    poller.onResult(nodeId);
    acceptVote(Agreement.fromMessage(result.getAgreement(), replyTime, replyTime));
    updateAgreement(null);
  }

  private void onReply(int nodeId, ClockMessage reply, PeerSample sample) {
    if (steadyClock.hasSynchronized() && !steadyClock.createSample().isSupersededBy(sample)) {
      steadyClock.catchUpIfConfirmedBy(sample);
    } else if (sample.steadyOffset().getWidth() > settings.maxSkew().toNanos()) {
      // A slow reply agrees with almost any clock, so it must not make a wrong one trusted.
      return;
    } else if (sample.hasSynchronized() && epoch.excludesTime(sample.getUpperBoundNanos())) {
      // A peer of 0.3.0 keeps such a time.
      return;
    } else if (sample.hasSynchronized()) {
      steadyClock.adopt(sample);
    }
    samples.add(nodeId, sample);
    if (poller.addReply(nodeId, reply, sample, members.get())) {
      endPoll();
    }
    updateAgreement(sample.agreement());
  }

  private void updateAgreement(@Nullable Agreement offered) {
    List<PeerSample> clocks = addOwnSample(samples.getAll());
    Agreement counted = samplesAllMembers() ? countVotes(clocks) : null;
    boolean hasPeer = samples.getAll().stream().anyMatch(PeerSample::hasSynchronized);
    long now = steadyClock.getMonotonicTime();
    if (samplesAllMembers()) {
      lastVote = counted;
    }
    if (counted != null) {
      acceptVote(counted);
    } else if (now >= voteExpiryTime && (hasPeer || offered != null)) {
      holdAgreement(offered, clocks, now);
    }
    confirmed = agreement != null && (counted != null || hasPeer || members.get().isOnlyVoter());
    if (confirmed) {
      availableUntilTime = now + settings.getPauseThresholdNanos();
    }
    warnOfDisagreement(now);
  }

  private List<PeerSample> addOwnSample(Collection<PeerSample> peerSamples) {
    List<PeerSample> clocks = new ArrayList<>(peerSamples);
    clocks.add(steadyClock.createSample());
    return clocks;
  }

  private @Nullable Agreement countVotes(List<PeerSample> clocks) {
    long now = steadyClock.getMonotonicTime();
    ClockMembers voters = members.get();
    boolean complete = clocks.size() == voters.getCount();
    boolean mayUseWallClocks = complete || now - resumeTime >= COLD_START_DELAY_NANOS;
    // Samples of nodes that have just left can outnumber the members.
    int quorum = Math.max(voters.getQuorum(), clocks.size() / 2 + 1);
    Agreement counted =
        Agreement.countVotes(clocks, quorum, settings.maxSkew().toNanos(), mayUseWallClocks, now);
    if (counted == null || !Agreement.dependsOnSuspendedClock(clocks)) {
      return counted;
    }
    // A silent member may have kept running, and would settle the question.
    boolean hasWaited = agreement != null || (mayUseWallClocks && now >= availableUntilTime);
    return complete || hasWaited ? counted.stepToWallClocks(clocks) : null;
  }

  private void acceptVote(Agreement counted) {
    lastVote = counted;
    if (tryAcceptAgreement(counted)) {
      voteExpiryTime = counted.time() + VOTE_TIMEOUT_NANOS;
      steadyClock.onVote(counted);
    }
  }

  /**
   * A steady clock that is below a log's time follows the wall clock again, without a quarantine.
   */
  private boolean tryAcceptAgreement(Agreement candidate) {
    if (epoch.excludesTime(candidate.getUpperBoundNanos(steadyClock.getMonotonicTime()))) {
      agreement = null;
      steadyClock.forgetTime();
      return false;
    }
    agreement = candidate;
    return true;
  }

  /**
   * Keeps time without a majority. After a discontinuity, the agreement of a peer that had none is
   * preferred to the steady clocks, which may lag by what the wall clocks have gained.
   */
  private void holdAgreement(@Nullable Agreement offered, List<PeerSample> clocks, long now) {
    Agreement held = agreement;
    long maxSkew = settings.maxSkew().toNanos();
    if (offered != null && (held == null || offered.isBetterThan(held, now))) {
      held = offered;
    } else if (held == null) {
      // Among clocks with one status the latest wins, because a suspension only loses time.
      PeerSample trusted = Collections.max(clocks, TRUST_ORDER);
      if (trusted.status() == CLOCK_STATUS_SYNCHRONIZED
          || now > Math.max(resumeTime + VOTE_TIMEOUT_NANOS, availableUntilTime)) {
        held = Agreement.fromClock(trusted, clocks, now);
      }
    }
    if (held != null) {
      held = held.narrowToWallClocks(clocks, maxSkew, now);
      if (tryAcceptAgreement(held)) {
        steadyClock.onAgreement(held);
      }
    }
  }

  private void warnOfDisagreement(long now) {
    if (now < nextWarningTime) {
      return;
    }
    long errorMillis = getWallClockErrorMillis();
    WallComparison comparison = compareToWallClocks();
    if (comparison != null && comparison.aheadMillis() > settings.maxSkew().toMillis()) {
      logger.warn(
          "{} is {} ms ahead of a majority of wall clocks. If they are slow, set them; if they are right, run 'mailrun cluster correct-time'",
          comparison.awaitsCorrection() ? "No cluster time: the time of a log" : "Cluster time",
          comparison.aheadMillis());
      nextWarningTime = now + WARNING_INTERVAL_NANOS;
    } else if (Math.abs(errorMillis) > settings.maxSkew().toMillis()) {
      logger.warn("The wall clock is {} ms ahead of cluster time and is ignored", errorMillis);
      nextWarningTime = now + WARNING_INTERVAL_NANOS;
    } else if (now - Math.max(availableUntilTime, resumeTime) > settings.getSampleLifetimeNanos()) {
      logger.warn(
          "No cluster time: it needs {} nodes with clocks within {}, or one peer that has it",
          members.get().getQuorum(),
          settings.maxSkew());
      nextWarningTime = now + WARNING_INTERVAL_NANOS;
    }
  }
}
