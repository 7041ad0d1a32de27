package dev.mailrun.engine.record;

import dev.mailrun.engine.format.LoopPosition;
import dev.mailrun.engine.history.BackwardReader;
import dev.mailrun.engine.history.History;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.LoopState;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.SkippedRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Indexes the records of scopes and loops, so that tasks and descriptions scan no history. */
public final class Scopes {
  private static final int MAX_DESCRIBED_LOOPS = 8;

  private Scopes() {}

  public static SkippedRanges getSkippedRanges(Run run) {
    return run.record.getSkippedBoundsCount() == 0
        ? SkippedRanges.NONE
        : new SkippedRanges(run.record.getSkippedBoundsList());
  }

  /** Indexes {@code marker}, which is the last history entry, if it holds a result or a state. */
  public static void indexRecord(Run run, MarkerEntry marker) {
    indexRecord(run, marker, run.history.getLength() - 1);
  }

  /**
   * Drops the records that a reset has discarded, and indexes the earlier ones that those had
   * replaced. It reads at most {@code maxEntryCount} entries; tasks then only skip fewer.
   */
  public static void truncateIndex(Run run, int maxEntryCount) {
    int length = run.history.getLength();
    List<Integer> bounds = new ArrayList<>(run.record.getSkippedBoundsList());
    int firstPosition = length;
    while (!bounds.isEmpty() && bounds.getLast() >= length) {
      bounds.removeLast();
      firstPosition = Math.min(firstPosition, bounds.removeLast());
    }
    List<LoopPosition> loops = new ArrayList<>(run.record.getLoopsList());
    while (!loops.isEmpty() && loops.getLast().getRecordPosition() >= length) {
      firstPosition = Math.min(firstPosition, loops.removeLast().getStartPosition());
    }
    run.record.clearSkippedBounds().clearLoops().addAllSkippedBounds(bounds).addAllLoops(loops);
    var markersByPosition = new TreeMap<Integer, MarkerEntry>();
    var reader = new BackwardReader(run.history);
    int position = length - 1;
    for (int count = 0; count < maxEntryCount && position >= firstPosition; count++) {
      MarkerEntry marker = History.filterPayloads(reader.getEntry(position), false).getMarker();
      if (marker.hasScope() && !marker.hasFailure()) {
        markersByPosition.put(position, marker);
        position = marker.getScope().getSkipFrom();
      }
      position--;
    }
    markersByPosition.forEach((recordPosition, marker) -> indexRecord(run, marker, recordPosition));
  }

  private static void indexRecord(Run run, MarkerEntry marker, int position) {
    if (!marker.hasScope() || marker.hasFailure()) {
      return;
    }
    ScopeRecord scope = marker.getScope();
    List<Integer> bounds = getSkippedRanges(run).addRecord(scope, position).bounds();
    List<LoopPosition> loops = new ArrayList<>(run.record.getLoopsList());
    loops.removeIf(loop -> loop.getStartPosition() >= scope.getStartPosition());
    if (marker.getKind() == MarkerKind.MARKER_KIND_LOOP) {
      if (loops.size() == MAX_DESCRIBED_LOOPS) {
        // The first may be an outer loop that is still open.
        loops.remove(MAX_DESCRIBED_LOOPS / 2);
      }
      loops.add(
          LoopPosition.newBuilder()
              .setStartPosition(scope.getStartPosition())
              .setRecordPosition(position)
              .build());
    }
    run.record.clearSkippedBounds().clearLoops().addAllSkippedBounds(bounds).addAllLoops(loops);
  }

  /** Returns the latest states of the loops outside finished scopes, within about a page. */
  public static List<LoopState> describeLoops(Run run) {
    List<LoopState> loops = new ArrayList<>();
    long sizeBytes = 0;
    for (LoopPosition loop : run.record.getLoopsList().reversed()) {
      HistoryEntry entry = run.history.getEntry(loop.getRecordPosition(), true);
      MarkerEntry marker = entry.getMarker();
      sizeBytes += entry.getSerializedSize();
      if (sizeBytes > Limits.PAGE_BYTES && !loops.isEmpty()) {
        break;
      }
      loops.addFirst(
          LoopState.newBuilder()
              .setName(marker.getName())
              .setIterationCount(marker.getValue())
              .setState(marker.getScope().getValue())
              .setCodecVersion(marker.getScope().getCodecVersion())
              .setEnded(marker.getScope().getEnded())
              .setRecordedAt(entry.getRecordedAt())
              .build());
    }
    return loops;
  }
}
