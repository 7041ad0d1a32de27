package dev.mailrun.server.dispatch;

import dev.mailrun.engine.ItemPrefetch;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.server.partition.DueQueue;
import dev.mailrun.server.partition.Leadership;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the runnable runs of one leadership to workers, each run to at most one. Whenever an
 * assignment ends, the run's own state decides whether it is queued again, so no wake-up is lost.
 */
final class PartitionDispatcher implements Leadership.Service {
  /** A run that was on this many dying workers in a row is executed alone. */
  private static final int ISOLATION_THRESHOLD = 2;

  private static final int MAX_REMEMBERED_RUNS = 4_096;

  /** A worker that keeps a run's suspended handler, which has replayed up to position. */
  private record CachedHandler(WorkerSession worker, int generation, int position) {}

  private final Dispatcher owner;
  private final Leadership leadership;
  private final Map<String, WorkflowQueue> queuesByWorkflow = new LinkedHashMap<>();
  private final Map<String, Assignment> assignmentsByRunId = new LinkedHashMap<>();
  private final SequencedMap<String, CachedHandler> cachedHandlers = new LinkedHashMap<>();
  private final SequencedMap<String, Integer> lossCounts = new LinkedHashMap<>();

  PartitionDispatcher(Dispatcher owner, Leadership leadership) {
    this.owner = owner;
    this.leadership = leadership;
  }

  /** Starts to queue the runs of a workflow. Until then they are only in the due indexes. */
  void addWorkflow(WorkerPool pool) {
    queuesByWorkflow.put(pool.workflow, new WorkflowQueue(this, leadership, pool));
  }

  void announceUnstoredRuns() {
    leadership.getEngine().announceUnstoredRuns();
  }

  void retryParkedRuns(String workflow, String buildId) {
    WorkflowQueue queue = queuesByWorkflow.get(workflow);
    if (queue != null) {
      queue.retryParkedRuns(buildId);
    }
  }

  @Override
  public void onDue(Table index, RunHandle run, long dueTime) {
    if ((index == Table.RUNNABLE || index == Table.PARKED) && !isAssigned(run.getRunId())) {
      enqueue(index, run, dueTime, !leadership.isRecordingTimeout());
    }
  }

  private void enqueue(Table index, RunHandle run, long dueTime, boolean isLive) {
    if (dueTime != Long.MAX_VALUE) {
      WorkflowQueue queue = queuesByWorkflow.get(run.getWorkflow());
      if (queue != null) {
        queue.add(index, run, dueTime, isLive);
      }
    }
  }

  @Override
  public void poll() {
    for (WorkflowQueue queue : queuesByWorkflow.values()) {
      queue.poll();
    }
  }

