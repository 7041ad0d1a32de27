package dev.mailrun.engine.wait;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.EventDeadline;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEventDeadlines;
import dev.mailrun.engine.format.StoredEventDeadlinesOrBuilder;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.protocol.WaitEntryOrBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Closes event names at a cluster time, whatever the handler is doing.
 *
 * <p>As with a wait, every command first closes the names that are due, so the answer to a send
 * depends only on its stamp. The TIMERS entry records the closing without a send, so that a later
 * hold does not reopen the name. A deadline that passes during a hold gives up its entry, which
 * would hide that of a sleep. The release starts a sweep, which records those closings.
 *
 * <p>A hold can begin before the timer or the sweep has reached a run. The partition therefore
 * records up to which time the names had closed when the hold began, and each run applies that
 * once.
 */
public final class EventDeadlines {
  private EventDeadlines() {}

  /** Closes {@code name} at {@code closesAt}, unless it closes earlier. */
  public static void addDeadline(Run run, String name, long closesAt, LogContext context) {
    if (closesAt >= findClosingTime(run, name)) {
      return;
    }
    replaceDeadline(run, name, closesAt);
    recordPresentHold(run, context);
    closeDueNames(run, context);
  }

  /** Reopens {@code name} until {@code closesAt}, which may have passed or be the maximum. */
  public static void restoreDeadline(Run run, String name, long closesAt) {
    run.mailbox.reopenName(name);
    replaceDeadline(run, name, closesAt);
  }

  private static void replaceDeadline(Run run, String name, long closesAt) {
    List<EventDeadline> deadlines = new ArrayList<>(getDeadlines(run));
    deadlines.removeIf(deadline -> deadline.getName().equals(name));
    if (closesAt != Long.MAX_VALUE) {
      deadlines.add(
          EventDeadline.newBuilder().setName(name).setClosesAt(Math.max(closesAt, 1)).build());
    }
    deadlines.sort(Comparator.comparingLong(EventDeadline::getClosesAt));
    setDeadlines(run, deadlines);
  }

  /** Returns whether it changed {@code run}. */
  public static boolean closeDueNames(Run run, LogContext context) {
    if (!run.record.hasEventDeadlines() || run.isClosed()) {
      return false;
    }
    long closedThrough = getClosedThrough(run.record, context);
    boolean isChanged = run.record.getEventDeadlinesOrBuilder().getClosedThrough() != 0;
    if (isChanged) {
      run.record.getEventDeadlinesBuilder().clearClosedThrough();
    }
    if (!TimeoutHolds.isRunHeld(run, context)) {
      return closeNamesUpTo(run, context.now()) || isChanged;
    }
    isChanged |= recordPresentHold(run, context);
    if (isReleasedByTime(run.record, context) || context.clock().isExpired(getDueTime(run))) {
      run.record.getEventDeadlinesBuilder().setHeldThrough(context.now());
      isChanged = true;
    }
    return closeNamesUpTo(run, closedThrough) || isChanged;
  }

  /** Returns the time up to which the names of a held run had closed before the hold, or 0. */
  private static long getClosedThrough(RunRecord.Builder record, LogContext context) {
    StoredEventDeadlinesOrBuilder state = record.getEventDeadlinesOrBuilder();
    long closedThrough = 0;
    if (isReleasedByTime(record, context)) {
      closedThrough = state.getHeldThrough();
    } else if (state.getHoldNumber() != context.lastHold().getNumber()) {
      closedThrough = context.lastHold().getClosedThrough();
    }
    return record.getTimeoutsHeld() ? 0 : Math.max(closedThrough, state.getClosedThrough());
  }

  /** A hold that began in version 4 has no number, so only the times show an earlier release. */
  private static boolean isReleasedByTime(RunRecord.Builder record, LogContext context) {
    long heldThrough = record.getEventDeadlinesOrBuilder().getHeldThrough();
    return context.lastHold().getNumber() == 0
        && heldThrough != 0
        && heldThrough < context.holdReleasedAt();
  }

  /**
   * Keeps the names that are open now from closing during the present hold of the cluster. Returns
   * whether it changed {@code run}.
   */
  public static boolean recordPresentHold(Run run, LogContext context) {
    StoredEventDeadlinesOrBuilder state = run.record.getEventDeadlinesOrBuilder();
    if (!run.record.hasEventDeadlines()
        || !context.policy().getTimeoutsHeld()
        || state.getHoldNumber() == context.lastHold().getNumber()) {
      return false;
    }
    run.record.getEventDeadlinesBuilder().setHoldNumber(context.lastHold().getNumber());
    return true;
  }

  /** Gives the deadlines their TIMERS entry back after a release or a rewind. */
  public static void updateSchedule(Run run, LogContext context) {
    if (run.record.hasEventDeadlines() && context.rules().recordsClosings()) {
      run.record.getEventDeadlinesBuilder().setHeldThrough(limitHeldThrough(run, context));
    }
  }

