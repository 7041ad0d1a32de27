package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.archive.ArchiveStore;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An emptied node receives the files of the archive, and keeps them through interruptions. */
class ArchiveRefillTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;
  private static final long MIN_FREE_BYTES = 1L << 30;
  private static final int BYTES_PER_SECOND = 32 << 10;
  private static final int USED_SLOT_COUNT = 16;

  private final TestCluster cluster = TestCluster.createWithGroup(1, 3);
  private final TestNode emptied = cluster.getNode(3);
  private final SnapshotTraffic traffic = new SnapshotTraffic();

  @BeforeEach
  void fillArchive() {
    cluster.restartWithSnapshotLimits(BYTES_PER_SECOND, MIN_FREE_BYTES);
    cluster.messageFilter = traffic::filterBatch;
    // All nodes store the earlier commands alike.
    cluster.write(1);
    cluster.runFor(2_000);
    cluster.archivesCommands = true;
    writeCommands(5_000);
    // The last seals and merges end.
    cluster.runFor(30_000);
  }

  @Test
  void filesAreCopiedAsBlocksWhileTheirRowsChangeExpireAndMerge() {
    long fileBytes = findLeader().archive.getFileBytes();
    emptyNode();
    for (int round = 0; round < 200 && !isRefilled(); round++) {
      writeCommands(100);
      assertThat(findLeader().host.getStatistics().walBytes())
          .isLessThan(cluster.settings.log().maxRetainedBytes());
    }

    assertThat(isRefilled()).isTrue();
    assertThat(emptied.host.getStatistics().installedSnapshotCount()).isEqualTo(1);
    assertThat(traffic.frameBytes).isBetween(fileBytes * 3 / 4, fileBytes);
    verifyArchives();
  }

  @Test
  void refillResumesAfterALongLossOfTheConnection() {
    verifyResumption(
        () -> {
          cluster.isolate(emptied.id);
          cluster.runFor(10_000);
          cluster.heal();
        });
  }

  @Test
  void refillResumesAfterAPowerLossOfTheReceiver() {
    verifyResumption(
        () -> {
          emptied.losePower();
          emptied.start();
        });
  }

  @Test
  void refillResumesAfterARestartOfTheSender() {
    TestNode sender = findLeader();
    verifyResumption(
        () -> {
          sender.kill();
          sender.start();
          cluster.waitUntil(() -> !cluster.listLeaders().isEmpty());
          transferLeadership(sender);
        });
  }

  @Test
  void refillResumesAfterAnotherLeaderHasBegunItsOwn() {
    TestNode sender = findLeader();
    verifyResumption(
        () -> {
          transferLeadership(cluster.getNode(3 - sender.id));
          int copyCount = countCopies();
          cluster.waitUntil(() -> countCopies() > copyCount + 2);
          transferLeadership(sender);
        });
  }

  @Test
  void refillResumesAfterADamagedFrame() {
    verifyResumption(() -> traffic.damagesNextFrame = true);
    assertThat(traffic.damagesNextFrame).isFalse();
  }

  @Test
  void refillResumesOnADiskWithoutRoomForASecondCopy() {
    long fileBytes = findLeader().archive.getFileBytes();
    long sizeBytes = cluster.listLeaders().getFirst().sizeBytes();
    verifyResumption(
        () -> {
          emptied.kill();
          emptied.start();
          emptied.limitFreeBytes(MIN_FREE_BYTES + sizeBytes - fileBytes / 8);
        });
  }

  @Test
  void lowerHalfOfASplitKeepsItsCopies() {
    List<Long> copiedFileIds = beginRefill();
    cluster.requestOnLeader(GROUP_ID, host -> host.splitGroup(GROUP_ID, Slots.COUNT / 2, 2));
    writeCommands(20);

    verifyArchives();
    // Only the upper half can need them again.
    assertThat(traffic.sentFileIds)
        .filteredOn(copiedFileIds::contains)
        .hasSizeLessThanOrEqualTo(2 * copiedFileIds.size());
  }

  @Test
  void copiesOfAnEarlierLeaderMakeRoomForThoseOfTheNext() {
    long sizeBytes = cluster.listLeaders().getFirst().sizeBytes();
    beginRefill();
    emptied.kill();
    transferLeadership(cluster.getNode(3 - findLeader().id));
    emptied.start();
    emptied.limitFreeBytes(MIN_FREE_BYTES + sizeBytes - 50_000);

    verifyArchives();
  }

  @Test
  void copiesOfARefillThatDoesNotResumeAreDeleted() {
    beginRefill();
    cluster.isolate(emptied.id);
    cluster.runFor(6_000 + cluster.settings.snapshots().resumeTimeout().toMillis());

    assertThat(emptied.disk.list(ArchiveStore.DIRECTORY))
        .hasSize(Math.toIntExact(emptied.archive.getFileCount()));
    assertThat(countCopies()).isZero();
  }

  @Test
  void twoSendersShareTheRateLimitOfTheReceiver() {
    cluster.requestOnLeader(GROUP_ID, host -> host.splitGroup(GROUP_ID, Slots.COUNT / 2, 2));
    writeCommands(20);
    cluster.waitForConvergence();
    transferLeadership(cluster.getNode(3 - findLeader().id));
    emptyNode();
    cluster.waitUntil(() -> traffic.frameBytes > 0);
    cluster.runFor(5_000);

    assertThat(cluster.listLeaders().stream().map(ReplicaStatus::leaderNodeId))
        .doesNotHaveDuplicates();
    assertThat(traffic.frameBytes).isBetween(3L * BYTES_PER_SECOND, 6L * BYTES_PER_SECOND);
  }

  private void verifyResumption(Runnable interruption) {
    List<Long> copiedFileIds = beginRefill();
    interruption.run();

    verifyArchives();
    assertThat(traffic.sentFileIds).containsOnlyOnceElementsOf(copiedFileIds);
  }

  /** Returns the IDs of the files that have arrived, which are about half of all. */
  private List<Long> beginRefill() {
    long fileCount = findLeader().archive.getFileCount();
    assertThat(fileCount).isGreaterThan(10);
    emptyNode();
    cluster.waitUntil(() -> countCopies() >= fileCount / 2);
    return List.copyOf(traffic.sentFileIds.subList(0, countCopies()));
  }

  private void verifyArchives() {
    cluster.waitForConvergence();
    cluster.runFor(1_000);
    assertThat(readArchive(emptied)).isNotEmpty().isEqualTo(readArchive(cluster.getNode(2)));
    assertThat(countCopies()).isZero();
  }

  private static List<String> readArchive(TestNode node) {
    List<String> rows = new ArrayList<>();
    HexFormat hex = HexFormat.of();
    for (Table table : ArchiveRows.TABLES) {
      try (KeyValueReader.Cursor cursor = node.archive.openCursor(table, new byte[] {-1})) {
        for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
          rows.add(table + hex.formatHex(cursor.getKey()) + hex.formatHex(cursor.getValue()));
        }
      }
    }
    return rows;
  }

  private void writeCommands(int count) {
    Runnable proposer =
        () ->
            cluster.propose(
                cluster.random.nextInt(USED_SLOT_COUNT) * Slots.COUNT / USED_SLOT_COUNT);
    assertThat(cluster.tryWrite(count, 60_000, proposer)).isTrue();
  }

  /** A leader keeps its group while it sends a snapshot, so that has to time out. */
  private void transferLeadership(TestNode target) {
    cluster.block(3 - target.id, emptied.id);
    cluster.requestOnLeader(
        GROUP_ID, host -> target.host.equals(host) || host.transferLeadership(GROUP_ID, target.id));
    cluster.waitUntil(() -> target.machines.get(GROUP_ID).leadingTerm != 0);
    cluster.heal();
  }

  private TestNode findLeader() {
    return cluster.getNode(cluster.findLeaders(0).getFirst().replica.getLeaderNodeId());
  }

  private int countCopies() {
    return emptied.archive.getCopies().getCount();
  }

  private void emptyNode() {
    emptied.kill();
    emptied.emptyDisk();
    emptied.start();
  }

  private boolean isRefilled() {
    return !emptied.host.listReplicas().isEmpty() && !emptied.hasSuspectReplica();
  }
}
