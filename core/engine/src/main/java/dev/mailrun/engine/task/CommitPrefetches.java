package dev.mailrun.engine.task;

import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.format.NameQueue;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.reply.RepliedEvents;
import dev.mailrun.engine.wait.Waits;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.WaitEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the items outside a record that a commit reads. */
final class CommitPrefetches {
  private CommitPrefetches() {}

  static @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, CommitTask commit, LogContext context) {
    ItemPrefetch others = createEndPrefetch(handle, commit, context);
    List<Long> sequences = RepliedEvents.listSequences(commit);
    Run run = sequences.isEmpty() ? null : handle.getRun();
    if (run == null || sequences.stream().allMatch(run.events::isInline)) {
      return others;
    }
    return handle.createSpilledPrefetch(
        copy -> {
          sequences.stream().filter(copy.mailbox::hasEvent).forEach(copy.mailbox::getEvent);
          if (others != null) {
            others.getOperation().accept(copy);
          }
        });
  }

  /** Covers the last entry of {@code commit}, or its end of the generation. */
  private static @Nullable ItemPrefetch createEndPrefetch(
      RunHandle handle, CommitTask commit, LogContext context) {
    if (commit.hasFail() || commit.hasContinueAsNew()) {
      Run run = handle.getRun();
      if (run != null && commit.hasContinueAsNew() && run.record.hasInheritedRead()) {
        return handle.createSpilledPrefetch(LastReads::deleteInheritedRead);
      }
      return run != null && context.upgrader().isReadSearchNeeded(run)
          ? handle.createSpilledPrefetch(copy -> context.upgrader().recoverLastRead(copy, context))
          : null;
    }
    int entryCount = commit.getEntriesCount();
    HistoryEntry lastEntry =
        entryCount == 0 ? HistoryEntry.getDefaultInstance() : commit.getEntries(entryCount - 1);
    if (lastEntry.hasWait()) {
      return createWaitPrefetch(handle, lastEntry.getWait(), context);
    }
    return lastEntry.hasCloseMailbox()
        ? handle.createSpilledPrefetch(CommitPrefetches::readUndrainedEvents)
        : null;
  }

  private static @Nullable ItemPrefetch createWaitPrefetch(
      RunHandle handle, WaitEntry wait, LogContext context) {
    Run run = handle.getRun();
    if (run != null && LastReads.hasEventsToUpdate(run) && run.mailbox.hasSpilled()) {
      return handle.createSpilledPrefetch(
          copy -> {
            readWaitItems(copy.mailbox, wait);
            LastReads.beginWait(copy, wait, context);
          });
    }
    // Each wait moves the head of a queue, so the last encoding would lead to events already read.
    return run != null
            && run.record.getUnreadCount() > 0
            && run.hasUnsealedItems()
            && !isOutcomeInline(run, wait)
        ? new ItemPrefetch(handle, run.encode(), copy -> readWaitItems(copy.mailbox, wait))
        : null;
  }

  /** Returns true only if the record holds every event that {@code wait} can read. */
  private static boolean isOutcomeInline(Run run, WaitEntry wait) {
    if (wait.getMaxEvents() > 1 || run.record.getSpilledNameCount() > 0) {
      return false;
    }
    for (String name : wait.getNamesList()) {
      NameQueue queue = run.mailbox.getQueue(name);
      long sequence = queue.getHeadSequence();
      if (queue.getUnreadCount() > 0
          && (!run.events.isInline(sequence)
              || run.mailbox.getEvent(sequence).getPayload().getExternalId() != 0)) {
        return false;
      }
    }
    return true;
  }

  /** Reads the heads of the queues of the names, within the limits of one outcome. */
  private static void readWaitItems(Mailbox mailbox, WaitEntry wait) {
    List<NameQueue> queues = new ArrayList<>();
    wait.getNamesList().forEach(name -> queues.add(mailbox.getQueue(name)));
    queues.removeIf(queue -> queue.getUnreadCount() == 0);
    queues.sort(Comparator.comparingLong(NameQueue::getHeadSequence));
    int maxEventCount = Math.clamp(wait.getMaxEvents(), 1, Limits.MAX_OUTCOME_EVENTS);
    long remainingBytes = Limits.PAGE_BYTES;
    for (NameQueue queue : queues) {
      // The heads of the earlier queues precede all events of this one.
      long eventCount = Math.min(maxEventCount--, queue.getUnreadCount());
      long sequence = queue.getHeadSequence();
      for (; eventCount > 0 && remainingBytes > 0 && mailbox.hasEvent(sequence); eventCount--) {
        StoredEvent event = mailbox.getEvent(sequence);
        mailbox.toMailboxEvent(sequence, event, true);
        remainingBytes -= Mailbox.computeQuotaBytes(event);
        sequence = event.getNextSequence();
      }
    }
  }

  /** Reads the events that closing the mailbox examines, within the limits of one outcome. */
  private static void readUndrainedEvents(Run run) {
    Mailbox mailbox = run.mailbox;
    long sequence = Waits.getDrainedSequence(run) + 1;
    long endSequence = sequence + Limits.MAX_OUTCOME_EVENTS;
    long remainingBytes = Limits.PAGE_BYTES;
    for (; sequence < endSequence && remainingBytes > 0 && mailbox.hasEvent(sequence); sequence++) {
      StoredEvent event = mailbox.getEvent(sequence);
      boolean isUnread = event.getState() == EVENT_STATE_UNREAD;
      remainingBytes -=
          mailbox.toMailboxEvent(sequence, event, isUnread).getPayload().getData().size();
    }
  }
}
