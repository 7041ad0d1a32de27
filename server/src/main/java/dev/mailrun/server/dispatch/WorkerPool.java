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

  final String workflow;
  private final List<WorkerSession> sessions = new ArrayList<>();
  private int currentIndex;
  private int batchSize;
  private boolean starved;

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
    if (batchSize > 0) {
      advance();
    }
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
