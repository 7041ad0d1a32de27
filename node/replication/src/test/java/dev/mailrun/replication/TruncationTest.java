package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.host.ReplicaHost;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TruncationTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  /** The retained bytes, one flush interval and one segment, with slack for a flush in progress. */
  private static final long MAX_WAL_BYTES = 80 << 10;

  @Test
  void deadFollowerDoesNotHoldTheLogAndReturnsThroughASnapshot() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    cluster.getNode(3).kill();
    cluster.write(2_000);
    assertThat(cluster.getNode(1).host.getStatistics().walBytes()).isLessThan(MAX_WAL_BYTES);

    cluster.getNode(3).start();
    cluster.write(500);
    cluster.waitForConvergence();
    assertThat(cluster.getNode(3).host.getStatistics().installedSnapshotCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void voterThatWasDownBrieflyReturnsThroughTheLog(int nodeId) {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    cluster.getNode(nodeId).kill();
    cluster.write(600);
    assertThat(cluster.listUpNodes())
        .anyMatch(node -> node.host.getStatistics().walBytes() > MAX_WAL_BYTES);

    cluster.getNode(nodeId).start();
    cluster.waitForConvergence();

    assertThat(cluster.getNode(nodeId).host.getStatistics().installedSnapshotCount()).isZero();
  }

  @Test
  void followerKeepsTheLogForAVoterThatReturnsAfterATransfer() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    cluster.getNode(3).kill();
    cluster.write(600);
    cluster.requestOnLeader(GROUP_ID, host -> host.transferLeadership(GROUP_ID, 2));
    cluster.write(1);

    cluster.getNode(3).start();
    cluster.waitForConvergence();

    assertThat(cluster.getNode(3).host.getStatistics().installedSnapshotCount()).isZero();
  }

  @Test
  void logIsKeptForAVoterWhileItIsSmallerThanTheReplicas() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    cluster.write(5_000);
    cluster.getNode(3).kill();
    cluster.write(2_000);
    assertThat(cluster.getNode(1).host.getStatistics().walBytes())
        .isGreaterThan(cluster.settings.log().maxRetainedBytes());

    cluster.getNode(3).start();
    cluster.waitForConvergence();

    assertThat(cluster.getNode(3).host.getStatistics().installedSnapshotCount()).isZero();
  }

  @Test
  void leaderWithoutSpareDiskSpaceKeepsNothingForADeadFollower() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    cluster.getNode(1).disk.setCapacityBytes(cluster.settings.log().spareDiskBytes());
    cluster.getNode(3).kill();

    cluster.write(600);

    assertThat(cluster.getNode(1).host.getStatistics().walBytes()).isLessThan(MAX_WAL_BYTES);
  }

  @Test
  void nearlyFullNodeShrinksItsLogWithoutFurtherWrites() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    cluster.write(600);
    ReplicaHost host = cluster.getNode(1).host;
    long retainedBytes = cluster.settings.log().retainedBytes();
    assertThat(host.getStatistics().walBytes()).isGreaterThan(retainedBytes);

    host.setDiskNearlyFull(true);
    cluster.runFor(5_000);

    assertThat(host.getStatistics().walBytes()).isLessThan(retainedBytes);
  }

  @Test
  void idleGroupWithUncommittedEntriesDoesNotHoldTheLogOrLoseThem() {
    TestCluster cluster = new TestCluster(1, 3);
    TestNode node = cluster.getNode(1);
    cluster.bootstrap(1, new SlotRange(0, 100), List.of(1, 3));
    cluster.bootstrap(2, new SlotRange(100, Slots.COUNT), List.of(1, 2));
    cluster.waitForConvergence();
    cluster.getNode(3).kill();
    assertThat(cluster.propose(0)).isTrue();
    ReplicaStatus before = node.host.getStatus(1);

    cluster.writeToSlot(100, 2_000);
    assertThat(node.host.getStatistics().walBytes()).isLessThan(MAX_WAL_BYTES);
    node.losePower();
    node.start();

    ReplicaStatus after = node.host.getStatus(1);
    assertThat(after.lastIndex()).isEqualTo(before.lastIndex()).isGreaterThan(after.commitIndex());
    assertThat(after.term()).isEqualTo(before.term());
    assertThat(after.suspect()).isFalse();
  }

  @Test
  void entryThatIsBeingWrittenAgainIsReadAfterTheSync() {
    TestCluster cluster = new TestCluster(1, 3);
    TestNode node = cluster.getNode(1);
    cluster.bootstrap(1, new SlotRange(0, 100), List.of(1, 2, 3));
    cluster.bootstrap(2, new SlotRange(100, Slots.COUNT), List.of(2, 1));
    cluster.waitForConvergence();
    long flushCount = node.host.getStatistics().storeFlushCount();
    cluster.isolate(3);
    node.applyPaused = true;
    node.flushDelayMicros = 10_000_000;
    IntStream.range(0, 50).forEach(_ -> cluster.propose(0));
    cluster.writeToSlot(100, 300);
    cluster.waitUntil(() -> node.host.getStatistics().storeFlushCount() > flushCount);

    node.walDelayMicros = 2_000_000;
    node.applyPaused = false;
    cluster.heal();

    cluster.waitForConvergence();
    assertThat(cluster.getNode(3).host.getStatistics().installedSnapshotCount()).isZero();
  }

  @Test
  void entriesThatWereStoredDuringAFlushStayInTheLog() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    TestNode node = cluster.getNode(3);
    node.flushDelayMicros = 10_000_000;
    for (int round = 0; round < 5; round++) {
      long flushCount = node.host.getStatistics().storeFlushCount();
      while (node.host.getStatistics().storeFlushCount() == flushCount) {
        cluster.write(1);
      }
      cluster.write(5);
      node.loseUnflushedWrites();
      node.start();
      assertThat(node.hasSuspectReplica()).isFalse();
    }
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 20, 60, 120, 160, 200, 240})
  void followerThatCrashesDuringAnInstallationStillVotes(int crashAfterMillis) {
    TestCluster cluster = TestCluster.createWithGroup(crashAfterMillis, 3);
    TestNode follower = cluster.getNode(3);
    follower.kill();
    cluster.write(1_500);
    follower.start();
    cluster.waitUntil(() -> follower.host.getStatus(GROUP_ID) == null);
    cluster.runFor(crashAfterMillis);
    follower.losePower();
    cluster.getNode(1).kill();
    follower.start();

    assertThat(cluster.tryWrite(5_000)).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void receiverAbandonsASnapshotWhoseSenderIsElectedAgain() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    TestNode receiver = cluster.getNode(3);
    receiver.kill();
    cluster.write(2_000);
    receiver.start();
    cluster.waitUntil(() -> receiver.host.listReplicas().isEmpty());
    cluster.isolate(3);

    for (int nodeId : List.of(2, 1)) {
      cluster.requestOnLeader(1, host -> host.transferLeadership(1, nodeId));
      cluster.waitUntil(() -> cluster.getNode(nodeId).machines.get(1).leadingTerm != 0);
      // A deposed sender ends its transfers at its next tick.
      cluster.runFor(200);
    }
    cluster.heal();

    assertThat(cluster.runUntil(2_000, () -> !receiver.host.listReplicas().isEmpty())).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void snapshotThatOverlapsALocalReplicaIsDeclined() {
    TestCluster cluster = new TestCluster(1, 3);
    cluster.bootstrap(1, new SlotRange(0, 200), List.of(1));
    cluster.bootstrap(2, new SlotRange(100, 300), List.of(2));
    cluster.runFor(1_000);

    assertThat(cluster.getNode(1).host.addLearner(1, 3)).isTrue();
    assertThat(cluster.getNode(2).host.addLearner(2, 3)).isTrue();
    cluster.runFor(5_000);

    assertThat(cluster.getNode(3).host.listReplicas()).hasSize(1);
  }

  @Test
  void slowFollowerBoundsItsBacklogAndCatchesUp() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    TestNode follower = cluster.getNode(3);
    follower.applyPaused = true;
    cluster.write(2_000);

    ReplicaStatus status = follower.host.getStatus(GROUP_ID);
    assertThat(status.lastIndex() - status.appliedIndex()).isLessThan(800);
    follower.applyPaused = false;
    cluster.waitForConvergence();
  }

  @Test
  void nodeIsCatchingUpWhileAFollowerLags() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    TestNode follower = cluster.getNode(3);
    follower.kill();
    cluster.write(600);
    follower.start();
    cluster.waitUntil(() -> !follower.host.isReplaying());
    follower.applyPaused = true;

    cluster.waitUntil(follower.host::isCatchingUp);
    follower.applyPaused = false;
    cluster.waitForConvergence();

    assertThat(follower.host.isCatchingUp()).isFalse();
  }

  @Test
  void abandonedInstallationLeavesNoKeys() {
    TestCluster cluster = TestCluster.createWithGroup(1, 4);
    TestNode learner = cluster.getNode(4);
    cluster.write(600);
    cluster.requestOnLeader(GROUP_ID, host -> host.addLearner(GROUP_ID, learner.id));
    cluster.waitUntil(() -> learner.countKeys() > 0);
    cluster.isolate(learner.id);

    cluster.waitUntil(() -> learner.countKeys() == 0);
    assertThat(learner.host.listReplicas()).isEmpty();
  }
}
