package dev.mailrun.simulator.membership;

import static dev.mailrun.protocol.NodeIntent.NODE_INTENT_DRAIN;
import static dev.mailrun.protocol.NodeIntent.NODE_INTENT_REMOVE;
import static dev.mailrun.protocol.NodeIntent.NODE_INTENT_SERVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.cluster.wire.NodeStatus;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ControllerTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @Test
  void growsToTwelveNodesAndShrinksToSixWithEvenLoad() {
    var cluster = MemberCluster.form(1, 3, 3);

    cluster.addNodes(9);
    cluster.waitUntilSettled();
    assertEvenLoad(cluster, 12);
    cluster.verifyKeys();

    cluster.nodes.subList(0, 6).forEach(node -> cluster.setIntent(node.name, NODE_INTENT_REMOVE));
    cluster.waitUntil("six nodes remain", () -> cluster.getMap().getNodesCount() == 6);
    cluster.waitUntilSettled();
    assertEvenLoad(cluster, 6);
    cluster.verifyKeys();
    assertThat(cluster.nodes.subList(0, 6)).noneMatch(node -> node.member.isReady());
  }

  @Test
  void nodeThatIsSlowOnlyWhileReplicasMoveKeepsItsShare() {
    var cluster = MemberCluster.form(1, 3, 3);
    cluster.addNodes(9);
    cluster.nodes.getFirst().applyDelay = Duration.ofMillis(600);
    cluster.runSeconds(10);
    cluster.nodes.getFirst().applyDelay = Duration.ZERO;
    cluster.runSeconds(30);

    cluster.waitUntilSettled();

    assertEvenLoad(cluster, 12);
  }

  @Test
  void onlyVoterKeepsClusterTimeIfAJoinerDies() {
    var cluster = MemberCluster.form(1, 1, 1);
    MemberNode founder = cluster.getNode(0);
    cluster.addNodes(1);
    cluster.waitUntil("the join", () -> cluster.getMap().getNodesCount() == 2);
    cluster.getNode(1).losePower();

    for (int second = 0; second < 30; second++) {
      cluster.runSeconds(1);
      assertThat(founder.member.getClock().getInterval()).isNotNull();
    }
    founder.losePower();
    founder.start();
    cluster.runSeconds(5);
    assertThat(founder.member.getClock().getInterval()).isNotNull();

    cluster.getNode(1).start();
    cluster.waitUntilSettled();
    assertThat(cluster.nodes).allMatch(node -> node.member.getClock().getInterval() != null);
    cluster.verifyKeys();
  }

  @Test
  void oneNodeGrowsToTheReplicationFactor() {
    var cluster = MemberCluster.form(1, 1, 1);

    cluster.addNodes(2);
    cluster.waitUntilSettled();

    assertThat(cluster.getMap().getControllerNodeIdsList()).containsExactlyInAnyOrder(1, 2, 3);
    assertThat(cluster.getMap().getPartitionsList()).allMatch(p -> p.getReplicaNodeIdsCount() == 3);
    cluster.verifyKeys();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void splitsAndMovesSurvivePowerLosses(long seed) {
    var cluster = MemberCluster.form(seed, 3, 1);
    cluster.addNodes(3);

    for (int fault = 0; fault < 20; fault++) {
      if (fault == 10) {
        cluster.setIntent(cluster.getNode(0).name, NODE_INTENT_DRAIN);
      }
      cluster.scheduler.runFor(Duration.ofMillis(cluster.random.nextInt(5_000)));
      List<MemberNode> faultyNodes =
          cluster.nodes.stream().filter(_ -> cluster.random.nextInt(5) == 0).toList();
      faultyNodes.forEach(MemberNode::losePower);
      cluster.scheduler.runFor(Duration.ofMillis(cluster.random.nextInt(2_000)));
      faultyNodes.forEach(MemberNode::start);
    }

    cluster.waitUntilSettled();
    cluster.verifyKeys();
  }

  @Test
  void rebuildsTheReplicasOfADeadControllerAfterTheRepairDelay() {
    var cluster = MemberCluster.form(1, 5, 1);
    MemberNode faultyNode = cluster.findLeader(0);
    int faultyNodeId = faultyNode.member.getNodeId();

    faultyNode.losePower();
    cluster.runSeconds(30);
    assertThat(countReplicas(cluster.getMap(), faultyNodeId)).isEqualTo(12);
    cluster.waitUntilSettled();

    assertThat(countReplicas(cluster.getMap(), faultyNodeId)).isZero();
    assertThat(cluster.getMap().getControllerNodeIdsList()).hasSize(3).doesNotContain(faultyNodeId);
    cluster.verifyKeys();
    faultyNode.start();
    cluster.waitUntilSettled();
    assertEvenLoad(cluster, 5);
    cluster.verifyKeys();
  }

  @Test
  void aLostZoneKeepsEveryPartitionAndStartsNoEarlyRepair() {
    var cluster = MemberCluster.form(1, 9, 3);
    List<MemberNode> zone = cluster.nodes.stream().filter(n -> n.zone.equals("zone0")).toList();
    List<Integer> zoneIds = zone.stream().map(node -> node.member.getNodeId()).toList();

    zone.forEach(MemberNode::losePower);
    cluster.runSeconds(5);
    assertThat(cluster.getMap().getPartitionsList())
        .allMatch(p -> cluster.findLeader(p.getId()) != null);
    cluster.runSeconds(90);
    assertThat(zoneIds).allMatch(nodeId -> countReplicas(cluster.getMap(), nodeId) == 12);

    for (MemberNode node : zone) {
      node.start();
      cluster.runSeconds(5);
      assertThat(cluster.getMap().getPartitionsList())
          .allMatch(p -> p.getTargetNodeIdsCount() == 0);
    }
    cluster.waitUntilSettled();
    assertEvenLoad(cluster, 9);
    cluster.verifyKeys();
  }

  @Test
  void failoverAndLeaderReturnNeedNoController() {
    var cluster = MemberCluster.form(1, 12, 1);
    cluster.getMap().getControllerNodeIdsList().stream()
        .map(cluster::getNodeById)
        .toList()
        .forEach(MemberNode::losePower);
    cluster.runSeconds(5);
    assertThat(cluster.getMap().getPartitionsList())
        .allMatch(p -> cluster.findLeader(p.getId()) != null);
    PartitionInfo partition = cluster.getMap().getPartitions(36);
    MemberNode preferred = cluster.getNodeById(partition.getReplicaNodeIds(0));

    preferred.losePower();
    cluster.runSeconds(5);
    assertThat(cluster.findLeader(partition.getId())).isNotNull();
    preferred.start();

    cluster.waitUntil(
        "leadership returns", () -> cluster.findLeader(partition.getId()) == preferred);
    assertThat(cluster.getStatus().getControllerAvailable()).isFalse();
    assertThat(cluster.setIntent(preferred.name, NODE_INTENT_DRAIN).getError().getCode())
        .isEqualTo(AdminError.Code.UNAVAILABLE);
  }

  @Test
  void aRollingUpgradeHandsOverLeadershipAndThenRaisesTheVersion() {
    var cluster = MemberCluster.form(1, 3, 1);

    for (MemberNode node : cluster.nodes) {
      assertThat(cluster.getMap().getStateMachineVersion()).isEqualTo(4);
      node.shutDown();
      cluster.scheduler.runFor(Duration.ofMillis(100));
      assertThat(cluster.getMap().getPartitionsList())
          .allMatch(p -> cluster.findLeader(p.getId()) != null);
      node.stateMachineVersion = 5;
      node.start();
      cluster.runSeconds(10);
    }

    cluster.waitUntil("version 5", () -> cluster.getMap().getStateMachineVersion() == 5);
    cluster.addNodes(1);
    cluster.runSeconds(10);
    assertThat(cluster.getNode(3).member.getNodeId()).as("a node of the old release").isZero();

    cluster.getNode(3).losePower();
    cluster.getNode(3).stateMachineVersion = 5;
    cluster.getNode(3).start();
    cluster.waitUntilSettled();
    assertThat(cluster.getNode(3).member.getNodeId()).isEqualTo(4);
  }

  @Test
  void drainingIsCheckedAndReversible() {
    var cluster = MemberCluster.form(1, 4, 1);

    assertThat(cluster.setIntent("unknown", NODE_INTENT_DRAIN).getError().getCode())
        .isEqualTo(AdminError.Code.NOT_FOUND);
    assertThat(
            cluster.setIntent("1", NODE_INTENT_DRAIN).getStatus().getNodes(0).getInfo().getState())
        .isEqualTo(NodeState.NODE_STATE_DRAINING);
    assertThat(cluster.setIntent("2", NODE_INTENT_REMOVE).getError().getCode())
        .isEqualTo(AdminError.Code.FAILED_PRECONDITION);
    cluster.waitUntilSettled();
    cluster.runSeconds(3);
    assertThat(cluster.getNode(0).member.listReplicas()).isEmpty();

    cluster.setIntent("1", NODE_INTENT_SERVE);
    cluster.waitUntilSettled();
    assertEvenLoad(cluster, 4);
  }

  @Test
  void measuredLoadSplitsAHotPartition() {
    var cluster = MemberCluster.form(1, 3, 1);

    for (MemberNode node : cluster.nodes) {
      node.member.setLoadSource(id -> id == 1 ? 10 * cluster.scheduler.getNowMillis() : 0);
    }

    cluster.waitUntil("a split", () -> cluster.getMap().getPartitions(1).getId() != 2);
  }

  @Test
  void evenLoadThatStartsSuddenlyMovesNothing() {
    var cluster = MemberCluster.form(1, 6, 1);
    // Restarts give the nodes different reporting phases.
    for (MemberNode node : cluster.nodes) {
      node.shutDown();
      node.start();
      cluster.scheduler.runFor(Duration.ofMillis(1_170));
    }
    cluster.waitUntilSettled();
    long version = cluster.getMap().getVersion();
    long startMillis = cluster.scheduler.getNowMillis();

    for (MemberNode node : cluster.nodes) {
      node.member.setLoadSource(_ -> 10 * (cluster.scheduler.getNowMillis() - startMillis));
    }
    cluster.runSeconds(60);

    assertThat(cluster.getMap().getVersion()).isEqualTo(version);
  }

  @Test
  void aDeadRelayDoesNotMakeItsBlockLookDead() {
    var cluster = MemberCluster.form(1, 48, 1);
    int directCount = cluster.findLeader(0).member.getPeerConnectionCount();
    assertThat(directCount).isLessThan(40);

    cluster.getNodeById(33).losePower();
    cluster.getNodeById(34).losePower();

    for (int second = 0; second < 20; second++) {
      cluster.runSeconds(1);
      assertThat(cluster.getMap().getNodesList())
          .filteredOn(node -> node.getState() == NodeState.NODE_STATE_DEAD)
          .allMatch(node -> node.getId() == 33 || node.getId() == 34);
    }
    assertThat(cluster.getNodeById(48).member.getMap().getNodes(32).getState())
        .isEqualTo(NodeState.NODE_STATE_DEAD);
  }

  private static long countReplicas(ClusterMap map, int nodeId) {
    return map.getPartitionsList().stream()
        .filter(partition -> partition.getReplicaNodeIdsList().contains(nodeId))
        .count();
  }

  private static void assertEvenLoad(MemberCluster cluster, int nodeCount) {
    List<NodeStatus> nodes = cluster.getStatus().getNodesList();
    assertThat(nodes).hasSize(nodeCount);
    double meanSlots = 16_384.0 / nodeCount;
    for (NodeStatus node : nodes) {
      int leaderSlots =
          cluster.getNodeById(node.getInfo().getId()).member.listReplicas().stream()
              .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
              .mapToInt(replica -> replica.slots().size())
              .sum();
      assertThat(node.getSlotCount() / (3 * meanSlots)).isBetween(0.8, 1.2);
      assertThat(leaderSlots / meanSlots).isBetween(0.8, 1.2);
    }
  }
}
