package dev.mailrun.verification.workload;

import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A bounded number of virtual threads. Closing waits for all, and rethrows the first failure. */
final class TaskGroup implements AutoCloseable {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
  private final Semaphore permits;

  TaskGroup(int maxTaskCount) {
    permits = new Semaphore(maxTaskCount);
  }

  /** Waits until fewer than the maximum are running, and starts {@code task}. */
  void startTask(Task task) throws InterruptedException {
    permits.acquire();
    executor.execute(() -> runTask(task));
  }

  /** Starts {@code task} and returns true, unless the maximum are running. */
  boolean tryStartTask(Task task) {
    boolean acquired = permits.tryAcquire();
    if (acquired) {
      executor.execute(() -> runTask(task));
    }
    return acquired;
  }

  @Override
  public void close() {
    executor.close();
    if (failure.get() != null) {
      throw new IllegalStateException("A task of the workload failed", failure.get());
    }
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      failure.compareAndSet(null, e);
    } finally {
      permits.release();
    }
  }
}
