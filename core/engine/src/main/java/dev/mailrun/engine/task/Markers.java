package dev.mailrun.engine.task;

import static dev.mailrun.engine.command.Checks.checkPayload;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.reply.Replies;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;

/** The markers that change more of a run than its history. */
final class Markers {
  /** An earlier worker cannot replay these markers. */
  private static final int MIN_WORKER_PROTOCOL_VERSION = 4;

  private Markers() {}

  static void validateMarker(MarkerEntry marker) {
    checkPayload("The reply", marker.getReply());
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
      default -> {
        return recorded;
      }
    }
    run.record.setMinWorkerProtocolVersion(
        Math.max(run.record.getMinWorkerProtocolVersion(), MIN_WORKER_PROTOCOL_VERSION));
    return recorded;
  }
}
