package dev.mailrun.server.dispatch;

import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.WorkerHello;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a leader remembers about runs between their tasks. Each kind of hint is kept for a bounded
 * number of runs, and a missing one only costs time.
 */
final class RunHints {
  private static final int MAX_RUNS_PER_KIND = 8_192;
  private static final int MAX_DECLINING_WORKERS = 16;

  /** A worker that keeps a run's suspended handler, which has replayed up to position. */
  record CachedHandler(WorkerSession worker, int generation, int position, long number) {}

  /** See {@code Task.worker_loss_count} and {@code Task.worker_survival_micros}. */
  record WorkerLosses(int count, long survivalMicros) {
    static final WorkerLosses NONE = new WorkerLosses(0, 0);
    private static final long JITTER_MICROS = 20_000;

    /** Returns whether the last worker survived about as long, within a factor of two. */
    boolean matchesSurvival(long micros) {
      return Math.max(micros, survivalMicros)
          <= 2 * Math.min(micros, survivalMicros) + JITTER_MICROS;
    }
  }

  /** Why a build failed, from the weakest evidence that it cannot execute the run. */
  enum DeclineCause {
    EXCEPTION,
    INCOMPATIBILITY,
    UNKNOWN_VERSION;

    static DeclineCause classifyFailure(FailTask failure) {
      if (failure.getUnknownVersion()) {
        return UNKNOWN_VERSION;
      }
      return failure.getPark() ? INCOMPATIBILITY : EXCEPTION;
    }
  }

  /**
   * The workers, and their builds, that have failed to execute the run, and the strongest cause.
   */
  record Declines(Set<String> buildIds, Set<String> workerIds, DeclineCause cause) {
    boolean hasUnknownVersion() {
      return cause == DeclineCause.UNKNOWN_VERSION;
    }

    boolean isOtherBuild(WorkerSession worker) {
      return !buildIds.contains(worker.hello.getBuildId());
    }

    /** Different code may share one build ID, so a few workers of a declining build are tried. */
    boolean isUntriedWorker(WorkerSession worker) {
      return workerIds.size() < MAX_DECLINING_WORKERS
          && !workerIds.contains(worker.hello.getWorkerId());
    }
  }

  private final SequencedMap<String, CachedHandler> cachedHandlers = new LinkedHashMap<>();
  private final SequencedMap<String, WorkerLosses> workerLosses = new LinkedHashMap<>();
  private final SequencedMap<String, Declines> declines = new LinkedHashMap<>();

  @Nullable CachedHandler getCachedHandler(String runId) {
    return filterEvicted(cachedHandlers.get(runId));
  }

  @Nullable CachedHandler removeCachedHandler(String runId) {
    return filterEvicted(cachedHandlers.remove(runId));
  }

  void putCachedHandler(String runId, CachedHandler handler) {
    putBounded(cachedHandlers, runId, handler);
  }

  WorkerLosses getWorkerLosses(String runId) {
    return workerLosses.getOrDefault(runId, WorkerLosses.NONE);
  }

  /**
   * Returns whether the loss resembles the previous one. A run that kills workers tends to take the
   * same time for it, while other causes strike at any time.
   */
  boolean addWorkerLoss(String runId, long survivalMicros) {
    WorkerLosses previous = getWorkerLosses(runId);
    putBounded(workerLosses, runId, new WorkerLosses(previous.count() + 1, survivalMicros));
    return previous.matchesSurvival(survivalMicros);
  }

  void clearWorkerLosses(String runId) {
    workerLosses.remove(runId);
  }

  @Nullable Declines getDeclines(String runId) {
    return declines.get(runId);
  }

  void clearDeclines(String runId) {
    declines.remove(runId);
  }

  /**
   * Only the lack of a version is known to outlast the run's progress. Its marker is gone if the
   * generation has ended, or a declining worker has committed.
   */
  void clearDeclinesWithoutMarker(String runId, WorkerHello committer, boolean endsGeneration) {
    Declines known = declines.get(runId);
    if (known != null
        && (!known.hasUnknownVersion()
            || endsGeneration
            || known.workerIds().contains(committer.getWorkerId()))) {
      clearDeclines(runId);
    }
  }

  /**
   * An exception may not recur, so it excludes its build only while no build has a stronger cause.
   * Returns false if it is ignored for that reason.
   */
  boolean addDecline(String runId, WorkerHello worker, DeclineCause cause) {
    Declines known = declines.get(runId);
    if (known == null || (known.cause() == DeclineCause.EXCEPTION && cause != known.cause())) {
      known = new Declines(new HashSet<>(), new HashSet<>(), cause);
    } else if (cause == DeclineCause.EXCEPTION && cause != known.cause()) {
      return false;
    } else if (cause == DeclineCause.UNKNOWN_VERSION) {
      known = new Declines(known.buildIds(), known.workerIds(), cause);
    }
    known.buildIds().add(worker.getBuildId());
    if (known.workerIds().size() < MAX_DECLINING_WORKERS) {
      known.workerIds().add(worker.getWorkerId());
    }
    putBounded(declines, runId, known);
    return true;
  }

  private static @Nullable CachedHandler filterEvicted(@Nullable CachedHandler handler) {
    return handler != null && handler.number() >= handler.worker().firstCachedHandlerNumber
        ? handler
        : null;
  }

  private static <V> void putBounded(SequencedMap<String, V> map, String runId, V value) {
    map.putLast(runId, value);
    if (map.size() > MAX_RUNS_PER_KIND) {
      map.pollFirstEntry();
    }
  }
}
