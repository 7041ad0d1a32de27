package dev.mailrun.simulator.membership;

import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.PartitionHealth;
import dev.mailrun.cluster.wire.PartitionStatus;
import dev.mailrun.cluster.wire.RecoverRequest;
import dev.mailrun.cluster.wire.RecoveryReport;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.runtime.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In the ring of seven nodes, nodes 1 to 3 are the controllers and hold partitions 1 to 4. */
class LostMajorityTest {
  private final MemberCluster cluster = MemberCluster.form(1, 7, 1);
  private final MemberNode operatorNode = cluster.getNode(6);

  @Test
  void refusesWhileAMajorityMayExist() {
    assertThat(recover(1, true).getError().getCode()).isEqualTo(FAILED_PRECONDITION);

    cluster.isolate(List.of(operatorNode));
    cluster.runSeconds(15);

    assertThat(recover(28, true).getError().getCode()).isEqualTo(FAILED_PRECONDITION);
  }

  @Test
  void aDryRunNamesTheLossAndChangesNothing() {
    destroyNodes(4, 5);

    RecoveryReport report = recover(13, false).getRecovery();

    assertThat(report.getExecuted()).isFalse();
    assertThat(report.getSurvivorNodeId()).isEqualTo(6);
    assertThat(report.getLostNodeIdsList()).containsExactlyInAnyOrder(4, 5);
    assertThat(report.getWarning()).contains("acknowledged sends may vanish");
    cluster.runSeconds(10);
    assertThat(cluster.findLeader(13)).isNull();
  }

  @Test
  void rebuildsTheControllerAndPartitionsFromSurvivors() {
    destroyNodes(1, 2);

    assertThat(recover(0, true, "1", "2").getRecovery().getSurvivorNodeId()).isEqualTo(3);
    recoverUnavailablePartitions();

    cluster.waitUntilSettled();
    cluster.verifyKeys();
  }

  @Test
  void recoveredPartitionNeverHasTwoVoters() {
    destroyNodes(4, 5);
    assertThat(recover(13, true).getRecovery().getExecuted()).isTrue();
    MemberNode survivor = cluster.getNodeById(6);
    Set<Integer> voterCounts = new TreeSet<>();

    boolean restored =
        cluster.scheduler.runUntil(
            () -> {
              List<Integer> voters = survivor.host.getStatus(13).voters();
              voterCounts.add(voters.size());
              return voters.size() == 3 && Collections.disjoint(voters, List.of(4, 5));
            },
            Duration.ofMinutes(2));

    assertThat(restored).isTrue();
    assertThat(voterCounts).containsExactly(1, 3);
  }

  @Test
  void recreatesTheControllerAndPartitionsWithoutSurvivors() {
    PartitionInfo lastLost = cluster.getMap().getPartitions(3);
    destroyNodes(1, 2, 3);

    assertThat(recover(0, true, "1", "2", "3").getRecovery().getExecuted()).isTrue();
    cluster.runSeconds(30);
    assertThat(recover(1, false).getRecovery().getWarning()).contains("Every run in slots 0 to");
    cluster.committedKeys.removeIf(key -> KeyWriter.getSlot(key) < lastLost.getEndSlot());
    recoverUnavailablePartitions();

    cluster.waitUntilSettled();
    assertThat(cluster.getMap().getPartitionsList()).allMatch(p -> p.getReplicaNodeIdsCount() == 3);
    cluster.verifyKeys();
  }

