package dev.mailrun.replication;

import dev.mailrun.raft.RaftSettings;
import dev.mailrun.storage.wal.WalSettings;
import java.time.Duration;

/**
 * Timeouts and limits of a {@code ReplicaHost}. They may differ between nodes and restarts.
 *
 * @param tickInterval the heartbeat interval, and the unit of the timeouts in {@code raft}
 */
public record ReplicationSettings(
    Duration tickInterval,
    RaftSettings raft,
    Log log,
    Apply apply,
    Snapshots snapshots,
    DiskVerification diskVerification) {

  public static final ReplicationSettings DEFAULT =
      new ReplicationSettings(
          Duration.ofMillis(100),
          RaftSettings.DEFAULT,
          new Log(WalSettings.DEFAULT, 64 << 20, 256 << 20, 1 << 30, 1152 << 20, 4 << 20),
          new Apply(8 << 20, 1 << 20, Duration.ofMillis(400), 4 << 20),
          new Snapshots(1 << 20, 100 << 20, 512 << 20, Duration.ofMinutes(15)),
          DiskVerification.DEFAULT);

  /** Sizes so small that a few kilobytes of commands cause truncation and snapshots, for tests. */
  public static final ReplicationSettings TINY =
      new ReplicationSettings(
          DEFAULT.tickInterval,
          new RaftSettings(8, 13, 4 << 10, 32 << 10),
          new Log(new WalSettings(16 << 10, 2), 16 << 10, 32 << 10, 256 << 10, 1 << 20, 2 << 10),
          new Apply(64 << 10, 8 << 10, Duration.ofMillis(250), 16 << 10),
          new Snapshots(4 << 10, 1 << 20, 0, Duration.ofSeconds(15)),
          DiskVerification.DEFAULT);

  public ReplicationSettings withDiskVerification(DiskVerification newVerification) {
    return new ReplicationSettings(tickInterval, raft, log, apply, snapshots, newVerification);
  }

  /**
   * The verification of a remounted disk.
   *
   * @param timeout how long the holders of later marks have to connect
   * @param acceptsConfirmations whether a state file or another process can verify the disk
   */
  public record DiskVerification(Duration timeout, boolean acceptsConfirmations) {
    public static final DiskVerification DEFAULT =
        new DiskVerification(Duration.ofSeconds(2), true);

    /** Only a leader, all voters, a witness directory or the operator verify the disk. */
    public static final DiskVerification NEVER = new DiskVerification(DEFAULT.timeout, false);
  }

  /**
   * The shared write-ahead log.
   *
   * @param flushIntervalBytes the growth after which the store is flushed, which bounds what a
   *     restart applies again
   * @param retainedBytes what truncation keeps for followers that lag
   * @param maxRetainedBytes what truncation keeps for a follower that is catching up or is down
   * @param spareDiskBytes the free space below which nothing more is kept for one that is down
   * @param cachedBytes the applied entries that each leader keeps in memory for its followers
   */
  public record Log(
      WalSettings files,
      long flushIntervalBytes,
      long retainedBytes,
      long maxRetainedBytes,
      long spareDiskBytes,
      long cachedBytes) {}

  /**
   * The application of entries. Sizes are per group.
   *
   * @param maxBacklogBytes the unapplied entries at which a replica takes no more
   * @param announceBytes how far {@link StateMachine#onAppend} runs ahead of the applied index
   * @param checkpointBytes the dirty bytes that start a checkpoint before its interval has passed
   */
  public record Apply(
      long maxBacklogBytes,
      long announceBytes,
      Duration checkpointInterval,
      long checkpointBytes) {}

  /**
   * Snapshot transfers.
   *
   * @param bytesPerSecond the limit for all transfers that a node sends, and for all that it
   *     receives
   * @param minFreeBytes the disk space that must remain after an installation
   * @param resumeTimeout how long a node that installs nothing keeps the archive files of
   *     interrupted transfers
   */
  public record Snapshots(
      int chunkBytes, long bytesPerSecond, long minFreeBytes, Duration resumeTimeout) {}
}
