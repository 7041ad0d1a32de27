package dev.mailrun.cluster.control;

import dev.mailrun.cluster.formation.JoinRules;
import dev.mailrun.cluster.map.NodeLabels;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.cluster.wire.NodeReport;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.PartitionInfo;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Pure functions that record facts in the map. None of them changes its version. */
final class MapEdits {
  /** A client's hello holds every token, and is limited to 16 KiB. */
  private static final int MAX_GROWTH_TOKENS = 256;

  /** A map that switches to this version gets a growth token, unless it has one or never grew. */
  private static final int GROWTH_TOKEN_VERSION = 4;

  private MapEdits() {}

  /** Ends the moves and splits that the groups' leaders report as finished. */
  static ClusterMap completeChanges(ClusterMap map, Map<Integer, GroupReport> reportsByGroupId) {
    ClusterMap.Builder next = map.toBuilder().clearPartitions();
    for (PartitionInfo group : new Topology(map).listGroups()) {
      GroupReport report = reportsByGroupId.get(group.getId());
      Topology.addGroup(next, report == null ? group : completeChange(group, report));
    }
    return next.build();
  }

  /** Records the bans of a recovery, and starts to remove those nodes. */
  static ClusterMap banNodes(ClusterMap map, Collection<Integer> nodeIds) {
    ClusterMap next = map;
    for (int nodeId : nodeIds) {
      if (!next.getBannedNodeIdsList().contains(nodeId)) {
        next = setIntent(next, nodeId, NodeIntent.NODE_INTENT_REMOVE);
        next = next.toBuilder().addBannedNodeIds(nodeId).build();
      }
    }
    return next;
  }

  /** Updates each node's state and details, and drops removed nodes that hold no replica. */
  static ClusterMap updateNodes(
      ClusterMap map, IntPredicate isDead, IntFunction<@Nullable NodeReport> reports) {
    Set<Integer> holderIds = new HashSet<>();
    new Topology(map).listGroups().forEach(g -> holderIds.addAll(Topology.listInvolvedNodeIds(g)));
    ClusterMap.Builder next = map.toBuilder().clearNodes();
    for (NodeInfo node : map.getNodesList()) {
      if (node.getIntent() != NodeIntent.NODE_INTENT_REMOVE || holderIds.contains(node.getId())) {
        boolean dead =
            isDead.test(node.getId()) || map.getBannedNodeIdsList().contains(node.getId());
        next.addNodes(updateNode(node, dead, reports.apply(node.getId())));
      }
    }
    return next.build();
  }

  /**
   * Raises the version to what every node supports. A dead node counts, since it may return, but
   * only with a release that the handshake accepts.
   */
  static ClusterMap raiseStateMachineVersion(ClusterMap map, RandomGenerator random) {
    int supported = map.getNodesList().stream().mapToInt(MapEdits::getLeastVersion).min().orElse(0);
    if (supported <= map.getStateMachineVersion()) {
      return map;
    }
    ClusterMap.Builder next = map.toBuilder().setStateMachineVersion(supported);
    // Releases 0.1.0 and 0.2.0 grew a map without a token. The token takes a node ID of its own,
    // because an earlier map that has assigned its key and lacks it would count as diverged.
    if (supported >= GROWTH_TOKEN_VERSION
        && map.getStateMachineVersion() < GROWTH_TOKEN_VERSION
        && map.getLastNodeId() > 1
        && map.getGrowthTokensCount() == 0) {
      int unusedNodeId = map.getLastNodeId() + 1;
      next.setLastNodeId(unusedNodeId).putGrowthTokens(unusedNodeId, createGrowthToken(random));
    }
    return next.build();
  }

  private static int getLeastVersion(NodeInfo node) {
    return node.getState() == NodeState.NODE_STATE_DEAD
        ? Math.max(node.getSupportedStateMachineVersion(), Limits.MIN_SUPPORTED_VERSION)
        : node.getSupportedStateMachineVersion();
  }

  private static long createGrowthToken(RandomGenerator random) {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /** Adds {@code applicants}, whose names are distinct. Each replaces a dead node of its name. */
  static ClusterMap addNodes(
      ClusterMap map, Collection<Applicant> applicants, RandomGenerator random) {
    var topology = new Topology(map);
    ClusterMap next = map;
    for (Applicant applicant : applicants) {
      NodeInfo info = applicant.getNode();
      if (JoinRules.mayBeOutdated(map, applicant)
          || JoinRules.findRefusal(topology, info) != null
          || JoinRules.findPreviousIdentity(topology, info) != null) {
        continue;
      }
      NodeInfo replaced = topology.findNodeByName(info.getName());
      if (replaced != null) {
        next = setIntent(next, replaced.getId(), NodeIntent.NODE_INTENT_REMOVE);
      }
      int nodeId = next.getLastNodeId() + 1;
      if (next.getNodesCount() == 1 && next.getGrowthTokensCount() < MAX_GROWTH_TOKENS) {
        next = next.toBuilder().putGrowthTokens(nodeId, createGrowthToken(random)).build();
      }
      NodeInfo.Builder node =
          info.toBuilder().setId(nodeId).setState(NodeState.NODE_STATE_ACTIVE).clearIntent();
      next = next.toBuilder().setLastNodeId(nodeId).addNodes(node).build();
    }
    return next;
  }

  static ClusterMap setIntent(ClusterMap map, int nodeId, NodeIntent intent) {
    ClusterMap.Builder next = map.toBuilder().clearNodes();
    for (NodeInfo node : map.getNodesList()) {
      boolean dead = node.getState() == NodeState.NODE_STATE_DEAD;
      next.addNodes(
          node.getId() == nodeId
              ? node.toBuilder().setIntent(intent).setState(deriveState(dead, intent)).build()
              : node);
    }
    return next.build();
  }

  static ClusterMap replacePartition(ClusterMap map, int partitionId, PartitionInfo replacement) {
    List<PartitionInfo> partitions =
        map.getPartitionsList().stream()
            .map(partition -> partition.getId() == partitionId ? replacement : partition)
            // The replacement will never perform a pending split, so the child is lost on its own.
            .map(p -> p.getParentId() == partitionId ? p.toBuilder().clearParentId().build() : p)
            .toList();
    return map.toBuilder().clearPartitions().addAllPartitions(partitions).build();
  }

  private static PartitionInfo completeChange(PartitionInfo group, GroupReport report) {
    if (group.getParentId() != 0) {
      return group.toBuilder().clearParentId().build();
    }
    List<Integer> target = group.getTargetNodeIdsList();
    boolean reached =
        target.size() == report.getStableVoterIdsCount()
            && target.containsAll(report.getStableVoterIdsList());
    return Topology.isMoving(group) && reached
        ? group.toBuilder()
            .clearReplicaNodeIds()
            .addAllReplicaNodeIds(target)
            .clearTargetNodeIds()
            .build()
        : group;
  }

  private static NodeInfo updateNode(NodeInfo node, boolean dead, @Nullable NodeReport report) {
    boolean changed = report != null && NodeLabels.isValid(report.getChangedInfo());
    NodeInfo details = report != null && changed ? report.getChangedInfo() : node;
    return details.toBuilder()
        .setId(node.getId())
        .setIntent(node.getIntent())
        .setState(deriveState(dead, node.getIntent()))
        .build();
  }

  static NodeState deriveState(boolean dead, NodeIntent intent) {
    if (dead) {
      return NodeState.NODE_STATE_DEAD;
    }
    return intent == NodeIntent.NODE_INTENT_SERVE
        ? NodeState.NODE_STATE_ACTIVE
        : NodeState.NODE_STATE_DRAINING;
  }
}
