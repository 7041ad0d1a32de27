package dev.mailrun.simulator.cluster;

import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.internal.worker.WorkerCore;
import dev.mailrun.sdk.internal.worker.WorkerSettings;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A machine that runs the production worker and replay code. */
public final class SimulatedWorker {
  private final Machine machine;
  private final WorkerSettings settings;
  private final List<WorkflowDefinition<?>> workflows;
  private final LongSupplier stepExecutionCount;
  private @Nullable SimulatedProcess process;
  private @Nullable StepDelayingLoop workerLoop;

  SimulatedWorker(
      Machine machine,
      List<String> seeds,
      List<WorkflowDefinition<?>> workflows,
      LongSupplier stepExecutionCount) {
    this.stepExecutionCount = stepExecutionCount;
    this.machine = machine;
    this.settings = WorkerSettings.of(seeds, machine.toString(), "build-1");
    this.workflows = workflows;
  }

  public Machine getMachine() {
    return machine;
  }

  /** Returns null while the worker is down. */
  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /** Does nothing if the worker is running. */
  public void start() {
    if (process != null) {
      return;
    }
    SimulatedProcess loop =
        machine.startProcess(
            failure -> {
              throw new Violation("crash", machine + " stopped", failure);
            });
    process = loop;
    workerLoop = new StepDelayingLoop(loop, stepExecutionCount);
    var environment =
        new HandlerEnvironment(
            workerLoop::runHandler,
            false,
            () -> 0,
            machine.getClock()::getWallMillis,
            loop.createRandom());
    var worker = new WorkerCore(workerLoop, loop, environment, settings, workflows);
    loop.execute(() -> worker.start(() -> {}));
  }

  /** Makes the steps of the current process last until the returned action runs. */
  public Runnable blockSteps() {
    StepDelayingLoop loop = Objects.requireNonNull(workerLoop, "the worker was never started");
    loop.blockSteps();
    return loop::unblockSteps;
  }

  public void kill() {
    if (process != null) {
      process.kill();
      process = null;
    }
  }

  public void losePower() {
    if (process != null) {
      process.losePower();
      process = null;
    }
  }

  @Override
  public String toString() {
    return machine.toString();
  }
}
