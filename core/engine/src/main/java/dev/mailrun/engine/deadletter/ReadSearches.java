package dev.mailrun.engine.deadletter;

import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;

import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.LastRead;
import dev.mailrun.engine.format.ReadSearch;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CompletedSteps;
import dev.mailrun.protocol.EventReads;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Finds in the history a last read that the record lacks: the one before the reads that a reset has
 * discarded, or one of state machine version 1.
 *
 * <p>One command begins a backward search, and purges continue it. Until it ends, the history
 * stays, and the run gets no task.
 *
 * <p>The search also supplies the retained count of an unfinished closeMailbox that began before
 * version 3. The unread event policy of a closed run then applies when the search ends.
 */
public final class ReadSearches {

  /** A command ends its part of a search once it has read this many entries and events. */
  public static final int MAX_SEARCHED_ITEMS = 4_096;

  private static final int BYTES_PER_ITEM = 1_024;

  /** The reads of the binary search for a block group. */
  private static final int ITEMS_PER_GROUP = 16;

  private ReadSearches() {}

  /** Begins a search of the whole history, and does its first part. */
  public static void beginSearch(Run run, LogContext context) {
    run.record.getReadSearchBuilder().setEndPosition(run.history.getLength());
    continueSearch(run, context);
  }

  /** Discards the history of a generation that has continued as new, once no search needs it. */
  public static void discardHistory(Run run, LogContext context) {
    if (run.record.hasReadSearch()) {
      // The quota is free at once.
      run.record.clearHistoryBytes().clearReadBytes();
      run.record.getReadSearchBuilder().setDiscardsHistory(true);
      return;
    }
    if (context.rules().tracksLastReads()) {
      LastReads.recordContinueAsNew(run, context);
    }
    run.history.discardAll();
  }

  public static void continueSearch(Run run, LogContext context) {
    if (!run.record.hasReadSearch()) {
      return;
    }
    ReadSearch.Builder search = run.record.getReadSearch().toBuilder();
    CompletedSteps.Builder steps = search.getCompletedStepsBuilder();
    var stepNames = new ArrayDeque<>(steps.getNamesList());
    long unnamedStepCount = steps.getCount() - stepNames.size();
    searchEntries(run, search, stepNames, context);
    steps.clear();
    stepNames.forEach(name -> EventReads.addStep(steps, name));
    steps.setCount(steps.getCount() + unnamedStepCount);
    boolean hasAllSteps = search.getEndPosition() == 0 || search.hasDrainIncomplete();
    if (run.record.hasLastRead() && hasAllSteps) {
      run.record.getLastReadBuilder().setCompletedSteps(steps);
    }
    if (search.getEndPosition() > 0) {
      run.record.setReadSearch(search);
      return;
    }
    boolean isPolicyPending = UnreadEvents.isPolicyPending(run);
    run.record.clearReadSearch();
    if (isPolicyPending) {
      UnreadEvents.applyPolicy(run);
    }
    if (search.getDiscardsHistory()) {
      discardHistory(run, context);
    }
  }

  /** Lowers the end position of {@code search}, to 0 if the read is complete. */
  private static void searchEntries(
      Run run, ReadSearch.Builder search, ArrayDeque<String> stepNames, LogContext context) {
    for (int itemCount = 0; itemCount < MAX_SEARCHED_ITEMS && search.getEndPosition() > 0; ) {
      int lastPosition = search.getEndPosition() - 1;
      itemCount += run.history.isSealed(lastPosition) ? ITEMS_PER_GROUP : 0;
      for (HistoryEntry entry : run.history.readGroupUpTo(lastPosition).reversed()) {
        if (!visitEntry(run, search, entry, stepNames, context)) {
          search.clearEndPosition();
          return;
        }
        search.setEndPosition(search.getEndPosition() - 1);
        itemCount += countItems(entry);
      }
    }
  }

  /** Returns what reading {@code entry} costs of {@link #MAX_SEARCHED_ITEMS}. */
  public static int countItems(HistoryEntry entry) {
    return 1 + BlockGroups.getEvents(entry).size() + entry.getSerializedSize() / BYTES_PER_ITEM;
  }

  /** Returns whether the entry before {@code entry} must be visited too. */
  private static boolean visitEntry(
      Run run,
      ReadSearch.Builder search,
      HistoryEntry entry,
      ArrayDeque<String> stepNames,
      LogContext context) {
    if (search.hasDrainIncomplete() && !entry.getCloseMailbox().getHasMore()) {
      return false;
    }
    if (entry.hasCloseMailbox() && !search.hasDrainIncomplete()) {
      search.setDrainIncomplete(entry.getCloseMailbox().getHasMore());
      if (search.getDrainIncomplete() && !run.isClosed()) {
        run.record.getLastReadBuilder().setDrainIncomplete(true).setRetainedCount(0);
      }
    }
    if (entry.hasCloseMailbox() && LastReads.isUndelivered(run)) {
      countRetainedEvents(run, entry);
    }
    if (Withdrawal.isRead(entry)) {
      addToLastRead(run, entry, search.getDrainIncomplete(), context);
      return entry.hasCloseMailbox();
    }
    if (entry.getStep().hasResult()) {
      stepNames.addFirst(entry.getStep().getName());
    }
    return true;
  }

  private static void countRetainedEvents(Run run, HistoryEntry page) {
    for (MailboxEvent listed : BlockGroups.getEvents(page)) {
      StoredEvent event = run.mailbox.getEvent(listed.getSequence());
      if (event.getState() == EVENT_STATE_READ) {
        LastReads.addToRetainedCount(run, event, 1);
      }
    }
  }

  private static boolean isUntracked(Run run, long sequence, LogContext context) {
    StoredEvent event = run.mailbox.getEvent(sequence);
    boolean isTracked =
        context.rules().restoresWholeState()
            ? Mailbox.isInRead(LastReads.getRead(run), sequence, event) && event.getDrained()
            : event.getDrained();
    return event.getState() == EVENT_STATE_READ && !isTracked;
  }

  private static void addToLastRead(
      Run run, HistoryEntry entry, boolean isDrainIncomplete, LogContext context) {
    List<Long> sequences =
        BlockGroups.getEvents(entry).stream()
            .filter(event -> !Mailbox.isChildOutcomeName(event.getName()))
            .map(MailboxEvent::getSequence)
            .filter(sequence -> isUntracked(run, sequence, context))
            .toList();
    if (sequences.isEmpty()) {
      return;
    }
    run.mailbox.unsealPayloads(sequences);
    LastRead.Builder read = run.record.getLastReadBuilder();
    read.setEventCount(read.getEventCount() + sequences.size());
    if (entry.hasWait()) {
      read.addAllSequences(sequences);
    } else {
      read.setFirstDrainedSequence(sequences.getFirst()).setDrainIncomplete(isDrainIncomplete);
      for (long sequence : sequences) {
        run.mailbox.setEvent(sequence, run.mailbox.getEvent(sequence).toBuilder().setDrained(true));
      }
    }
    if (run.isClosed() && !LastReads.isUndelivered(run)) {
      DeadLetters.addToCount(run, sequences.getFirst(), sequences.size());
    }
  }
}
