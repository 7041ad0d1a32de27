package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StartupReplayTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  /** Below the shortest election timeout of 800 ms. */
  private static final long IMMEDIATE_ELECTION_MILLIS = 500;

  @Test
  void replayNeedsNoPeer() {
    TestCluster cluster = createClusterAfterPowerLoss();
    TestNode node = cluster.getNode(2);

    node.start();
    assertThat(node.host.isReplaying()).isTrue();
    cluster.waitUntil(() -> !node.host.isReplaying());

    ReplicaStatus status = node.host.getStatus(GROUP_ID);
    assertThat(status.appliedIndex()).isEqualTo(status.commitIndex()).isGreaterThan(20);
  }

  @Test
  void lastLeaderIsElectedBeforeAnElectionTimeout() {
    TestCluster cluster = createClusterAfterPowerLoss();

    cluster.nodes.forEach(TestNode::start);
    cluster.runFor(IMMEDIATE_ELECTION_MILLIS);

    assertThat(cluster.getNode(1).machines.get(GROUP_ID).leadingTerm).isPositive();
  }

  @Test
  void replayingNodeVotesButDoesNotLead() {
    TestCluster cluster = createClusterAfterPowerLoss();
    TestNode slow = cluster.getNode(1);
    slow.applyPaused = true;

    slow.start();
    cluster.getNode(2).start();

    assertThat(cluster.tryWrite(3_000)).isTrue();
    assertThat(slow.host.isReplaying()).isTrue();
    assertThat(slow.host.getStatus(GROUP_ID).leaderNodeId()).isEqualTo(2);
  }

  /** Node 1 was the leader, all logs are equal, and no store has the last 30 commands. */
  private static TestCluster createClusterAfterPowerLoss() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    cluster.write(30);
    cluster.waitForConvergence();
    cluster.nodes.forEach(TestNode::loseUnflushedWrites);
    return cluster;
  }
}
