package dev.mailrun.engine.key;

import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_RELEASE;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_SUBSCRIBE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_IN_USE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.Membership;
import dev.mailrun.engine.format.PendingResetOrBuilder;
import dev.mailrun.engine.format.RunKeyState;
import dev.mailrun.engine.format.RunKeyStateOrBuilder;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyAnswer;
import dev.mailrun.protocol.KeyEntry;
import dev.mailrun.protocol.KeyHandover;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.ReadKeyReferences;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.RunKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The claims and subscriptions of a run.
 *
 * <p>A run gives up a claim in its own log, and tells nobody: whoever finds it at the key asks the
 * run. So a release and the end of a holder cost no message. A subscription ends at the key, which
 * counts its subscribers.
 */
public final class Memberships {
  /** A page of reference IDs is kept in the claimant's record until the key has it. */
  private static final int MAX_HANDOVER_BYTES = 32 << 10;

  /** The answer while a claim is neither certain nor refused, or lacks its buffered events. */
  public static final CommandResult CLAIM_PENDING =
      Results.create(RESULT_CODE_UNAVAILABLE, "A run is claiming the key");

  private Memberships() {}

  /** Returns the membership of {@code run} in {@code key}, or null. */
  public static @Nullable Membership findMembership(Run run, String key) {
    int index = findIndex(run, key);
    return index < 0 ? null : getState(run).getMemberships(index);
  }

  /** Returns the membership with {@code claimId}, or null if the run has given it up or closed. */
  public static @Nullable Membership findCurrent(Run run, String key, long claimId) {
    Membership membership =
        run.isClosed() && !run.hasPendingReset() ? null : findMembership(run, key);
    return membership != null && membership.getClaimId() == claimId ? membership : null;
  }

  /** Replaces the membership in the same key. */
  public static void setMembership(Run run, Membership.Builder membership) {
    run.record.getKeysBuilder().setMemberships(findIndex(run, membership.getKey()), membership);
  }

  public static void removeMembership(Run run, String key) {
    run.record.getKeysBuilder().removeMemberships(findIndex(run, key));
  }

  /** Records {@code entry}. Returns its result, or null if that needs the answer of the key. */
  public static @Nullable ResultCode beginOperation(Run run, KeyEntry entry, LogContext context) {
    Membership existing = findMembership(run, entry.getKey());
    boolean subscribes = entry.getOperation() == KEY_OPERATION_SUBSCRIBE;
    if (entry.getOperation() == KEY_OPERATION_RELEASE) {
      if (existing != null && existing.getIsSubscription()) {
        return null;
      }
      if (existing != null) {
        removeMembership(run, entry.getKey());
      }
      return RESULT_CODE_OK;
    }
    if (existing != null) {
      return existing.getIsSubscription() == subscribes ? RESULT_CODE_OK : RESULT_CODE_KEY_IN_USE;
    }
    RunKeyState.Builder state = run.record.getKeysBuilder();
    if (state.getMembershipsCount() == Limits.MAX_KEYS_PER_RUN) {
      return RESULT_CODE_QUOTA_EXCEEDED;
    }
    state
        .setLastClaimId(state.getLastClaimId() + 1)
        .addMemberships(
            Membership.newBuilder()
                .setKey(entry.getKey())
                .setClaimId(state.getLastClaimId())
                .setIsSubscription(subscribes)
                .setIsPending(true)
                .setDeliveryStamp(subscribes ? context.deliveries().createStamp(context) : 0));
    return null;
  }

  /** Records the {@code result} of the open {@link KeyEntry}. */
  public static void resolveOperation(Run run, HistoryEntry entry, ResultCode result, long now) {
    run.history.resolveDelivery(
        entry.toBuilder().setKey(entry.getKey().toBuilder().setResult(result)), now);
    run.record.getKeysBuilder().clearStep();
  }

  /** Gives up the claims of a run that has closed, including a pending one. */
  public static void releaseAll(Run run, long now) {
    if (getState(run).getMembershipsCount() == 0) {
      return;
    }
    if (run.record.hasOpenDelivery() && run.history.getOpenDelivery().hasKey()) {
      resolveOperation(run, run.history.getOpenDelivery(), RESULT_CODE_RUN_CLOSED, now);
      abandonMessage(run);
    } else if (getState(run).getAwaitsQueuedEvents()) {
      run.record.getKeysBuilder().clearAwaitsQueuedEvents().clearStep();
      abandonMessage(run);
    }
    List<Membership> subscriptions =
        getState(run).getMembershipsList().stream().filter(Membership::getIsSubscription).toList();
    run.record.getKeysBuilder().clearMemberships().addAllMemberships(subscriptions);
  }

  /** The answer to an attempt in flight must not complete the next message. */
  private static void abandonMessage(Run run) {
    run.record.setCompletedDeliveryCount(run.record.getCompletedDeliveryCount() + 1);
  }

