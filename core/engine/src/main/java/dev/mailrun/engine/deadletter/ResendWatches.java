package dev.mailrun.engine.deadletter;

import static dev.mailrun.protocol.EventState.EVENT_STATE_FORWARDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.PendingResend;
import dev.mailrun.engine.format.Resend;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FindReceiver;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Query;

/**
 * Keeps a run or key while an event of a key that it has re-sent or forwarded may be a dead letter
 * of the target. The key keeps the event's reference ID for that long, because it has the letter
 * itself or asks whether the run exists.
 *
 * <p>The watched letters form a stack, which is linked through the mailbox. Once per retention the
 * outbox asks the target of the top one. A letter depends only on later re-sends of its event, so
 * runs that have re-sent events to each other do not keep each other for ever.
 */
public final class ResendWatches {
  private ResendWatches() {}

  public static boolean hasWatch(Run run) {
    return run.record.getWatchedResendSequence() != 0;
  }

  /** Follows the acceptance of {@code letter}, whose re-send has the answer. */
  static void addWatch(Run run, long sequence, StoredEvent.Builder letter, LogContext context) {
    if (needsWatch(run, letter.getReferenceId(), context)) {
      letter.getResendBuilder().setPreviousWatchedSequence(run.record.getWatchedResendSequence());
      run.record.setWatchedResendSequence(sequence);
    }
  }

  /** Precedes the completion of a forward, which the follow-up run has stored as {@code answer}. */
  public static void addForwardWatch(
      Run run, String followUpRunId, CommandResult answer, LogContext context) {
    long sequence = run.record.getForwarding().getNextSequence();
    StoredEvent.Builder event = run.mailbox.getEvent(sequence).toBuilder();
    if (needsWatch(run, event.getReferenceId(), context)) {
      event
          .clearResend()
          .getResendBuilder()
          .setTargetRunId(followUpRunId)
          .getAnswerBuilder()
          .setSequence(answer.getSequence());
      addWatch(run, sequence, event, context);
      run.mailbox.setEvent(sequence, event);
    }
  }

  /** An event that was re-sent before may be from a key, which its reference ID does not name. */
  private static boolean needsWatch(Run run, String referenceId, LogContext context) {
    return context.rules().watchesResentEvents()
        && (run.isKey()
            || !Keys.parseReference(referenceId).key().isEmpty()
            || Identifiers.isResendReferenceId(referenceId));
  }

  /** Returns the log time of the next check, or {@link Long#MAX_VALUE}. */
  public static long computeCheckTime(Run run, LogContext context) {
    return hasWatch(run)
            && (run.isClosed() || run.isKey())
            && run.record.getPendingResendsCount() == 0
        ? context.computeExpiryTime(Math.max(run.record.getResentAt(), run.record.getClosedAt()))
        : Long.MAX_VALUE;
  }

  /** Gives the outbox the check of the top letter, if that is due at the log time {@code now}. */
  public static void beginDueCheck(Run run, long now, LogContext context) {
    if (computeCheckTime(run, context) <= now) {
      long sequence = run.record.getWatchedResendSequence();
      Resend resend = run.mailbox.getEvent(sequence).getResend();
      run.record
          .addPendingResendsBuilder()
          .setCheckedSequence(resend.getAnswer().getSequence())
          .getRequestBuilder()
          .setSequence(sequence)
          .setTargetRunId(resend.getTargetRunId());
    }
  }

  /** Returns whether the first pending re-send is a check. */
  public static boolean isCheckFirst(Run run) {
    return run.record.getPendingResendsCount() > 0
        && run.record.getPendingResendsOrBuilder(0).hasCheckedSequence();
  }

  public static Query buildLookup(Run run) {
    PendingResend check = run.record.getPendingResends(0);
    long sequence = check.getRequest().getSequence();
    StoredEvent event = run.mailbox.getEvent(sequence);
    Query.Builder lookup = Query.newBuilder().setRunId(check.getRequest().getTargetRunId());
    lookup
        .getFindReceiverBuilder()
        .setUnresolvedSequence(check.getCheckedSequence())
        .addReferenceIds(
            event.getState() == EVENT_STATE_FORWARDED
                ? event.getReferenceId()
                : Identifiers.formatResendReferenceId(run.record.getInstanceId(), sequence, ""));
    return lookup.build();
  }

  /** Returns whether the event of {@code lookup} is a dead letter, or can still become one. */
  public static boolean isUnresolved(Run target, FindReceiver lookup) {
    long sequence = lookup.getUnresolvedSequence();
    // A reset makes events unread again, and the follow-up run has yet to get or refuse others.
    boolean isFinal =
        target.isClosed()
            && (target.getStatus() != RUN_STATUS_FAILED || target.record.getHistoryPurged())
            && target.record.getForwardingOrBuilder().getRemainingCount() == 0
            && !target.record.hasReadSearch();
    if ((isFinal && target.record.getDeadLetterCount() == 0 && !hasWatch(target))
        || !target.mailbox.hasEvent(sequence)) {
      return false;
    }
    StoredEvent event = target.mailbox.getEvent(sequence);
    // An erasure of either run replaces the key in its copy of a forwarded event's reference ID.
    String storedId = Keys.parseReference(event.getReferenceId()).referenceId();
    return lookup.getReferenceIdsList().stream()
            .anyMatch(prefix -> storedId.startsWith(Keys.parseReference(prefix).referenceId()))
        && (!isFinal
            || DeadLetters.isUnacknowledged(target, sequence, event)
            || event.getResend().hasPreviousWatchedSequence());
  }

  /** Records the {@code answer} to the pending check. Later re-sends wait behind it. */
  public static void completeCheck(Run run, CommandResult answer, LogContext context) {
    RunRecord.Builder record = run.record;
    long sequence = record.getPendingResends(0).getRequest().getSequence();
    record.removePendingResends(0).setCompletedResendCount(record.getCompletedResendCount() + 1);
    if (answer.getCode() == RESULT_CODE_OK) {
      record.setResentAt(context.now());
    } else {
      StoredEvent.Builder letter = run.mailbox.getEvent(sequence).toBuilder();
      record.setWatchedResendSequence(letter.getResend().getPreviousWatchedSequence());
      letter.getResendBuilder().clearPreviousWatchedSequence();
      run.mailbox.setEvent(sequence, letter);
    }
  }
}
