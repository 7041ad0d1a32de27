package dev.mailrun.engine.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.KeyReceiver;
import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.engine.format.QueuedEvent;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.KeyReceipt;
import dev.mailrun.protocol.Limits;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Records the answers of members to their queued events, for one command. */
final class KeyReceipts {
  /** What a dead letter costs the command besides its quota bytes. */
  private static final int DEAD_LETTER_COST_BYTES = 1_024;

  private final Run key;
  private final KeyRecord.Builder state;
  private final Map<Long, QueuedEvent> eventsByNumber = new HashMap<>();
  private long costBytes;

  private KeyReceipts(Run key) {
    this.key = key;
    this.state = key.record.getKeyRecordBuilder();
  }

  /**
   * Ignores the receipts beyond a bounded number of dead letters. Their deliveries are repeated.
   */
  static void recordReceipts(Run key, List<KeyReceipt> receipts, LogContext context) {
    var recorder = new KeyReceipts(key);
    KeyMember first = receipts.getFirst().getMember();
    if (recorder.state.getHolder().getMember().equals(first)) {
      recorder.recordHolderReceipt(receipts.getFirst(), context);
    } else {
      recorder.recordSubscriberReceipts(Subscribers.computeBucket(first), receipts, context);
    }
  }

  private void recordHolderReceipt(KeyReceipt receipt, LogContext context) {
    if (!isCurrent(state.getHolder(), receipt)) {
      return;
    }
    long letterCount = key.mailbox.getEventCount();
    state.setHolder(advanceReceiver(state.getHolder(), receipt, true));
    if (key.mailbox.getEventCount() > letterCount
        && !hasLeft(receipt)
        && context.rules().reservesKeysAtReset()) {
      // Earlier holders have missed the events that this one has refused.
      KeyRedirections.recordReceiver(state, receipt.getMember());
    }
    long closedAt = receipt.getResult().getKey().getClosedAt();
    if (context.rules().keepsReferencesWithHolders() && !isRunGone(receipt)) {
      // The holder has the reference IDs of its events until it is purged.
      KeySchedule.recordHolderExists(state.clearHasHolderLeft(), closedAt, context);
      return;
    }
    long startTime = closedAt == 0 ? context.clock().getLatestTime() : closedAt;
    state
        .setHasHolderLeft(hasLeft(receipt))
        .setHolderDueAt(
            isRunGone(receipt)
                ? KeyRecords.IMMEDIATELY
                : Millis.addSaturated(startTime, context.policy().getRunRetentionMs()));
  }

  private void recordSubscriberReceipts(int bucket, List<KeyReceipt> receipts, LogContext context) {
    Map<KeyMember, KeyReceiver> receivers = Subscribers.loadBucket(key, bucket);
    for (KeyReceipt receipt : receipts) {
      KeyReceiver receiver = receivers.get(receipt.getMember());
      if (receiver != null && isCurrent(receiver, receipt) && costBytes < Limits.PAGE_BYTES) {
        KeyReceiver.Builder advanced = advanceReceiver(receiver, receipt, false);
        if (hasLeft(receipt) && !advanced.hasEnd()) {
          advanced.setEnd(state.getEndEvent());
        }
        receivers.put(receipt.getMember(), advanced.build());
      }
    }
    Subscribers.storeBucket(key, bucket, receivers, context);
  }

  private boolean isCurrent(KeyReceiver receiver, KeyReceipt receipt) {
    return receiver.getPosition() == receipt.getFirstNumber()
        && receipt.getEndNumber() <= state.getEndEvent();
  }

  private KeyReceiver.Builder advanceReceiver(
      KeyReceiver receiver, KeyReceipt receipt, boolean isHolder) {
    Iterator<Long> sequences = receipt.getResult().getKey().getSequencesList().iterator();
    for (long number = receipt.getFirstNumber(); number < receipt.getEndNumber(); number++) {
      QueuedEvent queued =
          eventsByNumber.computeIfAbsent(number, absent -> KeyQueue.getEvent(key, absent));
      if (KeyQueue.isAddressed(receiver, number, queued)) {
        long sequence = sequences.hasNext() ? sequences.next() : 0;
        if (sequence != 0 && isHolder) {
          KeyReferences.recordHolder(
              key, queued.getEvent().getReferenceId(), receipt.getMember(), sequence);
        }
        boolean isResolved = sequence != 0 || recordRefusal(queued, receipt);
        if (isResolved && !queued.getIsResolved()) {
          QueuedEvent resolved = queued.toBuilder().setIsResolved(true).build();
          eventsByNumber.put(number, resolved);
          KeyQueue.putEvent(key, number, resolved);
        }
      }
    }
    return receiver.toBuilder().setPosition(receipt.getEndNumber());
  }

  /**
   * Returns whether the event has become a dead letter. One that a closed run lacks stays queued.
   */
  private boolean recordRefusal(QueuedEvent queued, KeyReceipt receipt) {
    StoredEvent.Builder letter = queued.getEvent().toBuilder();
    if (!hasLeft(receipt)) {
      letter.setRefusedByRunId(receipt.getMember().getRunId());
    } else if (isRunGone(receipt) && !queued.getIsResolved()) {
      // An earlier attempt may have been stored before the purge.
      letter.setDeliveryUnknown(true);
    } else {
      return false;
    }
    costBytes += DEAD_LETTER_COST_BYTES + KeyQueue.addDeadLetter(key, letter);
    return true;
  }

  private static boolean hasLeft(KeyReceipt receipt) {
    return isRunGone(receipt) || receipt.getResult().getKey().getHasLeft();
  }

  static boolean isRunGone(KeyReceipt receipt) {
    return receipt.getResult().getCode() == RESULT_CODE_RUN_NOT_FOUND;
  }
}
