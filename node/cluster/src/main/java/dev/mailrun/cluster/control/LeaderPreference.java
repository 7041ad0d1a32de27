package dev.mailrun.cluster.control;

import static java.util.Objects.requireNonNull;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.ControlMessage;
import dev.mailrun.protocol.Fitness;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Moves leadership to the preferred replica, without the controller. That replica asks for it,
 * because a new leader serves only after it has applied the log, and only it knows how far behind
 * it is. It asks for one group at a time, so that a cold JVM takes on load gradually, and first
 * executes that group's log for a while, since a follower's JVM may never have run a command.
 * Meanwhile it gets workers for the group's workflows, and does not ask until it has them.
 */
final class LeaderPreference {
  /** Keeps a node that restarts repeatedly, or keeps losing the leadership, from taking it. */
  private static final int STABLE_TICKS = 3;

  /** They count as stable ticks too. */
  private static final int PREPARATION_TICKS = 2;

  /**
   * A follower that stores the checkpoints of a slow leader is as far behind as that leader, and
   * becomes stable only by executing the log. It is prepared after this many ticks in one term.
   */
  private static final int MAX_UNSTABLE_TICKS = 5;

  /** A leader that must leave its group waits this long for a preferred one, which may be unfit. */
  private static final int MAX_LEAVING_TICKS = 10;

  private static final int NO_GROUP = -1;

  /** A leader accepts no command during a transfer, so one that failed is not repeated soon. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);

  /**
   * A follower's state at one tick.
   *
   * @param votingTickCount the ticks for which it has been a voter in {@code term}, and not suspect
   * @param stableTickCount the consecutive stable ticks among those
   * @param leavingTickCount the consecutive ticks in which only the leader had yet to leave a move
   */
  private record Progress(
      long term,
      long commitIndex,
      long votingTickCount,
      int stableTickCount,
      int leavingTickCount) {
    boolean isPreparable() {
      return stableTickCount >= STABLE_TICKS - PREPARATION_TICKS
          || votingTickCount >= MAX_UNSTABLE_TICKS;
    }
  }

  private record Transfer(long term, long nanoTime) {}

  private final ControlContext context;
  private final ControlChannel channel;
  private final Map<Integer, Transfer> transfersByGroupId = new HashMap<>();
  private Map<Integer, Progress> progressByGroupId = new HashMap<>();
  private int preparedGroupId = NO_GROUP;
  private int ticksUntilRequest;
  private int preparationCount;

  LeaderPreference(ControlContext context, ControlChannel channel) {
    this.context = context;
    this.channel = channel;
  }

  void tick() {
    Map<Integer, Progress> next = new HashMap<>();
    List<ReplicaStatus> candidates = new ArrayList<>();
    for (ReplicaStatus replica : context.replicas().listReplicas()) {
      if (replica.role() == ReplicaStatus.Role.FOLLOWER && replica.leaderNodeId() != 0) {
        Progress progress = measureProgress(replica);
        next.put(replica.groupId(), progress);
        if (progress.isPreparable() && shouldLead(replica.groupId(), progress)) {
          candidates.add(replica);
        }
      }
    }
    progressByGroupId = next;
    ticksUntilRequest = Math.max(0, ticksUntilRequest - 1);

    if (ticksUntilRequest == 0 && context.clock().isAvailable()) {
      requestPreparedGroup(candidates);
      prepareNextGroup(candidates);
    }
  }

  private boolean shouldLead(int groupId, Progress progress) {
    Fitness fitness = context.replicas().getFitness();
    return progress.leavingTickCount() >= MAX_LEAVING_TICKS
        ? fitness == Fitness.FITNESS_FIT || fitness == Fitness.FITNESS_RECOVERING
        : isPreferred(groupId, context.getNodeId())
            && context.replicas().acceptsLeadership()
            && !context.replicas().isLagging(groupId);
  }

  /** Removes the prepared group from {@code candidates}, and asks for it if it was among them. */
  private void requestPreparedGroup(List<ReplicaStatus> candidates) {
    for (ReplicaStatus replica : candidates) {
      Progress progress = requireNonNull(progressByGroupId.get(replica.groupId()));
      if (replica.groupId() == preparedGroupId
          && progress.stableTickCount() == STABLE_TICKS
          && (context.replicas().prepareLeadership(preparedGroupId)
              || progress.leavingTickCount() >= MAX_LEAVING_TICKS)) {
        channel.send(
            replica.leaderNodeId(),
            ControlMessage.newBuilder().setLeadershipRequestGroupId(preparedGroupId));
      }
    }
    candidates.removeIf(replica -> replica.groupId() == preparedGroupId);
    preparedGroupId = NO_GROUP;
  }

  private void prepareNextGroup(List<ReplicaStatus> candidates) {
    if (!candidates.isEmpty()) {
      preparedGroupId =
          candidates.get(Math.floorMod(preparationCount++, candidates.size())).groupId();
      ticksUntilRequest = PREPARATION_TICKS;
      // The additional tick covers the transfer.
      Duration duration = context.timeouts().reportInterval().multipliedBy(PREPARATION_TICKS + 1);
      context.replicas().executeLog(preparedGroupId, duration);
      context.replicas().prepareLeadership(preparedGroupId);
    }
  }

  void onLeadershipRequest(int senderId, int groupId) {
    long now = context.environment().loop().getNanoTime();
    transfersByGroupId.values().removeIf(transfer -> now - transfer.nanoTime() > RETRY_DELAY_NANOS);
    ReplicaStatus replica = context.replicas().getStatus(groupId);
    Transfer last = transfersByGroupId.get(groupId);
    if (replica != null
        && (last == null || last.term() != replica.term())
        && (isPreferred(groupId, senderId) || canReplaceLeavingLeader(replica, senderId))
        && context.replicas().transferLeadership(groupId, senderId)) {
      transfersByGroupId.put(groupId, new Transfer(replica.term(), now));
    }
  }

  /** A tick is stable if the replica has applied what was committed at the previous one. */
  private Progress measureProgress(ReplicaStatus replica) {
    Progress previous = progressByGroupId.get(replica.groupId());
    if (previous == null
        || previous.term() != replica.term()
        || replica.suspect()
        || !replica.voters().contains(context.getNodeId())) {
      return new Progress(replica.term(), replica.commitIndex(), 0, 0, 0);
    }
    int stableTickCount =
        previous.commitIndex() <= replica.appliedIndex()
            ? Math.min(previous.stableTickCount() + 1, STABLE_TICKS)
            : 0;
    return new Progress(
        replica.term(),
        replica.commitIndex(),
        previous.votingTickCount() + 1,
        stableTickCount,
        canReplaceLeavingLeader(replica, context.getNodeId())
            ? previous.leavingTickCount() + 1
            : 0);
  }

  private boolean canReplaceLeavingLeader(ReplicaStatus replica, int nodeId) {
    PartitionInfo group = context.getTopology().findGroup(replica.groupId());
    List<Integer> desired = group == null ? List.of() : Topology.getDesiredNodeIds(group);
    return desired.contains(nodeId)
        && !desired.contains(replica.leaderNodeId())
        && replica.voters().containsAll(desired);
  }

  private boolean isPreferred(int groupId, int nodeId) {
    PartitionInfo group = context.getTopology().findGroup(groupId);
    return group != null && Topology.getDesiredNodeIds(group).getFirst() == nodeId;
  }
}
