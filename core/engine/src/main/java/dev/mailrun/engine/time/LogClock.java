package dev.mailrun.engine.time;

import dev.mailrun.engine.format.CatchUpState;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RewindState;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.WaitEntry;

/**
 * The present rules of time.
 *
 * <p>Only the first entry of a time epoch, which an operator begins, sets log time back. After such
 * a rewind, recorded times and deadlines are in cluster time again. Index time is log time plus the
 * sum of all rewinds. An index entry that falls due too soon only causes the command that adjusts
 * its run. Retention counts from the highest log time, so a wrong correction deletes nothing early.
 *
 * <p>Nothing else moves a deadline. If log time may have lagged when a wait opened, each later
 * {@linkplain CatchUpCounter catch-up} postpones the timeout beyond it, which preserves the
 * duration.
 */
public class LogClock implements PartitionClock {
  /** If log time is less far ahead, it pauses instead. */
  private static final long REWIND_THRESHOLD_MILLIS = 1_000;

  /**
   * The counter overstates a catch-up by about the width of a healthy interval, so the end of a lag
   * that was none counts a little. This much is part of the deadline, and postpones no timeout.
   */
  protected static final long COUNTING_ERROR_MILLIS = 10;

  /**
   * A running worker ends a lag of over 100 ms, less the delay of its frames. What it leaves is
   * part of the deadline in full, so that its end postpones no timeout.
   */
  static final long MAX_INCLUDED_LAG_MILLIS = 200;

  protected final RewindState rewinds;
  private final CatchUpState catchUp;
  private final long now;
  private final long latest;

  /** How far true time is beyond {@link #latest} if cluster time lags. */
  protected final long possibleLagMillis;

  public LogClock(PartitionMetadata stored) {
    rewinds = stored.getRewinds();
    catchUp = stored.getCatchUp();
    now = stored.getLogTime();
    latest = now;
    possibleLagMillis = 0;
  }

  /** Creates the clock of the entry {@code batch}, which follows that of {@code previous}. */
  protected LogClock(LogClock previous, CommandBatch batch, boolean isRestoring) {
    long upperBound = Math.max(batch.getEarliest(), batch.getLatest()) + batch.getPossibleLagMs();
    boolean isRewind = previous.isRewoundBy(batch, upperBound);
    now = isRewind ? batch.getEarliest() : Math.max(previous.now, batch.getEarliest());
    RewindState state = isRewind ? previous.addRewind(now, upperBound) : previous.rewinds;
    rewinds = previous.recordEpoch(state, batch, now, isRestoring);
    latest = Math.max(now, batch.getLatest());
    possibleLagMillis = Math.max(batch.getLatest() + batch.getPossibleLagMs() - latest, 0);
    CatchUpCounter counter = previous.createCounter(previous.catchUp);
    counter.recordEntry(
        batch, now - previous.now, latest + possibleLagMillis - now, possibleLagMillis);
    catchUp = counter.getState();
  }

  /** A possible lag prevents no rewind, because the epoch has no second chance to cause one. */
  protected boolean isRewoundBy(CommandBatch batch, long upperBound) {
    return batch.getCorrectionEpoch() > getTimeEpoch() && isLogTimeAheadOf(batch.getLatest());
  }

  /** Returns {@code state} with the epoch of {@code batch}, the entry after that of this clock. */
  protected RewindState recordEpoch(
      RewindState state, CommandBatch batch, long nextLogTime, boolean isRestoring) {
    return batch.getCorrectionEpoch() > getTimeEpoch()
        ? state.toBuilder().setCorrectionEpoch(batch.getCorrectionEpoch()).build()
        : state;
  }

  protected CatchUpCounter createCounter(CatchUpState state) {
    return new CatchUpCounter(state);
  }

  @Override
  public PartitionClock advance(CommandBatch batch, PartitionPolicy policy, boolean isRestoring) {
    return new LogClock(this, batch, isRestoring);
  }

  @Override
  public void writeTo(PartitionMetadata.Builder metadata) {
    metadata.setLogTime(now).setCatchUp(catchUp);
    if (!rewinds.equals(RewindState.getDefaultInstance())) {
      metadata.setRewinds(rewinds);
    }
  }

  @Override
  public long getLogTime() {
    return now;
  }

