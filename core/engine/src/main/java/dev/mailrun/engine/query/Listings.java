package dev.mailrun.engine.query;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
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
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;

/**
 * Lists the runs or dead letters of a partition in key order. One call does a bounded amount of
 * work, so a page may be short or empty although its cursor has a successor.
 */
public final class Listings {
  /** Bounds the seeks and point reads of one call. */
  static final int MAX_STORE_OPERATIONS = 4096;

  private Listings() {}

  /** Returns {@code query} with {@code now} as the time at which waits are overdue. */
  public static Query addTime(Query query, long now) {
    return query.hasListRuns()
        ? query.toBuilder().setListRuns(query.getListRuns().toBuilder().setOverdueAt(now)).build()
        : query;
  }

  /**
   * Answers a valid {@link ListRuns} or {@link ListDeadLetters} query. It blocks, and may run on
   * any thread. {@code store} must be a snapshot, because a listing reads an index and then
   * records.
   */
  public static QueryResult list(
      KeyValueReader store, SlotRange slots, Query query, LogContext context) {
    ListCursor cursor =
        query.hasListRuns()
            ? query.getListRuns().getCursor()
            : query.getListDeadLetters().getCursor();
    if (!slots.contains(cursor.getSlot())) {
      return Results.toQueryResult(RunResults.SLOT_MOVED);
    }
    byte[] startKey =
        cursor.getAfterKey().isEmpty()
            ? Slots.encodeKeyPrefix(cursor.getSlot())
            : cursor.getAfterKey().toByteArray();
    if (selectIndex(query) == Table.LISTING && context.upgrader().isObsoleteCursor(startKey)) {
      return Results.toQueryResult(
          Results.create(
              RESULT_CODE_INVALID_ARGUMENT,
              "The page token is from a listing that began on release 0.1.0; list again without it"));
    }
    QueryResult.Builder result = QueryResult.newBuilder().setCode(RESULT_CODE_OK);
    byte[] nextKey;

    try (KeyValueReader.Cursor keys =
        store.openCursor(selectIndex(query), Slots.encodeKeyPrefix(slots.endSlot()))) {
      nextKey =
          switch (selectIndex(query)) {
            case TIMERS ->
                new OverdueListing(store, query.getListRuns(), context.clock(), result)
                    .fillPage(keys, startKey);
            case LISTING ->
                new RunListing(store, query.getListRuns(), context.clock(), result)
                    .fillPage(keys, startKey);
            default ->
                new DeadLetterListing(store, query.getListDeadLetters(), result)
                    .fillPage(keys, startKey);
          };
    }
    if (nextKey != null) {
      result
          .getNextCursorBuilder()
          .setSlot(RunKeys.decodeSlot(nextKey))
          .setAfterKey(ByteString.copyFrom(nextKey));
    } else if (slots.endSlot() < Slots.COUNT) {
      result.getNextCursorBuilder().setSlot(slots.endSlot());
    }
    return result.build();
  }

  private static Table selectIndex(Query query) {
    if (!query.hasListRuns()) {
      return Table.DEAD_LETTERS;
    }
    return query.getListRuns().getOverdue() ? Table.TIMERS : Table.LISTING;
  }

  /** Reads a run that an index entry refers to. */
  static Run readRun(KeyValueReader store, byte[] runKey) {
    byte[] encoded =
        requireNonNull(store.get(Table.RUNS, runKey), "An index entry has no run record");
    var items = new RunItems(runKey, new WriteBuffer(store));
    return Run.decode(RunKeys.decodeRunId(runKey), encoded, items, InlineLimits.DEFAULT);
  }
}
