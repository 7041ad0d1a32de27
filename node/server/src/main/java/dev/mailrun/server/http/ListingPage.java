package dev.mailrun.server.http;

import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page of a cluster-wide list from consecutive partitions. The work for a page is
 * bounded, so a page may be short or empty although a later one follows.
 */
final class ListingPage<T> {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_QUERY_COUNT = 128;

  /** Reads a part of a list, of at most {@code limit} items. */
  interface PartReader {
    CompletableFuture<QueryResult> readPart(ListingQueries queries, ListCursor cursor, int limit);
  }

  /**
   * One kind of list.
   *
   * @param reportsVersion whether a page tells its reader which fields the cluster accepts
   */
  record Listing<T>(
      String field,
      PartReader partReader,
      Function<QueryResult, List<T>> itemReader,
      Json.ElementWriter<T> itemWriter,
      boolean reportsVersion) {
    Listing(
        String field,
        PartReader partReader,
        Function<QueryResult, List<T>> itemReader,
        Json.ElementWriter<T> itemWriter) {
      this(field, partReader, itemReader, itemWriter, false);
    }
  }

  private final RunAccess runs;
  private final ListingQueries queries;
  private final Exchange exchange;
  private final Listing<T> listing;
  private final int pageSize;
  private final List<T> items = new ArrayList<>();
  private int queryCount;

  private ListingPage(RunAccess runs, Exchange exchange, Listing<T> listing) {
    this.runs = runs;
    this.queries = new ListingQueries(runs, exchange);
    this.exchange = exchange;
    this.listing = listing;
    this.pageSize = Paging.getPageSize(exchange, DEFAULT_PAGE_SIZE);
  }

  static <T> void answerRequest(RunAccess runs, Exchange exchange, Listing<T> listing) {
    new ListingPage<>(runs, exchange, listing).readFrom(Paging.getCursor(exchange));
  }

  private void readFrom(ListCursor cursor) {
    queryCount++;
    var _ =
        listing
            .partReader()
            .readPart(queries, cursor, pageSize - items.size())
            .thenAccept(exchange.guard(result -> addResult(cursor, result)));
  }

  private void addResult(ListCursor cursor, QueryResult result) {
    if (result.getCode() != ResultCode.RESULT_CODE_OK) {
      endPageEarly(cursor, result.getCode(), result.getMessage());
      return;
    }
    items.addAll(listing.itemReader().apply(result));
    if (!result.hasNextCursor()) {
      sendPage(null);
    } else if (items.size() >= pageSize || queryCount == MAX_QUERY_COUNT) {
      sendPage(result.getNextCursor());
    } else {
      readFrom(result.getNextCursor());
    }
  }

  private void endPageEarly(ListCursor cursor, ResultCode code, String message) {
    if (items.isEmpty()) {
      throw Problem.fromResult(code, message);
    }
    sendPage(cursor);
  }

  private void sendPage(@Nullable ListCursor nextCursor) {
    String token = nextCursor == null ? null : Paging.encodeCursor(nextCursor);
    exchange.respond(
        Response.json(
            HttpResponseStatus.OK,
            json -> {
              Json.writeList(json, listing.field(), items, listing.itemWriter());
              json.writeStringField("nextPageToken", token);
              if (listing.reportsVersion()) {
                json.writeNumberField("stateMachineVersion", runs.getStateMachineVersion());
              }
            }));
  }
}
