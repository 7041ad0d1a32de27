package dev.mailrun.kafka;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pending records of one Kafka partition for one target, in order. When the buffer is full,
 * those behind a blocked one are evicted, and later read from Kafka again. The loop owns it.
 */
final class TargetRecords {
  /**
   * The target's records from {@code startOffset} to before {@code endOffset} are evicted.
   *
   * @param maxLeaderEpoch a record with a higher one has replaced a truncated one
   * @param recordCount the evicted records that no reload has found yet
   */
  record EvictedRange(long startOffset, long endOffset, int maxLeaderEpoch, int recordCount) {}

  /** What to add to a backlog and to remove from it, in one step. */
  record Changes(List<PendingRecord> added, List<PendingRecord> removed) {
    Changes() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  /** {@code marker} keeps the commits before {@code range}, which {@code following} follows. */
  private record Gap(EvictedRange range, PendingRecord marker, List<PendingRecord> following) {}

  /** The records that precede all evicted ones. */
  final ArrayDeque<PendingRecord> sendable = new ArrayDeque<>(1);

  private @Nullable Gap gap;

  void addRecord(PendingRecord record) {
    if (gap == null) {
      sendable.add(record);
    } else {
      gap.following().add(record);
    }
  }

  @Nullable EvictedRange findEvictedRange() {
    return gap == null ? null : gap.range();
  }

  /**
   * Evicts the records that follow evicted ones, and the sendable ones except for the first {@code
   * retainedCount} and those in doubt.
   */
  void evictRecords(int retainedCount, Changes changes) {
    var preceding = new ArrayDeque<PendingRecord>(0);
    while (sendable.size() > retainedCount && !sendable.getLast().isInDoubt) {
      preceding.addFirst(sendable.removeLast());
    }
    Gap old = gap;
    List<PendingRecord> following = old == null ? List.of() : old.following();
    if (preceding.isEmpty() && following.isEmpty()) {
      return;
    }
    changes.removed().addAll(preceding);
    changes.removed().addAll(following);
    int recordCount = preceding.size() + following.size();
    if (old != null) {
      changes.removed().add(old.marker());
      recordCount += old.range().recordCount();
    }
    PendingRecord first = preceding.isEmpty() ? requireNonNull(old).marker() : preceding.getFirst();
    long startOffset =
        preceding.isEmpty() ? requireNonNull(old).range().startOffset() : first.record.offset();
    EvictedRange range;
    if (old != null && following.isEmpty()) {
      range =
          new EvictedRange(
              startOffset, old.range().endOffset(), old.range().maxLeaderEpoch(), recordCount);
    } else {
      var last = (following.isEmpty() ? preceding.getLast() : following.getLast()).record;
      range =
          new EvictedRange(
              startOffset, last.offset() + 1, last.leaderEpoch().orElse(-1), recordCount);
    }
    gap = new Gap(range, first.createMarker(range), new ArrayList<>());
    changes.added().add(gap.marker());
  }

  /** {@code records} are all the evicted ones before {@code nextOffset} that still exist. */
  void restoreRecords(List<PendingRecord> records, long nextOffset, Changes changes) {
    Gap old = requireNonNull(gap);
    EvictedRange range = old.range();
    sendable.addAll(records);
    changes.added().addAll(records);
    changes.removed().add(old.marker());
    if (nextOffset >= range.endOffset()) {
      sendable.addAll(old.following());
      gap = null;
      return;
    }
    long startOffset = Math.max(range.startOffset(), nextOffset);
    PendingRecord previous = records.isEmpty() ? old.marker() : records.getLast();
    int evictedCount = Math.max(range.recordCount() - records.size(), 1);
    var remaining =
        new EvictedRange(startOffset, range.endOffset(), range.maxLeaderEpoch(), evictedCount);
    gap = new Gap(remaining, previous.createMarker(remaining), old.following());
    changes.added().add(gap.marker());
  }
}
