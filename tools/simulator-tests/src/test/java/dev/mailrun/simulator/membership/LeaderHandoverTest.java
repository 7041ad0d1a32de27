package dev.mailrun.simulator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.replication.ReplicaStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Leaderships leave a node that is slow or whose disk is nearly full. */
class LeaderHandoverTest {

  private final MemberCluster cluster = MemberCluster.form(1, 6, 1);
  private final MemberNode faultyNode = cluster.findLeader(cluster.getMap().getPartitionsCount());

  /** A follower applies nothing, so only another leadership shows that the node is still slow. */
  @Test
  void nodeThatIsSlowOnlyAsLeaderLeadsLessAndLessOften() {
    faultyNode.applyDelay = Duration.ofSeconds(3);
    cluster.runSeconds(4);
    assertThat(countLeaderships(faultyNode)).isZero();
    cluster.runSeconds(90);

    int leadingSeconds = 0;
    for (int second = 0; second < 100; second++) {
      cluster.runSeconds(1);
      leadingSeconds += countLeaderships(faultyNode) > 0 ? 1 : 0;
    }

    assertThat(leadingSeconds).isLessThan(10);
    cluster.verifyKeys();
  }

  @Test
  void nearlyFullNodeLeadsNoPartitionUntilItHasHadSpaceForAMinute() {
    faultyNode.host.setDiskNearlyFull(true);
    cluster.runSeconds(15);
    assertThat(countLeaderships(faultyNode)).isZero();

    for (int second = 0; second < 120; second++) {
      faultyNode.host.setDiskNearlyFull(second % 30 < 5);
      cluster.runSeconds(1);
      assertThat(countLeaderships(faultyNode)).isZero();
    }

    cluster.waitUntil("leaderships return", () -> countLeaderships(faultyNode) >= 3);
    cluster.verifyKeys();
  }

  @Test
  void drainEndsAlthoughAPreferredLeaderIsUnfit() {
    faultyNode.host.setDiskNearlyFull(true);
    cluster.runSeconds(5);

    cluster.nodes.stream()
        .filter(node -> node != faultyNode)
        .limit(3)
        .forEach(node -> cluster.setIntent(node.name, NodeIntent.NODE_INTENT_DRAIN));
    cluster.waitUntilSettled();

    assertThat(countLeaderships(faultyNode)).isZero();
    cluster.verifyKeys();
  }

  @Test
  void leadersMoveAtMostOnceIfNoMajorityHasDiskSpace() {
    var replicas = cluster.getNode(0).host.listReplicas();

    cluster.nodes.forEach(node -> node.host.setDiskNearlyFull(node != cluster.getNode(0)));
    cluster.runSeconds(30);

    assertThat(replicas)
        .isNotEmpty()
        .allMatch(old -> cluster.getNode(0).host.getStatus(old.groupId()).term() <= old.term() + 1);
  }

  @Test
  void leadersStayIfNoNodeHasDiskSpace() {
    long leadershipCount = countLeaderships(faultyNode);

    cluster.nodes.forEach(node -> node.host.setDiskNearlyFull(true));
    cluster.runSeconds(30);

    assertThat(countLeaderships(faultyNode)).isEqualTo(leadershipCount);
  }

  private static long countLeaderships(MemberNode node) {
    return node.member.listReplicas().stream()
        .filter(replica -> replica.groupId() != 0 && replica.role() == ReplicaStatus.Role.LEADER)
        .count();
  }
}
