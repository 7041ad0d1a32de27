package dev.mailrun.server.backup;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.replication.host.DiskVerifier;
import dev.mailrun.replication.proto.SyncMark;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's mark in the backup location, which outlives a restore of all machines. The node
 * replaces the mark after each backup, so a disk that is older than the newest backup contradicts
 * it. A process reads the stored mark before it replaces it. An empty mount point looks like a
 * location without marks, so the reads go on until one finds the mark of an earlier process.
 * Confined to the loop.
 */
final class BackupMarks {
  private static final Logger LOG = LoggerFactory.getLogger(BackupMarks.class);

  private static final Duration READ_RETRY_INTERVAL = Duration.ofSeconds(1);

  private final BackupEnvironment environment;
  private final ClusterMember member;
  private final Supplier<@Nullable DiskVerifier> verifier;
  private boolean hasReadEarlierMark;
  private boolean isBusy;

  /** Whether a backup has ended since the last write began. */
  private boolean isOutdated;

  /** {@code verifier} returns null until the node has joined. */
  BackupMarks(
      BackupEnvironment environment,
      ClusterMember member,
      Supplier<@Nullable DiskVerifier> verifier) {
    this.environment = environment;
    this.member = member;
    this.verifier = verifier;
  }

  void onBackupEnded() {
    isOutdated = true;
    synchronizeMark();
  }

  /**
   * Starts the read and the write that are due. One that fails is repeated after the next backup. A
   * read that finds no mark is also repeated while the disk awaits its verification.
   */
  void synchronizeMark() {
    DiskVerifier disk = verifier.get();
    ClusterMap map = member.getMap();
    NodeInfo self = map == null ? null : new Topology(map).findNode(member.getNodeId());
    if (isBusy || disk == null || map == null || self == null) {
      return;
    }
    // Forks with one name have one cluster ID, and differ only in their tokens.
    String nodeKey = self.getId() + "-" + Long.toHexString(member.getForkToken());
    if (hasReadEarlierMark) {
      writeMarkIfOutdated(disk, map.getClusterId(), nodeKey);
    } else {
      readMark(disk, map.getClusterId(), nodeKey);
    }
  }

  private void readMark(DiskVerifier disk, String clusterId, String nodeKey) {
    isBusy = true;
    disk.expectBackupMark();
    environment.execute(
        () -> environment.repository().readMark(clusterId, nodeKey),
        mark -> {
          disk.onBackupMark(mark);
          hasReadEarlierMark = mark.getIncarnationId() != getOwnMark(disk).getIncarnationId();
          writeMarkIfOutdated(disk, clusterId, nodeKey);
        },
        failure -> {
          disk.onBackupMark(null);
          if (disk.isPending()) {
            environment
                .loop()
                .schedule(READ_RETRY_INTERVAL.toNanos(), () -> readMark(disk, clusterId, nodeKey));
          } else if (failure instanceof DamagedBackupException) {
            writeMarkIfOutdated(disk, clusterId, nodeKey);
          } else {
            endWithFailure("read", failure);
          }
        });
  }

  private SyncMark getOwnMark(DiskVerifier disk) {
    return Objects.requireNonNull(disk.listCurrentMarks().get(member.getNodeId()));
  }

  private void writeMarkIfOutdated(DiskVerifier disk, String clusterId, String nodeKey) {
    isBusy = isOutdated && !disk.hasUnsyncedLoss();
    if (!isBusy) {
      return;
    }
    isOutdated = false;
    SyncMark mark = getOwnMark(disk);
    environment.execute(
        () -> {
          environment.repository().writeMark(clusterId, nodeKey, mark);
          return true;
        },
        _ -> {
          isBusy = false;
          if (isOutdated) {
            synchronizeMark();
          }
        },
        failure -> endWithFailure("write", failure));
  }

  private void endWithFailure(String operation, IOException failure) {
    isBusy = false;
    LOG.warn(
        "Cannot {} the mark in backup-location that would reveal a restored disk: {}",
        operation,
        BackupEnvironment.describeFailure(failure));
  }
}
