package dev.mailrun.engine.deadletter;

import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.InheritedRead;
import dev.mailrun.engine.format.LastRead;
import dev.mailrun.engine.format.LastReadOrBuilder;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.EventReads;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.WaitEntry;
import java.util.List;

/**
 * Tracks the events of a run's last event wait or closeMailbox. The handler is done with them when
 * it begins the next such read, or ends the run without a failure. A sleep, a wait for a child and
 * continue-as-new do not end a read.
 *
 * <p>If the run fails or is terminated first, the read is abandoned and its events are dead
 * letters. That state is derived from a closed run having a last read, so abandoning a read of any
 * size rewrites no event. The pages of an unfinished closeMailbox have reached no handler, so
 * {@link UnreadEvents} accounts for them instead.
 */
public final class LastReads {
  private LastReads() {}

  /** Ends the last read if {@code wait}, which the handler opens, is an event wait. */
  public static void beginWait(Run run, WaitEntry wait, LogContext context) {
    if (run.record.hasLastRead() && EventReads.isEventWait(wait)) {
      replaceRead(run, run.history.getLength(), context);
    }
  }

  /** Records that {@code wait} has read the events with {@code sequences}. */
  public static void recordWait(Run run, WaitEntry wait, List<Long> sequences, LogContext context) {
    if (!context.rules().tracksLastReads()) {
      return;
    }
    boolean awaitsChild = EventReads.countChildNames(wait) > 0;
    for (long sequence : sequences) {
      if (!awaitsChild || !Mailbox.isChildOutcomeName(run.mailbox.getEvent(sequence).getName())) {
        LastRead.Builder read = run.record.getLastReadBuilder();
        read.addSequences(sequence).setEventCount(read.getEventCount() + 1);
      }
    }
  }

  /** Records one page of closeMailbox, the last entry. All its pages are one read. */
  public static void recordDrainedPage(
      Run run,
      List<Long> sequences,
      boolean hasMore,
      boolean followsEarlierPage,
      LogContext context) {
    if (!getRead(run).getDrainIncomplete()) {
      replaceRead(run, run.history.getLength() - 1, context);
    } else if (context.rules().restoresWholeState()) {
      // With a page in this generation, the read is not inherited.
      run.record.getLastReadBuilder().clearHistoryDiscarded();
    }
    LastRead.Builder read = run.record.getLastReadBuilder().setDrainIncomplete(hasMore);
    if (!hasMore) {
      read.clearRetainedCount();
    } else if (!followsEarlierPage && context.rules().countsRetainedEvents()) {
      read.setRetainedCount(0);
    }
    read.setEventCount(read.getEventCount() + sequences.size());
    if (read.getFirstDrainedSequence() == 0 && !sequences.isEmpty()) {
      read.setFirstDrainedSequence(sequences.getFirst());
    }
    for (long sequence : sequences) {
      StoredEvent event = run.mailbox.getEvent(sequence);
      run.mailbox.setEvent(sequence, event.toBuilder().setDrained(true));
      addToRetainedCount(run, event, 1);
    }
  }

  /** Returns whether the last read has events that count as unread if the run closes now. */
  public static boolean isUndelivered(Run run) {
    return getRead(run).hasRetainedCount();
  }

  public static void addToRetainedCount(Run run, StoredEvent event, int countDelta) {
    if (isUndelivered(run) && !UnreadEvents.isDiscardedName(run, event.getName())) {
      run.record
          .getLastReadBuilder()
          .setRetainedCount(getRead(run).getRetainedCount() + countDelta);
    }
  }

  public static void recordStep(Run run, StepEntry step) {
    if (run.record.hasLastRead() && step.hasResult()) {
      EventReads.addStep(
          run.record.getLastReadBuilder().getCompletedStepsBuilder(), step.getName());
    }
  }

  /** Records that an event in the state READ becomes a dead letter by itself. */
  static void recordUndecodable(Run run, long sequence, StoredEvent event) {
    if (Mailbox.isInRead(getRead(run), sequence, event)) {
      LastRead.Builder read = run.record.getLastReadBuilder();
      read.setEventCount(read.getEventCount() - 1);
      addToRetainedCount(run, event, -1);
      if (read.getUndecodableSequencesCount() < Limits.MAX_OUTCOME_EVENTS) {
        read.addUndecodableSequences(sequence);
      }
    }
  }

  /**
   * Returns the event to which {@link #endRead} copies the steps in place of the undecodable event
   * with {@code sequence}, or 0 if it needs no other.
   */
  static long findStepsSequence(Run run, long sequence, StoredEvent event) {
    LastReadOrBuilder read = getRead(run);
    return read.getUndecodableSequencesCount() == Limits.MAX_OUTCOME_EVENTS
            && Mailbox.isInRead(read, sequence, event)
        ? read.getUndecodableSequences(0)
        : 0;
  }

