package dev.mailrun.engine.task;

import static dev.mailrun.engine.command.Checks.checkName;
import static dev.mailrun.engine.command.Checks.checkPayload;
import static dev.mailrun.engine.command.Checks.checkSentName;

import dev.mailrun.engine.child.ChildStops;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.reply.Replies;
import dev.mailrun.engine.wait.EventDeadlines;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;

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
    String message =
        "closeEventAt has left "
            + deadlineCount
            + " names to close; the limit is "
            + MAX_EVENT_DEADLINES;
    Failure cause =
        Failure.newBuilder().setType("TooManyEventDeadlines").setMessage(message).build();
    Parking.recordFailure(run, cause, true, context);
    return true;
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
