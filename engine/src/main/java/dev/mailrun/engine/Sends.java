package dev.mailrun.engine;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_EVENTS;

import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accepts, deduplicates or refuses an event.
 *
 * <p>An outbox records the answer to one attempt while an earlier attempt may still be in flight,
 * so a refusal of a run-to-run send must also hold for every other attempt. Closing is permanent
 * anyway; {@link SendEvent#getCommittedAt} makes "not found" and "quota exceeded" permanent too.
 */
final class Sends {
  private static final CommandResult ABSENCE_NOT_FINAL =
      Results.create(
          RESULT_CODE_UNAVAILABLE, "The run may still start before the time of the send");

  private Sends() {}

  static CommandResult refuseForAbsentRun(SendEvent send, long now) {
    return now > send.getCommittedAt() || !isRunToRun(send)
        ? RunResults.RUN_NOT_FOUND
        : ABSENCE_NOT_FINAL;
  }

  static boolean isRunToRun(SendEvent send) {
    return send.getCommittedAt() != 0;
  }

  /** Returns whether {@code send} makes a follow-up run runnable even if it is not accepted. */
  static boolean endsForwarding(SendEvent send, LogContext context) {
    return send.getRemainingForwardCount() == 1 && context.isVersionAtLeast(2);
  }

  static CommandResult applySend(Run run, SendEvent send, LogContext context) {
    long targetInstanceId = send.getTargetInstanceId();
    if (targetInstanceId != 0 && targetInstanceId != run.record.getInstanceId()) {
      return RunResults.RUN_NOT_FOUND;
    }
    if (isRunToRun(send)
        && !send.hasStart()
        && !run.record.getPrecedesRewind()
        && run.record.getStartedAt() > send.getCommittedAt()) {
      return RunResults.RUN_NOT_FOUND;
    }
    if (endsForwarding(send, context)) {
      run.record.clearAwaitingForwards();
    }
    long originalSequence = run.mailbox.findSequence(send.getReferenceId());
    if (originalSequence != 0) {
      return describeDuplicate(run, send, originalSequence);
    }
    CommandResult refusal = checkAdmission(run, send, context.policy());
    if (refusal != null) {
      return refusal;
    }
    long sequence = acceptEvent(run, send, context);
    return RunResults.createBuilder(RESULT_CODE_ACCEPTED, run).setSequence(sequence).build();
  }

  /** Returns a refusal if {@code send} does not fit a run that already uses {@code usedBytes}. */
  static @Nullable CommandResult checkQuota(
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
    StoredEvent original = run.mailbox.getEvent(sequence);
    boolean identical =
        original.getName().equals(send.getName())
            && PayloadStore.matchesData(original.getPayload(), send.getPayload().getData());
    return RunResults.createBuilder(RESULT_CODE_DUPLICATE, run)
        .setSequence(sequence)
        .setConflict(!identical)
        .build();
  }

  private static @Nullable CommandResult checkAdmission(
      Run run, SendEvent send, PartitionPolicy policy) {
    RunRecord.Builder record = run.record;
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
    if (isRunToRun(send) && send.getCommittedAt() <= record.getQuotaRefusedUntil()) {
      return Results.create(
          RESULT_CODE_QUOTA_EXCEEDED, "The run was at its quota when the event was sent");
    }
    CommandResult refusal =
        checkQuota(
            record.getUnreadBytes() + record.getReadBytes() + record.getHistoryBytes(),
            send,
            policy);
    if (refusal != null && isRunToRun(send)) {
      record.setQuotaRefusedUntil(send.getCommittedAt());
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
