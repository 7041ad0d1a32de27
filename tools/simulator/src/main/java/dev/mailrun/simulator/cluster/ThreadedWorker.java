package dev.mailrun.simulator.cluster;

import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.internal.worker.WorkerCore;
import dev.mailrun.sdk.internal.worker.WorkerSettings;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.CooperativeThreads;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/** One life of a worker whose handlers block, so that steps take time and handlers are cached. */
public final class ThreadedWorker {
  private final Machine machine;
  private final SimulatedProcess process;
  private final CooperativeThreads threads;
  private final WorkerCore core;

  /** Starts a worker that hosts the result of {@code createWorkflow}. */
  public ThreadedWorker(
      Machine machine,
      ClusterShape shape,
      String buildId,
      Function<ThreadedWorker, WorkflowDefinition<?>> createWorkflow) {
    this.machine = machine;
    process =
        machine.startProcess(
            failure -> {
              throw new Violation("crash", machine + " stopped", failure);
            });
    threads = new CooperativeThreads(process);
    SplittableRandom random = process.createRandom();
    var environment =
        new HandlerEnvironment(
            threads,
            true,
            process::getNanoTime,
            machine.getClock()::getWallMillis,
            random,
            threads::await);
    var settings =
        new WorkerSettings(
            NodeConfigs.listClientSeeds(shape),
            "",
            machine.toString(),
            buildId,
            random.nextBoolean() ? 8 : WorkerSettings.DEFAULT_MAX_CONCURRENT_TASKS,
            random.nextBoolean() ? 64 << 10 : 64 << 20,
            random.nextBoolean() ? 2 : WorkerSettings.DEFAULT_MAX_CACHED_HANDLERS);
    core =
        new WorkerCore(
            process, process, environment, settings, List.of(createWorkflow.apply(this)));
    process.execute(() -> core.start(() -> {}));
  }

  public Machine getMachine() {
    return machine;
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Blocks the calling handler. */
  public void sleep(Duration duration) {
    threads.sleep(duration);
  }

  /** Freezes the worker until the returned action runs. */
  public Runnable pause() {

    process.pause(false);
    return process::resume;
  }

  public void resetConnections() {
    process.resetConnections();
  }

  public void kill() {
    threads.killProcess();
  }

  /** Stops the worker gracefully, which is not a fault. */
  public void shutDown(Duration timeout) {
    process.execute(() -> core.stop(timeout.toNanos(), threads::killProcess));
  }
}
