package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.SlotRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  private final TestCluster cluster = TestCluster.createWithGroup(6, 5);

  private void moveReplica(int fromNodeId, int toNodeId) {
    cluster.requestOnLeader(GROUP_ID, host -> host.addLearner(GROUP_ID, toNodeId));
    cluster.requestOnLeader(GROUP_ID, host -> host.promoteLearner(GROUP_ID, toNodeId));
    cluster.requestOnLeader(GROUP_ID, host -> host.removeMember(GROUP_ID, fromNodeId));
    cluster.waitForConvergence();
  }

  private boolean destroyReplica(int nodeId) {
    long version = cluster.listLeaders().getFirst().configurationVersion();
    return cluster.getNode(nodeId).host.destroyReplica(GROUP_ID, version);
  }

  @Test
  void replicaMovesAwayAndBack() {
    TestNode node = cluster.getNode(3);
    int[] changeCount = {0};
    node.host.addChangeListener(() -> changeCount[0]++);
    cluster.write(200);
    moveReplica(3, 4);
    changeCount[0] = 0;
    assertThat(destroyReplica(3)).isTrue();
    cluster.runFor(500);
    assertThat(changeCount[0]).isPositive();
    node.losePower();
    node.start();
    cluster.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1, 2, 3));
    cluster.runFor(500);
    assertThat(node.host.listReplicas()).isEmpty();
    assertThat(node.countKeys()).isZero();

    long removalVersion = cluster.listLeaders().getFirst().configurationVersion();
    moveReplica(4, 3);
    assertThat(node.host.getStatus(GROUP_ID).voters()).containsExactly(1, 2, 3);
    assertThat(node.host.destroyReplica(GROUP_ID, removalVersion)).as("a stale order").isFalse();
  }

  @Test
  void destroyedReplicaDoesNotKeepItsNodeFromBeingSpared() {
    TestNode node = cluster.getNode(3);
    moveReplica(3, 4);
    assertThat(destroyReplica(3)).isTrue();
    assertThat(cluster.runUntil(5_000, node.host::canGroupsSpareNode)).isTrue();

    node.losePower();
    node.start();
    assertThat(cluster.runUntil(5_000, node.host::canGroupsSpareNode)).isTrue();
  }

  @Test
  void learnerThatWasRemovedBeforeItsSnapshotDoesNotKeepItsNodeFromBeingSpared() {
    TestNode node = cluster.getNode(4);
    node.limitFreeBytes(1 << 20);
    cluster.restartWithSnapshotLimits(1 << 20, 1 << 30);
    cluster.requestOnLeader(GROUP_ID, host -> host.addLearner(GROUP_ID, node.id));
    cluster.runFor(5_000);
    assertThat(node.host.listReplicas()).isEmpty();
    assertThat(node.host.canGroupsSpareNode()).isFalse();

    cluster.requestOnLeader(GROUP_ID, host -> host.removeMember(GROUP_ID, node.id));
    assertThat(cluster.runUntil(5_000, node.host::canGroupsSpareNode)).isTrue();
  }

  @Test
  void deadVoterIsReplaced() {
    cluster.getNode(3).kill();
    cluster.write(200);
    moveReplica(3, 4);
    cluster.getNode(2).kill();
    cluster.write(10);
    cluster.waitForConvergence();
  }

  @Test
  void unreachableLearnerIsNotPromoted() {
    cluster.getNode(4).kill();
    cluster.requestOnLeader(GROUP_ID, host -> host.addLearner(GROUP_ID, 4));
    cluster.waitForConvergence();
    assertThat(cluster.getNode(1).host.promoteLearner(GROUP_ID, 4)).isFalse();
  }

  @Test
  void removedReplicaCannotLeadWithTheVotesOfDestroyedOnes() {
    cluster.getNode(3).kill();
    moveReplica(3, 4);
    moveReplica(2, 5);
    assertThat(destroyReplica(2)).isTrue();
    cluster.requestOnLeader(GROUP_ID, host -> host.transferLeadership(GROUP_ID, 4));
    cluster.requestOnLeader(GROUP_ID, host -> host.removeMember(GROUP_ID, 1));
    cluster.waitForConvergence();
    cluster.getNode(1).kill();
    cluster.getNode(1).emptyDisk();
    cluster.getNode(1).start();
    cluster.getNode(2).kill();
    cluster.getNode(2).corruptLog();
    cluster.getNode(2).start();

    TestNode stale = cluster.getNode(3);
    stale.start();

    assertThat(cluster.runUntil(10_000, () -> cluster.listLeaders().size() > 1)).isFalse();
    assertThat(destroyReplica(stale.id)).isTrue();
  }

  @Test
  void survivorIsForcedToLeadAndGrowsAgain() {
    cluster.write(50);
    cluster.waitForConvergence();
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    assertThat(cluster.tryWrite(3_000)).isFalse();

    assertThat(cluster.getNode(3).host.forceSingleVoter(GROUP_ID)).isTrue();
    cluster.write(10);
    cluster.requestOnLeader(GROUP_ID, host -> host.addLearner(GROUP_ID, 4));
    cluster.requestOnLeader(GROUP_ID, host -> host.promoteLearner(GROUP_ID, 4));
    cluster.waitForConvergence();

    assertThat(cluster.getNode(4).host.getStatus(GROUP_ID).voters()).containsExactly(3, 4);
    cluster.getNode(1).start();
    assertThat(destroyReplica(1)).isTrue();
  }
}
