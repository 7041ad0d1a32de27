package dev.mailrun.engine.outbox;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;

import dev.mailrun.engine.build.RestoredVersions;
import dev.mailrun.engine.child.ChildStops;
import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.ResendWatches;
import dev.mailrun.engine.deadletter.Resends;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.erasure.Erasures;
import dev.mailrun.engine.format.Addressee;
import dev.mailrun.engine.format.Forwarding;
import dev.mailrun.engine.format.PendingResend;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.item.CodecMarks;
import dev.mailrun.engine.key.Memberships;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.ChildOutcome;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.EraseLabels;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SendEventEntry;
import dev.mailrun.protocol.Slots;
import org.jspecify.annotations.Nullable;

/**
 * The messages of a run for other runs. They are derived from its state instead of queued: first
 * the open history entry, then the outcome for the parent, then the ends of subscriptions, then the
 * events for the follow-up run. The first message stays the same until its answer is recorded.
 * {@link Resends} are sent while no derived message is pending, and {@link ChildStops} precede all
 * others.
 */
public final class Outbox {
  private static final CommandResult ALREADY_COMPLETED =
      Results.create(RESULT_CODE_TASK_LOST, "The delivery was already completed");

  private Outbox() {}

  public static boolean hasMessage(Run run) {
    return hasDerivedMessage(run)
        || run.record.getPendingResendsCount() > 0
        || ChildStops.hasBatch(run)
        || Erasures.hasLabelsInFeed(run);
  }

  private static boolean hasDerivedMessage(Run run) {
    return run.record.hasOpenDelivery()
        || run.record.getParentNotificationPending()
        || Memberships.hasMessageWithoutEntry(run)
        || run.record.getForwarding().getNextFound();
  }

  /** Updates the time of the run's OUTBOX entry after a change. */
  public static void updateSchedule(Run run, long now) {
    if (!hasMessage(run)) {
      run.record.clearOutboxSince();
    } else if (run.record.getOutboxSince() == 0) {
      run.record.setOutboxSince(now);
    }
  }

  /** Opens {@code entry}, which starts children or sends an event. */
  public static void openDelivery(Run run, HistoryEntry entry, LogContext context) {
    run.history.openDelivery(entry, context.deliveries().createStamp(context));
    if (!entry.getSendEvent().getKey().isEmpty()) {
      KeyMessages.openSend(run, entry.getSendEvent(), getDeliveryId(run));
    } else if (entry.hasSendEvent() && context.deliveries().bindsSends()) {
      run.record.setAddressee(Addressee.getDefaultInstance());
    }
  }

  public static @Nullable Delivery getNextDelivery(Run run, LogContext context) {
    if (!hasMessage(run)) {
      return null;
    }
    if (Erasures.hasLabelsInFeed(run)) {
      EraseLabels request = Erasures.createLabelRequest(run);
      Command erase =
          Command.newBuilder()
              .setRunId(Slots.findRunId(request.getLink().getSlot()))
              .setEraseLabels(request)
              .build();
      return new Delivery(run.record.getInstanceId(), getDeliveryId(run), erase);
    }
    if (ChildStops.hasBatch(run)) {
      return new Delivery(
          run.record.getInstanceId(),
          ChildStops.getDeliveryId(run),
          ChildStops.buildCommands(run),
          true,
          null);
    }
    if (!hasDerivedMessage(run) && ResendWatches.isCheckFirst(run)) {
      return new Delivery(
          run.record.getInstanceId(), Resends.getDeliveryId(run), ResendWatches.buildLookup(run));
    }
    if (!hasDerivedMessage(run)) {
      Command resend = Resends.buildCommand(run, context);
      return resend.getSend().hasStart() || !context.deliveries().bindsSends()
          ? new Delivery(run.record.getInstanceId(), Resends.getDeliveryId(run), resend)
          : Addressees.createDelivery(
              run,
              Resends.getDeliveryId(run),
              resend,
              run.record.getPendingResends(0).getAddressee());
    }
    if (KeyMessages.isFirst(run)) {
      return KeyMessages.buildDelivery(run, getDeliveryId(run));
    }
    Command.Builder command;
    if (run.record.hasOpenDelivery()) {
      HistoryEntry entry = run.history.getOpenDelivery();
      if (entry.hasStartChild()) {
        return ChildStarts.buildDelivery(run, entry.getStartChild(), getDeliveryId(run), context);
      }
      command = buildSend(run, entry.getSendEvent(), context);
      if (context.deliveries().bindsSends()) {
        return Addressees.createDelivery(
            run, getDeliveryId(run), command.build(), run.record.getAddressee());
      }
    } else if (run.record.getParentNotificationPending()) {
      command = buildParentNotification(run, context);
    } else {
      command = buildForward(run, context);
    }
    return new Delivery(run.record.getInstanceId(), getDeliveryId(run), command.build());
  }

