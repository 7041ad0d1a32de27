package dev.mailrun.engine.task;

import static dev.mailrun.engine.command.Checks.checkName;
import static dev.mailrun.engine.command.Checks.checkPayload;
import static dev.mailrun.engine.command.Checks.checkSentName;

import dev.mailrun.engine.child.ChildStops;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.StoredEventDeadlinesOrBuilder;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.reply.Replies;
import dev.mailrun.engine.wait.EventDeadlines;
import dev.mailrun.engine.wait.TimeoutHolds;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The markers that change more of a run than its history. */
final class Markers {
  /** An earlier worker cannot replay these markers. */
  private static final int MIN_WORKER_PROTOCOL_VERSION = 4;

  /** The deadlines are in the record, which every change of the run writes. */
  private static final int MAX_EVENT_DEADLINES = 256;

  private Markers() {}

  static void validateMarker(MarkerEntry marker) {
    checkPayload("The reply", marker.getReply());
    if (marker.getKind() == MarkerKind.MARKER_KIND_CLOSE_EVENT_AT) {
      checkSentName(marker.getName());
    } else if (marker.getKind() == MarkerKind.MARKER_KIND_CANCEL_CHILD) {
      checkName("The child's runId", marker.getName());
    }
  }

  /** Refusing the commit would repeat its step, so too many deadlines park the run instead. */
  static boolean parkIfOverLimit(Run run, LogContext context) {
    int deadlineCount = run.record.getEventDeadlinesOrBuilder().getDeadlinesCount();
    if (deadlineCount <= MAX_EVENT_DEADLINES || run.isClosed()) {
      return false;
    }
    Parking.recordFailure(run, createExcessFailure(deadlineCount), true, context);
    return true;
  }

  private static Failure createExcessFailure(int deadlineCount) {
    String message =
        "closeEventAt has left "
            + deadlineCount
            + " names to close; the limit is "
            + MAX_EVENT_DEADLINES;
    return Failure.newBuilder().setType("TooManyEventDeadlines").setMessage(message).build();
  }

  /** The first {@code entryCount} entries of a commit leave too many deadlines. */
  record Excess(int entryCount, Failure cause) {}

  /**
   * Finds the marker with which {@code commit} exceeds the limit, or returns null. Each marker
   * rewrites all deadlines, so the thousands that may follow it would block the partition.
   */
  static @Nullable Excess findExcess(Run run, CommitTask commit, LogContext context) {
    StoredEventDeadlinesOrBuilder state = run.record.getEventDeadlinesOrBuilder();
    if (!context.rules().truncatesExcessDeadlines()
        || state.getDeadlinesCount() + commit.getEntriesCount() <= MAX_EVENT_DEADLINES) {
      return null;
    }
    Set<String> pendingNames = new HashSet<>();
    state.getDeadlinesList().forEach(deadline -> pendingNames.add(deadline.getName()));
    Set<String> closedNames = new HashSet<>();
    for (int index = 0; index < commit.getEntriesCount(); index++) {
      MarkerEntry marker = commit.getEntries(index).getMarker();
      String name = marker.getName();
      if (marker.getKind() != MarkerKind.MARKER_KIND_CLOSE_EVENT_AT
          || marker.getValue() == Long.MAX_VALUE
          || closedNames.contains(name)
          || !run.mailbox.isNameOpen(name)) {
        continue;
      }
      if (marker.getValue() <= context.now() && !TimeoutHolds.isRunHeld(run, context)) {
        pendingNames.remove(name);
        closedNames.add(name);
      } else if (pendingNames.add(name) && pendingNames.size() > MAX_EVENT_DEADLINES) {
        return new Excess(index + 1, createExcessFailure(pendingNames.size()));
      }
    }
    return null;
  }

  /** Applies the marker of {@code entry}, if it has one, and returns the entry for the history. */
  static HistoryEntry.Builder applyMarker(Run run, HistoryEntry entry, LogContext context) {
    MarkerEntry marker = entry.getMarker();
    HistoryEntry.Builder recorded = entry.toBuilder();
    switch (marker.getKind()) {
      case MARKER_KIND_REPLY -> {
        Replies.recordReply(run, marker);
        recorded.getMarkerBuilder().clearReply();
      }
      case MARKER_KIND_CLOSE_EVENT_AT ->
          EventDeadlines.addDeadline(run, marker.getName(), marker.getValue(), context);
      case MARKER_KIND_CANCEL_CHILD -> ChildStops.cancelChild(run, marker);
      default -> {
        return recorded;
      }
    }
    run.record.setMinWorkerProtocolVersion(
        Math.max(run.record.getMinWorkerProtocolVersion(), MIN_WORKER_PROTOCOL_VERSION));
    return recorded;
  }
}
