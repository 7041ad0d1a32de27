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
  void clientOfBothNodesVerifiesThemAfterAPowerLossOfAll() {
    cluster.write(100);
    SyncMark secondMark = getMark(second);
    SyncMark thirdMark = getMark(third);
    cluster.nodes.forEach(TestNode::losePower);
    second.start();
    third.start();
    second.host.getDiskVerifier().onClientMark(secondMark, true);
    third.host.getDiskVerifier().onClientMark(thirdMark, true);

    assertThat(cluster.tryWrite(1_900)).as("progress before the timeout").isFalse();
    assertThat(cluster.tryWrite(1_100)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void clientOfOneNodeVerifiesTwoNodesAfterAPowerLossOfAll(int nodeId) {
    cluster.write(100);
    SyncMark mark = getMark(cluster.getNode(nodeId));
    cluster.nodes.forEach(TestNode::losePower);
    second.start();
    third.start();
    cluster.getNode(nodeId).host.getDiskVerifier().onClientMark(mark, true);

    assertThat(cluster.tryWrite(1_900)).as("progress before the timeout").isFalse();
    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_VERIFYING);
    assertThat(cluster.tryWrite(1_600)).isTrue();
    assertThat(second.host.getDiskState()).isEqualTo(DISK_STATE_OK);
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedQuorumWaitsForTheMissingVoterOrTheOperator(boolean returns) {
    cluster.write(100);
    cluster.nodes.forEach(TestNode::losePower);
    second.start();
    third.start();
    verifyWait();

    if (returns) {
      first.start();
    } else {
      List.of(second, third).forEach(node -> node.host.confirmRemount());
    }
    assertThat(cluster.tryWrite(returns ? 4_000 : 1_500)).isTrue();
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stateFileVerifiesADiskBesideARestartedPeer(boolean hasLongerLog) {
    cluster.isolate(hasLongerLog ? third.id : second.id);
    cluster.write(5);
    cluster.nodes.forEach(TestNode::kill);
    cluster.heal();
    second.losePower();
    second.start();
    third.start();

    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
    cluster.waitForConvergence();
  }

  /** Node 4 is no voter of the first group, and node 1 stays down. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientOfAnotherGroupVerifiesARebootedQuorum(boolean hasClient) {
    TestCluster large = new TestCluster(1, 4);
    large.nodes.forEach(node -> node.witnessDisk = null);
    large.bootstrap(GROUP_ID, new SlotRange(0, 1), List.of(1, 2, 3));
    large.bootstrap(GROUP_ID + 1, new SlotRange(1, SlotRange.ALL.endSlot()), List.of(2, 3, 4));
    large.writeToSlot(0, 5);
    large.writeToSlot(1, 5);
    large.runFor(500);
    SyncMark mark = getMark(large.getNode(4));
    large.nodes.forEach(TestNode::losePower);
    large.nodes.subList(1, 4).forEach(TestNode::start);
    large.getNode(4).host.getDiskVerifier().onClientMark(mark, hasClient);

    assertThat(large.tryWrite(1, 5_000, () -> large.propose(0))).isEqualTo(hasClient);
  }

  @Test
  void unconfirmedDisksWaitOneMoreTimeoutForASilentBackupLocation() {
    cluster.nodes.forEach(TestNode::losePower);
    cluster.nodes.forEach(TestNode::start);
    cluster.nodes.forEach(node -> node.host.getDiskVerifier().expectBackupMark());

    assertThat(cluster.tryWrite(3_900)).isFalse();
    assertThat(cluster.tryWrite(1_100)).isTrue();
  }

  /**
   * Only its state file reveals the rollback of the second node, and that is synced each second.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationOfRemountsChangesNoCopiedLostOrVerifyingDisk(boolean keepsUnsyncedState) {
    TestNode.Backup image = second.copyBlocks();
    cluster.write(5);
    if (keepsUnsyncedState) {
      second.kill();
    } else {
      cluster.runFor(1_200);
      second.kill();
      second.stateDisk.losePower(() -> 0);
    }
    first.losePower();
    third.losePower();
    first.replaceVolume(first.copyFiles());
    second.replaceVolume(image);
    cluster.nodes.forEach(TestNode::start);
    cluster.nodes.forEach(node -> node.host.confirmRemount());

    assertThat(cluster.nodes)
        .map(node -> node.host.getDiskState())
        .containsExactly(DISK_STATE_COPIED, DISK_STATE_LOST, DISK_STATE_VERIFYING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movedVolumesOfAMajorityWaitForTheOperatorAlsoAfterAnotherStart(boolean reboots) {
    cluster.nodes.forEach(DiskVerificationTest::moveVolume);
    cluster.nodes.forEach(TestNode::start);
    verifyWait();
    cluster.nodes.forEach(reboots ? TestNode::losePower : TestNode::kill);
    cluster.nodes.forEach(TestNode::start);
    verifyWait();

    cluster.nodes.forEach(node -> node.host.confirmRemount());
    assertThat(cluster.tryWrite(1_500)).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void powerLossOfAllNodesNeedsNoOperatorIfTheStateFilesAreOnTheDataDisks() {
    cluster.write(5);
    cluster.nodes.forEach(TestNode::losePower);
    cluster.nodes.forEach(node -> node.isStateOnOtherDevice = false);
    cluster.nodes.forEach(TestNode::start);

    assertThat(cluster.tryWrite(SERVICE_MILLIS)).isTrue();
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
    second.losePower();
    second.isStateOnOtherDevice = false;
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

    cluster.settings = cluster.settings.withDiskVerification(DiskVerification.NEVER);
    second.losePower();
    // Delivers the answers that left before the power loss. The other commands stay in flight.
    cluster.runFor(5);
    second.start();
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
  @CsvSource({
    "1, false, 0", "2, false, 0", "1, true, 0", "2, true, 0",
    "1, false, 500", "2, false, 500", "1, true, 500", "2, true, 500"
  })
  void stateFileRevealsASnapshotOfAnyAgeWhileAVoterReceivesNoMarks(
      int nodeId, boolean sends, int silenceMillis) {
    restartNodes();
    writeForHalfASecond();
    cluster.nodes.forEach(node -> node.stateFileDelayMicros = 100_000);
    if (sends) {
      cluster.block(first.id, third.id);
      cluster.block(second.id, third.id);
    } else {
      cluster.isolate(third.id);
    }
    cluster.runFor(silenceMillis);
    TestNode restoredNode = cluster.getNode(nodeId);
    restoreInPlaceAfterOneWrite(restoredNode, restoredNode.copyBlocks());

    assertThat(cluster.tryWrite(WAIT_MILLIS)).isFalse();
    assertThat(restoredNode.host.getDiskState()).isEqualTo(DISK_STATE_LOST);
    cluster.getNode(3 - nodeId).start();
    cluster.waitForConvergence();
  }

  @Test
  void commitWaitsForAllVotersOrForTheStateFilesOfAQuorum() {
    restartNodes();
    cluster.nodes.forEach(node -> node.stateFileDelayMicros = 600_000);
    assertThat(cluster.tryWrite(5, 50, () -> cluster.propose(0))).isTrue();
    cluster.runFor(2_000);

    cluster.isolate(findFollower().id);
    assertThat(cluster.tryWrite(250)).as("a commit before any state file is synced").isFalse();
    assertThat(cluster.tryWrite(400)).isTrue();
  }

  /** The rollback removes an entry that was committed because every voter had logged it. */
  @ParameterizedTest
  @CsvSource({"1, 2", "1, 3", "2, 1", "2, 3"})
  void entryOnAllVotersSurvivesAnUnnoticedRollback(int restoredId, int deadId) {
    restartNodes();
    TestNode restoredNode = cluster.getNode(restoredId);
    cluster.nodes.forEach(node -> node.stateFileDelayMicros = 600_000);
    TestNode.Backup image = restoredNode.copyBlocks();
    cluster.write(1);
    cluster.nodes.forEach(TestNode::kill);
    restoredNode.stateDisk.losePower(() -> 0);
    restoredNode.replaceVolume(image);
    cluster.nodes.forEach(node -> node.stateFileDelayMicros = 1_000);
    cluster.nodes.stream().filter(node -> node.id != deadId).forEach(TestNode::start);
    cluster.runFor(WAIT_MILLIS);
    cluster.getNode(deadId).start();

    cluster.write(1);
    cluster.waitForConvergence();
  }

  @Test
  void stateFileRevealsAnOnlyVoterThatLacksItsLastCommit() {
    TestCluster single = new TestCluster(1, 1);
    TestNode node = single.getNode(1);
    node.kill();
    node.witnessDisk = null;
    node.stateFileDelayMicros = 100_000;
    node.start();
    single.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1));
    single.write(10);
    single.runFor(1_500);
    single.write(1);
    single.runFor(300);
    TestNode.Backup image = node.copyBlocks();
    single.write(1);
    node.kill();
    node.stateDisk.losePower(() -> 0);
    node.replaceVolume(image);
    node.start();

    assertThat(node.host.getDiskState()).isEqualTo(DISK_STATE_LOST);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void stalledStateFileOfOneNodeStopsNoCommit(int nodeId) {
    restartNodes();
    cluster.getNode(nodeId).stateFileDelayMicros = Integer.MAX_VALUE;

    assertThat(cluster.tryWrite(3_000, 20_000, () -> cluster.propose(0))).isTrue();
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

  @Test
  void twoMachinesThatAreRestoredInPlaceWithTheirStateFilesWaitForTheThird() {
    restoreTwoMachines(TestNode::copyBlocks);
    verifyWait();

    third.start();
    assertThat(cluster.tryWrite(WAIT_MILLIS)).isFalse();
    assertThat(List.of(first, second)).allMatch(n -> n.host.getDiskState() == DISK_STATE_LOST);
  }

  /**
   * These histories equal a power loss of all nodes, and a reboot beside a dead node. They are the
   * assumption in docs/guarantees.md.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void machinesThatAreRestoredInPlaceServeBesideAThirdVoterThatWasDown(boolean firstReturns) {
    third.kill();
    int survivingCount = cluster.acknowledged.size();
    restoreTwoMachines(TestNode::copyBlocks);
    cluster.acknowledged.subList(survivingCount, cluster.acknowledged.size()).clear();
    cluster.forgetDigests();
    if (!firstReturns) {
      first.kill();
    }
    third.start();

    assertThat(cluster.tryWrite(WAIT_MILLIS)).isTrue();
    cluster.waitForConvergence();
  }

  /** The first machine has then kept running, but has seen only the restored second one. */
  @Test
  void restoredMachinesDoNotConfirmEachOtherAtAFurtherReboot() {
    restoreTwoMachines(TestNode::copyBlocks);
    cluster.runFor(3_000);
    second.losePower();
    second.start();

    verifyWait();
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
    SyncMark mark = getMark(second);
    cluster.nodes.forEach(TestNode::losePower);
    second.start();
    third.start();
    second.host.getDiskVerifier().onClientMark(mark, true);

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

  private TestNode findFollower() {
    return cluster.listLeaders().getFirst().leaderNodeId() == third.id ? second : third;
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
    cluster.runFor(300); // The third node stores the marks of the others, if it is up.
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
