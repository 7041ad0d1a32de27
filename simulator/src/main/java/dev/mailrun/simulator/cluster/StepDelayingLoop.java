package dev.mailrun.simulator.cluster;

import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * A worker's loop on which steps can take time. A simulated handler cannot block, so it runs to its
 * end at once, and what it posts to the loop after a step is held back instead.
 */
final class StepDelayingLoop implements EventLoop {
  private static final long NO_HANDLER = -1;

  private final EventLoop loop;
  private final LongSupplier stepExecutionCount;
  private final List<Runnable> heldTasks = new ArrayList<>();
  private long countAtHandlerStart = NO_HANDLER;
  private boolean stepsBlocked;

  StepDelayingLoop(EventLoop loop, LongSupplier stepExecutionCount) {
    this.loop = loop;
    this.stepExecutionCount = stepExecutionCount;
  }

  void runHandler(Runnable handler) {
    countAtHandlerStart = stepExecutionCount.getAsLong();
    try {
      handler.run();
    } finally {
      countAtHandlerStart = NO_HANDLER;
    }
  }

  /** Makes each step that starts from now on last until {@link #unblockSteps}. */
  void blockSteps() {
    stepsBlocked = true;
  }

  void unblockSteps() {
    stepsBlocked = false;
    heldTasks.forEach(loop::execute);
    heldTasks.clear();
  }

  @Override
  public void execute(Runnable task) {
    if (stepsBlocked
        && countAtHandlerStart != NO_HANDLER
        && stepExecutionCount.getAsLong() > countAtHandlerStart) {
      heldTasks.add(task);
    } else {
      loop.execute(task);
    }
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }

  @Override
  public ScheduledTask schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, task);
  }
}
