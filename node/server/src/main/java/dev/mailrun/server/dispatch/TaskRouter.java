package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.server.partition.Leadership;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which workers may get the task of a run, and builds that task. */
record TaskRouter(
    Leadership leadership, RunHints hints, ExcludedRuns excludedRuns, long termStartNanos) {
  /** From this many lost workers in a row, a run is suspected of killing them. */
  static final int SUSPECT_LOSS_COUNT = 2;

  /** From this loss count, a worker starts an exclusive task only while no other suspect runs. */
  private static final int EXCLUSIVE_LOSS_COUNT = 10;

  /** After a mere exception, a due retry waits this long for a credit of another build. */
  private static final long OTHER_BUILD_TIMEOUT_MILLIS = 2_000;

  /** Returns false until a partition of 0.1.0 or 0.2.0 has switched to a supported version. */
  boolean acceptsCommits() {
    return leadership.getEngine().getPolicy().getStateMachineVersion()
        >= Limits.MIN_SUPPORTED_VERSION;
  }

  /**
   * Returns the workers that can execute {@code run}, as far as its record shows. A parked run
   * returns to a build whose workers were lost with it only at its retry time.
   */
  Predicate<WorkerSession> createCompatibilityFilter(RunHandle run) {
    int minVersion = run.getMinWorkerProtocolVersion();
    boolean isRetryDue = run.getDueTime(Table.PARKED) <= leadership.getTime();
    Set<String> excludedBuildIds = isRetryDue ? Set.of() : run.getCrashedBuildIdsIfParked();
    return worker ->
        acceptsCommits()
            && run.getRunId().startsWith(worker.prefix)
            && worker.hello.getProtocolVersion() >= minVersion
            && !excludedBuildIds.contains(worker.hello.getBuildId());
  }

  /**
   * Returns the compatible workers that may execute what others failed to, or null if no worker has
   * declined {@code run}, or if none is left to try. The result matches no worker of {@code pool}
   * while the run waits for one that is attached, or may be attached, to another node.
   */
  @Nullable Predicate<WorkerSession> createUntriedFilter(RunHandle run, WorkerPool pool) {
    RunHints.Declines declines = hints.getDeclines(run.getRunId());
    if (declines == null) {
      return null;
    }
    Predicate<WorkerSession> otherBuilds = createOtherBuildFilter(run, pool);
    if (otherBuilds != null || !declines.hasUnknownVersion()) {
      return otherBuilds;
    }
    Predicate<WorkerSession> untried =
        createCompatibilityFilter(run).and(declines::isUntriedWorker);
    return pool.hasWorker(untried) || mayDiscoverBuild(run, pool) ? untried : null;
  }

  /** Returns whether {@code run} may return to a build that has only thrown an exception on it. */
  boolean mayRetryOnSameBuild(RunHandle run, long dueTime) {
    RunHints.Declines declines = hints.getDeclines(run.getRunId());
    return declines != null
        && declines.cause() == RunHints.DeclineCause.EXCEPTION
        && leadership.getTime() - dueTime >= OTHER_BUILD_TIMEOUT_MILLIS;
  }

  /** Returns null if no node is known to have a build that has not declined {@code run}. */
  @Nullable Predicate<WorkerSession> createOtherBuildFilter(RunHandle run, WorkerPool pool) {
    RunHints.Declines declines = requireNonNull(hints.getDeclines(run.getRunId()));
    Predicate<WorkerSession> otherBuilds =
        createCompatibilityFilter(run).and(declines::isOtherBuild);
    return pool.hasWorker(otherBuilds) || pool.remoteBuilds.requestOtherBuilds(declines.buildIds())
        ? otherBuilds
        : null;
  }

  /** Returns whether the build that marked {@code run} may be running, unknown to this node. */
  private boolean mayDiscoverBuild(RunHandle run, WorkerPool pool) {
    long termMillis =
        NANOSECONDS.toMillis(leadership.getContext().loop().getNanoTime() - termStartNanos);
    long runnableMillis = leadership.getTime() - leadership.getEngine().getRunnableSince(run);
    return Math.min(termMillis, runnableMillis) < pool.remoteBuilds.getDiscoveryMillis();
  }

  /** Returns a worker with a credit that passes {@code filter}, preferring a cached handler's. */
  @Nullable WorkerSession findWorker(
      RunHandle run, WorkerPool pool, Predicate<WorkerSession> filter) {
    RunHints.CachedHandler cached = hints.getCachedHandler(run.getRunId());
    return cached != null
            && pool.hasRoomForTask()
            && cached.worker().canTakeTask(pool.workflow)
            && filter.test(cached.worker())
        ? cached.worker()
        : pool.findWorker(filter);
  }

  @Nullable ItemPrefetch createTaskPrefetch(RunHandle run, WorkerSession worker) {
    RunHints.CachedHandler cached = restrictTo(worker, hints.getCachedHandler(run.getRunId()));
    return leadership.getEngine().createTaskPrefetch(run, cached.generation(), cached.position());
  }

  /** Prepares the task that the worker with the run's cached handler, or else any worker, gets. */
  void prepareTask(RunHandle run) {
    RunHints.CachedHandler cached = hints.getCachedHandler(run.getRunId());
    leadership
        .getEngine()
        .prepareTask(
            run, cached == null ? 0 : cached.generation(), cached == null ? 0 : cached.position());
  }

  /** Builds the task of a run that has handler work. */
  Task.Builder buildTask(RunHandle run, WorkerSession worker, TaskToken token) {
    RunHints.CachedHandler cached = restrictTo(worker, hints.removeCachedHandler(run.getRunId()));
    Task.Builder task =
        requireNonNull(
            leadership.getEngine().buildTask(run, cached.generation(), cached.position()));
    RunHints.WorkerLosses losses = hints.getWorkerLosses(run.getRunId());
    if (!run.getCrashedBuildIdsIfParked().isEmpty()) {
      task.setWorkerLossCount(EXCLUSIVE_LOSS_COUNT).setExclusive(true);
    } else if (losses.count() >= SUSPECT_LOSS_COUNT) {
      task.setWorkerLossCount(losses.count()).setWorkerSurvivalMicros(losses.survivalMicros());
    }
    return task.setToken(token)
        .addAllUnreadEventNames(leadership.getEngine().listUnreadEventNames(run))
        .setClusterTime(leadership.getClusterTime())
        .setRecoveryId(leadership.getEngine().getRecoveryId());
  }

  private static RunHints.CachedHandler restrictTo(
      WorkerSession worker, RunHints.@Nullable CachedHandler cached) {
    return cached != null && cached.worker() == worker
        ? cached
        : new RunHints.CachedHandler(worker, 0, 0, 0);
  }
}
