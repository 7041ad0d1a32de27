package dev.mailrun.engine.outbox;

import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_RELEASE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_IN_USE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.KeyStep;
import dev.mailrun.engine.format.Membership;
import dev.mailrun.engine.format.PendingReset;
import dev.mailrun.engine.format.PendingResetOrBuilder;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.key.Memberships;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.ClaimKey;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyAddress;
import dev.mailrun.protocol.KeyAnswer;
import dev.mailrun.protocol.KeyEntry;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.KeyRouting;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SendEventEntry;
import java.util.List;

/**
 * The messages of a run for keys: its open claim, subscription, release or send, and the ends of
 * its subscriptions once it has closed. Each can take several steps, and each step is a delivery
 * whose answer is logged before the next leaves.
 */
public final class KeyMessages {
  private KeyMessages() {}

  /** Records {@code entry}, and returns whether it has received its outcome at once. */
  public static boolean openOperation(Run run, KeyEntry entry, LogContext context) {
    ResultCode result = Memberships.beginOperation(run, entry, context);
    HistoryEntry.Builder recorded =
        HistoryEntry.newBuilder().setKey(entry.toBuilder().clearResult());
    if (result == null) {
      run.history.openDelivery(recorded.build(), 0);
    } else {
      recorded.getKeyBuilder().setResult(result);
      run.history.append(recorded, List.of(), context.now());
    }
    return result != null;
  }

  /** Binds a send that opens now to the record of its key, which names its route. */
  static void openSend(Run run, SendEventEntry entry, long deliveryId) {
    run.record
        .getKeysBuilder()
        .setStep(
            KeyStep.newBuilder()
                .setReceiverId(Keys.formatRecordId(entry.getKey()))
                .setAddress(
                    KeyAddress.newBuilder().setKey(entry.getKey()).setBuffer(entry.getBuffer()))
                .setFirstDeliveryId(deliveryId));
  }

  /** Returns whether the first derived message of the run is one of these. */
  static boolean isFirst(Run run) {
    if (!run.record.hasKeys()) {
      return false;
    }
    if (run.record.hasOpenDelivery()) {
      return getStep(run).hasAddress() || run.history.getOpenDelivery().hasKey();
    }
    return !run.record.getParentNotificationPending() && Memberships.hasMessageWithoutEntry(run);
  }

  static Delivery buildDelivery(Run run, long deliveryId) {
    long instanceId = run.record.getInstanceId();
    KeyStep step = getStep(run);
    if (step.hasQuestion()) {
      Query lookup =
          Query.newBuilder()
              .setRunId(step.getQuestion().getMember().getRunId())
              .setReadKeyReferences(step.getQuestion())
              .build();
      return new Delivery(instanceId, deliveryId, lookup);
    }
    return new Delivery(
        instanceId, deliveryId, step.hasAddress() ? buildSend(run) : buildClaim(run));
  }

  /** Returns false if {@code completion} answers another kind of step. */
  static boolean completeStep(Run run, CompleteDelivery completion, LogContext context) {
    if (completion.hasReceiver() != getStep(run).hasQuestion()) {
      return false;
    }
    CommandResult answer =
        completion.hasReceiver() ? completion.getReceiver() : completion.getResult();
    if (getStep(run).hasAddress()) {
      completeSendStep(run, answer, context);
    } else {
      completeClaimStep(run, answer, context);
    }
    return true;
  }

  private static Command buildClaim(Run run) {
    KeyEntry entry = getOperation(run);
    Membership membership = requireNonNull(Memberships.findMembership(run, entry.getKey()));
    ClaimKey.Builder claim =
        ClaimKey.newBuilder()
            .setOperation(entry.getOperation())
            .setMember(
                KeyMember.newBuilder()
                    .setRunId(run.runId)
                    .setInstanceId(run.record.getInstanceId())
                    .setClaimId(membership.getClaimId()))
            .setEventCount(run.mailbox.getEventCount())
            .setDeliveryStamp(membership.getDeliveryStamp())
            .setRefusesRedirection(
                run.hasPendingReset()
                    && !run.record.getReset().getPending().getRequest().getForce());
    PendingResetOrBuilder reset = run.record.getResetOrBuilder().getPendingOrBuilder();
    claim.setReserves(reset.getReservesKeys()).setDryRun(reset.getRequest().getDryRun());
    if (getStep(run).hasHandover()) {
      claim.setHandover(getStep(run).getHandover());
    }
    return Command.newBuilder()
        .setRunId(Keys.formatRecordId(entry.getKey()))
        .setClaimKey(claim)
        .build();
  }

