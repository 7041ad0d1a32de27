package dev.mailrun.server.rpc;

import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.WorkflowCount;
import java.util.function.Predicate;

/** Adds what only the leader's memory knows to a query result: the workflows without a worker. */
final class UnhostedWorkflows {
  private UnhostedWorkflows() {}

  static QueryResult markResult(QueryResult result, Predicate<String> hasNoWorker) {
    if (!result.hasRun() && result.getRunsCount() == 0 && result.getWorkflowCountsCount() == 0) {
      return result;
    }
    QueryResult.Builder marked = result.toBuilder();
    if (result.hasRun()) {
      marked.setRun(markRun(result.getRun(), hasNoWorker));
    }
    for (int index = 0; index < result.getRunsCount(); index++) {
      marked.setRuns(index, markRun(result.getRuns(index), hasNoWorker));
    }
    for (WorkflowCount.Builder count : marked.getWorkflowCountsBuilderList()) {
      count.setNoWorker(hasNoWorker.test(count.getWorkflow()));
    }
    return marked.build();
  }

  private static RunDescription markRun(RunDescription run, Predicate<String> hasNoWorker) {
    return run.getClosedAt() == 0 && hasNoWorker.test(run.getWorkflow())
        ? run.toBuilder().setNoWorker(true).build()
        : run;
  }
}
