package dev.mailrun.testkit;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.SkippedRanges;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.replay.HistorySlice;
import java.util.ArrayList;
import java.util.List;

/** What a cold replay receives of a history of {@code length} entries. */
record KeptHistory(SkippedRanges skippedRanges, List<HistoryEntry> entries, int length) {
  static final KeptHistory EMPTY = new KeptHistory(SkippedRanges.NONE, List.of(), 0);

  KeptHistory addEntries(List<HistoryEntry> newEntries) {
    SkippedRanges ranges = skippedRanges;
    List<HistoryEntry> kept = new ArrayList<>(entries);
    int position = length;
    for (HistoryEntry entry : newEntries) {
      if (entry.getMarker().hasScope()) {
        ranges = ranges.addRecord(entry.getMarker().getScope(), position);
        kept.subList(ranges.countKeptBefore(position), kept.size()).clear();
      }
      kept.add(entry);
      position++;
    }
    return new KeptHistory(ranges, kept, position);
  }

  /**
   * Returns the history of the worker that commits {@code newEntries}, which skips none of them.
   */
  KeptHistory addUnskippedEntries(List<HistoryEntry> newEntries) {
    List<HistoryEntry> kept = new ArrayList<>(entries);
    kept.addAll(newEntries);
    return new KeptHistory(skippedRanges, kept, length + newEntries.size());
  }

  Task addRangesTo(Task task) {
    return task.toBuilder()
        .clearSkippedBounds()
        .addAllSkippedBounds(skippedRanges.bounds())
        .build();
  }

  HistorySlice toSlice(boolean reachedStep) {
    return new HistorySlice(entries, length, reachedStep);
  }
}
