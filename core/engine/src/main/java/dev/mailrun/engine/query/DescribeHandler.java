package dev.mailrun.engine.query;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RetryingStep;
import dev.mailrun.protocol.RunDescription;

/** Describes a run with its payloads. */
public final class DescribeHandler implements RunQueryHandler {
  @Override
  public void answerQuery(Run run, Query query, LogContext context, QueryResult.Builder result) {
    RunQueries.addUnmarkedEventCount(result, run, context);
    RunDescription.Builder description = RunQueries.describeRun(run, true, context);
    RetryingStep step = new RetryingSteps(run, new ScanBudget()).describeStep("");
    result.setRun(step == null ? description : description.setRetryingStep(step));
  }
}
