package dev.mailrun.replication.recovery;

import static dev.mailrun.protocol.DiskState.DISK_STATE_LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.TestCluster;
import dev.mailrun.replication.TestNode;
import dev.mailrun.replication.log.RecordBatch;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.LogRecord;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.FailedReadException;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.storage.wal.WalRecovery;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tells another branch of a node's history from a rollback. The state files are the only evidence.
 */
class StateFileEvidenceTest {
  private final TestCluster cluster = new TestCluster(1, 1);
  private final TestNode node = cluster.getNode(1);

  @BeforeEach
  void formCluster() {
    node.witnessDisk = null;
    cluster.bootstrap(TestCluster.FIRST_GROUP_ID, SlotRange.ALL, List.of(1));
    cluster.write(10);
    node.kill();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatRanAtAnotherPathDoesNotContradictTheRebootedOriginal(boolean hasOwnFile) {
    if (!hasOwnFile) {
      node.stateDisk = new MemoryDisk();
      rewriteNodeRecordAsEarlierRelease();
    }
    TestNode.Backup original = getVolume();
    restoreFiles(node.copyFiles(), "copy");
    runProcesses(3);

    mountVolume(original, "data");
    verifyService();
  }

  @Test
  void forksOfOneSnapshotAtTwoPathsDoNotContradictEachOther() {
    TestNode.Backup image = node.copyBlocks();
    node.dataDirectoryName = "first";
    node.editDirectory(DataDirectory::markAsCopy);
    runProcesses(1);
    TestNode.Backup firstFork = getVolume();
    mountVolume(image, "second");
    node.editDirectory(DataDirectory::markAsCopy);
    runProcesses(3);

    mountVolume(firstFork, "first");
    verifyService();
  }

  @Test
  void outdatedCloneAtAnotherPathIsLostAndDoesNotContradictTheOriginal() {
    TestNode.Backup image = node.copyBlocks();
    runProcesses(1);
    TestNode.Backup original = getVolume();
    mountVolume(image, "clone");
    verifyLoss();
    node.kill();

    mountVolume(original, "data");
    verifyService();
  }

  @Test
  void cloneDoesNotContradictAnOriginalThatHasRunSince() {
    TestNode.Backup original = getVolume();
    mountVolume(original, "clone");
    runProcesses(3);
    node.replaceVolume(original);
    node.dataDirectoryName = "data";
    runProcesses(1);

    mountVolume(getVolume(), "data");
    verifyService();
  }

  @ParameterizedTest
  @CsvSource({"false, data", "false, third", "true, data", "true, moved", "true, third"})
  void snapshotOfAMovedDirectoryIsLostAtAnyPath(boolean movesByCopy, String restorePath) {
    if (movesByCopy) {
      restoreFiles(node.copyFiles(), "moved");
    } else {
      mountVolume(getVolume(), "moved");
    }
    runProcesses(1);
    TestNode.Backup image = node.copyBlocks();
    runProcesses(2);

    mountVolume(image, restorePath);
    verifyLoss();
  }

  @Test
  void snapshotFromBeforeAVolumeMovedIsLostAtItsOldPath() {
    TestNode.Backup image = node.copyBlocks();
    mountVolume(getVolume(), "moved");
    runProcesses(1);

    mountVolume(image, "data");
    verifyLoss();
  }

  @ParameterizedTest
  @CsvSource({"0, 1, false", "0, 1, true", "0, 4, false", "4, 1, true"})
  void secondUpgradeAfterARollbackServes(int restartCount, int upgradedCount, boolean reboots) {
    node.stateDisk = new MemoryDisk();
    runEarlierRelease(1);
    TestNode.Backup copy = node.copyFiles();
    runEarlierRelease(restartCount);
    runProcesses(upgradedCount);
    restoreFiles(copy, "data");
    runEarlierRelease(1);
    if (reboots) {
      mountVolume(getVolume(), "data");
    }

    verifyService();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "3, false", "3, true"})
  void restoreOfAStateFromBeforeTheUpgradeIsLost(int restartCount, boolean restoresFiles) {
    node.stateDisk = new MemoryDisk();
    runEarlierRelease(1);
    TestNode.Backup backup = restoresFiles ? node.copyFiles() : node.copyBlocks();
    runEarlierRelease(restartCount);
    runProcesses(2);
    if (restoresFiles) {
      restoreFiles(backup, "data");
    } else {
      mountVolume(backup, "data");
    }

    verifyLoss();
  }

  @Test
  void restoredVolumeThatAnEarlierReleaseStartedWithoutCountingIsLost() {
    TestNode.Backup image = node.copyBlocks();
    runProcesses(1);
    MemoryDisk stateDisk = node.stateDisk;
    node.restore(image);
    node.start();
    node.kill();
    rewriteNodeRecordAsEarlierRelease();
    node.stateDisk = stateDisk;

    verifyLoss();
  }

  @Test
  void unreadableStateFileEndsTheStart() {
    node.stateDisk.list("").forEach(name -> node.stateDisk.failReads(name, 0));

    assertThatThrownBy(node::start).isInstanceOf(FailedReadException.class);
  }

  private TestNode.Backup getVolume() {
    return new TestNode.Backup(node.disk, node.store);
  }

  private void mountVolume(TestNode.Backup volume, String path) {
    node.replaceVolume(
        new TestNode.Backup(volume.disk().copyBlocks(), volume.store().copyFlushed()));
    node.dataDirectoryName = path;
  }

  private void restoreFiles(TestNode.Backup files, String path) {
    node.replaceVolume(files);
    node.dataDirectoryName = path;
    node.editDirectory(DataDirectory::confirmIntact);
  }

  private void runProcesses(int processCount) {
    for (int count = 0; count < processCount; count++) {
      verifyService();
      node.kill();
    }
  }

  /** 0.3.0 writes no state file. */
  private void runEarlierRelease(int processCount) {
    MemoryDisk stateDisk = node.stateDisk;
    node.stateDisk = new MemoryDisk();
    runProcesses(processCount);
    node.stateDisk = stateDisk;
    rewriteNodeRecordAsEarlierRelease();
  }

  private void rewriteNodeRecordAsEarlierRelease() {
    List<LogRecord> records = new ArrayList<>();
    WalRecovery replay =
        WalRecovery.replay(
            node.disk, (_, data) -> records.add(Records.parse(LogRecord.parser(), data)));
    LogRecord.Builder record =
        records.stream().filter(LogRecord::hasNode).toList().getLast().toBuilder();
    record.getNodeBuilder().clearRecentPosition().clearPendingVerification().clearRolledBack();
    var wal =
        replay.openLog(cluster.settings.log().files(), Runnable::run, new SplittableRandom(1));
    var batch = new RecordBatch(wal.getEndPosition());
    batch.add(record.build());
    batch.appendTo(wal);
    node.disk.killProcess();
  }

  private void verifyService() {
    cluster.forgetDigests();
    node.start();
    assertThat(cluster.tryWrite(5_000)).as("progress at %s", node.dataDirectoryName).isTrue();
  }

  private void verifyLoss() {
    cluster.forgetDigests();
    node.start();
    assertThat(cluster.tryWrite(10_000)).isFalse();
    assertThat(node.host.getDiskState()).isEqualTo(DISK_STATE_LOST);
  }
}
