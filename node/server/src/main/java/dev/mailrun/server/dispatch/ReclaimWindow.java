package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.replication.Replica;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.PartitionContext;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The start of a leadership, in which workers reclaim the tasks of earlier leaders.
 *
 * <p>Assignments are not in the log, so any run that had handler work when the term began may be in
 * the middle of a step. Such runs are not dispatched while the window is open. Runs that become
 * runnable in this term are not delayed.
 *
 * <p>The log lists the workers that may hold a task (see {@link BuildTracker}), and the window
 * closes when all of them have reported. One that is not attached may be dead, or hold nothing, so
 * it is awaited only for the time that a worker with a task needs to connect. No timeout closes the
 * window before the node's {@link ReconnectPeriod} has ended, or while a {@link HolderHandover}
 * shows that a worker which has not reported is alive.
 */
final class ReclaimWindow {
  /**
   * Limits the wait for a frozen worker, or for the first one. With an election it is below 5 s.
   */
  static final long MAX_DURATION_MILLIS = 2_000;

  /** A worker suspects a silent leader before an election ends, and reconnects every 250 ms. */
  static final long CONNECT_MILLIS = 600;

  /**
   * A worker's connection to a machine that was off can be silent for 2 s between retransmissions.
   * So a node waits for missing workers until its client port has been open for this long.
   */
  static final long MIN_UPTIME_MILLIS = 2_500;

  /** A pause of this node counts toward a timeout as at most one tick. */
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  private final Leadership leadership;
  private final PartitionContext context;
  private final ReconnectPeriod reconnectPeriod;
  private final long startLogTime;
  private final TaskNotice announcement;
  private final Set<Long> unreportedHolderIds = new HashSet<>();
  private final Set<WorkerSession> unreportedWorkers = new HashSet<>();
  private int pendingReclaimCount;
  private final Set<Long> aliveHolderIds = new HashSet<>();
  private long aliveUntilNanos;
  private boolean open;
  private boolean extended;
  private boolean hasSeenWorker;
  private boolean mayLackWorkers = true;

  ReclaimWindow(Leadership leadership, ReconnectPeriod reconnectPeriod) {
    this.reconnectPeriod = reconnectPeriod;
    this.leadership = leadership;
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
    for (BuildRecord build : engine.getBuilds().listRecords()) {
      unreportedHolderIds.addAll(build.getHolderIdsList());
    }
    open = !unreportedHolderIds.isEmpty();
    scheduleTimeout(MILLISECONDS.toNanos(MAX_DURATION_MILLIS), this::close);
  }

  boolean isOpen() {
    return open;
  }

  /** Returns whether a timeout of this window has been postponed. */
  boolean isExtended() {
    return extended;
  }

  /** Returns whether an earlier leader may have assigned {@code run}, which has handler work. */
  boolean isInherited(RunHandle run) {
    // The retry time of a failed task is later than the entry that set it, and a resume resets it.
    return Math.min(run.getDueTime(Table.RUNNABLE), run.getDueTime(Table.LIMITED)) <= startLogTime
        || run.hasTaskFailure();
  }

  /** Counts the reclaims that wait for their records. */
  void addPendingReclaims(int countDelta) {
    pendingReclaimCount += countDelta;
  }

  void addWorker(WorkerSession worker) {
    if (!open) {
      return;
    }
    if (!hasSeenWorker) {
      hasSeenWorker = true;
      long delayNanos =
          Math.max(
              MILLISECONDS.toNanos(CONNECT_MILLIS),
              MILLISECONDS.toNanos(MIN_UPTIME_MILLIS) - reconnectPeriod.getUptimeNanos());
      scheduleTimeout(delayNanos, this::markWorkersComplete);
    }
    if (unreportedHolderIds.contains(worker.hello.getInstanceId())
        || unreportedHolderIds.contains(BuildTracker.UNLISTED_HOLDER_ID)) {
      unreportedWorkers.add(worker);
      worker.link.sendTaskNotice(announcement);
    }
  }

  /** Notes that {@code worker} has reclaimed its tasks, if {@code token} is this leadership's. */
  void onReport(WorkerSession worker, TaskToken token) {
    if (announcement.getToken().equals(token)) {
      if (worker.hello.getInstanceId() != BuildTracker.UNLISTED_HOLDER_ID) {
        unreportedHolderIds.remove(worker.hello.getInstanceId());
      }
      removeWorker(worker);
    }
  }

  void onHoldersAlive(List<Long> holderIds) {
    aliveHolderIds.clear();
    aliveHolderIds.addAll(holderIds);
    aliveUntilNanos =
        context.loop().getNanoTime() + MILLISECONDS.toNanos(HolderHandover.REPORT_LIFETIME_MILLIS);
  }

  /** Returns for how long a holder that has not reported counts as alive. */
  private long getAliveHolderNanos() {
    return Collections.disjoint(unreportedHolderIds, aliveHolderIds)
        ? 0
        : aliveUntilNanos - context.loop().getNanoTime();
  }

  /** Stops waiting for a connection. A worker that has not reported on it counts as missing. */
  void removeWorker(WorkerSession worker) {
    unreportedWorkers.remove(worker);
    closeIfComplete();
  }

  /**
   * Runs {@code action} after both {@code delayNanos} and the reconnect period. No worker can
   * reclaim a task while this leader is isolated or paused, or while the reclaim waits for the read
   * budget, so that time does not count.
   */
  private void scheduleTimeout(long delayNanos, Runnable action) {
    long tickNanos = Math.min(delayNanos, TICK_NANOS);
    context
        .loop()
        .schedule(tickNanos, () -> onTick(delayNanos - (delaysReclaims() ? 0 : tickNanos), action));
  }

  private boolean delaysReclaims() {
    return leadership.isActive()
        && (leadership.getReplica().isIsolated()
            || (leadership.hasQueuedAssignedRuns() && pendingReclaimCount > 0));
  }

  private void onTick(long remainingNanos, Runnable action) {
    if (!open) {
      return;
    }
    long reconnectNanos = Math.max(reconnectPeriod.getRemainingNanos(), getAliveHolderNanos());
    if (remainingNanos > 0) {
      scheduleTimeout(remainingNanos, action);
    } else if (reconnectNanos > 0) {
      extended = true;
      context.turns().requestTurn();
      scheduleTimeout(Math.min(reconnectNanos, TICK_NANOS), action);
    } else {
      action.run();
    }
  }

  /** Notes that every worker that holds a task, and can reach this node, is attached. */
  private void markWorkersComplete() {
    mayLackWorkers = false;
    closeIfComplete();
  }

  private void closeIfComplete() {
    if (unreportedHolderIds.isEmpty() || (!mayLackWorkers && unreportedWorkers.isEmpty())) {
      close();
    }
  }

  private void close() {
    open = false;
    unreportedWorkers.clear();
    context.turns().requestTurn();
  }
}
