package dev.mailrun.engine.query;

import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLING;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_CANCELLED;

import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.WaitEntry;
import java.util.ArrayList;
import java.util.List;

/** Evaluates the conditions of a filter on a run, except its labels. */
record RunConditions(ListRuns filter, ScanBudget budget) {
  /** Returns the statuses that a match can have, in key order. */
  static List<RunStatus> listStatuses(ListRuns filter) {
    List<RunStatus> statuses = new ArrayList<>();
    if (!selectsClosedRuns(filter)) {
      statuses.addAll(List.of(RUN_STATUS_RUNNING, RUN_STATUS_PARKED, RUN_STATUS_CANCELLING));
    }
    if (!selectsOpenRuns(filter)) {
      statuses.addAll(List.of(RUN_STATUS_COMPLETED, RUN_STATUS_FAILED, RUN_STATUS_CANCELLED));
    }
    if (!filter.getFailureType().isEmpty()) {
      statuses.removeAll(List.of(RUN_STATUS_RUNNING, RUN_STATUS_COMPLETED));
    }
    if (filter.getStatusValue() != 0) {
      statuses.retainAll(List.of(filter.getStatus()));
    }
    return statuses;
  }

  private static boolean selectsClosedRuns(ListRuns filter) {
    return filter.hasClosedAfter() || filter.hasClosedBefore();
  }

  private static boolean selectsOpenRuns(ListRuns filter) {
    return filter.getOverdue()
        || !filter.getWaitingFor().isEmpty()
        || !filter.getRetryingStep().isEmpty();
  }

  /** Returns false if the key of a run in LISTING or LABELS decides all conditions. */
  boolean needsRecord() {
    return selectsClosedRuns(filter)
        || selectsOpenRuns(filter)
        || !filter.getFailureType().isEmpty();
  }

  boolean matchesRun(Run run, RunDescription description) {
    return (filter.getStatusValue() == 0 || description.getStatus() == filter.getStatus())
        && (filter.getWorkflow().isEmpty()
            || description.getWorkflow().equals(filter.getWorkflow()))
        && (!filter.hasStartedAfter() || description.getStartedAt() > filter.getStartedAfter())
        && (!filter.hasStartedBefore() || description.getStartedAt() < filter.getStartedBefore())
        && (!selectsClosedRuns(filter) || run.isClosed())
        && (!filter.hasClosedAfter() || description.getClosedAt() > filter.getClosedAfter())
        && (!filter.hasClosedBefore() || description.getClosedAt() < filter.getClosedBefore())
        && (filter.getFailureType().isEmpty()
            || description.getFailure().getType().equals(filter.getFailureType()))
        && (filter.getWaitingFor().isEmpty()
            || description.getOpenWait().getNamesList().contains(filter.getWaitingFor()))
        && (!filter.getOverdue() || isOverdue(run))
        && (filter.getRetryingStep().isEmpty() || isRetrying(run, filter.getRetryingStep()));
  }

  private boolean isOverdue(Run run) {
    return run.record.getOpenWait().getNamesCount() > 0
        && PartitionClock.toIndexTime(run.record, run.getDeadline()) <= filter.getOverdueAt();
  }

  /** A step is retrying from the start of its backoff until its next attempt is recorded. */
  private boolean isRetrying(Run run, String stepName) {
    int position = run.history.getLength() - 1;
    if (position < 0 || !(run.record.hasOpenWait() || run.hasHandlerWork())) {
      return false;
    }
    WaitEntry backoff =
        run.record.hasOpenWait() ? run.record.getOpenWait() : readEntry(run, position).getWait();
    if (backoff.getRetriedStep().isEmpty()
        || backoff.getResolution() == WAIT_RESOLUTION_CANCELLED) {
      return false;
    }
    return backoff.getRetriedStep().equals(stepName) || hasFailedAttempt(run, position, stepName);
  }

  /** A backoff names one of its parallel steps. Their attempts precede it in branch order. */
  private boolean hasFailedAttempt(Run run, int backoffPosition, String stepName) {
    int laterBranchIndex = Integer.MAX_VALUE;
    for (int position = backoffPosition - 1; position >= 0 && laterBranchIndex > 0; position--) {
      HistoryEntry entry = readEntry(run, position);
      if (entry.hasMarker()) {
        continue;
      }
      StepEntry attempt = entry.getStep();
      if (!entry.hasStep() || attempt.getBranchIndex() >= laterBranchIndex) {
        return false;
      }
      if (attempt.getWillRetry() && attempt.getName().equals(stepName)) {
        return true;
      }
      laterBranchIndex = attempt.getBranchIndex();
    }
    return false;
  }

  private HistoryEntry readEntry(Run run, int position) {
    HistoryEntry entry = run.history.getEntry(position, false);
    budget.chargeRead(entry.getSerializedSize());
    return entry;
  }
}