  private static long limitHeldThrough(Run run, LogContext context) {
    return TimeoutHolds.isRunHeld(run, context)
        ? Math.min(run.record.getEventDeadlinesOrBuilder().getHeldThrough(), context.now())
        : 0;
  }

  /** Returns whether a name has closed or is to close, and no TIMERS entry may record that. */
  public static boolean isClosingUnscheduled(Run run, LogContext context) {
    return run.record.hasEventDeadlines()
        && !run.isClosed()
        && (limitHeldThrough(run, context)
                < run.record.getEventDeadlinesOrBuilder().getHeldThrough()
            || (TimeoutHolds.isRunHeld(run, context)
                && getDeadlines(run).getFirst().getClosesAt()
                    <= getClosedThrough(run.record, context)));
  }

  /** Adds to a copy of an open run the closings that only the partition has recorded so far. */
  public static void exportRecord(RunRecord.Builder record, LogContext context) {
    if (!record.hasEventDeadlines() || !context.rules().recordsClosings()) {
      return;
    }
    StoredEventDeadlines.Builder state = record.getEventDeadlinesBuilder();
    if (record.getFinalStatusValue() == 0 && !record.getTimeoutsHeld()) {
      state.setClosedThrough(
          context.policy().getTimeoutsHeld()
              ? getClosedThrough(record, context)
              : Math.max(
                  state.getClosedThrough(), Math.min(state.getHeldThrough(), context.now())));
    }
    state.clearHoldNumber();
  }

  /** Returns whether it closed any name. */
  private static boolean closeNamesUpTo(Run run, long time) {
    List<EventDeadline> deadlines = getDeadlines(run);
    int dueCount = 0;
    while (dueCount < deadlines.size() && deadlines.get(dueCount).getClosesAt() <= time) {
      run.mailbox.closeName(deadlines.get(dueCount++).getName());
    }
    if (dueCount > 0) {
      setDeadlines(run, List.copyOf(deadlines.subList(dueCount, deadlines.size())));
    }
    return dueCount > 0;
  }

  /** Returns the time at which the names need a TIMERS entry, or {@link Long#MAX_VALUE}. */
  static long getDueTime(Run run) {
    if (run.record.hasEventDeadlines() && !run.isClosed()) {
      for (EventDeadline deadline : getDeadlines(run)) {
        if (deadline.getClosesAt() > run.record.getEventDeadlinesOrBuilder().getHeldThrough()) {
          return deadline.getClosesAt();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * Gives a wait without a deadline that of its last open name, after which no event can end it.
   */
  static void limitWait(Run run, WaitEntry.Builder wait) {
    if (!run.record.hasEventDeadlines() || wait.hasDeadline()) {
      return;
    }
    long closesAt = Long.MIN_VALUE;
    for (String name : wait.getNamesList()) {
      closesAt = Math.max(closesAt, findClosingTime(run, name));
    }
    if (closesAt != Long.MIN_VALUE && closesAt != Long.MAX_VALUE) {
      wait.setDeadline(closesAt).setEndsAtClose(true);
    }
  }

  /**
   * Returns whether {@code wait} of a held run has its deadline from {@link #limitWait}, and all of
   * its names had closed before the hold. {@link #closeDueNames} does not change the result.
   */
  static boolean isEndedByClosing(Run run, WaitEntryOrBuilder wait, LogContext context) {
    if (!wait.getEndsAtClose() || !context.rules().recordsClosings()) {
      return false;
    }
    // Each name of such a wait is closed or has a deadline.
    long closedThrough = getClosedThrough(run.record, context);
    for (EventDeadline deadline : getDeadlines(run)) {
      if (deadline.getClosesAt() > closedThrough
          && wait.getNamesList().contains(deadline.getName())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns {@link Long#MIN_VALUE} for a closed name, and {@link Long#MAX_VALUE} for one that stays
   * open.
   */
  public static long findClosingTime(Run run, String name) {
    return run.mailbox.isNameOpen(name) ? findDeadline(run, name) : Long.MIN_VALUE;
  }

  /** Like {@link #findClosingTime}, but ignores whether the mailbox is closed. */
  public static long findOwnClosingTime(Run run, String name) {
    return run.mailbox.getQueue(name).getClosed() && !Mailbox.isChildOutcomeName(name)
        ? Long.MIN_VALUE
        : findDeadline(run, name);
  }

  private static long findDeadline(Run run, String name) {
    return getDeadlines(run).stream()
        .filter(deadline -> deadline.getName().equals(name))
        .mapToLong(EventDeadline::getClosesAt)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private static List<EventDeadline> getDeadlines(Run run) {
    return run.record.getEventDeadlinesOrBuilder().getDeadlinesList();
  }

  private static void setDeadlines(Run run, List<EventDeadline> deadlines) {
    if (deadlines.isEmpty()) {
      run.record.clearEventDeadlines();
    } else {
      run.record.getEventDeadlinesBuilder().clearDeadlines().addAllDeadlines(deadlines);
    }
  }
}