  /** Ends the last read of a run that closes without a failure. Retention purges its payloads. */
  public static void endFinalRead(Run run) {
    run.record.clearInheritedRead();
    if (run.record.hasLastRead()) {
      endRead(run);
    }
  }

  /** Makes dead letters of the events of the last read. The caller then closes the run. */
  public static void abandonRead(Run run) {
    LastReadOrBuilder read = getRead(run);
    if (read.getEventCount() > 0 && !isUndelivered(run)) {
      long firstSequence =
          read.getSequencesCount() > 0 ? read.getSequences(0) : read.getFirstDrainedSequence();
      DeadLetters.addToCount(run, firstSequence, read.getEventCount());
    }
  }

  /** Returns the last read, which is empty if the run has none. */
  public static LastReadOrBuilder getRead(Run run) {
    return run.record.getLastReadOrBuilder();
  }

  /** Ends the last read at the entry at {@code position}, which a reset may discard. */
  private static void replaceRead(Run run, int position, LogContext context) {
    LastRead read = run.record.getLastRead();
    endRead(run);
    if (read.getHistoryDiscarded() && context.rules().restoresWholeState()) {
      run.record.getInheritedReadBuilder().setRead(read).setEndPosition(position);
    } else if (read.getHistoryDiscarded()) {
      purgePayloads(run, read);
    }
  }

  /**
   * Makes the read of an earlier generation the last read again, if a reset to {@code position} has
   * discarded all later ones. Returns whether it has.
   */
  public static boolean restoreInheritedRead(Run run, int position) {
    InheritedRead inherited = run.record.getInheritedRead();
    if (!inherited.hasRead() || position > inherited.getEndPosition()) {
      return false;
    }
    run.record.setLastRead(inherited.getRead()).clearInheritedRead();
    return true;
  }

  /** Deletes the inherited read with the history of the generation that has ended it. */
  public static void deleteInheritedRead(Run run) {
    purgePayloads(run, run.record.getInheritedRead().getRead());
    run.record.clearInheritedRead();
  }

  private static void purgePayloads(Run run, LastRead read) {
    for (long sequence : read.getSequencesList()) {
      StoredEvent event = run.mailbox.getEvent(sequence);
      if (event.getState() == EVENT_STATE_READ) {
        run.mailbox.purgePayload(sequence, event);
      }
    }
  }

  /** Ends the last read. It touches a bounded number of events. */
  private static void endRead(Run run) {
    LastReadOrBuilder read = getRead(run);
    for (int index = 0; index < read.getUndecodableSequencesCount(); index++) {
      long sequence = read.getUndecodableSequences(index);
      StoredEvent.Builder event = run.mailbox.getEvent(sequence).toBuilder();
      event.getDecodeFailureBuilder().setCompletedSteps(read.getCompletedSteps());
      run.mailbox.setEvent(sequence, event);
    }
    run.record.clearLastRead();
  }

  /** Returns whether {@link #beginWait} may read events. */
  public static boolean hasEventsToUpdate(Run run) {
    LastReadOrBuilder read = getRead(run);
    return read.getHistoryDiscarded() || read.getUndecodableSequencesCount() > 0;
  }

  public static void recordContinueAsNew(Run run, LogContext context) {
    RunRecord.Builder record = run.record;
    deleteInheritedRead(run);
    if (record.hasLastRead()) {
      record.getLastReadBuilder().setHistoryDiscarded(true);
    }
    long firstSequence = getRead(run).getFirstDrainedSequence();
    if (firstSequence != 0 && context.rules().purgesDrainedPayloads()) {
      if (record.getFirstObsoleteDrainedSequence() == 0) {
        record.setFirstObsoleteDrainedSequence(firstSequence);
      }
      record.setLastObsoleteDrainedSequence(record.getDrainedSequence());
    }
  }

  /** Returns whether a closeMailbox of an earlier generation has ended, and has left payloads. */
  public static boolean hasObsoleteDrainedEvents(Run run) {
    long lastSequence = run.record.getLastObsoleteDrainedSequence();
    long heldSequence = getRead(run).getFirstDrainedSequence();
    return lastSequence != 0
        && !run.isClosed()
        && (heldSequence == 0 || heldSequence > lastSequence)
        && run.record.getInheritedRead().getRead().getFirstDrainedSequence() == 0;
  }

  /** Deletes those payloads among {@code maxEventCount} events. */
  public static void purgeObsoleteDrainedEvents(Run run, int maxEventCount) {
    RunRecord.Builder record = run.record;
    for (int count = 0; count < maxEventCount && hasObsoleteDrainedEvents(run); count++) {
      long sequence = record.getFirstObsoleteDrainedSequence();
      if (run.mailbox.getEvent(sequence).getDrained()) {
        run.mailbox.releaseReadPayload(sequence);
      }
      if (sequence < record.getLastObsoleteDrainedSequence()) {
        record.setFirstObsoleteDrainedSequence(sequence + 1);
      } else {
        record.clearFirstObsoleteDrainedSequence().clearLastObsoleteDrainedSequence();
      }
    }
  }
}
