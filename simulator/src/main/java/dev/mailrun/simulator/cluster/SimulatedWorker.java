package dev.mailrun.simulator.cluster;

import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.internal.worker.WorkerCore;
import dev.mailrun.sdk.internal.worker.WorkerSettings;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A machine that runs the production worker and replay code. */
public final class SimulatedWorker {
  private final Machine machine;
  private final WorkerSettings settings;
  private final List<WorkflowDefinition<?>> workflows;
  private @Nullable SimulatedProcess process;

  SimulatedWorker(Machine machine, List<String> seeds, List<WorkflowDefinition<?>> workflows) {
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
    var environment =
        HandlerEnvironment.createInline(machine.getClock()::getWallMillis, loop.createRandom());
    var worker = new WorkerCore(loop, loop, environment, settings, workflows);
    loop.execute(() -> worker.start(() -> {}));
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