  public static CommandResult completeDelivery(
      Run run, CompleteDelivery completion, LogContext context) {
    RunRecord.Builder record = run.record;
    long deliveryId = completion.getDeliveryId();
    if (deliveryId == ChildStops.getDeliveryId(run)
        && completion.getInstanceId() == record.getInstanceId()) {
      ChildStops.recordAnswers(run, completion.getChildAnswersList(), context);
      return RunResults.OK;
    }
    if (Erasures.hasLabelsInFeed(run)
        && deliveryId == getDeliveryId(run)
        && completion.getInstanceId() == record.getInstanceId()) {
      if (completion.getResult().getCode() == RESULT_CODE_OK) {
        Erasures.recordRemainingRow(run, completion.getResult().getRemainingRowNumber());
      }
      record.setCompletedDeliveryCount(deliveryId);
      return RunResults.OK;
    }
    boolean isResend =
        record.getPendingResendsCount() > 0 && deliveryId == Resends.getDeliveryId(run);
    boolean isPending = isResend || (hasDerivedMessage(run) && deliveryId == getDeliveryId(run));
    if (!isPending || completion.getInstanceId() != record.getInstanceId()) {
      return ALREADY_COMPLETED;
    }
    if (isResend && ResendWatches.isCheckFirst(run)) {
      ResendWatches.completeCheck(run, completion.getReceiver(), context);
      return RunResults.OK;
    }
    if (!isResend && KeyMessages.isFirst(run)) {
      if (!KeyMessages.completeStep(run, completion, context)) {
        return ALREADY_COMPLETED;
      }
      record.setCompletedDeliveryCount(deliveryId);
      return RunResults.OK;
    }
    HistoryEntry entry =
        !isResend && record.hasOpenDelivery()
            ? run.history.getOpenDelivery()
            : HistoryEntry.getDefaultInstance();
    PendingResend resend = isResend ? record.getPendingResends(0) : null;
    boolean needsAddressee =
        context.deliveries().bindsSends()
            && (resend == null
                ? entry.hasSendEvent()
                : resend.getRequest().getStartWorkflow().isEmpty());
    Addressee addressee = resend == null ? record.getAddressee() : resend.getAddressee();
    if (completion.hasReceiver() != (needsAddressee && addressee.getInstanceId() == 0)) {
      return ALREADY_COMPLETED;
    }
    CommandResult answer;
    if (completion.hasReceiver()) {
      answer = bindSend(run, resend, completion.getReceiver(), context);
      if (answer == null) {
        return RunResults.OK;
      }
    } else if (needsAddressee) {
      answer = Addressees.resolveAttempt(completion.getResult());
    } else {
      answer = resolveAnswer(run, resend, completion.getResult(), context);
    }
    if (isResend) {
      Resends.completeResend(run, answer, context);
    } else {
      completeDerivedMessage(run, entry, completion, answer, context);
    }
    return RunResults.OK;
  }

