package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.log.DurableGroupState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitTest {
  private static final int PARENT_ID = TestCluster.FIRST_GROUP_ID;
  private static final int CHILD_ID = 2;
  private static final int SPLIT_SLOT = 8_000;

  private final TestCluster cluster = TestCluster.createWithGroup(5, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode follower = cluster.getNode(2);
  private final TestNode lagging = cluster.getNode(3);

  private void startSplit() {
    cluster.requestOnLeader(PARENT_ID, host -> host.splitGroup(PARENT_ID, SPLIT_SLOT, CHILD_ID));
  }

  private boolean tryWriteToChild(long timeoutMillis) {
    return cluster.tryWrite(1, timeoutMillis, () -> cluster.propose(SPLIT_SLOT));
  }

  @Test
  void bothHalvesServeWithinATickAndNoDataMoves() {
    cluster.write(100);
    cluster.waitForConvergence();
    cluster.nodes.forEach(node -> node.flushDelayMicros = 10_000_000);
    startSplit();
    assertThat(cluster.propose()).as("a proposal behind the split").isFalse();

    assertThat(tryWriteToChild(50)).isTrue();
    assertThat(cluster.tryWrite(1, 50, () -> cluster.propose(0))).isTrue();
    cluster.waitForConvergence();
    assertThat(follower.host.listReplicas())
        .extracting(ReplicaStatus::slots)
        .containsExactly(new SlotRange(0, SPLIT_SLOT), new SlotRange(SPLIT_SLOT, Slots.COUNT));
    assertThat(cluster.nodes).allMatch(n -> n.host.getStatistics().installedSnapshotCount() == 0);
  }

  @Test
  void olderDormantReplicaDoesNotContinueTheLogOfARecoveredOne() {
    createDormantReplicasOfDifferentAges();

    leader.host.forceSingleVoter(CHILD_ID);
    cluster.requestOnLeader(CHILD_ID, host -> host.addLearner(CHILD_ID, lagging.id));

    cluster.runFor(500);
    cluster.waitForConvergence();
  }

  @Test
  void olderDormantReplicaStoresNoCheckpointWhileItAwaitsASnapshot() {
    ReplicationSettings tiny = cluster.settings;
    var noSpace =
        new ReplicationSettings.Snapshots(
            4 << 10, 1 << 20, Long.MAX_VALUE, ReplicationSettings.TINY.snapshots().resumeTimeout());
    cluster.settings =
        new ReplicationSettings(
            tiny.tickInterval(),
            tiny.raft(),
            tiny.log(),
            tiny.apply(),
            noSpace,
            ReplicationSettings.DiskVerification.DEFAULT);
    createDormantReplicasOfDifferentAges();
    var keyCount = lagging.countKeys();

    leader.host.forceSingleVoter(CHILD_ID);
    cluster.requestOnLeader(CHILD_ID, host -> host.addLearner(CHILD_ID, lagging.id));
    cluster.isolate(lagging.id);
    for (int round = 0; round < 80; round++) {
      if (round == 40) {
        cluster.heal();
      }
      cluster.writeToSlot(SPLIT_SLOT, 2);
      cluster.runFor(500);
    }

    assertThat(lagging.countKeys()).isEqualTo(keyCount);
    cluster.settings = tiny;
    lagging.kill();
    lagging.start();
    cluster.waitForConvergence();
  }

  private void createDormantReplicasOfDifferentAges() {
    lagging.kill();
    cluster.writeToSlot(SPLIT_SLOT, 5);
    follower.kill();
    cluster.isolate(lagging.id);
    lagging.start();
    cluster.runFor(500);
    for (TestNode node : List.of(lagging, leader)) {
      cluster.forgetDigests();
      cluster.forgetLeaders();
      node.host.forceSingleVoter(PARENT_ID);
      cluster.waitUntil(() -> node.host.splitOffDormantReplica(PARENT_ID, SPLIT_SLOT, CHILD_ID));
      cluster.runFor(500);
    }
    lagging.host.destroyReplica(PARENT_ID, Long.MAX_VALUE);
    cluster.runFor(500);
    cluster.heal();
  }

  @Test
  void shutdownWhileASplitIsBeingStoredDoesNotMakeTheNodeSuspect() {
    startSplit();
    // The parent's state machine is closed from the start of the store write until its end.
    cluster.waitUntil(() -> follower.machines.isEmpty());
    boolean[] stopped = {false};
    follower.host.shutDown(() -> stopped[0] = true);
    cluster.waitUntil(() -> stopped[0]);
    follower.losePower();

    follower.start();

    assertThat(follower.hasSuspectReplica()).isFalse();
    cluster.waitForConvergence();
  }

  @Test
  void invalidSplitsAreRefused() {
    assertThat(leader.host.splitGroup(PARENT_ID, 0, CHILD_ID)).isFalse();
    assertThat(leader.host.splitGroup(PARENT_ID, Slots.COUNT, CHILD_ID)).isFalse();
    assertThat(leader.host.splitGroup(PARENT_ID, SPLIT_SLOT, PARENT_ID)).isFalse();
    assertThat(follower.host.splitGroup(PARENT_ID, SPLIT_SLOT, CHILD_ID)).isFalse();
  }

  @Test
  void childKeepsItsLogAndTermWhenTheSplitWasNotFlushed() {
    cluster.nodes.forEach(node -> node.flushDelayMicros = 100_000_000);
    startSplit();
    cluster.writeToSlot(SPLIT_SLOT, 20);
    cluster.waitForConvergence();
    ReplicaStatus before = follower.host.getStatus(CHILD_ID);
    follower.loseUnflushedWrites();
    cluster.isolate(follower.id);
    follower.start();
    assertThat(follower.host.getStatus(CHILD_ID)).isNull();

    cluster.waitUntil(() -> follower.host.getStatus(CHILD_ID) != null);

    ReplicaStatus after = follower.host.getStatus(CHILD_ID);
    assertThat(after.term()).isEqualTo(before.term());
    assertThat(after.lastIndex()).isEqualTo(before.lastIndex());
    assertThat(after.suspect()).isFalse();
  }

  @Test
  void parentKeepsItsStateUntilItHasAppliedACommittedSplit() {
    follower.flushDelayMicros = 100_000_000;
    startSplit();
    cluster.writeToSlot(SPLIT_SLOT, 5);
    follower.loseUnflushedWrites();
    follower.flushDelayMicros = 50_000;
    cluster.writeToSlot(0, 1_500);
    follower.applyPaused = true;
    follower.start();

    cluster.runFor(3_000);

    assertThat(follower.host.getStatus(PARENT_ID).slots()).isEqualTo(SlotRange.ALL);
    assertThat(follower.host.destroyReplica(PARENT_ID, Long.MAX_VALUE)).isFalse();
    follower.applyPaused = false;
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 6, 8, 10, 12, 14, 16, 20, 30})
  void powerLossOfAllNodesDuringASplitLosesNothing(int crashAfterMillis) {
    cluster.write(50);
    startSplit();
    for (int millis = 0; millis < crashAfterMillis; millis++) {
      cluster.propose();
      cluster.runFor(1);
    }
    cluster.nodes.forEach(TestNode::losePower);
    cluster.nodes.forEach(TestNode::start);

    assertThat(cluster.nodes).noneMatch(TestNode::hasSuspectReplica);
    cluster.write(50);
    cluster.waitForConvergence();
  }

  @Test
  void followerThatMissedTheSplitFormsAMajorityForBothHalves() {
    lagging.kill();
    startSplit();
    cluster.write(1_500);
    leader.kill();
    lagging.start();

    assertThat(tryWriteToChild(8_000)).isTrue();
    cluster.waitForConvergence();
    assertThat(lagging.host.getStatistics().installedSnapshotCount()).isEqualTo(2);
  }

  /** The follower has lost nothing, so only one of the three voters has. */
  @Test
  void powerLossDuringTheSnapshotAfterAMissedSplitIsNoLossOfData() {
    lagging.kill();
    startSplit();
    cluster.write(3_000);
    lagging.start();
    lagging.walDelayMicros = 2_000_000;
    cluster.waitUntil(() -> lagging.host.listReplicas().isEmpty());

    restartAfterPowerLossAndOneEmptyDisk();

    assertThat(tryWriteToChild(20_000)).isTrue();
  }

  @Test
  void powerLossDuringTheRemovalAfterAMissedSplitIsNoLossOfData() {
    lagging.kill();
    startSplit();
    cluster.writeToSlot(SPLIT_SLOT, 5);
    cluster.requestOnLeader(PARENT_ID, host -> host.removeMember(PARENT_ID, lagging.id));
    cluster.runFor(500);
    cluster.isolate(lagging.id);
    lagging.start();
    cluster.runFor(500);
    lagging.walDelayMicros = 100_000_000;
    long version = leader.host.getStatus(PARENT_ID).configurationVersion();
    assertThat(lagging.host.destroyReplica(PARENT_ID, version)).isTrue();

    restartAfterPowerLossAndOneEmptyDisk();
    // The control plane repeats the removal of a replica that has come back.
    lagging.host.destroyReplica(PARENT_ID, version);

    assertThat(tryWriteToChild(20_000)).isTrue();
  }

  private void restartAfterPowerLossAndOneEmptyDisk() {
    lagging.flushDelayMicros = 1_000;
    cluster.runFor(1_000);
    lagging.losePower();
    lagging.walDelayMicros = 1_000;
    follower.kill();
    follower.emptyDisk();
    cluster.heal();
    follower.start();
    lagging.start();
  }

  /** The restored node recovers the parent first, and must not take the child for a new group. */
  @Test
  void childThatIsCreatedAgainAfterARollbackIsSuspect() {
    TestNode.Backup backup = follower.copyFiles();
    startSplit();
    cluster.writeToSlot(SPLIT_SLOT, 5);
    follower.kill();
    follower.restore(backup);
    follower.start();

    cluster.waitUntil(() -> follower.host.getStatus(CHILD_ID) != null);

    assertThat(follower.host.getStatus(CHILD_ID).suspect()).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void splitThatPrecedesTheRecoveryOfTheParentYieldsASuspectChild() {
    DurableGroupState parent = new DurableGroupState(PARENT_ID, Trust.LOST);
    parent.resetLog(10, 1);
    parent.setTrust(Trust.TRUSTED);

    assertThat(parent.createChild(CHILD_ID, 10).isSuspect()).isTrue();
    assertThat(parent.createChild(CHILD_ID, 11).isSuspect()).isFalse();
  }
}