  @Override
  public long getIndexOffsetMillis() {
    return rewinds.getTotalMs();
  }

  @Override
  public long getLatestTime() {
    return latest;
  }

  @Override
  public long getTimeEpoch() {
    return rewinds.getCorrectionEpoch();
  }

  @Override
  public boolean isLagPossible() {
    return catchUp.getGapMs() > 0;
  }

  @Override
  public boolean isLogTimeAheadOf(long upperBound) {
    return upperBound < now - REWIND_THRESHOLD_MILLIS;
  }

  @Override
  public long getRetentionStartTime(long closedAt) {
    return Math.max(closedAt, rewinds.getHighestLogTime());
  }

  @Override
  public void computeDeadline(WaitEntry.Builder wait) {
    wait.clearPossibleLagMs().clearTotalCatchUpMs().clearPostponedMs();
    if (!wait.hasTimeoutMs()) {
      return;
    }
    long maxDeadline = wait.hasDeadline() ? wait.getDeadline() : Long.MAX_VALUE;
    if (wait.getTimeoutMs() == 0) {
      wait.setDeadline(Math.min(now, maxDeadline));
      return;
    }
    long marginMillis = getMarginMillis();
    long deadline = Millis.addSaturated(latest + marginMillis, wait.getTimeoutMs());
    wait.setDeadline(Math.min(deadline, maxDeadline));
    long lagMillis = getMaxCatchUpMillis();
    if (lagMillis > marginMillis && deadline < maxDeadline) {
      wait.setPossibleLagMs(Math.min(lagMillis - marginMillis, maxDeadline - deadline))
          .setTotalCatchUpMs(catchUp.getTotalMs() + getIncludedCatchUpMillis());
    }
  }

  /** Returns the part of the possible lag that a relative deadline includes. */
  protected long getMarginMillis() {
    return possibleLagMillis <= MAX_INCLUDED_LAG_MILLIS
        ? possibleLagMillis
        : CatchUpCounter.TOLERANCE_MILLIS + getCountingErrorMillis();
  }

  /**
   * Returns how much counted catch-up a relative deadline already includes. It starts at {@code
   * latest}, so a jump of log time up to there shortens nothing. The counter omits the stall
   * itself.
   */
  protected long getIncludedCatchUpMillis() {
    return latest - now - catchUp.getStallMs() + getCountingErrorMillis();
  }

  /**
   * The counter defers a small reduction of the gap, and may count it when the lag ends. It
   * predates a wait that opens now, and so must not postpone it.
   */
  protected long getCountingErrorMillis() {
    long deferredMillis = catchUp.getGapMs() - (latest + possibleLagMillis - now);
    return COUNTING_ERROR_MILLIS + Math.clamp(deferredMillis, 0, CatchUpCounter.TOLERANCE_MILLIS);
  }

  /** Returns how far log time may still catch up. */
  protected long getMaxCatchUpMillis() {
    return possibleLagMillis;
  }

  @Override
  public void initializeRecord(RunRecord.Builder record) {
    record.setTotalRewindMs(rewinds.getTotalMs());
  }

  @Override
  public boolean adjustRecord(RunRecord.Builder record) {
    boolean rewound = adjustIndexTimes(record);
    return applyCatchUp(record, catchUp.getTotalMs()) || rewound;
  }

  @Override
  public boolean adjustIndexTimes(RunRecord.Builder record) {
    long rewindMillis = rewinds.getTotalMs() - record.getTotalRewindMs();
    if (rewindMillis == 0) {
      return false;
    }
    record
        .setTotalRewindMs(rewinds.getTotalMs())
        .clearEarlyTimerAt()
        .setDispatchAt(subtractIfSet(record.getDispatchAt(), rewindMillis))
        .setOutboxSince(subtractIfSet(record.getOutboxSince(), rewindMillis));
    if (record.getReset().getDoubtEndTime() != 0) {
      record.getResetBuilder().setDoubtEndTime(record.getReset().getDoubtEndTime() - rewindMillis);
    }
    prepareRewind(record, rewindMillis);
    WaitEntry wait = record.getOpenWait();
    // The wait opened before the rewind, but log time does not tell how long before.
    long maxExpiryTime = Millis.addSaturated(rewinds.getRewoundAt(), wait.getTimeoutMs());
    if (wait.hasTimeoutMs() && maxExpiryTime < PartitionClock.getExpiryTime(wait)) {
      record.setOpenWait(advanceTimeout(wait, maxExpiryTime));
      applyCatchUp(record, catchUp.getTotalMs());
    }
    return true;
  }

