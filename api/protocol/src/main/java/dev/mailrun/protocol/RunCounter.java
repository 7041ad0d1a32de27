package dev.mailrun.protocol;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Adds up the counts of slot ranges. It starts with one query, and adds more with each answer. Each
 * overload halves their number, down to one, which waits for admission. If an overload ended a
 * count, concurrent counts would take each other's admissions, and none would finish.
 */
final class RunCounter {
  private static final int QUERIES_ADDED_PER_ANSWER = 4;

  private final Function<ListRuns, CompletableFuture<QueryResult>> executor;
  private final ListRuns filter;
  private final ArrayDeque<ListRuns> ranges = new ArrayDeque<>();
  private final CompletableFuture<QueryResult> total = new CompletableFuture<>();
  private final WorkflowCounts workflowCounts = new WorkflowCounts();
  private long runCount;

  /** The first slot that no range has yet. */
  private int nextSlot;

  private int pendingCount;
  private int maxPendingCount = 1;
  private boolean hasSeenOverload;

  RunCounter(ListRuns filter, Function<ListRuns, CompletableFuture<QueryResult>> executor) {
    this.filter = filter;
    this.executor = executor;
    addRange(Slots.COUNT / SlotRanges.MAX_RANGE_COUNT);
  }

  private void addRange(int slotCount) {
    ListCursor cursor = SlotRanges.createCursor(nextSlot);
    nextSlot = Math.min(nextSlot + slotCount, Slots.COUNT);
    ranges.add(filter.toBuilder().setCursor(cursor).setEndSlot(nextSlot).build());
  }

  /** No further query starts once the result is cancelled. */
  CompletableFuture<QueryResult> countRuns() {
    startQueries();
    return total;
  }

  private void startQueries() {
    for (ListRuns range : takeRanges()) {
      var unused =
          executor
              .apply(range)
              .thenAccept(page -> addPage(range, page))
              .thenRun(this::startQueries);
    }
  }

  private synchronized List<ListRuns> takeRanges() {
    List<ListRuns> taken = new ArrayList<>();
    while (!total.isDone() && !ranges.isEmpty() && pendingCount < maxPendingCount) {
      pendingCount++;
      taken.add(ranges.removeFirst().toBuilder().setRetriesOverload(maxPendingCount == 1).build());
    }
    return taken;
  }

  private synchronized void addPage(ListRuns range, QueryResult page) {
    pendingCount--;
    if (page.getCode() == RESULT_CODE_OK) {
      runCount += page.getRunCount();
      workflowCounts.addCounts(page.getWorkflowCountsList());
      maxPendingCount =
          Math.min(
              maxPendingCount + (hasSeenOverload ? 1 : QUERIES_ADDED_PER_ANSWER),
              SlotRanges.MAX_RANGE_COUNT);
      while (nextSlot < Slots.COUNT) {
        addRange(SlotRanges.computeRangeSize(page, Slots.COUNT));
      }
      if (!SlotRanges.hasReached(page, range.getEndSlot())) {
        ranges.add(range.toBuilder().setCursor(page.getNextCursor()).build());
      }
    } else if (page.getCode() == RESULT_CODE_OVERLOADED && !range.getRetriesOverload()) {
      hasSeenOverload = true;
      maxPendingCount = Math.max(1, maxPendingCount / 2);
      ranges.add(range);
    } else {
      total.complete(page);
    }
    if (ranges.isEmpty() && pendingCount == 0) {
      total.complete(
          QueryResult.newBuilder()
              .setCode(RESULT_CODE_OK)
              .setRunCount(runCount)
              .addAllWorkflowCounts(workflowCounts.listCounts())
              .build());
    }
  }
}
