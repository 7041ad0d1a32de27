package dev.mailrun.engine.key;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.ResendWatches;
import dev.mailrun.engine.format.KeyReceiver;
import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.engine.format.KeyRecordOrBuilder;
import dev.mailrun.engine.format.KeyReference;
import dev.mailrun.engine.format.ReferenceBatch;
import dev.mailrun.engine.format.ReferenceBatchOrBuilder;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.protocol.KeyHandover;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.KeyReceipt;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.SendEvent;
import org.jspecify.annotations.Nullable;

/**
 * The reference IDs that a key deduplicates itself: those of queued events, and those of the
 * holders before the last. Each is kept for the run retention, and for another whenever the key
 * still has its event or a holder or subscriber that may have it still exists.
 */
public final class KeyReferences {
  private static final int MAX_EXPIRED_COUNT = 256;

  private KeyReferences() {}

  static boolean isEmpty(Run key) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    return state.getFirstBatch() == state.getEndBatch();
  }

  public static @Nullable KeyReference findReference(Run key, String referenceId) {
    ByteString item =
        isEmpty(key) ? null : key.items.find(RunItems.Kind.KEY_REFERENCE, referenceId);
    return item == null ? null : StoredMessages.parse(KeyReference.parser(), item);
  }

  /** Adds the new reference ID of {@code event}, which {@code send} has queued. */
  static void addQueued(Run key, SendEvent send, StoredEvent event, LogContext context) {
    var digest =
        StoredEvent.newBuilder()
            .setName(event.getName())
            .setPayload(key.payloads.toDigest(event.getPayload()));
    putReference(
        key,
        send.getReferenceId(),
        KeyReference.newBuilder()
            .setEvent(digest)
            .setQueueEnd(key.record.getKeyRecordOrBuilder().getEndEvent())
            .setSubscriberCount(Subscribers.countSubscribers(key)));
    addBatch(
        key,
        ReferenceBatch.newBuilder()
            .addReferenceIds(send.getReferenceId())
            .setDeliveryStamp(send.getDeliveryStamp()),
        context);
  }

  /** Copies a page of the reference IDs of the last holder. */
  static void addHandover(Run key, KeyHandover handover, LogContext context) {
    ReferenceBatch.Builder batch = ReferenceBatch.newBuilder();
    for (MailboxEvent event : handover.getEventsList()) {
      if (findReference(key, event.getReferenceId()) == null) {
        putReference(
            key,
            event.getReferenceId(),
            setLocation(KeyReference.newBuilder(), handover.getMember(), event.getSequence()));
        batch.addReferenceIds(event.getReferenceId());
      }
    }
    if (batch.getReferenceIdsCount() > 0) {
      addBatch(key, batch, context);
    }
  }

  /** Keeps the IDs of the events from {@code start} to {@code end} while {@code member} exists. */
  static void addFormerSubscriber(
      Run key, KeyMember member, long start, long end, LogContext context) {
    if (start < end && context.rules().keepsReferencesWithHolders()) {
      ReferenceBatch.Builder batch = ReferenceBatch.newBuilder();
      batch
          .getFormerSubscriberBuilder()
          .setMember(member.toBuilder().clearClaimId())
          .setStart(start)
          .setEnd(end);
      addBatch(key, batch, context);
      FormerSubscribers.addRange(key.record.getKeyRecordBuilder(), start, end);
    }
  }

  /** Records that {@code holder} has stored a queued event. */
  static void recordHolder(Run key, String referenceId, KeyMember holder, long sequence) {
    KeyReference reference = findReference(key, referenceId);
    if (reference != null) {
      putReference(key, referenceId, setLocation(reference.toBuilder(), holder, sequence));
    }
  }

  static void recordDeadLetter(Run key, String referenceId) {
    KeyReference reference = findReference(key, referenceId);
    if (reference != null && !reference.getHasDeadLetter()) {
      putReference(key, referenceId, reference.toBuilder().setHasDeadLetter(true));
    }
  }

  /** Records that the event with {@code number} has left the queue before an earlier one. */
  static void recordDequeued(Run key, String referenceId, long number) {
    KeyReference reference = findReference(key, referenceId);
    if (reference != null && reference.getQueueEnd() == number + 1) {
      putReference(
          key, referenceId, reference.toBuilder().clearQueueEnd().setFormerQueueEnd(number + 1));
    }
  }

  /** Returns whether {@code receipt} answers the question to {@code KeyRecord.earlier_holder}. */
  static boolean isFromEarlierHolder(KeyReceipt receipt) {
    return receipt.getMember().getClaimId() == 0;
  }

  /**
   * Deletes or renews a bounded number of the reference IDs that have expired at {@code now}. It
   * stops at those of an earlier holder that has to be asked, unless {@code answer} is from that
   * run.
   */
  static void deleteExpired(Run key, long now, @Nullable KeyReceipt answer, LogContext context) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    int expiredCount = 0;
    ReferenceBatch.Builder renewed = ReferenceBatch.newBuilder();
    if (answer != null) {
      state.clearEarlierHolder();
    }
    while (!isEmpty(key) && !state.hasEarlierHolder() && state.getReferencesDueAt() <= now) {
      ReferenceBatch batch =
          StoredMessages.parse(
              ReferenceBatch.parser(),
              key.items.get(RunItems.Kind.KEY_REFERENCE_BATCH, state.getFirstBatch()));
      if (computeExpiryTime(batch, context) > now || expiredCount >= MAX_EXPIRED_COUNT) {
        scheduleBatch(state, batch, context);
        break;
      }
      if (batch.hasFormerSubscriber()) {
        expireFormerSubscriber(key, batch.getFormerSubscriber(), answer, context);
        expiredCount++;
        continue;
      }
      ReferenceBatch.Builder undecided = batch.toBuilder().clearReferenceIds();
      for (String referenceId : batch.getReferenceIdsList()) {
        KeyMember holder = findEarlierHolder(key, referenceId, context);
        boolean isAnswered = answer != null && holder != null && holder.equals(answer.getMember());
        if (mayHaveEvent(key, referenceId)
            || maySubscriberHaveEvent(key, referenceId, context)
            || (answer != null && isAnswered && !KeyReceipts.isRunGone(answer))) {
          renewed.addReferenceIds(referenceId);
        } else if (holder == null || isAnswered) {
          key.items.delete(RunItems.Kind.KEY_REFERENCE, referenceId);
        } else {
          undecided.addReferenceIds(referenceId);
          state.setEarlierHolder(holder);
        }
      }
      expiredCount += batch.getReferenceIdsCount();
      // An outbox that lacks the answer must not queue its event again.
      KeyRecords.raiseFence(key, batch.getDeliveryStamp());
      if (undecided.getReferenceIdsCount() == 0) {
        deleteFirstBatch(key);
      } else if (undecided.getReferenceIdsCount() < batch.getReferenceIdsCount()) {
        key.items.put(
            RunItems.Kind.KEY_REFERENCE_BATCH,
            state.getFirstBatch(),
            undecided.build().toByteArray());
      }
    }
    if (renewed.getReferenceIdsCount() > 0) {
      addBatch(key, renewed, context);
    }
  }

  /** Deletes or renews the first batch, which is that of {@code subscriber}, or asks that run. */
  private static void expireFormerSubscriber(
      Run key, KeyReceiver subscriber, @Nullable KeyReceipt answer, LogContext context) {
    if (answer == null || !answer.getMember().equals(subscriber.getMember())) {
      key.record.getKeyRecordBuilder().setEarlierHolder(subscriber.getMember());
      return;
    }
    if (!KeyReceipts.isRunGone(answer)) {
      addFormerSubscriber(
          key, subscriber.getMember(), subscriber.getStart(), subscriber.getEnd(), context);
    }
    deleteFirstBatch(key);
  }

  private static void deleteFirstBatch(Run key) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    key.items.delete(RunItems.Kind.KEY_REFERENCE_BATCH, state.getFirstBatch());
    FormerSubscribers.removeExpiredRanges(state.setFirstBatch(state.getFirstBatch() + 1));
  }

  /** An event that a subscriber has can still become its dead letter, even after it was read. */
  private static boolean maySubscriberHaveEvent(Run key, String referenceId, LogContext context) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    KeyReference reference =
        context.rules().keepsReferencesWithHolders()
                && (state.getBucketsCount() > 0 || state.hasSubscribedRanges())
            ? findReference(key, referenceId)
            : null;
    long number =
        reference == null
            ? -1
            : Math.max(reference.getQueueEnd(), reference.getFormerQueueEnd()) - 1;
    return FormerSubscribers.mayHaveEvent(state, number)
        || state.getBucketsList().stream().anyMatch(bucket -> bucket.getMinStart() <= number);
  }

  /**
   * Returns the run that has the event of {@code referenceId}, or null if none is known or no send
   * needs the key to find it. That holds for the last holder, whose handover copies the ID again.
   */
  private static @Nullable KeyMember findEarlierHolder(
      Run key, String referenceId, LogContext context) {
    KeyReference reference =
        context.rules().keepsReferencesWithHolders() ? findReference(key, referenceId) : null;
    if (reference == null || !reference.hasRun()) {
      return null;
    }
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    boolean isInLastHolder =
        reference.getRun().getInstanceId() == state.getHolder().getMember().getInstanceId()
            && reference.getSequence() > state.getCopiedSequence();
    return isInLastHolder ? null : reference.getRun();
  }

  /** Returns whether the event of {@code referenceId} is queued, or may be an open dead letter. */
  private static boolean mayHaveEvent(Run key, String referenceId) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    boolean hasDeadLetters = key.record.getDeadLetterCount() > 0 || ResendWatches.hasWatch(key);
    KeyReference reference =
        hasDeadLetters || state.getFirstEvent() < state.getEndEvent()
            ? findReference(key, referenceId)
            : null;
    return reference != null
        && (isQueued(key, reference) || (hasDeadLetters && reference.getHasDeadLetter()));
  }

  public static boolean isQueued(Run key, KeyReference reference) {
    return reference.getQueueEnd() > key.record.getKeyRecordOrBuilder().getFirstEvent();
  }

  private static void addBatch(Run key, ReferenceBatch.Builder batch, LogContext context) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    batch.setRecordedAt(context.clock().getLatestTime());
    if (isEmpty(key)) {
      scheduleBatch(state, batch, context);
    }
    key.items.put(
        RunItems.Kind.KEY_REFERENCE_BATCH, state.getEndBatch(), batch.build().toByteArray());
    state.setEndBatch(state.getEndBatch() + 1);
  }

  /** Sets the due time of the reference IDs to the expiry of {@code first}, their oldest batch. */
  private static void scheduleBatch(
      KeyRecord.Builder state, ReferenceBatchOrBuilder first, LogContext context) {
    if (context.rules().keepsReferencesWithHolders()) {
      state.setReferencesRetentionStart(first.getRecordedAt());
    }
    state.setReferencesDueAt(computeExpiryTime(first, context));
  }

  private static long computeExpiryTime(ReferenceBatchOrBuilder batch, LogContext context) {
    return context.rules().keepsReferencesWithHolders()
        ? context.computeExpiryTime(batch.getRecordedAt())
        : Millis.addSaturated(batch.getRecordedAt(), context.policy().getRunRetentionMs());
  }

  private static KeyReference.Builder setLocation(
      KeyReference.Builder reference, KeyMember holder, long sequence) {
    return reference.setRun(holder.toBuilder().clearClaimId()).setSequence(sequence);
  }

  private static void putReference(Run key, String referenceId, KeyReference.Builder reference) {
    key.items.put(RunItems.Kind.KEY_REFERENCE, referenceId, reference.build().toByteArray());
  }
}
