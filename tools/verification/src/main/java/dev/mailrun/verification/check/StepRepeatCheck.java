package dev.mailrun.verification.check;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.StepAttempt;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceRecord.KindCase;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares each attempt of a step with the previous one: it needs a cause, and the same branch. */
final class StepRepeatCheck extends RunCheck {
  private final WorkerFaults workerFaults;

  StepRepeatCheck(RunTrace run, Findings findings, WorkerFaults workerFaults) {
    super(run, findings);
    this.workerFaults = workerFaults;
  }

  @Override
  void checkRun() {
    List<TraceRecord> attempts =
        run.getRecords(KindCase.OBSERVATION).stream()
            .filter(record -> getAttempt(record).getWorkerPid() != 0)
            .sorted(Comparator.comparingLong(TraceRecord::getTimeMicros))
            .toList();
    Map<Integer, TraceRecord> lastAttemptsByIndex = new HashMap<>();
    for (TraceRecord attempt : attempts) {
      int index = attempt.getObservation().getIndex();
      TraceRecord previous = lastAttemptsByIndex.put(index, attempt);
      checkCause(previous, attempt);
      if (index < run.getScript().getOperationsCount()
          && run.getScript().getOperations(index).getStep().getGuarded()) {
        checkBranch(previous, attempt);
      }
    }
  }

  private void checkCause(@Nullable TraceRecord previous, TraceRecord attempt) {
    String cause = previous == null ? null : findCause(previous, attempt);
    if (cause != null) {
      findings.countCase("steps: repeated after " + cause);
    }
    expect(
        Promise.STEP_REPEATS,
        previous == null || cause != null,
        "step was repeated without a failed attempt or a fault of its worker",
        attempt);
  }

  private @Nullable String findCause(TraceRecord previous, TraceRecord attempt) {
    long startMicros = previous.getTimeMicros();
    long endMicros = attempt.getTimeMicros();
    if (getAttempt(previous).getFails()) {
      return "a failed attempt";
    }
    // A worker that froze just as it started the step records its attempt after its successor's.
    if (workerFaults.wasKilledOrFrozen(getAttempt(previous).getWorkerPid(), startMicros, endMicros)
        || workerFaults.wasKilledOrFrozen(
            getAttempt(attempt).getWorkerPid(), startMicros, startMicros)) {
      return "their worker was killed or frozen";
    }
    return workerFaults.wereCutOff(run.getRunId(), startMicros, endMicros)
        ? "workers were cut off"
        : null;
  }

  private void checkBranch(@Nullable TraceRecord previous, TraceRecord attempt) {
    int branch = getAttempt(attempt).getBranch();
    findings.countCase(
        "steps: guarded attempts in " + (branch == 0 ? "the first" : "a later") + " branch");
    expect(
        Promise.VERSIONS,
        previous == null || getAttempt(previous).getBranch() == branch,
        "two branches of a guarded step were executed",
        attempt);
  }

  private static StepAttempt getAttempt(TraceRecord record) {
    return record.getObservation().getStepAttempt();
  }
}
