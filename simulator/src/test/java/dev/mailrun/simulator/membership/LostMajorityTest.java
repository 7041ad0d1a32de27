package dev.mailrun.simulator.membership;

import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.PartitionHealth;
import dev.mailrun.cluster.wire.PartitionStatus;
import dev.mailrun.cluster.wire.RecoverRequest;
import dev.mailrun.cluster.wire.RecoveryReport;
import dev.mailrun.protocol.PartitionInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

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

    assertThat(recover(0, true).getRecovery().getSurvivorNodeId()).isEqualTo(3);
    recoverUnavailablePartitions();

    cluster.waitUntilSettled();
    cluster.verifyKeys();
  }

  @Test
  void recreatesTheControllerAndPartitionsWithoutSurvivors() {
    PartitionInfo lastLost = cluster.getMap().getPartitions(3);
    destroyNodes(1, 2, 3);

    assertThat(recover(0, true).getRecovery().getExecuted()).isTrue();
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

  private AdminResponse recover(int partitionId, boolean acceptDataLoss) {
    return cluster.execute(operatorNode, createRequest(partitionId, acceptDataLoss));
  }

  private static AdminRequest.Builder createRequest(int partitionId, boolean acceptDataLoss) {
    var request =
        RecoverRequest.newBuilder().setPartitionId(partitionId).setAcceptDataLoss(acceptDataLoss);
    return AdminRequest.newBuilder().setRecover(request);
  }
}
