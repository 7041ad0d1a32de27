package dev.mailrun.protocol;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads one page of the runs that match a filter, or counts them, in all partitions. */
public final class RunSearch {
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
    return new PageSearch(Queries.createRunListing(filter), executor).readPage();
  }

  /** Returns a result with the number of all matches, or the refusal of one of the queries. */
  public CompletableFuture<QueryResult> countRuns() {
    return new RunCounter(
            filter.toBuilder().setCountOnly(true).build(),
            range -> executor.apply(Queries.createRunListing(range)))
        .countRuns();
  }
}
