package dev.mailrun.engine.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.format.KeyReceiver;
import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.engine.format.QueuedEvent;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.KeyAnswer;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.SendEvent;

/**
 * The events of a key that are not yet in the mailboxes of all their receivers.
 *
 * <p>An event leaves only when no receiver may still store it. Otherwise it could become a dead
 * letter or reach the next holder, although an attempt in doubt has stored it.
 */
public final class KeyQueue {
  static final int MAX_REMOVED_COUNT = 256;

  private KeyQueue() {}

  /** Queues {@code send}, whose reference ID is new, and returns the answer. */
  public static CommandResult addEvent(Run key, SendEvent send, LogContext context) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    StoredEvent event =
        StoredEvent.newBuilder()
            .setReferenceId(send.getReferenceId())
            .setName(send.getName())
            .setAcceptedAt(context.now())
            .setPayload(key.payloads.store(send.getPayload()))
            .build();
    QueuedEvent queued =
        QueuedEvent.newBuilder()
            .setEvent(event)
            .setBuffer(send.getKey().getBuffer())
            .setExpiresAt(
                Millis.addSaturated(
                    context.clock().getLatestTime(),
                    Keys.getBufferTimeoutMillis(context.policy().getKeyBufferTimeoutMs())))
            .build();
    int subscriberCount = Subscribers.countSubscribers(key);
    if (state.getFirstEvent() == state.getEndEvent()) {
      state.setQueueDueAt(subscriberCount == 0 ? queued.getExpiresAt() : 0);
    }
    if (context.rules().expiresEachQueuedEvent()) {
      QueueScan.recordEvent(state, queued, context);
    }
    putEvent(key, state.getEndEvent(), queued);
    state.setEndEvent(state.getEndEvent() + 1);
    if (queued.getBuffer()) {
      state.setBufferedEnd(state.getEndEvent());
    }
    key.record.setUnreadBytes(key.record.getUnreadBytes() + Mailbox.computeQuotaBytes(event));
    KeyReferences.addQueued(key, send, event, context);
    return CommandResult.newBuilder()
        .setCode(RESULT_CODE_QUEUED)
        .setKey(KeyAnswer.newBuilder().setSubscriberCount(subscriberCount))
        .build();
  }

  static QueuedEvent getEvent(Run key, long number) {
    return StoredMessages.parse(
        QueuedEvent.parser(), key.items.get(RunItems.Kind.KEY_EVENT, number));
  }

  static void putEvent(Run key, long number, QueuedEvent event) {
    key.items.put(RunItems.Kind.KEY_EVENT, number, event.toByteArray());
  }

  /** Returns whether {@code receiver} gets the event with {@code number}, which is in its range. */
  static boolean isAddressed(KeyReceiver receiver, long number, QueuedEvent event) {
    return number >= receiver.getStart() || (event.getBuffer() && !event.getIsResolved());
  }

  /** Removes a bounded number of events, and makes dead letters of those that no run has stored. */
  static void removeFinished(Run key, long now, LogContext context) {
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    long answeredEnd = Subscribers.findMinPosition(key);
    if (KeyRecords.isHolderReceiving(key)) {
      answeredEnd = Math.min(answeredEnd, state.getHolder().getPosition());
    }
    // A subscriber that has joined after an event must not get it behind later ones.
    boolean keepsBuffered = Subscribers.countSubscribers(key) == 0;
    long copiedBytes = 0;
    state.clearQueueDueAt();
    for (int count = 0; state.getFirstEvent() < answeredEnd; count++) {
      if (count == MAX_REMOVED_COUNT || copiedBytes >= Limits.PAGE_BYTES) {
        state.setQueueDueAt(KeyRecords.IMMEDIATELY);
        return;
      }
      QueuedEvent first = getEvent(key, state.getFirstEvent());
      if (!first.getIsResolved()) {
        long expiryTime = QueueScan.getExpiryTime(state, state.getFirstEvent(), first);
        if (first.getBuffer()
            && keepsBuffered
            && state.getFirstEvent() >= state.getOvertakenEnd()
            && (now < expiryTime || context.policy().getTimeoutsHeld())) {
          state.setQueueDueAt(expiryTime);
          if (state.hasCursors()) {
            new QueueScan(key, answeredEnd, now, context).expireEvents();
          }
          return;
        }
        copiedBytes += addDeadLetter(key, first.getEvent().toBuilder());
      }
      if (first.hasEvent()) {
        releaseEvent(key, first.getEvent());
      } else {
        state
            .getCursorsBuilder()
            .setReleasedCount(state.getCursorsOrBuilder().getReleasedCount() - 1);
      }
      key.items.delete(RunItems.Kind.KEY_EVENT, state.getFirstEvent());
      state.setFirstEvent(state.getFirstEvent() + 1);
    }
  }

  /** Releases the payload and the quota of an event that no receiver may still store. */
  static void releaseEvent(Run key, StoredEvent event) {
    key.payloads.release(event.getPayload());
    key.record.setUnreadBytes(key.record.getUnreadBytes() - Mailbox.computeQuotaBytes(event));
  }

  /** Adds a dead letter with a copy of the payload of a queued event. Returns its quota bytes. */
  static long addDeadLetter(Run key, StoredEvent.Builder letter) {
    KeyReferences.recordDeadLetter(key, letter.getReferenceId());
    letter
        .setReferenceId(Keys.formatReference(Keys.removePrefix(key.runId), letter.getReferenceId()))
        .setPayload(key.payloads.store(key.payloads.load(letter.getPayload())));
    DeadLetters.addToCount(key, key.mailbox.appendDeadLetter(letter), 1);
    return Mailbox.computeQuotaBytes(letter);
  }
}
