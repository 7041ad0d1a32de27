package dev.mailrun.engine.query;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import org.jspecify.annotations.Nullable;

/** Lists the unacknowledged dead letters. */
public final class ListDeadLettersHandler extends ListingHandler {
  @Override
  protected KeyValueReader.Cursor openIndex(
      KeyValueReader store, byte[] endKey, Query query, LogContext context) {
    return store.openCursor(Table.DEAD_LETTERS, endKey);
  }

  @Override
  protected byte @Nullable [] fillPage(
      KeyValueReader store,
      KeyValueReader.Cursor keys,
      byte[] startKey,
      int endSlot,
      Query query,
      LogContext context,
      QueryResult.Builder page) {
    return new DeadLetterListing(store, Queries.getDeadLetterFilter(query), page)
        .fillPage(keys, startKey);
  }
}
