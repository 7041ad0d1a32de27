package dev.mailrun.engine.outbox;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;

import dev.mailrun.engine.command.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Results;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed attempt of a delivery from taking effect after another attempt was answered.
 *
 * <p>Each attempt has the stamp that the sender's log holds for the delivery. It starts a run or
 * adds an event only if that stamp is above the fence. Whenever the cause of an answer can vanish,
 * because a run is absent, is deleted or is at its quota, the fence rises to the answered stamp.
 *
 * <p>That also fences deliveries which got no answer. Their senders record a higher stamp in place
 * of an answer, and try again. Stamps are close to cluster time only so that this is rare.
 *
 * <p>Before state machine version 3 a stamp is never renewed. A receiver instead delays its
 * refusal, or repeats it, until log time has passed the stamp.
 */
public final class DeliveryFence {
  /** Lets the next attempt arrive before other deliveries have raised the fence past its stamp. */
  private static final long MAX_RENEWAL_MARGIN_MILLIS = 10_000;

  private static final CommandResult ABSENCE_NOT_FINAL =
      Results.create(
          RESULT_CODE_UNAVAILABLE, "The run may still start before the time of the send");

  private static final CommandResult RECEIVER_MAY_BE_PURGED =
      Results.create(
          RESULT_CODE_UNKNOWN, "The target may have stored the event before its retention ended");

  private long absentRunFence;

  public DeliveryFence(long absentRunFence) {
    this.absentRunFence = absentRunFence;
  }

  public long getAbsentRunFence() {
    return absentRunFence;
  }

  public static long getFence(Run run) {
    return Math.max(run.record.getStartedAt() - 1, run.record.getDeliveryFence());
  }

  /** Returns the answer to a fenced attempt, or null if {@code command} may take effect. */
  public static @Nullable CommandResult checkStamp(
      Command command, long fence, LogContext context) {
    long stamp = getStamp(command);
    if (stamp == 0 || stamp > fence || !context.isVersionAtLeast(3)) {
      return null;
    }
    // With a margin above the retention, purges would keep the fence ahead of all new stamps.
    long marginMillis =
        Math.min(MAX_RENEWAL_MARGIN_MILLIS, context.policy().getRunRetentionMs() / 2);
    return CommandResult.newBuilder()
        .setCode(RESULT_CODE_TASK_LOST)
        .setRenewedStamp(Math.max(fence + 1, createStamp(context) + marginMillis))
        .build();
  }

  public static long createStamp(LogContext context) {
    return context.latest() + context.possibleLagMillis();
  }

  /**
   * Returns {@code answer}, or UNKNOWN if a run may have stored an earlier attempt with {@code
   * stamp} and been purged since. A renewed stamp is up to half of the retention ahead of its first
   * attempt.
   *
   * @param startsRun whether the delivery starts an absent run, and so never gets RUN_NOT_FOUND
   */
  public static CommandResult resolveAnswer(
      CommandResult answer, long stamp, boolean startsRun, LogContext context) {
    boolean mayFollowPurge =
        switch (answer.getCode()) {
          case RESULT_CODE_STARTED, RESULT_CODE_ACCEPTED, RESULT_CODE_DUPLICATE -> false;
          case RESULT_CODE_RUN_NOT_FOUND -> true;
          default -> startsRun;
        };
    return mayFollowPurge
            && context.isVersionAtLeast(3)
            && context.latest() - stamp >= context.policy().getRunRetentionMs() / 2
        ? RECEIVER_MAY_BE_PURGED
        : answer;
  }

  public static boolean isFenced(CommandResult answer) {
    return answer.getRenewedStamp() != 0;
  }

  /** Records that {@code run} has answered {@code command}. Returns whether that modified it. */
  public static boolean recordAnswer(Run run, Command command, LogContext context) {
    long stamp = getStamp(command);
    if (stamp <= run.record.getHighestAnsweredStamp() || !context.isVersionAtLeast(3)) {
      return false;
    }
    run.record.setHighestAnsweredStamp(stamp);
    return true;
  }

  /** Versions 1 and 2 store no fence, and wait until the start time of every later run is one. */
  public CommandResult refuseForAbsentRun(Command command, LogContext context) {
    onRefusalWithoutRun(command, context);
    long stamp = getStamp(command);
    return context.isVersionAtLeast(3) || stamp == 0 || stamp < context.now()
        ? RunResults.RUN_NOT_FOUND
        : ABSENCE_NOT_FINAL;
  }

  public void onRefusalWithoutRun(Command command, LogContext context) {
    if (context.isVersionAtLeast(3)) {
      absentRunFence = Math.max(absentRunFence, getStamp(command));
    }
  }

  public void onRunStarted(Run run) {
    if (absentRunFence > getFence(run)) {
      run.record.setDeliveryFence(absentRunFence);
    }
  }

  public void onRunDeleted(Run run) {
    absentRunFence = Math.max(absentRunFence, run.record.getHighestAnsweredStamp());
  }

  private static long getStamp(Command command) {
    return command.hasStart()
        ? command.getStart().getDeliveryStamp()
        : command.getSend().getDeliveryStamp();
  }
}
