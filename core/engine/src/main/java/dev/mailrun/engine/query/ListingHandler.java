package dev.mailrun.engine.query;

import static dev.mailrun.engine.command.Checks.check;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.item.WriteBuffer;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import org.jspecify.annotations.Nullable;

/**
 * Lists the entries of one index of a partition in key order. One call does a bounded amount of
 * work, so a page may be short or empty although its cursor has a successor.
 */
public abstract non-sealed class ListingHandler implements QueryHandler {
  /** Bounds the seeks and point reads of one call. */
  public static final int MAX_STORE_OPERATIONS = 4096;

  @Override
  public void validateQuery(Query query) {
    ListCursor cursor = requireNonNull(Queries.findCursor(query));
    int slot = cursor.getSlot();
    ByteString afterKey = cursor.getAfterKey();
    check(
        slot >= 0
            && slot < Slots.COUNT
            && (afterKey.isEmpty()
                || afterKey.startsWith(ByteString.copyFrom(Slots.encodeKeyPrefix(slot)))),
        "The page token is not from a listing");
    check(Queries.getEndSlot(query) > slot, "endSlot must follow the cursor");
  }

  /**
   * Answers a valid query. It blocks, and may run on any thread. {@code store} must be a snapshot,
   * because a listing reads an index and then records.
   */
  public final QueryResult listPage(
      KeyValueReader store, SlotRange slots, Query query, LogContext context) {
    ListCursor cursor = requireNonNull(Queries.findCursor(query));
    if (!slots.contains(cursor.getSlot())) {
      return Results.toQueryResult(RunResults.SLOT_MOVED);
    }
    byte[] startKey =
        cursor.getAfterKey().isEmpty()
            ? Slots.encodeKeyPrefix(cursor.getSlot())
            : cursor.getAfterKey().toByteArray();
    QueryResult.Builder page = QueryResult.newBuilder().setCode(RESULT_CODE_OK);
    int endSlot = Math.min(slots.endSlot(), Queries.getEndSlot(query));
    byte[] nextKey;
    try (KeyValueReader.Cursor keys =
        openIndex(store, Slots.encodeKeyPrefix(endSlot), query, context)) {
      nextKey = fillPage(store, keys, startKey, endSlot, query, context, page);
    }
    if (nextKey != null) {
      page.getNextCursorBuilder()
          .setSlot(RunKeys.decodeSlot(nextKey))
          .setAfterKey(ByteString.copyFrom(nextKey));
    } else if (endSlot < Slots.COUNT && page.getCode() == RESULT_CODE_OK) {
      page.getNextCursorBuilder().setSlot(endSlot);
    }
    return page.build();
  }

  protected abstract KeyValueReader.Cursor openIndex(
      KeyValueReader store, byte[] endKey, Query query, LogContext context);

  /** Returns the start key of the next page, or null at the end of {@code keys}. */
  protected abstract byte @Nullable [] fillPage(
      KeyValueReader store,
      KeyValueReader.Cursor keys,
      byte[] startKey,
      int endSlot,
      Query query,
      LogContext context,
      QueryResult.Builder page);

  /** Reads a run that an index entry refers to. If it is archived, the caller must open it. */
  public static Run readRun(KeyValueReader store, byte[] runKey) {
    byte[] value =
        requireNonNull(ArchiveRows.readRun(store, runKey), "An index entry has no run record");
    byte[] encoded = ArchiveRows.hasBody(value) ? ArchiveRows.getBody(value) : value;
    var items = new RunItems(runKey, new WriteBuffer(store));
    return Run.decode(RunKeys.decodeRunId(runKey), encoded, items, InlineLimits.DEFAULT);
  }
}
