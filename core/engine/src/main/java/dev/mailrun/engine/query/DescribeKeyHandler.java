package dev.mailrun.engine.query;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.key.KeyRecords;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;

/** Describes a key. One without a record has no member and no event. */
public final class DescribeKeyHandler implements RunQueryHandler {
  @Override
  public boolean appliesToKeys() {
    return true;
  }

  @Override
  public void answerQuery(Run key, Query query, LogContext context, QueryResult.Builder result) {
    result.setKey(KeyRecords.describeKey(key));
  }

  @Override
  public QueryResult answerForAbsentRun(Query query, LogContext context) {
    return Results.toQueryResult(RunResults.OK);
  }
}
