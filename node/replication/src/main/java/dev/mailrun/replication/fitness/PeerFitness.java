package dev.mailrun.replication.fitness;

import dev.mailrun.protocol.Fitness;
import dev.mailrun.replication.proto.FitnessReport;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * Exchanges a {@link FitnessReport} with every batch. The round trips that it measures therefore
 * include all queues in which an append waits, and cost no packet.
 */
public final class PeerFitness {
  /** A node whose reads or entries wait for longer than this has no capacity for another group. */
  public static final long BACKLOG_MICROS = 200_000;

  /** Nodes that share a group exchange a batch at least every 10 ticks. */
  private static final int SILENCE_TIMEOUT_TICKS = 30;

  private static final int TRANSFER_TICKS = 10;

  /** For this long after a peer's failure, its successors may be working off its backlog. */
  private static final int TAKEOVER_TICKS = 100;

  private static final long CONGESTED_ROUND_TRIP_MICROS = 500_000;

  /** Two followers inherit a node's groups, which raises the load of each by up to a half. */
  private static final int MAX_SUCCESSOR_LOAD_PERCENT = 50;

  private static final class Peer {
    final LossEstimator loss = new LossEstimator();
    FitnessReport report = FitnessReport.getDefaultInstance();

    /** The peer's clock at a send less this node's clock at the arrival. */
    long clockOffsetMicros;

    boolean offsetEchoed = true;

    /** The maximum of the last tick that had a sample. */
    long roundTripMicros;

    int silentTicks;

    /**
     * The leader count after the transfers that this node has started, until {@link
     * #transferEndTick}.
     */
    int expectedLeaderCount;

    long transferEndTick;
  }

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final Map<Integer, Peer> peersById = new HashMap<>();
  private FitnessReport ownReport = FitnessReport.getDefaultInstance();
  private long tickCount;
  private long impairedPeerCount;
  private long takeoverEndTick;

  public PeerFitness(EventLoop loop, PeerMessenger messenger) {
    this.messenger = messenger;
    this.loop = loop;
  }

  public void setOwnReport(FitnessReport report) {
    long commonPenaltyMicros =
        peersById.values().stream()
            .mapToLong(peer -> peer.loss.getMaxPenaltyMicros())
            .min()
            .orElse(0);
    ownReport = report.toBuilder().setCommonLossPenaltyMicros(commonPenaltyMicros).build();
  }

  public FitnessReport createReport(int nodeId) {
    long nowMicros = loop.getNanoTime() / 1_000;
    FitnessReport.Builder report = ownReport.toBuilder().setSentMicros(nowMicros);
    Peer peer = peersById.get(nodeId);
    if (peer != null) {
      report.setEchoedMicros(nowMicros + peer.clockOffsetMicros);
      report.setLossPenaltyMicros(peer.loss.getMinPenaltyMicros());
      peer.loss.countBatch();
      peer.offsetEchoed = true;
    }
    return report.build();
  }

  public void onReport(int nodeId, FitnessReport report) {
    long nowMicros = loop.getNanoTime() / 1_000;
    Peer peer = peersById.computeIfAbsent(nodeId, _ -> new Peer());
    long offsetMicros = report.getSentMicros() - nowMicros;
    peer.clockOffsetMicros =
        peer.offsetEchoed ? offsetMicros : Math.min(offsetMicros, peer.clockOffsetMicros);
    peer.offsetEchoed = false;
    long sampleMicros = report.hasEchoedMicros() ? nowMicros - report.getEchoedMicros() : 0;
    messenger.recordRoundTrip(nodeId, 1_000 * sampleMicros);
    // The operator has chosen the distance between regions, so it is no impairment.
    sampleMicros = Math.max(0, sampleMicros - messenger.getPropagationNanos(nodeId) / 1_000);
    peer.roundTripMicros = Math.max(sampleMicros, peer.silentTicks == 0 ? peer.roundTripMicros : 0);
    peer.report = report;
    peer.silentTicks = 0;
  }

  /** Forgets a peer after a restart of either node, which may have changed its clock. */
  public void removePeer(int nodeId) {
    peersById.remove(nodeId);
  }

  public void tick() {
    peersById.values().removeIf(peer -> ++peer.silentTicks > SILENCE_TIMEOUT_TICKS);
    peersById.forEach((nodeId, peer) -> peer.loss.tick(messenger.getRetransmissionCount(nodeId)));
    tickCount++;
    long previousCount = impairedPeerCount;
    impairedPeerCount = peersById.values().stream().filter(PeerFitness::isImpaired).count();
    if (impairedPeerCount > previousCount) {
      takeoverEndTick = tickCount + TAKEOVER_TICKS;
    }
  }

  /** The reports of a peer behind a congested link are outdated. */
  private static boolean isImpaired(Peer peer) {
    return peer.report.getFitness() >= Fitness.FITNESS_SLOW_VALUE
        || peer.roundTripMicros > CONGESTED_ROUND_TRIP_MICROS;
  }

