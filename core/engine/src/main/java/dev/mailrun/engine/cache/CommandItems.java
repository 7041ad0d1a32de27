package dev.mailrun.engine.cache;

import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.format.NameQueue;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.retention.Retention;
import dev.mailrun.engine.wait.Waits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.WaitEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Prefetches the items outside a run's record that a command reads. The store may be at another
 * checkpoint than the record, and code that follows name queues relies on their consistency, so its
 * reads are repeated here. Code that reads items only by number is executed on a copy.
 */
public final class CommandItems {

  private CommandItems() {}

  /** Returns false if {@link #createPrefetch} is needless. It decodes nothing. */
  public static boolean mayReadItems(RunHandle handle, Command.KindCase kind) {
    return switch (kind) {
      case SEND -> !isShort(handle);
      case COMMIT -> handle.mayHaveUnsealedItems();
      case TERMINATE, PURGE -> true;
      default -> false;
    };
  }

  /** A list spills when an item does not fit, and no item takes half of the list's space. */
  private static boolean isShort(RunHandle handle) {
    return handle.getEncodedSize() < handle.getInlineLimits().listBytes() / 2
        && !handle.hasSealedFormat();
  }

  /** Returns null if {@code command} is not expected to read the store. The run is loaded. */
  public static @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Command command, LogContext context) {
    return switch (command.getKindCase()) {
      case SEND -> createSendPrefetch(handle, command.getSend());
      case COMMIT -> createCommitPrefetch(handle, command.getCommit(), context);
      case TERMINATE ->
          createLongRunPrefetch(
              handle,
              copy -> {
                context.upgrader().recoverLastRead(copy, context);
                UnreadEvents.reclaimUncommittedEvents(copy);
              });
      case PURGE ->
          command.getPurge().getConvertsOnly()
              ? null
              : createLongRunPrefetch(
                  handle,
                  copy ->
                      Retention.purgeRun(
                          copy, Math.max(context.now(), Retention.getPurgeTime(copy)), context));
      default -> null;
    };
  }

  private static @Nullable ItemPrefetch createCommitPrefetch(
      RunHandle handle, CommitTask commit, LogContext context) {
    if (commit.hasFail() || commit.hasContinueAsNew()) {
      Run run = handle.getRun();
      return run != null && context.upgrader().isReadSearchNeeded(run)
          ? createLongRunPrefetch(handle, copy -> context.upgrader().recoverLastRead(copy, context))
          : null;
    }
    int entryCount = commit.getEntriesCount();
    HistoryEntry lastEntry =
        entryCount == 0 ? HistoryEntry.getDefaultInstance() : commit.getEntries(entryCount - 1);
    if (lastEntry.hasWait()) {
      return createWaitPrefetch(handle, lastEntry.getWait());
    }
    return lastEntry.hasCloseMailbox()
        ? createLongRunPrefetch(handle, CommandItems::readUndrainedEvents)
        : null;
  }

  private static @Nullable ItemPrefetch createLongRunPrefetch(
      RunHandle handle, Consumer<Run> operation) {
    Run run = handle.getRun();
    return run != null && run.hasSpilledItems()
        ? new ItemPrefetch(handle, run.encode(), operation)
        : null;
  }

  private static @Nullable ItemPrefetch createSendPrefetch(RunHandle handle, SendEvent send) {
    Run run = handle.getRun();
    return run != null
            && (run.events.mayReadToFind(send.getReferenceId())
                || run.record.getSpilledNameCount() > 0
                || (run.mailbox.hasSpilled() && run.record.getUnreadCount() > 0))
        ? handle.createPrefetch(copy -> readSendItems(copy.mailbox, send))
        : null;
  }

  private static @Nullable ItemPrefetch createWaitPrefetch(RunHandle handle, WaitEntry wait) {
    Run run = handle.getRun();
    if (run != null && LastReads.hasEventsToUpdate(run) && run.mailbox.hasSpilled()) {
      return createLongRunPrefetch(
          handle,
          copy -> {
            readWaitItems(copy.mailbox, wait);
            LastReads.beginWait(copy, wait);
          });
    }
    // Each wait moves the head of a queue, so the last encoding would lead to events already read.
    return run != null && run.record.getUnreadCount() > 0 && run.hasUnsealedItems()
        ? new ItemPrefetch(handle, run.encode(), copy -> readWaitItems(copy.mailbox, wait))
        : null;
  }

  /** Reads the reference ID, and the original event or else the tail of the name's queue. */
  private static void readSendItems(Mailbox mailbox, SendEvent send) {
    long sequence = mailbox.findSequence(send.getReferenceId());
    if (sequence == 0) {
      NameQueue queue = mailbox.getQueue(send.getName());
      sequence = queue.getUnreadCount() == 0 ? 0 : queue.getTailSequence();
    }
    if (mailbox.hasEvent(sequence)) {
      mailbox.getEvent(sequence);
    }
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
