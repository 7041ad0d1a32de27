package dev.mailrun.replication.host;

import static dev.mailrun.replication.fitness.SlownessDetector.computeLimitMicros;

import dev.mailrun.protocol.Fitness;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.FitnessInputs;
import dev.mailrun.replication.fitness.CapacityEstimator;
import dev.mailrun.replication.fitness.PeerFitness;
import dev.mailrun.replication.fitness.RelapseBackoff;
import dev.mailrun.replication.fitness.SlownessDetector;
import dev.mailrun.replication.fitness.Successors;
import dev.mailrun.replication.group.Applier;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import dev.mailrun.replication.group.LogWriter;
import dev.mailrun.replication.proto.FitnessReport;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is fit to lead, and transfers its leaderships while it is not. It needs
 * no controller, and affects only who leads, never safety. It also measures the capacity by which
 * the controller divides leadership among fit nodes. See journal/fitness.md and capacity.md.
 *
 * <p>A node's latency is that of a command: a round trip with its {@linkplain LossEstimator
 * losses}, a log sync and a store read, or the time that committed entries wait if that is longer.
 * A follower measures the first three too, so a node need not lead to learn that it is still slow.
 * Only a comparison with the median peer makes a node slow, so load on all nodes moves nothing.
 */
final class FitnessMonitor {
  private static final long STALL_MICROS = 1_000_000;

  /** A second of backlog is no stall while all nodes are busy, as after a power loss. */
  private static final long BUSY_QUEUE_STALL_MICROS = 3_000_000;

  /** The time constant of the mean and of the peak latency. */
  private static final int DECAY_TICKS = 10;

  /** Lets peers report an impairment that all nodes share before any of them acts on it. */
  private static final int CONFIRMATION_TICKS = 3;

  /** The age that a follower's reported progress can have, without the round trip. */
  private static final int REPORT_TICKS = 2;

  /** Peers that are younger than this lead no better than a node that is still warming up. */
  private static final int COLD_TICKS = 150;

  /** A leader that sends a snapshot keeps its group through a shorter stall than this. */
  private static final int SNAPSHOT_GRACE_TICKS = 100;

  private static final int MIN_RECOVERY_TICKS = 50;
  private static final int MAX_RECOVERY_TICKS = 3_200;

  /** Compactions take the free space across the limit and back, and leaders must not follow. */
  private static final int DISK_FULL_RECOVERY_TICKS = 600;

  private static final Logger LOG = LoggerFactory.getLogger(FitnessMonitor.class);

  private final HostContext context;
  private final GroupTable groups;
  private final LogWriter writer;
  private final PeerFitness peers;
  private final long tickMicros;
  private final SlownessDetector slowness = new SlownessDetector();
  private final CapacityEstimator capacity = new CapacityEstimator();
  private final RelapseBackoff recovery =
      new RelapseBackoff(MIN_RECOVERY_TICKS, MAX_RECOVERY_TICKS);

  private FitnessInputs inputs = new FitnessInputs() {};
  private Fitness fitness = Fitness.FITNESS_FIT;
  private long sampleMicros;
  private long meanLatencyMicros;

  /** Follows the senders' p99, which short stalls set and the mean hides. */
  private long peakLatencyMicros;

  /** The mean or the last sample, if higher, so that peers know of a common slowdown at once. */
  private long latencyMicros;

  /** The longest time for which a committed entry of a led group has waited. */
  private long applyMicros;

  private long readMicros;

  /** Whether reads or entries wait for longer than a round trip and a sync take. */
  private boolean isQueueing;

  private long peerLatencyMicros;
  private long tickCount;
  private long impairedTicks;

  FitnessMonitor(HostContext context, GroupTable groups, LogWriter writer) {
    this.context = context;
    this.groups = groups;
    this.writer = writer;
    this.peers = context.peers.fitness;
    this.tickMicros = context.settings.tickInterval().toNanos() / 1_000;
  }

  void setInputs(FitnessInputs inputs) {
    this.inputs = inputs;
  }

  Fitness getFitness() {
    return fitness;
  }

  /** A node that replays, warms up or has entries to apply needs its CPU for that. */
  boolean acceptsLeadership() {
    if (hasBacklog()) {
      return false;
    }
    return fitness == Fitness.FITNESS_FIT
        || (fitness == Fitness.FITNESS_CATCHING_UP
            && !context.replaying
            && !inputs.isWarmingUp()
            && !recovery.isActive(tickCount)
            && groups.values().stream()
                .map(Group::getApplier)
                .noneMatch(applier -> applier != null && applier.isLagging()));
  }

  int getCapacityPercent() {
    return capacity.getCapacityPercent();
  }

