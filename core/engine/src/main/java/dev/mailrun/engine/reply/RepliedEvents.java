package dev.mailrun.engine.reply;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_REPLY;

import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.MarkerEntry;
import java.util.ArrayList;
import java.util.List;

/** Finds the events to which a commit replies. */
public final class RepliedEvents {
  private RepliedEvents() {}

  /** Allocates nothing for a commit without replies. */
  public static List<Long> listSequences(CommitTask commit) {
    List<Long> sequences = List.of();
    for (int index = 0; index < commit.getEntriesCount(); index++) {
      MarkerEntry marker = commit.getEntries(index).getMarker();
      if (marker.getKind() == MARKER_KIND_REPLY) {
        sequences = sequences.isEmpty() ? new ArrayList<>() : sequences;
        sequences.add(marker.getValue());
      }
    }
    return sequences;
  }
}
