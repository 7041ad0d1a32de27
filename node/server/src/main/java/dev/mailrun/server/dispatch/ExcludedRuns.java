package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.mailrun.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Remembers the workflows of one leadership with runs that the prefix of every attached worker
 * excludes. Their queues drop such runs, which then take no memory and delay no other run, and read
 * them from the indexes again when a worker with another prefix attaches.
 */
final class ExcludedRuns {
  /** A rescan also ends the requests for further workers, if the excluded runs have closed. */
  private static final long RESCAN_PERIOD_NANOS = MINUTES.toNanos(1);

  private record Exclusion(long prefixVersion, long rescanNanos) {}

  private final EventLoop loop;
  private final Map<WorkerPool, Exclusion> exclusionsByPool = new LinkedHashMap<>();

  ExcludedRuns(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns true if {@code pool} has workers and none may take the run, which the caller drops. */
  boolean tryExcludeRun(String runId, WorkerPool pool) {
    if (pool.getSessions().isEmpty() || pool.mayTakeRun(runId)) {
      return false;
    }
    exclusionsByPool.putIfAbsent(
        pool, new Exclusion(pool.getPrefixVersion(), loop.getNanoTime() + RESCAN_PERIOD_NANOS));
    return true;
  }

  /** Asks other nodes for workers, and passes the workflows that are due to {@code rescan}. */
  void poll(Consumer<String> rescan) {
    for (var entries = exclusionsByPool.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<WorkerPool, Exclusion> entry = entries.next();
      WorkerPool pool = entry.getKey();
      if (pool.getPrefixVersion() != entry.getValue().prefixVersion()
          || loop.getNanoTime() - entry.getValue().rescanNanos() >= 0) {
        entries.remove();
        rescan.accept(pool.workflow);
      } else {
        pool.markStarved();
      }
    }
  }
}
