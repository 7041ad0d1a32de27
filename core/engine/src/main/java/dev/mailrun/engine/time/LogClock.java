package dev.mailrun.engine.time;

import dev.mailrun.engine.format.CatchUpState;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RewindState;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.WaitEntry;

/**
 * The present rules of time.
 *
 * <p>A rewind sets log time back after it has run ahead of cluster time, so that recorded times and
 * deadlines are in cluster time again. Index time is log time plus the sum of all rewinds. An index
 * entry that falls due too soon only causes the command that adjusts its run. The clocks may also
 * be wrong now, not before. So relative timeouts treat the rewound time as a possible lag, and
 * retention counts from the highest log time.
 *
 * <p>A deadline is fixed, unless log time may have lagged when the wait opened: it then moves by
 * each later {@linkplain CatchUpCounter catch-up}, so the duration is preserved.
 */
public class LogClock implements PartitionClock {
  /** If log time is less far ahead, it pauses instead. */
  private static final long REWIND_THRESHOLD_MILLIS = 1_000;

  protected final RewindState rewinds;
  private final CatchUpState catchUp;
  private final long now;
  private final long latest;

  /** How far true time is beyond {@link #latest} if cluster time lags. */
  private final long possibleLagMillis;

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
    boolean isRewind = batch.getEarliest() > 0 && previous.isRewindDue(upperBound);
    now = isRewind ? batch.getEarliest() : Math.max(previous.now, batch.getEarliest());
    RewindState state = isRewind ? previous.addRewind(now, upperBound) : previous.rewinds;
    state = recordEpoch(state, batch, now == previous.now ? now + 1 : now);
    // The start time of a restored run is from another cluster, whose epochs are unrelated.
    rewinds =
        isRestoring && state.getTimeEpoch() != 0
            ? state.toBuilder().setEpochStartTime(now + 1).build()
            : state;
    latest = Math.max(now, batch.getLatest());
    possibleLagMillis = Math.max(batch.getLatest() + batch.getPossibleLagMs() - latest, 0);
    var counter = new CatchUpCounter(previous.catchUp);
    long advanceMillis = now - previous.now;
    counter.recordEntry(batch, advanceMillis, latest + possibleLagMillis - now, possibleLagMillis);
    if (previous.getRewoundMillis() > 0) {
      counter.recordRewoundEntry(batch, advanceMillis, previous.catchUp.getTotalMs());
    }
    catchUp = counter.getState();
  }

  @Override
  public PartitionClock advance(CommandBatch batch, PartitionPolicy policy, boolean isRestoring) {
    return new LogClock(this, batch, isRestoring);
  }

  @Override
  public void writeTo(PartitionMetadata.Builder metadata) {
    metadata.setLogTime(now).setCatchUp(catchUp);
    if (rewinds.getTotalMs() > 0 || rewinds.getTimeEpoch() != 0) {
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
  public long getMaxTrueTime() {
    return latest + possibleLagMillis;
  }

  @Override
  public long getTimeEpoch() {
    return rewinds.getTimeEpoch();
  }

  @Override
  public boolean isLagPossible() {
    return catchUp.getGapMs() > 0 || getRewoundMillis() > 0;
  }

  @Override
  public boolean isRewindDue(long upperBound) {
    return upperBound < now - REWIND_THRESHOLD_MILLIS;
  }

  @Override
  public long getRetentionStartTime(long closedAt) {
    return Math.max(closedAt, rewinds.getHighestLogTime());
  }

  @Override
  public void computeDeadline(WaitEntry.Builder wait) {
    wait.clearPossibleLagMs().clearTotalCatchUpMs();
    if (!wait.hasTimeoutMs()) {
      return;
    }
    long maxDeadline = wait.hasDeadline() ? wait.getDeadline() : Long.MAX_VALUE;
    if (wait.getTimeoutMs() == 0) {
      wait.setDeadline(Math.min(now, maxDeadline));
      return;
    }
    long marginMillis = Math.min(possibleLagMillis, CatchUpCounter.TOLERANCE_MILLIS);
    long deadline = Millis.addSaturated(latest + marginMillis, wait.getTimeoutMs());
    wait.setDeadline(Math.min(deadline, maxDeadline));
    long lagMillis = Math.max(possibleLagMillis, getLagOfRewoundTime());
    if (lagMillis > marginMillis && deadline < maxDeadline) {
      wait.setPossibleLagMs(Math.min(lagMillis - marginMillis, maxDeadline - deadline))
          .setTotalCatchUpMs(catchUp.getTotalMs());
    }
  }

  /** Slow clocks also lack the unknown time since the highest log time was reached. */
  protected long getLagOfRewoundTime() {
    return getRewoundMillis() > 0 ? Long.MAX_VALUE : 0;
  }

  /** Returns how far true time may be beyond {@link #latest} if a rewind followed slow clocks. */
  protected final long getRewoundMillis() {
    return Math.max(rewinds.getHighestLogTime() - latest, 0);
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
        .setPrecedesRewind(true)
        .clearEarlyTimerAt()
        .setDispatchAt(subtractIfSet(record.getDispatchAt(), rewindMillis))
        .setOutboxSince(subtractIfSet(record.getOutboxSince(), rewindMillis));
    prepareRewind(record, rewindMillis);
    WaitEntry wait = record.getOpenWait();
    // The wait opened before the rewind, but log time does not tell how long before.
    long deadline = Millis.addSaturated(rewinds.getRewoundAt(), wait.getTimeoutMs());
    if (wait.hasTimeoutMs() && deadline < wait.getDeadline()) {
      record.setOpenWait(
          wait.toBuilder()
              .setDeadline(deadline)
              .setPossibleLagMs(wait.getPossibleLagMs() + wait.getDeadline() - deadline)
              .setTotalCatchUpMs(rewinds.getTotalCatchUpMs()));
      applyCatchUp(record, catchUp.getTotalMs());
    }
    return true;
  }

  /** Precedes the limit that a rewind sets on the deadline, which so covers an earlier catch-up. */
  protected void prepareRewind(RunRecord.Builder record, long rewindMillis) {
    applyCatchUp(record, rewinds.getTotalCatchUpMs());
    if (record.hasOpenDelivery()) {
      record.setDeliveryRewindMs(record.getDeliveryRewindMs() + rewindMillis);
    }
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
        .clearTotalRewindMs();
    // A restore adds the possible lag to the deadline.
    if (record.getOpenWait().getPossibleLagMs() > catchUp.getGapMs()) {
      record.getOpenWaitBuilder().setPossibleLagMs(catchUp.getGapMs());
    }
  }

  @Override
  public void importRecord(RunRecord.Builder record) {
    // This cluster's time has any lag of the backup's cluster behind it.
    applyCatchUp(record, Long.MAX_VALUE);
    initializeRecord(record);
  }

  @Override
  public void addEpochAfterDelivery(SendEvent.Builder send, RunRecord.Builder sender) {
    if (sender.getTotalRewindMs() - sender.getDeliveryRewindMs() < rewinds.getEpochStartTotalMs()) {
      send.setPrecedesTimeEpoch(rewinds.getTimeEpoch())
          .setTimeCorrectionMs(rewinds.getTimeCorrectionMs());
    }
  }

  /** That must be the current epoch, since no other is stored. */
  @Override
  public boolean isStartedInEpoch(RunRecord.Builder receiver, SendEvent send) {
    long timeEpoch = send.getPrecedesTimeEpoch();
    long correctionMillis = send.getTimeCorrectionMs();
    long startedAt = receiver.getStartedAt();
    return timeEpoch != 0
        && timeEpoch == rewinds.getTimeEpoch()
        && !receiver.getPrecedesRewind()
        && startedAt >= rewinds.getEpochStartTime()
        && (correctionMillis == 0 || startedAt > send.getDeliveryStamp() - correctionMillis);
  }

  private RewindState addRewind(long earliest, long upperBound) {
    return rewinds.toBuilder()
        .setTotalMs(rewinds.getTotalMs() + now - earliest)
        .setHighestLogTime(Math.max(rewinds.getHighestLogTime(), now))
        .setRewoundAt(upperBound)
        .setTotalCatchUpMs(catchUp.getTotalMs())
        .build();
  }

  /** Records the epoch of {@code batch}, if it begins one. */
  private static RewindState recordEpoch(RewindState rewinds, CommandBatch batch, long startTime) {
    long timeEpoch = batch.getTimeEpoch();
    if (timeEpoch == 0 || timeEpoch == rewinds.getTimeEpoch()) {
      return rewinds;
    }
    return rewinds.toBuilder()
        .setTimeEpoch(timeEpoch)
        .setTimeCorrectionMs(batch.getTimeCorrectionMs())
        .setEpochStartTotalMs(rewinds.getTotalMs())
        .setEpochStartTime(startTime)
        .build();
  }

  /** Moves the open wait's deadline by the catch-up since the last call. Returns whether it did. */
  private static boolean applyCatchUp(RunRecord.Builder record, long totalCatchUpMillis) {
    WaitEntry wait = record.getOpenWait();
    long shiftMillis =
        Math.min(wait.getPossibleLagMs(), totalCatchUpMillis - wait.getTotalCatchUpMs());
    if (shiftMillis <= 0) {
      return false;
    }
    record.setOpenWait(
        wait.toBuilder()
            .setDeadline(wait.getDeadline() + shiftMillis)
            .setPossibleLagMs(wait.getPossibleLagMs() - shiftMillis)
            .setTotalCatchUpMs(wait.getTotalCatchUpMs() + shiftMillis));
    return true;
  }

  private static long subtractIfSet(long time, long rewindMillis) {
    return time == 0 || time == Long.MAX_VALUE ? time : Math.max(time - rewindMillis, 1);
  }
}
