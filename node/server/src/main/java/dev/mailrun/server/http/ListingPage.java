package dev.mailrun.server.http;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page of a cluster-wide list from consecutive partitions. The work for a page is
 * bounded, so a page may be short or empty although a later one follows.
 */
final class ListingPage<T extends MessageLite> {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_QUERY_COUNT = 128;
  private static final int ITEM_OVERHEAD_BYTES = 256;

  /**
   * One kind of list.
   *
   * @param queryFactory creates the query for a cursor and a limit
   */
  record Listing<T>(
      String field,
      BiFunction<ListCursor, Integer, Query> queryFactory,
      Function<QueryResult, List<T>> itemReader,
      Json.ElementWriter<T> itemWriter) {}

  private final RunService runs;
  private final Exchange exchange;
  private final Listing<T> listing;
  private final int pageSize;
  private final List<T> items = new ArrayList<>();
  private int queryCount;

  private ListingPage(RunService runs, Exchange exchange, Listing<T> listing) {
    this.runs = runs;
    this.exchange = exchange;
    this.listing = listing;
    this.pageSize = Paging.getPageSize(exchange, DEFAULT_PAGE_SIZE);
  }

  static <T extends MessageLite> void answerRequest(
      RunService runs, Exchange exchange, Listing<T> listing) {
    new ListingPage<>(runs, exchange, listing).readFrom(Paging.getCursor(exchange));
  }

  private void readFrom(ListCursor cursor) {
    queryCount++;
    runs.query(
        listing.queryFactory().apply(cursor, pageSize - items.size()),
        exchange.guard(result -> addResult(cursor, result)));
  }

  private void addResult(ListCursor cursor, QueryResult result) {
    if (result.getCode() != ResultCode.RESULT_CODE_OK) {
      endPageEarly(cursor, result.getCode(), result.getMessage());
      return;
    }
    List<T> newItems = listing.itemReader().apply(result);
    int byteCount =
        newItems.stream().mapToInt(item -> ITEM_OVERHEAD_BYTES + item.getSerializedSize()).sum();
    if (!exchange.tryReserveBytes(byteCount)) {
      endPageEarly(
          cursor, ResultCode.RESULT_CODE_OVERLOADED, "The node has no buffer space for the list");
      return;
    }
    items.addAll(newItems);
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
            }));
  }
}
