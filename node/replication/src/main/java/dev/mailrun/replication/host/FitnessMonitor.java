package dev.mailrun.replication.host;

import dev.mailrun.protocol.Fitness;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.FitnessInputs;
import dev.mailrun.replication.fitness.LatencyWindow;
import dev.mailrun.replication.fitness.PeerFitness;
import dev.mailrun.replication.fitness.Successors;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import dev.mailrun.replication.group.LogWriter;
import dev.mailrun.replication.proto.FitnessReport;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is fit to lead, and transfers its leaderships while it is not. It needs
 * no controller, and affects only who leads, never safety. See journal/fitness.md.
 *
 * <p>A node's latency is that of a command: a round trip with its {@linkplain LossEstimator
 * losses}, a log sync and a store read, or the time that committed entries wait if that is longer.
 * A follower measures the first three too, so a node need not lead to learn that it is still slow.
 * Only a comparison with the median peer makes a node slow, so load on all nodes moves nothing.
 */
final class FitnessMonitor {
  private static final int SLOW_RATIO = 2;
  private static final long SLOW_MARGIN_MICROS = 20_000;

  /** A latency from here on counts at once, and ends all of a slow node's leaderships together. */
  private static final long STALL_MICROS = 1_000_000;

  /** A second of backlog is no stall while all nodes are busy, as after a power loss. */
  private static final long BUSY_APPLY_STALL_MICROS = 3_000_000;

  /** An overloaded node may need to lose only one group, so transfers are this far apart. */
  private static final int TRANSFER_INTERVAL_TICKS = 4;

  /** Lets peers report an impairment that all nodes share before any of them acts on it. */
  private static final int CONFIRMATION_TICKS = 3;

  /** Peers that are younger than this lead no better than a node that is still warming up. */
  private static final int COLD_TICKS = 150;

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
  private final LatencyWindow pathLatencies = new LatencyWindow();
  private final LatencyWindow applyDelays = new LatencyWindow();

  private FitnessInputs inputs = new FitnessInputs() {};
  private Fitness fitness = Fitness.FITNESS_FIT;
  private long latencyMicros;

  /** Includes the last sample, so peers know of a common slowdown before their medians rise. */
  private long reportedLatencyMicros;

  private long peerLatencyMicros;
  private long tickCount;
  private long impairedTicks;
  private long nextTransferTick;
  private long recoveryEndTick;
  private int recoveryTicks = MIN_RECOVERY_TICKS;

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
      if (impairedTicks >= CONFIRMATION_TICKS) {
        transferLeaderships(ledGroups);
      }
    } else if (catchingUp || (!peers.areMostPeersCold() && inputs.isWarmingUp())) {
      setFitness(Fitness.FITNESS_CATCHING_UP);
    } else {
      setFitness(tickCount < recoveryEndTick ? Fitness.FITNESS_RECOVERING : Fitness.FITNESS_FIT);
    }
    peers.setOwnReport(
        FitnessReport.newBuilder()
            .setFitness(fitness.getNumber())
            .setLatencyMicros(reportedLatencyMicros)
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
    long pathSampleMicros =
        peers.computeMedianLinkLatencyMicros()
            + (writer.getSyncLatencyNanos() + inputs.pollReadLatencyNanos()) / 1_000;
    long pathMicros = smoothLatency(pathLatencies, pathSampleMicros);
    int applyTicks =
        ledGroups.stream().mapToInt(group -> group.applyDelay.getTickCount()).max().orElse(0);
    long applyMicros = smoothLatency(applyDelays, applyTicks * tickMicros);
    latencyMicros = Math.max(pathMicros, applyMicros);
    reportedLatencyMicros =
        Math.max(latencyMicros, Math.max(pathSampleMicros, applyTicks * tickMicros));
    if (!exceedsPeers(pathMicros, applyMicros)) {
      return false;
    }
    long maxApplyMicros = peers.haveSpareCpu() ? STALL_MICROS : BUSY_APPLY_STALL_MICROS;
    // A median outlasts a slowdown of all nodes, and does not end on all of them at once.
    return fitness == Fitness.FITNESS_SLOW
        || (exceedsPeers(pathSampleMicros, applyTicks * tickMicros)
            && (pathMicros >= STALL_MICROS
                || applyMicros >= maxApplyMicros
                || peers.canTakeLoad()));
  }

  private boolean exceedsPeers(long pathMicros, long applyMicros) {
    if (!peers.hasReports()) {
      return Math.max(pathMicros, applyMicros) >= STALL_MICROS;
    }
    // The peers' apply delays are rounded down to ticks.
    return pathMicros > computeLimitMicros(peerLatencyMicros)
        || applyMicros > computeLimitMicros(peerLatencyMicros + tickMicros);
  }

  private static long smoothLatency(LatencyWindow window, long sampleMicros) {
    window.addSample(sampleMicros);
    return Math.max(window.computeMedianMicros(), sampleMicros >= STALL_MICROS ? sampleMicros : 0);
  }

  private static long computeLimitMicros(long referenceMicros) {
    return SLOW_RATIO * referenceMicros + SLOW_MARGIN_MICROS;
  }

  private boolean isStalled() {
    return latencyMicros >= STALL_MICROS;
  }

  /** A transfer would wait in the same queue as the leader's heartbeats, so followers must act. */
  private boolean isCongested(int leaderId) {
    return peers.getRoundTripMicros(leaderId)
            > Math.max(STALL_MICROS / 2, computeLimitMicros(latencyMicros))
        && peers.getRoundTripMicros(leaderId)
            > computeLimitMicros(peers.computeMedianRoundTripMicros());
  }

  /** The recovery time doubles if the node fails as a leader again soon after it has recovered. */
  private void extendRecovery(Fitness impairment, boolean leading) {
    if (leading && tickCount >= recoveryEndTick) {
      boolean repeated = recoveryEndTick > 0 && tickCount - recoveryEndTick < 4L * recoveryTicks;
      recoveryTicks =
          repeated ? Math.min(2 * recoveryTicks, MAX_RECOVERY_TICKS) : MIN_RECOVERY_TICKS;
    }
    int minTicks = impairment == Fitness.FITNESS_DISK_FULL ? DISK_FULL_RECOVERY_TICKS : 0;
    recoveryEndTick = Math.max(recoveryEndTick, tickCount + Math.max(recoveryTicks, minTicks));
  }

  private void transferLeaderships(List<Group> ledGroups) {
    boolean urgent =
        fitness != Fitness.FITNESS_SLOW
            || isStalled()
            || peers.computeMedianLinkLatencyMicros() > computeLimitMicros(peerLatencyMicros);
    for (Group group : ledGroups) {
      RaftNode leader = Objects.requireNonNull(group.getLeader());
      // Followers lag while they wait for the checkpoints of a stalled leader.
      Fitness leastFitness = urgent ? Fitness.FITNESS_CATCHING_UP : Fitness.FITNESS_FIT;
      if ((urgent || tickCount >= nextTransferTick)
          && leader.canPropose()
          && Successors.transferLeadership(leader, peers, leastFitness)) {
        nextTransferTick = tickCount + TRANSFER_INTERVAL_TICKS;
      }
    }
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
    fitness = next;
  }
}
