package dev.mailrun.server.backup;

import java.time.Duration;

/**
 * How a node takes part in continuous backups.
 *
 * @param interval the time between the starts of two backups
 * @param retention how long a backup can be restored. The newest one is kept for ever
 * @param bytesPerSecond the most that a node reads from its store
 */
public record BackupSettings(
    Duration interval, Duration retention, long bytesPerSecond, Limits limits) {
  public static final BackupSettings DEFAULT =
      new BackupSettings(Duration.ofMinutes(1), Duration.ofDays(2), 120L << 20, Limits.DEFAULT);

  /**
   * Not settings: only tests and the simulator lower them, so that a few runs reach each limit.
   *
   * @param chunkBytes the rows in one object, before compression
   * @param baseBytes the estimated size of the slots that are copied in full at a time
   * @param changedKeyCount the changed keys that are in memory at a time
   * @param chainLength the backups after which a slot is copied in full again
   */
  public record Limits(int chunkBytes, long baseBytes, int changedKeyCount, int chainLength) {
    public static final Limits DEFAULT = new Limits(2 << 20, 64 << 20, 200_000, 1_440);
  }

  /** Returns how long a backup starts full copies, which delay its publication. */
  Duration getBasePeriod() {
    return interval.dividedBy(3);
  }
}
