package dev.mailrun.verification.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Repeats a task in the background. Closing waits for its execution, and rethrows its failure. */
public final class PeriodicTask implements AutoCloseable {
  private final CountDownLatch closed = new CountDownLatch(1);
  private final TaskGroup thread = new TaskGroup(1);

  /** Starts {@code task} every {@code interval}, or never if that is not positive. */
  public PeriodicTask(Duration interval, Task task) throws InterruptedException {
    if (interval.isPositive()) {
      thread.startTask(() -> repeatTask(interval.toNanos(), task));
    }
  }

  @Override
  public void close() {
    closed.countDown();
    thread.close();
  }

  private void repeatTask(long intervalNanos, Task task) throws IOException, InterruptedException {
    long dueNanos = System.nanoTime() + intervalNanos;
    while (!closed.await(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      dueNanos = System.nanoTime() + intervalNanos;
      task.run();
    }
  }
}
