package dev.mailrun.sdk.internal.worker;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The handlers of one workflow that wait for a thread, and how many more may. While the executor
 * keeps up, there is no limit. Once a handler has waited for half of the queue timeout, the queue
 * may hold only as many as started in the last tick, and one more for each later start.
 *
 * <p>A withdrawn handler leaves an empty job in the executor. So the workflow gets no task until
 * the executor could have started that handler. The class is confined to the loop.
 */
final class HandlerStarts implements Executor {
  private static final class PendingStart implements Runnable {
    final ActiveTask task;
    final long submitNanos;
    final AtomicReference<@Nullable Runnable> job;
    volatile boolean isDequeued;
    boolean isWithdrawn;

    PendingStart(ActiveTask task, long submitNanos, Runnable job) {
      this.task = task;
      this.submitNanos = submitNanos;
      this.job = new AtomicReference<>(job);
    }

    @Override
    public void run() {
      Runnable claimed = job.getAndSet(null);
      isDequeued = true;
      if (claimed != null) {
        claimed.run();
      }
    }
  }

  private final Executor executor;
  private final ArrayDeque<PendingStart> pendingStarts = new ArrayDeque<>();
  private @Nullable ActiveTask startingTask;
  private long startNanos;
  private long maxPendingCount = Integer.MAX_VALUE;
  private int startCountInTick;

  HandlerStarts(Executor executor) {
    this.executor = executor;
  }

  /** Resumes the handler of {@code task} on its thread, or submits it to the executor. */
  void startHandler(ActiveTask task, long nowNanos) {
    startingTask = task;
    startNanos = nowNanos;
    task.handler.start(task);
    startingTask = null;
  }

  /** Is called within {@link #startHandler}. */
  @Override
  public void execute(Runnable job) {
    ActiveTask task = requireNonNull(startingTask);
    if (task.workflow.environment.canBlock()) {
      removeDequeuedStarts();
      pendingStarts.add(new PendingStart(task, startNanos, job));
      executor.execute(pendingStarts.getLast());
    } else {
      executor.execute(job);
    }
  }

  /**
   * Runs {@code callback}, on any thread, after the handlers that now wait for one have started.
   */
  void runAfterPendingStarts(Runnable callback) {
    removeDequeuedStarts();
    if (pendingStarts.isEmpty()) {
      callback.run();
    } else {
      executor.execute(callback);
    }
  }

  int countAcceptableTasks() {
    removeDequeuedStarts();
    return Math.clamp(maxPendingCount - pendingStarts.size(), 0, Integer.MAX_VALUE);
  }

  /** Adjusts the limit, and returns the tasks whose overdue handlers will now never start. */
  List<ActiveTask> withdrawOverdueTasks(long nowNanos) {
    removeDequeuedStarts();
    List<ActiveTask> withdrawn = new ArrayList<>(0);
    for (PendingStart start : pendingStarts) {
      long waitNanos = nowNanos - start.submitNanos;
      if (2 * waitNanos <= HandlerScheduler.QUEUE_TIMEOUT_NANOS) {
        break;
      }
      maxPendingCount = startCountInTick + 1L;
      // No other worker may start an announced step.
      if (waitNanos > HandlerScheduler.QUEUE_TIMEOUT_NANOS
          && !start.task.handler.hasAnnouncedStep()
          && start.job.getAndSet(null) != null) {
        start.isWithdrawn = true;
        withdrawn.add(start.task);
      }
    }
    startCountInTick = 0;
    return withdrawn;
  }

  private void removeDequeuedStarts() {
    while (!pendingStarts.isEmpty() && pendingStarts.getFirst().isDequeued) {
      if (!pendingStarts.removeFirst().isWithdrawn) {
        startCountInTick++;
        maxPendingCount++;
      }
    }
  }
}
