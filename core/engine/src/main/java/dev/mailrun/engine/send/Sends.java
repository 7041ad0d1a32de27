package dev.mailrun.engine.send;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_FORCE_REQUIRED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PREDECESSOR_MISSING;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_EVENTS;

import dev.mailrun.engine.child.ChildStops;
import dev.mailrun.engine.child.Children;
import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.item.Match;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.reply.Replies;
import dev.mailrun.engine.retention.Retention;
import dev.mailrun.engine.wait.Waits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accepts, deduplicates or refuses an event. */
public final class Sends {
  private static final CommandResult PREDECESSOR_MISSING =
      Results.create(RESULT_CODE_PREDECESSOR_MISSING, "The name of a preceding event is closed");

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
    if (send.getAwaitsReply()) {
      result = Replies.addAddress(result, run, send);
    }
    boolean isFromClient = !isRunToRun(send) && targetInstanceId == 0;
    return isFromClient ? Retention.addRemainingRetention(result, run, context) : result;
  }

  private static CommandResult storeEvent(
      Run run, Command command, boolean isNewRun, LogContext context) {
    SendEvent send = command.getSend();
    long originalSequence = run.mailbox.findSequence(send.getReferenceId());
    if (originalSequence != 0) {
      return describeDuplicate(run, send, originalSequence, context);
    }
    CommandResult earlierAnswer = checkEarlierResend(run, send, context);
    if (earlierAnswer != null) {
      return earlierAnswer;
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

  /**
   * Returns the answer to a re-send whose event 0.1.0 may have delivered, or null. That release
   * stored a re-sent event exactly like one of a client, so only the operator can tell them apart.
   * The equal event stays as long as the run, so the refusal holds for every delayed attempt.
   */
  private static @Nullable CommandResult checkEarlierResend(
      Run run, SendEvent send, LogContext context) {
    String earlierId = send.getEarlierReferenceId();
    long sequence = earlierId.isEmpty() ? 0 : run.mailbox.findSequence(earlierId);
    if (sequence == 0 || compareEvent(run, send, sequence) == Match.DIFFERENT) {
      return null;
    }
    if (context.rules().refusesAmbiguousResends()) {
      return RunResults.createRefusal(
          RESULT_CODE_FORCE_REQUIRED,
          "Its event %d has the same reference ID, name and payload. If that is a re-send by release 0.1.0, acknowledge the dead letter. Otherwise set forceDuplicate (--force-duplicate) to store both"
              .formatted(sequence),
          run);
    }
    return context.rules().isTakenForResend(run, send, sequence)
        ? describeDuplicate(run, send, sequence, context)
        : null;
  }

  /** Returns a refusal if {@code send} does not fit a run that already uses {@code usedBytes}. */
  static @Nullable CommandResult checkQuota(long usedBytes, SendEvent send, LogContext context) {
    PartitionPolicy policy = context.policy();
    int reservedBytes =
        context.rules().reservesPrecedingBytes() ? Math.max(send.getPrecedingBytes(), 0) : 0;
    long freeBytes = policy.getRunQuotaBytes() - usedBytes - Mailbox.computeQuotaBytes(send);
    // Child outcomes and forwarded events were already accepted elsewhere.
    if (freeBytes >= reservedBytes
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
                + " bytes")
        .toBuilder()
        .setExceedsQuotaAlone(
            reservedBytes > 0 && freeBytes < 0 && context.rules().marksQuotaRefusals())
        .build();
  }

  private static CommandResult describeDuplicate(
      Run run, SendEvent send, long sequence, LogContext context) {
    Match match = compareEvent(run, send, sequence);
    return RunResults.createBuilder(RESULT_CODE_DUPLICATE, run)
        .setSequence(sequence)
        .setConflict(match == Match.DIFFERENT)
        .setConflictUnknown(match == Match.UNKNOWN && context.rules().reportsUnknownConflicts())
        .build();
  }

  private static Match compareEvent(Run run, SendEvent send, long sequence) {
    if (run.record.hasErasure()) {
      return Match.UNKNOWN;
    }
    StoredEvent original = run.mailbox.getEvent(sequence);
    return original.getName().equals(send.getName())
        ? run.mailbox.comparePayload(sequence, original, send.getPayload().getData())
        : Match.DIFFERENT;
  }

  private static @Nullable CommandResult checkAdmission(
      Run run, SendEvent send, LogContext context) {
    RunRecord.Builder record = run.record;
    CommandResult refusal = context.deliveries().checkNewEvent(run, send, context);
    if (refusal != null) {
      return refusal;
    }
    if (run.isClosed() && !isKeptForReset(run, send, context)) {
      return RunResults.createRunClosed(run);
    }
    if (!run.mailbox.isNameOpen(send.getName())) {
      return record.getMailboxClosed()
          ? RunResults.createRefusal(
              RESULT_CODE_RUN_CLOSED, "The mailbox of the run is closed", run)
          : RunResults.createRefusal(
              RESULT_CODE_EVENT_CLOSED, "A timeout closed the event name", run);
    }
    if (hasClosedPrecedingName(run.mailbox, send)) {
      return PREDECESSOR_MISSING;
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

  static boolean hasClosedPrecedingName(Mailbox mailbox, SendEvent send) {
    for (int index = 0; index < send.getPrecedingNamesCount(); index++) {
      if (!mailbox.isNameOpen(send.getPrecedingNames(index))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a closed run accepts {@code send}: a child's outcome while it can be reset, and
   * the buffered events of the keys that a pending reset of version 4 claims.
   */
  private static boolean isKeptForReset(Run run, SendEvent send, LogContext context) {
    if (Mailbox.isChildOutcomeName(send.getName())) {
      return run.getStatus() == RUN_STATUS_FAILED
          && !run.record.getHistoryPurged()
          && context.rules().preparesResets();
    }
    // Only a delivery from a key's queue has the key in its reference ID, and no address or stamp.
    return run.hasPendingReset()
        && !send.hasKey()
        && !isRunToRun(send)
        && !Keys.parseReference(send.getReferenceId()).key().isEmpty();
  }

  private static long acceptEvent(Run run, SendEvent send, LogContext context) {
    if (send.getRemainingForwardCount() == 1) {
      run.record.clearAwaitingForwards();
    }
    if (!send.getIsChildFailure()) {
      ChildStops.recordOutcome(run, send);
      return appendEvent(run, send, context);
    }
    long sequence = appendEvent(run, send, context);
    run.mailbox.setEvent(
        sequence, run.mailbox.getEvent(sequence).toBuilder().setIsChildFailure(true));
    return sequence;
  }

  private static long appendEvent(Run run, SendEvent send, LogContext context) {
    long now = context.now();
    if (Children.isObsoleteOutcome(run, send)) {
      return run.mailbox.appendDiscarded(send, now);
    }
    if (!Waits.isWaitingFor(run, send.getName())) {
      long sequence = run.mailbox.appendUnread(send, now);
      if (run.isClosed()) {
        UnreadEvents.recordLateEvent(run, sequence, send.getName());
      }
      return sequence;
    }
    long sequence = run.mailbox.appendRead(send, now);
    List<Long> sequences = List.of(sequence);
    LastReads.recordWait(run, run.record.getOpenWait(), sequences, context);
    Waits.resolveOpenWait(run, WAIT_RESOLUTION_EVENTS, sequences, now);
    return sequence;
  }
}
