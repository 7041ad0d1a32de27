package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.ClusterStatus;
import dev.mailrun.cluster.wire.ClusterStatusOrBuilder;
import dev.mailrun.cluster.wire.NodeStatus;
import dev.mailrun.cluster.wire.PartitionHealth;
import dev.mailrun.cluster.wire.PartitionStatus;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Fitness;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.protocol.PartitionInfo;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Combines a map with leaders' reports into the status that an operator sees. */
public final class StatusBuilder {
  private StatusBuilder() {}

  /** Returns a status without reports. */
  public static AdminResponse describeMap(Topology topology) {
    return AdminResponse.newBuilder().setStatus(buildStatus(topology, _ -> null)).build();
  }

  static ClusterStatus.Builder buildStatus(
      Topology topology, IntFunction<@Nullable LeaderReport> reports) {
    ClusterMap map = topology.getMap();
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setClusterId(map.getClusterId())
            .setMapVersion(map.getVersion())
            .setReplicationFactor(map.getReplicationFactor())
            .addAllLeaderRegions(map.getLeaderRegionsList())
            .setStateMachineVersion(map.getStateMachineVersion())
            .setSettings(map.getSettings())
            .setController(describeGroup(topology, topology.getControllerGroup(), reports));
    Map<Integer, NodeStatus.Builder> nodes = new TreeMap<>();
    map.getNodesList().forEach(n -> nodes.put(n.getId(), NodeStatus.newBuilder().setInfo(n)));
    for (PartitionInfo partition : map.getPartitionsList()) {
      PartitionStatus partitionStatus = describeGroup(topology, partition, reports);
      status.addPartitions(partitionStatus);
      Topology.listInvolvedNodeIds(partition).stream()
          .map(nodes::get)
          .filter(Objects::nonNull)
          .forEach(node -> addReplica(node, partitionStatus));
    }
    nodes.values().forEach(status::addNodes);
    return status;
  }

  /** Returns whether a node in the state {@code fitnessNumber} transfers its leaderships. */
  static boolean isImpaired(int fitnessNumber) {
    return fitnessNumber >= Fitness.FITNESS_SLOW_VALUE;
  }

  /**
   * Returns whether every group is healthy, unchanging, and led by its preferred leader unless that
   * node is impaired or recovering.
   */
  static boolean isAtRest(ClusterStatusOrBuilder status) {
    Set<Integer> impairedNodeIds =
        status.getNodesList().stream()
            .filter(
                node ->
                    isImpaired(node.getFitnessValue())
                        || node.getFitness() == Fitness.FITNESS_RECOVERING)
            .map(node -> node.getInfo().getId())
            .collect(Collectors.toSet());
    return isAtRest(status.getController(), impairedNodeIds)
        && status.getPartitionsList().stream().allMatch(group -> isAtRest(group, impairedNodeIds))
        && status.getNodesList().stream()
            .allMatch(
                node ->
                    node.getInfo().getIntent() == NodeIntent.NODE_INTENT_SERVE
                        || node.getReplicaCount() == 0);
  }

  private static boolean isAtRest(PartitionStatus group, Set<Integer> impairedNodeIds) {
    return group.getHealth() == PartitionHealth.PARTITION_HEALTH_HEALTHY
        && !Topology.isMovingOrSplitting(group.getInfo())
        && (group.getLeaderNodeId() == group.getInfo().getReplicaNodeIds(0)
            || impairedNodeIds.contains(group.getInfo().getReplicaNodeIds(0)));
  }

  private static PartitionHealth assessHealth(
      Topology topology, PartitionInfo group, @Nullable LeaderReport leader) {
    if (leader == null) {
      return topology.hasLiveMajority(group)
          ? PartitionHealth.PARTITION_HEALTH_UNKNOWN
          : PartitionHealth.PARTITION_HEALTH_UNAVAILABLE;
    }
    return leader.report().getInSyncNodeIdsCount() >= group.getReplicaNodeIdsCount()
        ? PartitionHealth.PARTITION_HEALTH_HEALTHY
        : PartitionHealth.PARTITION_HEALTH_DEGRADED;
  }

  private static PartitionStatus describeGroup(
      Topology topology, PartitionInfo group, IntFunction<@Nullable LeaderReport> reports) {
    LeaderReport leader = reports.apply(group.getId());
    PartitionStatus.Builder status =
        PartitionStatus.newBuilder()
            .setInfo(group)
            .setHealth(assessHealth(topology, group, leader));
    if (leader != null) {
      status
          .setLeaderNodeId(leader.leaderNodeId())
          .addAllInSyncNodeIds(leader.report().getInSyncNodeIdsList())
          .setLoad(leader.report().getLoad())
          .setSettingsRevision(leader.report().getSettings().getRevision())
          .setSizeBytes(leader.report().getSizeBytes());
    }
    return status.build();
  }

  private static void addReplica(NodeStatus.Builder node, PartitionStatus partition) {
    node.setReplicaCount(node.getReplicaCount() + 1)
        .setSlotCount(node.getSlotCount() + Topology.getSlots(partition.getInfo()).size())
        .setReplicaLoad(node.getReplicaLoad() + partition.getLoad())
        .setSizeBytes(node.getSizeBytes() + partition.getSizeBytes());
    if (partition.getLeaderNodeId() == node.getInfo().getId()) {
      node.setLeaderCount(node.getLeaderCount() + 1)
          .setLeaderLoad(node.getLeaderLoad() + partition.getLoad());
    }
  }
}
