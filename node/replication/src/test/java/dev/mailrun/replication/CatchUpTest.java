package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.replication.checkpoint.CheckpointFiles;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.PeerBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    cluster.runFor(30_000);

    assertThat(restartAndCountExecutions(follower)).isLessThan(MAX_EXECUTED_COUNT);
  }

  @Test
  void successorSendsTheCheckpointsThatItRetainedAsAFollower() {
    follower.kill();
    cluster.write(100);
    cluster.runFor(500);
    cluster.requestOnLeader(GROUP_ID, host -> host.transferLeadership(GROUP_ID, 2));
    cluster.write(400);
    cluster.runFor(500);

    assertThat(restartAndCountExecutions(follower)).isLessThan(MAX_EXECUTED_COUNT);
  }

  @Test
  void returningFollowerGetsCachedEntriesOnlyWithTheirCheckpoints() {
    cluster.write(1);
    cluster.runFor(1_000);
    cluster.isolate(follower.id);
    cluster.runFor(1_000);
    for (int count = 0; count < 5; count++) {
      cluster.write(2);
      cluster.runFor(500);
    }
    List<GroupMessage> messages = new ArrayList<>();
    cluster.messageFilter =
        batch -> {
          messages.addAll(Records.parse(PeerBatch.parser(), batch).getMessagesList());
          return batch;
        };
    cluster.heal();
    cluster.waitForConvergence();

    assertThat(messages)
        .filteredOn(message -> message.hasCheckpoint() || message.getAppend().getEntriesCount() > 0)
        .first()
        .matches(GroupMessage::hasCheckpoint);
  }

  @Test
  void followerThatIsFarBehindSkipsMostEntries() {
    follower.kill();
    writeSlowly();
    follower.start();

    cluster.waitUntil(() -> follower.host.getStatus(GROUP_ID) == null);
    assertThat(follower.host.isLagging()).isTrue();
    cluster.waitUntil(() -> follower.host.getStatus(GROUP_ID) != null);
    assertThat(follower.host.getStatus(GROUP_ID).appliedIndex()).isGreaterThan(200);
    assertThat(follower.host.getStatistics().installedSnapshotCount()).isZero();
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 10, 100, 200, 300, 400, 500})
  void powerLossDuringAFastForwardLosesNothing(int delayMillis) {
    follower.kill();
    writeSlowly();
    follower.start();
    cluster.waitUntil(() -> follower.host.getStatus(GROUP_ID) == null);
    cluster.runFor(delayMillis);

    follower.losePower();
    follower.start();

    assertThat(follower.hasSuspectReplica()).isFalse();
    cluster.waitForConvergence();
    assertThat(follower.host.getStatistics().installedSnapshotCount()).isZero();
  }

  @Test
  void filesExistOnlyWhileAMemberIsBehind() {
    cluster.write(200);
    assertThat(listFiles(cluster.getNode(1))).isEmpty();
    follower.kill();
    cluster.write(200);
    assertThat(listFiles(cluster.getNode(1))).isNotEmpty();

    follower.start();
    cluster.waitUntil(() -> cluster.nodes.stream().allMatch(node -> listFiles(node).isEmpty()));
  }

  @Test
  void leaderRetainsMoreThanItsFollowerWhileTheDiskHasSpace() {
    ReplicationSettings tiny = cluster.settings;
    cluster.settings =
        new ReplicationSettings(
            tiny.tickInterval(),
            tiny.raft(),
            new ReplicationSettings.Log(tiny.log().files(), 16 << 10, 1 << 20, 1 << 10, 1 << 20, 0),
            tiny.apply(),
            tiny.snapshots(),
            tiny.diskVerification());
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.forEach(TestNode::start);
    cluster.waitForConvergence();
    follower.kill();
    cluster.write(500);

    assertThat(listFiles(cluster.getNode(1)).size())
        .isGreaterThan(2 * listFiles(cluster.getNode(2)).size());
    assertThat(restartAndCountExecutions(follower)).isLessThan(MAX_EXECUTED_COUNT);
  }

  @Test
  void followerExecutesTheEntriesOfADamagedFile() {
    TestNode leader = cluster.getNode(1);
    follower.kill();
    cluster.write(500);
    cluster.runFor(500);
    listFiles(leader)
        .forEach(name -> leader.disk.flipBit(CheckpointFiles.DIRECTORY + "/" + name, 9, 0));

    assertThat(restartAndCountExecutions(follower)).isGreaterThanOrEqualTo(500);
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

  /** Causes about 40 checkpoints. */
  private void writeSlowly() {
    for (int count = 0; count < 40; count++) {
      cluster.write(10);
      cluster.runFor(200);
    }
  }

  private static List<String> listFiles(TestNode node) {
    return node.disk.list(CheckpointFiles.DIRECTORY);
  }

  private int restartAndCountExecutions(TestNode node) {
    node.executedCount = 0;
    node.start();
    cluster.waitForConvergence();
    assertThat(node.host.getStatistics().installedSnapshotCount()).isZero();
    return node.executedCount;
  }
}
