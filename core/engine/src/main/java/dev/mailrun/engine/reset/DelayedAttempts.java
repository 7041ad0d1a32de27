package dev.mailrun.engine.reset;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.SendEvent;

/**
 * Keeps a refusal final. A client reports that a mailbox or an event name is closed even if an
 * earlier attempt of the send is still on its way. So no reset reopens the run until that expires.
 */
public final class DelayedAttempts {

  /** Log time trails true time, and the client's clock may run at another rate. */
  private static final long MARGIN_MILLIS = 1_000;

  private DelayedAttempts() {}

  /** Returns whether the record has changed. An outbox's attempts have the delivery fence. */
  public static boolean recordRefusal(
      Run run, SendEvent send, CommandResult result, LogContext context) {
    boolean isClosed =
        result.getCode() == RESULT_CODE_RUN_CLOSED || result.getCode() == RESULT_CODE_EVENT_CLOSED;
    boolean mayReopen =
        !run.isClosed()
            || (run.record.getFinalStatus() == RUN_STATUS_FAILED && !run.record.getHistoryPurged());
    if (send.getDoubtMs() <= 0 || send.getDeliveryStamp() != 0 || !isClosed || !mayReopen) {
      return false;
    }
    // An archived run has not been adjusted to corrections of time.
    context.clock().adjustRecord(run.record);
    long doubtMillis = Math.min(send.getDoubtMs(), context.policy().getRunRetentionMs());
    long endTime = context.now() + doubtMillis + MARGIN_MILLIS;
    run.record
        .getResetBuilder()
        .setDoubtEndTime(Math.max(run.record.getReset().getDoubtEndTime(), endTime));
    return true;
  }

  /** Refuses a reset while an attempt of a refused send can still arrive. */
  static void checkExpired(Run run, LogContext context) throws Refusal {
    RunRecord.Builder adjusted = run.record.clone();
    context.clock().adjustCopy(adjusted);
    long remainingMillis = adjusted.getReset().getDoubtEndTime() - context.now();
    if (remainingMillis > 0) {
      throw new Refusal(
          "The run has refused a send whose earlier attempt may still arrive; try again in "
              + Math.ceilDiv(remainingMillis, 1_000)
              + " s");
    }
  }

  /** The sender of a delivery has recorded its refusal, so no delayed attempt may be accepted. */
  static void fenceDeliveries(RunRecord.Builder record) {
    record.setDeliveryFence(Math.max(record.getDeliveryFence(), record.getHighestAnsweredStamp()));
  }
}
