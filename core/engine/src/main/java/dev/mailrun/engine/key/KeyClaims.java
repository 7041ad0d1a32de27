package dev.mailrun.engine.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_MOVED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.KeyReceiver;
import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.engine.format.KeyRecordOrBuilder;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.protocol.ClaimKey;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.KeyAnswer;
import dev.mailrun.protocol.KeyHandover;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.KeyRoute;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Results;
import java.util.Map;

/**
 * Decides claims and subscriptions at the key.
 *
 * <p>The key never refuses a run because of another. It names a member that is in the way, the
 * claimant asks that run, and returns with the proof that it has left. A delayed attempt of a claim
 * that its run has given up is harmless: it leaves a last holder like any other. A delayed attempt
 * of a subscription would be counted, so each answer that can end one raises the delivery fence.
 */
final class KeyClaims {
  private static final CommandResult DELIVERY_PENDING =
      Results.create(RESULT_CODE_UNAVAILABLE, "The key is delivering its queued events");
  private static final CommandResult TOO_MANY_SUBSCRIBERS =
      Results.create(RESULT_CODE_QUOTA_EXCEEDED, "The key has too many subscribers");

  private static final CommandResult RESERVED =
      RunResults.OK.toBuilder().setKey(KeyAnswer.newBuilder().setHasQueuedEvents(true)).build();

  private KeyClaims() {}

  static CommandResult applyClaim(Run key, Command command, boolean isNewKey, LogContext context) {
    ClaimKey claim = command.getClaimKey();
    if (claim.hasHandover()) {
      applyHandover(key, claim.getHandover(), context);
    }
    return switch (claim.getOperation()) {
      case KEY_OPERATION_CLAIM -> claimKey(key, claim, context);
      case KEY_OPERATION_SUBSCRIBE -> subscribe(key, command, isNewKey, context);
      default -> {
        KeyRecords.raiseFence(key, claim.getDeliveryStamp());
        yield Subscribers.endSubscription(key, claim.getMember(), context)
            ? RunResults.OK
            : DELIVERY_PENDING;
      }
    };
  }

