package dev.mailrun.testkit;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.replay.Decision;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.internal.replay.HandlerExecution;
import dev.mailrun.sdk.internal.replay.TaskOwner;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import org.jspecify.annotations.Nullable;

/** One call of a handler from the top, on the calling thread. */
final class InlineExecution implements TaskOwner {
  private final Task task;
  private final boolean executesSteps;
  private @Nullable Decision decision;

  private InlineExecution(Task task, boolean executesSteps) {
    this.task = task;
    this.executesSteps = executesSteps;
  }

  /**
   * Without {@code executesSteps}, the handler stops before the first step that is not recorded.
   */
  static Decision runHandler(
      WorkflowDefinition<?> workflow,
      HandlerEnvironment environment,
      Task task,
      KeptHistory history,
      boolean reachedStep,
      boolean executesSteps) {
    var owner = new InlineExecution(history.addRangesTo(task), executesSteps);
    new HandlerExecution(workflow, environment, owner.task, history.toSlice(reachedStep), owner)
        .run();
    return requireNonNull(owner.decision);
  }

  /** Returns whether {@code command} fails a task, other than for {@code parkOnFailure}. */
  static boolean isTaskFailure(Command command) {
    return command.hasFailTask() && !command.getFailTask().getReplacesFailure();
  }

  /** Describes a {@link FailTask} command. */
  static AssertionError createFailureError(Command command) {
    Failure cause = command.getFailTask().getCause();
    String details =
        cause.getStackTrace().isEmpty()
            ? cause.getType() + ": " + cause.getMessage()
            : cause.getStackTrace();
    return new AssertionError(
        "The handler of run \"%s\" failed: %s".formatted(command.getRunId(), details));
  }

  @Override
  public Task getTask() {
    return task;
  }

  @Override
  public boolean isOwned() {
    return executesSteps;
  }

  @Override
  public void onDecision(Decision decision) {
    this.decision = decision;
  }
}
