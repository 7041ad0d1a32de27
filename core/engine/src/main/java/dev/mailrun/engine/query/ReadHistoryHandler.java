package dev.mailrun.engine.query;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.StoredReset;
import dev.mailrun.engine.history.DiscardedEntries;
import dev.mailrun.engine.history.History;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.SkippedRanges;
import java.util.List;

/** Reads a page of the history, which workers also need for a replay. */
public final class ReadHistoryHandler implements RunQueryHandler {
  @Override
  public boolean isPermitted(Permission permission, Query query) {
    return permission == Permission.READ || permission == Permission.WORKER;
  }

  @Override
  public void answerQuery(Run run, Query query, LogContext context, QueryResult.Builder result) {
    ReadHistory request = query.getReadHistory();
    int maxEntryCount = request.getLimit() <= 0 ? Integer.MAX_VALUE : request.getLimit();
    if (request.getResetNumber() != 0) {
      result.setRun(RunQueries.describeRun(run, false, context));
      readDiscardedPage(run, request, maxEntryCount, result);
      return;
    }
    int fromPosition = Math.clamp(request.getFromPosition(), 0, run.history.getLength());
    List<HistoryEntry> page =
        request.getAcceptsBlocks() && request.getIncludePayloads()
            ? run.history.readTaskPage(fromPosition, maxEntryCount, SkippedRanges.NONE)
            : run.history.readPage(fromPosition, maxEntryCount, request.getIncludePayloads());
    RunQueries.addUnmarkedEventCount(result, run, context);
    result
        .setRun(
            RunQueries.describeRun(run, request.getIncludePayloads() && fromPosition == 0, context))
        .addAllHistory(page)
        .setHasMore(fromPosition + HistoryBlocks.expand(page).size() < run.history.getLength());
  }

  private static void readDiscardedPage(
      Run run, ReadHistory request, int maxEntryCount, QueryResult.Builder result) {
    StoredReset reset = DiscardedEntries.findReset(run.record, request.getResetNumber());
    if (reset == null) {
      result
          .setCode(RESULT_CODE_INVALID_ARGUMENT)
          .setMessage("The run retains no reset with number " + request.getResetNumber());
      return;
    }
    int firstIndex = Math.max(request.getFromPosition(), 0);
    DiscardedEntries.readPage(reset, firstIndex, run.payloads).stream()
        .limit(maxEntryCount)
        .forEach(
            entry ->
                result.addHistory(History.filterPayloads(entry, request.getIncludePayloads())));
    result.setHasMore(
        firstIndex + result.getHistoryCount() < reset.getDescription().getDiscardedCount());
  }
}
