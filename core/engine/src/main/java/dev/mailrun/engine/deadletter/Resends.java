package dev.mailrun.engine.deadletter;

import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNREAD;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DEAD_LETTER_RESOLVED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_FORCE_REQUIRED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;

import dev.mailrun.engine.build.RestoredVersions;
import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.Addressee;
import dev.mailrun.engine.format.PendingResend;
import dev.mailrun.engine.format.Resend;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;

/**
 * Moves dead letters to other runs through the outbox.
 *
 * <p>A dead letter reaches at most one run. Its target is recorded before the first attempt leaves,
 * and no other target or acknowledgement is admitted until an answer is recorded. An acceptance is
 * final. A refusal frees the letter, which is safe because it holds for every attempt that may
 * still be in flight; see {@link DeliveryRules}.
 *
 * <p>An open run can commit a message while a re-send is in flight, so re-sends have delivery IDs
 * of their own, the negative numbers.
 */
public final class Resends {
  private static final int MAX_PENDING_COUNT = 64;
  private static final CommandResult PENDING =
      Results.create(RESULT_CODE_OK, "The re-send is pending");

  private Resends() {}

  static boolean isPending(StoredEvent letter) {
    return letter.hasResend() && !letter.getResend().hasAnswer();
  }

  static boolean isAccepted(StoredEvent letter) {
    return letter.getResend().getAnswer().getCode() == RESULT_CODE_ACCEPTED;
  }

  /** Returns OK while the re-send is pending, and afterwards the answer of the target. */
  static CommandResult applyResend(Run run, ResendDeadLetter request, LogContext context) {
    StoredEvent letter = DeadLetters.findDeadLetter(run, request.getSequence());
    if (letter == null) {
      return DeadLetters.createNotFound(run, request.getSequence());
    }
    Resend last = letter.getResend();
    if (last.hasAnswer() && last.getRequestToken() == request.getRequestToken()) {
      return last.getAnswer();
    }
    if (!isPending(letter) && !isAccepted(letter)) {
      return beginResend(run, request, letter, context);
    }
    if (!last.getTargetRunId().equals(request.getTargetRunId())) {
      return createAlreadyResent(run, letter, context);
    }
    return isPending(letter)
        ? PENDING
        : last.getAnswer().toBuilder().setCode(RESULT_CODE_DUPLICATE).build();
  }

  /** The answer is retryable while the target may still refuse {@code letter}. */
  static CommandResult createAlreadyResent(Run run, StoredEvent letter, LogContext context) {
    return RunResults.createRefusal(
        isPending(letter) && context.rules().retriesDuringResend()
            ? RESULT_CODE_UNAVAILABLE
            : RESULT_CODE_DEAD_LETTER_RESOLVED,
        "The dead letter %s re-sent to run \"%s\""
            .formatted(isPending(letter) ? "is being" : "was", letter.getResend().getTargetRunId()),
        run);
  }

  /** Returns the delivery ID of the first pending re-send. */
  public static long getDeliveryId(Run run) {
    return -run.record.getCompletedResendCount() - 1;
  }

  /** Returns the command of the first pending re-send. */
  public static Command buildCommand(Run run, LogContext context) {
    PendingResend pending = run.record.getPendingResends(0);
    ResendDeadLetter request = pending.getRequest();
    long instanceId = run.record.getInstanceId();
    StoredEvent letter = run.mailbox.getEvent(request.getSequence());
    String suffix =
        request.getReferenceId().isEmpty()
            ? Keys.parseReference(letter.getReferenceId()).referenceId()
            : request.getReferenceId();
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(request.getName().isEmpty() ? letter.getName() : request.getName())
            .setReferenceId(
                Identifiers.formatResendReferenceId(instanceId, request.getSequence(), suffix))
            .setPayload(UnreadEvents.loadEventPayload(run, request.getSequence(), letter, context))
            .setDeliveryStamp(pending.getDeliveryStamp());
    // In the dead letter's own run, the equal event would be the dead letter.
    boolean isToOwnRun =
        request.getTargetRunId().equals(run.runId) && context.rules().refusesAmbiguousResends();
    if (run.record.getHasVersion1DeadLetters() && !request.getForceDuplicate() && !isToOwnRun) {
      send.setEarlierReferenceId(suffix).setSourceClosedAt(run.record.getClosedAt());
    }
    if (!request.getStartWorkflow().isEmpty()) {
      send.getStartBuilder()
          .setWorkflow(request.getStartWorkflow())
          .setInstanceId(
              Identifiers.deriveInstanceId(
                  instanceId, request.getTargetRunId(), -request.getSequence()));
      KeySchemes.setInheritedScheme(send.getStartBuilder(), run, context);
      RestoredVersions.addOrigin(send.getStartBuilder(), run.record, context.policy());
    }
    return Command.newBuilder().setRunId(request.getTargetRunId()).setSend(send).build();
  }