  /** The new time is an upper bound, so no catch-up of an earlier lag applies to it. */
  protected WaitEntry.Builder advanceTimeout(WaitEntry wait, long expiryTime) {
    long deadline = Math.min(wait.getDeadline(), expiryTime);
    return wait.toBuilder()
        .setDeadline(deadline)
        .setPostponedMs(expiryTime - deadline)
        .clearPossibleLagMs()
        .clearTotalCatchUpMs();
  }

  protected WaitEntry.Builder postponeTimeout(WaitEntry wait, long millis) {
    return wait.toBuilder().setPostponedMs(wait.getPostponedMs() + millis);
  }

  /** Precedes the limit that a rewind sets on the deadline, which so covers an earlier catch-up. */
  protected void prepareRewind(RunRecord.Builder record, long rewindMillis) {
    applyCatchUp(record, rewinds.getTotalCatchUpMs());
  }

  @Override
  public void adjustCopy(RunRecord.Builder record) {
    if (record.getTotalRewindMs() <= rewinds.getTotalMs()) {
      adjustRecord(record);
    }
  }

  @Override
  public WaitEntry getAdjustedWait(RunRecord.Builder record) {
    RunRecord.Builder copy =
        RunRecord.newBuilder()
            .setOpenWait(record.getOpenWait())
            .setTotalRewindMs(record.getTotalRewindMs());
    adjustRecord(copy);
    return copy.getOpenWait();
  }

  @Override
  public void exportRecord(RunRecord.Builder record) {
    if (record.hasPurgeAt()) {
      // A purge that is early only computes its time again.
      record.setPurgeAt(
          subtractIfSet(record.getPurgeAt(), rewinds.getTotalMs() - record.getTotalRewindMs()));
    }
    adjustRecord(record);
    record
        .setRunnableSince(subtractIfSet(record.getRunnableSince(), rewinds.getTotalMs()))
        .setDecodeErrorAllowedAt(
            subtractIfSet(record.getDecodeErrorAllowedAt(), rewinds.getTotalMs()))
        .clearTotalRewindMs();
    // A restore postpones the timeout by its possible lag, as a reboot of all machines does.
    long lagMillis = catchUp.getLagIsDisputed() ? 0 : catchUp.getGapMs();
    if (record.getOpenWait().getPossibleLagMs() > lagMillis) {
      record.getOpenWaitBuilder().setPossibleLagMs(lagMillis);
    }
  }

  @Override
  public void importRecord(RunRecord.Builder record) {
    // This cluster's time has any lag of the backup's cluster behind it.
    applyCatchUp(record, Long.MAX_VALUE);
    initializeRecord(record);
  }

  private RewindState addRewind(long earliest, long upperBound) {
    return rewinds.toBuilder()
        .setTotalMs(rewinds.getTotalMs() + now - earliest)
        .setHighestLogTime(Math.max(rewinds.getHighestLogTime(), now))
        .setRewoundAt(upperBound)
        .setTotalCatchUpMs(catchUp.getTotalMs())
        .build();
  }

  /** Postpones the open wait by the catch-up since the last call. Returns whether it did. */
  private boolean applyCatchUp(RunRecord.Builder record, long totalCatchUpMillis) {
    WaitEntry wait = record.getOpenWait();
    long shiftMillis =
        Math.min(wait.getPossibleLagMs(), totalCatchUpMillis - wait.getTotalCatchUpMs());
    if (shiftMillis <= 0) {
      return false;
    }
    record.setOpenWait(
        postponeTimeout(wait, shiftMillis)
            .setPossibleLagMs(wait.getPossibleLagMs() - shiftMillis)
            .setTotalCatchUpMs(wait.getTotalCatchUpMs() + shiftMillis));
    return true;
  }

  private static long subtractIfSet(long time, long rewindMillis) {
    return time == 0 || time == Long.MAX_VALUE ? time : Math.max(time - rewindMillis, 1);
  }
}
