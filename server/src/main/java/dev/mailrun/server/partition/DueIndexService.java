package dev.mailrun.server.partition;

import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Handles the runs of one due index at a bounded pace. Each run is loaded and checked first, and is
 * in flight at most once, so the log grows by one command per due entry however slow commits are.
 */
abstract class DueIndexService implements Leadership.Service {
  private static final long RETRY_DELAY_MILLIS = 100;

  /** A command takes about this many turns from the load of its run to its result. */
  static final int TURNS_IN_FLIGHT = 4;

  final Leadership leadership;
  private final Table table;
  private final DueQueue queue;
  private final Set<String> runIdsInFlight = new HashSet<>();

  DueIndexService(Leadership leadership, Table table) {
    this.leadership = leadership;
    this.table = table;
    this.queue = new DueQueue(leadership, table, "");
  }

  /**
   * Handles a run that is due, and calls {@code onDone} exactly once. The run is pinned until then,
   * and is handled again if it is still due.
   */
  abstract void handle(RunHandle run, Completion onDone);

  /** Returns how many runs this turn may start, which is at least 1. */
  abstract int getRunsPerTurn();

  /** Returns how many runs may be between their load and their result. */
  int getMaxInFlight(int runsPerTurn) {
    return TURNS_IN_FLIGHT * runsPerTurn;
  }

  /** Ends the handling of a run. */
  interface Completion {
    void complete(boolean succeeded);
  }

  @Override
  public final void onDue(Table index, RunHandle run, long dueTime) {
    if (index == table && !runIdsInFlight.contains(run.getRunId())) {
      queue.add(run.getSlot(), run.getRunId(), dueTime);
    }
  }

  @Override
  public final void poll() {
    long now = leadership.getTime();
    int budget = getRunsPerTurn();
    int maxInFlight = getMaxInFlight(budget);
    while (runIdsInFlight.size() < maxInFlight && queue.hasDueRun(now)) {
      if (budget-- == 0) {
        leadership.getContext().turns().requestTurn();
        break;
      }
      String runId = queue.removeFirst();
      if (runIdsInFlight.add(runId)) {
        leadership.loadRun(runId, this::handleIfDue);
      }
    }
    if (queue.hasDueRun(now)) {
      leadership.getPacer().markQuotaExhausted();
    }
    queue.refill(now);
  }

  private void handleIfDue(RunHandle run) {
    if (leadership.isActive() && run.getDueTime(table) <= leadership.getTime()) {
      handle(run, succeeded -> finish(run, succeeded));
    } else {
      finish(run, true);
    }
  }

  private void finish(RunHandle run, boolean succeeded) {
    runIdsInFlight.remove(run.getRunId());
    if (leadership.isActive()) {
      long dueTime = run.getDueTime(table);
      if (!succeeded) {
        queue.retry(run.getRunId(), leadership.getTime() + RETRY_DELAY_MILLIS);
      } else if (dueTime != Long.MAX_VALUE) {
        queue.add(run.getSlot(), run.getRunId(), dueTime);
      }
      leadership.getContext().turns().requestTurn();
    }
    run.unpin();
  }

  @Override
  public final void forEachQueue(Consumer<DueQueue> action) {
    action.accept(queue);
  }
}