  /** Records the target's {@code answer} to the first pending re-send. */
  public static void completeResend(Run run, CommandResult answer, LogContext context) {
    RunRecord.Builder record = run.record;
    PendingResend pending = record.getPendingResends(0);
    if (DeliveryRules.isFenced(answer)) {
      long stamp = Math.max(pending.getDeliveryStamp(), answer.getRenewedStamp());
      record.setPendingResends(0, pending.toBuilder().setDeliveryStamp(stamp));
      return;
    }
    long sequence = pending.getRequest().getSequence();
    record.removePendingResends(0).setCompletedResendCount(record.getCompletedResendCount() + 1);
    StoredEvent.Builder letter = run.mailbox.getEvent(sequence).toBuilder();
    CommandResult.Builder recorded = letter.getResendBuilder().setAnswer(answer).getAnswerBuilder();
    // Only this dead letter has the reference ID, so a duplicate is an earlier attempt.
    if (answer.getCode() == RESULT_CODE_ACCEPTED || answer.getCode() == RESULT_CODE_DUPLICATE) {
      recorded.setCode(RESULT_CODE_ACCEPTED);
      record.setResentAt(context.now());
      ResendWatches.addWatch(run, sequence, letter, context);
      DeadLetters.markAcknowledged(run, sequence, letter, context);
    } else if (answer.getCode() == RESULT_CODE_UNKNOWN) {
      recorded.setPermanent(true);
      run.mailbox.setEvent(sequence, letter.setDeliveryUnknown(true));
    } else {
      recorded.setMessage("The target refused the event. " + answer.getMessage());
      run.mailbox.setEvent(sequence, letter);
    }
  }

  private static CommandResult beginResend(
      Run run, ResendDeadLetter request, StoredEvent letter, LogContext context) {
    if (letter.getAcknowledged()) {
      return RunResults.createRefusal(
          RESULT_CODE_DEAD_LETTER_RESOLVED, "The dead letter is acknowledged", run);
    }
    if (!request.getForce() && DeadLetters.getCause(run, letter) != DEAD_LETTER_CAUSE_UNREAD) {
      return RunResults.createRefusal(
          RESULT_CODE_FORCE_REQUIRED,
          "A handler may have received the event, so it may have had effects. Check its completed steps, and set force to re-send it",
          run);
    }
    Resend last = letter.getResend();
    // A request that had force from the start is no decision to risk a second delivery.
    if (last.getAnswer().getCode() == RESULT_CODE_UNKNOWN
        && last.getTargetRunId().equals(request.getTargetRunId())) {
      return RunResults.createRefusal(
          RESULT_CODE_DEAD_LETTER_RESOLVED,
          "Run \"%s\" may have stored the dead letter before its retention ended. Acknowledge it, or re-send it to another runId"
              .formatted(last.getTargetRunId()),
          run);
    }
    if (run.record.getPendingResendsCount() == MAX_PENDING_COUNT) {
      return Results.create(
          RESULT_CODE_OVERLOADED, "The run has " + MAX_PENDING_COUNT + " pending re-sends");
    }
    var resend =
        Resend.newBuilder()
            .setTargetRunId(request.getTargetRunId())
            .setRequestToken(request.getRequestToken());
    run.mailbox.setEvent(request.getSequence(), letter.toBuilder().setResend(resend));
    var pending =
        PendingResend.newBuilder()
            .setRequest(request)
            .setDeliveryStamp(context.deliveries().createStamp(context));
    if (context.deliveries().bindsSends()) {
      pending.setAddressee(Addressee.getDefaultInstance());
    }
    run.record.addPendingResends(pending);
    return PENDING;
  }
}
