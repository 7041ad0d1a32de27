package dev.mailrun.protocol;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Adds up the counts of slot ranges. It starts with one query, and adds more with each answer.
 * After an overload it continues with one, which waits for admission. If an overload ended a count,
 * concurrent counts would take each other's admissions, and none would finish.
 */
final class RunCounter {
  private static final int QUERIES_ADDED_PER_ANSWER = 4;

  private final Function<ListRuns, CompletableFuture<QueryResult>> executor;
  private final ArrayDeque<ListRuns> ranges;
  private final CompletableFuture<QueryResult> total = new CompletableFuture<>();
  private final WorkflowCounts workflowCounts = new WorkflowCounts();
  private long runCount;
  private int pendingCount;
  private int maxPendingCount = 1;
  private boolean hasSeenOverload;

  RunCounter(List<ListRuns> ranges, Function<ListRuns, CompletableFuture<QueryResult>> executor) {
    this.ranges = new ArrayDeque<>(ranges);
    this.executor = executor;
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
      maxPendingCount += hasSeenOverload ? 0 : QUERIES_ADDED_PER_ANSWER;
      if (!RunSearch.hasReachedEnd(page, range)) {
        ranges.add(range.toBuilder().setCursor(page.getNextCursor()).build());
      }
    } else if (page.getCode() == RESULT_CODE_OVERLOADED && !range.getRetriesOverload()) {
      hasSeenOverload = true;
      maxPendingCount = 1;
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
