package dev.mailrun.engine.wait;

import static dev.mailrun.engine.format.Cancellation.CANCELLATION_DELIVERED;
import static dev.mailrun.engine.format.Cancellation.CANCELLATION_REQUESTED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_CANCELLED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_EVENTS;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_OPEN;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.format.Cancellation;
import dev.mailrun.engine.format.NameQueue;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.CloseMailboxEntry;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.protocol.WaitResolution;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides the one outcome of each wait. The decision depends only on log order and log time: an
 * event wins if it is unread when the wait opens or arrives while log time is below the deadline,
 * or during a {@linkplain TimeoutHolds hold}.
 */
public final class Waits {
  private Waits() {}

  /** Opens a wait, and returns whether it received its outcome at once. */
  public static boolean openWait(Run run, WaitEntry request, LogContext context) {
    WaitEntry.Builder wait =
        request.toBuilder().clearEvents().clearResolution().setOpenedAt(context.now());
    context.clock().computeDeadline(wait);
    EventDeadlines.limitWait(run, wait);
    LastReads.beginWait(run, request, context);
    List<Long> sequences = readMatchingEvents(run, request);
    LastReads.recordWait(run, request, sequences, context);
    WaitResolution resolution =
        sequences.isEmpty()
            ? resolveWithoutEvents(run, wait, context.clock())
            : WAIT_RESOLUTION_EVENTS;
    countRepeatedCancellation(run, resolution, context);
    boolean isHeld =
        resolution == WAIT_RESOLUTION_TIMEOUT
            && wait.hasDeadline()
            && TimeoutHolds.isHeld(run, wait, context);
    if (resolution == WAIT_RESOLUTION_OPEN || isHeld) {
      run.record.setOpenWait(wait);
      return false;
    }
    recordOutcome(run, wait, resolution, sequences, context.now());
    return true;
  }

  public static boolean isWaitingFor(Run run, String name) {
    return run.record.getOpenWait().getNamesList().contains(name);
  }

  /** Records the outcome of the open wait, and makes the run runnable. */
  public static void resolveOpenWait(
      Run run, WaitResolution resolution, List<Long> sequences, long now) {
    TimerEntry.retain(run, run.record.getOpenWait());
    WaitEntry.Builder wait = run.record.getOpenWait().toBuilder();
    run.record.clearOpenWait().setDispatchAt(now);
    recordOutcome(run, wait, resolution, sequences, now);
  }

  /** Closes the mailbox, and records the next page of its unread events. */
  public static void closeMailbox(Run run, LogContext context) {
    RunRecord.Builder record = run.record.setMailboxClosed(true);
    boolean followsEarlierPage = record.getDrainedSequence() > 0 && hasUnreadSentEvents(record);
    List<Long> sequences = new ArrayList<>();
    long outcomeBytes = 0;
    long sequence = getDrainedSequence(run);
    long lastSequence = sequence + Limits.MAX_OUTCOME_EVENTS;
    while (hasUnreadSentEvents(record)
        && sequence < lastSequence
        && outcomeBytes < Limits.PAGE_BYTES) {
      sequence++;
      StoredEvent event = run.mailbox.getEvent(sequence);
      if (event.getState() == EVENT_STATE_UNREAD && !Mailbox.isChildOutcomeName(event.getName())) {
        outcomeBytes += run.mailbox.readHead(run.mailbox.getQueue(event.getName()));
        sequences.add(sequence);
      }
    }
    record.setDrainedSequence(sequence);
    var outcome = CloseMailboxEntry.newBuilder().setHasMore(hasUnreadSentEvents(record));
    run.history.append(
        HistoryEntry.newBuilder().setCloseMailbox(outcome), sequences, context.now());
    if (context.rules().tracksLastReads()) {
      LastReads.recordDrainedPage(
          run, sequences, outcome.getHasMore(), followsEarlierPage, context);
    }
  }

  /** Returns the sequence after which {@link #closeMailbox} looks for unread events. */
  public static long getDrainedSequence(Run run) {
    // An unread child outcome ends the read prefix, so that scan keeps its own cursor.
    return Math.max(run.record.getReadPrefixLength(), run.record.getDrainedSequence());
  }

  private static boolean hasUnreadSentEvents(RunRecord.Builder record) {
    return record.getUnreadCount() > record.getUnreadChildOutcomeCount();
  }

