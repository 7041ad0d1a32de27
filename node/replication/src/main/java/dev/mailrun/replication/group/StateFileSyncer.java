package dev.mailrun.replication.group;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Syncs the state file beside the write-ahead log, whose next batches do not wait for it.
 *
 * <p>A state file on another disk reveals a rollback of the log only as far as its mark survives a
 * power loss. So a batch counts toward a quorum only once its mark is synced. Any other state file
 * is synced once a second.
 */
final class StateFileSyncer {
  private static final long BACKGROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the memory that a stalled sync holds. */
  private static final int MAX_WAITING_BATCH_COUNT = 1_024;

  private final HostContext context;
  private final OperationTimer timer;
  private final List<Runnable> waitingActions = new ArrayList<>();
  private long syncedPosition;
  private long dueNanos;

  StateFileSyncer(HostContext context) {
    this.context = context;
    this.timer = new OperationTimer(context.environment.loop());
    this.dueNanos = context.getNanoTime();
  }

  /**
   * Returns whether a batch must wait for the sync of its mark. A state file on the data disk is
   * restored with it, and a witness directory is synced with each batch.
   */
  boolean isRequired() {
    return context.environment.stateFile().isOnOtherDevice()
        && !context.environment.directory().hasWitness();
  }

  /** Returns whether the log must write no further batch until the running sync ends. */
  boolean isFull() {
    return waitingActions.size() >= MAX_WAITING_BATCH_COUNT;
  }

  /** Returns the age of the running sync if it blocks the log, and otherwise 0. */
  long getBlockingLatencyNanos() {
    return isFull() ? timer.getLatencyNanos() : 0;
  }

  /** Runs {@code action} once the marks that were written before this call are durable. */
  void runAfterSync(Runnable action) {
    waitingActions.add(action);
    if (!timer.isRunning()) {
      startSync();
    }
  }

  void tick() {
    if (!timer.isRunning()
        && context.peers.ledger.getOwnMark().getPosition() != syncedPosition
        && context.getNanoTime() - dueNanos >= 0) {
      startSync();
    }
  }

  private void startSync() {
    List<Runnable> actions = List.copyOf(waitingActions);
    waitingActions.clear();
    syncedPosition = context.peers.ledger.getOwnMark().getPosition();
    dueNanos = context.getNanoTime() + BACKGROUND_INTERVAL_NANOS;
    timer.start();
    context.tasks.run(
        context.environment.executors().stateFileSyncer(),
        context.environment.stateFile()::sync,
        () -> {
          timer.stop();
          if (!waitingActions.isEmpty()) {
            startSync();
          }
          actions.forEach(Runnable::run);
        });
  }
}
