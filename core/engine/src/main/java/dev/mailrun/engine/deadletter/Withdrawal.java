package dev.mailrun.engine.deadletter;

import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_FORWARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;

import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.format.LastRead;
import dev.mailrun.engine.format.LastReadOrBuilder;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.EventReads;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.MarkerKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Withdraws the dead letters of a run that is reset. One that an operator has acknowledged, or that
 * another run has or may have, is <em>resolved</em>: it stays as it is, and no wait reads it.
 */
public final class Withdrawal {
  private final Run run;

  /** The sequences in each queue, or none if they are too many to read and none is resolved. */
  private final List<List<Long>> queues;

  private final List<Long> lastReadSequences = new ArrayList<>();

  private Withdrawal(Run run, boolean readsQueues) {
    this.run = run;
    queues = readsQueues ? run.mailbox.listQueuedSequences() : List.of();
    LastReadOrBuilder read = LastReads.getRead(run);
    lastReadSequences.addAll(read.getSequencesList());
    long sequence = read.getFirstDrainedSequence();
    for (; sequence != 0 && sequence <= run.record.getDrainedSequence(); sequence++) {
      if (run.mailbox.getEvent(sequence).getDrained()) {
        lastReadSequences.add(sequence);
      }
    }
  }

  /** Examines a failed run, or returns null if that needs more than {@code maxEventCount} reads. */
  public static @Nullable Withdrawal prepare(Run run, int maxEventCount) {
    RunRecord.Builder record = run.record;
    LastReadOrBuilder read = LastReads.getRead(run);
    boolean canReadQueues = record.getUnreadCount() + record.getSpilledNameCount() <= maxEventCount;
    boolean mayHaveResolved =
        record.getAcknowledgedAt() != 0
            || record.getCompletedResendCount() > 0
            || record.hasForwarding()
            || record.getDeadLetterCount()
                < UnreadEvents.countRetainedEvents(run) + read.getEventCount();
    boolean canReadLastRead =
        read.getFirstDrainedSequence() == 0
            || record.getDrainedSequence() - read.getFirstDrainedSequence() < maxEventCount;
    return canReadLastRead && (canReadQueues || !mayHaveResolved)
        ? new Withdrawal(run, canReadQueues)
        : null;
  }

  /** Returns whether another run has, or may have, an event that this one accepted. */
  public boolean hasTransferredEvents() {
    return run.record.getResentAt() != 0
        || run.record.getHasVersion1DeadLetters()
        || run.record.getForwarding().getFollowUpStarted()
        || Stream.concat(queues.stream().flatMap(List::stream), lastReadSequences.stream())
            .anyMatch(sequence -> run.mailbox.getEvent(sequence).getDeliveryUnknown());
  }

  /**
   * Returns whether an open run has re-sent an event, or may have re-sent one of {@code entries}.
   */
  public static boolean mayHaveResentEvents(Run run, List<HistoryEntry> entries) {
    boolean mayHaveResent = run.record.getResentAt() != 0;
    for (HistoryEntry entry : entries) {
      for (MailboxEvent event : BlockGroups.getEvents(entry)) {
        mayHaveResent |= run.mailbox.getEvent(event.getSequence()).getDeliveryUnknown();
      }
    }
    return mayHaveResent;
  }

  /** Returns whether another run may get an event whose decoding error is among {@code entries}. */
  public static boolean hasResentUndecodableEvent(Run run, List<HistoryEntry> entries) {
    return entries.stream()
        .map(HistoryEntry::getMarker)
        .filter(marker -> marker.getKind() == MarkerKind.MARKER_KIND_DECODE_FAILURE)
        .filter(marker -> run.mailbox.hasEvent(marker.getValue()))
        .map(marker -> run.mailbox.getEvent(marker.getValue()))
        .anyMatch(
            event ->
                Resends.isPending(event)
                    || Resends.isAccepted(event)
                    || event.getDeliveryUnknown());
  }