  private static void applyHandover(Run key, KeyHandover handover, LogContext context) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    if (!state.getHolder().getMember().equals(handover.getMember())) {
      Subscribers.endSubscription(key, handover.getMember(), context);
    } else if (handover.getAfterSequence() == state.getCopiedSequence()
        && !KeyRecords.isHolderReceiving(key)) {
      KeyReferences.addHandover(key, handover, context);
      if (handover.getEventsCount() > 0) {
        KeyRedirections.recordReceiver(state, handover.getMember());
      }
      state.setCopiedSequence(handover.getLastSequence());
      if (!handover.getHasMore()) {
        if (context.rules().reservesKeysAtReset()
            && !state.hasExaminedLetterCount()
            && state.getFirstEvent() <= state.getHolder().getEnd()
            && state.getCursorsOrBuilder().getReleasedCount() == 0) {
          // Version 4 has granted the claim without examining the dead letters. No event that was
          // queued since has become one, so only earlier holders can have missed them.
          KeyRedirections.recordExpiredEvents(key, handover.getMember());
          KeyRedirections.recordHolder(state, handover.getMember());
        }
        KeyRecords.forgetHolder(key);
      }
    }
  }

  private static CommandResult claimKey(Run key, ClaimKey claim, LogContext context) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    if (!state.hasHolder()) {
      KeyMember subscriber = Subscribers.findSubscriber(key);
      if (subscriber != null) {
        // The key has the reference IDs of a subscriber's events.
        return createQuestion(subscriber, Long.MAX_VALUE);
      }
      if (state.getBucketsCount() > 0) {
        return DELIVERY_PENDING;
      }
      if (context.rules().reservesKeysAtReset()) {
        KeyRedirections.recordExpiredEvents(key, claim.getMember());
      }
      CommandResult refusal =
          claim.getRefusesRedirection()
              ? KeyRedirections.findRefusal(state, claim.getMember())
              : null;
      if (refusal != null) {
        return refusal;
      }
      if (claim.getDryRun()) {
        return RunResults.OK;
      }
      KeyRedirections.recordHolder(state, claim.getMember());
      state
          .setHolder(createFirstReceiver(state, claim).setEnd(state.getEndEvent()))
          .setCopiedSequence(claim.getEventCount())
          .setHolderDueAt(Millis.addSaturated(context.now(), context.policy().getRunRetentionMs()));
      KeySchedule.recordHolderExists(state, 0, context);
      KeyRecords.advanceEpoch(key);
    }
    return state.getHolder().getMember().equals(claim.getMember())
        ? answerMember(claim, KeyRecords.isHolderReceiving(key))
        : referToHolder(key);
  }

  private static CommandResult answerMember(ClaimKey claim, boolean hasQueuedEvents) {
    if (!hasQueuedEvents) {
      return RunResults.OK;
    }
    return claim.getReserves() ? RESERVED : DELIVERY_PENDING;
  }

  private static CommandResult subscribe(
      Run key, Command command, boolean isNewKey, LogContext context) {
    ClaimKey claim = command.getClaimKey();
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    if (state.hasHolder()) {
      KeyRecords.raiseFence(key, claim.getDeliveryStamp());
      return referToHolder(key);
    }
    int bucket = Subscribers.computeBucket(claim.getMember());
    Map<KeyMember, KeyReceiver> receivers = Subscribers.loadBucket(key, bucket);
    KeyReceiver receiver = receivers.get(claim.getMember());
    if (receiver == null) {
      int subscriberCount = Subscribers.countSubscribers(key);
      if (subscriberCount >= Limits.MAX_SUBSCRIBER_COUNT
          || receivers.size() >= Subscribers.MAX_BUCKET_SIZE) {
        KeyRecords.raiseFence(key, claim.getDeliveryStamp());
        return TOO_MANY_SUBSCRIBERS;
      }
      if (claim.getDryRun()) {
        return RunResults.OK;
      }
      boolean getsBuffered = subscriberCount == 0 && state.getBufferedEnd() > getBufferStart(state);
      if (getsBuffered && state.getBucketsCount() > 0) {
        // A subscriber that is leaving may have stored them.
        return DELIVERY_PENDING;
      }
      CommandResult refusal =
          isNewKey ? null : context.deliveries().checkAcceptance(key, command, context);
      if (refusal != null) {
        return refusal;
      }
      KeyReceiver.Builder added = createFirstReceiver(state, claim);
      receiver = (getsBuffered ? added : added.setPosition(added.getStart())).build();
      if (!getsBuffered) {
        state.setOvertakenEnd(state.getEndEvent());
      }
      receivers.put(claim.getMember(), receiver);
      KeyRedirections.recordReceiver(state, claim.getMember());
      Subscribers.storeBucket(key, bucket, receivers, context);
      // Its buffered events precede the range that its bucket stands for.
      KeyReferences.addFormerSubscriber(
          key, claim.getMember(), receiver.getPosition(), receiver.getStart(), context);
      if (subscriberCount == 0) {
        KeyRecords.advanceEpoch(key);
      }
    }
    return answerMember(claim, receiver.getPosition() < receiver.getStart());
  }

  /** Returns a receiver that gets all buffered events. */
  private static KeyReceiver.Builder createFirstReceiver(KeyRecord.Builder state, ClaimKey claim) {
    return KeyReceiver.newBuilder()
        .setMember(claim.getMember())
        .setPosition(getBufferStart(state))
        .setStart(state.getEndEvent());
  }

  private static long getBufferStart(KeyRecord.Builder state) {
    return Math.max(state.getFirstEvent(), state.getOvertakenEnd());
  }

  private static CommandResult referToHolder(Run key) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    return KeyRecords.isHolderReceiving(key)
        ? DELIVERY_PENDING
        : createQuestion(state.getHolder().getMember(), state.getCopiedSequence());
  }

  private static CommandResult createQuestion(KeyMember member, long copiedSequence) {
    return CommandResult.newBuilder()
        .setCode(RESULT_CODE_KEY_MOVED)
        .setKey(
            KeyAnswer.newBuilder()
                .setRoute(KeyRoute.newBuilder().setRun(member))
                .setCopiedSequence(copiedSequence))
        .build();
  }
}
