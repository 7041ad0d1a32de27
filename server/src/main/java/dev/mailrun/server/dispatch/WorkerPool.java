package dev.mailrun.server.dispatch;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The attached workers of one workflow. Tasks go to one worker until it has a batch, and only then
 * to the next, because a packet costs more than the tasks in it.
 */
final class WorkerPool {
  private static final int TASKS_PER_BATCH = 128;

  /** Workers are the bottleneck if a smaller share of their tasks waits for the log. */
  private static final double MIN_COMMITTING_SHARE = 0.2;

  private static final double SMOOTHING_FACTOR = 0.05;

  final String workflow;
  private final List<WorkerSession> sessions = new ArrayList<>();
  private int currentIndex;
  private int batchSize;
  private boolean starved;
  private int assignedCount;
  private int committingCount;
  private double committingShare;

  WorkerPool(String workflow) {
    this.workflow = workflow;
  }

  void add(WorkerSession session) {
    sessions.add(session);
  }

  void remove(WorkerSession session) {
    sessions.remove(session);
  }

  List<WorkerSession> getSessions() {
    return sessions;
  }

  /** Returns a worker that can take a task, of build {@code buildId} if that is not null. */
  @Nullable WorkerSession findWorker(boolean mustLeaveReserve, @Nullable String buildId) {
    for (int attempt = 0; attempt < sessions.size(); attempt++) {
      WorkerSession session = sessions.get(currentIndex % sessions.size());
      if (session.canTakeTask(mustLeaveReserve)
          && (buildId == null || buildId.equals(session.hello.getBuildId()))) {
        return session;
      }
      advance();
    }
    return null;
  }

  boolean hasBuild(String buildId) {
    return sessions.stream().anyMatch(session -> session.hello.getBuildId().equals(buildId));
  }

  void countTask() {
    starved = false;
    if (++batchSize == TASKS_PER_BATCH) {
      advance();
    }
  }

  /** Ends the current batch, so that the next turn uses the next worker. */
  void endTurn() {
    double share = assignedCount == 0 ? 0 : (double) committingCount / assignedCount;
    committingShare += SMOOTHING_FACTOR * (share - committingShare);
    if (batchSize > 0) {
      advance();
    }
  }

  void addAssignedTasks(int change) {
    assignedCount += change;
  }

  void addCommittingTasks(int change) {
    committingCount += change;
  }

  /**
   * Returns whether credits are held by tasks that wait for this node's log. If so, less other work
   * on this node makes handlers faster. If not, the workers are slow or absent, and it does not.
   */
  boolean isLimitedByCommits() {
    return committingShare > MIN_COMMITTING_SHARE;
  }

  /** Notes that a run is due and no worker can take it. */
  void markStarved() {
    starved = true;
  }

  /** Returns whether a run has waited for a worker since the previous call. */
  boolean pollStarved() {
    boolean result = starved;
    starved = false;
    return result;
  }

  private void advance() {
    currentIndex = sessions.isEmpty() ? 0 : (currentIndex + 1) % sessions.size();
    batchSize = 0;
  }
}