  /** Withdraws the dead letters that the close has made. The run is still closed. */
  public void withdrawClose() {
    long withdrawnCount = queues.isEmpty() ? UnreadEvents.countRetainedEvents(run) : 0;
    for (List<Long> queue : queues) {
      long previousSequence = 0;
      for (long sequence : queue) {
        StoredEvent event = run.mailbox.getEvent(sequence);
        if (isResolved(event)) {
          run.mailbox.removeQueued(
              sequence,
              previousSequence,
              event.toBuilder().setState(UnreadEvents.getState(run, sequence, event)));
        } else {
          withdrawnCount += DeadLetters.isUnacknowledged(run, sequence, event) ? 1 : 0;
          previousSequence = sequence;
        }
      }
    }
    for (long sequence : lastReadSequences) {
      StoredEvent event = run.mailbox.getEvent(sequence);
      if (event.getState() == EVENT_STATE_READ && isResolved(event)) {
        run.mailbox.setEvent(
            sequence, event.toBuilder().setState(EVENT_STATE_DEAD_LETTER).setUnfinished(true));
        addToLastRead(run, -1);
      } else if (event.getState() == EVENT_STATE_READ) {
        withdrawnCount++;
      }
    }
    run.record
        .clearForwarding()
        .setDeadLetterCount(run.record.getDeadLetterCount() - withdrawnCount);
  }

  /** Withdraws the dead letter of a decoding failure whose marker is discarded. */
  public static void withdrawDecodeFailure(Run run, long sequence) {
    StoredEvent event = run.mailbox.hasEvent(sequence) ? run.mailbox.getEvent(sequence) : null;
    if (event == null
        || !event.hasDecodeFailure()
        || isResolved(event)
        || Resends.isPending(event)) {
      return;
    }
    run.mailbox.setEvent(
        sequence, event.toBuilder().setState(EVENT_STATE_READ).clearDecodeFailure());
    long quotaBytes = Mailbox.computeQuotaBytes(event);
    run.record
        .setUnreadBytes(run.record.getUnreadBytes() - quotaBytes)
        .setReadBytes(run.record.getReadBytes() + quotaBytes)
        .setDeadLetterCount(run.record.getDeadLetterCount() - 1);
    if (Mailbox.isInRead(LastReads.getRead(run), sequence, event)) {
      addToLastRead(run, 1);
      LastRead.Builder read = run.record.getLastReadBuilder();
      List<Long> undecodable = new ArrayList<>(read.getUndecodableSequencesList());
      undecodable.remove(Long.valueOf(sequence));
      read.clearUndecodableSequences().addAllUndecodableSequences(undecodable);
    }
  }

  /** Makes the events of a discarded entry unread, which follow those of all earlier entries. */
  public static void withdrawRead(Run run, HistoryEntry entry) {
    if (isRead(entry)) {
      run.record.clearLastRead();
    }
    for (MailboxEvent recorded : BlockGroups.getEvents(entry).reversed()) {
      run.mailbox.detachPayload(recorded);
      withdrawDecodeFailure(run, recorded.getSequence());
      StoredEvent event = run.mailbox.getEvent(recorded.getSequence());
      if (event.getState() == EVENT_STATE_READ) {
        run.mailbox.markUnread(recorded.getSequence(), event.toBuilder());
      }
    }
  }

  /** Returns whether {@code entry} ends the last read, and begins another. */
  public static boolean isRead(HistoryEntry entry) {
    return entry.hasCloseMailbox() || EventReads.isEventWait(entry.getWait());
  }

  private static void addToLastRead(Run run, int countDelta) {
    LastRead.Builder read = run.record.getLastReadBuilder();
    read.setEventCount(read.getEventCount() + countDelta);
  }

  private static boolean isResolved(StoredEvent event) {
    return event.getAcknowledged()
        || event.getDeliveryUnknown()
        || event.getState() == EVENT_STATE_FORWARDED;
  }
}