  /** Binds {@code resend} or else the open send, or returns the answer that ends it. */
  private static @Nullable CommandResult bindSend(
      Run run, @Nullable PendingResend resend, CommandResult receiver, LogContext context) {
    RunRecord.Builder record = run.record;
    boolean mayHaveAttempts = resend == null ? !record.hasAddressee() : !resend.hasAddressee();
    long stamp = resend == null ? record.getDeliveryStamp() : resend.getDeliveryStamp();
    if (mayHaveAttempts && context.upgrader().mayHaveReachedPurgedRun(stamp, receiver, context)) {
      return RunResults.RECEIVER_MAY_BE_PURGED;
    }
    if (receiver.getCode() != RESULT_CODE_OK) {
      return receiver;
    }
    var addressee = Addressee.newBuilder().setInstanceId(receiver.getInstanceId());
    if (resend == null) {
      record.setAddressee(addressee);
    } else {
      record.setPendingResends(0, resend.toBuilder().setAddressee(addressee));
    }
    return null;
  }

  private static void completeDerivedMessage(
      Run run,
      HistoryEntry entry,
      CompleteDelivery completion,
      CommandResult answer,
      LogContext context) {
    RunRecord.Builder record = run.record;
    int completedCount = 1;
    if (entry.hasStartChild()) {
      completedCount = ChildStarts.recordAnswers(run, entry.getStartChild(), completion, context);
    } else if (DeliveryRules.isFenced(answer)) {
      record.setDeliveryStamp(Math.max(record.getDeliveryStamp(), answer.getRenewedStamp()));
      completedCount = 0;
    } else if (record.hasOpenDelivery()) {
      resolveSend(run, entry.toBuilder(), answer, context);
    } else if (record.getParentNotificationPending()) {
      record.clearParentNotificationPending();
    } else {
      if (answer.getCode() == RESULT_CODE_UNKNOWN) {
        UnreadEvents.markForwardUnknown(run);
      } else if (isStored(answer)) {
        ResendWatches.addForwardWatch(run, getFollowUpRunId(run), answer, context);
      }
      UnreadEvents.completeForward(run, isStored(answer), context);
    }
    record.setCompletedDeliveryCount(record.getCompletedDeliveryCount() + completedCount);
  }

  /**
   * Each close that forwards events has its own follow-up run. Other resets leave the ID, and with
   * it the idempotency keys, because a restored run need not repeat them.
   */
  public static String getFollowUpRunId(Run run) {
    return Identifiers.formatFollowUpRunId(
        run.runId,
        run.record.getInstanceId()
            + run.getResetCount()
            - run.record.getResetOrBuilder().getCountWithoutFollowUp());
  }

  private static long getDeliveryId(Run run) {
    return run.record.getCompletedDeliveryCount() + 1;
  }

  private static boolean isStored(CommandResult answer) {
    return answer.getCode() == RESULT_CODE_ACCEPTED
        || (answer.getCode() == RESULT_CODE_DUPLICATE && !answer.getConflict());
  }

  private static void resolveSend(
      Run run, HistoryEntry.Builder entry, CommandResult answer, LogContext context) {
    long now = context.now();
    entry
        .getSendEventBuilder()
        .setResult(isStored(answer) ? RESULT_CODE_ACCEPTED : answer.getCode())
        .setSequence(answer.getSequence());
    run.history.resolveDelivery(entry, now);
    run.record.clearAddressee().setDispatchAt(now);
  }

  /**
   * Resolves {@code result} of a message that is bound to no instance, unless it starts a child.
   */
  private static CommandResult resolveAnswer(
      Run run, @Nullable PendingResend resend, CommandResult result, LogContext context) {
    if (resend != null) {
      boolean startsRun = !resend.getRequest().getStartWorkflow().isEmpty();
      return context
          .deliveries()
          .resolveAnswer(result, resend.getDeliveryStamp(), startsRun, context);
    }
    if (run.record.hasOpenDelivery()) {
      return context
          .deliveries()
          .resolveAnswer(result, run.record.getDeliveryStamp(), false, context);
    }
    boolean startsRun = !run.record.getForwarding().getFollowUpStarted();
    return run.record.getParentNotificationPending()
        ? result
        : context.deliveries().resolveAnswer(result, getForwardStamp(run), startsRun, context);
  }

