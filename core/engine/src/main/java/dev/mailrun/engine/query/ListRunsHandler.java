package dev.mailrun.engine.query;

import static dev.mailrun.engine.command.Checks.check;
import static dev.mailrun.engine.command.Checks.checkText;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunStatus;
import org.jspecify.annotations.Nullable;

/** Lists runs by a filter, or those whose wait is overdue. */
public final class ListRunsHandler extends ListingHandler {
  /** Returns {@code query} with {@code now} as the time at which waits are overdue. */
  public static Query addTime(Query query, long now) {
    return query.hasListRuns()
        ? query.toBuilder().setListRuns(query.getListRuns().toBuilder().setOverdueAt(now)).build()
        : query;
  }

  @Override
  public void validateQuery(Query query) {
    super.validateQuery(query);
    checkText("workflow", query.getListRuns().getWorkflow(), Limits.MAX_NAME_BYTES);
    check(
        query.getListRuns().getStatus() != RunStatus.UNRECOGNIZED,
        "status is not a known run status");
  }

  @Override
  protected Table selectIndex(Query query) {
    return query.getListRuns().getOverdue() ? Table.TIMERS : Table.LISTING;
  }

  @Override
  protected byte @Nullable [] fillPage(
      KeyValueReader store,
      KeyValueReader.Cursor keys,
      byte[] startKey,
      Query query,
      LogContext context,
      QueryResult.Builder page) {
    ListRuns filter = query.getListRuns();
    if (filter.getOverdue()) {
      return new OverdueListing(store, filter, context.clock(), page).fillPage(keys, startKey);
    }
    if (context.upgrader().isObsoleteCursor(startKey)) {
      page.setCode(RESULT_CODE_INVALID_ARGUMENT)
          .setMessage(
              "pageToken is from a node of an earlier release, and may be in the order of 0.1.0; list again without it");
      return null;
    }
    return new RunListing(store, filter, context.clock(), page).fillPage(keys, startKey);
  }
}
