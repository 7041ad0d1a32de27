package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.replication.Replica;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.PartitionContext;
import java.util.HashSet;
import java.util.Set;

/**
 * The start of a leadership, in which workers reclaim the tasks of earlier leaders.
 *
 * <p>Assignments are not in the log, so any run that had handler work when the term began may be in
 * the middle of a step. Such runs are not dispatched while the window is open. Runs that become
 * runnable in this term are not delayed.
 *
 * <p>The window closes when every attached worker has reported that it has reclaimed its tasks. If
 * other workers may still be connecting, it also lasts until they can have done so.
 */
final class ReclaimWindow {
  /**
   * Limits the wait for a frozen worker, or for the first one. With an election it is below 5 s.
   */
  static final long MAX_DURATION_MILLIS = 2_000;

  /** A worker suspects a silent leader before an election ends, and reconnects every 250 ms. */
  static final long CONNECT_MILLIS = 600;

  private final PartitionContext context;
  private final long startLogTime;
  private final TaskNotice announcement;
  private final Set<WorkerSession> unreportedWorkers = new HashSet<>();
  private boolean open;
  private boolean hasSeenWorker;
  private boolean mayLackWorkers = true;

  ReclaimWindow(Leadership leadership) {
    PartitionEngine engine = leadership.getEngine();
    Replica replica = leadership.getReplica();
    context = leadership.getContext();
    startLogTime = engine.getLogTime() + engine.getTotalRewindMillis();
    announcement =
        TaskNotice.newBuilder()
            .setKind(TaskNotice.Kind.KIND_LEADERSHIP_STARTED)
            .setToken(
                TaskToken.newBuilder()
                    .setPartitionId(replica.getGroupId())
                    .setTerm(leadership.getTerm())
                    .setCounter(context.loop().getNanoTime()))
            .setFirstSlot(replica.getSlots().firstSlot())
            .setEndSlot(replica.getSlots().endSlot())
            .build();
    // An empty log has had no tasks, and version 1 has had only workers that do not reclaim.
    open = startLogTime > 0 && engine.getPolicy().getStateMachineVersion() >= 2;
    context.loop().schedule(MILLISECONDS.toNanos(MAX_DURATION_MILLIS), this::close);
  }

  boolean isOpen() {
    return open;
  }

  /** Returns whether an earlier leader may have assigned {@code run}, which has handler work. */
  boolean isInherited(RunHandle run) {
    // The retry time of a failed task is later than the entry that set it.
    return run.getDueTime(Table.RUNNABLE) <= startLogTime || run.hasTaskFailure();
  }

  boolean isAnnouncedWith(TaskToken token) {
    return announcement.getToken().equals(token);
  }

  void addWorker(WorkerSession worker) {
    if (!open) {
      return;
    }
    if (!hasSeenWorker) {
      hasSeenWorker = true;
      context.loop().schedule(MILLISECONDS.toNanos(CONNECT_MILLIS), this::markWorkersComplete);
    }
    if (!worker.usesProtocol1()) {
      unreportedWorkers.add(worker);
      worker.link.sendTaskNotice(announcement);
    }
  }

  /** Stops waiting for a worker that has reported or detached. */
  void removeWorker(WorkerSession worker) {
    unreportedWorkers.remove(worker);
    closeIfComplete();
  }

  /** Notes that every worker that can reach this node is attached. */
  void markWorkersComplete() {
    mayLackWorkers = false;
    closeIfComplete();
  }

  private void closeIfComplete() {
    if (!mayLackWorkers && unreportedWorkers.isEmpty()) {
      close();
    }
  }

  private void close() {
    open = false;
    unreportedWorkers.clear();
    context.turns().requestTurn();
  }
}