  @Test
  void refusesIfAnotherRecoveryAndASplitFinishDuringTheInspection() {
    for (MemberNode node : cluster.nodes) {
      node.member.setLoadSource(id -> id == 17 ? 10 * cluster.scheduler.getNowMillis() : 0);
    }
    cluster.waitUntil("a split", () -> cluster.getMap().getPartitions(17).getParentId() == 17);
    destroyNodes(5, 6);

    operatorNode.member.getAdmin().execute(createRequest(17, true).build(), _ -> {});
    // The first command waits 4 s for the lost nodes.
    cluster.scheduler.runFor(Duration.ofMillis(3_900));
    AdminResponse second = cluster.execute(cluster.getNodeById(4), createRequest(17, true));

    assertThat(cluster.getMap().getPartitions(16).getId()).isEqualTo(17);
    assertThat(second.getError().getMessage()).contains("changed during the inspection");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4_900, 15_000})
  void twoRequestsYieldOneController(int intervalMillis) {
    destroyNodes(1, 2, 3);
    List<AdminResponse> responses = new ArrayList<>();
    AdminRequest request = createRequest(0, true, "1", "2", "node0002").build();

    cluster.getNodeById(5).member.getAdmin().execute(request, responses::add);
    cluster.scheduler.runFor(Duration.ofMillis(intervalMillis));
    operatorNode.member.getAdmin().execute(request, responses::add);
    cluster.waitUntil("both are answered", () -> responses.size() == 2);

    assertThat(responses).filteredOn(AdminResponse::hasRecovery).hasSize(1);
    cluster.runSeconds(20);
    assertThat(cluster.listUpNodes())
        .flatMap(node -> node.member.listReplicas())
        .filteredOn(
            replica -> replica.groupId() == 0 && replica.role() == ReplicaStatus.Role.LEADER)
        .hasSize(1);
  }

  @Test
  void refusesUnlessExactlyTheSilentNodesAreNamed() {
    destroyNodes(1, 2, 5);

    assertThat(recover(0, true, "1", "2").getError().getMessage())
        .endsWith("No answer from: node0004");
    assertThat(recover(0, true, "1", "2", "5", "6").getError().getMessage())
        .endsWith("are not lost: node0005");
    assertThat(recover(0, false, "1", "2", "5").hasRecovery()).isTrue();

    // None of these requests has banned a node.
    Stream.of(1, 2, 5).map(cluster::getNodeById).forEach(MemberNode::start);
    cluster.waitUntilSettled();
    assertThat(cluster.listUpNodes()).hasSize(7);
  }

  @Test
  void lostNodesStopWhenTheyReturnAndJoinOnceEmptied() {
    List<MemberNode> lostNodes = List.of(cluster.getNodeById(4), cluster.getNodeById(5));
    destroyNodes(4, 5);
    recoverUnavailablePartitions();

    lostNodes.forEach(MemberNode::start);
    cluster.waitUntil("they stop", () -> lostNodes.stream().noneMatch(MemberNode::isUp));
    lostNodes.forEach(MemberNode::emptyDisk);
    lostNodes.forEach(MemberNode::start);

    cluster.waitUntilSettled();
    assertThat(lostNodes).map(node -> node.member.getNodeId()).containsExactlyInAnyOrder(8, 9);
    cluster.verifyKeys();
  }

  @Test
  void theLastOfThreeNodesRecoversAndGrowsAgain() {
    var small = MemberCluster.form(1, 3, 1);
    List<MemberNode> lostNodes = small.nodes.subList(0, 2);
    lostNodes.forEach(MemberNode::losePower);
    small.execute(small.getNode(2), createRequest(0, true, "1", "2"));
    small.runSeconds(10);
    for (PartitionInfo partition : small.getMap().getPartitionsList()) {
      small.execute(small.getNode(2), createRequest(partition.getId(), true));
    }

    lostNodes.forEach(MemberNode::emptyDisk);
    lostNodes.forEach(MemberNode::start);

    small.waitUntilSettled();
    assertThat(small.getMap().getPartitionsList()).allMatch(p -> p.getReplicaNodeIdsCount() == 3);
    small.verifyKeys();
  }

  @Test
  void theLastOfThreeNodesHasClusterTimeAfterARecoveryAndARestart() {
    var small = MemberCluster.form(1, 3, 1);
    MemberNode survivor = small.getNode(2);
    small.nodes.subList(0, 2).forEach(MemberNode::losePower);
    small.runSeconds(15);
    small.execute(survivor, createRequest(0, true, "1", "2"));
    small.runSeconds(10);
    assertThat(survivor.member.getClock().isAvailable()).isTrue();

    survivor.losePower();
    survivor.start();
    small.runSeconds(5);

    assertThat(survivor.member.getClock().isAvailable()).isTrue();
  }

  @Test
  void lastOfThreeNodesLeadsAfterARecoveryAndARebootAlthoughItsSeedIsDown() {
    var small = MemberCluster.form(1, 3, 1);
    MemberNode survivor = small.getNode(2);
    small.nodes.subList(0, 2).forEach(MemberNode::losePower);
    small.runSeconds(15);
    small.execute(survivor, createRequest(0, true, "1", "2"));
    small.runSeconds(10);

    survivor.losePower();
    survivor.seedAddresses = List.of(small.createNode().getPeerAddress());
    survivor.start();
    small.runSeconds(5);

    assertThat(listControllerLeaders(small)).hasSize(1);
  }

  /** Nodes that nothing reaches equal destroyed ones, so the operator must have stopped them. */
  @Test
  void nodesThatARecoveryCannotReachKeepTheirControllerUntilTheirBanArrives() {
    var small = MemberCluster.form(1, 3, 1);
    List<MemberNode> cutOffNodes = small.nodes.subList(0, 2);
    Runnable endPartition = small.isolate(cutOffNodes);
    small.runSeconds(15);

    small.execute(small.getNode(2), createRequest(0, true, "1", "2"));
    small.runSeconds(10);
    assertThat(listControllerLeaders(small)).hasSize(2);
    endPartition.run();
    small.runSeconds(10);

    assertThat(cutOffNodes).noneMatch(MemberNode::isUp);
    assertThat(listControllerLeaders(small)).hasSize(1);
  }

  private static List<ReplicaStatus> listControllerLeaders(MemberCluster members) {
    return members.listUpNodes().stream()
        .flatMap(node -> node.member.listReplicas().stream())
        .filter(replica -> replica.groupId() == 0 && replica.role() == ReplicaStatus.Role.LEADER)
        .toList();
  }

  @Test
  void refusesIfTheCoordinatorIsLostAndNotNamed() {
    destroyNodes(1, 2);
    long startMillis = cluster.scheduler.getNowMillis();

    AdminResponse response = recover(0, false);

    assertThat(response.getError().getCode()).isEqualTo(FAILED_PRECONDITION);
    assertThat(response.getError().getMessage()).endsWith("No answer from: node0000,node0001");
    assertThat(cluster.scheduler.getNowMillis() - startMillis).isLessThan(6_000);
  }

  @Test
  void refusesWhileAnySurvivorReachesANamedNode() {
    List<Machine> coordinator = List.of(cluster.getNodeById(3).machine);
    MemberNode reachableNode = cluster.getNodeById(1);
    cluster.network.partition(coordinator, List.of(reachableNode.machine));
    destroyNodes(2);

    assertThat(recover(0, true, "1", "2").getError().getMessage()).contains("reaches node0000");

    assertThat(reachableNode.isUp()).isTrue();
  }

  @Test
  void refusesWhileAnySurvivorReachesADeadReplica() {
    // Node 5 has no majority with node 7, its only peer, which holds no replica of partition 13.
    List<Machine> cutOffMachines =
        Stream.of(1, 2, 3, 4, 6).map(nodeId -> cluster.getNodeById(nodeId).machine).toList();
    cluster.network.partition(List.of(cluster.getNodeById(5).machine), cutOffMachines);
    destroyNodes(4);

    AdminResponse response = cluster.execute(cluster.getNodeById(6), createRequest(13, true));

    assertThat(response.getError().getMessage()).startsWith("node0006 or one of its clients");
  }

  @Test
  void statusTellsThatAStoppedNodeHasNotReportedSince() {
    cluster.getNodeById(5).losePower();
    cluster.scheduler.runFor(Duration.ofMillis(1_500));

    assertThat(cluster.getStatus().getReportAgeMs()).isGreaterThan(1_450);
    assertThat(cluster.getStatus().getNodesList())
        .filteredOn(node -> node.getReportAgeMs() > 1_450)
        .extracting(node -> node.getInfo().getId())
        .containsExactly(5);

    cluster.getNodeById(5).start();
    cluster.waitUntilSettled();
    assertThat(cluster.getStatus().getReportAgeMs()).isLessThan(1_100);
  }

  @Test
  void formerControllersCanRecreateAndJoinTheGroup() {
    for (MemberNode node : cluster.nodes.subList(0, 3)) {
      cluster.setIntent(node.name, NodeIntent.NODE_INTENT_DRAIN);
    }
    cluster.waitUntilSettled();
    List<Integer> controllerIds = cluster.getMap().getControllerNodeIdsList();
    cluster.runSeconds(5);
    destroyNodes(controllerIds.stream().mapToInt(id -> id).toArray());
    String[] lostNodes = controllerIds.stream().map(String::valueOf).toArray(String[]::new);

    AdminResponse response = cluster.execute(cluster.getNode(1), createRequest(0, true, lostNodes));

    assertThat(response.getRecovery().getExecuted()).as("%s", response).isTrue();
    cluster.runSeconds(10);
    cluster.setIntent(cluster.getNode(1).name, NodeIntent.NODE_INTENT_SERVE);
    cluster.waitUntil("node 2 is a controller", () -> cluster.getNode(1).host.getStatus(0) != null);
  }

  private void destroyNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.getNodeById(nodeId).losePower();
    }
    cluster.runSeconds(15);
  }

  private void recoverUnavailablePartitions() {
    cluster.runSeconds(30);
    List<PartitionStatus> unavailable =
        cluster.getStatus().getPartitionsList().stream()
            .filter(p -> p.getHealth() == PartitionHealth.PARTITION_HEALTH_UNAVAILABLE)
            .toList();
    assertThat(unavailable).isNotEmpty();
    for (PartitionStatus partition : unavailable) {
      AdminResponse response = recover(partition.getInfo().getId(), true);
      assertThat(response.getRecovery().getExecuted()).as("%s", response).isTrue();
    }
  }

  private AdminResponse recover(int partitionId, boolean acceptDataLoss, String... lostNodes) {
    return cluster.execute(operatorNode, createRequest(partitionId, acceptDataLoss, lostNodes));
  }

  static AdminRequest.Builder createRequest(
      int partitionId, boolean acceptDataLoss, String... lostNodes) {
    var request =
        RecoverRequest.newBuilder().setPartitionId(partitionId).setAcceptDataLoss(acceptDataLoss);
    return AdminRequest.newBuilder().setRecover(request.addAllLostNodes(List.of(lostNodes)));
  }
}
