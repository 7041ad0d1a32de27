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
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What confirms and what contradicts a remounted disk. No node has a witness directory. */
class DiskVerificationTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  /** The timeout and an election. */
  private static final int SERVICE_MILLIS = 3_000;

  /** The time in which a node notices that a voter receives no marks. */
  private static final int DETECTION_MILLIS = 500;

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

  /** The third node either is silent, or sends but receives nothing. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void stateFileRevealsASnapshotOfAnyAgeWhileAVoterReceivesNoMarks(int nodeId, boolean sends) {
    restartNodes();
    if (sends) {
      cluster.block(first.id, third.id);
      cluster.block(second.id, third.id);
    } else {
      cluster.isolate(third.id);
    }
    cluster.write(1);
    cluster.runFor(DETECTION_MILLIS);
    TestNode restoredNode = cluster.getNode(nodeId);
    restoreInPlaceAfterOneWrite(restoredNode, restoredNode.copyBlocks());

    assertThat(cluster.tryWrite(WAIT_MILLIS)).isFalse();
    assertThat(restoredNode.host.getDiskState()).isEqualTo(DISK_STATE_LOST);
    cluster.getNode(3 - nodeId).start();
    cluster.waitForConvergence();
  }

  /** The entry was synced before the silence was noticed, and is committed after that. */
  @Test
  void stateFileIsSyncedWhenAVoterStopsReceivingMarks() {
    restartNodes();
    writeForHalfASecond();
    cluster.isolate(third.id);
    TestNode.Backup image = second.copyBlocks();
    cluster.write(1);
    cluster.runFor(DETECTION_MILLIS);
    restoreInPlace(second, image);

    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_LOST);
  }

  /**
   * This history equals a power loss of two nodes, of which one returns. It is the assumption in
   * docs/guarantees.md, and shows that no commit syncs the state file while all voters are up.
   */
  @Test
  void rollbackInPlaceIsUndetectedBeforeTheSilenceOfAVoterIsNoticed() {
    restartNodes();
    writeForHalfASecond();
    cluster.isolate(third.id);
    int survivingCount = cluster.acknowledged.size();
    restoreInPlaceAfterOneWrite(second, second.copyBlocks());
    cluster.acknowledged.subList(survivingCount, cluster.acknowledged.size()).clear();
    cluster.forgetDigests();

    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void volumeIdRevealsASnapshotOfAnyAge() {
    cluster.isolate(third.id);
    restoreInPlaceAfterOneWrite(second, copyToNewVolume(second));

    assertThat(cluster.tryWrite(WAIT_MILLIS)).isFalse();
    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_COPIED);
    first.start();
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void volumeIdsRevealTwoMachinesThatAreRestoredWithTheirStateFiles(boolean thirdReturns) {
    third.kill();
    restoreTwoMachines(DiskVerificationTest::copyToNewVolume);
    if (thirdReturns) {
      third.start();
    }

    assertThat(cluster.tryWrite(WAIT_MILLIS)).isFalse();
    assertThat(List.of(first, second)).allMatch(n -> n.host.getDiskState() == DISK_STATE_COPIED);
  }

  /** This history equals a power loss of all nodes. It is the assumption in docs/guarantees.md. */
  @Test
  void twoMachinesThatAreRestoredInPlaceWithTheirStateFilesServe() {
    int survivingCount = cluster.acknowledged.size();
    restoreTwoMachines(TestNode::copyBlocks);
    cluster.acknowledged.subList(survivingCount, cluster.acknowledged.size()).clear();
    cluster.forgetDigests();

    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void operatorConfirmsVolumesThatWereCopiedWhileTheirNodesWereStopped() {
    cluster.write(5);
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.forEach(node -> node.replaceVolume(copyToNewVolume(node)));
    cluster.nodes.forEach(node -> node.editDirectory(DataDirectory::confirmIntact));
    cluster.nodes.forEach(TestNode::start);
    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();

    first.kill();
    second.losePower();
    second.start();
    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
    cluster.waitForConvergence();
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

  /** The first processes have opened their witness directories. */
  private void restartNodes() {
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.forEach(TestNode::start);
    cluster.write(1);
    cluster.waitForConvergence();
  }

  /** Starts after an idle second, so the next periodic sync of a state file is 0.6 s away. */
  private void writeForHalfASecond() {
    cluster.runFor(2_000);
    for (int count = 0; count < 10; count++) {
      cluster.write(1);
      cluster.runFor(40);
    }
  }

  private static TestNode.Backup copyToNewVolume(TestNode node) {
    return new TestNode.Backup(node.disk.copyToNewVolume(), node.store.copyFlushed());
  }

  private void restoreInPlaceAfterOneWrite(TestNode node, TestNode.Backup image) {
    cluster.write(1);
    restoreInPlace(node, image);
  }

  /** Leaves {@code node} beside the third one. Its state file loses every unsynced sector. */
  private void restoreInPlace(TestNode node, TestNode.Backup image) {
    first.kill();
    second.kill();
    node.stateDisk.losePower(() -> 0);
    node.replaceVolume(image);
    node.start();
    cluster.heal();
  }

  /** Restores the first two nodes with their state files, and leaves the third one down. */
  private void restoreTwoMachines(Function<TestNode, TestNode.Backup> takeSnapshot) {
    List<TestNode> restoredNodes = List.of(first, second);
    List<TestNode.Backup> images = restoredNodes.stream().map(takeSnapshot).toList();
    List<MemoryDisk> stateDisks =
        restoredNodes.stream().map(n -> n.stateDisk.copyBlocks()).toList();
    cluster.write(5);
    cluster.nodes.forEach(TestNode::kill);
    for (TestNode node : restoredNodes) {
      node.replaceVolume(images.get(node.id - 1));
      node.stateDisk = stateDisks.get(node.id - 1);
      node.start();
    }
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