  @Override
  public boolean hasHandlerBacklog() {
    for (WorkflowQueue queue : queuesByWorkflow.values()) {
      if (queue.hasHandlerBacklog()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean hasTaskBacklog(String workflow) {
    WorkflowQueue queue = queuesByWorkflow.get(workflow);
    return queue != null && queue.hasTaskBacklog();
  }

  int countDelayedRuns() {
    int count = 0;
    for (WorkflowQueue queue : queuesByWorkflow.values()) {
      count += queue.countDelayedRuns();
    }
    return count;
  }

  boolean isAssigned(String runId) {
    return assignmentsByRunId.containsKey(runId);
  }

  /** Like {@link Leadership#loadRun}, and also loads the history and payloads of the run's task. */
  void loadTask(String runId, Consumer<RunHandle> callback) {
    leadership.loadRun(
        runId, run -> leadership.loadItems(createTaskPrefetch(run), () -> callback.accept(run)));
  }

  private @Nullable ItemPrefetch createTaskPrefetch(RunHandle run) {
    if (!leadership.isActive()) {
      return null;
    }
    CachedHandler cached = cachedHandlers.get(run.getRunId());
    return cached == null
        ? leadership.getEngine().createTaskPrefetch(run, 0, 0)
        : leadership.getEngine().createTaskPrefetch(run, cached.generation(), cached.position());
  }

  /** Sends the run's task to {@code candidate}, or to the worker that has its handler cached. */
  boolean assign(RunHandle run, WorkerPool pool, WorkerSession candidate) {
    CachedHandler cached = cachedHandlers.remove(run.getRunId());
    if (cached == null || !cached.worker().canTakeTask(false)) {
      cached = new CachedHandler(candidate, 0, 0);
    }
    Task.Builder builder =
        leadership.getEngine().buildTask(run, cached.generation(), cached.position());
    if (builder == null) {
      return false;
    }
    Task task =
        builder
            .setToken(
                TaskToken.newBuilder()
                    .setPartitionId(leadership.getReplica().getGroupId())
                    .setTerm(leadership.getTerm())
                    .setCounter(owner.allocateTaskCounter())
                    .build())
            .setIsolated(lossCounts.getOrDefault(run.getRunId(), 0) >= ISOLATION_THRESHOLD)
            .build();
    WorkerSession worker = cached.worker();
    var assignment = new Assignment(this, pool, worker, run, task);
    pool.addAssignment(assignment);
    assignmentsByRunId.put(run.getRunId(), assignment);
    worker.assignmentsByCounter.put(task.getToken().getCounter(), assignment);
    worker.addCredits(-1);
    worker.link.sendTask(task);
    leadership.getContext().metrics().countDispatchedTask();
    return true;
  }

  /** Proposes a commit or a failure of the assignment's task. */
  void submit(
      Assignment assignment,
      Command command,
      boolean handlerCached,
      Consumer<CommandResult> callback) {
    assignment.answered = true;
    assignment.commandsInFlight++;
    assignment.pool.addCommittingTasks(1);
    leadership.submit(
        command,
        result -> {
          assignment.commandsInFlight--;
          assignment.pool.addCommittingTasks(-1);
          if (result.getCode() == ResultCode.RESULT_CODE_OK && command.hasCommit()) {
            onCommitted(assignment, command.getCommit(), handlerCached);
          }
          if (!result.getTaskContinues() || assignment.revoked) {
            revoke(assignment);
          }
          callback.accept(result);
        });
  }

  private void onCommitted(Assignment assignment, CommitTask commit, boolean handlerCached) {
    String runId = assignment.run.getRunId();
    assignment.position = commit.getPosition() + commit.getEntriesCount();
    lossCounts.remove(runId);
    if (handlerCached) {
      int waitPosition = Math.max(0, assignment.position - 1);
      putBounded(
          cachedHandlers,
          runId,
          new CachedHandler(assignment.worker, commit.getGeneration(), waitPosition));
    }
  }

  /** Ends an assignment whose worker died. Only a run that was executing alone is blamed. */
  void onWorkerLost(Assignment assignment) {
    String runId = assignment.run.getRunId();
    leadership.getContext().metrics().countLostTask();
    putBounded(lossCounts, runId, lossCounts.getOrDefault(runId, 0) + 1);
    if (assignment.executingAlone) {
      submit(assignment, assignment.createCrashReport(), false, _ -> {});
    }
    revoke(assignment);
  }

  /** Takes the task from its worker, and frees the run once its commands have been applied. */
  void revoke(Assignment assignment) {
    assignment.revoked = true;
    assignment.worker.assignmentsByCounter.remove(assignment.token.getCounter());
    RunHandle run = assignment.run;
    if (assignment.commandsInFlight == 0 && assignmentsByRunId.remove(run.getRunId(), assignment)) {
      assignment.pool.removeAssignment();
      if (leadership.isActive()) {
        enqueue(Table.RUNNABLE, run, run.getDueTime(Table.RUNNABLE), true);
        enqueue(Table.PARKED, run, run.getDueTime(Table.PARKED), false);
      }
      run.unpin();
    }
  }

  private static <V> void putBounded(SequencedMap<String, V> map, String runId, V value) {
    map.putLast(runId, value);
    if (map.size() > MAX_REMEMBERED_RUNS) {
      map.pollFirstEntry();
    }
  }

  int getAssignmentCount() {
    return assignmentsByRunId.size();
  }

  @Override
  public void forEachQueue(Consumer<DueQueue> action) {
    queuesByWorkflow.values().forEach(queue -> queue.forEachQueue(action));
  }

  @Override
  public void onEnd() {
    owner.removePartition(this);
    assignmentsByRunId.values().stream().toList().forEach(this::revoke);
  }
}
