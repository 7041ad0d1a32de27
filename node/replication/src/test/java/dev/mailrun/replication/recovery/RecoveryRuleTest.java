package dev.mailrun.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.raft.DivergenceException;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.replication.TestCluster;
import dev.mailrun.replication.TestNode;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.directory.DataDirectory;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryRuleTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  enum Damage {
    EMPTY_DISK,
    RESTORED_FILES,
    RESTORED_BLOCKS,
    CORRUPT_LOG,
    EMPTY_STORE,
    RESTORED_STORE
  }

  private final TestCluster cluster = TestCluster.createWithGroup(2, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode faultyNode = cluster.getNode(2);
  private final TestNode lagging = cluster.getNode(3);
  private final TestNode.Backup files = faultyNode.copyFiles();
  private final TestNode.Backup blocks = faultyNode.copyBlocks();

  /** Commits entries that only the leader and the faulty node hold, and then kills both. */
  private void commitWithoutThirdNode() {
    commitWithoutThirdNode(TestNode::losePower);
  }

  private void commitWithoutThirdNode(Consumer<TestNode> stopFaultyNode) {
    cluster.block(leader.id, lagging.id);
    cluster.write(600);
    leader.losePower();
    stopFaultyNode.accept(faultyNode);
    cluster.heal();
  }

  private void restartDamaged(Damage damage) {
    switch (damage) {
      case EMPTY_DISK -> faultyNode.emptyDisk();
      case RESTORED_FILES -> faultyNode.restore(files);
      case RESTORED_BLOCKS -> faultyNode.restore(blocks);
      case CORRUPT_LOG -> faultyNode.corruptLog();
      case EMPTY_STORE -> faultyNode.store = new MemoryStateStore();
      case RESTORED_STORE -> faultyNode.store = files.store();
    }
    faultyNode.start();
  }

  private static void restartRolledBack(TestNode node, TestNode.Backup image) {
    node.rollBackInPlace(image);
    node.start();
    assertThat(node.host.listReplicas()).isNotEmpty().noneMatch(ReplicaStatus::suspect);
  }

  @Test
  void intactRestartCountsTowardAMajorityAtOnce() {
    commitWithoutThirdNode();
    faultyNode.start();

    assertThat(cluster.tryWrite(3_000)).isTrue();
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @EnumSource(Damage.class)
  void damagedReplicaElectsNobodyUntilTheLastGoodCopyReturns(Damage damage) {
    if (damage == Damage.RESTORED_STORE) {
      cluster.write(600); // Truncates the log, which could otherwise repair the store.
    }
    commitWithoutThirdNode();
    restartDamaged(damage);

    assertThat(cluster.tryWrite(5_000)).isFalse();
    faultyNode.losePower();
    faultyNode.start();
    assertThat(cluster.tryWrite(5_000)).as("progress after another restart").isFalse();

    leader.start();
    cluster.waitForConvergence();
    leader.kill();
    assertThat(cluster.tryWrite(3_000)).as("progress with the refilled replica").isTrue();
  }

  @Test
  void logThatWasKeptForALaggingVoterRepairsARestoredStore() {
    commitWithoutThirdNode();
    restartDamaged(Damage.RESTORED_STORE);

    assertThat(cluster.tryWrite(5_000)).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void peerRemembersTheMarkAcrossItsOwnRestart() {
    commitWithoutThirdNode(TestNode::kill);
    cluster.runFor(300);
    lagging.losePower();
    lagging.start();
    restartRolledBack(faultyNode, blocks);

    assertThat(cluster.tryWrite(5_000)).isFalse();
    assertThat(faultyNode.hasSuspectReplica()).isTrue();
  }

  @Test
  void restartsWithoutContactDoNotEraseTheEvidence() {
    commitWithoutThirdNode(TestNode::kill);
    cluster.isolate(faultyNode.id);
    restartRolledBack(faultyNode, blocks);
    for (int i = 0; i < 3; i++) {
      cluster.runFor(2_000);
      faultyNode.kill();
      faultyNode.start();
    }
    cluster.heal();

    assertThat(cluster.tryWrite(5_000)).isFalse();
  }

  @Test
  void restoredFilesAreDetectedWithoutAWitness() {
    cluster.isolate(lagging.id);
    commitWithoutThirdNode();
    restartDamaged(Damage.RESTORED_FILES);

    assertThat(cluster.tryWrite(5_000)).isFalse();
  }

  @Test
  void memberOfAnotherGroupRevealsARollback() {
    TestCluster wide = new TestCluster(3, 4);
    wide.bootstrap(1, new SlotRange(0, 100), List.of(1, 2, 3));
    wide.bootstrap(2, new SlotRange(100, Slots.COUNT), List.of(4, 2, 1));
    wide.waitForConvergence();
    TestNode.Backup image = wide.getNode(2).copyBlocks();
    wide.isolate(3);
    wide.writeToSlot(0, 100);
    wide.getNode(1).losePower();
    wide.getNode(2).kill();
    wide.runFor(2_000);
    wide.heal();
    wide.block(4, 2);
    restartRolledBack(wide.getNode(2), image);

    assertThat(wide.tryWrite(1, 250, () -> wide.propose(0))).isFalse();
    wide.heal();
    assertThat(wide.tryWrite(1, 5_000, () -> wide.propose(0))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 3_300, 3_600, 3_900})
  void slowHandshakesDoNotUseUpTheWaitForAWitness(int handshakeMillis) {
    cluster.isolate(lagging.id);
    cluster.write(5);
    cluster.runFor(300);
    cluster.isolate(faultyNode.id);
    faultyNode.kill();
    restartRolledBack(faultyNode, blocks);
    cluster.runFor(handshakeMillis);

    cluster.heal();
    cluster.isolate(leader.id);

    assertThat(cluster.runUntil(380, () -> !cluster.listLeaders().isEmpty())).isFalse();
  }

  @Test
  void wronglyConfirmedRollbackHaltsTheNodeThatDiverged() {
    cluster.isolate(lagging.id);
    cluster.write(5);
    cluster.runFor(300);
    leader.kill();
    faultyNode.kill();
    cluster.heal();
    faultyNode.restore(blocks);
    faultyNode.editDirectory(DataDirectory::confirmIntact);
    faultyNode.start();
    cluster.waitUntil(() -> !cluster.listLeaders().isEmpty());
    leader.start();

    assertThatThrownBy(() -> cluster.runFor(5_000)).isInstanceOf(DivergenceException.class);
  }

  @Test
  void discardedLogOfALearnerIsNoEvidenceAgainstItsOtherReplicas() {
    TestCluster wide = new TestCluster(3, 4);
    wide.bootstrap(1, new SlotRange(0, 100), List.of(1, 2, 3));
    wide.bootstrap(2, new SlotRange(100, Slots.COUNT), List.of(4));
    TestNode learner = wide.getNode(3);
    wide.requestOnLeader(2, host -> host.addLearner(2, learner.id));
    wide.writeToSlot(100, 10);
    wide.waitForConvergence();
    List.of(1, 2, 3).forEach(id -> wide.getNode(id).kill());
    wide.getNode(2).emptyDisk();
    learner.editDirectory(DataDirectory::markAsCopy);
    learner.start();
    wide.runFor(3_000);
    List.of(1, 2).forEach(id -> wide.getNode(id).start());

    assertThat(wide.tryWrite(1, 5_000, () -> wide.propose(0))).isTrue();
    wide.waitForConvergence();
  }

  @Test
  void lateEvidenceOfARepairedLossDoesNotMakeTheNodeSuspectAgain() {
    TestCluster five = new TestCluster(4, 5);
    five.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1, 2, 3, 4, 5));
    five.write(100);
    five.getNode(5).kill();
    TestNode emptied = five.getNode(2);
    emptied.kill();
    emptied.emptyDisk();
    emptied.start();
    five.waitForConvergence();
    five.runFor(300);

    List.of(1, 2, 3).forEach(id -> five.getNode(id).kill());
    emptied.start();
    five.getNode(5).start();
    five.runFor(1_000);

    assertThat(five.tryWrite(5_000)).isTrue();
  }

  @Test
  void damagedLogOfTheOnlyVoterIsLeftUntouched() {
    TestCluster single = new TestCluster(1, 1);
    TestNode node = single.getNode(1);
    single.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1));
    single.write(10);
    node.kill();
    node.corruptLog();

    assertThatThrownBy(node::start).hasMessageContaining("group 1 has no other voter");

    node.disk.killProcess();
    node.witnessDisk.killProcess();
    node.corruptLog(); // Flips the same bit back.
    node.start();
    single.waitForConvergence();
  }

  @Test
  void nodeWithoutPeersDoesNotStartWithoutItsStore() {
    TestCluster single = new TestCluster(1, 1);
    TestNode node = single.getNode(1);
    single.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1));
    single.write(10);
    node.kill();
    node.store = new MemoryStateStore();

    assertThatThrownBy(node::start).hasMessageContaining("the store lacks the state of group 1");
  }

  @ParameterizedTest
  @EnumSource(names = {"EMPTY_DISK", "RESTORED_FILES", "RESTORED_BLOCKS"})
  void bootstrapThatIsRepeatedAfterALossDoesNotVote(Damage damage) {
    TestCluster fresh = new TestCluster(1, 3);
    TestNode node = fresh.getNode(2);
    TestNode.Backup backup = damage == Damage.RESTORED_FILES ? node.copyFiles() : node.copyBlocks();
    List<Integer> voters = List.of(1, 2, 3);
    fresh.bootstrap(GROUP_ID, SlotRange.ALL, voters);
    fresh.waitForConvergence();
    fresh.block(1, 3);
    fresh.write(100);
    fresh.getNode(1).kill();
    node.kill();
    if (damage == Damage.EMPTY_DISK) {
      node.emptyDisk();
    } else {
      node.restore(backup);
    }
    node.start();
    node.host.bootstrapGroup(GROUP_ID, SlotRange.ALL, voters, ByteString.EMPTY);

    assertThat(fresh.tryWrite(5_000)).isFalse();
  }

  @Test
  void storeFromBeforeAnEmptiedDiskIsSuspect() {
    commitWithoutThirdNode();
    lagging.kill();
    restartDamaged(Damage.EMPTY_DISK);
    faultyNode.kill();
    restartDamaged(Damage.RESTORED_STORE);

    assertThat(faultyNode.hasSuspectReplica()).isTrue();
  }

  @Test
  void failedSyncStopsTheNodeWithoutAnAcknowledgement() {
    lagging.kill();
    faultyNode.diskFaultInjected = true;
    faultyNode.disk.failSyncs();

    assertThat(cluster.tryWrite(2_000)).isFalse();
    assertThat(faultyNode.fatalError).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void fullDiskStopsTheNodeAndCorruptsNothing() {
    faultyNode.diskFaultInjected = true;
    faultyNode.disk.setCapacityBytes(0);
    cluster.write(1_000);
    assertThat(faultyNode.fatalError).isInstanceOf(UncheckedIOException.class);

    faultyNode.disk.setCapacityBytes(Long.MAX_VALUE);
    faultyNode.start();
    assertThat(faultyNode.hasSuspectReplica()).isFalse();
    cluster.waitForConvergence();
  }
}
