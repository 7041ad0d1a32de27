package dev.mailrun.engine.deadletter;

import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DISCARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_FORWARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.Forwarding;
import dev.mailrun.engine.format.LastReadOrBuilder;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.item.CodecMarks;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.UnreadEventPolicy;
import java.util.HashSet;

/**
 * Accounts for the events that are unread when a run closes. Closing rewrites none of them: their
 * state is derived from the run's policy when it is read, so the cost is independent of their
 * count.
 */
public final class UnreadEvents {
  private static final int MAX_SCANNED_EVENTS = 1000;

  private UnreadEvents() {}

  public static EventState getState(Run run, long sequence, StoredEvent event) {
    if (!run.isClosed()) {
      return event.getState();
    }
    boolean isInLastRead = Mailbox.isInRead(LastReads.getRead(run), sequence, event);
    if (isInLastRead && !LastReads.isUndelivered(run)) {
      return EVENT_STATE_DEAD_LETTER;
    }
    if (event.getState() != (isInLastRead ? EVENT_STATE_READ : EVENT_STATE_UNREAD)) {
      return event.getState();
    }
    if (Mailbox.isChildOutcomeName(event.getName()) || isDiscardedName(run, event.getName())) {
      return EVENT_STATE_DISCARDED;
    }
    boolean awaitsForward =
        run.record.hasForwarding() && sequence >= run.record.getForwarding().getNextSequence();
    return awaitsForward || isPolicyPending(run) ? EVENT_STATE_UNREAD : EVENT_STATE_DEAD_LETTER;
  }

  /** Returns whether a search of the history still counts the unread events of a closed run. */
  public static boolean isPolicyPending(Run run) {
    return run.isClosed() && run.record.hasReadSearch() && LastReads.isUndelivered(run);
  }

  static boolean isDiscardedName(Run run, String name) {
    return run.record.getUnreadEventPolicy().getDiscardedNamesList().contains(name);
  }

  /**
   * Accounts for the events in an outcome that no commit followed, unless {@link LastReads} tracks
   * them. It tracks neither child outcomes nor the reads of state machine version 1.
   */
  public static void reclaimUncommittedEvents(Run run) {
    for (long sequence : run.history.getUncommittedSequences()) {
      StoredEvent event = run.mailbox.getEvent(sequence);
      if (Mailbox.isChildOutcomeName(event.getName())) {
        run.mailbox.setEvent(sequence, event.toBuilder().setState(EVENT_STATE_DISCARDED));
      } else if (!run.record.hasLastRead()) {
        addDeadLetter(run, sequence, event);
        run.record.setReadPrefixLength(Math.min(run.record.getReadPrefixLength(), sequence - 1));
      }
    }
  }

  /** Counts the dead letters of a run that has just closed, or begins to forward its events. */
  public static void applyPolicy(Run run) {
    if (isPolicyPending(run)) {
      return;
    }
    RunRecord.Builder record = run.record;
    UnreadEventPolicy policy = record.getUnreadEventPolicy();
    long retainedCount = countRetainedEvents(run);
    long firstSequence = record.getReadPrefixLength() + 1;
    LastReadOrBuilder read = LastReads.getRead(run);
    if (read.getRetainedCount() > 0) {
      retainedCount += read.getRetainedCount();
      firstSequence = Math.min(firstSequence, read.getFirstDrainedSequence());
      // Lets the listing of dead letters start before the read prefix.
      DeadLetters.addToCount(run, firstSequence, 0);
    }
    // A follow-up run never forwards, or an event that nobody reads could start runs forever.
    if (retainedCount == 0 || policy.getFollowUpWorkflow().isEmpty() || record.getIsFollowUp()) {
      record.setDeadLetterCount(record.getDeadLetterCount() + retainedCount);
    } else {
      record.getForwardingBuilder().setRemainingCount(retainedCount).setNextSequence(firstSequence);
      findNextForward(run);
    }
  }

  /** Returns the number of queued events that the policy does not discard. */
  static long countRetainedEvents(Run run) {
    RunRecord.Builder record = run.record;
    long retainedCount = record.getUnreadCount() - record.getUnreadChildOutcomeCount();
    if (retainedCount > 0) {
      for (String name : new HashSet<>(record.getUnreadEventPolicy().getDiscardedNamesList())) {
        retainedCount -= run.mailbox.getQueue(name).getUnreadCount();
      }
    }
    return retainedCount;
  }

  /** Accounts for an event that a failed run has accepted, and that only a reset lets it read. */
  public static void recordLateEvent(Run run, long sequence, String name) {
    if (!Mailbox.isChildOutcomeName(name) && !isDiscardedName(run, name)) {
      DeadLetters.addToCount(run, sequence, 1);
      if (run.record.hasForwarding()) {
        // A pending reset follows the last forward.
        run.record.getForwardingBuilder().setNextSequence(sequence + 1);
      }
    }
  }

  /** Returns whether {@link #findNextForward} must run again before the next event is known. */
  public static boolean isSearchingForForward(Run run) {
    Forwarding forwarding = run.record.getForwarding();
    return forwarding.getRemainingCount() > 0 && !forwarding.getNextFound();
  }

  /** Scans a bounded number of events for the next one to forward. */
  public static void findNextForward(Run run) {
    for (int count = 0; count < MAX_SCANNED_EVENTS && isSearchingForForward(run); count++) {
      Forwarding.Builder forwarding = run.record.getForwardingBuilder();
      StoredEvent event = run.mailbox.getEvent(forwarding.getNextSequence());
      if (getState(run, forwarding.getNextSequence(), event) == EVENT_STATE_UNREAD) {
        forwarding.setNextFound(true);
      } else {
        forwarding.setNextSequence(forwarding.getNextSequence() + 1);
      }
    }
  }

  public static void completeForward(Run run, boolean accepted, LogContext context) {
    Forwarding.Builder forwarding = run.record.getForwardingBuilder();
    long sequence = forwarding.getNextSequence();
    StoredEvent event = run.mailbox.getEvent(sequence);
    if (accepted) {
      run.mailbox.setEvent(sequence, event.toBuilder().setState(EVENT_STATE_FORWARDED));
      forwarding.setFollowUpStarted(true);
    } else if (!context.rules().overrideRefusedForward(run, sequence)) {
      DeadLetters.addToCount(run, sequence, 1);
    }
    forwarding
        .setRemainingCount(forwarding.getRemainingCount() - 1)
        .setNextSequence(sequence + 1)
        .clearNextFound();
    findNextForward(run);
  }

  /** Records that a purged follow-up run may have read the event that is being forwarded. */
  public static void markForwardUnknown(Run run) {
    long sequence = run.record.getForwarding().getNextSequence();
    StoredEvent event = run.mailbox.getEvent(sequence);
    run.mailbox.setEvent(sequence, event.toBuilder().setDeliveryUnknown(true));
  }

  public static void addDeadLetter(Run run, long sequence, StoredEvent event) {
    run.mailbox.setEvent(sequence, event.toBuilder().setState(EVENT_STATE_DEAD_LETTER));
    run.record.setDeadLetterCount(run.record.getDeadLetterCount() + 1);
  }

  /** Returns the payload of {@code event} for another run, with its codec mark. */
  public static Payload loadEventPayload(
      Run run, long sequence, StoredEvent event, LogContext context) {
    return CodecMarks.markIf(
        context.rules().storesCodecMarks() && sequence <= run.mailbox.getUnmarkedEventCount(),
        run.payloads.load(event.getPayload()));
  }
}
