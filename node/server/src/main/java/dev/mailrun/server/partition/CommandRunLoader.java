package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.protocol.CommandResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Loads the runs of a leadership's paced commands, a few at a time. The node reads records in order
 * of arrival, so a send would otherwise wait for the reads of a whole bulk command.
 */
final class CommandRunLoader {
  /** The loads of a node's four leaderships together are a batch that its loop reads itself. */
  private static final int MAX_LOAD_COUNT = 16;

  /** A change of the leader sends the waiting commands to the end of another node's queue. */
  private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(250);

  /** Its callbacks make it distinct from every other. */
  private record Load(
      String runId,
      long arrivalNanos,
      Consumer<RunHandle> onLoaded,
      Consumer<CommandResult> onRefused) {}

  private final Leadership leadership;
  private final ArrayDeque<Load> waiting = new ArrayDeque<>();
  private final SequencedSet<Load> started = new LinkedHashSet<>();
  private boolean isStarting;

  CommandRunLoader(Leadership leadership) {
    this.leadership = leadership;
  }

  /**
   * Calls {@code onLoaded}, which must unpin the run, or else {@code onRefused}. Admission bounds
   * the calls.
   */
  void loadRun(String runId, Consumer<RunHandle> onLoaded, Consumer<CommandResult> onRefused) {
    waiting.add(new Load(runId, getNanoTime(), onLoaded, onRefused));
    startLoads();
  }

  /** Returns whether commands arrive faster than the node reads their records. */
  boolean isOverloaded() {
    return !started.isEmpty() && getNanoTime() - started.getFirst().arrivalNanos() > MAX_WAIT_NANOS;
  }

  private long getNanoTime() {
    return leadership.getContext().loop().getNanoTime();
  }

  void refuseLoads(CommandResult refusal) {
    List<Load> refused = new ArrayList<>(started);
    refused.addAll(waiting);
    started.clear();
    waiting.clear();
    refused.forEach(load -> load.onRefused().accept(refusal));
  }

  private void startLoads() {
    // The load of a run that is in memory ends at once, and calls this method again.
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (!waiting.isEmpty() && started.size() < MAX_LOAD_COUNT) {
      Load load = waiting.removeFirst();
      started.add(load);
      leadership.loadRunWithoutLinger(load.runId(), run -> finishLoad(load, run));
    }
    isStarting = false;
  }

  private void finishLoad(Load load, RunHandle run) {
    if (started.remove(load)) {
      load.onLoaded().accept(run);
    } else {
      run.unpin();
    }
    startLoads();
  }
}
