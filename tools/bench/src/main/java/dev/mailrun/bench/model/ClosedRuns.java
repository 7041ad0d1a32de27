package dev.mailrun.bench.model;

import dev.mailrun.engine.PartitionEngine;
import java.util.List;

/**
 * The preloaded closed runs, numbered in the order of their closing times.
 *
 * <p>Two cohorts have the workload's own runs, and closed at the rate at which its runs do. One
 * loses its runs during the expiry window, and the other its histories. The two cohorts between
 * them and the present have small runs by default, which stay unchanged until the window has ended.
 *
 * @param cohorts in the order of their runs, and empty for a cluster that is not aged
 */
public record ClosedRuns(List<Cohort> cohorts) {
  public static final long RUN_RETENTION_MILLIS =
      PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
  public static final long HISTORY_RETENTION_MILLIS =
      PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();

  /** The time from the start of each run to its end. */
  public static final long LIFETIME_MILLIS = 1_000;

  public static final ClosedRuns NONE = new ClosedRuns(List.of());

  /**
   * Runs whose closing times are evenly spread.
   *
   * @param fullSize whether the runs are those of the workload, and not small ones
   * @param withHistory whether they were stored with their histories
   * @param endClosedAt the exclusive end of the closing times
   */
  public record Cohort(
      int firstIndex,
      int runCount,
      boolean fullSize,
      boolean withHistory,
      long firstClosedAt,
      long endClosedAt) {
    public long computeClosedAt(int runIndex) {
      return firstClosedAt + (endClosedAt - firstClosedAt) * (runIndex - firstIndex) / runCount;
    }

    /** Returns the first index from which all runs closed at or after {@code time}. */
    public int findFirstIndex(long time) {
      long offsetMillis = Math.clamp(time, firstClosedAt, endClosedAt) - firstClosedAt;
      return firstIndex + (int) Math.ceilDiv(offsetMillis * runCount, endClosedAt - firstClosedAt);
    }

    public int computeEndIndex() {
      return firstIndex + runCount;
    }

    /** Returns the time from a run's end to its next purge. */
    public long computePurgeDelayMillis() {
      return withHistory ? HISTORY_RETENTION_MILLIS : RUN_RETENTION_MILLIS;
    }
  }

  /**
   * Plans {@code runCount} runs that closed before {@code now}.
   *
   * @param windowStart when retention begins to remove runs, which is not before {@code now}
   * @param closingsPerSecond the rate at which it removes runs, and histories
   */
  public static ClosedRuns plan(
      int runCount,
      long now,
      long windowStart,
      long windowMillis,
      double closingsPerSecond,
      boolean areAllFullSize) {
    long dueCount = Math.max(1, Math.round(closingsPerSecond * (double) windowMillis / 1e3));
    long smallCount = runCount - 2 * dueCount;
    if (smallCount < 2) {
      throw new IllegalArgumentException(
          "--closed-runs must be at least %d, because %d runs and as many histories expire"
              .formatted(2 * dueCount + 2, dueCount));
    }
    int historyCount =
        (int) Math.ceilDiv(smallCount * HISTORY_RETENTION_MILLIS, RUN_RETENTION_MILLIS);
    long oldestRun = windowStart - RUN_RETENTION_MILLIS;
    long oldestHistory = windowStart - HISTORY_RETENTION_MILLIS;
    var expiring = new Cohort(0, (int) dueCount, true, false, oldestRun, oldestRun + windowMillis);
    var old =
        new Cohort(
            expiring.computeEndIndex(),
            (int) smallCount - historyCount,
            areAllFullSize,
            false,
            expiring.endClosedAt,
            now - HISTORY_RETENTION_MILLIS);
    var losingHistory =
        new Cohort(
            old.computeEndIndex(),
            (int) dueCount,
            true,
            true,
            oldestHistory,
            oldestHistory + windowMillis);
    var recent =
        new Cohort(
            losingHistory.computeEndIndex(),
            historyCount,
            areAllFullSize,
            true,
            losingHistory.endClosedAt,
            now);
    return new ClosedRuns(List.of(expiring, old, losingHistory, recent));
  }

  public int countRuns() {
    return cohorts.isEmpty() ? 0 : cohorts.getLast().computeEndIndex();
  }

  public Cohort findCohort(int runIndex) {
    for (Cohort cohort : cohorts) {
      if (runIndex < cohort.computeEndIndex()) {
        return cohort;
      }
    }
    throw new IndexOutOfBoundsException("runIndex " + runIndex + " of " + countRuns() + " runs");
  }

  /** Returns when retention begins to remove runs, or 0 if there are none. */
  public long computeWindowStart() {
    return cohorts.isEmpty() ? 0 : cohorts.getFirst().firstClosedAt + RUN_RETENTION_MILLIS;
  }
}
