package dev.mailrun.server.dispatch;

import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.server.dispatch.WorkflowQueue.Priority;
import dev.mailrun.server.partition.DueQueue;
import dev.mailrun.server.partition.Leadership;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Puts the runnable runs of one leadership into the queues of their workflows, and polls those. */
final class PartitionDispatcher implements Leadership.Service {
  private final Leadership leadership;
  private final TaskRouter router;
  private final ReclaimWindow reclaimWindow;
  private final PauseDetector pauseDetector;
  private final BuildTracker builds;
  private final AssignmentTable assignments;
  private final Runnable onEnd;
  private final Map<String, WorkflowQueue> queuesByWorkflow = new HashMap<>();

  /** The queues that are not idle, so that a turn costs nothing for a workflow without work. */
  private final Set<WorkflowQueue> activeQueues = new LinkedHashSet<>();

  PartitionDispatcher(
      Leadership leadership,
      Function<String, WorkerPool> poolsByWorkflow,
      BiPredicate<String, String> isBuildAttached,
      Runnable onEnd) {
    this.leadership = leadership;
    this.router = new TaskRouter(leadership, new RunHints());
    this.reclaimWindow = new ReclaimWindow(leadership);
    this.pauseDetector = new PauseDetector(leadership);
    this.builds = new BuildTracker(leadership, isBuildAttached);
    this.assignments =
        new AssignmentTable(router, reclaimWindow, builds, poolsByWorkflow, this::requeue);
    this.onEnd = onEnd;
  }

  Leadership getLeadership() {
    return leadership;
  }

  ReclaimWindow getReclaimWindow() {
    return reclaimWindow;
  }

  AssignmentTable getAssignments() {
    return assignments;
  }

  /** Starts to queue the runs of a workflow. Until then they are only in the due indexes. */
  void addWorkflow(WorkerPool pool) {
    var queue = new WorkflowQueue(router, assignments, pool);
    queuesByWorkflow.put(pool.workflow, queue);
    activeQueues.add(queue);
  }

  void removeWorkflow(String workflow) {
    activeQueues.remove(queuesByWorkflow.remove(workflow));
  }

  void retryParkedRuns(String workflow, String buildId) {
    WorkflowQueue queue = activateQueue(workflow);
    if (queue != null) {
      queue.retryParkedRuns(buildId);
    }
  }

  @Override
  public void onDue(Table index, RunHandle run, long dueTime) {
    if ((index != Table.RUNNABLE && index != Table.PARKED)
        || assignments.isAssigned(run.getRunId())) {
      return;
    }
    Priority priority = leadership.isRecordingTimeout() ? Priority.BACKLOG : Priority.LIVE;
    if (reclaimWindow.isOpen()) {
      if (reclaimWindow.isInherited(run)) {
        priority = Priority.BACKLOG;
      } else if (priority == Priority.BACKLOG) {
        priority = Priority.NEW_TIMEOUT;
      }
    }
    enqueue(index, run, priority);
  }

  private void requeue(RunHandle run) {
    enqueue(Table.RUNNABLE, run, Priority.LIVE);
    enqueue(Table.PARKED, run, Priority.BACKLOG);
  }

  private void enqueue(Table index, RunHandle run, Priority priority) {
    long dueTime = run.getDueTime(index);
    WorkflowQueue queue = dueTime == Long.MAX_VALUE ? null : activateQueue(run.getWorkflow());
    if (queue != null) {
      queue.add(index, run, dueTime, priority);
    }
  }

  private @Nullable WorkflowQueue activateQueue(String workflow) {
    WorkflowQueue queue = queuesByWorkflow.get(workflow);
    if (queue != null) {
      activeQueues.add(queue);
    }
    return queue;
  }

  @Override
  public void onLogTime(long logTime) {
    builds.onEntryApplied();
  }

  @Override
  public void poll() {
    if (!pauseDetector.checkLeadership()) {
      return;
    }
    builds.poll();
    for (WorkflowQueue queue : List.copyOf(activeQueues)) {
      queue.poll(reclaimWindow.isOpen());
      if (queue.isIdle()) {
        activeQueues.remove(queue);
      }
    }
  }

  @Override
  public boolean hasHandlerBacklog() {
    for (WorkflowQueue queue : activeQueues) {
      if (queue.hasHandlerBacklog()) {
        return !reclaimWindow.isOpen();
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
    for (WorkflowQueue queue : activeQueues) {
      count += queue.countDelayedRuns();
    }
    return count;
  }

  @Override
  public void forEachQueue(Consumer<DueQueue> action) {
    activeQueues.forEach(queue -> queue.forEachQueue(action));
  }

  @Override
  public void onEnd() {
    onEnd.run();
    assignments.onLeadershipEnd();
  }
}
