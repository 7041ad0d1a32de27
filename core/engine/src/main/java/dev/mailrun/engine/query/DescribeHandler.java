package dev.mailrun.engine.query;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;

/** Describes a run with its payloads. */
public final class DescribeHandler implements RunQueryHandler {
  @Override
  public void answerQuery(Run run, Query query, LogContext context, QueryResult.Builder result) {
    result.setRun(RunQueries.describeRun(run, true, context));
  }
}
