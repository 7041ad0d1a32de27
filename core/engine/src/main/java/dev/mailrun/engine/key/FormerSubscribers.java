package dev.mailrun.engine.key;

import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.engine.format.KeyRecordOrBuilder;
import dev.mailrun.engine.format.SubscribedRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Summarizes which queued events the former subscribers of a key may have, in bounded space. It may
 * include other events, but omits none.
 *
 * <p>Each former subscriber has a batch of {@link KeyReferences}, which is renewed for as long as
 * its run exists. A merged range cannot be removed, so the ranges are kept in two lists, and the
 * older is dropped when all its batches have been deleted or renewed.
 */
final class FormerSubscribers {
  private static final int MAX_RANGE_COUNT = 16;

  private FormerSubscribers() {}

  /** Adds the range of the last batch. {@code end} is exclusive. */
  static void addRange(KeyRecord.Builder state, long start, long end) {
    SubscribedRanges.Builder stored = state.getSubscribedRangesBuilder();
    List<long[]> ranges = new ArrayList<>();
    ranges.add(new long[] {start, end});
    for (int index = 0; index < stored.getNewerBoundsCount(); index += 2) {
      ranges.add(new long[] {stored.getNewerBounds(index), stored.getNewerBounds(index + 1)});
    }
    ranges.sort(Comparator.comparingLong(range -> range[0]));
    while (ranges.size() > 1) {
      int nearest = 1;
      for (int index = 2; index < ranges.size(); index++) {
        nearest = computeGap(ranges, index) < computeGap(ranges, nearest) ? index : nearest;
      }
      if (computeGap(ranges, nearest) > 0 && ranges.size() <= MAX_RANGE_COUNT) {
        break;
      }
      long[] merged = ranges.get(nearest - 1);
      merged[1] = Math.max(merged[1], ranges.remove(nearest)[1]);
    }
    stored.clearNewerBounds();
    ranges.forEach(range -> stored.addNewerBounds(range[0]).addNewerBounds(range[1]));
  }

  private static long computeGap(List<long[]> ranges, int index) {
    return ranges.get(index)[0] - ranges.get(index - 1)[1];
  }

  /** Follows the deletion of the first batch. */
  static void removeExpiredRanges(KeyRecord.Builder state) {
    SubscribedRanges stored = state.getSubscribedRanges();
    if (state.getFirstBatch() < stored.getBoundaryBatch()) {
      return;
    }
    state.clearSubscribedRanges();
    if (stored.getNewerBoundsCount() > 0 && state.getFirstBatch() < state.getEndBatch()) {
      state
          .getSubscribedRangesBuilder()
          .addAllOlderBounds(stored.getNewerBoundsList())
          .setBoundaryBatch(state.getEndBatch());
    }
  }

  static boolean mayHaveEvent(KeyRecordOrBuilder state, long number) {
    return containsNumber(state.getSubscribedRanges().getOlderBoundsList(), number)
        || containsNumber(state.getSubscribedRanges().getNewerBoundsList(), number);
  }

  private static boolean containsNumber(List<Long> bounds, long number) {
    return bounds.stream().filter(bound -> bound <= number).count() % 2 == 1;
  }
}
