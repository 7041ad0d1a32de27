package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.TextFormat;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.NodeMetrics;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.NodeResults;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects the workers of a node to the partitions that it leads. A task token is checked here,
 * before a commit is proposed; the state machine checks the history position when it is applied.
 */
public final class Dispatcher {
  public static final int MAX_WORKFLOWS = 1_024;
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
  private static final int MAX_COMMANDS_PER_TASK = 64;

  private final TurnScheduler turns;
  private final Map<String, WorkerPool> poolsByWorkflow = new LinkedHashMap<>();
  private final List<PartitionDispatcher> partitions = new ArrayList<>();
  private long taskCounter;
  private int workerCount;
  private int delayedRunCount;

  public Dispatcher(EventLoop loop, TurnScheduler turns, NodeMetrics metrics) {
    this.turns = turns;
    turns.addStage(TurnScheduler.Phase.APPLY, () -> startTurn(loop.getNanoTime()));
    turns.addStage(TurnScheduler.Phase.SEND, this::endTurn);
    metrics.addGauge("mailrun.workers", "Attached workers", () -> workerCount);
    metrics.addGauge(
        "mailrun.tasks.assigned",
        "Tasks that workers hold",
        () -> partitions.stream().mapToInt(PartitionDispatcher::getAssignmentCount).sum());
  }

  private void startTurn(long nowNanos) {
    for (WorkerPool pool : poolsByWorkflow.values()) {
      pool.startTurn(nowNanos);
    }
  }

  private void endTurn() {
    poolsByWorkflow.values().forEach(WorkerPool::endTurn);
    delayedRunCount = 0;
    for (PartitionDispatcher partition : partitions) {
      delayedRunCount += partition.countDelayedRuns();
    }
  }

  /**
   * Returns how many woken runs waited, at the end of the last turn, because this node commits
   * tasks too slowly. Runs that wait for slow or absent workers do not count.
   */
  public int getDelayedRunCount() {
    return delayedRunCount;
  }

  public void onLeadershipStart(Leadership leadership) {
    var partition = new PartitionDispatcher(this, leadership);
    for (WorkerPool pool : poolsByWorkflow.values()) {
      partition.addWorkflow(pool);
      // The previous leader may not have finished its pass over the parked runs.
      if (!pool.getSessions().isEmpty()) {
        partition.retryParkedRuns(pool.workflow, pool.getSessions().getLast().hello.getBuildId());
      }
    }
    partitions.add(partition);
    leadership.addService(partition);
  }

  /** Attaches a worker, or returns null if the node would exceed {@link #MAX_WORKFLOWS}. */
  public @Nullable WorkerSession attach(WorkerSession.Link link, WorkerHello hello) {
    Set<String> workflows = new LinkedHashSet<>(hello.getWorkflowsList());
    // Pools are never removed, so a refused worker must not create any.
    long newPoolCount =
        workflows.stream().filter(name -> !poolsByWorkflow.containsKey(name)).count();
    if (poolsByWorkflow.size() + newPoolCount > MAX_WORKFLOWS) {
      return null;
    }
    var session = new WorkerSession(link, hello);
    workflows.forEach(workflow -> session.pools.add(requireNonNull(getOrCreatePool(workflow))));
    for (WorkerPool pool : session.pools) {
      if (!pool.hasBuild(hello.getBuildId())) {
        partitions.forEach(
            partition -> partition.retryParkedRuns(pool.workflow, hello.getBuildId()));
      }
      pool.add(session);
    }
    workerCount++;
    return session;
  }

  /** Reassigns the tasks of a worker whose connection has closed. */
  public void detach(WorkerSession session) {
    if (!session.assignmentsByCounter.isEmpty()) {
      LOG.info(
          "Reassigning {} tasks of worker \"{}\", which has disconnected or timed out",
          session.assignmentsByCounter.size(),
          TextFormat.escapeBytes(session.hello.getWorkerIdBytes()));
    }
    session.attached = false;
    session.pools.forEach(pool -> pool.remove(session));
    workerCount--;
    for (Assignment assignment : List.copyOf(session.assignmentsByCounter.values())) {
      assignment.dispatcher.onWorkerLost(assignment);
    }
  }

  public void addCredits(WorkerSession session, int credits) {
    session.addCredits(credits);
    turns.requestTurn();
  }

  /** Proposes the CommitTask or FailTask of {@code request}, if the worker holds that task. */
  public void submit(WorkerSession session, Request request, Consumer<CommandResult> callback) {
    Command command = request.getCommand();
    Assignment assignment = findAssignment(session, request.getTaskToken());
    if (assignment == null) {
      callback.accept(NodeResults.TASK_LOST);
    } else if (!assignment.run.getRunId().equals(command.getRunId())
        || assignment.commandsInFlight == MAX_COMMANDS_PER_TASK) {
      assignment.dispatcher.revoke(assignment);
      callback.accept(NodeResults.TASK_LOST);
    } else {
      assignment.dispatcher.submit(assignment, command, request.getHandlerCached(), callback);
    }
  }

  public void release(WorkerSession session, TaskToken token) {
    Assignment assignment = findAssignment(session, token);
    if (assignment != null) {
      assignment.dispatcher.revoke(assignment);
    }
  }

  public void markExecutingAlone(WorkerSession session, TaskToken token) {
    Assignment assignment = findAssignment(session, token);
    if (assignment != null && assignment.isolated) {
      assignment.executingAlone = true;
    }
  }

  private static @Nullable Assignment findAssignment(WorkerSession session, TaskToken token) {
    Assignment assignment = session.assignmentsByCounter.get(token.getCounter());
    return assignment != null && assignment.token.equals(token) ? assignment : null;
  }

  @Nullable WorkerPool getOrCreatePool(String workflow) {
    WorkerPool pool = poolsByWorkflow.get(workflow);
    if (pool == null && poolsByWorkflow.size() < MAX_WORKFLOWS) {
      pool = new WorkerPool(workflow);
      poolsByWorkflow.put(workflow, pool);
      for (PartitionDispatcher partition : partitions) {
        partition.addWorkflow(pool);
        partition.announceUnstoredRuns();
      }
      turns.requestTurn();
    }
    return pool;
  }

  Collection<WorkerPool> getPools() {
    return poolsByWorkflow.values();
  }

  long allocateTaskCounter() {
    return ++taskCounter;
  }

  void removePartition(PartitionDispatcher partition) {
    partitions.remove(partition);
  }
}
