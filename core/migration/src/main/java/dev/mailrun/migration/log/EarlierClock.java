package dev.mailrun.migration.log;

import dev.mailrun.engine.format.CatchUpState;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RewindState;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.time.CatchUpCounter;
import dev.mailrun.engine.time.LogClock;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.WaitEntry;

/**
 * The time of state machine versions 1 to 3.
 *
 * <p>From version 2, any entry that is stamped far below log time sets it back. The clocks may be
 * wrong now, not before, so relative timeouts treat the rewound time as a possible lag. A catch-up
 * moves the deadline itself. In version 3, each restart of all nodes begins a restart epoch.
 */
final class EarlierClock extends LogClock {
  private final int version;

  EarlierClock(PartitionMetadata stored) {
    super(stored);
    version = stored.getPolicy().getStateMachineVersion();
  }

  private EarlierClock(
      EarlierClock previous, CommandBatch batch, int version, boolean isRestoring) {
    super(previous, batch, isRestoring);
    this.version = version;
  }

  @Override
  public PartitionClock advance(CommandBatch batch, PartitionPolicy policy, boolean isRestoring) {
    return new EarlierClock(this, batch, policy.getStateMachineVersion(), isRestoring);
  }

  @Override
  protected boolean isRewoundBy(CommandBatch batch, long upperBound) {
    return version >= 2 && batch.getEarliest() > 0 && isLogTimeAheadOf(upperBound);
  }

  @Override
  protected RewindState recordEpoch(
      RewindState state, CommandBatch batch, long nextLogTime, boolean isRestoring) {
    RewindState.Builder next = state.toBuilder();
    if (batch.getTimeEpoch() != 0 && batch.getTimeEpoch() != state.getTimeEpoch()) {
      next.setTimeEpoch(batch.getTimeEpoch())
          .setTimeCorrectionMs(batch.getTimeCorrectionMs())
          .setEpochStartTotalMs(state.getTotalMs())
          .setEpochStartTime(nextLogTime == getLogTime() ? nextLogTime + 1 : nextLogTime);
    }
    // The start time of a restored run is from another cluster, whose epochs are unrelated.
    if (isRestoring && next.getTimeEpoch() != 0) {
      next.setEpochStartTime(nextLogTime + 1);
    }
    return next.build();
  }

  @Override
  protected CatchUpCounter createCounter(CatchUpState state) {
    return new EarlierCatchUpCounter(state, getRewoundMillis() > 0);
  }

  @Override
  public boolean isLagPossible() {
    return super.isLagPossible() || getRewoundMillis() > 0;
  }

  @Override
  protected long getMarginMillis() {
    return Math.min(possibleLagMillis, CatchUpCounter.TOLERANCE_MILLIS);
  }

  @Override
  protected long getIncludedCatchUpMillis() {
    return 0;
  }

  /** Slow clocks also lack the unknown time since the highest log time was reached. */
  @Override
  protected long getMaxCatchUpMillis() {
    long rewoundMillis = getRewoundMillis();
    return Math.max(
        super.getMaxCatchUpMillis(),
        version >= 3 && rewoundMillis > 0 ? Long.MAX_VALUE : rewoundMillis);
  }

  /** Returns how far true time may be beyond the latest time if a rewind followed slow clocks. */
  private long getRewoundMillis() {
    return Math.max(rewinds.getHighestLogTime() - getLatestTime(), 0);
  }

  @Override
  protected void prepareRewind(RunRecord.Builder record, long rewindMillis) {
    record.setPrecedesRewind(true);
    if (version >= 3) {
      super.prepareRewind(record, rewindMillis);
      if (record.hasOpenDelivery()) {
        record.setDeliveryRewindMs(record.getDeliveryRewindMs() + rewindMillis);
      }
    } else {
      record.setDeliveryFence(Math.min(record.getDeliveryFence(), rewinds.getRewoundAt()));
    }
  }

  @Override
  protected WaitEntry.Builder advanceTimeout(WaitEntry wait, long expiryTime) {
    return wait.toBuilder()
        .setDeadline(expiryTime)
        .setPossibleLagMs(wait.getPossibleLagMs() + wait.getDeadline() - expiryTime)
        .setTotalCatchUpMs(rewinds.getTotalCatchUpMs());
  }

  @Override
  protected WaitEntry.Builder postponeTimeout(WaitEntry wait, long millis) {
    return wait.toBuilder().setDeadline(wait.getDeadline() + millis);
  }

  /** Returns an upper bound on true time at the proposal, which holds also if cluster time lags. */
  long getMaxTrueTime() {
    return getLatestTime() + possibleLagMillis;
  }

  /** Adds the restart epoch to {@code send} if a rewind lies between its commit and that epoch. */
  void addEpochAfterDelivery(SendEvent.Builder send, RunRecord.Builder sender) {
    if (sender.getTotalRewindMs() - sender.getDeliveryRewindMs() < rewinds.getEpochStartTotalMs()) {
      send.setPrecedesTimeEpoch(rewinds.getTimeEpoch())
          .setTimeCorrectionMs(rewinds.getTimeCorrectionMs());
    }
  }

  /**
   * Returns whether the run started after the commit of {@code send}, in the last restart epoch.
   */
  boolean isStartedInEpoch(RunRecord.Builder receiver, SendEvent send) {
    long timeEpoch = send.getPrecedesTimeEpoch();
    long correctionMillis = send.getTimeCorrectionMs();
    long startedAt = receiver.getStartedAt();
    return timeEpoch != 0
        && timeEpoch == rewinds.getTimeEpoch()
        && !receiver.getPrecedesRewind()
        && startedAt >= rewinds.getEpochStartTime()
        && (correctionMillis == 0 || startedAt > send.getDeliveryStamp() - correctionMillis);
  }
}