  void tick(boolean catchingUp) {
    tickCount++;
    peers.tick();
    peerLatencyMicros = peers.computeMedianLatencyMicros();
    List<Group> ledGroups =
        groups.values().stream().filter(group -> group.getLeader() != null).toList();
    Fitness impairment = findImpairment(ledGroups);
    impairedTicks = impairment == Fitness.FITNESS_FIT ? 0 : impairedTicks + 1;
    if (impairment != Fitness.FITNESS_FIT) {
      extendRecovery(impairment, !ledGroups.isEmpty());
      setFitness(impairment);
      if (impairment == Fitness.FITNESS_SLOW || impairedTicks >= CONFIRMATION_TICKS) {
        transferLeaderships(ledGroups);
      }
    } else if (catchingUp || (!peers.areMostPeersCold() && inputs.isWarmingUp())) {
      setFitness(Fitness.FITNESS_CATCHING_UP);
    } else {
      setFitness(recovery.isActive(tickCount) ? Fitness.FITNESS_RECOVERING : Fitness.FITNESS_FIT);
    }
    if (impairment == Fitness.FITNESS_FIT) {
      prepareSuccession();
    }
    if (!catchingUp && !inputs.isWarmingUp()) {
      peers.computeMedianPeakLatencyMicros().ifPresent(this::measureCapacity);
    }
    peers.setOwnReport(
        FitnessReport.newBuilder()
            .setFitness(fitness.getNumber())
            .setLatencyMicros(latencyMicros)
            .setPeakLatencyMicros(peakLatencyMicros)
            .setLeaderCount(ledGroups.size())
            .setCold(tickCount < COLD_TICKS)
            .setCpuLoadPercent(inputs.pollCpuLoadPercent())
            .build());
    groups.values().forEach(group -> group.distrustLeaderIf(this::isCongested));
  }

  private Fitness findImpairment(List<Group> ledGroups) {
    // A node that has just started fills its cores on purpose.
    if (!(inputs.isWarmingUp() && ledGroups.isEmpty()) && measureSlowness(ledGroups)) {
      return Fitness.FITNESS_SLOW;
    }
    return context.peers.diskNearlyFull ? Fitness.FITNESS_DISK_FULL : inputs.getReachability();
  }

  /** Updates {@link #latencyMicros}, and returns whether the node is slow. */
  private boolean measureSlowness(List<Group> ledGroups) {
    long commitMicros =
        peers.computeMedianLinkLatencyMicros() + writer.getSyncLatencyNanos() / 1_000;
    readMicros = inputs.pollReadLatencyNanos() / 1_000;
    long pathMicros = commitMicros + readMicros;
    applyMicros =
        tickMicros
            * ledGroups.stream().mapToInt(group -> group.applyDelay.getTickCount()).max().orElse(0);
    sampleMicros = Math.max(pathMicros, applyMicros);
    isQueueing = Math.max(readMicros, applyMicros) > commitMicros;
    meanLatencyMicros += (sampleMicros - meanLatencyMicros) / DECAY_TICKS;
    peakLatencyMicros = Math.max(sampleMicros, peakLatencyMicros - peakLatencyMicros / DECAY_TICKS);
    latencyMicros = Math.max(meanLatencyMicros, sampleMicros);
    long maxQueueMicros = peers.haveSpareCapacity() ? STALL_MICROS : BUSY_QUEUE_STALL_MICROS;
    return slowness.addSample(
        computeLimitRatio(pathMicros),
        commitMicros >= STALL_MICROS || sampleMicros >= maxQueueMicros,
        peers.canTakeLoad() && canMostGroupsCommitWithoutNode());
  }

  /**
   * While a zone is down or catching up, commits wait for this node whoever leads. Its groups would
   * also all go to the one other zone, whose nodes already lead half as much again as usual.
   */
  private boolean canMostGroupsCommitWithoutNode() {
    List<RaftNode> members =
        groups.values().stream().map(Group::getRaft).filter(Objects::nonNull).toList();
    return 2 * members.stream().filter(this::hasFitSuccessors).count() >= members.size();
  }

  /** A group of two voters has no quorum without this node, so one fit successor suffices. */
  private boolean hasFitSuccessors(RaftNode member) {
    List<Integer> voterIds = member.getMembership().voters();
    long fitCount = voterIds.stream().filter(peers::isKnownFit).count();
    return fitCount >= Math.min(voterIds.size() / 2 + 1, voterIds.size() - 1);
  }

  private double computeLimitRatio(long pathMicros) {
    if (!peers.hasReports()) {
      return (double) Math.max(pathMicros, applyMicros) / STALL_MICROS;
    }
    // The peers' apply delays are rounded down to ticks.
    return Math.max(
        (double) pathMicros / computeLimitMicros(peerLatencyMicros),
        (double) applyMicros / computeLimitMicros(peerLatencyMicros + tickMicros));
  }

  private void measureCapacity(long peerPeakMicros) {
    int previousPercent = capacity.getCapacityPercent();
    capacity.addSample(peakLatencyMicros, peerPeakMicros, fitness == Fitness.FITNESS_RECOVERING);
    if (capacity.getCapacityPercent() != previousPercent) {
      LOG.info(
          "Node {} now has a capacity of {}%, with a peak latency of {} ms against {} ms of its median peer",
          context.nodeId,
          capacity.getCapacityPercent(),
          peakLatencyMicros / 1_000,
          peerPeakMicros / 1_000);
    }
  }

