package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.ControlMessage;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaStatus;
import java.util.HashMap;
import java.util.Map;

/**
 * Returns leadership to the preferred replica, without the controller. That replica asks for it,
 * because only it knows whether it has cluster time and has applied the log.
 */
public final class LeaderPreference {
  /** Keeps a node that restarts repeatedly, or keeps losing the leadership, from taking it. */
  private static final int STABLE_TICKS = 3;

  private static final long MAX_APPLY_LAG = 2_048;

  private record Stability(long term, int tickCount) {}

  private final ControlContext context;
  private final ControlChannel channel;
  private final LeadershipTransfers transfers;
  private Map<Integer, Stability> stabilityByGroupId = new HashMap<>();

  LeaderPreference(ControlContext context, ControlChannel channel, LeadershipTransfers transfers) {
    this.context = context;
    this.channel = channel;
    this.transfers = transfers;
  }

  /** Returns whether {@code replica} has a leader and could take over from it without delay. */
  public static boolean isCaughtUp(ReplicaStatus replica) {
    return replica.leaderNodeId() != 0
        && !replica.suspect()
        && replica.commitIndex() - replica.appliedIndex() <= MAX_APPLY_LAG;
  }

  void tick() {
    Map<Integer, Stability> next = new HashMap<>();
    for (ReplicaStatus replica : context.replicas().listReplicas()) {
      if (!isCaughtUp(replica) || replica.role() == ReplicaStatus.Role.LEADER) {
        continue;
      }
      int groupId = replica.groupId();
      Stability previous = stabilityByGroupId.get(groupId);
      boolean sameTerm = previous != null && previous.term() == replica.term();
      int tickCount = previous != null && sameTerm ? previous.tickCount() + 1 : 0;
      next.put(groupId, new Stability(replica.term(), Math.min(tickCount, STABLE_TICKS)));
      if (tickCount >= STABLE_TICKS
          && isPreferred(groupId, context.getNodeId())
          && context.clock().isAvailable()) {
        channel.send(
            replica.leaderNodeId(),
            ControlMessage.newBuilder().setLeadershipRequestGroupId(groupId));
      }
    }
    stabilityByGroupId = next;
  }

  void onLeadershipRequest(int senderId, int groupId) {
    ReplicaStatus replica = context.replicas().getStatus(groupId);
    if (replica != null
        && isPreferred(groupId, senderId)
        && Reconfiguration.listInSyncVoters(replica, context.getNodeId()).contains(senderId)) {
      transfers.startTransfer(replica, senderId);
    }
  }

  private boolean isPreferred(int groupId, int nodeId) {
    PartitionInfo group = context.getTopology().findGroup(groupId);
    return group != null && Topology.getDesiredNodeIds(group).getFirst() == nodeId;
  }
}
