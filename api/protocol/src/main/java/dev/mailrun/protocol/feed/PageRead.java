package dev.mailrun.protocol.feed;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_CURSOR_EXPIRED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.feed.FeedPositions.precedes;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeRange;
import dev.mailrun.protocol.ChangeSlice;
import dev.mailrun.protocol.FeedAncestor;
import dev.mailrun.protocol.FeedPosition;
import dev.mailrun.protocol.FeedStatus;
import dev.mailrun.protocol.ReadChanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the status of each partition of a shard, and then the changes up to the newest one that a
 * status names. The page ends at the least position that an answer has reached, before which no
 * partition can record another change. Without new changes, no partition reads or writes anything.
 */
final class PageRead {
  // The partitions with changes share these limits, but each gets at least the minimum.
  private static final int PAGE_COUNT = 8_192;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int MIN_SLICE_COUNT = 16;
  private static final int MIN_SLICE_BYTES = 1 << 10;

  /**
   * A partition that ends a page early gets this many more reads, which share the page's limits.
   */
  private static final int EXTENSION_COUNT = 2;

  private static final int MAX_ATTEMPTS = 16;

  private final ShardQueries queries;
  private final @Nullable FeedCursor cursor;
  private final int attempt;
  private final NavigableMap<Integer, FeedStatus> statusesBySlot = new TreeMap<>();
  private final NavigableMap<Integer, ChangeSlice> slicesBySlot = new TreeMap<>();
  private long lineage;
  private FeedPosition start;
  private FeedPosition target = FeedPosition.getDefaultInstance();

  PageRead(ShardQueries queries, @Nullable FeedCursor cursor) {
    this(queries, cursor, 1);
  }

  private PageRead(ShardQueries queries, @Nullable FeedCursor cursor, int attempt) {
    this.queries = queries;
    this.cursor = cursor;
    this.attempt = attempt;
    start = cursor == null ? FeedPosition.getDefaultInstance() : cursor.position();
  }

  CompletableFuture<FeedPage> readPage() {
    return queries
        .findPartitions()
        .thenCompose(this::addPartitions)
        .thenCompose(unused -> readChanges());
  }

  private CompletableFuture<Void> addPartitions(List<FeedStatus> statuses) {
    int slot = queries.shard.firstSlot();
    for (FeedStatus status : statuses) {
      // Each slot adds its partition's lineage, so a split does not change the sum.
      int endSlot = Math.min(status.getEndSlot(), queries.shard.endSlot());
      lineage += status.getLineage() * (endSlot - slot);
      slot = endSlot;
    }
    if (cursor != null && cursor.lineage() != lineage) {
      throw new FeedRefusalException(
          RESULT_CODE_CURSOR_EXPIRED,
          "The cursor is from another cluster, or from before a restore, a fork or a recovery");
    }
    statuses.forEach(this::addStatus);

    List<FeedAncestor> ancestors =
        statuses.stream()
            .flatMap(status -> status.getAncestorsList().stream())
            .filter(ancestor -> ancestor.getFirstSlot() < statuses.getFirst().getFirstSlot())
            .filter(ancestor -> ancestor.getLastChangeTime() >= start.getFeedTime())
            .distinct()
            .toList();
    return queries
        .readStatuses(ancestors.stream().map(FeedAncestor::getFirstSlot).toList())
        .thenAccept(found -> addAncestors(ancestors, found));
  }

  private void addAncestors(List<FeedAncestor> ancestors, List<FeedStatus> statuses) {
    for (int index = 0; index < ancestors.size(); index++) {
      FeedAncestor ancestor = ancestors.get(index);
      if (statuses.get(index).getRecoveryTime() == ancestor.getRecoveryTime()) {
        addStatus(statuses.get(index));
      } else {
        // The recovery may have lost the changes from before the split.
        requireRetained(ancestor.getLastChangeTime() + 1, ancestor.getLastChangeTime() + 1);
      }
    }
  }

  private void addStatus(FeedStatus status) {
    requireRetained(status.getMinTime(), status.getStartTime());
    statusesBySlot.putIfAbsent(status.getFirstSlot(), status);
  }

  /**
   * Refuses a cursor before {@code minTime}, and starts a read without one at {@code startTime}.
   */
  private void requireRetained(long minTime, long startTime) {
    if (cursor == null) {
      start = FeedPositions.max(start, FeedPositions.create(startTime, 0, 0));
    } else if (start.getFeedTime() < minTime) {
      throw new FeedRefusalException(
          RESULT_CODE_CURSOR_EXPIRED, "The cursor is older than the oldest change that is kept");
    }
  }

