package dev.mailrun.server.limit;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.Table;

/** An entry of LIMITED, in the order in which its queue is served. */
public record QueuedRun(long queueTime, String runId) implements Comparable<QueuedRun> {
  static final QueuedRun FIRST = new QueuedRun(0, "");
  static final QueuedRun END = new QueuedRun(Long.MAX_VALUE, "");

  /** Returns the entry of a loaded run that has one. */
  public static QueuedRun of(RunHandle run) {
    return new QueuedRun(run.getDueTime(Table.LIMITED), run.getRunId());
  }

  @Override
  public int compareTo(QueuedRun other) {
    return queueTime == other.queueTime
        ? runId.compareTo(other.runId)
        : Long.compare(queueTime, other.queueTime);
  }
}
