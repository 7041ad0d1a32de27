package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.server.partition.Scheduler.WorkClass;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Handles the runs of one due index. Each run is loaded and checked first, and is in flight at most
 * once, so the log grows by one command per due entry however slow commits are.
 *
 * <p>A group may have as many tokens in flight as all groups together leave unused, and at least
 * one run. So however many groups are stuck, the next one can start.
 */
abstract class DueIndexService implements Leadership.Service {
  private static final long RETRY_DELAY_MILLIS = 100;

  final Leadership leadership;
  final DueQueue queue;

  private final Table table;
  private final Set<String> runIdsInFlight = new HashSet<>();
  private final Map<Integer, Integer> tokenCountsByGroup = new HashMap<>();
  private int unusedTokenCount;

  DueIndexService(Leadership leadership, Table table, WorkClass workClass, int maxTokensInFlight) {
    this.leadership = leadership;
    this.table = table;
    this.queue =
        new DueQueue(leadership, table, "", this::hasRoom, workClass, null, _ -> startJob());
    this.unusedTokenCount = maxTokensInFlight;
  }

  /**
   * Lowers {@code tokenCount} with the simulator's small queues, so that a few runs fill a group.
   */
  static int limitTokens(Leadership leadership, int tokenCount) {
    return Math.min(tokenCount, leadership.getContext().limits().queueCapacity());
  }

  /**
   * Handles a run that is due, and ends {@code job} exactly once. The run is pinned until then, and
   * is handled again if it is still due.
   */
  abstract void handle(RunHandle run, Job job);

  /** Returns when {@code run} is to be handled, or {@link Long#MAX_VALUE} to drop it. */
  long getDueTime(RunHandle run) {
    return run.getDueTime(table);
  }

  int getGroup(RunHandle run) {
    return 0;
  }

  /** Returns the tokens that a job holds until {@link #handle} replaces them. */
  int getLoadingTokenCount() {
    return 1;
  }

  @Override
  public void onDue(Table index, RunHandle run, long expiredDeadline) {
    if (index == table && !runIdsInFlight.contains(run.getRunId())) {
      enqueueRun(run, run.getDueTime(table), getGroup(run), 0);
    }
  }

  private void enqueueRun(RunHandle run, long dueTime, int group, long minReadyTime) {
    if (dueTime != Long.MAX_VALUE) {
      long readyTime = Math.max(dueTime, minReadyTime);
      queue.addRun(new DueRun(run.getRunId(), run.getSlot(), group, dueTime, readyTime));
    }
  }

  @Override
  public void poll() {
    queue.refill(leadership.getTime());
  }

  boolean hasRoom(int group) {
    return tokenCountsByGroup.getOrDefault(group, 0) < Math.max(1, unusedTokenCount);
  }

  final void addTokensInFlight(int group, int tokenDelta) {
    if (tokenCountsByGroup.merge(group, tokenDelta, Integer::sum) == 0) {
      tokenCountsByGroup.remove(group);
    }
    unusedTokenCount -= tokenDelta;
  }

  private boolean startJob() {
    DueRun next = queue.pollDueRun(leadership.getTime());
    if (next != null && runIdsInFlight.add(next.runId())) {
      var job = new Job();
      job.holdTokens(next.group(), getLoadingTokenCount());
      leadership.loadRun(next.runId(), job::handleIfDue);
    }
    return next != null;
  }

  /** The handling of one run, from its load to its result. */
  final class Job {
    private int group;
    private int tokenCount;

    private void handleIfDue(RunHandle run) {
      if (leadership.isActive() && getDueTime(run) <= leadership.getTime()) {
        handle(run, this);
      } else {
        complete(run, true);
      }
    }

    /** Ends the job, and queues the run in {@code fullGroup} until that has room. */
    void deferToGroup(RunHandle run, int fullGroup) {
      finish(run, fullGroup, 0);
    }

    void complete(RunHandle run, boolean succeeded) {
      if (succeeded) {
        finish(run, getGroup(run), 0);
      } else {
        finish(run, group, leadership.getTime() + RETRY_DELAY_MILLIS);
      }
    }

    private void finish(RunHandle run, int nextGroup, long minReadyTime) {
      holdTokens(group, 0);
      runIdsInFlight.remove(run.getRunId());
      if (leadership.isActive()) {
        enqueueRun(run, getDueTime(run), nextGroup, minReadyTime);
        leadership.getContext().turns().requestTurn();
      }
      run.unpin();
    }

    /** Replaces the tokens that the job holds until it ends. */
    void holdTokens(int newTokenCount) {
      holdTokens(group, newTokenCount);
    }

    /** Does the same, and moves the job to another group. */
    void holdTokens(int newGroup, int newTokenCount) {
      addTokensInFlight(group, -tokenCount);
      addTokensInFlight(newGroup, newTokenCount);
      group = newGroup;
      tokenCount = newTokenCount;
    }
  }
}
