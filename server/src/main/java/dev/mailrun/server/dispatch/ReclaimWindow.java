package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.PartitionContext;

/**
 * The start of a leadership, in which workers reclaim the tasks of earlier leaders.
 *
 * <p>Assignments are not in the log, so any run that had handler work when the term began may be in
 * the middle of a step. Such runs are not dispatched while the window is open. Runs that become
 * runnable in this term are not delayed.
 */
final class ReclaimWindow {
  /**
   * A worker needs about 1 s to suspect a silent leader. With an election, this stays below 5 s.
   */
  static final long DURATION_MILLIS = 2_000;

  private final long startLogTime;
  private boolean open;

  ReclaimWindow(Leadership leadership) {
    PartitionEngine engine = leadership.getEngine();
    startLogTime = engine.getLogTime();
    // An empty log has had no tasks, and version 1 has had only workers that do not reclaim.
    open = startLogTime > 0 && engine.getPolicy().getStateMachineVersion() >= 2;
    PartitionContext context = leadership.getContext();
    context
        .loop()
        .schedule(
            MILLISECONDS.toNanos(DURATION_MILLIS),
            () -> {
              open = false;
              context.turns().requestTurn();
            });
  }

  boolean isOpen() {
    return open;
  }

  /** Returns whether an earlier leader may have assigned {@code run}, which has handler work. */
  boolean isInherited(RunHandle run) {
    // The retry time of a failed task is later than the entry that set it.
    return run.getDueTime(Table.RUNNABLE) <= startLogTime || run.hasTaskFailure();
  }
}
