package dev.mailrun.sdk.internal.worker;

import dev.mailrun.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many handlers execute at once. Credits bound its queues.
 *
 * <p>An isolated task may have killed other workers, so it executes alone: first the running
 * handlers drain, then no other handler starts. Both phases are limited, because a long step must
 * not stall the worker, and ordinary tasks get a turn between two isolated ones.
 */
final class HandlerScheduler {
  private static final long EXCLUSIVE_PHASE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private enum Phase {
    SHARED,
    DRAINING,
    EXCLUSIVE
  }

  private final EventLoop loop;
  private final int maxRunning;
  private final Queue<ActiveTask> readyTasks = new ArrayDeque<>();
  private final Queue<ActiveTask> readyIsolatedTasks = new ArrayDeque<>();
  private Phase phase = Phase.SHARED;
  private EventLoop.@Nullable ScheduledTask phaseTimeout;
  private int runningCount;
  private boolean isolatedTaskRunning;

  HandlerScheduler(EventLoop loop, int maxRunning) {
    this.loop = loop;
    this.maxRunning = maxRunning;
  }

  boolean isSaturated() {
    return runningCount >= maxRunning;
  }

  void submit(ActiveTask task) {
    (task.isIsolated() ? readyIsolatedTasks : readyTasks).add(task);
    dispatch();
  }

  /** Called when the handler of {@code task} has reported its decision. */
  void onHandlerStopped(ActiveTask task) {
    runningCount--;
    if (task.isIsolated()) {
      isolatedTaskRunning = false;
      enterPhase(Phase.SHARED);
    }
    dispatch();
  }

  private void dispatch() {
    if (phase == Phase.SHARED) {
      while (!readyTasks.isEmpty() && !isSaturated()) {
        start(readyTasks.remove());
      }
      if (!readyIsolatedTasks.isEmpty() && !isolatedTaskRunning) {
        enterPhase(Phase.DRAINING);
      }
    }
    if (phase == Phase.DRAINING && runningCount == 0) {
      startIsolatedTask();
    }
  }

  private void startIsolatedTask() {
    while (!isolatedTaskRunning && !readyIsolatedTasks.isEmpty()) {
      isolatedTaskRunning = start(readyIsolatedTasks.remove());
    }
    enterPhase(isolatedTaskRunning ? Phase.EXCLUSIVE : Phase.SHARED);
    dispatch();
  }

  private boolean start(ActiveTask task) {
    boolean started = task.startHandler();
    if (started) {
      runningCount++;
    }
    return started;
  }

  private void enterPhase(Phase next) {
    phase = next;
    if (phaseTimeout != null) {
      phaseTimeout.cancel();
    }
    phaseTimeout =
        next == Phase.SHARED ? null : loop.schedule(EXCLUSIVE_PHASE_NANOS, this::onPhaseTimeout);
  }

  private void onPhaseTimeout() {
    if (phase == Phase.EXCLUSIVE) {
      enterPhase(Phase.SHARED);
      dispatch();
    } else if (isSaturated()) {
      enterPhase(Phase.DRAINING);
    } else {
      startIsolatedTask();
    }
  }
}
