package dev.mailrun.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The history positions that tasks omit, because the record of a scope replaces them. That record
 * is the entry at the end of the range. All other positions are <em>kept</em>.
 *
 * @param bounds the start and the exclusive end of each range, strictly ascending
 */
public record SkippedRanges(List<Integer> bounds) {
  public static final SkippedRanges NONE = new SkippedRanges(List.of());

  /**
   * Beyond this many ranges, a new one needs as many positions as there are ranges. Their number
   * thus grows at most with the square root of the history length.
   */
  private static final int MAX_SHORT_RANGE_COUNT = 256;

  public static SkippedRanges of(Task task) {
    return task.getSkippedBoundsCount() == 0
        ? NONE
        : new SkippedRanges(task.getSkippedBoundsList());
  }

  /** Returns the ranges once {@code scope} is at {@code position}. A skipped position stays so. */
  public SkippedRanges addRecord(ScopeRecord scope, int position) {
    int start = scope.getSkipFrom();
    int boundCount = countBoundsUpTo(start - 1);
    int rangeCount = boundCount / 2;
    int minLength = rangeCount < MAX_SHORT_RANGE_COUNT ? 1 : rangeCount;
    if (boundCount % 2 == 1 || position - start < minLength) {
      return this;
    }
    List<Integer> extended = new ArrayList<>(boundCount + 2);
    extended.addAll(bounds.subList(0, boundCount));
    extended.add(start);
    extended.add(position);
    return new SkippedRanges(extended);
  }

  public boolean contains(int position) {
    return countBoundsUpTo(position) % 2 == 1;
  }

  /** Returns the first kept position that is not below {@code position}. */
  public int findKeptPosition(int position) {
    int boundCount = countBoundsUpTo(position);
    return boundCount % 2 == 1 ? bounds.get(boundCount) : position;
  }

  /** Returns the first skipped position after {@code keptPosition}, or the maximum integer. */
  public int findKeptEnd(int keptPosition) {
    int boundCount = countBoundsUpTo(keptPosition);
    return boundCount < bounds.size() ? bounds.get(boundCount) : Integer.MAX_VALUE;
  }

  /** Returns the number of kept positions below {@code position}. */
  public int countKeptBefore(int position) {
    int keptCount = position;
    for (int index = 0; index < bounds.size() && bounds.get(index) < position; index += 2) {
      keptCount -= Math.min(bounds.get(index + 1), position) - bounds.get(index);
    }
    return keptCount;
  }

  /** Returns the kept ones of the consecutive {@code entries} from {@code firstPosition}. */
  public List<HistoryEntry> selectKept(int firstPosition, List<HistoryEntry> entries) {
    if (bounds.isEmpty() || firstPosition >= bounds.getLast()) {
      return entries;
    }
    List<HistoryEntry> kept = new ArrayList<>();
    int position = findKeptPosition(firstPosition);
    for (; position - firstPosition < entries.size(); position = findKeptPosition(position + 1)) {
      kept.add(entries.get(position - firstPosition));
    }
    return kept;
  }

  private int countBoundsUpTo(int position) {
    return bounds.isEmpty() ? 0 : Math.abs(Collections.binarySearch(bounds, position) + 1);
  }
}
