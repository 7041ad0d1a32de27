package dev.mailrun.engine.send;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_MOVED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PERMISSION_DENIED;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.KeyReference;
import dev.mailrun.engine.format.Membership;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.item.Match;
import dev.mailrun.engine.key.KeyQueue;
import dev.mailrun.engine.key.KeyRecords;
import dev.mailrun.engine.key.KeyReferences;
import dev.mailrun.engine.key.Memberships;
import dev.mailrun.engine.key.Subscribers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.KeyAddress;
import dev.mailrun.protocol.KeyAnswer;
import dev.mailrun.protocol.KeyRoute;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Prefixes;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import org.jspecify.annotations.Nullable;

/** Applies the attempts of a send to a key, which {@link KeyRouting} describes. */
final class KeySends {
  private static final CommandResult KEY_NOT_FOUND =
      Results.create(RESULT_CODE_KEY_NOT_FOUND, "No run holds the key or subscribes to it");
  private static final CommandResult NOT_HELD =
      Results.create(RESULT_CODE_KEY_MOVED, "The run does not hold the key");

  /**
   * Its empty {@link KeyAnswer} tells an outbox that the denial does not concern the node's token.
   */
  private static final CommandResult OUTSIDE_PREFIX =
      Results.create(
              RESULT_CODE_PERMISSION_DENIED,
              "The key's last holder, or a subscriber, is outside the prefix of the access token")
          .toBuilder()
          .setKey(KeyAnswer.getDefaultInstance())
          .build();

  private KeySends() {}

  /** Returns {@code send} with the reference ID under which a run stores the key's events. */
  static SendEvent scopeReference(SendEvent send) {
    if (!send.hasKey()) {
      return send;
    }
    String referenceId = Keys.formatReference(send.getKey().getKey(), send.getReferenceId());
    return send.toBuilder().setReferenceId(referenceId).build();
  }

  static CommandResult applyToHolder(Run run, Command command, LogContext context) {
    KeyAddress address = command.getSend().getKey();
    if (address.getInstanceId() != run.record.getInstanceId()) {
      return RunResults.RUN_NOT_FOUND;
    }
    SendEvent send = scopeReference(command.getSend());
    Membership claim = Memberships.findCurrent(run, address.getKey(), address.getClaimId());
    boolean isClaimed = claim != null && !claim.getIsSubscription();
    boolean isPending = claim != null && claim.getIsPending();
    if ((isClaimed && !isPending) || run.mailbox.findSequence(send.getReferenceId()) != 0) {
      return Sends.applySend(run, command.toBuilder().setSend(send).build(), false, context);
    }
    return isClaimed ? Memberships.CLAIM_PENDING : NOT_HELD;
  }

  static Outcome applyToAbsentKey(CommandTarget partition, RunHandle handle, Command command) {
    LogContext context = partition.getContext();
    KeyAddress address = command.getSend().getKey();
    CommandResult refusal;
    if (address.getEpoch() != 0) {
      refusal = createRedirection(KeyRoute.getDefaultInstance());
    } else {
      refusal =
          address.getBuffer() ? Sends.checkQuota(0, command.getSend(), context) : KEY_NOT_FOUND;
    }
    if (refusal != null) {
      context.deliveries().recordRefusalWithoutRun(command);
      return Outcome.unchanged(refusal);
    }
    return KeyRecords.createRecord(
        partition, handle, command, key -> KeyQueue.addEvent(key, command.getSend(), context));
  }

  static Outcome applyToKey(Run key, Command command, LogContext context) {
    SendEvent send = command.getSend();
    CommandResult answer =
        key.isKey()
            ? checkRoute(key, send, command.getCallerPrefix(), context)
            : KeyRecords.ID_IN_USE;
    if (answer != null) {
      return Outcome.unchanged(answer);
    }
    answer = Sends.checkQuota(key.record.getUnreadBytes(), send, context);
    if (answer != null) {
      context.deliveries().recordQuotaRefusal(key, send);
      return new Outcome(answer, Sends.isRunToRun(send));
    }
    answer = context.deliveries().checkAcceptance(key, command, context);
    return answer != null
        ? Outcome.unchanged(answer)
        : KeyRecords.createChange(queueEvent(key, send, context));
  }

  private static CommandResult queueEvent(Run key, SendEvent send, LogContext context) {
    CommandResult.Builder result = KeyQueue.addEvent(key, send, context).toBuilder();
    if (isRequest(send, context)
        && isOnlyForSubscribers(send, result.getKey().getSubscriberCount())) {
      result.getKeyBuilder().setHasNoHolder(true);
    }
    return result.build();
  }

  private static boolean isRequest(SendEvent send, LogContext context) {
    return send.getAwaitsReply() && context.rules().reportsRequestsWithoutReply();
  }

  /** A buffered event goes to the next holder if all its subscribers close without it. */
  private static boolean isOnlyForSubscribers(SendEvent send, int subscriberCount) {
    return subscriberCount > 0 && !send.getKey().getBuffer();
  }

  /** Returns the answer to {@code send}, or null if the key is to queue it. */
  private static @Nullable CommandResult checkRoute(
      Run key, SendEvent send, String prefix, LogContext context) {
    KeyAddress address = send.getKey();
    KeyReference original = KeyReferences.findReference(key, send.getReferenceId());
    KeyRoute route = KeyRecords.findRoute(key, original);
    boolean hasAskedRun =
        !route.hasRun()
            || (route.getRun().getInstanceId() == address.getInstanceId()
                && route.getRun().getClaimId() == address.getClaimId());
    if (route.hasRun() && !Prefixes.matchesId(prefix, route.getRun().getRunId())) {
      // An earlier attempt may have been buffered, and then have reached that run.
      return original == null
          ? OUTSIDE_PREFIX
          : describeDuplicate(key, send, original.toBuilder().clearRun().build(), context);
    }
    if (original != null && hasAskedRun) {
      return describeDuplicate(key, send, original, context);
    }
    if (!hasAskedRun || route.getEpoch() != address.getEpoch()) {
      return createRedirection(route);
    }
    if (!Subscribers.matchPrefix(key, prefix)) {
      return OUTSIDE_PREFIX;
    }
    return address.getBuffer() || Subscribers.countSubscribers(key) > 0 ? null : KEY_NOT_FOUND;
  }

  /** Describes an event that no run is known to have, or whose run has been purged. */
  private static CommandResult describeDuplicate(
      Run key, SendEvent send, KeyReference original, LogContext context) {
    boolean hasNoHolder =
        original.getSequence() == 0
            && (!KeyReferences.isQueued(key, original)
                || isOnlyForSubscribers(send, original.getSubscriberCount()));
    StoredEvent event = original.getEvent();
    boolean isEqual =
        event.getName().equals(send.getName())
            && key.payloads.compareData(event.getPayload(), send.getPayload().getData())
                == Match.EQUAL;
    return CommandResult.newBuilder()
        .setCode(RESULT_CODE_DUPLICATE)
        .setSequence(original.getSequence())
        .setConflict(original.hasEvent() && !isEqual)
        .setConflictUnknown(!original.hasEvent())
        .setKey(
            KeyAnswer.newBuilder()
                .setRunId(original.getRun().getRunId())
                .setSubscriberCount(original.getSubscriberCount())
                .setHasNoHolder(hasNoHolder && isRequest(send, context)))
        .build();
  }

  private static CommandResult createRedirection(KeyRoute route) {
    return CommandResult.newBuilder()
        .setCode(RESULT_CODE_KEY_MOVED)
        .setKey(KeyAnswer.newBuilder().setRoute(route))
        .build();
  }
}