  /** Reads the matching unread events with the lowest sequences. */
  private static List<Long> readMatchingEvents(Run run, WaitEntry wait) {
    if (run.record.getUnreadCount() == 0) {
      return List.of();
    }
    var queuesByHead = new TreeMap<Long, NameQueue>();
    for (String name : wait.getNamesList()) {
      addIfNotEmpty(queuesByHead, run.mailbox.getQueue(name));
    }
    int maxEventCount = Math.clamp(wait.getMaxEvents(), 1, Limits.MAX_OUTCOME_EVENTS);
    List<Long> sequences = new ArrayList<>();
    long outcomeBytes = 0;
    while (!queuesByHead.isEmpty()
        && sequences.size() < maxEventCount
        && outcomeBytes < Limits.PAGE_BYTES) {
      NameQueue queue = queuesByHead.pollFirstEntry().getValue();
      sequences.add(queue.getHeadSequence());
      outcomeBytes += run.mailbox.readHead(queue);
      // An emptied inline queue is removed, so looking it up again could read the store.
      if (queue.getUnreadCount() > 1) {
        addIfNotEmpty(queuesByHead, run.mailbox.getQueue(queue.getName()));
      }
    }
    return sequences;
  }

  private static void addIfNotEmpty(Map<Long, NameQueue> queuesByHead, NameQueue queue) {
    if (queue.getUnreadCount() > 0) {
      queuesByHead.put(queue.getHeadSequence(), queue);
    }
  }

  private static WaitResolution resolveWithoutEvents(
      Run run, WaitEntry.Builder wait, PartitionClock clock) {
    Cancellation cancellation = run.record.getCancellation();
    // Once delivered, a cancellation spares sleeps and child outcomes, which compensation needs.
    if ((cancellation == CANCELLATION_REQUESTED && !wait.getShielded())
        || (cancellation == CANCELLATION_DELIVERED && hasOnlyClosedNames(run, wait))) {
      return WAIT_RESOLUTION_CANCELLED;
    }
    // Without a deadline, a wait that no event can end would stay open forever.
    boolean timedOut =
        wait.hasDeadline() ? clock.isExpired(wait.getDeadline()) : hasOnlyClosedNames(run, wait);
    return timedOut ? WAIT_RESOLUTION_TIMEOUT : WAIT_RESOLUTION_OPEN;
  }

  private static boolean hasOnlyClosedNames(Run run, WaitEntry.Builder wait) {
    for (int index = 0; index < wait.getNamesCount(); index++) {
      if (run.mailbox.isNameOpen(wait.getNames(index))) {
        return false;
      }
    }
    return wait.getNamesCount() > 0;
  }

  private static void recordOutcome(
      Run run, WaitEntry.Builder wait, WaitResolution resolution, List<Long> sequences, long now) {
    if (resolution == WAIT_RESOLUTION_TIMEOUT && wait.getCloseOnTimeout()) {
      wait.getNamesList().forEach(run.mailbox::closeName);
    } else if (resolution == WAIT_RESOLUTION_CANCELLED) {
      run.record.setCancellation(CANCELLATION_DELIVERED);
    }
    if (resolution == WAIT_RESOLUTION_TIMEOUT && wait.getNamesCount() > 0) {
      run.timeoutCount++;
    }
    wait.setResolution(resolution).clearPossibleLagMs().clearTotalCatchUpMs();
    run.history.append(HistoryEntry.newBuilder().setWait(wait), sequences, now);
  }

  /** Records the timeout of the open wait if it is due and not held. Returns whether it did. */
  public static boolean expireOpenWait(Run run, LogContext context) {
    if (!context.clock().isExpired(run.getDeadline())
        || TimeoutHolds.isOpenWaitHeld(run, context)) {
      return false;
    }
    resolveOpenWait(run, WAIT_RESOLUTION_TIMEOUT, List.of(), context.now());
    return true;
  }

  /** Counts a wait that has just opened, if it repeats a cancellation that was delivered. */
  private static void countRepeatedCancellation(
      Run run, WaitResolution resolution, LogContext context) {
    if (run.record.getCancellation() != CANCELLATION_DELIVERED
        || !context.rules().stopsIgnoredCancellations()) {
      return;
    }
    if (resolution == WAIT_RESOLUTION_CANCELLED) {
      run.record.setRepeatedCancellationCount(run.record.getRepeatedCancellationCount() + 1);
    } else if (resolution == WAIT_RESOLUTION_EVENTS) {
      run.record.clearRepeatedCancellationCount();
    }
  }
}
