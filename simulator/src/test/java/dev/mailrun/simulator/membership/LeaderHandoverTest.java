package dev.mailrun.simulator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.replication.ReplicaStatus;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Leaderships leave a node that is slow or whose disk is nearly full. */
class LeaderHandoverTest {
  private static final long NORMAL_LATENCY_MICROS = 5_000;
  private static final long SLOW_LATENCY_MICROS = 2_000_000;

  private final MemberCluster cluster = MemberCluster.form(1, 6, 1);
  private final MemberNode faultyNode = cluster.findLeader(cluster.getMap().getPartitionsCount());

  @Test
  void slowNodeHandsOverAlthoughItsCheckpointsAreSecondsBehindTheLog() {
    // The delay grows gradually, so no follower times out waiting for a checkpoint.
    for (int millis = 50; millis <= 3_000; millis += 50) {
      faultyNode.applyDelay = Duration.ofMillis(millis);
      cluster.runSeconds(1);
    }

    reportSlowNode(() -> NORMAL_LATENCY_MICROS);
    cluster.runSeconds(60);

    assertThat(countLeaderships(faultyNode)).isZero();
    cluster.verifyKeys();
  }

  @Test
  void slowNodeHandsOverAfterAllOtherNodesHaveBecomeIdle() {
    long idleMillis = cluster.scheduler.getNowMillis() + 10_000;

    reportSlowNode(() -> cluster.scheduler.getNowMillis() < idleMillis ? NORMAL_LATENCY_MICROS : 0);
    cluster.runSeconds(60);

    assertThat(countLeaderships(faultyNode)).isZero();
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
  void leadersStayIfNoMajorityHasDiskSpace() {
    long version = cluster.getMap().getVersion();

    cluster.nodes.forEach(node -> node.host.setDiskNearlyFull(node != cluster.getNode(0)));
    cluster.runSeconds(30);

    assertThat(cluster.getMap().getVersion()).isEqualTo(version);
  }

  private void reportSlowNode(LongSupplier otherLatencyMicros) {
    for (MemberNode node : cluster.nodes) {
      node.reportCommitLatency(node == faultyNode ? () -> SLOW_LATENCY_MICROS : otherLatencyMicros);
    }
  }

  private static long countLeaderships(MemberNode node) {
    return node.member.listReplicas().stream()
        .filter(replica -> replica.groupId() != 0 && replica.role() == ReplicaStatus.Role.LEADER)
        .count();
  }
}
