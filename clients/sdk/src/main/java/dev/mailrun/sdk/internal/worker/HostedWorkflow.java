package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.Command;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** A registered workflow, the executor of its handlers, and the size of its recent results. */
final class HostedWorkflow {
  private static final int MAX_STEP_NAMES = 256;

  final WorkflowDefinition<?> definition;
  final HandlerEnvironment environment;
  final HandlerStarts handlerExecutor;
  private final Executor stepExecutor;
  private final BooleanSupplier isOverloaded;
  private final ResultSize decisionSize = new ResultSize();
  private final Map<String, StepPacer> pacersByStepName = new ConcurrentHashMap<>();

  HostedWorkflow(
      WorkflowDefinition<?> definition, HandlerEnvironment environment, Executor handlerExecutor) {
    this.definition = definition;
    this.stepExecutor = environment.executor();
    this.isOverloaded =
        () ->
            HandlerThreadPool.isOverloaded(handlerExecutor)
                || HandlerThreadPool.isOverloaded(stepExecutor);
    this.environment = environment.withExecutor(this::executeAttempt);
    this.handlerExecutor = new HandlerStarts(handlerExecutor);
  }

  private void executeAttempt(Runnable attempt) {
    stepExecutor.execute(StepPacer.meterAttempt(attempt));
  }

  /** Returns the expected size of a decision, or 0 while that is small. */
  long getLargeResultBytes() {
    return decisionSize.getLargeBytes();
  }

  /** Names beyond the limit share one pacer. Any thread may call it. */
  StepPacer getPacer(Step<?> step, ResultBudget resultBudget, int handlerCount) {
    StepPacer pacer = pacersByStepName.get(step.name());
    return pacer != null
        ? pacer
        : pacersByStepName.computeIfAbsent(
            pacersByStepName.size() < MAX_STEP_NAMES ? step.name() : "",
            name ->
                new StepPacer(
                    step,
                    resultBudget,
                    handlerCount,
                    () -> HandlerThreadPool.isStalled(stepExecutor),
                    isOverloaded));
  }

  /** Counts the commands of one decision. Any thread may call it. */
  void recordResults(List<Command> commands) {
    long sizeBytes = 0;
    for (Command command : commands) {
      sizeBytes += command.getSerializedSize();
    }
    if (!commands.isEmpty()) {
      decisionSize.recordBytes(sizeBytes);
    }
  }
}
