package dev.mailrun.transport;

import java.util.List;
import java.util.concurrent.Executor;

/**
 * A single thread and its monotonic clock. Objects that are confined to a loop need no locks. Only
 * {@link #execute} may be called from other threads; it never runs the task in the caller's frame.
 */
public interface EventLoop extends Executor {
  /** Returns monotonic time from an arbitrary origin. */
  long getNanoTime();

  /** Runs {@code task} on the loop after at least {@code delayNanos}. */
  ScheduledTask schedule(long delayNanos, Runnable task);

  /**
   * Lets the loop delay input and the tasks of other threads by up to {@code intervalNanos}, in
   * order to handle them in one wake-up. Scheduled tasks are not delayed. A loop on virtual time
   * has no wake-ups to save.
   */
  default void setPollIntervalNanos(long intervalNanos) {}

  /** Returns whether to offer jobs to {@link #tryRunJobs} now. */
  default boolean needsJobThreads() {
    return false;
  }

  /**
   * Runs all of {@code jobs} on this and other threads, and returns true once they have ended. If
   * that would save no time, it runs none and returns false.
   */
  default boolean tryRunJobs(List<Job> jobs) {
    return false;
  }

  /** A task that has been scheduled. */
  interface ScheduledTask {
    void cancel();
  }
}
