package dev.mailrun.engine.wait;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.index.RunIndex;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.WaitEntry;

/**
 * The time of a run's TIMERS entry, which is never after the deadline of its open wait, nor after
 * the next of its {@link EventDeadlines}.
 *
 * <p>Moving the entry takes two of the three store writes of a send. So when an event ends a wait
 * early, the entry stays for the next wait if it covers most of that wait's duration. If it falls
 * due before the deadline, the leader's ExpireWait only moves it (journal/storage-layout.md).
 */
public final class TimerEntry {

  /** An entry that is due sooner would cost a command while the handler is still running. */
  private static final long MIN_REMAINING_MILLIS = 250;

  private TimerEntry() {}

  /** Returns the time of the entry, or {@link Long#MAX_VALUE}. */
  static long getDueTime(Run run) {
    return Math.min(
        isEarly(run) ? run.record.getEarlyTimerAt() : run.getDeadline(),
        EventDeadlines.getDueTime(run));
  }

  static boolean isEarly(Run run) {
    return run.record.getEarlyTimerAt() != 0;
  }

  /**
   * Keeps the entry of a wait that is ending. That of an absolute deadline is not kept, because a
   * million runs may share it, and would then delay real timeouts.
   */
  static void retain(Run run, WaitEntry wait) {
    if (!isEarly(run) && wait.hasTimeoutMs()) {
      run.record.setEarlyTimerAt(wait.getDeadline());
    }
  }

  /** Drops an early entry that is unlikely to outlast the run's current or next wait. */
  public static void updateSchedule(Run run, LogContext context) {
    long now = context.now();
    if (isEarly(run) && !isWorthKeeping(run, run.record.getEarlyTimerAt() - now, now)) {
      run.record.clearEarlyTimerAt();
    }
    if (getDueTime(run) == Long.MAX_VALUE) {
      run.record.clearTimerGroup().clearTimerHasWorkflowHash();
    } else if (!context.rules().overrideTimerGroup(run.record)
        && (!isEarly(run) || lacksGroup(run.record))) {
      run.record.setTimerGroup(computeGroup(run.record)).clearTimerHasWorkflowHash();
    }
  }

  /** Returns the group that the entry has as its value, or {@code NO_GROUP}. */
  static int getGroup(Run run) {
    if (run.record.getTimerHasWorkflowHash()) {
      return run.record.getWorkflow().hashCode() & 0xFF;
    }
    return run.record.getTimerGroup() == 0
        ? RunIndex.ByDueTime.NO_GROUP
        : run.record.getTimerGroup();
  }

  /** Returns whether the run has an entry that state machine version 1 wrote. */
  public static boolean lacksGroup(RunRecord.Builder record) {
    return (record.getEarlyTimerAt() != 0 || record.getOpenWait().hasDeadline())
        && record.getTimerGroup() == 0
        && !record.getTimerHasWorkflowHash();
  }

  /**
   * A leader serves the timeouts of all groups in turn. So a storm delays neither other workflows,
   * nor the much shorter or longer waits of its own.
   */
  static int computeGroup(RunRecord.Builder record) {
    long durationMillis = record.getOpenWait().getDeadline() - record.getOpenWait().getOpenedAt();
    int magnitude = Long.numberOfLeadingZeros(Math.max(durationMillis, 0));
    // The multiplier separates names that differ in their last character from other magnitudes.
    int hash = record.getWorkflow().hashCode() + 0x9E3779B9 * magnitude;
    return 1 + Math.floorMod(hash, Integer.MAX_VALUE);
  }

  private static boolean isWorthKeeping(Run run, long remainingMillis, long now) {
    long waitMillis = run.getDeadline() - now;
    boolean coversWait =
        remainingMillis < waitMillis && remainingMillis >= waitMillis - waitMillis / 4;
    return remainingMillis >= MIN_REMAINING_MILLIS && (run.hasHandlerWork() || coversWait);
  }
}
