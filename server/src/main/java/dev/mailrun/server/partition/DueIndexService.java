package dev.mailrun.server.partition;

import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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

  /** The source of all entries that no other source has taken over. */
  final Source mainSource;

  private final Table table;
  private final List<Source> sources = new ArrayList<>();
  private final Set<String> runIdsInFlight = new HashSet<>();

  DueIndexService(Leadership leadership, Table table) {
    this.leadership = leadership;
    this.table = table;
    this.mainSource = addSource(new DueQueue(leadership, table, ""));
  }

  /**
   * Handles a run that is due, and calls {@code onDone} exactly once. The run is pinned until then,
   * and is handled again if it is still due.
   */
  abstract void handle(RunHandle run, Completion onDone);

  /** Returns when {@code run} is to be handled, or {@link Long#MAX_VALUE} to drop it. */
  long getDueTime(RunHandle run) {
    return run.getDueTime(table);
  }

  /** Yields the runs again that {@link #getDueTime} has dropped. */
  final void rescanIndex() {
    mainSource.queue.rescan();
  }

  /** Ends the handling of a run. */
  interface Completion {
    void complete(boolean succeeded);
  }

  /** Adds a source for the storms of {@link #mainSource}. */
  final Source addStormSource() {
    return addSource(mainSource.queue.createStormQueue());
  }

  private Source addSource(DueQueue queue) {
    var source = new Source(queue);
    sources.add(source);
    return source;
  }

  @Override
  public final void onDue(Table index, RunHandle run, long dueTime) {
    if (index == table && !runIdsInFlight.contains(run.getRunId())) {
      mainSource.queue.add(run.getSlot(), run.getRunId(), dueTime);
    }
  }

  @Override
  public final void forEachQueue(Consumer<DueQueue> action) {
    sources.forEach(source -> action.accept(source.queue));
  }

  /** A queue of due runs that has its own pace. */
  final class Source {
    private final DueQueue queue;
    private int inFlightCount;

    private Source(DueQueue queue) {
      this.queue = queue;
    }

    /**
     * Starts the runs of one turn, and returns whether due runs remain.
     *
     * @param maxRunCount at least 1
     * @param maxInFlightCount how many runs may be between their load and their result
     */
    boolean startRuns(int maxRunCount, int maxInFlightCount) {
      long now = leadership.getTime();
      for (int count = 0; inFlightCount < maxInFlightCount && queue.hasDueRun(now); count++) {
        if (count == maxRunCount) {
          leadership.getContext().turns().requestTurn();
          break;
        }
        String runId = queue.removeFirst();
        if (runIdsInFlight.add(runId)) {
          inFlightCount++;
          leadership.loadRun(runId, this::handleIfDue);
        }
      }
      queue.refill(now);
      return queue.hasDueRun(now);
    }

    private void handleIfDue(RunHandle run) {
      if (leadership.isActive() && getDueTime(run) <= leadership.getTime()) {
        handle(run, succeeded -> finish(run, succeeded));
      } else {
        finish(run, true);
      }
    }

    private void finish(RunHandle run, boolean succeeded) {
      runIdsInFlight.remove(run.getRunId());
      inFlightCount--;
      if (leadership.isActive()) {
        long dueTime = getDueTime(run);
        if (!succeeded) {
          queue.retry(run.getRunId(), leadership.getTime() + RETRY_DELAY_MILLIS);
        } else if (dueTime != Long.MAX_VALUE) {
          mainSource.queue.add(run.getSlot(), run.getRunId(), dueTime);
        }
        leadership.getContext().turns().requestTurn();
      }
      run.unpin();
    }
  }
}
