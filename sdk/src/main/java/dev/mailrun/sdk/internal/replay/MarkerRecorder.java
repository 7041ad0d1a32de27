package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Replays or records the values that a worker chooses: times, random seeds and versions. */
final class MarkerRecorder {
  private final HistoryCursor cursor;
  private final Map<String, Integer> versionsByChangeId = new HashMap<>();
  private int versionMarkerCount;

  MarkerRecorder(HistoryCursor cursor) {
    this.cursor = cursor;
  }

  int getVersionMarkerCount() {
    return versionMarkerCount;
  }

  long recordValue(MarkerKind kind, LongSupplier source) {
    HistoryEntry recorded = cursor.peek();
    if (recorded == null) {
      long value = source.getAsLong();
      cursor.append(createEntry(kind, "", value));
      return value;
    }
    if (recorded.getMarker().getKind() != kind) {
      throw cursor.diverge(recorded, Failures.describeCall(createEntry(kind, "", 0)));
    }
    cursor.advance();
    return recorded.getMarker().getValue();
  }

  int getVersion(String changeId, int latestVersion) {
    HistoryEntry recorded = cursor.peek();
    Integer knownVersion = versionsByChangeId.get(changeId);
    if (knownVersion != null) {
      return knownVersion;
    }
    int version = 0;
    if (recorded == null) {
      version = latestVersion;
      cursor.append(createEntry(MarkerKind.MARKER_KIND_VERSION, changeId, version));
      versionMarkerCount++;
    } else if (recorded.getMarker().getKind() == MarkerKind.MARKER_KIND_VERSION
        && recorded.getMarker().getName().equals(changeId)) {
      if (recorded.getMarker().getValue() > latestVersion) {
        throw cursor.diverge(recorded, "getVersion with latestVersion " + latestVersion);
      }
      version = (int) recorded.getMarker().getValue();
      cursor.advance();
      versionMarkerCount++;
    }
    versionsByChangeId.put(changeId, version);
    return version;
  }

  private static HistoryEntry createEntry(MarkerKind kind, String name, long value) {
    return HistoryEntry.newBuilder()
        .setMarker(MarkerEntry.newBuilder().setKind(kind).setName(name).setValue(value))
        .build();
  }
}