  /** A transfer would wait in the same queue as the leader's heartbeats, so followers must act. */
  private boolean isCongested(int leaderId) {
    return peers.getRoundTripMicros(leaderId)
            > Math.max(STALL_MICROS / 2, computeLimitMicros(latencyMicros))
        && peers.getRoundTripMicros(leaderId)
            > computeLimitMicros(peers.computeMedianRoundTripMicros());
  }

  /** Only a fault as a leader counts as a relapse. */
  private void extendRecovery(Fitness impairment, boolean leading) {
    if (leading) {
      recovery.recordFault(tickCount);
    }
    recovery.restartPeriod(
        tickCount, impairment == Fitness.FITNESS_DISK_FULL ? DISK_FULL_RECOVERY_TICKS : 0);
  }

  private void transferLeaderships(List<Group> ledGroups) {
    // Followers lag while they wait for the checkpoints of a stalled leader.
    boolean urgent =
        fitness != Fitness.FITNESS_SLOW
            || latencyMicros >= STALL_MICROS
            || peers.computeMedianLinkLatencyMicros() > computeLimitMicros(peerLatencyMicros);
    Fitness leastFitness = urgent ? Fitness.FITNESS_CATCHING_UP : Fitness.FITNESS_FIT;
    // A successor would begin a snapshot again, and be slowed by the same reads.
    boolean abandonsSnapshots =
        fitness != Fitness.FITNESS_SLOW
            || latencyMicros >= BUSY_QUEUE_STALL_MICROS
            || (urgent && impairedTicks >= SNAPSHOT_GRACE_TICKS);
    for (Group group : ledGroups) {
      if (abandonsSnapshots || !group.isSendingSnapshot()) {
        // Proposals wait during a transfer, which cannot end while the successor lacks entries.
        Successors.transferLeadership(
            Objects.requireNonNull(group.getLeader()),
            peers,
            leastFitness,
            nodeId -> group.isFollowerCurrent(nodeId) && canServe(group, nodeId));
      }
    }
  }

  /**
   * A slow leader gains nothing from a successor that is about as slow.
   *
   * <p>If the latency is that of queues, it may come from load, which moves with the groups. The
   * successor then gets the next group only when its report shows the effect of the last one. It
   * must also have applied the log, since it serves only after that.
   */
  private boolean canServe(Group group, int nodeId) {
    if (fitness != Fitness.FITNESS_SLOW) {
      return true;
    }
    long reportTicks = REPORT_TICKS + peers.getRoundTripMicros(nodeId) / tickMicros;
    return sampleMicros > computeLimitMicros(peers.getLatencyMicros(nodeId))
        && (!isQueueing
            || (!peers.hasTransferWithin(nodeId, reportTicks)
                && group.handover.hasApplied(nodeId, reportTicks)));
  }

  /**
   * Executes the logs of slow leaders with the capacity that this node's own groups leave.
   * Execution that has begun cannot be withdrawn, and delays those groups. So it extends to a
   * further log only while it keeps up with all earlier ones.
   */
  private void prepareSuccession() {
    if (hasBacklog()) {
      return;
    }
    for (Group group : groups.values()) {
      Applier applier = group.getApplier();
      if (applier != null && peers.isSlow(group.getLeaderId())) {
        applier.executeUntil(context.getNanoTime() + 1_000 * REPORT_TICKS * tickMicros);
        if (group.applyDelay.getTickCount() > 0) {
          return;
        }
      }
    }
  }

  private boolean hasBacklog() {
    return Math.max(readMicros, applyMicros) > PeerFitness.BACKLOG_MICROS;
  }

  /**
   * Returns whether every group that uses this node has at least two other voters, all of which are
   * fit.
   */
  boolean canGroupsSpareNode() {
    return groups.values().stream()
        .filter(group -> !group.isUnused())
        .map(Group::getRaft)
        .allMatch(raft -> raft != null && canSpareNode(raft.getMembership().voters()));
  }

  private boolean canSpareNode(Collection<Integer> voterIds) {
    List<Integer> otherIds = voterIds.stream().filter(id -> id != context.nodeId).toList();
    return otherIds.size() >= 2 && otherIds.stream().allMatch(peers::isKnownFit);
  }

  private void setFitness(Fitness next) {
    if (next != fitness) {
      LOG.info(
          "Node {} is now {}, with a latency of {} ms against {} ms of its median peer",
          context.nodeId,
          next,
          latencyMicros / 1_000,
          peerLatencyMicros / 1_000);
    }
    if (fitness == Fitness.FITNESS_SLOW && next != fitness) {
      peakLatencyMicros =
          0; // The peak of an impairment that has ended says nothing about capacity.
    }
    fitness = next;
  }
}
