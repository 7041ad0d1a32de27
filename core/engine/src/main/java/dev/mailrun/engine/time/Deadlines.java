package dev.mailrun.engine.time;

import dev.mailrun.engine.command.LogContext;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.protocol.WaitEntry;

/**
 * Turns relative timeouts into deadlines in log time. A deadline is fixed, unless log time may have
 * lagged when the wait opened: it then moves by each later catch-up, so the duration is preserved.
 */
public final class Deadlines {
  private Deadlines() {}

  /** Sets the deadline of a wait that opens now, keeping a requested one that is earlier. */
  public static void computeDeadline(WaitEntry.Builder wait, LogContext context) {
    wait.clearPossibleLagMs().clearTotalCatchUpMs();
    if (!wait.hasTimeoutMs()) {
      return;
    }
    long maxDeadline = wait.hasDeadline() ? wait.getDeadline() : Long.MAX_VALUE;
    if (wait.getTimeoutMs() == 0) {
      wait.setDeadline(Math.min(context.now(), maxDeadline));
      return;
    }
    long marginMillis = Math.min(context.possibleLagMillis(), CatchUpCounter.TOLERANCE_MILLIS);
    long deadline = LogContext.addSaturated(context.latest() + marginMillis, wait.getTimeoutMs());
    wait.setDeadline(Math.min(deadline, maxDeadline));
    long lagMillis = Math.max(context.possibleLagMillis(), context.getRewoundMillis());
    if (context.getRewoundMillis() > 0 && context.isVersionAtLeast(3)) {
      // Slow clocks also lack the unknown time since the highest log time was reached.
      lagMillis = Long.MAX_VALUE;
    }
    if (lagMillis > marginMillis && deadline < maxDeadline) {
      wait.setPossibleLagMs(Math.min(lagMillis - marginMillis, maxDeadline - deadline))
          .setTotalCatchUpMs(context.totalCatchUpMillis());
    }
  }

  /** Moves the open wait's deadline by the catch-up since the last call. Returns whether it did. */
  public static boolean applyCatchUp(RunRecord.Builder record, long totalCatchUpMillis) {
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
}
