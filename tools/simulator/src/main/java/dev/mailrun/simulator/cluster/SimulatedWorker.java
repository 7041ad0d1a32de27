package dev.mailrun.simulator.cluster;

import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.internal.worker.WorkerCore;
import dev.mailrun.sdk.internal.worker.WorkerSettings;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A machine that runs the production worker and replay code. */
public final class SimulatedWorker {
  private final Machine machine;
  private final List<Runnable> blockedHandlers = new ArrayList<>();
  private final List<String> seeds;
  private String buildId = "build-1";
  private int maxConcurrentTasks = WorkerSettings.DEFAULT_MAX_CONCURRENT_TASKS;
  private List<WorkflowDefinition<?>> workflows;
  private Map<String, DeclaredChanges> declaredChanges = Map.of();
  private @Nullable SimulatedProcess process;
  private @Nullable BiConsumer<String, Runnable> handlerInterceptor;
  private int blockCount;
  String accessToken = "";

  SimulatedWorker(Machine machine, List<String> seeds, List<WorkflowDefinition<?>> workflows) {
    this.machine = machine;
    this.seeds = seeds;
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
    SplittableRandom random = loop.createRandom();
    var environment =
        new HandlerEnvironment(
            handler -> runHandler(loop, handler, random),
            false,
            () -> 0,
            machine.getClock()::getWallMillis,
            random.split());
    var defaults = WorkerSettings.of(seeds, machine.toString(), buildId);
    var settings =
        new WorkerSettings(
            seeds,
            accessToken,
            defaults.workerId(),
            buildId,
            maxConcurrentTasks,
            defaults.maxTaskBytes(),
            defaults.maxCachedHandlers(),
            declaredChanges);
    Iterator<WorkflowDefinition<?>> definitions = workflows.iterator();
    Supplier<Executor> executors =
        () -> createExecutor(definitions.next().name(), loop, environment.executor());
    var worker =
        new WorkerCore(
            loop, loop, environment, executors, environment::executor, settings, workflows);
    loop.execute(() -> worker.start(() -> {}));
  }

  /**
   * Makes half of the handlers that start from now on last until the returned action runs. A
   * simulated handler cannot block, so it holds its task for that time and executes at the end.
   */
  public Runnable blockHandlers() {
    blockCount++;
    return () -> {
      blockCount--;
      blockedHandlers.forEach(Runnable::run);
      blockedHandlers.clear();
    };
  }

  /**
   * Passes each starting handler to {@code interceptor}: its workflow, and the action that ends it.
   */
  public void interceptHandlers(BiConsumer<String, Runnable> interceptor) {
    handlerInterceptor = interceptor;
  }

  private Executor createExecutor(String workflow, SimulatedProcess loop, Executor executor) {
    return handler -> {
      if (handlerInterceptor == null) {
        executor.execute(handler);
      } else {
        handlerInterceptor.accept(workflow, () -> loop.execute(handler));
      }
    };
  }

  private void runHandler(SimulatedProcess loop, Runnable handler, SplittableRandom random) {
    if (blockCount > 0 && random.nextBoolean()) {
      blockedHandlers.add(() -> loop.execute(handler));
    } else {
      handler.run();
    }
  }

  /** Takes effect at the next start. */
  public void setMaxConcurrentTasks(int maxConcurrentTasks) {
    this.maxConcurrentTasks = maxConcurrentTasks;
  }

  /** Takes effect at the next start. */
  public void declareChanges(String workflow, DeclaredChanges changes) {
    declaredChanges = Map.of(workflow, changes);
  }

  /** Kills the worker, and starts it with other code. */
  public void deploy(String buildId, List<WorkflowDefinition<?>> newWorkflows) {
    kill();
    this.buildId = buildId;
    workflows = newWorkflows;
    start();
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
