package dev.mailrun.engine.wait;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.EventDeadline;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.WaitEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Closes event names at a cluster time, whatever the handler is doing.
 *
 * <p>As with a wait, every command first closes the names that are due, so the answer to a send
 * depends only on its stamp. The TIMERS entry records the closing without a send, so that a later
 * hold does not reopen the name. A deadline that passes during a hold gives up its entry, which
 * would hide that of a sleep, and takes effect with the first command after the release, even if
 * another hold has begun by then.
 */
public final class EventDeadlines {
  private EventDeadlines() {}

  /** Closes {@code name} at {@code closesAt}, unless it closes earlier. */
  public static void addDeadline(Run run, String name, long closesAt, LogContext context) {
    if (closesAt >= findClosingTime(run, name)) {
      return;
    }
    replaceDeadline(run, name, closesAt);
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
    if (!TimeoutHolds.isRunHeld(run, context)) {
      return closeNamesUpTo(run, context.now());
    }
    long heldThrough = run.record.getEventDeadlinesOrBuilder().getHeldThrough();
    boolean wasReleased = heldThrough != 0 && heldThrough < context.holdReleasedAt();
    if (!wasReleased && !context.clock().isExpired(getDueTime(run))) {
      return false;
    }
    run.record.getEventDeadlinesBuilder().setHeldThrough(context.now());
    if (wasReleased && !run.record.getTimeoutsHeld()) {
      closeNamesUpTo(run, heldThrough);
    }
    return true;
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