  private CompletableFuture<FeedPage> readChanges() {
    Collection<FeedStatus> statuses = statusesBySlot.values();
    target = statuses.stream().map(FeedStatus::getEnd).min(FeedPositions.ORDER).orElseThrow();
    int sourceCount = 0;
    for (FeedStatus status : statuses) {
      if (hasNewChanges(status)) {
        target = FeedPositions.max(target, computeEndOfChanges(status));
        sourceCount++;
      }
    }
    List<ReadChanges> reads = new ArrayList<>();
    for (FeedStatus status : statuses) {
      if (hasNewChanges(status) || precedes(status.getEnd(), target)) {
        reads.add(createRead(status.getFirstSlot(), start, sourceCount));
      }
    }
    return queries.readSlices(reads).thenCompose(slices -> addSlices(slices, EXTENSION_COUNT));
  }

  private boolean hasNewChanges(FeedStatus status) {
    return precedes(start, computeEndOfChanges(status));
  }

  private static FeedPosition computeEndOfChanges(FeedStatus status) {
    return status.getEnd().toBuilder().setFeedTime(status.getLastChangeTime()).build();
  }

  private ReadChanges createRead(int slot, FeedPosition from, int shareCount) {
    var range =
        ChangeRange.newBuilder()
            .setStart(from)
            .setEnd(target)
            .setFilter(queries.filter)
            .setMaxCount(Math.max(PAGE_COUNT / shareCount, MIN_SLICE_COUNT))
            .setMaxBytes(Math.max(PAGE_BYTES / shareCount, MIN_SLICE_BYTES));
    return ReadChanges.newBuilder().setSlot(slot).setRange(range).build();
  }

  private CompletableFuture<FeedPage> addSlices(List<ChangeSlice> slices, int extensionCount) {
    for (ChangeSlice slice : slices) {
      if (!isConsistent(slice.getStatus())) {
        return repeatRead();
      }
      slicesBySlot.merge(
          slice.getStatus().getFirstSlot(),
          slice,
          (head, tail) ->
              tail.toBuilder()
                  .clearChanges()
                  .addAllChanges(head.getChangesList())
                  .addAllChanges(tail.getChangesList())
                  .build());
    }
    ChangeSlice shortest =
        slicesBySlot.values().stream()
            .min(Comparator.comparing(ChangeSlice::getEnd, FeedPositions.ORDER))
            .orElse(null);
    FeedPosition end = FeedPositions.max(start, shortest == null ? target : shortest.getEnd());
    List<Change> changes = mergeChanges(end);
    boolean hasMore = precedes(end, target);
    if (shortest != null && hasMore && extensionCount > 0 && changes.size() < PAGE_COUNT / 8) {
      ReadChanges read = createRead(shortest.getStatus().getFirstSlot(), end, EXTENSION_COUNT);
      return queries
          .readSlices(List.of(read))
          .thenCompose(tail -> addSlices(tail, extensionCount - 1));
    }
    return completedFuture(
        new FeedPage(changes, new FeedCursor(queries.shard, lineage, end), hasMore));
  }

  /**
   * Returns false if a split, a recovery or an expiry has followed the partition's first status.
   */
  private boolean isConsistent(FeedStatus status) {
    FeedStatus first = statusesBySlot.get(status.getFirstSlot());
    return first != null
        && first.getEndSlot() == status.getEndSlot()
        && first.getLineage() == status.getLineage()
        && status.getMinTime() <= start.getFeedTime();
  }

  private CompletableFuture<FeedPage> repeatRead() {
    if (attempt == MAX_ATTEMPTS) {
      throw new FeedRefusalException(
          RESULT_CODE_UNAVAILABLE,
          "The partitions changed during each of " + MAX_ATTEMPTS + " reads");
    }
    return new PageRead(queries, cursor, attempt + 1).readPage();
  }

  private List<Change> mergeChanges(FeedPosition end) {
    List<Change> changes = new ArrayList<>();
    slicesBySlot.forEach(
        (slot, slice) ->
            slice.getChangesList().stream()
                .takeWhile(change -> precedes(change, slot, end))
                .forEach(changes::add));
    // The sort is stable, so equal times stay in the order of slots and sequences.
    changes.sort(Comparator.comparingLong(Change::getFeedTime));
    return changes;
  }
}