  private static long getForwardStamp(Run run) {
    return Math.max(run.record.getClosedAt(), run.record.getDeliveryStamp());
  }

  private static Command.Builder buildSend(Run run, SendEventEntry entry, LogContext context) {
    SendEvent.Builder send = createSend(run, entry.getName(), entry.getPayload(), context);
    context.deliveries().addressSend(send, run, context);
    return Command.newBuilder().setRunId(entry.getRunId()).setSend(send);
  }

  private static Command.Builder buildParentNotification(Run run, LogContext context) {
    RunRecord.Builder record = run.record;
    ChildOutcome.Builder outcome = ChildOutcome.newBuilder().setStatus(run.getStatus());
    if (record.hasResult()) {
      outcome.setResult(run.payloads.load(record.getResult()));
    }
    if (record.hasFailure()) {
      outcome.setFailure(run.payloads.loadFailure(record.getFailure()));
    }
    Payload payload =
        Payload.newBuilder()
            .setData(outcome.build().toByteString())
            .setContentType("application/x-protobuf")
            .setNeedsCurrentCodec(outcome.getResult().getNeedsCurrentCodec())
            .build();
    SendEvent.Builder send =
        createSend(run, Limits.CHILD_EVENT_PREFIX + run.runId, payload, context)
            .setTargetInstanceId(record.getParentInstanceId())
            .setIsChildFailure(record.getResetOrBuilder().getKeepsClosePolicy());
    if (record.hasParentGeneration()) {
      send.setTargetGeneration(record.getParentGeneration())
          .setReferenceId(Identifiers.formatOutcomeReferenceId(record.getInstanceId()));
    }
    return Command.newBuilder().setRunId(record.getParentRunId()).setSend(send);
  }

  private static Command.Builder buildForward(Run run, LogContext context) {
    Forwarding forwarding = run.record.getForwarding();
    StoredEvent event = run.mailbox.getEvent(forwarding.getNextSequence());
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(event.getName())
            .setReferenceId(event.getReferenceId())
            .setPayload(
                UnreadEvents.loadEventPayload(run, forwarding.getNextSequence(), event, context))
            .setRemainingForwardCount(forwarding.getRemainingCount());
    context.deliveries().addressForward(send, getForwardStamp(run));
    if (!forwarding.getFollowUpStarted()) {
      send.getStartBuilder().setWorkflow(run.record.getUnreadEventPolicy().getFollowUpWorkflow());
      if (context.rules().derivesInstanceIds()) {
        send.getStartBuilder()
            .setInstanceId(
                Identifiers.deriveInstanceId(run.record.getInstanceId(), getFollowUpRunId(run), 0));
      }
      KeySchemes.setInheritedScheme(send.getStartBuilder(), run, context);
      RestoredVersions.addOrigin(send.getStartBuilder(), run.record, context.policy());
      if (run.record.hasInput()) {
        boolean isUnmarked =
            context.rules().storesCodecMarks() && !run.record.hasUnmarkedEventCount();
        send.getStartBuilder()
            .setInput(CodecMarks.markIf(isUnmarked, run.payloads.load(run.record.getInput())));
      }
    }
    return Command.newBuilder().setRunId(getFollowUpRunId(run)).setSend(send);
  }

  /** Returns {@code payload}, which the run's handler has encoded, with its codec mark. */
  static Payload markOwnPayload(Run run, Payload payload, LogContext context) {
    return CodecMarks.markIf(
        context.rules().storesCodecMarks() && CodecMarks.hasEarlierWriter(run.record), payload);
  }

  private static SendEvent.Builder createSend(
      Run run, String name, Payload payload, LogContext context) {
    return SendEvent.newBuilder()
        .setName(name)
        .setReferenceId(
            Identifiers.formatDeliveryReferenceId(run.record.getInstanceId(), getDeliveryId(run)))
        .setPayload(markOwnPayload(run, payload, context));
  }
}