  /** Keeps simultaneous transfers from all choosing the same successor. */
  void countTransfer(int nodeId) {
    Peer peer = peersById.get(nodeId);
    if (peer != null) {
      peer.expectedLeaderCount = estimateLeaderCount(nodeId) + 1;
      peer.transferEndTick = tickCount + TRANSFER_TICKS;
    }
  }

  /** Returns whether this node has begun a transfer to the peer at most {@code ticks} ago. */
  public boolean hasTransferWithin(int nodeId, long ticks) {
    Peer peer = peersById.get(nodeId);
    return peer != null && tickCount - (peer.transferEndTick - TRANSFER_TICKS) <= ticks;
  }

  int estimateLeaderCount(int nodeId) {
    Peer peer = peersById.get(nodeId);
    int expectedCount =
        peer != null && tickCount < peer.transferEndTick ? peer.expectedLeaderCount : 0;
    return Math.max(expectedCount, getReport(nodeId).getLeaderCount());
  }

  /** Returns the default report for a peer that is silent. */
  FitnessReport getReport(int nodeId) {
    Peer peer = peersById.get(nodeId);
    return peer == null ? FitnessReport.getDefaultInstance() : peer.report;
  }

  public boolean isKnownFit(int nodeId) {
    return peersById.containsKey(nodeId)
        && getReport(nodeId).getFitness() == Fitness.FITNESS_FIT.getNumber();
  }

  public boolean isSlow(int nodeId) {
    return getReport(nodeId).getFitness() == Fitness.FITNESS_SLOW_VALUE;
  }

  /** Returns false on a node that is alone or cut off. */
  public boolean hasReports() {
    return !peersById.isEmpty();
  }

  public long getLatencyMicros(int nodeId) {
    return getReport(nodeId).getLatencyMicros();
  }

  public long getRoundTripMicros(int nodeId) {
    Peer peer = peersById.get(nodeId);
    return peer == null ? 0 : peer.roundTripMicros;
  }

  /** Returns whether most peers are fit and have spare capacity, and none has just failed. */
  public boolean canTakeLoad() {
    long fitCount =
        peersById.values().stream()
            .filter(peer -> peer.report.getFitness() == Fitness.FITNESS_FIT_VALUE)
            .count();
    // If this node's own link is congested, all peers seem to have failed.
    return 2 * fitCount > peersById.size()
        && haveSpareCapacity()
        && (tickCount >= takeoverEndTick
            || computeMedianRoundTripMicros() > CONGESTED_ROUND_TRIP_MICROS / 2);
  }

  /** A node whose disk is saturated with reads has idle cores, and shows it only by its latency. */
  public boolean haveSpareCapacity() {
    return computeMedian(peer -> MAX_SUCCESSOR_LOAD_PERCENT - peer.report.getCpuLoadPercent()) >= 0
        && computeMedian(peer -> BACKLOG_MICROS - peer.report.getLatencyMicros()) >= 0;
  }

  public boolean areMostPeersCold() {
    return computeMedian(peer -> peer.report.getCold() ? 1 : 0) == 1;
  }

  public long computeMedianRoundTripMicros() {
    return computeMedian(peer -> peer.roundTripMicros);
  }

  public long computeMedianLinkLatencyMicros() {
    return computeMedian(peer -> peer.roundTripMicros + computeLossPenaltyMicros(peer));
  }

  /** Returns by how much the worse direction of the link exceeds the peer's best link. */
  private static long computeLossPenaltyMicros(Peer peer) {
    long linkMicros = Math.max(peer.loss.getMinPenaltyMicros(), peer.report.getLossPenaltyMicros());
    return Math.max(0, linkMicros - peer.report.getCommonLossPenaltyMicros());
  }

  public long computeMedianLatencyMicros() {
    return computeMedian(peer -> peer.report.getLatencyMicros());
  }

  /** Omits the peers that are silent or of 0.3.0, and those that catch up and so lead less. */
  public OptionalLong computeMedianPeakLatencyMicros() {
    return findMedian(
        peersById.values().stream()
            .filter(peer -> peer.report.hasPeakLatencyMicros())
            .filter(peer -> peer.report.getFitness() != Fitness.FITNESS_CATCHING_UP_VALUE)
            .mapToLong(peer -> peer.report.getPeakLatencyMicros()));
  }

  private long computeMedian(ToLongFunction<Peer> getValue) {
    return findMedian(peersById.values().stream().mapToLong(getValue)).orElse(0);
  }

  /** Takes the lower of two middle values, so that one slow peer of two has no effect. */
  private static OptionalLong findMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0
        ? OptionalLong.empty()
        : OptionalLong.of(sorted[(sorted.length - 1) / 2]);
  }
}
