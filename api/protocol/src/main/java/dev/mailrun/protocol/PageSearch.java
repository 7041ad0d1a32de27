package dev.mailrun.protocol;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads one page of runs or dead letters, with concurrent queries of disjoint slot ranges. Rare
 * items have to be looked up in every partition, and each query waits for a checkpoint, so queries
 * in sequence would add up those waits.
 */
public final class PageSearch {
  /** The slots in which a label is looked up first, to estimate its frequency. */
  private static final int SAMPLED_SLOTS = Slots.COUNT / 128;

  /**
   * Without a label, a round reads at most this multiple of the slots that the page has covered. A
   * query that ends early makes the later ranges of its round useless, so this bounds the waste.
   */
  private static final int MAX_GROWTH = 16;

  private final Query listing;
  private final Function<Query, CompletableFuture<QueryResult>> executor;
  private final ListCursor start;
  private final int endSlot;
  private final int limit;
  private final boolean hasLabels;

  /**
   * Prepares the page of {@code listing}, which has a positive limit.
   *
   * @param executor starts a query, whose future may complete on any thread
   */
  public PageSearch(Query listing, Function<Query, CompletableFuture<QueryResult>> executor) {
    this.listing = listing;
    this.executor = executor;
    start = requireNonNull(Queries.findCursor(listing));
    endSlot = Queries.getEndSlot(listing);
    ListRuns filter = Queries.getRunFilter(listing);
    limit = Math.max(filter.getLimit(), Queries.getDeadLetterFilter(listing).getLimit());
    hasLabels = filter.getLabelsCount() > 0;
  }

  /** Returns a page from the listing's cursor on, which may be short although another follows. */
  public CompletableFuture<QueryResult> readPage() {
    CompletableFuture<QueryResult> first =
        hasLabels
            ? readRange(start, Math.min(start.getSlot() + SAMPLED_SLOTS, endSlot), limit)
            : executor.apply(listing);
    return first
        .thenCompose(this::extendPage)
        .thenApply(
            page ->
                SlotRanges.hasReached(page, endSlot)
                    ? page.toBuilder().clearNextCursor().build()
                    : page);
  }

  /**
   * Runs are spread evenly, so {@code head} tells how many slots fill the page. It reads twice
   * that. Only a cluster that reports the size of its partitions can end every kind of listing at a
   * slot.
   */
  private CompletableFuture<QueryResult> extendPage(QueryResult head) {
    if (!canContinue(head, endSlot, limit) || (!hasLabels && head.getPartitionSlotCount() == 0)) {
      return completedFuture(head);
    }
    int itemCount = countItems(head);
    int firstSlot = head.getNextCursor().getSlot();
    int coveredCount = firstSlot - start.getSlot();
    int slotCount =
        Math.min(endSlot - firstSlot, hasLabels ? Slots.COUNT : MAX_GROWTH * coveredCount);
    if (itemCount > 0) {
      slotCount =
          Math.min(slotCount, Math.ceilDiv(2 * coveredCount * (limit - itemCount), itemCount));
    }
    int rangeSize = SlotRanges.computeRangeSize(head, slotCount);
    int roundEndSlot =
        Math.min(firstSlot + Math.ceilDiv(slotCount, rangeSize) * rangeSize, endSlot);
    CompletableFuture<QueryResult> page = completedFuture(head);
    for (int slot = firstSlot; slot < roundEndSlot; slot += rangeSize) {
      ListCursor cursor = SlotRanges.createCursor(slot);
      page =
          page.thenCombine(
              readRange(cursor, Math.min(slot + rangeSize, endSlot), limit - itemCount),
              (joined, part) ->
                  joined.getNextCursor().equals(cursor) ? appendPart(joined, part) : joined);
    }
    return page.thenCompose(
        joined ->
            SlotRanges.hasReached(joined, roundEndSlot)
                ? extendPage(joined)
                : completedFuture(joined));
  }

  /** Reads until {@code rangeEndSlot}, or until a partition ends its page early. */
  private CompletableFuture<QueryResult> readRange(
      ListCursor cursor, int rangeEndSlot, int rangeLimit) {
    return executor
        .apply(Queries.selectRange(listing, cursor, rangeEndSlot, rangeLimit))
        .thenCompose(page -> continueRange(page, rangeEndSlot, rangeLimit));
  }

  private CompletableFuture<QueryResult> continueRange(
      QueryResult page, int rangeEndSlot, int rangeLimit) {
    if (!canContinue(page, rangeEndSlot, rangeLimit)) {
      return completedFuture(page);
    }
    int missingCount = rangeLimit - countItems(page);
    return executor
        .apply(Queries.selectRange(listing, page.getNextCursor(), rangeEndSlot, missingCount))
        .thenCompose(
            part ->
                part.getCode() == RESULT_CODE_OK
                    ? continueRange(appendPart(page, part), rangeEndSlot, rangeLimit)
                    : completedFuture(page));
  }

  /** Returns whether {@code page} has room, and ends with a partition or range before the slot. */
  private static boolean canContinue(QueryResult page, int rangeEndSlot, int rangeLimit) {
    return !SlotRanges.hasReached(page, rangeEndSlot)
        && page.getNextCursor().getAfterKey().isEmpty()
        && countItems(page) < rangeLimit
        && page.getSerializedSize() < Limits.PAGE_BYTES;
  }

  /** Omits a {@code part} that is refused or exceeds the limit. The next page reads it again. */
  private QueryResult appendPart(QueryResult head, QueryResult part) {
    return part.getCode() == RESULT_CODE_OK && countItems(head) + countItems(part) <= limit
        ? head.toBuilder().clearNextCursor().mergeFrom(part).build()
        : head;
  }

  private static int countItems(QueryResult page) {
    return page.getRunsCount() + page.getDeadLettersCount();
  }
}
