package dev.mailrun.server.http;

import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import java.util.concurrent.CompletableFuture;

/** Executes the listing queries of one request, within its memory and until its client leaves. */
final class ListingQueries {
  private static final int ITEM_OVERHEAD_BYTES = 256;
  private static final QueryResult NO_BUFFER_SPACE =
      createOverload("The node has no buffer space for the list");
  private static final QueryResult CANCELLED = createOverload("The client has left");

  private final RunAccess runs;
  private final Exchange exchange;
  private boolean cancelled;

  ListingQueries(RunAccess runs, Exchange exchange) {
    this.runs = runs;
    this.exchange = exchange;
    exchange.setCancellation(() -> cancelled = true);
  }

  /** The runs of the result have only the fields of a summary. */
  CompletableFuture<QueryResult> executeQuery(Query query) {
    var answer = new CompletableFuture<QueryResult>();
    if (cancelled) {
      answer.complete(CANCELLED);
    } else {
      runs.query(exchange, query, exchange.guard(result -> answer.complete(retainItems(result))));
    }
    return answer;
  }

  private QueryResult retainItems(QueryResult result) {
    int itemCount =
        result.getRunsCount()
            + result.getDeadLettersCount()
            + result.getChangeSlice().getChangesCount();
    if (itemCount == 0) {
      return result;
    }
    QueryResult summaries =
        result.toBuilder()
            .clearRuns()
            .addAllRuns(result.getRunsList().stream().map(RunJson::selectSummary).toList())
            .build();
    return exchange.tryReserveBytes(itemCount * ITEM_OVERHEAD_BYTES + summaries.getSerializedSize())
        ? summaries
        : NO_BUFFER_SPACE;
  }

  private static QueryResult createOverload(String message) {
    return QueryResult.newBuilder()
        .setCode(ResultCode.RESULT_CODE_OVERLOADED)
        .setMessage(message)
        .build();
  }
}
