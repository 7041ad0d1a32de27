package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.internal.replay.HandlerExecution;
import dev.mailrun.sdk.internal.replay.HistorySlice;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What all tasks of a worker share: the workflows, the handler threads, the cache and the memory
 * budget. It also carries decisions from handler threads to the loop, with one wake-up per turn.
 */
final class TaskHost {
  private static final int MAX_READ_AHEAD_PAGES = 8;

  private final EventLoop loop;
  private final TurnScheduler turns;
  private final HandlerEnvironment environment;
  private final long maxTaskBytes;
  private final Map<String, WorkflowDefinition<?>> definitions = new LinkedHashMap<>();
  private final HandlerScheduler scheduler;
  private final HandlerCache cache;
  private final Queue<ActiveTask> decidedTasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean wakeUpPending = new AtomicBoolean();
  private long taskBytes;
  private int readAheadCount;

  TaskHost(
      EventLoop loop,
      TurnScheduler turns,
      HandlerEnvironment environment,
      WorkerSettings settings,
      List<WorkflowDefinition<?>> workflows) {
    this.loop = loop;
    this.turns = turns;
    this.environment = environment;
    this.maxTaskBytes = settings.maxTaskBytes();
    this.scheduler = new HandlerScheduler(loop, settings.maxConcurrentTasks());
    this.cache = new HandlerCache(settings.maxCachedHandlers());
    workflows.forEach(workflow -> definitions.put(workflow.name(), workflow));
    turns.addStage(TurnScheduler.Phase.PROPOSE, this::drainDecisions);
  }

  HandlerScheduler getScheduler() {
    return scheduler;
  }

  HandlerCache getCache() {
    return cache;
  }

  List<String> getWorkflowNames() {
    return List.copyOf(definitions.keySet());
  }

  boolean canGrantCredits() {
    return taskBytes < maxTaskBytes && !scheduler.isSaturated();
  }

  /** Reserves memory for {@code task}, or returns false if the worker cannot take it. */
  boolean admit(Task task) {
    if (taskBytes >= maxTaskBytes || !definitions.containsKey(task.getWorkflow())) {
      return false;
    }
    taskBytes += task.getSerializedSize();
    return true;
  }

  void releaseMemory(Task task) {
    taskBytes -= task.getSerializedSize();
  }

  /** Reserves memory for a page of history that no handler waits for yet, or returns false. */
  boolean reserveReadAhead() {
    if (readAheadCount == MAX_READ_AHEAD_PAGES) {
      return false;
    }
    readAheadCount++;
    return true;
  }

  void releaseReadAhead() {
    readAheadCount--;
  }

  HandlerExecution startExecution(Task task, HistorySlice history, ActiveTask owner) {
    WorkflowDefinition<?> definition = Objects.requireNonNull(definitions.get(task.getWorkflow()));
    var execution = new HandlerExecution(definition, environment, task, history, owner);
    environment.executor().execute(execution);
    return execution;
  }

  /** Called on a handler thread. */
  void postDecision(ActiveTask task) {
    decidedTasks.add(task);
    if (!wakeUpPending.get() && wakeUpPending.compareAndSet(false, true)) {
      loop.execute(turns::requestTurn);
    }
  }

  private void drainDecisions() {
    wakeUpPending.set(false);
    for (ActiveTask task = decidedTasks.poll(); task != null; task = decidedTasks.poll()) {
      task.executeDecision();
      scheduler.onHandlerStopped(task);
    }
  }
}
