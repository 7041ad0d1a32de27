package dev.mailrun.engine.query;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_LOOP;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_VERSION;

import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.Scopes;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.SkippedRanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a replay of an open run learns about one change of its workflow.
 *
 * @param version the lowest version that a replay needs, or -1 if the history has none
 * @param needsCall whether code without a call for the change would depart from the history
 */
record RecordedVersion(int version, boolean needsCall) {
  /** Reads the entries that a task has, up to the marker. Records of scopes replace the others. */
  static RecordedVersion find(Run run, String changeId, ScanBudget budget) {
    SkippedRanges skipped = Scopes.getSkippedRanges(run);
    int position = skipped.findKeptPosition(0);
    var iterations = new UnrecordedIterations();
    RecordedVersion found = null;
    while (position < run.history.getLength()) {
      List<HistoryEntry> page =
          run.history.readPage(position, skipped.findKeptEnd(position) - position, false);
      for (HistoryEntry entry : page) {
        MarkerEntry marker = entry.getMarker();
        if (found != null) {
          if (iterations.isEnclosingRecord(marker)) {
            return iterations.hasGapBefore(marker) ? new RecordedVersion(0, true) : found;
          }
          continue;
        }
        if (marker.getKind() == MARKER_KIND_VERSION && marker.getName().equals(changeId)) {
          boolean needsCall = marker.getValue() != 0 && !marker.getRetired();
          int version = marker.getFollowsUnmarkedCall() ? 0 : (int) marker.getValue();
          found = new RecordedVersion(version, needsCall);
          if (marker.hasFollowsUnmarkedCall() || !needsCall || run.record.getLoopsCount() == 0) {
            return found;
          }
          iterations.markerPosition = position + page.indexOf(entry);
          continue;
        }
        iterations.addRecord(marker);
        // No range skips a marker that needs a call.
        for (NamedNumber version : marker.getScope().getVersionsList()) {
          if (version.getName().equals(changeId)) {
            return new RecordedVersion(version.getNumber(), false);
          }
        }
      }
      budget.chargeRead(page.stream().mapToInt(HistoryEntry::getSerializedSize).sum());
      position = skipped.findKeptPosition(position + page.size());
    }
    return found == null ? new RecordedVersion(-1, false) : found;
  }

  /**
   * A marker of release 0.4.0 does not say whether earlier iterations lack it. They may, if the
   * first record of its loop after it stands for several iterations.
   */
  private static final class UnrecordedIterations {
    private final Map<Integer, Long> iterationCountsByStartPosition = new HashMap<>();
    private int markerPosition;

    void addRecord(MarkerEntry marker) {
      if (marker.getKind() == MARKER_KIND_LOOP) {
        iterationCountsByStartPosition.put(marker.getScope().getStartPosition(), marker.getValue());
      }
    }

    boolean isEnclosingRecord(MarkerEntry marker) {
      return marker.getKind() == MARKER_KIND_LOOP
          && marker.getScope().getStartPosition() <= markerPosition;
    }

    boolean hasGapBefore(MarkerEntry record) {
      int startPosition = record.getScope().getStartPosition();
      return record.getValue() > iterationCountsByStartPosition.getOrDefault(startPosition, 0L) + 1;
    }
  }
}
