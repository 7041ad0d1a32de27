package dev.mailrun.engine.query;

import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLING;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;

import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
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
    statuses.removeIf(status -> !matchesStatus(filter, status));
    return statuses;
  }

  private static boolean matchesStatus(ListRuns filter, RunStatus status) {
    return (filter.getStatusValue() == 0 || filter.getStatus() == status)
        && (filter.getStatusesCount() == 0 || filter.getStatusesList().contains(status));
  }

  private static boolean selectsClosedRuns(ListRuns filter) {
    return filter.hasClosedAfter() || filter.hasClosedBefore();
  }

  private static boolean selectsOpenRuns(ListRuns filter) {
    return filter.getOverdue()
        || !filter.getWaitingFor().isEmpty()
        || !filter.getRetryingStep().isEmpty()
        || filter.hasLacksVersion()
        || !filter.getNeedsVersionCall().isEmpty();
  }

  /** Returns false if the key of a run in LISTING or LABELS decides all conditions. */
  boolean needsRecord() {
    return selectsClosedRuns(filter)
        || selectsOpenRuns(filter)
        || !filter.getFailureType().isEmpty();
  }

  boolean matchesRun(Run run, RunDescription description) {
    return matchesStatus(filter, description.getStatus())
        && description.getWorkflow().startsWith(filter.getPrefix())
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
        && matchesVersions(run)
        && (filter.getRetryingStep().isEmpty()
            || new RetryingSteps(run, budget).isRetrying(filter.getRetryingStep()));
  }

  private boolean isOverdue(Run run) {
    return run.record.getOpenWait().getNamesCount() > 0
        && PartitionClock.toIndexTime(run.record, run.getDeadline()) <= filter.getOverdueAt();
  }

  private boolean matchesVersions(Run run) {
    NamedNumber lacked = filter.getLacksVersion();
    String changeId = filter.getNeedsVersionCall();
    return (!filter.hasLacksVersion()
            || RecordedVersion.find(run, lacked.getName(), budget).version() < lacked.getNumber())
        && (changeId.isEmpty() || RecordedVersion.find(run, changeId, budget).needsCall());
  }
}
