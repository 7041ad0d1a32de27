package dev.mailrun.transport.netty;

import dev.mailrun.transport.Job;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;

/**
 * The threads that share a loop's {@link Job}s with it. The loop takes every job that no thread has
 * begun, so it waits for none that has yet to get a core. See journal/several-loops.md.
 */
final class JobThreads implements AutoCloseable {
  /** Fewer commands take about as long as waking a thread and being woken by it. */
  static final int MIN_SHARED_ITEMS = 24;

  /** The load of the loop, in percent of a core, from which it shares jobs. */
  private static final int SATURATED_PERCENT = 50;

  /** A second core is not spare: the store's threads need it. */
  private static final int TWO_CORE_SATURATED_PERCENT = 90;

  /** It wakes the thread that was active last, whose caches are the warmest. */
  private final ForkJoinPool pool;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final LongAdder offloadedNanos = new LongAdder();
  private final SaturationDetector saturation;

  private long waitNanos;

  JobThreads(String threadName, int threadCount) {
    saturation =
        new SaturationDetector(
            threadCount == 1 ? TWO_CORE_SATURATED_PERCENT : SATURATED_PERCENT,
            System.nanoTime(),
            () -> threads.getCurrentThreadCpuTime() + offloadedNanos.sum());
    pool =
        new ForkJoinPool(
            threadCount,
            owner -> {
              ForkJoinWorkerThread thread =
                  ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(owner);
              thread.setName(threadName);
              return thread;
            },
            null,
            /* asyncMode= */ false);
  }

  /**
   * Returns whether the loop, which calls this, lacks the time to run all jobs itself. A job costs
   * more on another core, whose caches lack its objects. See journal/send-cost.md.
   */
  boolean areNeeded() {
    return saturation.isSaturated(System.nanoTime());
  }

  long getWaitNanos() {
    return waitNanos;
  }

  boolean tryRunJobs(List<Job> jobs) {
    List<Job> largestFirst =
        jobs.stream().sorted(Comparator.comparingInt(Job::itemCount).reversed()).toList();
    if (largestFirst.stream().skip(1).mapToInt(Job::itemCount).sum() < MIN_SHARED_ITEMS) {
      return false;
    }
    List<FutureTask<Boolean>> tasks =
        largestFirst.stream().map(job -> new FutureTask<>(job.work(), true)).toList();
    // Running a task does nothing if another thread has begun it.
    Runnable runUnclaimedTasks = () -> tasks.forEach(FutureTask::run);
    for (int count = Math.min(tasks.size() - 1, pool.getParallelism()); count > 0; count--) {
      pool.execute(
          () -> {
            long startNanos = System.nanoTime();
            runUnclaimedTasks.run();
            offloadedNanos.add(System.nanoTime() - startNanos);
          });
    }
    runUnclaimedTasks.run();
    long waitStartNanos = System.nanoTime();
    tasks.forEach(JobThreads::awaitTask);
    waitNanos += System.nanoTime() - waitStartNanos;
    return true;
  }

  private static void awaitTask(FutureTask<Boolean> task) {
    try {
      task.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("A job failed", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The loop was interrupted while its jobs ran", e);
    }
  }

  @Override
  public void close() {
    pool.shutdown();
  }
}
