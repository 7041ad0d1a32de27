package dev.mailrun.sdk.internal.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.sdk.internal.replay.Decision;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when queued tasks start, within the worker's limits on handlers and memory. Credits bound
 * its queues, and {@link #computeWorkflowLimits} shares those among workflows.
 */
final class HandlerScheduler {
  /**
   * A task that waits for its node takes no credit, so that commit latency does not limit
   * throughput. All tasks together are bounded by this multiple of the handler limit.
   */
  private static final int MAX_TASKS_PER_HANDLER = 4;

  private static final long MAX_HANDLERS_PER_FREE_HANDLER = 3;
  static final long MAX_RESERVED_BYTES_PER_FREE_BYTE = 3;

  /** The most credits that a node counts. */
  private static final int MAX_FREE_TASK_COUNT = 1 << 16;

  /** After this time in a queue, a task is better off on another worker. */
  static final long QUEUE_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final int maxRunningCount;
  private final int maxRunningCountPerWorkflow;
  private final boolean hasSeveralWorkflows;
  private final long maxBytes;
  private final Map<HostedWorkflow, Integer> runningCountByWorkflow = new HashMap<>();
  private final Map<HostedWorkflow, Integer> taskCountByWorkflow = new LinkedHashMap<>();
  private final Map<HostedWorkflow, Long> reservedBytesByWorkflow = new HashMap<>();

  /** As of the last tick. Their limits also hold once they have given all their tasks back. */
  private final Set<HostedWorkflow> cpuLimitedWorkflows = new LinkedHashSet<>();

  /** Maps each task to the time at which it was queued. */
  private final SequencedMap<ActiveTask, Long> ready = new LinkedHashMap<>();

  /** Like {@link #ready}, for tasks whose reservation does not fit yet. */
  private final Map<HostedWorkflow, SequencedMap<ActiveTask, Long>> awaitingMemory =
      new LinkedHashMap<>();

  /** Like {@link #ready}, for tasks of a workflow at its limit. They take no credit. */
  private final Map<HostedWorkflow, SequencedMap<ActiveTask, Long>> overLimit =
      new LinkedHashMap<>();

  /** Like {@link #overLimit}, for tasks whose next step waits for its pacer. */
  private final Map<StepPacer, SequencedMap<ActiveTask, Long>> awaitingPacer =
      new LinkedHashMap<>();

  /**
   * The tasks that keep their handler after an announcement, since no other may start the step, or
   * while they read a page, since a release would restart the replay. Each maps to the time at
   * which its handler stopped.
   */
  private final Map<ActiveTask, Long> handlerHolders = new HashMap<>();

  /** Like {@link #ready}, for tasks with an announced step and no handler. They start first. */
  private final SequencedMap<ActiveTask, Long> announcedTasks = new LinkedHashMap<>();

  private final SequencedSet<ActiveTask> readyHandlerHolders = new LinkedHashSet<>();
  private final SuspectQueue suspects = new SuspectQueue();
  private int taskCount;
  private int runningCount;
  private long taskBytes;
  private long reservedBytes;

  /** Tasks, and the reservations for their results, may each take {@code maxBytes}. */
  HandlerScheduler(int maxRunningCount, long maxBytes, int workflowCount) {
    this.maxRunningCountPerWorkflow =
        workflowCount == 1
            ? maxRunningCount
            : Math.max(1, maxRunningCount - Math.ceilDiv(maxRunningCount, 4));
    this.maxRunningCount = maxRunningCount;
    this.hasSeveralWorkflows = workflowCount > 1;
    this.maxBytes = maxBytes;
  }

  private int countFreeHandlers() {
    int queuedCount = ready.size();
    for (SequencedMap<ActiveTask, Long> tasks : awaitingMemory.values()) {
      queuedCount += tasks.size();
    }
    return maxRunningCount - runningCount - queuedCount;
  }

  private int countFreeTasks() {
    long freeCount =
        Math.min(countFreeHandlers(), (long) maxRunningCount * MAX_TASKS_PER_HANDLER - taskCount);
    return Math.clamp(freeCount, 0, MAX_FREE_TASK_COUNT);
  }

  /** Returns the credits for all nodes together: what a workflow without tasks may use. */
  int countCredits() {
    return countAcceptableTasks(0, 0, countFreeTasks());
  }

  int countAcceptableTasks(HostedWorkflow workflow) {
    return countAcceptableTasks(workflow, countFreeTasks());
  }

  /** Returns how many more tasks each workflow may get, if that is below {@code creditCount}. */
  Map<String, Integer> computeWorkflowLimits(int creditCount) {
    Map<String, Integer> limits = new LinkedHashMap<>();
    int freeCount = countFreeTasks();
    for (HostedWorkflow workflow : listLimitableWorkflows()) {
      int count = countAcceptableTasks(workflow, freeCount);
      if (count < creditCount) {
        limits.put(workflow.definition.name(), count);
      }
    }
    return limits;
  }

  private Set<HostedWorkflow> listLimitableWorkflows() {
    if (cpuLimitedWorkflows.isEmpty()) {
      return taskCountByWorkflow.keySet();
    }
    Set<HostedWorkflow> workflows = new LinkedHashSet<>(taskCountByWorkflow.keySet());
    workflows.addAll(cpuLimitedWorkflows);
    return workflows;
  }

  private int countAcceptableTasks(HostedWorkflow workflow, int freeCount) {
    Map<ActiveTask, Long> queued = awaitingMemory.get(workflow);
    return countAcceptableTasks(
        runningCountByWorkflow.getOrDefault(workflow, 0) + (queued == null ? 0 : queued.size()),
        taskCountByWorkflow.getOrDefault(workflow, 0),
        Math.min(freeCount, workflow.handlerExecutor.countAcceptableTasks()));
  }

  /** Returns whether the processors, and not the handlers, limit the tasks of {@code workflow}. */
  boolean isLimitedByCpu(HostedWorkflow workflow) {
    return workflow.handlerExecutor.countAcceptableTasks() < maxRunningCount;
  }

  /** Frees the handlers that have waited too long for a thread, and returns their tasks. */
  List<ActiveTask> withdrawOverdueHandlers(long nowNanos) {
    List<ActiveTask> tasks = new ArrayList<>();
    cpuLimitedWorkflows.addAll(taskCountByWorkflow.keySet());
    for (HostedWorkflow workflow : cpuLimitedWorkflows) {
      tasks.addAll(workflow.handlerExecutor.withdrawOverdueTasks(nowNanos));
    }
    cpuLimitedWorkflows.removeIf(workflow -> !isLimitedByCpu(workflow));
    tasks.forEach(task -> addRunningCount(task.workflow, -1));
    return tasks;
  }

  /** Applies a workflow's share both to handlers and to all tasks, which include paced ones. */
  private int countAcceptableTasks(int handlerCount, int heldTaskCount, int freeCount) {
    if (!hasSeveralWorkflows) {
      return freeCount;
    }
    long unusedTaskCount = (long) maxRunningCount * MAX_TASKS_PER_HANDLER - taskCount;
    long count =
        Math.min(
            computeRemainingShare(handlerCount, countFreeHandlers()),
            computeRemainingShare(heldTaskCount, unusedTaskCount));
    return Math.clamp(Math.min(count, maxRunningCountPerWorkflow - handlerCount), 0, freeCount);
  }

  private static long computeRemainingShare(int usedCount, long freeCount) {
    return Math.ceilDiv(
        MAX_HANDLERS_PER_FREE_HANDLER * freeCount - usedCount, MAX_HANDLERS_PER_FREE_HANDLER + 1);
  }

  int getMaxRunningCount() {
    return maxRunningCount;
  }

  long countFreeBytes() {
    return maxBytes - taskBytes;
  }

  /** Returns whether the end of a task may let another one start or arrive. */
  boolean isConstrained() {
    return taskCount > maxRunningCount
        || isMemoryScarce()
        || !awaitingMemory.isEmpty()
        || !handlerHolders.isEmpty()
        || suspects.peek() != null;
  }

  void onTaskAdded(ActiveTask task) {
    taskCount++;
    taskCountByWorkflow.merge(task.workflow, 1, Integer::sum);
    taskBytes += HistoryBlocks.computeExpandedSize(task.getTask());
  }

  void onTaskEnded(ActiveTask task) {
    dequeue(task);
    freeKeptHandler(task);
    task.finishSteps(List.of());
    taskCount--;
    taskCountByWorkflow.computeIfPresent(
        task.workflow, (unused, count) -> count == 1 ? null : count - 1);
    taskBytes -= HistoryBlocks.computeExpandedSize(task.getTask());
    addReservedBytes(task.workflow, -task.getReservedBytes());
  }

  void enqueue(ActiveTask task, long nowNanos) {
    if (suspects.isUnstartedSuspect(task)) {
      suspects.add(task, nowNanos);
      return;
    }
    if (task.handler.hasCommittedEntries()) {
      suspects.remove(task);
    }
    StepPacer pacer = task.getRefusingPacer();
    if (handlerHolders.containsKey(task)) {
      readyHandlerHolders.add(task);
    } else if (task.handler.hasAnnouncedStep()) {
      announcedTasks.put(task, nowNanos);
    } else if (pacer == null) {
      ready.put(task, nowNanos);
    } else {
      awaitingPacer.computeIfAbsent(pacer, unused -> new LinkedHashMap<>()).put(task, nowNanos);
    }
  }

  void dequeue(ActiveTask task) {
    SequencedMap<ActiveTask, Long> paced = awaitingPacer.get(task.getRefusingPacer());
    if (paced != null) {
      paced.remove(task);
    }
    removeTask(overLimit, task);
    removeTask(awaitingMemory, task);
    ready.remove(task);
    announcedTasks.remove(task);
    readyHandlerHolders.remove(task);
    suspects.remove(task);
    if (!task.handler.hasAnnouncedStep()) {
      freeKeptHandler(task);
    }
  }

  private static void removeTask(
      Map<HostedWorkflow, SequencedMap<ActiveTask, Long>> queues, ActiveTask task) {
    SequencedMap<ActiveTask, Long> tasks = queues.get(task.workflow);
    if (tasks != null) {
      tasks.remove(task);
    }
  }

  /** Returns the next task that may start. The caller must start or dequeue it. */
  @Nullable ActiveTask findStartableTask(long nowNanos) {
    if (!readyHandlerHolders.isEmpty()) {
      return readyHandlerHolders.getFirst();
    }
    if (runningCount >= maxRunningCount) {
      return null;
    }
    for (ActiveTask task : announcedTasks.keySet()) {
      if (!isAtLimit(task.workflow)) {
        return task;
      }
    }
    if (!awaitingPacer.isEmpty()) {
      admitPacedTasks(nowNanos);
    }
    ActiveTask suspect = suspects.peek();
    if (suspect != null
        && !isAtLimit(suspect.workflow)
        && nowNanos - suspects.getNextStartNanos() >= 0
        && reserveMemory(suspect)) {
      return suspect;
    }
    if (!overLimit.isEmpty()) {
      admitLimitedTask();
    }
    while (!ready.isEmpty() && !canStartAtOnce(ready.firstEntry().getKey())) {
      deferFirstTask(ready);
    }
    awaitingMemory.values().removeIf(Map::isEmpty);
    for (SequencedMap<ActiveTask, Long> tasks : awaitingMemory.values()) {
      while (!tasks.isEmpty() && isAtLimit(tasks.firstEntry().getKey().workflow)) {
        deferFirstTask(tasks);
      }
      if (!tasks.isEmpty() && reserveMemory(tasks.firstEntry().getKey())) {
        return tasks.firstEntry().getKey();
      }
    }
    return ready.isEmpty() ? null : ready.firstEntry().getKey();
  }

  private boolean canStartAtOnce(ActiveTask task) {
    return !isAtLimit(task.workflow) && !task.needsReservation();
  }

  private void deferFirstTask(SequencedMap<ActiveTask, Long> queue) {
    Map.Entry<ActiveTask, Long> entry = queue.pollFirstEntry();
    HostedWorkflow workflow = entry.getKey().workflow;
    (isAtLimit(workflow) ? overLimit : awaitingMemory)
        .computeIfAbsent(workflow, unused -> new LinkedHashMap<>())
        .put(entry.getKey(), entry.getValue());
  }

  /** Makes the first task of one workflow ready that is no longer at its limit. */
  private void admitLimitedTask() {
    overLimit.values().removeIf(Map::isEmpty);
    for (HostedWorkflow workflow : overLimit.keySet()) {
      if (!isAtLimit(workflow)) {
        Map.Entry<ActiveTask, Long> entry =
            requireNonNull(overLimit.get(workflow)).pollFirstEntry();
        ready.putFirst(entry.getKey(), entry.getValue());
        return;
      }
    }
  }

  private void admitPacedTasks(long nowNanos) {
    awaitingPacer.forEach(
        (pacer, tasks) -> {
          while (!tasks.isEmpty() && pacer.tryStartAt(nowNanos)) {
            ActiveTask task = tasks.pollFirstEntry().getKey();
            task.onStepAdmitted(pacer);
            ready.put(task, nowNanos);
          }
        });
    awaitingPacer.values().removeIf(Map::isEmpty);
  }

  /** Returns how long the next suspect has to wait, which is not positive if none does. */
  long getSuspectDelayNanos(long nowNanos) {
    return suspects.peek() == null ? 0 : suspects.getNextStartNanos() - nowNanos;
  }

  void onHandlerStarting(ActiveTask task, long nowNanos) {
    if (handlerHolders.remove(task) != null) {
      readyHandlerHolders.remove(task);
      return;
    }
    addRunningCount(task.workflow, 1);
    if (suspects.isUnstartedSuspect(task)) {
      suspects.markStarted(task, nowNanos);
    } else if (ready.remove(task) == null && announcedTasks.remove(task) == null) {
      removeTask(awaitingMemory, task);
    }
  }

  void onHandlerStopped(ActiveTask task, Decision decision, long nowNanos) {
    if (decision.commands().isEmpty()
        ? task.handler.hasAnnouncedStep() || !task.wasStepRefused()
        : decision.announcesStep()) {
      handlerHolders.put(task, nowNanos);
    } else {
      addRunningCount(task.workflow, -1);
    }
  }

  /** Frees the handler that {@code task} has kept idle for too long, and returns whether it did. */
  boolean freeOverdueHandler(ActiveTask task, long nowNanos) {
    Long stopNanos = handlerHolders.get(task);
    if (stopNanos == null
        || nowNanos - stopNanos <= QUEUE_TIMEOUT_NANOS
        || readyHandlerHolders.contains(task)) {
      return false;
    }
    freeKeptHandler(task);
    return true;
  }

  private void freeKeptHandler(ActiveTask task) {
    if (handlerHolders.remove(task) != null) {
      addRunningCount(task.workflow, -1);
    }
  }

  private void addRunningCount(HostedWorkflow workflow, int count) {
    runningCount += count;
    runningCountByWorkflow.merge(workflow, count, Integer::sum);
  }

  /**
   * Returns the tasks that have waited too long for a handler or a pacer, or for memory if they
   * have committed nothing. After its time slice, any wait of a task is too long: tasks that return
   * from commits would otherwise take every free handler, and the worker would grant no credit.
   */
  List<ActiveTask> listOverdueTasks(long nowNanos) {
    return Stream.of(
            List.of(ready), awaitingMemory.values(), overLimit.values(), awaitingPacer.values())
        .flatMap(Collection::stream)
        .flatMap(tasks -> tasks.entrySet().stream())
        .filter(
            entry ->
                nowNanos - entry.getValue() > QUEUE_TIMEOUT_NANOS
                    || entry.getKey().hasUsedTimeSlice(nowNanos))
        .map(Map.Entry::getKey)
        .filter(
            task ->
                !task.handler.hasCommittedEntries()
                    || task.getRefusingPacer() != null
                    || runningCount >= maxRunningCount
                    || isAtLimit(task.workflow)
                    || mustYieldMemory(task, nowNanos))
        .toList();
  }

  /**
   * Returns whether {@code task} has used its time slice, and takes at least an even share of
   * memory that is scarce. Credits in bytes would otherwise return only when a run waits or ends.
   */
  boolean mustYieldMemory(ActiveTask task, long nowNanos) {
    return isMemoryScarce()
        && task.hasUsedTimeSlice(nowNanos)
        && (long) HistoryBlocks.computeExpandedSize(task.getTask()) * taskCount >= taskBytes;
  }

  private boolean isMemoryScarce() {
    return 2 * taskBytes > maxBytes;
  }

  /** Returns the tasks whose announced step has waited too long for a handler. */
  List<ActiveTask> listOverdueAnnouncedTasks(long nowNanos) {
    return announcedTasks.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue() > QUEUE_TIMEOUT_NANOS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** One of several workflows leaves a share of the free handlers, however many others are busy. */
  private boolean isAtLimit(HostedWorkflow workflow) {
    int count = runningCountByWorkflow.getOrDefault(workflow, 0);
    return count >= maxRunningCountPerWorkflow
        || (hasSeveralWorkflows
            && computeRemainingShare(count, maxRunningCount - runningCount) <= 0);
  }

  /** Returns false if {@code task} needs a reservation that does not fit. */
  boolean reserveMemory(ActiveTask task) {
    long sizeBytes = task.needsReservation() ? task.getRequiredBytes() : 0;
    if (sizeBytes > 0) {
      if (!canReserve(task.workflow, sizeBytes)) {
        return false;
      }
      task.setReservedBytes(sizeBytes);
      addReservedBytes(task.workflow, sizeBytes);
    }
    return true;
  }

  /**
   * One of several workflows leaves a share of the free memory. A workflow's first reservation may
   * exceed the free memory, so that smaller ones cannot starve it.
   */
  private boolean canReserve(HostedWorkflow workflow, long sizeBytes) {
    long workflowBytes = reservedBytesByWorkflow.getOrDefault(workflow, 0L);
    if (workflowBytes == 0) {
      return reservedBytes < maxBytes;
    }
    long freeBytes = maxBytes - reservedBytes - sizeBytes;
    return freeBytes
        >= (hasSeveralWorkflows
            ? (workflowBytes + sizeBytes) / MAX_RESERVED_BYTES_PER_FREE_BYTE
            : 0);
  }

  private void addReservedBytes(HostedWorkflow workflow, long sizeBytes) {
    reservedBytes += sizeBytes;
    reservedBytesByWorkflow.merge(workflow, sizeBytes, Long::sum);
  }
}
