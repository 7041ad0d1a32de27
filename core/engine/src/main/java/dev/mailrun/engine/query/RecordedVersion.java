package dev.mailrun.engine.query;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_VERSION;

import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.Scopes;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.SkippedRanges;
import java.util.List;

/**
 * What a replay of an open run learns about one change of its workflow.
 *
 * @param version the recorded version, or -1 if the history has none
 * @param needsCall whether code without a call for the change would depart from the history
 */
record RecordedVersion(int version, boolean needsCall) {
  /** Reads the entries that a task has, up to the marker. Records of scopes replace the others. */
  static RecordedVersion find(Run run, String changeId, ScanBudget budget) {
    SkippedRanges skipped = Scopes.getSkippedRanges(run);
    int position = skipped.findKeptPosition(0);
    while (position < run.history.getLength()) {
      List<HistoryEntry> page =
          run.history.readPage(position, skipped.findKeptEnd(position) - position, false);
      for (HistoryEntry entry : page) {
        MarkerEntry marker = entry.getMarker();
        if (marker.getKind() == MARKER_KIND_VERSION && marker.getName().equals(changeId)) {
          return new RecordedVersion(
              (int) marker.getValue(), marker.getValue() != 0 && !marker.getRetired());
        }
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
    return new RecordedVersion(-1, false);
  }
}