  /** Confirms the memberships of a reset that reopens its run, except those with queued events. */
  public static void confirmReserved(Run run) {
    for (Membership.Builder membership : run.record.getKeysBuilder().getMembershipsBuilderList()) {
      membership.setIsPending(membership.getHasQueuedEvents()).clearHasQueuedEvents();
    }
    updateAwaitedEvents(run);
  }

  /** Keeps a run that a reset has reopened from its handler while a membership is pending. */
  public static void updateAwaitedEvents(Run run) {
    run.record.getKeysBuilder().setAwaitsQueuedEvents(findPending(run) != null);
  }

  private static @Nullable Membership findPending(Run run) {
    return getState(run).getMembershipsList().stream()
        .filter(Membership::getIsPending)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the run has a message for a key that is no history entry. */
  public static boolean hasMessageWithoutEntry(Run run) {
    return getState(run).getAwaitsQueuedEvents() || hasMessageWhileClosed(run);
  }

  /** Returns whether a closed run has a subscription to end, or a key to claim for a reset. */
  public static boolean hasMessageWhileClosed(Run run) {
    PendingResetOrBuilder reset = run.record.getResetOrBuilder().getPendingOrBuilder();
    return run.isClosed()
        && getState(run).getMembershipsCount() > reset.getGrantedCount()
        && reset.getRefusal().isEmpty();
  }

  /** Returns the operation of the message that {@link #hasMessageWithoutEntry} announces. */
  public static KeyEntry getOperationWithoutEntry(Run run) {
    if (!run.isClosed()) {
      return toClaim(requireNonNull(findPending(run)));
    }
    Membership membership =
        getState(run)
            .getMemberships(run.record.getResetOrBuilder().getPendingOrBuilder().getGrantedCount());
    KeyEntry entry = toClaim(membership);
    return run.hasPendingReset()
        ? entry
        : entry.toBuilder().setOperation(KEY_OPERATION_RELEASE).build();
  }

  /** Returns the operation that begins {@code membership}. */
  public static KeyEntry toClaim(Membership membership) {
    return KeyEntry.newBuilder()
        .setKey(membership.getKey())
        .setOperation(
            membership.getIsSubscription() ? KEY_OPERATION_SUBSCRIBE : KEY_OPERATION_CLAIM)
        .build();
  }

  public static List<RunKey> describeKeys(Run run) {
    return run.isClosed()
        ? List.of()
        : getState(run).getMembershipsList().stream()
            .map(
                membership ->
                    RunKey.newBuilder()
                        .setKey(membership.getKey())
                        .setIsSubscription(membership.getIsSubscription())
                        .setClaimId(membership.getClaimId())
                        .build())
            .toList();
  }

  /** Answers another run's {@code question} to {@code run}, which is null if it does not exist. */
  public static CommandResult readReferences(@Nullable Run run, ReadKeyReferences question) {
    KeyMember member = question.getMember();
    KeyHandover.Builder handover =
        KeyHandover.newBuilder().setMember(member).setAfterSequence(question.getAfterSequence());
    if (run != null && run.record.getInstanceId() == member.getInstanceId()) {
      Membership current = findCurrent(run, question.getKey(), member.getClaimId());
      if (current != null) {
        return current.getIsPending()
            ? CLAIM_PENDING
            : Results.create(RESULT_CODE_KEY_IN_USE, "Another run has the key");
      }
      addReferences(run, question.getKey(), handover);
    }
    return RunResults.OK.toBuilder().setKey(KeyAnswer.newBuilder().setHandover(handover)).build();
  }

  private static void addReferences(Run run, String key, KeyHandover.Builder handover) {
    long eventCount = run.mailbox.getEventCount();
    long sequence = Math.min(handover.getAfterSequence(), eventCount);
    long lastSequence = Math.min(sequence + Limits.MAX_OUTCOME_EVENTS, eventCount);
    int sizeBytes = 0;
    String keyHash = run.record.hasErasure() ? Keys.hashKey(key, run.record.getInstanceId()) : key;
    while (sequence < lastSequence && sizeBytes < MAX_HANDOVER_BYTES) {
      sequence++;
      Keys.Reference reference =
          Keys.parseReference(run.mailbox.getEvent(sequence).getReferenceId());
      if (reference.key().equals(key) || reference.key().equals(keyHash)) {
        MailboxEvent event =
            MailboxEvent.newBuilder()
                .setSequence(sequence)
                .setReferenceId(reference.referenceId())
                .build();
        handover.addEvents(event);
        sizeBytes += event.getSerializedSize();
      }
    }
    handover.setLastSequence(sequence).setHasMore(sequence < eventCount);
  }

  private static int findIndex(Run run, String key) {
    RunKeyStateOrBuilder state = getState(run);
    for (int index = 0; index < state.getMembershipsCount(); index++) {
      if (state.getMembershipsOrBuilder(index).getKey().equals(key)) {
        return index;
      }
    }
    return -1;
  }

  private static RunKeyStateOrBuilder getState(Run run) {
    return run.record.getKeysOrBuilder();
  }
}
