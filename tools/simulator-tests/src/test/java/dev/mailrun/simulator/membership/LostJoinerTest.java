package dev.mailrun.simulator.membership;

import static dev.mailrun.simulator.membership.LostMajorityTest.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.protocol.PartitionInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster of one node grows, and a new node is lost after it has become a voter. */
class LostJoinerTest {
  private final MemberCluster cluster = MemberCluster.form(1, 1, 1);
  private final MemberNode founder = cluster.getNode(0);

  @Test
  void twoOfThreeNodesKeepEveryGroupAvailable() {
    cluster.addNodes(2);

    loseFirstNewVoter();

    assertThat(listLeaderlessGroupIds()).isEmpty();
  }

  @Test
  void growthContinuesWithoutALostLearner() {
    cluster.addNodes(2);
    cluster.waitUntil(
        "a move starts", () -> cluster.getMap().getTargetControllerNodeIdsCount() > 0);
    cluster.getNodeById(cluster.getMap().getTargetControllerNodeIdsList().getLast()).losePower();
    cluster.runSeconds(60);

    assertThat(new Topology(cluster.getMap()).listGroups())
        .allMatch(group -> group.getReplicaNodeIdsCount() == 2 && !Topology.isMoving(group));
    cluster.verifyKeys();
  }

  @Test
  void recoveryFromTheLossOfTheSecondNodeLosesNothing() {
    cluster.addNodes(1);
    MemberNode lostNode = loseFirstNewVoter();
    assertThat(listLeaderlessGroupIds()).isNotEmpty();

    for (int groupId : listLeaderlessGroupIds()) {
      var request =
          groupId == 0 ? createRequest(0, true, lostNode.name) : createRequest(groupId, true);
      assertThat(cluster.execute(founder, request).getError().getMessage()).isEmpty();
      cluster.runSeconds(10);
    }

    assertThat(listLeaderlessGroupIds()).isEmpty();
    cluster.waitUntilSettled();
    cluster.verifyKeys();
  }

  private MemberNode loseFirstNewVoter() {
    assertThat(cluster.scheduler.runUntil(() -> findNewVoterId() != 0, Duration.ofMinutes(1)))
        .isTrue();
    MemberNode node = cluster.getNodeById(findNewVoterId());
    node.losePower();
    cluster.runSeconds(30);
    return node;
  }

  private int findNewVoterId() {
    return founder.member.listReplicas().stream()
        .flatMap(replica -> replica.voters().stream())
        .filter(nodeId -> nodeId != founder.member.getNodeId())
        .findFirst()
        .orElse(0);
  }

  /** Omits the children of pending splits, which do not exist yet. */
  private List<Integer> listLeaderlessGroupIds() {
    return new Topology(cluster.getMap())
        .listGroups().stream()
            .filter(group -> group.getParentId() == 0)
            .map(PartitionInfo::getId)
            .filter(groupId -> cluster.findLeader(groupId) == null)
            .toList();
  }
}
