package dev.mailrun.engine.query;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;

import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.key.Memberships;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;
import org.jspecify.annotations.Nullable;

/** Tells a claimant whether a run has given up a key. */
public final class ReadKeyReferencesHandler implements RunQueryHandler {
  @Override
  public Permission getPermission() {
    return Permission.NODE;
  }

  @Override
  public void validateQuery(Query query) {
    RunQueryHandler.super.validateQuery(query);
    Checks.check(
        query.getReadKeyReferences().getAfterSequence() >= 0, "afterSequence must not be negative");
  }

  @Override
  public void answerQuery(Run run, Query query, LogContext context, QueryResult.Builder result) {
    result.mergeFrom(readReferences(run, query));
  }

  @Override
  public QueryResult answerForAbsentRun(Query query, LogContext context) {
    return readReferences(null, query);
  }

  private static QueryResult readReferences(@Nullable Run run, Query query) {
    CommandResult answer = Memberships.readReferences(run, query.getReadKeyReferences());
    return Results.isRetryable(answer)
        ? Results.toQueryResult(answer)
        : QueryResult.newBuilder().setCode(RESULT_CODE_OK).setReceiver(answer).build();
  }
}
