package dev.mailrun.replication.recovery;

import static dev.mailrun.protocol.DiskState.DISK_STATE_COPIED;
import static dev.mailrun.protocol.DiskState.DISK_STATE_LOST;
import static dev.mailrun.protocol.DiskState.DISK_STATE_OK;
import static dev.mailrun.protocol.DiskState.DISK_STATE_UNCONFIRMED;
import static dev.mailrun.protocol.DiskState.DISK_STATE_VERIFYING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.ReplicationSettings.DiskVerification;
import dev.mailrun.replication.TestCluster;
import dev.mailrun.replication.TestNode;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What confirms and what contradicts a remounted disk. No node has a witness directory. */
class DiskVerificationTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  /** The timeout and an election. */
  private static final int SERVICE_MILLIS = 3_000;

  private static final int WAIT_MILLIS = 10_000;

  private final TestCluster cluster = TestCluster.createWithGroup(2, 3);
  private final TestNode first = cluster.getNode(1);
  private final TestNode second = cluster.getNode(2);
  private final TestNode third = cluster.getNode(3);

  @BeforeEach
  void removeWitnessDirectories() {
    cluster.nodes.forEach(node -> node.witnessDisk = null);
    cluster.runFor(300);
  }

  @Test
  void stateFilesVerifyTwoNodesAfterAPowerLossOfAll() {
    cluster.write(100);
    cluster.nodes.forEach(TestNode::losePower);
    second.start();
    third.start();

    assertThat(cluster.tryWrite(1_900)).as("progress before the timeout").isFalse();
    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_VERIFYING);
    assertThat(cluster.tryWrite(1_100)).isTrue();
    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_OK);
    cluster.waitForConvergence();
  }

  @Test
  void peerThatKeptRunningVerifiesAMovedVolume() {
    first.kill();
    moveVolume(second);
    second.start();

    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void unconfirmedDiskCountsInAUnanimousElectionAfterTheTimeout() {
    cluster.nodes.forEach(TestNode::kill);
    moveVolume(second);
    third.emptyDisk();
    cluster.nodes.forEach(TestNode::start);

    assertThat(cluster.tryWrite(1_900)).as("progress before the timeout").isFalse();
    assertThat(cluster.tryWrite(2_000)).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void silenceDoesNotVerifyADiskUntilTheOperatorDoes() {
    moveSecondVolumeWithoutAWitness();

    verifyWait();
    assertThat(second.host.confirmDisk()).isTrue();
    assertThat(cluster.tryWrite(1_500)).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void timeoutStartsWithTheFirstAnswerOfAPeer() {
    cluster.nodes.forEach(TestNode::losePower);
    second.start();
    cluster.runFor(WAIT_MILLIS);

    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_VERIFYING);
    assertThat(second.hasSuspectReplica()).isTrue();
  }

  @Test
  void settingsLengthenTheTimeoutOrDisableConfirmations() {
    first.kill();
    rebootSecondWith(new DiskVerification(Duration.ofSeconds(6), true));
    assertThat(cluster.tryWrite(5_900)).isFalse();
    assertThat(cluster.tryWrite(1_100)).isTrue();

    rebootSecondWith(DiskVerification.NEVER);
    verifyWait();
  }

  @Test
  void stateFileOnTheDataDiskConfirmsNothing() {
    cluster.nodes.forEach(TestNode::kill);
    second.isStateOnOtherDevice = false;
    second.losePower();
    second.start();
    third.start();

    verifyWait();
  }

  /** The volume returns to a machine that it left long ago. */
  @Test
  void outdatedStateFileConfirmsNothing() {
    MemoryDisk outdatedDisk = second.stateDisk.copyBlocks();
    cluster.write(5);
    cluster.runFor(3_000);
    cluster.nodes.forEach(TestNode::kill);
    second.losePower();
    second.stateDisk = outdatedDisk;
    second.start();
    third.start();

    verifyWait();
  }

  @Test
  void stateFileThatLagsAfterAPowerLossStillRevealsASnapshotOfASecondAgo() {
    third.kill();
    TestNode.Backup image = second.copyBlocks();
    cluster.write(5);
    cluster.runFor(1_200);
    cluster.write(5);
    first.kill();
    second.kill();
    second.stateDisk.losePower(() -> 0); // No unsynced sector survives.
    second.replaceVolume(image);
    second.start();

    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_LOST);
  }

  @Test
  void peerThatWasCutOffBeforeTheSnapshotConfirmsNothing() {
    cluster.isolate(third.id);
    cluster.write(5);
    cluster.runFor(3_000);
    restoreSecondAfterFurtherWrites();
    cluster.heal();

    verifyWait();
  }

  @Test
  void peerThatWasPausedConfirmsNothing() {
    third.pause();
    TestNode.Backup image = second.copyBlocks();
    cluster.write(5);
    cluster.runFor(3_000);
    first.kill();
    second.kill();
    second.restore(image);
    third.resume();
    second.start();

    verifyWait();
  }

  /**
   * This history equals a reboot beside a dead node. It is the assumption in docs/guarantees.md.
   */
  @Test
  void peerThatIsCutOffAtTheSnapshotConfirmsItIfNoLaterEvidenceSurvives() {
    cluster.isolate(third.id);
    int survivingCount = cluster.acknowledged.size();
    restoreSecondAfterFurtherWrites();
    cluster.acknowledged.subList(survivingCount, cluster.acknowledged.size()).clear();
    cluster.forgetDigests();
    cluster.heal();

    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksOfAnUnconfirmedDiskDoNotConfirmItAfterAnotherStart(boolean reboots) {
    moveSecondVolumeWithoutAWitness();
    cluster.runFor(1_000);
    if (reboots) {
      second.losePower();
    } else {
      second.kill();
    }
    second.start();

    verifyWait();
  }

  @Test
  void confirmationOutlastsRebootsWithinTheTimeout() {
    first.kill();
    for (int count = 0; count < 3; count++) {
      second.losePower();
      second.start();
      cluster.runFor(500);
    }

    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
  }

  @Test
  void diskThatALeaderHasVerifiedCanBeConfirmedAtItsNextReboot() {
    moveSecondVolumeWithoutAWitness();
    first.start();
    cluster.waitForConvergence();
    cluster.runFor(3_000);
    first.kill();
    second.losePower();
    second.start();

    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskThatALeaderHasVerifiedCanBeConfirmedAtARebootWithinTheTimeout(boolean rolledBack) {
    TestNode.Backup image = second.copyBlocks();
    cluster.write(5);
    cluster.nodes.forEach(TestNode::kill);
    if (rolledBack) {
      second.replaceVolume(image);
    } else {
      moveVolume(second);
    }
    first.start();
    third.start();
    cluster.write(1);
    second.start();
    cluster.runFor(1_500);
    assertThat(second.hasSuspectReplica()).isFalse();
    cluster.nodes.forEach(TestNode::losePower);
    second.start();
    third.start();

    assertThat(cluster.tryWrite(WAIT_MILLIS)).isTrue();
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientConfirmsOnlyIfItKeptTryingToConnect(boolean uninterrupted) {
    SyncMark mark = getMark(second);
    moveSecondVolumeWithoutAWitness();
    second.host.getDiskVerifier().onClientMark(mark, uninterrupted);

    assertThat(cluster.tryWrite(WAIT_MILLIS)).isEqualTo(uninterrupted);
  }

  @Test
  void clientRevealsRestoredMachinesWithinTheTimeout() {
    third.kill();
    List<TestNode> restoredNodes = List.of(first, second);
    List<TestNode.Backup> images = restoredNodes.stream().map(TestNode::copyBlocks).toList();
    List<MemoryDisk> stateDisks =
        restoredNodes.stream().map(n -> n.stateDisk.copyBlocks()).toList();
    cluster.write(5);
    List<SyncMark> marks = restoredNodes.stream().map(DiskVerificationTest::getMark).toList();
    for (TestNode node : restoredNodes) {
      node.kill();
      node.replaceVolume(images.get(node.id - 1));
      node.stateDisk = stateDisks.get(node.id - 1);
    }
    cluster.nodes.forEach(TestNode::start);
    assertThat(cluster.tryWrite(1_800)).isFalse();
    restoredNodes.forEach(n -> n.host.getDiskVerifier().onClientMark(marks.get(n.id - 1), false));

    assertThat(cluster.tryWrite(WAIT_MILLIS)).isFalse();
    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_LOST);
    assertThat(second.host.confirmDisk()).isFalse();
    assertThat(cluster.tryWrite(WAIT_MILLIS)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evidenceAgainstOneVolumeStopsTheOtherOfARestoredMajority(boolean restarts) {
    third.kill();
    List<TestNode.Backup> images = List.of(first.copyBlocks(), second.copyBlocks());
    cluster.write(5);
    first.kill();
    second.kill();
    first.replaceVolume(images.getFirst());
    second.restore(images.getLast());
    if (restarts) {
      first.start();
      first.kill();
    }
    cluster.nodes.forEach(TestNode::start);

    verifyWait();
  }

  @Test
  void lateMarkOfACloneOnlyRaisesAnAlert() {
    first.kill();
    SyncMark cloneMark = getMark(second).toBuilder().setIncarnationId(7).setGeneration(9).build();
    second.host.getDiskVerifier().onClientMark(cloneMark, true);

    assertThat(second.host.getDiskVerifier().getLateMarkCount()).isOne();
    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
  }

  @Test
  void clientRevealsARestoredMemoryImage() {
    first.kill();
    SyncMark mark = getMark(second);
    second
        .host
        .getDiskVerifier()
        .onClientMark(mark.toBuilder().setPosition(mark.getPosition() + 1).build(), true);

    assertThat(cluster.tryWrite(WAIT_MILLIS)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "restored"})
  void stateFileRevealsTheRestoredVolumeOfAnOnlyNodeAtAnyPath(String dataDirectoryName) {
    TestCluster single = new TestCluster(1, 1);
    TestNode node = single.getNode(1);
    node.witnessDisk = null;
    single.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1));
    single.write(10);
    TestNode.Backup image = node.copyBlocks();
    single.write(1);
    node.kill();
    node.replaceVolume(image);
    node.dataDirectoryName = dataDirectoryName;
    node.start();

    assertThat(single.tryWrite(WAIT_MILLIS)).isFalse();
    assertThat(node.host.getDiskState()).isEqualTo(DISK_STATE_LOST);
  }

  @Test
  void stateFileRevealsARollbackThatKeepsTheMount() {
    TestNode.Backup image = second.copyBlocks();
    cluster.write(5);
    cluster.nodes.forEach(TestNode::kill);
    second.replaceVolume(
        new TestNode.Backup(second.disk.rollBackInPlace(image.disk()), image.store()));
    second.start();

    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_LOST);
  }

  @Test
  void copyThatRanOnTheSameMachineDoesNotDiscreditTheOriginal() {
    cluster.nodes.forEach(TestNode::kill);
    var original = new TestNode.Backup(second.disk, second.store);
    second.replaceVolume(second.copyFiles());
    second.dataDirectoryName = "copy";
    second.start();
    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_COPIED);
    second.kill();
    second.replaceVolume(original);
    second.dataDirectoryName = "data";
    second.start();
    third.start();

    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
  }

  @Test
  void forkIgnoresTheStateFileOfAnEarlierForkWithItsName() {
    List<TestNode.Backup> images = cluster.nodes.stream().map(TestNode::copyBlocks).toList();
    for (int forkCount = 0; forkCount < 2; forkCount++) {
      cluster.nodes.forEach(TestNode::kill);
      for (TestNode node : cluster.nodes) {
        TestNode.Backup image = images.get(node.id - 1);
        node.replaceVolume(
            new TestNode.Backup(image.disk().copyBlocks(), image.store().copyFlushed()));
        node.editDirectory(DataDirectory::markAsCopy);
      }
      cluster.nodes.forEach(TestNode::start);

      assertThat(cluster.nodes).allMatch(node -> node.host.getDiskState() == DISK_STATE_OK);
    }
  }

  @Test
  void failingStateDiskStopsNoCommit() {
    first.kill();
    second.stateDisk.failAfter(0);
    third.stateDisk.failSyncs();
    cluster.write(5);
    cluster.runFor(2_000);

    assertThat(cluster.tryWrite(1_000)).isTrue();
  }

  private static SyncMark getMark(TestNode node) {
    return node.host.getDiskVerifier().listCurrentMarks().get(node.id);
  }

  private static void moveVolume(TestNode node) {
    node.losePower();
    node.stateDisk = new MemoryDisk();
  }

  /** Leaves the second node on a new machine, beside a restarted peer and a dead one. */
  private void moveSecondVolumeWithoutAWitness() {
    cluster.nodes.forEach(TestNode::kill);
    moveVolume(second);
    second.start();
    third.start();
  }

  private void rebootSecondWith(DiskVerification verification) {
    cluster.settings = cluster.settings.withDiskVerification(verification);
    second.losePower();
    second.start();
  }

  private void restoreSecondAfterFurtherWrites() {
    TestNode.Backup image = second.copyBlocks();
    cluster.write(5);
    first.kill();
    second.kill();
    second.restore(image);
    second.start();
  }

  private void verifyWait() {
    assertThat(cluster.tryWrite(WAIT_MILLIS)).isFalse();
    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_UNCONFIRMED);
  }
}
