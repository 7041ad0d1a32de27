package dev.mailrun.engine.query;

import static dev.mailrun.engine.command.Checks.check;
import static dev.mailrun.engine.command.Checks.checkText;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.index.ArchivedIndexes;
import dev.mailrun.engine.label.LabelChecks;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunStatus;
import org.jspecify.annotations.Nullable;

/** Lists or counts runs by a filter. */
public final class ListRunsHandler extends ListingHandler {
  /** Returns {@code query} with {@code now} as the time at which waits are overdue. */
  public static Query addTime(Query query, long now) {
    ListRuns filter = Queries.getRunFilter(query);
    return filter.getOverdue()
        ? Queries.createRunListing(filter.toBuilder().setOverdueAt(now).build())
        : query;
  }

  @Override
  public void validateQuery(Query query) {
    super.validateQuery(query);
    ListRuns filter = Queries.getRunFilter(query);
    checkText("workflow", filter.getWorkflow(), Limits.MAX_NAME_BYTES);
    check(filter.getStatus() != RunStatus.UNRECOGNIZED, "status is not a known run status");
    check(
        filter.getStatusesCount() < RunStatus.values().length
            && !filter.getStatusesList().contains(RunStatus.UNRECOGNIZED),
        "statuses must be distinct, known run statuses");
    LabelChecks.checkFilterLabels(filter.getLabelsList());
    checkText("prefix", filter.getPrefix(), Limits.MAX_NAME_BYTES);
    checkText("waitingFor", filter.getWaitingFor(), Limits.MAX_NAME_BYTES);
    checkText("failureType", filter.getFailureType(), Limits.MAX_NAME_BYTES);
    checkText("retryingStep", filter.getRetryingStep(), Limits.MAX_NAME_BYTES);
    checkText("lacksVersion", filter.getLacksVersion().getName(), Limits.MAX_NAME_BYTES);
    checkText("needsVersionCall", filter.getNeedsVersionCall(), Limits.MAX_NAME_BYTES);
  }

  private static Table selectIndex(Query query) {
    ListRuns filter = Queries.getRunFilter(query);
    if (filter.getLabelsCount() > 0) {
      return Table.LABELS;
    }
    return filter.getOverdue() ? Table.TIMERS : Table.LISTING;
  }

  @Override
  protected KeyValueReader.Cursor openIndex(
      KeyValueReader store, byte[] endKey, Query query, LogContext context) {
    ListRuns filter = Queries.getRunFilter(query);
    // The rows of an archived run have the time of its end, or a later one.
    long omittedTime =
        Math.max(0, Math.max(filter.getStartedAfter(), filter.getClosedAfter()))
            - context.horizons().maxTimeExcessMillis();
    return ArchivedIndexes.openCursor(
        store, selectIndex(query), endKey, RunConditions.listStatuses(filter), omittedTime);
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
    ListRuns filter = Queries.getRunFilter(query);
    var budget = new ScanBudget();
    var runs = new RunPage(store, filter, context, budget, page);

    boolean listsTimers = selectIndex(query) == Table.TIMERS;
    if (!listsTimers && context.upgrader().isObsoleteCursor(startKey)) {
      page.setCode(RESULT_CODE_INVALID_ARGUMENT)
          .setMessage(
              "pageToken is from a node of an earlier release, and may be in the order of 0.1.0; list again without it");
      return null;
    }
    byte[] nextKey =
        listsTimers
            ? new OverdueListing(filter, budget, runs).fillPage(keys, startKey)
            : new RunListing(filter, keys, budget, runs).fillPage(startKey, endSlot);
    runs.finishPage();
    return nextKey;
  }
}
