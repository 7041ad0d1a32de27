package dev.mailrun.simulator.workload;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.history.History;
import dev.mailrun.simulator.history.Operation;
import dev.mailrun.simulator.history.Outcome;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.history.SendAttempt;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One replay of the handler that executes a run's script and reports what each call returns. */
public final class ScriptedWorkflow {
  /** Leaves unread events as dead letters. */
  public static final String NAME = "scripted";

  /** Forwards unread events to a follow-up run. */
  public static final String FORWARDING_NAME = "scripted-forwarding";

  private static final String FOLLOW_UP_NAME = "follow-up";

  /** A generation executes the script of {@code runId} from {@code firstIndex}. */
  public record Input(String runId, int firstIndex) {}

  private final History history;
  private final RunHistory run;
  private final WorkflowContext context;
  private @Nullable ChildRun<Long> child;

  /** A step's result is durable only once the next operation has run. */
  private Outcome.@Nullable Value unconfirmedStepResult;

  private long checksum;

  private ScriptedWorkflow(History history, WorkflowContext context, Input input) {
    this.history = history;
    this.context = context;
    this.run = history.getRun(input.runId());
  }

  public static List<WorkflowDefinition<?>> createDefinitions(History history) {
    return List.of(
        defineScripted(NAME, history),
        defineScripted(FORWARDING_NAME, history).forwardUnreadTo(FOLLOW_UP_NAME),
        WorkflowDefinition.of(
            FOLLOW_UP_NAME,
            Input.class,
            (context, input) -> {
              history.getRun(input.runId()).recordFollowUpEvents(describe(context.closeMailbox()));
              return true;
            }));
  }

  private static WorkflowDefinition<Input> defineScripted(String name, History history) {
    return WorkflowDefinition.of(
        name,
        Input.class,
        (context, input) -> new ScriptedWorkflow(history, context, input).execute(input));
  }

  private long execute(Input input) {
    for (int index = input.firstIndex(); index < run.getOperationCount(); index++) {
      run.recordReached(index);
      try {
        Outcome outcome = executeOperation(index);
        confirmStepResult(index - 1);
        Operation operation = run.getOperation(index);
        if (operation instanceof Operation.Step || operation instanceof Operation.ReadTime) {
          unconfirmedStepResult = (Outcome.Value) outcome;
        } else {
          run.recordOutcome(index, outcome);
        }
        checksum = 31 * checksum + (outcome instanceof Outcome.Value(long value) ? value : index);
      } catch (RunCancelledException e) {
        confirmStepResult(index - 1);
        run.recordOutcome(index, new Outcome.Cancelled());
        throw e;
      }
    }
    run.recordClosable();
    return checksum;
  }

  private void confirmStepResult(int index) {
    if (unconfirmedStepResult != null) {
      run.recordOutcome(index, unconfirmedStepResult);
      unconfirmedStepResult = null;
    }
  }

  private Outcome executeOperation(int index) {
    return switch (run.getOperation(index)) {
      case Operation.Wait wait -> executeWait(index, wait);
      case Operation.Step _ -> executeStep(index);
      case Operation.ReadTime _ -> new Outcome.Value(context.currentTime().toEpochMilli());
      case Operation.Send send -> executeSend(send);
      case Operation.StartChild(String childRunId) -> {
        child = context.startChild(childRunId, NAME, new Input(childRunId, 0), Long.class);
        yield new Outcome.Value(0);
      }
      case Operation.AwaitChild _ -> new Outcome.Value(Objects.requireNonNull(child).awaitResult());
      case Operation.CloseMailbox _ -> {
        run.recordClosable();
        yield new Outcome.Events(describe(context.closeMailbox()));
      }
      case Operation.ContinueAsNew _ -> context.continueAsNew(new Input(run.getRunId(), index + 1));
      case Operation.Fail _ -> {
        run.recordClosable();
        var failure = new TerminalException("the script fails at index " + index);
        // The stack trace is stored in the run, and would differ with the caller of the simulator.
        failure.setStackTrace(new StackTraceElement[0]);
        throw failure;
      }
    };
  }

  private Outcome executeWait(int index, Operation.Wait wait) {
    List<EventKey<byte[]>> keys =
        wait.names().stream().map(name -> EventKey.of(name, byte[].class)).toList();
    if (keys.isEmpty()) {
      Instant deadline = Objects.requireNonNull(wait.options().deadline());
      context.sleepUntil(deadline);
      run.recordDeadline(index, deadline.toEpochMilli());
      return new Outcome.Timeout();
    }
    if (wait.maxEvents() > 1) {
      List<Received<byte[]>> events = context.waitForBatch(keys, wait.maxEvents(), wait.options());
      return events.isEmpty() ? new Outcome.Timeout() : new Outcome.Events(describe(events));
    }
    return switch (context.<byte[]>waitForAny(keys, wait.options())) {
      case Received<byte[]> event -> new Outcome.Events(describe(List.of(event)));
      case TimedOut<byte[]>(Instant deadline) -> {
        run.recordDeadline(index, deadline.toEpochMilli());
        yield new Outcome.Timeout();
      }
    };
  }

  private Outcome executeStep(int index) {
    return new Outcome.Value(
        context.step(
            "step-" + index,
            Long.class,
            step -> {
              confirmStepResult(index - 1);
              long result = history.createStepResult();
              run.recordStepExecuted(index, step.idempotencyKey(), result);
              return result;
            }));
  }

  private Outcome executeSend(Operation.Send send) {
    byte[] payload = SendAttempt.createPayload(send.name(), "").getBytes(StandardCharsets.UTF_8);
    try {
      return new Outcome.Value(
          context.send(send.targetRunId(), EventKey.of(send.name(), byte[].class), payload));
    } catch (SendRefusedException e) {
      return new Outcome.Value(0);
    }
  }

  private static List<Outcome.Event> describe(List<Received<byte[]>> events) {
    return events.stream()
        .map(
            event ->
                new Outcome.Event(
                    event.sequence(),
                    event.name(),
                    event.referenceId().value(),
                    new String(event.payload(), StandardCharsets.UTF_8)))
        .toList();
  }
}
