package dev.mailrun.engine.store;

/**
 * The ordered key spaces of the store. Keys compare as unsigned bytes. Every key outside {@link
 * #REPLICAS} starts with its slot as two big-endian bytes, so a partition is one range per table.
 */
public enum Table {
  /** One record per run; point reads only. */
  RUNS(1),
  /** Events, reference IDs and history entries that do not fit the run record. */
  OVERFLOW(2),
  /** Payloads that do not fit the run record; point reads only. */
  PAYLOADS(3),
  /** Open waits by deadline. */
  TIMERS(4),
  /** Runs that need a worker, by workflow. */
  RUNNABLE(5),
  /** Parked runs by workflow and time of the next attempt. */
  PARKED(6),
  /** Runs with undelivered messages for other runs. */
  OUTBOX(7),
  /** Closed runs by time of their next purge. */
  RETENTION(8),
  /** Runs by status, workflow and start time. */
  LISTING(9),
  DEAD_LETTERS(10),
  /** What remains of an archived run after its history. See {@link ArchiveRows}. */
  ARCHIVED_RUNS(12),
  /** The rest of an archived run, under the same key. */
  ARCHIVED_HISTORIES(13),
  /** The LISTING keys of the archived runs that completed. */
  ARCHIVED_COMPLETIONS(14),
  /**
   * Those of the failed and cancelled ones, which a listing so finds without reading the others.
   */
  ARCHIVED_FAILURES(15),
  /** The change feed, by the first slot of the recording partition. It expires with histories. */
  ARCHIVED_CHANGES(23),
  /** The LABELS keys of archived runs. */
  ARCHIVED_LABELS(27),
  /** Has no rows. Each put is an {@link ArchiveExpiry}. */
  ARCHIVE_EXPIRY(28),
  /** Has no rows. Each put is an {@link ErasureMark}. */
  ERASURES(26),
  /** The keys that each checkpoint changed, for backups. Each replica trims its own rows. */
  BACKUP_CHANGES(29),
  /** The applied position and configuration of each local replica. It is never in a snapshot. */
  REPLICAS(11),
  /** Keys by the time of their next delivery or expiry. */
  KEYS(20),
  /** Runs that have requested a permit, by limit and workflow. */
  LIMITED(24),
  /** Runs by label, and then as in {@link #LISTING}. */
  LABELS(22);

  private final int formatId;

  Table(int formatId) {
    this.formatId = formatId;
  }

  /** Returns the number that identifies the table on disk and in snapshots. */
  public int getFormatId() {
    return formatId;
  }
}
