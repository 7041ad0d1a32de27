package dev.mailrun.verification.workload;

import static java.util.Objects.requireNonNull;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Continuation;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Observation;
import dev.mailrun.verification.trace.Operation;
import dev.mailrun.verification.trace.Outcome;
import dev.mailrun.verification.trace.Relay;
import dev.mailrun.verification.trace.Script;
import dev.mailrun.verification.trace.Send;
import dev.mailrun.verification.trace.Step;
import dev.mailrun.verification.trace.StepAttempt;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceWriter;
import dev.mailrun.verification.trace.TrueTime;
import dev.mailrun.verification.trace.Wait;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a run's handler. It performs the operations of a {@link Script} and records what
 * each returned. Recording is deliberately outside steps, so that every replay is recorded too.
 */
final class ScriptExecution {
  private static final Observation.Unit UNIT = Observation.Unit.getDefaultInstance();
  private static final long WRONG_RESULT = -1;
  private static final long WORKER_PID = ProcessHandle.current().pid();
  private static final StepOptions STEP_OPTIONS =
      StepOptions.DEFAULT.withBackoff(Duration.ofMillis(300), Duration.ofSeconds(1));

  private record Progress(int index, long stepDigest, long eventTotal) {}

  private final WorkflowContext context;
  private final TraceWriter trace;
  private final int release;
  private int index = -1;
  private long stepDigest;
  private long eventTotal;
  private @Nullable ChildRun<Long> child;

  ScriptExecution(WorkflowContext context, TraceWriter trace, int release) {
    this.release = release;
    this.context = context;
    this.trace = trace;
  }

  /** Returns the digest of the step results. A cancelled run performs one compensation step. */
  long executeScript(Script script) {
    if (script.getContinuationCount() > 0) {
      return continueAsNew(script);
    }
    try {
      return executeOperations(script);
    } catch (Error suspension) {
      if (!script.getCatchesSuspension()) {
        throw suspension;
      }
      return executeStepWhileSuspending();
    }
  }

  private long continueAsNew(Script script) {
    int remainingCount = script.getContinuationCount();
    Event event =
        Events.convertEvent(context.waitFor(Events.createKey(Conventions.CONTINUATION_NAME)));
    trace.append(
        TraceRecord.newBuilder()
            .setRunId(context.runId())
            .setContinuation(
                Continuation.newBuilder().setRemainingCount(remainingCount).setEvent(event)));
    return context.<Long>continueAsNew(
        script.toBuilder().setContinuationCount(remainingCount - 1).build().toByteArray());
  }

  /** The checker fails the run if the step or the result reaches its history. */
  private long executeStepWhileSuspending() {
    try {
      return context.step("while-suspending", Long.class, _ -> WRONG_RESULT);
    } catch (Error suspension) {
      return WRONG_RESULT;
    }
  }

  private long executeOperations(Script script) {
    recordObservation(Observation.newBuilder().setEntered(UNIT));
    try {
      var start = new Progress(0, 0, 0);
      restoreProgress(
          script.getOperationsPerIteration() == 0
              ? executeRange(script, start, script.getOperationsCount())
              : context.loop(
                  "script", Progress.class, start, progress -> executeIteration(script, progress)));
    } catch (RunCancelledException e) {
      recordOutcome(Outcome.newBuilder().setKind(Outcome.Kind.KIND_CANCELLED));
      index++;
      executeStep(Step.getDefaultInstance());
      throw e;
    }
    recordObservation(Observation.newBuilder().setFinished(UNIT));
    if (script.getFails()) {
      throw new TerminalException("The script requests a failure");
    }
    return stepDigest;
  }

  private Loop<Progress> executeIteration(Script script, Progress start) {
    Progress middle = context.scope("first", Progress.class, () -> executeRange(script, start, 1));
    Progress end = executeRange(script, middle, script.getOperationsPerIteration() - 1);
    return new Loop<>(end, end.index() == script.getOperationsCount());
  }

  private Progress executeRange(Script script, Progress start, int maxOperationCount) {
    int endIndex = Math.min(start.index() + maxOperationCount, script.getOperationsCount());
    for (restoreProgress(start); index < endIndex; index++) {
      executeOperation(script.getOperations(index));
      if (TrueTime.getMicros() < script.getCrashesUntilMicros()) {
        throw new IllegalStateException("The script requests a crash");
      }
    }
    return new Progress(index, stepDigest, eventTotal);
  }

  private void restoreProgress(Progress progress) {
    index = progress.index();
    stepDigest = progress.stepDigest();
    eventTotal = progress.eventTotal();
  }

  private void executeOperation(Operation operation) {
    switch (operation.getKindCase()) {
      case WAIT -> recordOutcome(executeWait(operation.getWait()));
      case STEP -> executeStep(operation.getStep());
      case CLOSE_MAILBOX -> recordOutcome(describeEvents(context.closeMailbox()));
      case START_CHILD -> startChild(operation.getStartChild());
      case AWAIT_CHILD -> awaitChild();
      case RELAY -> relayEvent(operation.getRelay());
      case KIND_NOT_SET -> throw new TerminalException("Operation " + index + " has no kind");
    }
  }

