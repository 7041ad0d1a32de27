package dev.mailrun.engine.key;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.context.LogContext;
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
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.SendEvent;
import org.jspecify.annotations.Nullable;

/**
 * The reference IDs that a key deduplicates itself: those of queued events, and those of the
 * holders before the last. Each is kept for the run retention, and for another whenever the key
 * still has its event.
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

  /** Deletes or renews a bounded number of the reference IDs that have expired at {@code now}. */
  static void deleteExpired(Run key, long now, LogContext context) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    int expiredCount = 0;
    ReferenceBatch.Builder renewed = ReferenceBatch.newBuilder();
    while (!isEmpty(key) && state.getReferencesDueAt() <= now) {
      ReferenceBatch batch =
          StoredMessages.parse(
              ReferenceBatch.parser(),
              key.items.get(RunItems.Kind.KEY_REFERENCE_BATCH, state.getFirstBatch()));
      long expiryTime = computeExpiryTime(batch, context);
      if (expiryTime > now || expiredCount >= MAX_EXPIRED_COUNT) {
        state.setReferencesDueAt(expiryTime);
        break;
      }
      for (String referenceId : batch.getReferenceIdsList()) {
        if (mayHaveEvent(key, referenceId)) {
          renewed.addReferenceIds(referenceId);
        } else {
          key.items.delete(RunItems.Kind.KEY_REFERENCE, referenceId);
        }
      }
      expiredCount += batch.getReferenceIdsCount();
      // An outbox that lacks the answer must not queue its event again.
      KeyRecords.raiseFence(key, batch.getDeliveryStamp());
      key.items.delete(RunItems.Kind.KEY_REFERENCE_BATCH, state.getFirstBatch());
      state.setFirstBatch(state.getFirstBatch() + 1);
    }
    if (renewed.getReferenceIdsCount() > 0) {
      addBatch(key, renewed, context);
    }
  }

  /** Returns whether the event of {@code referenceId} is queued, or may be an open dead letter. */
  private static boolean mayHaveEvent(Run key, String referenceId) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    boolean hasDeadLetters = key.record.getDeadLetterCount() > 0;
    KeyReference reference =
        hasDeadLetters || state.getFirstEvent() < state.getEndEvent()
            ? findReference(key, referenceId)
            : null;
    return reference != null
        && (reference.getQueueEnd() > state.getFirstEvent()
            || (hasDeadLetters && reference.getHasDeadLetter()));
  }

  private static void addBatch(Run key, ReferenceBatch.Builder batch, LogContext context) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    batch.setRecordedAt(context.clock().getLatestTime());
    if (isEmpty(key)) {
      state.setReferencesDueAt(computeExpiryTime(batch, context));
    }
    key.items.put(
        RunItems.Kind.KEY_REFERENCE_BATCH, state.getEndBatch(), batch.build().toByteArray());
    state.setEndBatch(state.getEndBatch() + 1);
  }

  private static long computeExpiryTime(ReferenceBatchOrBuilder batch, LogContext context) {
    return Millis.addSaturated(batch.getRecordedAt(), context.policy().getRunRetentionMs());
  }

  private static KeyReference.Builder setLocation(
      KeyReference.Builder reference, KeyMember holder, long sequence) {
    return reference.setRun(holder.toBuilder().clearClaimId()).setSequence(sequence);
  }

  private static void putReference(Run key, String referenceId, KeyReference.Builder reference) {
    key.items.put(RunItems.Kind.KEY_REFERENCE, referenceId, reference.build().toByteArray());
  }
}
