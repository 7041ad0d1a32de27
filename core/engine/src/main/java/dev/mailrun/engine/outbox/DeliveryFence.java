package dev.mailrun.engine.outbox;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;

import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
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
 * <p>Stamps do not decide which run a send reaches; {@link Addressees} does.
 */
public class DeliveryFence implements DeliveryRules {
  /** Lets the next attempt arrive before other deliveries have raised the fence past its stamp. */
  private static final long MAX_RENEWAL_MARGIN_MILLIS = 10_000;

  private static final long MAX_START_DELAY_MILLIS = 120_000;

  private long absentRunFence;

  public DeliveryFence(PartitionMetadata stored) {
    this.absentRunFence = stored.getDeliveryFence();
  }

  @Override
  public void writeTo(PartitionMetadata.Builder metadata) {
    metadata.setDeliveryFence(absentRunFence);
  }

  @Override
  public CommandResult refuseForAbsentRun(Command command, LogContext context) {
    recordRefusalWithoutRun(command);
    return RunResults.RUN_NOT_FOUND;
  }

  @Override
  public void recordRefusalWithoutRun(Command command) {
    absentRunFence = Math.max(absentRunFence, getStamp(command));
  }

  @Override
  public @Nullable CommandResult checkStart(Command command, LogContext context) {
    return checkStamp(command, absentRunFence, context);
  }

  /**
   * A parent records a refusal, so a delayed attempt of that start must not find the ID free. An
   * attempt that left its parent before state machine version 3 has no stamp to refuse it by.
   */
  @Override
  public @Nullable CommandResult checkRepeatedStart(Run run, StartRun start, LogContext context) {
    long retentionMillis = context.policy().getRunRetentionMs();
    long marginMillis = Math.min(MAX_START_DELAY_MILLIS, retentionMillis / 2);
    return !start.getParentRunId().isEmpty()
            && start.getDeliveryStamp() == 0
            && run.isClosed()
            && run.record.getDeadLetterCount() == 0
            && run.record.getOutboxSince() == 0
            && context.now() - run.record.getClosedAt() >= retentionMillis - marginMillis
        ? Results.create(RESULT_CODE_UNAVAILABLE, "A run with this ID is about to expire")
        : null;
  }

  /**
   * An attempt without an instance could reach the successor of a run that stored it. Its sender's
   * partition is still to switch to this version, and then binds the send.
   */
  @Override
  public @Nullable CommandResult checkAddressee(Run run, SendEvent send) {
    boolean isUnbound =
        send.getDeliveryStamp() != 0
            && send.getTargetInstanceId() == 0
            && !send.hasStart()
            && send.getRemainingForwardCount() == 0;
    return isUnbound
        ? Results.create(RESULT_CODE_UNAVAILABLE, "A send of a run needs a targetInstanceId")
        : null;
  }

  @Override
  public @Nullable CommandResult checkNewEvent(Run run, SendEvent send, LogContext context) {
    return null;
  }

  /** The fence covers that case in {@link #checkAcceptance}. */
  @Override
  public @Nullable CommandResult checkEarlierQuotaRefusal(Run run, SendEvent send) {
    return null;
  }

  @Override
  public void recordQuotaRefusal(Run run, SendEvent send) {
    if (send.getDeliveryStamp() != 0) {
      raiseFence(run, send);
    }
  }

  @Override
  public @Nullable CommandResult checkAcceptance(Run run, Command command, LogContext context) {
    return checkStamp(command, getFence(run), context);
  }

  @Override
  public boolean recordAnswer(Run run, Command command) {
    long stamp = getStamp(command);
    if (stamp <= run.record.getHighestAnsweredStamp()) {
      return false;
    }
    run.record.setHighestAnsweredStamp(stamp);
    return true;
  }

  @Override
  public void onRunStarted(Run run) {
    if (absentRunFence > getFence(run)) {
      run.record.setDeliveryFence(absentRunFence);
    }
  }

  @Override
  public void onRunDeleted(Run run) {
    onRunsExpired(run.record.getHighestAnsweredStamp());
  }

  @Override
  public void onRunsExpired(long stamp) {
    absentRunFence = Math.max(absentRunFence, stamp);
  }

  @Override
  public long createStamp(LogContext context) {
    return context.clock().getLatestTime();
  }

  @Override
  public boolean bindsSends() {
    return true;
  }

  @Override
  public void addressSend(SendEvent.Builder send, Run sender, LogContext context) {
    send.setDeliveryStamp(sender.record.getDeliveryStamp());
  }

  @Override
  public void addressChildStart(StartRun.Builder start, long stamp) {
    start.setDeliveryStamp(stamp);
  }

  @Override
  public void addressForward(SendEvent.Builder send, long stamp) {
    send.setDeliveryStamp(stamp);
  }

  /** A renewed stamp is up to half of the retention ahead of its first attempt. */
  @Override
  public CommandResult resolveAnswer(
      CommandResult answer, long stamp, boolean startsRun, LogContext context) {
    boolean mayFollowPurge =
        switch (answer.getCode()) {
          case RESULT_CODE_STARTED, RESULT_CODE_ACCEPTED, RESULT_CODE_DUPLICATE -> false;
          case RESULT_CODE_RUN_NOT_FOUND -> true;
          default -> startsRun;
        };
    return mayFollowPurge
            && context.clock().getLatestTime() - stamp >= context.policy().getRunRetentionMs() / 2
        ? RunResults.RECEIVER_MAY_BE_PURGED
        : answer;
  }

  /** Returns the answer to a fenced attempt, or null if {@code command} may take effect. */
  protected @Nullable CommandResult checkStamp(Command command, long fence, LogContext context) {
    long stamp = getStamp(command);
    if (stamp == 0 || stamp > fence) {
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

  private static long getFence(Run run) {
    return Math.max(run.record.getStartedAt() - 1, run.record.getDeliveryFence());
  }

  protected static void raiseFence(Run run, SendEvent send) {
    run.record.setDeliveryFence(Math.max(run.record.getDeliveryFence(), send.getDeliveryStamp()));
  }

  protected static long getStamp(Command command) {
    if (command.hasClaimKey()) {
      return command.getClaimKey().getDeliveryStamp();
    }
    return command.hasStart()
        ? command.getStart().getDeliveryStamp()
        : command.getSend().getDeliveryStamp();
  }
}
