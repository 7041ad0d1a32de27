package dev.mailrun.protocol.feed;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.mailrun.protocol.ChangeFilter;
import dev.mailrun.protocol.ChangeSlice;
import dev.mailrun.protocol.FeedStatus;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadChanges;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Finds the partitions of a shard without a cluster map, and queries them concurrently. */
final class ShardQueries {
  private static final int MAX_CONCURRENT_QUERIES = 256;

  /** Each round finds at least one partition, and usually as many as it has queries. */
  private static final int MAX_ROUNDS = Slots.COUNT / MAX_CONCURRENT_QUERIES * 4;

  final ChangeFilter filter;
  final SlotRange shard;
  private final FeedReader.Environment environment;

  ShardQueries(FeedReader.Environment environment, ChangeFilter filter) {
    this.environment = environment;
    this.filter = filter;
    shard = new SlotRange(filter.getFirstSlot(), filter.getEndSlot());
  }

  /**
   * Returns the statuses of adjacent partitions that cover the shard, in the order of their slots.
   */
  CompletableFuture<List<FeedStatus>> findPartitions() {
    return findPartitions(new TreeMap<>(), 0);
  }

  private CompletableFuture<List<FeedStatus>> findPartitions(
      NavigableMap<Integer, FeedStatus> statusesBySlot, int round) {
    List<FeedStatus> covering = new ArrayList<>();
    List<Integer> missingSlots = new ArrayList<>();
    // Partitions have similar sizes, so the last one tells where the next ones start.
    int stride = shard.size();
    int slot = shard.firstSlot();
    while (slot < shard.endSlot() && missingSlots.size() < MAX_CONCURRENT_QUERIES) {
      Map.Entry<Integer, FeedStatus> floor = statusesBySlot.floorEntry(slot);
      if (floor != null && floor.getValue().getEndSlot() > slot) {
        covering.add(floor.getValue());
        slot = floor.getValue().getEndSlot();
        stride = slot - floor.getKey();
      } else {
        missingSlots.add(slot);
        Integer nextSlot = statusesBySlot.higherKey(slot);
        slot = Math.min(slot + stride, nextSlot == null ? Slots.COUNT : nextSlot);
      }
    }
    if (missingSlots.isEmpty()) {
      return completedFuture(covering);
    }
    if (round == MAX_ROUNDS) {
      throw new FeedRefusalException(
          RESULT_CODE_UNAVAILABLE,
          "The partitions of the shard were not found in " + MAX_ROUNDS + " rounds");
    }
    return readStatuses(missingSlots)
        .thenCompose(
            statuses -> {
              statuses.forEach(status -> statusesBySlot.put(status.getFirstSlot(), status));
              return findPartitions(statusesBySlot, round + 1);
            });
  }

  CompletableFuture<List<FeedStatus>> readStatuses(Collection<Integer> slots) {
    return readSlices(
            slots.stream().map(slot -> ReadChanges.newBuilder().setSlot(slot).build()).toList())
        .thenApply(slices -> slices.stream().map(ChangeSlice::getStatus).toList());
  }

  /** Returns the answers in the order of {@code reads}. */
  CompletableFuture<List<ChangeSlice>> readSlices(List<ReadChanges> reads) {
    List<ChangeSlice> slices = new ArrayList<>();
    CompletableFuture<Void> done = completedFuture(null);
    for (int index = 0; index < reads.size(); index += MAX_CONCURRENT_QUERIES) {
      List<ReadChanges> group =
          reads.subList(index, Math.min(index + MAX_CONCURRENT_QUERIES, reads.size()));
      done = done.thenCompose(unused -> readGroup(group, slices));
    }
    return done.thenApply(unused -> slices);
  }

  private CompletableFuture<Void> readGroup(List<ReadChanges> reads, List<ChangeSlice> slices) {
    List<CompletableFuture<QueryResult>> results =
        reads.stream()
            .map(read -> environment.executeQuery(Query.newBuilder().setReadChanges(read).build()))
            .toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> results.forEach(result -> slices.add(requireSlice(result.join()))));
  }

  private static ChangeSlice requireSlice(QueryResult result) {
    if (result.getCode() != RESULT_CODE_OK) {
      throw new FeedRefusalException(result.getCode(), result.getMessage());
    }
    return result.getChangeSlice();
  }
}
