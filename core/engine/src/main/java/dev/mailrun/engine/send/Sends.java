package dev.mailrun.engine.send;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_EVENTS;

import dev.mailrun.engine.command.LogContext;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.lifecycle.Children;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.outbox.DeliveryFence;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.retention.Retention;
import dev.mailrun.engine.time.Rewinds;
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

  public static boolean isRunToRun(SendEvent send) {
    return send.getDeliveryStamp() != 0;
  }

  /** Returns whether {@code send} makes a follow-up run runnable even if it is not accepted. */
  public static boolean endsForwarding(SendEvent send, LogContext context) {
    return send.getRemainingForwardCount() == 1 && context.isVersionAtLeast(2);
  }

  /** Applies the send of {@code command}, which a {@link DeliveryFence} at {@code fence} guards. */
  public static CommandResult applySend(Run run, Command command, long fence, LogContext context) {
    SendEvent send = command.getSend();
    long targetInstanceId = send.getTargetInstanceId();
    if (targetInstanceId != 0 && targetInstanceId != run.record.getInstanceId()) {
      return RunResults.RUN_NOT_FOUND;
    }
    if (isStartedAfterSend(run, send)) {
      return RunResults.RUN_NOT_FOUND;
    }
    CommandResult result = storeEvent(run, command, fence, context);
    if (endsForwarding(send, context) && !DeliveryFence.isFenced(result)) {
      run.record.clearAwaitingForwards();
    }
    boolean isFromClient = !isRunToRun(send) && targetInstanceId == 0;
    return isFromClient ? Retention.addRemainingRetention(result, run, context) : result;
  }

  /** A run-to-run send counts as made when its sender recorded it, at or before its stamp. */
  private static boolean isStartedAfterSend(Run run, SendEvent send) {
    return isRunToRun(send)
        && !send.hasStart()
        && send.getRemainingForwardCount() == 0
        && !run.record.getPrecedesRewind()
        && run.record.getStartedAt() > send.getDeliveryStamp();
  }

  private static CommandResult storeEvent(
      Run run, Command command, long fence, LogContext context) {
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
    if (refusal == null) {
      refusal = DeliveryFence.checkStamp(command, fence, context);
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
        && acceptedAt <= Math.max(context.version1EndTime(), run.record.getVersion1EndTime())
        && isIdentical(run, send, sequence);
  }

  /** Returns a refusal if {@code send} does not fit a run that already uses {@code usedBytes}. */
  public static @Nullable CommandResult checkQuota(
      long usedBytes, SendEvent send, PartitionPolicy policy) {
    int reservedBytes =
        policy.getStateMachineVersion() >= 2 ? Math.max(send.getPrecedingBytes(), 0) : 0;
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
    if (isRunToRun(send) && Rewinds.isStartedInEpoch(run, send, context)) {
      // An attempt with another precedesTimeEpoch must not store the event after this answer.
      record.setDeliveryFence(Math.max(record.getDeliveryFence(), send.getDeliveryStamp()));
      return RunResults.RUN_NOT_FOUND;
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
    if (isRunToRun(send)
        && !context.isVersionAtLeast(3)
        && send.getDeliveryStamp() <= record.getDeliveryFence()) {
      return Results.create(
          RESULT_CODE_QUOTA_EXCEEDED, "The run was at its quota when the event was sent");
    }
    CommandResult refusal =
        checkQuota(
            record.getUnreadBytes() + record.getReadBytes() + record.getHistoryBytes(),
            send,
            context.policy());
    if (refusal != null && isRunToRun(send)) {
      record.setDeliveryFence(Math.max(record.getDeliveryFence(), send.getDeliveryStamp()));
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
