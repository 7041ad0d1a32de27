package dev.mailrun.simulator.history;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything that clients and handlers observed of one run. An observation that contradicts an
 * earlier one fails at once; the other checks need the run's final state.
 */
public final class RunHistory {
  final List<OperationRecord> operations = new ArrayList<>();
  final List<SendAttempt> sends = new ArrayList<>();

  /** When a cancellation, a termination or the handler first could have closed the mailbox. */
  long closableNanos = OperationRecord.NEVER;

  boolean cancelRequested;
  boolean terminateRequested;
  @Nullable List<Outcome.Event> followUpEvents;

  private final String runId;
  private final Scheduler scheduler;
  private final Supplier<Duration> maxClockLag;
  private RunProgress knownProgress = RunProgress.NONE;

  RunHistory(
      String runId, List<Operation> script, Scheduler scheduler, Supplier<Duration> maxClockLag) {
    this.maxClockLag = maxClockLag;
    this.runId = runId;
    this.scheduler = scheduler;
    int generation = 0;
    int position = 0;
    for (Operation operation : script) {
      operations.add(new OperationRecord(operation, operations.size(), generation, position++));
      if (operation instanceof Operation.ContinueAsNew) {
        generation++;
        position = 0;
      }
    }
  }

  public static boolean isClosed(RunStatus status) {
    return status == RunStatus.RUN_STATUS_COMPLETED
        || status == RunStatus.RUN_STATUS_FAILED
        || status == RunStatus.RUN_STATUS_CANCELLED;
  }

  public String getRunId() {
    return runId;
  }

  public int getOperationCount() {
    return operations.size();
  }

  public Operation getOperation(int index) {
    return operations.get(index).operation;
  }

  /** Returns null until a handler has seen the outcome. */
  public @Nullable Outcome getOutcome(int index) {
    return operations.get(index).outcome;
  }

  /** Returns the deadline that a handler or a reader saw, or null. */
  public @Nullable Long getDeadlineMillis(int index) {
    return operations.get(index).deadlineMillis;
  }

  public boolean wasReached(int index) {
    return operations.get(index).reachedNanos != OperationRecord.NEVER;
  }

  public RunProgress getKnownProgress() {
    return knownProgress;
  }

  public void recordStarted() {
    learn(new RunProgress(true, 0, 0, false));
  }

  public SendAttempt recordSendInvoked(String name, String referenceId) {
    SendAttempt attempt =
        new SendAttempt(name, referenceId, scheduler.getNowNanos(), knownProgress);
    sends.add(attempt);
    return attempt;
  }

  public void recordSendAnswered(SendAttempt attempt, CommandResult result) {
    attempt.result = result;
    attempt.answeredNanos = scheduler.getNowNanos();
    scheduler.trace(runId, "answer to", attempt);
    if (attempt.isAcknowledged()) {
      learn(new RunProgress(true, result.getSequence(), 0, isClosed(result.getRunStatus())));
    }
  }

  public void recordCloseRequested(boolean terminate) {
    terminateRequested |= terminate;
    cancelRequested |= !terminate;
    recordClosable();
  }

  public void recordClosable() {
    closableNanos = Math.min(closableNanos, scheduler.getNowNanos());
  }

  /** Checks a read against {@code expected}, the known progress at its invocation. */
  public void recordRead(RunProgress expected, QueryResult result) {
    RunProgress read = RunProgress.NONE;
    if (result.getCode() == ResultCode.RESULT_CODE_OK) {
      read = interpret(result.getRun());
    } else if (result.getCode() != ResultCode.RESULT_CODE_RUN_NOT_FOUND) {
      return;
    }
    scheduler.trace(runId, "read", read);
    check(read.includes(expected), "P8", "a read returned %s after %s was known", read, expected);
    learn(read);
  }

  private RunProgress interpret(RunDescription run) {
    int outcomeCount = run.getHistoryLength() - (run.hasOpenWait() ? 1 : 0);
    for (OperationRecord record : operations) {
      outcomeCount += record.generation < run.getGeneration() ? 1 : 0;
    }
    if (run.getOpenWait().hasDeadline()) {
      recordDeadline(outcomeCount, run.getOpenWait().getDeadline());
      recordPostponement(outcomeCount, run.getOpenWait().getPostponedMs());
    }
    return new RunProgress(true, run.getEventCount(), outcomeCount, isClosed(run.getStatus()));
  }

  private void learn(RunProgress progress) {
    int count = progress.outcomeCount();
    check(count <= operations.size(), "P4", "the history has %d entries", count);
    for (int index = knownProgress.outcomeCount(); index < count; index++) {
      operations.get(index).revealedNanos = scheduler.getNowNanos();
    }
    knownProgress = knownProgress.merge(progress);
  }

  public void recordReached(int index) {
    OperationRecord record = operations.get(index);
    record.reachedNanos = Math.min(record.reachedNanos, scheduler.getNowNanos());
  }

  /** Records a deadline that a handler or a reader saw. No fault may move it. */
  public void recordDeadline(int index, long deadlineMillis) {
    OperationRecord record = operations.get(index);
    long first = Objects.requireNonNullElse(record.deadlineMillis, deadlineMillis);
    check(
        first == deadlineMillis,
        "P4",
        "the deadline of %s moved by %d ms",
        record,
        deadlineMillis - first);
    record.deadlineMillis = first;
  }

  void recordPostponement(int index, long postponedMillis) {
    OperationRecord record = operations.get(index);
    check(
        postponedMillis <= (record.isRelativeWait() ? getMaxClockLag().toMillis() : 0),
        "P7",
        "the timeout of %s was postponed by %d ms",
        record,
        postponedMillis);
    record.postponedMillis = Math.max(record.postponedMillis, postponedMillis);
  }

  Duration getMaxClockLag() {
    return maxClockLag.get();
  }

  /** Records an outcome that the handler may rely on as durable. */
  public void recordOutcome(int index, Outcome outcome) {
    OperationRecord record = operations.get(index);
    if (record.outcome != null) {
      Outcome first = record.outcome;
      check(first.equals(outcome), "P4", "%s returned %s and then %s", record, first, outcome);
      return;
    }
    scheduler.trace(runId, record, "returned", outcome);
    record.outcome = outcome;
    record.observedNanos = scheduler.getNowNanos();
    learn(new RunProgress(true, 0, index + 1, false));
  }

  public void recordStepExecuted(int index, String idempotencyKey, long result) {
    OperationRecord record = operations.get(index);
    String first = Objects.requireNonNullElse(record.idempotencyKey, idempotencyKey);
    check(first.equals(idempotencyKey), "steps", "the idempotency key of %s changed", record);
    record.idempotencyKey = first;
    record.stepResults.add(result);
  }

  public void recordFollowUpEvents(List<Outcome.Event> events) {
    List<Outcome.Event> first = Objects.requireNonNullElse(followUpEvents, events);
    check(first.equals(events), "P4", "the follow-up run read %s and then %s", first, events);
    followUpEvents = first;
  }

  /** Fails the simulation unless {@code condition} holds. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  public void check(boolean condition, String promise, String format, @Nullable Object... values) {
    if (!condition) {
      Violation violation = new Violation(promise, runId + ": " + format.formatted(values));
      // The replay code would report an error inside a handler as a crash of that handler.
      scheduler.scheduleAt(
          0,
          () -> {
            throw violation;
          });
      throw violation;
    }
  }
}
