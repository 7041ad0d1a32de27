package dev.mailrun.engine.archive;

import dev.mailrun.engine.context.ArchiveHorizons;
import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.ArchiveOrBuilder;
import dev.mailrun.engine.format.ArchiveState;
import dev.mailrun.engine.format.ArchiveTimes;
import dev.mailrun.engine.format.ArchiveTimesOrBuilder;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RunRecordOrBuilder;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.ArchiveExpiry;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.SlotRange;

/**
 * Decides which archived rows of a partition have expired. Each log entry moves the horizons to its
 * log time less the retention, so a run expires without a command.
 */
public final class ArchiveLedger {
  /**
   * A stamp is an upper bound of its sender's time, so a child that ends at once may have one after
   * its end. Its retention then counts from the stamp.
   */
  private static final long MAX_STAMP_LEAD_MILLIS = 1_000;

  private final SlotRange slots;
  private final ArchiveState.Builder state;
  private ArchiveHorizons horizons;
  private ArchiveHorizons drainedHorizons;

  public ArchiveLedger(SlotRange slots, PartitionMetadata stored) {
    this.slots = slots;
    state = stored.getArchive().toBuilder();
    horizons = createHorizons();
    drainedHorizons = horizons;
  }

  /**
   * Returns the time of rows whose retention begins at {@code logTime}. It does not exceed that of
   * rows that are written later, as {@link ArchiveRows} requires, even if a restored run has closed
   * in the future.
   */
  public static long computeRowTime(long logTime, PartitionClock clock) {
    return clock.getRetentionStartTime(Math.clamp(logTime, 1, Math.max(1, clock.getLogTime())));
  }

  public static long computeRunTime(RunRecordOrBuilder record, PartitionClock clock) {
    return computeRowTime(getRetentionStart(record), clock);
  }

  /** Returns the log time from which an archived run's retention counts, apart from rewinds. */
  public static long getRetentionStart(RunRecordOrBuilder record) {
    long start = Math.max(record.getClosedAt(), record.getResentAt());
    long stamp = record.getHighestAnsweredStamp();
    return stamp > start && stamp - start <= MAX_STAMP_LEAD_MILLIS ? stamp : start;
  }

  public ArchiveHorizons getHorizons() {
    return horizons;
  }

  public void recordRun(Run archived) {
    ArchiveOrBuilder archive = archived.record.getArchiveOrBuilder();
    addTime(state.getRunsBuilder(), archive.getRunTime());
    if (archive.getHistoryTime() != 0) {
      recordHistory(archive.getHistoryTime());
    }
    long lastTime = Math.max(archived.record.getStartedAt(), archived.record.getClosedAt());
    state.setMaxTimeExcessMs(Math.max(state.getMaxTimeExcessMs(), lastTime - archive.getRunTime()));
    horizons = createHorizons();
    state.setHighestStamp(
        Math.max(state.getHighestStamp(), archived.record.getHighestAnsweredStamp()));
  }

  /** Makes the horizon of histories reach {@code time} eventually. */
  public void recordHistory(long time) {
    addTime(state.getHistoriesBuilder(), time);
  }

  /** Expires what has passed its retention at the entry of {@code clock}. */
  public void advanceHorizons(
      PartitionClock clock, PartitionPolicy policy, DeliveryRules deliveries) {
    if (!state.hasRuns() && !state.hasHistories()) {
      return;
    }
    advanceHorizon(state.getRunsBuilder(), clock, policy.getRunRetentionMs());
    advanceHorizon(state.getHistoriesBuilder(), clock, getHistoryRetentionMillis(policy));
    horizons = createHorizons();
    // No run is archived with a stamp above its time.
    deliveries.onRunsExpired(Math.min(horizons.runTime(), state.getHighestStamp()));
  }

  /**
   * Returns the log time at which an entry expires something, or {@link Long#MAX_VALUE}.
   *
   * @param minIntervalMillis the least time since the last entry, unless the last row expires
   */
  public long getNextExpiryTime(LogContext context, long minIntervalMillis) {
    PartitionPolicy policy = context.policy();
    return Math.min(
        getNextExpiryTime(
            state.getRunsOrBuilder(), context, policy.getRunRetentionMs(), minIntervalMillis),
        getNextExpiryTime(
            state.getHistoriesOrBuilder(),
            context,
            getHistoryRetentionMillis(policy),
            minIntervalMillis));
  }

  /** Adds the expiry since the last call. It must follow the rows of {@code batch}. */
  public void drainWrites(WriteBatch batch) {
    if (horizons.runTime() > drainedHorizons.runTime()
        || horizons.historyTime() > drainedHorizons.historyTime()) {
      new ArchiveExpiry(slots, horizons.runTime(), horizons.historyTime()).addTo(batch);
      drainedHorizons = horizons;
    }
  }

  public void writeTo(PartitionMetadata.Builder metadata) {
    if (state.hasRuns() || state.hasHistories()) {
      metadata.setArchive(state);
    }
  }

  private ArchiveHorizons createHorizons() {
    return new ArchiveHorizons(
        state.getRunsOrBuilder().getHorizon(),
        state.getHistoriesOrBuilder().getHorizon(),
        state.getMaxTimeExcessMs());
  }

  public static long getHistoryRetentionMillis(PartitionPolicy policy) {
    return Math.min(policy.getHistoryRetentionMs(), policy.getRunRetentionMs());
  }

  private static boolean hasRows(ArchiveTimesOrBuilder times) {
    return times.getLastTime() > times.getHorizon();
  }

  private static void addTime(ArchiveTimes.Builder times, long time) {
    times
        .setFirstTime(hasRows(times) ? Math.min(times.getFirstTime(), time) : time)
        .setLastTime(Math.max(times.getLastTime(), time));
  }

  private static void advanceHorizon(
      ArchiveTimes.Builder times, PartitionClock clock, long retentionMillis) {
    long horizon = clock.getLogTime() - retentionMillis;
    if (hasRows(times) && horizon >= clock.getRetentionStartTime(times.getFirstTime())) {
      times.setHorizon(Math.min(horizon, times.getLastTime()));
      times.setFirstTime(times.getHorizon() + 1);
    }
  }

  private static long getNextExpiryTime(
      ArchiveTimesOrBuilder times,
      LogContext context,
      long retentionMillis,
      long minIntervalMillis) {
    if (!hasRows(times)) {
      return Long.MAX_VALUE;
    }
    return Math.clamp(
        context.now() + minIntervalMillis,
        context.computeExpiryTime(times.getFirstTime(), retentionMillis),
        context.computeExpiryTime(times.getLastTime(), retentionMillis));
  }
}
