package dev.mailrun.engine.send;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_EVENTS;

import dev.mailrun.engine.child.Children;
import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.retention.Retention;
import dev.mailrun.engine.wait.Waits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accepts, deduplicates or refuses an event. */
public final class Sends {
  private Sends() {}

  static boolean isRunToRun(SendEvent send) {
    return send.getDeliveryStamp() != 0;
  }

  /** Returns whether {@code send} makes a follow-up run runnable even if it is not accepted. */
  static boolean endsForwarding(SendEvent send, LogContext context) {
    return send.getRemainingForwardCount() == 1 && context.rules().endsForwardingOnRefusal();
  }

  /** Applies the send of {@code command}, which has just started the run if {@code isNewRun}. */
  static CommandResult applySend(Run run, Command command, boolean isNewRun, LogContext context) {
    SendEvent send = command.getSend();
    long targetInstanceId = send.getTargetInstanceId();
    if (targetInstanceId != 0 && targetInstanceId != run.record.getInstanceId()) {
      return RunResults.RUN_NOT_FOUND;
    }
    CommandResult refusal = context.deliveries().checkAddressee(run, send);
    if (refusal != null) {
      return refusal;
    }
    CommandResult result = storeEvent(run, command, isNewRun, context);
    if (endsForwarding(send, context) && !DeliveryRules.isFenced(result)) {
      run.record.clearAwaitingForwards();
    }
    boolean isFromClient = !isRunToRun(send) && targetInstanceId == 0;
    return isFromClient ? Retention.addRemainingRetention(result, run, context) : result;
  }

  private static CommandResult storeEvent(
      Run run, Command command, boolean isNewRun, LogContext context) {
    SendEvent send = command.getSend();
    long originalSequence = run.mailbox.findSequence(send.getReferenceId());
    if (originalSequence != 0) {
      return describeDuplicate(run, send, originalSequence);
    }
    String earlierId = send.getEarlierReferenceId();
    long earlierSequence = earlierId.isEmpty() ? 0 : run.mailbox.findSequence(earlierId);
    if (earlierSequence != 0 && mayBeVersion1Resend(run, send, earlierSequence, context)) {
      return describeDuplicate(run, send, earlierSequence);
    }
    CommandResult refusal = checkAdmission(run, send, context);
    if (refusal == null && !isNewRun) {
      refusal = context.deliveries().checkAcceptance(run, command, context);
    }
    if (refusal != null) {
      return refusal;
    }
    long sequence = acceptEvent(run, send, context);
    return RunResults.createBuilder(RESULT_CODE_ACCEPTED, run).setSequence(sequence).build();
  }

  private static boolean mayBeVersion1Resend(
      Run run, SendEvent send, long sequence, LogContext context) {
    long acceptedAt = run.mailbox.getEvent(sequence).getAcceptedAt();
    return acceptedAt > send.getSourceClosedAt()
        && acceptedAt <= context.rules().getUnrecordedResendEndTime(run)
        && isIdentical(run, send, sequence);
  }

  /** Returns a refusal if {@code send} does not fit a run that already uses {@code usedBytes}. */
  static @Nullable CommandResult checkQuota(long usedBytes, SendEvent send, LogContext context) {
    PartitionPolicy policy = context.policy();
    int reservedBytes =
        context.rules().reservesPrecedingBytes() ? Math.max(send.getPrecedingBytes(), 0) : 0;
    // Child outcomes and forwarded events were already accepted elsewhere.
    if (usedBytes + reservedBytes + Mailbox.computeQuotaBytes(send) <= policy.getRunQuotaBytes()
        || Mailbox.isChildOutcomeName(send.getName())
        || send.getRemainingForwardCount() > 0) {
      return null;
    }
    return Results.create(
        RESULT_CODE_QUOTA_EXCEEDED,
        "The event does not fit: the run uses "
            + usedBytes
            + " of its quota of "
            + policy.getRunQuotaBytes()
            + " bytes");
  }

  private static CommandResult describeDuplicate(Run run, SendEvent send, long sequence) {
    return RunResults.createBuilder(RESULT_CODE_DUPLICATE, run)
        .setSequence(sequence)
        .setConflict(!isIdentical(run, send, sequence))
        .build();
  }

  private static boolean isIdentical(Run run, SendEvent send, long sequence) {
    StoredEvent original = run.mailbox.getEvent(sequence);
    return original.getName().equals(send.getName())
        && run.mailbox.matchesPayload(sequence, original, send.getPayload().getData());
  }

  private static @Nullable CommandResult checkAdmission(
      Run run, SendEvent send, LogContext context) {
    RunRecord.Builder record = run.record;
    CommandResult refusal = context.deliveries().checkNewEvent(run, send, context);
    if (refusal != null) {
      return refusal;
    }
    if (run.isClosed()) {
      return RunResults.createRunClosed(run);
    }
    if (!run.mailbox.isNameOpen(send.getName())) {
      return record.getMailboxClosed()
          ? RunResults.createRefusal(
              RESULT_CODE_RUN_CLOSED, "The mailbox of the run is closed", run)
          : RunResults.createRefusal(
              RESULT_CODE_EVENT_CLOSED, "A timeout closed the event name", run);
    }
    refusal = context.deliveries().checkEarlierQuotaRefusal(run, send);
    if (refusal != null) {
      return refusal;
    }
    refusal =
        checkQuota(
            record.getUnreadBytes() + record.getReadBytes() + record.getHistoryBytes(),
            send,
            context);
    if (refusal != null) {
      context.deliveries().recordQuotaRefusal(run, send);
    }
    return refusal;
  }

  private static long acceptEvent(Run run, SendEvent send, LogContext context) {
    long now = context.now();
    if (send.getRemainingForwardCount() == 1) {
      run.record.clearAwaitingForwards();
    }
    if (Children.isObsoleteOutcome(run, send)) {
      return run.mailbox.appendDiscarded(send, now);
    }
    if (!Waits.isWaitingFor(run, send.getName())) {
      return run.mailbox.appendUnread(send, now);
    }
    long sequence = run.mailbox.appendRead(send, now);
    List<Long> sequences = List.of(sequence);
    LastReads.recordWait(run, run.record.getOpenWait(), sequences, context);
    Waits.resolveOpenWait(run, WAIT_RESOLUTION_EVENTS, sequences, now);
    return sequence;
  }
}
