package dev.mailrun.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.TestCluster;
import dev.mailrun.replication.TestNode;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.PeerBatch;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.storage.wal.WalRecovery;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that may lack acknowledged entries, while no running peer knows whether they do. */
class StaleDiskTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  private final TestCluster cluster = TestCluster.createWithGroup(2, 3);
  private final TestNode first = cluster.getNode(1);
  private final TestNode second = cluster.getNode(2);
  private final TestNode lagging = cluster.getNode(3);

  private void stopLaggingNode() {
    cluster.runFor(300);
    lagging.kill();
    cluster.runFor(300);
  }

  private void commitAndStopOthers() {
    cluster.write(5);
    first.kill();
    second.kill();
  }

  private void verifyWaitForFirstNode() {
    second.start();
    lagging.start();
    assertThat(cluster.tryWrite(5_000)).isFalse();
    second.kill();
    second.start();
    assertThat(cluster.tryWrite(5_000)).as("progress after another restart").isFalse();

    first.start();
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredVolumeWaitsForTheNodeThatHasTheEntries(boolean offlineSnapshot) {
    stopLaggingNode();
    if (offlineSnapshot) {
      second.kill();
    }
    TestNode.Backup image = second.copyBlocks();
    if (offlineSnapshot) {
      second.start();
    }
    commitAndStopOthers();
    second.restore(image);

    verifyWaitForFirstNode();
  }

  @Test
  void rollbackOnTheSameMountWaitsForTheNodeThatHasTheEntries() {
    second.disk.allowRollbackWhileMounted();
    stopLaggingNode();
    TestNode.Backup image = second.copyBlocks();
    commitAndStopOthers();
    second.rollBackInPlace(image);

    verifyWaitForFirstNode();
  }

  @Test
  void witnessDirectoryVerifiesAFileSystemThatCanRollBack() {
    second.disk.allowRollbackWhileMounted();
    stopLaggingNode();
    commitAndStopOthers();
    second.start();
    lagging.start();

    assertThat(cluster.tryWrite(5_000)).isTrue();
  }

  @Test
  void laterMarkOfTheSameIncarnationRevealsARestoredMemoryImage() {
    // The second node sent this batch between its image and the restore.
    ByteString lastBatch = cluster.lastMessages.get(List.of(second.id, lagging.id));
    PeerBatch.Builder batch = Records.parse(PeerBatch.parser(), lastBatch).toBuilder();
    batch.getSenderBuilder().setPosition(batch.getSender().getPosition() + (1 << 20));
    cluster.transmit(second.id, lagging.id, batch.build().toByteString());
    first.kill();

    assertThat(cluster.tryWrite(5_000)).isFalse();

    first.start();
    cluster.write(1);
    cluster.waitForConvergence();
    first.kill();
    assertThat(cluster.tryWrite(5_000)).isTrue();
  }

  @Test
  void witnessDirectoryRevealsARestoredVolume() {
    stopLaggingNode();
    TestNode.Backup image = second.copyBlocks();
    commitAndStopOthers();
    second.disk = image.disk();
    second.store = image.store();
    second.editDirectory(DataDirectory::confirmIntact);

    verifyWaitForFirstNode();
  }

  @Test
  void witnessDirectoryRevealsAVolumeFromBeforeItWasSet() {
    stopLaggingNode();
    second.kill();
    TestNode.Backup image = second.copyBlocks();
    second.witnessDisk = new MemoryDisk();
    second.start();
    commitAndStopOthers();
    second.disk = image.disk();
    second.store = image.store();
    second.editDirectory(DataDirectory::confirmIntact);

    verifyWaitForFirstNode();
  }

  /** A crash at the start leaves the same state, because the log is written first. */
  @Test
  void witnessDirectoryThatIsOlderThanTheLogIsNoEvidenceOfALoss() {
    stopLaggingNode();
    commitAndStopOthers();
    MemoryDisk outdatedDisk = second.witnessDisk;
    second.witnessDisk = null;
    second.start();
    second.kill();
    second.witnessDisk = outdatedDisk;
    second.start();
    lagging.start();

    assertThat(cluster.tryWrite(3_000)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(MemoryDisk.RestoreTool.class)
  void restoredFilesWaitForTheNodeThatHasTheEntries(MemoryDisk.RestoreTool tool) {
    stopLaggingNode();
    TestNode.Backup files = second.copyFiles();
    commitAndStopOthers();
    second.restore(
        new TestNode.Backup(second.disk.restoreFiles(files.disk(), tool), files.store()));

    verifyWaitForFirstNode();
  }

  /** The power loss takes the unsynced header and lock file, which would reveal the damage. */
  @Test
  void damagedLastBatchAfterAPowerLossWaitsForTheNodeThatHasIt() {
    stopLaggingNode();
    ByteBuffer header = ByteBuffer.allocate(512);
    String name =
        second.disk.list("wal").stream().filter(n -> n.endsWith(".wal")).toList().getLast();
    String segment = "wal/" + name;
    MemoryDisk before = second.disk.copyBlocks();
    commitAndStopOthers();
    second.losePower();
    second.witnessDisk = null;
    for (String path : List.of(segment, "lock")) {
      before.open(path).read(0, header.clear());
      second.disk.open(path).write(0, header.flip());
    }
    second.disk.flipBit(
        segment, 512 + readSyncedPosition(before) - HexFormat.fromHexDigitsToLong(name, 0, 16), 0);

    verifyWaitForFirstNode();
  }

  private static long readSyncedPosition(MemoryDisk disk) {
    return WalRecovery.replay(disk, (_, _) -> {}).getEndPosition();
  }

  @Test
  void killedNodeCountsAtOnceWithoutAWitnessDirectory() {
    stopLaggingNode();
    commitAndStopOthers();
    second.witnessDisk = null;
    second.start();
    lagging.start();

    assertThat(cluster.tryWrite(3_000)).isTrue();
  }

  @Test
  void powerLossOfAllNodesNeedsNoOperator() {
    stopLaggingNode();
    commitAndStopOthers();
    cluster.nodes.forEach(this::rebootWithoutWitnessDirectory);

    assertThat(cluster.tryWrite(3_000)).isTrue();
    cluster.waitForConvergence();
  }

  @Test
  void rebootedNodeCountsWhileAnotherIsDown() {
    first.kill();
    rebootWithoutWitnessDirectory(second);

    assertThat(cluster.tryWrite(5_000)).isTrue();
  }

  @Test
  void quorumOfRestoredVolumesWaitsForTheOperator() {
    stopLaggingNode();
    List<TestNode.Backup> images = List.of(first.copyBlocks(), second.copyBlocks());
    commitAndStopOthers();
    first.restore(images.getFirst());
    second.restore(images.getLast());
    cluster.nodes.forEach(TestNode::start);

    assertThat(cluster.tryWrite(5_000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmedDiskCountsWhileAnotherNodeIsDown(boolean copied) {
    stopLaggingNode();
    commitAndStopOthers();
    lagging.start();
    second.restore(copied ? second.copyFiles() : second.copyBlocks());
    second.start();
    assertThat(cluster.tryWrite(3_000)).isFalse();

    confirmAndRestart(second);
    cluster.write(1);
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @EnumSource(MemoryDisk.RestoreTool.class)
  void restoreDoesNotRenewAConfirmation(MemoryDisk.RestoreTool tool) {
    stopLaggingNode();
    second.kill();
    second.editDirectory(DataDirectory::confirmIntact);
    TestNode.Backup files = second.copyFiles();
    second.start();
    commitAndStopOthers();
    second.restore(
        new TestNode.Backup(second.disk.restoreFiles(files.disk(), tool), files.store()));

    verifyWaitForFirstNode();
  }

  @Test
  void confirmationDoesNotOverrideAPeersEvidence() {
    TestNode.Backup image = second.copyBlocks();
    cluster.block(first.id, lagging.id);
    cluster.write(100);
    commitAndStopOthers();
    cluster.heal();
    second.restore(image);
    second.start();
    cluster.runFor(1_000);
    confirmAndRestart(second);

    assertThat(cluster.tryWrite(5_000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quorumThatLostDataWaitsForARecovery(boolean emptied) {
    stopLaggingNode();
    List<TestNode.Backup> copies = List.of(first.copyFiles(), second.copyFiles());
    int survivingCount = cluster.acknowledged.size();
    commitAndStopOthers();
    for (TestNode node : List.of(first, second)) {
      node.restore(copies.get(node.id - 1));
      if (emptied) {
        node.emptyDisk();
      }
    }
    cluster.nodes.forEach(TestNode::start);
    assertThat(cluster.tryWrite(5_000)).isFalse();
    cluster.nodes.forEach(this::rebootWithoutWitnessDirectory);
    assertThat(cluster.tryWrite(5_000)).as("progress after a reboot").isFalse();

    cluster.acknowledged.subList(survivingCount, cluster.acknowledged.size()).clear();
    cluster.forgetDigests();
    assertThat(lagging.host.forceSingleVoter(GROUP_ID)).isTrue();
    cluster.requestOnLeader(GROUP_ID, host -> host.addLearner(GROUP_ID, first.id));
    cluster.write(1);
    cluster.waitForConvergence();
  }

  @Test
  void forkedCopiesResumeOnceEveryReplicaAnswers() {
    cluster.write(100);
    for (TestNode node : cluster.nodes) {
      node.losePower();
      node.restore(node.copyFiles());
      node.editDirectory(DataDirectory::markAsCopy);
    }
    first.start();
    second.start();
    assertThat(cluster.tryWrite(5_000)).isFalse();

    lagging.start();
    cluster.write(1);
    cluster.waitForConvergence();
  }

  /** The group may have gained other voters since the copy was taken. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfAnOnlyVoterWaitsForTheOperator(boolean confirmed) {
    TestCluster single = new TestCluster(1, 1);
    TestNode node = single.getNode(1);
    single.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1));
    single.write(10);
    node.kill();
    node.restore(node.copyFiles());
    node.start();
    assertThat(single.tryWrite(5_000)).isFalse();

    if (confirmed) {
      confirmAndRestart(node);
    } else {
      assertThat(node.host.forceSingleVoter(GROUP_ID)).isTrue();
    }
    single.write(1);
    single.waitForConvergence();
  }

  /** A peer whose connection attempt gets no answer starts the next one after 2.4 s. */
  @ParameterizedTest
  @ValueSource(ints = {0, 400, 2_400})
  void restoredVolumeOfAFormerOnlyVoterCatchesUp(int reconnectionMillis) {
    TestCluster grown = new TestCluster(1, 3);
    TestNode founder = grown.getNode(1);
    grown.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1));
    grown.write(10);
    TestNode.Backup image = founder.copyBlocks();
    for (int nodeId : List.of(2, 3)) {
      grown.requestOnLeader(GROUP_ID, host -> host.addLearner(GROUP_ID, nodeId));
      grown.requestOnLeader(GROUP_ID, host -> host.promoteLearner(GROUP_ID, nodeId));
    }
    grown.write(10);
    grown.waitForConvergence();
    founder.kill();
    grown.write(10);

    founder.restore(image);
    grown.isolate(founder.id);
    founder.start();
    grown.runFor(reconnectionMillis);
    assertThat(grown.listLeaders()).hasSize(1);
    grown.heal();
    grown.runFor(5_000);

    grown.write(10);
    grown.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedOnlyVoterWaitsForUnknownPeersUnlessItIsVerified(boolean hasWitnessDirectory) {
    TestCluster single = new TestCluster(1, 1);
    TestNode node = single.getNode(1);
    single.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1));
    single.write(10);
    node.losePower();
    node.witnessDisk = hasWitnessDirectory ? node.witnessDisk : null;
    node.start();

    assertThat(single.tryWrite(2_900)).isEqualTo(hasWitnessDirectory);
    assertThat(single.tryWrite(300)).isTrue();
    single.waitForConvergence();
  }

  private void rebootWithoutWitnessDirectory(TestNode node) {
    node.losePower();
    node.witnessDisk = null;
    node.start();
  }

  private static void confirmAndRestart(TestNode node) {
    node.kill();
    node.editDirectory(DataDirectory::confirmIntact);
    node.start();
  }
}
