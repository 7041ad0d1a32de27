package dev.mailrun.engine.limit;

import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.format.Cancellation;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.PermitRequest;
import dev.mailrun.protocol.StepFailures;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.StepLimits;
import java.util.List;

/**
 * Records that a run's next step needs a permit. The run then has an entry in {@link LimitIndex},
 * and none among the runnable runs, so that it gets a task only together with a permit.
 */
public final class PermitRequests {
  private PermitRequests() {}

  public static void validateRequest(CommitTask commit) {
    PermitRequest request = commit.getPermitRequest();
    Checks.checkText("The step name", request.getStepName(), Limits.MAX_NAME_BYTES);
    List<StepLimit> limits = request.getLimitsList();
    Checks.check(
        limits.size() == 1
            || (limits.size() == 2 && limits.get(0).hasCount() && limits.get(1).hasPerSecond()),
        "A permit request needs a concurrency limit, a rate limit, or both in that order");
    limits.forEach(PermitRequests::checkLimit);
    Checks.check(
        request.getStepCount() >= 1 && request.getStepCount() <= StepLimits.MAX_REQUESTED_PERMITS,
        "stepCount must be 1 to " + StepLimits.MAX_REQUESTED_PERMITS);
    Checks.check(
        commit.getEndCase() == CommitTask.EndCase.END_NOT_SET
            && commit.getEntriesList().stream()
                .allMatch(entry -> entry.hasStep() || entry.hasMarker()),
        "Only steps and markers may precede a permit request");
  }

  public static void checkLimit(StepLimit limit) {
    Checks.checkName("The limit's name", limit.getName());
    Checks.check(StepLimits.hasValidValue(limit), "The limit's value is out of range");
  }

  /** Ends the request that {@code commit} has used, and records its new one. */
  public static void recordCommit(Run run, CommitTask commit, long now) {
    RunRecord.Builder record = run.record;
    if (!record.hasPermitRequest() && !commit.hasPermitRequest()) {
      return;
    }
    if (StepLimits.usesPermit(commit)) {
      record.clearPermitRequest().setDispatchAt(now);
    }
    if (commit.hasPermitRequest()) {
      record
          .setPermitRequest(commit.getPermitRequest().toBuilder().setRequestedAt(now))
          .setDispatchAt(Math.min(record.getDispatchAt(), now))
          .setMinWorkerProtocolVersion(
              Math.max(record.getMinWorkerProtocolVersion(), StepLimits.FIRST_VERSION));
      endIfCancelled(run);
    }
  }

  /** Returns whether the task of {@code commit} has left a permit unused, if it had one. */
  public static boolean returnsPermit(CommitTask commit) {
    return (commit.hasPermitRequest() && !StepLimits.usesPermit(commit))
        || commit.getEntriesList().stream()
            .anyMatch(entry -> StepFailures.isWithdrawal(entry.getStep()));
  }

  /** A cancelled step does not start, and so needs no permit. */
  public static void endIfCancelled(Run run) {
    if (run.record.getPermitRequest().getCancellable()
        && run.record.getCancellation() != Cancellation.CANCELLATION_NONE) {
      run.record.clearPermitRequest();
    }
  }
}
