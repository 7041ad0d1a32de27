package dev.mailrun.engine.time;

import dev.mailrun.engine.command.LogContext;
import dev.mailrun.engine.format.RewindState;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.WaitEntry;

/**
 * Sets log time back after it has run ahead of cluster time, so that recorded times and deadlines
 * are in cluster time again.
 *
 * <p>The due indexes use index time: log time plus the sum of all rewinds, which never decreases. A
 * rewind therefore delays no index entry and rewrites no run. Each run is adjusted at its next
 * command, and an entry that falls due too soon only causes that command.
 *
 * <p>The clocks may also be wrong now, not before. So relative timeouts treat the rewound time as a
 * possible lag, and retention counts from the highest log time.
 */
public final class Rewinds {
  /** If log time is less far ahead, it pauses instead. */
  private static final long THRESHOLD_MILLIS = 1_000;

  private Rewinds() {}

  /** Returns whether an entry with {@code upperBound} on true time sets log time back. */
  public static boolean isDue(LogContext context, long upperBound) {
    return context.isVersionAtLeast(2) && upperBound < context.now() - THRESHOLD_MILLIS;
  }

  public static RewindState addRewind(LogContext context, long earliest, long upperBound) {
    RewindState previous = context.rewinds();
    return previous.toBuilder()
        .setTotalMs(previous.getTotalMs() + context.now() - earliest)
        .setHighestLogTime(Math.max(previous.getHighestLogTime(), context.now()))
        .setRewoundAt(upperBound)
        .setTotalCatchUpMs(context.totalCatchUpMillis())
        .build();
  }

  /** Records the epoch, if any, of a {@code batch} that sets log time to {@code now}. */
  public static RewindState recordEpoch(
      RewindState rewinds, CommandBatch batch, long previousNow, long now) {
    long timeEpoch = batch.getTimeEpoch();
    if (timeEpoch == 0 || timeEpoch == rewinds.getTimeEpoch()) {
      return rewinds;
    }
    return rewinds.toBuilder()
        .setTimeEpoch(timeEpoch)
        .setTimeCorrectionMs(batch.getTimeCorrectionMs())
        .setEpochStartTotalMs(rewinds.getTotalMs())
        .setEpochStartTime(now == previousNow ? now + 1 : now)
        .build();
  }

  /**
   * Excludes the runs that started until {@code now} from the current epoch. The start time of a
   * restored run is from another cluster, whose epochs are unrelated.
   */
  public static RewindState excludeEarlierRuns(RewindState rewinds, long now) {
    return rewinds.getTimeEpoch() == 0
        ? rewinds
        : rewinds.toBuilder().setEpochStartTime(now + 1).build();
  }

  /** Adds the current epoch to {@code send} if a rewind lies between its commit and that epoch. */
  public static void addEpochAfterDelivery(SendEvent.Builder send, Run run, LogContext context) {
    long commitTotalMillis = run.record.getTotalRewindMs() - run.record.getDeliveryRewindMs();
    RewindState rewinds = context.rewinds();
    if (commitTotalMillis < rewinds.getEpochStartTotalMs()) {
      send.setPrecedesTimeEpoch(rewinds.getTimeEpoch())
          .setTimeCorrectionMs(rewinds.getTimeCorrectionMs());
    }
  }

  /**
   * Returns whether {@code run} started in the epoch that {@code send} names, and after its commit.
   * That must be the current epoch, since no other is stored.
   */
  public static boolean isStartedInEpoch(Run run, SendEvent send, LogContext context) {
    long timeEpoch = send.getPrecedesTimeEpoch();
    long correctionMillis = send.getTimeCorrectionMs();
    long startedAt = run.record.getStartedAt();
    return timeEpoch != 0
        && timeEpoch == context.rewinds().getTimeEpoch()
        && !run.record.getPrecedesRewind()
        && startedAt >= context.rewinds().getEpochStartTime()
        && (correctionMillis == 0 || startedAt > send.getDeliveryStamp() - correctionMillis);
  }

  /** Converts a log time of {@code run} to index time. */
  public static long toIndexTime(Run run, long logTime) {
    return toIndexTime(run.record, logTime);
  }

  public static long toIndexTime(RunRecord.Builder record, long logTime) {
    long totalMillis = record.getTotalRewindMs();
    return totalMillis == 0 ? logTime : LogContext.addSaturated(Math.max(logTime, 0), totalMillis);
  }

  /**
   * Adjusts {@code record} to the rewinds since its last change, and returns whether there was one.
   */
  public static boolean adjustRecord(RunRecord.Builder record, LogContext context) {
    long rewindMillis = context.rewinds().getTotalMs() - record.getTotalRewindMs();
    if (rewindMillis == 0) {
      return false;
    }
    long rewoundAt = context.rewinds().getRewoundAt();
    record
        .setTotalRewindMs(context.rewinds().getTotalMs())
        .setPrecedesRewind(true)
        .clearEarlyTimerAt()
        .setDispatchAt(subtractIfSet(record.getDispatchAt(), rewindMillis))
        .setOutboxSince(subtractIfSet(record.getOutboxSince(), rewindMillis));
    if (context.isVersionAtLeast(3)) {
      // A catch-up that preceded the rewind is subject to the limit below.
      Deadlines.applyCatchUp(record, context.rewinds().getTotalCatchUpMs());
      if (record.hasOpenDelivery()) {
        record.setDeliveryRewindMs(record.getDeliveryRewindMs() + rewindMillis);
      }
    } else {
      record.setDeliveryFence(Math.min(record.getDeliveryFence(), rewoundAt));
    }
    WaitEntry wait = record.getOpenWait();
    // The wait opened before the rewind, but log time does not tell how long before.
    long deadline = LogContext.addSaturated(rewoundAt, wait.getTimeoutMs());
    if (wait.hasTimeoutMs() && deadline < wait.getDeadline()) {
      record.setOpenWait(
          wait.toBuilder()
              .setDeadline(deadline)
              .setPossibleLagMs(wait.getPossibleLagMs() + wait.getDeadline() - deadline)
              .setTotalCatchUpMs(context.rewinds().getTotalCatchUpMs()));
      Deadlines.applyCatchUp(record, context.totalCatchUpMillis());
    }
    return true;
  }

  static long subtractIfSet(long time, long rewindMillis) {
    return time == 0 || time == Long.MAX_VALUE ? time : Math.max(time - rewindMillis, 1);
  }
}
