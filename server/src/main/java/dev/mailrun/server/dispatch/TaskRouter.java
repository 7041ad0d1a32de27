package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.ItemPrefetch;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.server.partition.Leadership;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which workers may get the task of a run, and builds that task. */
record TaskRouter(Leadership leadership, RunHints hints) {
  /** From this many lost workers in a row, a run is suspected of killing them. */
  private static final int SUSPECT_LOSS_COUNT = 2;

  /** Higher, because a worker of protocol 1 executes its suspects one after another. */
  private static final int PROTOCOL_1_SUSPECT_LOSS_COUNT = 4;

  /** Returns false for a worker whose commits the partition's version cannot apply. */
  boolean supportsWorker(WorkerSession worker) {
    return worker.usesProtocol1()
        || leadership.getEngine().getPolicy().getStateMachineVersion() >= 2;
  }

  /** Returns the workers that can execute {@code run}, as far as its record shows. */
  Predicate<WorkerSession> createCompatibilityFilter(RunHandle run) {
    int minVersion = run.getMinWorkerProtocolVersion();
    return worker -> supportsWorker(worker) && worker.hello.getProtocolVersion() >= minVersion;
  }

  /**
   * Returns the compatible workers that may have the version markers which others lacked, or null
   * if no worker has declined {@code run}, or if none of {@code pool} is left to try.
   */
  @Nullable Predicate<WorkerSession> createUntriedFilter(RunHandle run, WorkerPool pool) {
    RunHints.Declines declines = hints.getDeclines(run.getRunId());
    if (declines == null) {
      return null;
    }
    Predicate<WorkerSession> compatible = createCompatibilityFilter(run);
    return Stream.of(
            compatible.and(declines::isOtherBuild), compatible.and(declines::isUntriedWorker))
        .filter(pool::hasWorker)
        .findFirst()
        .orElse(null);
  }

  /** Returns a worker with a credit that passes {@code filter}, preferring a cached handler's. */
  @Nullable WorkerSession findWorker(
      RunHandle run, WorkerPool pool, Predicate<WorkerSession> filter) {
    RunHints.CachedHandler cached = hints.getCachedHandler(run.getRunId());
    return cached != null
            && cached.worker().canTakeTask(pool.workflow)
            && filter.test(cached.worker())
        ? cached.worker()
        : pool.findWorker(filter);
  }

  @Nullable ItemPrefetch createTaskPrefetch(RunHandle run, WorkerSession worker) {
    RunHints.CachedHandler cached = restrictTo(worker, hints.getCachedHandler(run.getRunId()));
    return leadership.getEngine().createTaskPrefetch(run, cached.generation(), cached.position());
  }

  /** Builds the task of a run that has handler work. */
  Task.Builder buildTask(RunHandle run, WorkerSession worker, TaskToken token) {
    RunHints.CachedHandler cached = restrictTo(worker, hints.removeCachedHandler(run.getRunId()));
    Task.Builder task =
        requireNonNull(
            leadership.getEngine().buildTask(run, cached.generation(), cached.position()));
    RunHints.WorkerLosses losses = hints.getWorkerLosses(run.getRunId());
    if (worker.usesProtocol1()) {
      HistoryBlocks.expandTask(task).setIsolated(losses.count() >= PROTOCOL_1_SUSPECT_LOSS_COUNT);
    } else if (losses.count() >= SUSPECT_LOSS_COUNT) {
      task.setWorkerLossCount(losses.count()).setWorkerSurvivalMicros(losses.survivalMicros());
    }
    return task.setToken(token).setClusterTime(leadership.getClusterTime());
  }

  private static RunHints.CachedHandler restrictTo(
      WorkerSession worker, RunHints.@Nullable CachedHandler cached) {
    return cached != null && cached.worker() == worker
        ? cached
        : new RunHints.CachedHandler(worker, 0, 0, 0);
  }
}
