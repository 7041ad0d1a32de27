package dev.mailrun.migration.record;

import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;

import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.format.LastRead;
import dev.mailrun.engine.format.ReadSearch;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.lifecycle.Lifecycle;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CompletedSteps;
import dev.mailrun.protocol.EventReads;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.MailboxEvent;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Finds in the history the read that {@link LastReads} missed in state machine version 1.
 *
 * <p>The command that ends a generation begins a backward search, and purges continue it. Until it
 * ends, the history stays, and the next generation gets no task.
 *
 * <p>The search also supplies the retained count of an unfinished closeMailbox that began before
 * version 3. The unread event policy of a closed run then applies when the search ends.
 */
final class Version1Reads {

  private static final int BYTES_PER_ITEM = 1_024;

  /** The reads of the binary search for a block group. */
  private static final int ITEMS_PER_GROUP = 16;

  private Version1Reads() {}

  static boolean isSearchNeeded(Run run) {
    // The other key schemes are only recorded for a generation that began after version 1.
    KeyScheme scheme = run.record.getKeyScheme();
    boolean mayBeFromVersion1 =
        scheme == KeyScheme.KEY_SCHEME_UNSPECIFIED || scheme == KeyScheme.KEY_SCHEME_POSITION;
    return !run.record.hasReadSearch()
        && run.record.getReadBytes() > 0
        && (lacksRetainedCount(run)
            || (mayBeFromVersion1 && (!run.record.hasLastRead() || mayLackFirstPages(run))));
  }

  private static boolean lacksRetainedCount(Run run) {
    return LastReads.getRead(run).getDrainIncomplete() && !LastReads.isUndelivered(run);
  }

  /** Returns whether the last read may be a closeMailbox that began in version 1. */
  private static boolean mayLackFirstPages(Run run) {
    return LastReads.getRead(run).getFirstDrainedSequence() > 1
        && !LastReads.getRead(run).getHistoryDiscarded()
        && !LastReads.isUndelivered(run);
  }

  static void continueSearch(Run run, LogContext context) {
    if (!run.record.hasReadSearch()) {
      return;
    }
    ReadSearch.Builder search = run.record.getReadSearch().toBuilder();
    CompletedSteps.Builder steps = search.getCompletedStepsBuilder();
    var stepNames = new ArrayDeque<>(steps.getNamesList());
    long unnamedStepCount = steps.getCount() - stepNames.size();
    searchEntries(run, search, stepNames);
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
      Lifecycle.discardHistory(run, context);
    }
  }

  /** Lowers the end position of {@code search}, to 0 if the read is complete. */
  private static void searchEntries(
      Run run, ReadSearch.Builder search, ArrayDeque<String> stepNames) {
    for (int itemCount = 0;
        itemCount < RunUpgrader.MAX_SEARCHED_ITEMS && search.getEndPosition() > 0; ) {
      int lastPosition = search.getEndPosition() - 1;
      itemCount += run.history.isSealed(lastPosition) ? ITEMS_PER_GROUP : 0;
      for (HistoryEntry entry : run.history.readGroupUpTo(lastPosition).reversed()) {
        if (!visitEntry(run, search, entry, stepNames)) {
          search.clearEndPosition();
          return;
        }
        search.setEndPosition(search.getEndPosition() - 1);
        itemCount +=
            1 + BlockGroups.getEvents(entry).size() + entry.getSerializedSize() / BYTES_PER_ITEM;
      }
    }
  }

  /** Returns whether the entry before {@code entry} must be visited too. */
  private static boolean visitEntry(
      Run run, ReadSearch.Builder search, HistoryEntry entry, ArrayDeque<String> stepNames) {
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
    if (entry.hasCloseMailbox() || EventReads.isEventWait(entry.getWait())) {
      addToLastRead(run, entry, search.getDrainIncomplete());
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

  private static boolean isUntracked(StoredEvent event) {
    return event.getState() == EVENT_STATE_READ && !event.getDrained();
  }

  private static void addToLastRead(Run run, HistoryEntry entry, boolean isDrainIncomplete) {
    List<Long> sequences =
        BlockGroups.getEvents(entry).stream()
            .filter(event -> !Mailbox.isChildOutcomeName(event.getName()))
            .map(MailboxEvent::getSequence)
            .filter(sequence -> isUntracked(run.mailbox.getEvent(sequence)))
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
