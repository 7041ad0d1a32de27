package dev.mailrun.protocol;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads one page of runs, or counts runs, with concurrent queries of disjoint slot ranges. A rare
 * label has to be looked up in every partition, and each query waits for a checkpoint, so queries
 * in sequence would add up those waits.
 */
public final class RunSearch {
  private static final int SLOTS_PER_RANGE = Slots.COUNT / 32;

  /** The first range of a page is read alone, and so is smaller. */
  private static final int SAMPLED_SLOTS = SLOTS_PER_RANGE / 4;

  private final ListRuns filter;
  private final Function<Query, CompletableFuture<QueryResult>> executor;

  /**
   * Prepares a search.
   *
   * @param filter with a positive limit, unless it is only counted
   * @param executor starts a query, whose future may complete on any thread
   */
  public RunSearch(ListRuns filter, Function<Query, CompletableFuture<QueryResult>> executor) {
    this.filter = filter;
    this.executor = executor;
  }

  /** Returns a page from the filter's cursor on, which may be short although another follows. */
  public CompletableFuture<QueryResult> readPage() {
    CompletableFuture<QueryResult> page =
        filter.getLabelsCount() == 0
            ? executeQuery(filter)
            : readRange(selectRange(filter, SAMPLED_SLOTS)).thenCompose(this::extendPage);
    return filter.getEndSlot() == 0
        ? page
        : page.thenApply(
            result ->
                hasReachedEnd(result, filter)
                    ? result.toBuilder().clearNextCursor().build()
                    : result);
  }

  /** Returns a result with the number of all matches, or the refusal of one of the queries. */
  public CompletableFuture<QueryResult> countRuns() {
    List<ListRuns> ranges = new ArrayList<>();
    for (int slot = 0; slot < Slots.COUNT; slot += SLOTS_PER_RANGE) {
      ranges.add(selectRange(startAt(slot).setCountOnly(true).build(), SLOTS_PER_RANGE));
    }
    return new RunCounter(ranges, this::executeQuery).countRuns();
  }

  /**
   * Runs are spread evenly, so the sample tells how many slots fill the page. It reads twice that.
   */
  private CompletableFuture<QueryResult> extendPage(QueryResult first) {
    int missingCount = filter.getLimit() - first.getRunsCount();
    if (!endsAtSlotStart(first) || missingCount <= 0) {
      return CompletableFuture.completedFuture(first);
    }
    int firstSlot = first.getNextCursor().getSlot();
    int slotCount =
        first.getRunsCount() == 0
            ? Slots.COUNT
            : Math.ceilDiv(2 * SAMPLED_SLOTS * missingCount, first.getRunsCount());
    int endSlot = Math.min(firstSlot + slotCount, getEndSlot(filter));
    var page = CompletableFuture.completedFuture(first);
    for (int slot = firstSlot; slot < endSlot; slot += SLOTS_PER_RANGE) {
      ListRuns range = selectRange(startAt(slot).setLimit(missingCount).build(), SLOTS_PER_RANGE);
      page =
          page.thenCombine(
              readRange(range),
              (head, part) ->
                  head.getNextCursor().equals(range.getCursor()) ? appendPart(head, part) : head);
    }
    return page;
  }

  /** Reads {@code range} until its end, or until a partition ends its page early. */
  private CompletableFuture<QueryResult> readRange(ListRuns range) {
    return executeQuery(range).thenCompose(page -> continueRange(range, page));
  }

  private CompletableFuture<QueryResult> continueRange(ListRuns range, QueryResult page) {
    int missingCount = range.getLimit() - page.getRunsCount();
    if (!endsAtSlotStart(page)
        || hasReachedEnd(page, range)
        || missingCount <= 0
        || page.getSerializedSize() >= Limits.PAGE_BYTES) {
      return CompletableFuture.completedFuture(page);
    }
    return executeQuery(
            range.toBuilder().setCursor(page.getNextCursor()).setLimit(missingCount).build())
        .thenCompose(
            part ->
                part.getCode() == RESULT_CODE_OK
                    ? continueRange(range, appendPart(page, part))
                    : CompletableFuture.completedFuture(page));
  }

  /** Omits a {@code part} that is refused or exceeds the limit. The next page reads it again. */
  private QueryResult appendPart(QueryResult head, QueryResult part) {
    return part.getCode() == RESULT_CODE_OK
            && head.getRunsCount() + part.getRunsCount() <= filter.getLimit()
        ? head.toBuilder().clearNextCursor().mergeFrom(part).build()
        : head;
  }

  private ListRuns.Builder startAt(int slot) {
    return filter.toBuilder().setCursor(ListCursor.newBuilder().setSlot(slot));
  }

  private static ListRuns selectRange(ListRuns request, int slotCount) {
    int endSlot = Math.min(request.getCursor().getSlot() + slotCount, getEndSlot(request));
    return request.toBuilder().setEndSlot(endSlot).build();
  }

  private static int getEndSlot(ListRuns request) {
    return request.getEndSlot() == 0 ? Slots.COUNT : request.getEndSlot();
  }

  /** Returns true if a partition or a range has ended, and false if a page was full. */
  private static boolean endsAtSlotStart(QueryResult page) {
    return page.hasNextCursor() && page.getNextCursor().getAfterKey().isEmpty();
  }

  static boolean hasReachedEnd(QueryResult page, ListRuns range) {
    return !page.hasNextCursor() || page.getNextCursor().getSlot() >= range.getEndSlot();
  }

  private CompletableFuture<QueryResult> executeQuery(ListRuns request) {
    return executor.apply(Queries.createRunListing(request));
  }
}
