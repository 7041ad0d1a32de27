package dev.mailrun.engine.query;

import dev.mailrun.engine.archive.ArchivedRun;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RetryingStep;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.WorkflowCounts;

/** Collects or counts the runs that an index yields and that match a filter. */
final class RunPage {
  private final KeyValueReader store;
  private final ListRuns filter;
  private final LogContext context;
  private final ScanBudget budget;
  private final QueryResult.Builder result;
  private final RunConditions conditions;
  private final boolean countsKeys;
  private final WorkflowCounts workflowCounts = new WorkflowCounts();
  private long sizeBytes;

  RunPage(
      KeyValueReader store,
      ListRuns filter,
      LogContext context,
      ScanBudget budget,
      QueryResult.Builder result) {
    this.store = store;
    this.filter = filter;
    this.context = context;
    this.budget = budget;
    this.result = result;
    conditions = new RunConditions(filter, budget);
    countsKeys = filter.getCountOnly() && !conditions.needsRecord();
  }

  boolean isFull() {
    return result.getRunsCount() == RunQueries.getPageSize(filter.getLimit())
        || sizeBytes >= Limits.PAGE_BYTES
        || budget.isExhausted();
  }

  /** Takes a run whose labels, status, workflow and start time are known to match. */
  void addIndexedRun(String runId, String workflow, RunStatus status) {
    if (countsKeys) {
      countRun(workflow, status);
    } else {
      addIfMatching(runId);
    }
  }

  /** Takes a run whose labels are known to match. */
  void addIfMatching(String runId) {
    Run stored = ListingHandler.readRun(store, RunKeys.encodeRunKey(runId));
    Run run = stored.isArchived() ? ArchivedRun.openWithoutHistory(stored) : stored;
    context.clock().adjustCopy(run.record);
    RunDescription.Builder builder = RunQueries.describeRun(run, false);
    if (ArchivedRun.hasHistory(stored, context)) {
      builder.setHistoryLength(stored.record.getArchive().getHistoryLength()).clearHistoryPurged();
    }
    RunDescription description = builder.build();
    budget.chargeRead(description.getSerializedSize());
    if (!conditions.matchesRun(run, description)) {
      return;
    }
    if (filter.getCountOnly()) {
      countRun(description.getWorkflow(), description.getStatus());
      return;
    }
    RetryingStep step = new RetryingSteps(run, budget).describeStep(filter.getRetryingStep());
    if (step != null) {
      description = builder.setRetryingStep(step).build();
    }
    result.addRuns(description);
    sizeBytes += description.getSerializedSize();
  }

  /** Completes the result after the last run. */
  void finishPage() {
    result.addAllWorkflowCounts(workflowCounts.listCounts());
  }

  private void countRun(String workflow, RunStatus status) {
    if (filter.getCountsByWorkflow()) {
      workflowCounts.addRun(workflow, status);
    }
    result.setRunCount(result.getRunCount() + 1);
  }
}