  private static void completeClaimStep(Run run, CommandResult answer, LogContext context) {
    KeyEntry entry = getOperation(run);
    Membership.Builder membership =
        requireNonNull(Memberships.findMembership(run, entry.getKey())).toBuilder();
    KeyStep.Builder step = run.record.getKeysBuilder().clearStep().getStepBuilder();
    KeyAnswer details = answer.getKey();
    boolean isJoining = entry.getOperation() != KEY_OPERATION_RELEASE;
    if (DeliveryRules.isFenced(answer)) {
      Memberships.setMembership(
          run,
          membership.setDeliveryStamp(
              Math.max(membership.getDeliveryStamp(), answer.getRenewedStamp())));
    } else if (details.hasHandover()) {
      step.setHandover(details.getHandover());
    } else if (details.hasRoute()) {
      step.getQuestionBuilder()
          .setKey(entry.getKey())
          .setMember(details.getRoute().getRun())
          .setAfterSequence(details.getCopiedSequence());
    } else if (run.hasPendingReset() && answer.getCode() == RESULT_CODE_OK) {
      // The membership stays pending, so that senders wait for the result of the reset.
      PendingReset.Builder reset = run.record.getResetBuilder().getPendingBuilder();
      reset.setGrantedCount(reset.getGrantedCount() + 1);
      Memberships.setMembership(run, membership.setHasQueuedEvents(details.getHasQueuedEvents()));
    } else if (run.hasPendingReset()) {
      refuseReset(
          run,
          entry,
          switch (answer.getCode()) {
            case RESULT_CODE_KEY_IN_USE -> "is in use by another run";
            case RESULT_CODE_RESET_REFUSED -> answer.getMessage();
            default -> "is refused: " + answer.getMessage();
          });
    } else if (isJoining && answer.getCode() == RESULT_CODE_OK) {
      Memberships.setMembership(run, membership.clearIsPending());
      resolveOperation(run, RESULT_CODE_OK, context);
    } else if (!isJoining || membership.getQueuePosition() == 0) {
      // Otherwise a later attempt than the refused one has got the key and its events, which
      // stands.
      Memberships.removeMembership(run, entry.getKey());
      resolveOperation(run, answer.getCode(), context);
    }
  }

  private static void refuseReset(Run run, KeyEntry entry, String cause) {
    run.record
        .getResetBuilder()
        .getPendingBuilder()
        .setRefusal("Key \"%s\" %s".formatted(entry.getKey(), cause));
  }

  private static void resolveOperation(Run run, ResultCode result, LogContext context) {
    if (run.isClosed()) {
      return;
    }
    if (run.record.hasOpenDelivery()) {
      Memberships.resolveOperation(run, run.history.getOpenDelivery(), result, context.now());
    } else {
      run.record.getKeysBuilder().clearStep();
      Memberships.updateAwaitedEvents(run);
    }
    run.record.setDispatchAt(context.now());
  }

  private static KeyEntry getOperation(Run run) {
    return run.record.hasOpenDelivery()
        ? run.history.getOpenDelivery().getKey()
        : Memberships.getOperationWithoutEntry(run);
  }

  private static Command buildSend(Run run) {
    KeyStep step = getStep(run);
    SendEventEntry entry = run.history.getOpenDelivery().getSendEvent();
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(entry.getName())
            .setReferenceId(
                Identifiers.formatDeliveryReferenceId(
                    run.record.getInstanceId(), step.getFirstDeliveryId()))
            .setPayload(entry.getPayload())
            .setKey(step.getAddress())
            .setTargetInstanceId(step.getAddress().getInstanceId())
            .setDeliveryStamp(run.record.getDeliveryStamp());
    return Command.newBuilder()
        .setRunId(step.getReceiverId())
        .setSend(send)
        .setCallerPrefix(entry.getCallerPrefix())
        .build();
  }

  private static void completeSendStep(Run run, CommandResult result, LogContext context) {
    RunRecord.Builder record = run.record;
    Command attempt = buildSend(run);
    // A key forgets a queued event after the run retention, as a purged run does.
    CommandResult answer =
        result.getCode() == RESULT_CODE_QUEUED
            ? result
            : context
                .deliveries()
                .resolveAnswer(
                    result,
                    record.getDeliveryStamp(),
                    Keys.isRecordId(attempt.getRunId()),
                    context);
    Command next = KeyRouting.findNextAttempt(attempt, answer);
    if (DeliveryRules.isFenced(answer)) {
      record.setDeliveryStamp(Math.max(record.getDeliveryStamp(), answer.getRenewedStamp()));
    } else if (next != null) {
      record.setDeliveryStamp(
          Math.max(record.getDeliveryStamp(), context.deliveries().createStamp(context)));
      record
          .getKeysBuilder()
          .getStepBuilder()
          .setReceiverId(next.getRunId())
          .setAddress(next.getSend().getKey());
    } else {
      resolveSend(run, KeyRouting.addRunId(attempt, answer), context.now());
    }
  }

  private static void resolveSend(Run run, CommandResult answer, long now) {
    ResultCode result = answer.getCode();
    if (result == RESULT_CODE_DUPLICATE) {
      // Only this send has the reference ID, so the original is one of its attempts.
      result = answer.getSequence() == 0 ? RESULT_CODE_QUEUED : RESULT_CODE_ACCEPTED;
    }
    HistoryEntry.Builder entry = run.history.getOpenDelivery().toBuilder();
    entry
        .getSendEventBuilder()
        .clearCallerPrefix()
        .setResult(result)
        .setRunId(answer.getKey().getRunId())
        .setSequence(answer.getSequence());
    run.history.resolveDelivery(entry, now);
    run.record.setDispatchAt(now).getKeysBuilder().clearStep();
  }

  private static KeyStep getStep(Run run) {
    return run.record.getKeysOrBuilder().getStep();
  }
}