  private Outcome.Builder executeWait(Wait wait) {
    List<EventKey<byte[]>> keys = wait.getNamesList().stream().map(Events::createKey).toList();
    var timeout = Outcome.newBuilder().setKind(Outcome.Kind.KIND_TIMEOUT);
    if (keys.isEmpty()) {
      context.sleep(Duration.parse(wait.getTimeout()));
      return timeout;
    }
    var options =
        new WaitOptions(
            wait.getTimeout().isEmpty() ? null : Duration.parse(wait.getTimeout()),
            wait.getDeadlineMillis() == 0 ? null : Instant.ofEpochMilli(wait.getDeadlineMillis()),
            wait.getCloseOnTimeout());
    if (wait.getMaxEvents() > 0) {
      List<Received<byte[]>> batch = context.waitForBatch(keys, wait.getMaxEvents(), options);
      return batch.isEmpty() ? timeout : describeEvents(batch);
    }
    return switch (context.<byte[]>waitForAny(keys, options)) {
      case Received<byte[]> event -> describeEvents(List.of(event));
      case TimedOut<byte[]> timedOut ->
          timeout.setDeadlineMillis(timedOut.deadline().toEpochMilli());
    };
  }

  private void executeStep(Step operation) {
    int branch = operation.getGuarded() ? selectBranch() : 0;
    long result =
        context.step(
            "step-" + index + "-" + branch,
            Long.class,
            STEP_OPTIONS,
            step -> attemptStep(step, operation, branch));
    stepDigest = Conventions.extendDigest(stepDigest, result);
  }

  /** Each release has added one guarded change. Returns the latest that applies to this run. */
  private int selectBranch() {
    int branch = 0;
    for (int change = 1; change <= release; change++) {
      branch = context.getVersion("change-" + change, 1) == 1 ? change : branch;
    }
    return branch;
  }

  private long attemptStep(StepContext step, Step operation, int branch)
      throws InterruptedException {
    StepAttempt attempt =
        StepAttempt.newBuilder()
            .setIdempotencyKey(step.idempotencyKey())
            .setResult(ThreadLocalRandom.current().nextLong())
            .setWorkerPid(WORKER_PID)
            .setFails(operation.getFailsOnce() && step.attempt() == 1)
            .setBranch(branch)
            .build();
    recordObservation(Observation.newBuilder().setStepAttempt(attempt));
    TimeUnit.MILLISECONDS.sleep(operation.getDurationMs());
    if (attempt.getFails()) {
      throw new IllegalStateException("The script requests a failed attempt");
    }
    return attempt.getResult();
  }

  private void startChild(Script script) {
    String childId = Scripts.getChildId(context.runId());
    TraceRecord.Builder request = createRequest(childId).setStart(script);
    trace.append(request.clone());
    child =
        context.startChild(
            childId, RecordingWorkflows.getName(script), script.toByteArray(), Long.class);
    trace.append(request.setAnswer(Answer.ANSWER_DUPLICATE));
    recordOutcome(Outcome.newBuilder().setKind(Outcome.Kind.KIND_OTHER));
  }

  private void awaitChild() {
    long result = requireNonNull(child).awaitResult();
    trace.append(
        TraceRecord.newBuilder()
            .setRunId(child.runId())
            .setObservation(Observation.newBuilder().setChildResult(result)));
  }

  /** Records the request before it can take effect. A replay's answer is a duplicate by design. */
  private void relayEvent(Relay relay) {
    byte[] payload = Events.createPayload(relay.getRunId(), relay.getName(), 0);
    Event.Builder event = Events.createEvent(relay.getName(), relay.getName(), payload);
    TraceRecord.Builder request = createRequest(relay.getRunId());
    trace.append(request.clone().setSend(Send.newBuilder().setEvent(event)));
    event.setSequence(context.send(relay.getRunId(), Events.createKey(relay.getName()), payload));
    trace.append(
        request.setAnswer(Answer.ANSWER_DUPLICATE).setSend(Send.newBuilder().setEvent(event)));
    recordOutcome(Outcome.newBuilder().setKind(Outcome.Kind.KIND_OTHER));
  }

  private static TraceRecord.Builder createRequest(String runId) {
    return TraceRecord.newBuilder().setRunId(runId).setInvokedMicros(TrueTime.getMicros());
  }

  private static Outcome.Builder describeEvents(List<Received<byte[]>> events) {
    Outcome.Builder outcome = Outcome.newBuilder().setKind(Outcome.Kind.KIND_EVENTS);
    events.forEach(event -> outcome.addEvents(Events.convertEvent(event)));
    return outcome;
  }

  private void recordOutcome(Outcome.Builder outcome) {
    recordObservation(Observation.newBuilder().setOutcome(outcome));
    eventTotal += Conventions.sumChecksums(outcome.getEventsList());
  }

  private void recordObservation(Observation.Builder observation) {
    trace.append(
        TraceRecord.newBuilder()
            .setRunId(context.runId())
            .setObservation(
                observation.setIndex(index).setStepDigest(stepDigest).setEventTotal(eventTotal)));
  }
}
