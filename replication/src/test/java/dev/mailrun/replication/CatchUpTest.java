package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A member that is behind stores the checkpoints that it lost or missed, instead of executing. */
class CatchUpTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  /** One checkpoint interval of commands: a member may execute up to the next checkpoint. */
  private static final int MAX_EXECUTED_COUNT = 65;

  private final TestCluster cluster = TestCluster.createWithGroup(1, 3);
  private final TestNode follower = cluster.getNode(3);

  @Test
  void restartedFollowerStoresMissedCheckpoints() {
    follower.kill();
    cluster.write(500);

    assertThat(restartAndCountExecutions(follower)).isLessThan(MAX_EXECUTED_COUNT);
  }

  @Test
  void checkpointsDoNotExpireWhileAMemberIsDown() {
    follower.kill();
    cluster.write(500);
    cluster.runFor(
        3 * CheckpointHistory.RETENTION_TICKS * cluster.settings.tickInterval().toMillis());

    assertThat(restartAndCountExecutions(follower)).isLessThan(MAX_EXECUTED_COUNT);
  }

  @Test
  void restartedLeaderGetsItsUnflushedCheckpointsFromItsSuccessor() {
    TestNode leader = cluster.getNode(1);
    leader.flushDelayMicros = 600_000_000;
    cluster.write(500);
    cluster.runFor(500);
    leader.loseUnflushedWrites();
    leader.flushDelayMicros = 50_000;
    cluster.write(1);

    leader.applyPaused = true;
    leader.start();
    assertThat(leader.host.getStatus(GROUP_ID).appliedIndex()).isLessThan(100);

    cluster.waitUntil(() -> !leader.host.isReplaying());
    assertThat(leader.host.getStatus(GROUP_ID).appliedIndex()).isGreaterThan(500);
    leader.applyPaused = false;
    cluster.waitForConvergence();
  }

  @Test
  void followerExecutesAMembershipChangeThatItHadLoggedBeforeItsRestart() {
    follower.flushDelayMicros = 600_000_000;
    cluster.write(100);
    cluster.requestOnLeader(GROUP_ID, host -> host.removeMember(GROUP_ID, 2));
    cluster.write(100);
    follower.loseUnflushedWrites();

    follower.applyPaused = true;
    follower.start();
    cluster.runFor(500);
    follower.applyPaused = false;
    cluster.waitForConvergence();

    assertThat(follower.host.getStatus(GROUP_ID).voters()).isEqualTo(List.of(1, 3));
  }

  private int restartAndCountExecutions(TestNode node) {
    node.executedCount = 0;
    node.start();
    cluster.waitForConvergence();
    assertThat(node.host.getStatistics().installedSnapshotCount()).isZero();
    return node.executedCount;
  }
}
