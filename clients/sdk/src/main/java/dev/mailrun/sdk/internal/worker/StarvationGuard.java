package dev.mailrun.sdk.internal.worker;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps steps that wake up together from starving the event loops of this process, which send the
 * heartbeats. No limit on starts can prevent that, because a step that blocks does not show how
 * much it will compute afterwards.
 *
 * <p>While the pools have many threads, a thread of this class measures how late it wakes up. If
 * runnable jobs are the cause, it lowers the priority of all jobs in progress. Linux cannot undo
 * that without privileges, so those threads end with their jobs.
 */
final class StarvationGuard {
  /** With time slices of 3 ms, 16 runnable threads on a core delay another by about 50 ms. */
  static final StarvationGuard INSTANCE =
      new StarvationGuard(16 * Runtime.getRuntime().availableProcessors());

  private static final Logger LOG = LoggerFactory.getLogger(StarvationGuard.class);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long IDLE_INTERVAL_NANOS = MILLISECONDS.toNanos(10_000);
  private static final int SAMPLED_THREAD_COUNT = 8;

  /** A thread of a pool. */
  abstract static class GuardedThread {
    private int kernelThreadId = LinuxThreads.NO_THREAD_ID;
    private volatile boolean hasLowPriority;

    abstract boolean hasJob();

    /** Counts the job against the limit of computing jobs again, although it has blocked. */
    abstract void markComputing();

    final boolean hasLowPriority() {
      return hasLowPriority;
    }
  }

  private final int maxRunnableCount;
  private final Map<Thread, GuardedThread> threads = new ConcurrentHashMap<>();
  private final Queue<Runnable> threadStarts = new ConcurrentLinkedQueue<>();

  /** Exists from the time at which the pools have many threads until they have none. */
  private volatile @Nullable Thread guardThread;

  StarvationGuard(int maxRunnableCount) {
    this.maxRunnableCount = maxRunnableCount;
  }

  void addCurrentThread(GuardedThread guarded) {
    if (!Thread.currentThread().isVirtual()) {
      guarded.kernelThreadId = LinuxThreads.getCurrentThreadId();
      threads.put(Thread.currentThread(), guarded);
    }
    if (threads.size() > maxRunnableCount) {
      LockSupport.unpark(guardThread == null ? startGuard() : guardThread);
    }
  }

  private synchronized @Nullable Thread startGuard() {
    if (guardThread == null) {
      try {
        guardThread =
            Thread.ofPlatform()
                .name("mailrun-starvation-guard")
                .daemon()
                .inheritInheritableThreadLocals(false)
                .start(this::runGuard);
      } catch (OutOfMemoryError threadLimitReached) {
        return null;
      }
    }
    return guardThread;
  }

  private synchronized boolean tryStopGuard() {
    boolean isUnused = threads.isEmpty() && threadStarts.isEmpty();
    if (isUnused) {
      guardThread = null;
    }
    return isUnused;
  }

  void removeCurrentThread() {
    threads.remove(Thread.currentThread());
  }

  boolean isPoolThread() {
    return threads.containsKey(Thread.currentThread());
  }

  /** Runs {@code startThread} at the normal priority, because a new thread inherits that. */
  void runAtNormalPriority(Runnable startThread) {
    GuardedThread current = threads.get(Thread.currentThread());
    if (current != null && current.hasLowPriority) {
      threadStarts.add(startThread);
      LockSupport.unpark(guardThread);
    } else {
      startThread.run();
    }
  }

  private void runGuard() {
    LinuxThreads linux = LinuxThreads.link();
    while (!tryStopGuard()) {
      for (Runnable start = threadStarts.poll(); start != null; start = threadStarts.poll()) {
        start.run();
      }
      if (threads.size() <= maxRunnableCount) {
        LockSupport.parkNanos(IDLE_INTERVAL_NANOS);
      } else if (measureDelayNanos() > MAX_DELAY_NANOS) {
        relieveProcessors(linux);
      }
    }
  }

  /** The jobs that wake up during a garbage collection may have little to compute. */
  private static long measureDelayNanos() {
    long startNanos = System.nanoTime();
    long startPauseMillis = ThreadStates.getGcPauseMillis();
    LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    long pauseNanos = MILLISECONDS.toNanos(ThreadStates.getGcPauseMillis() - startPauseMillis);
    return System.nanoTime() - startNanos - POLL_INTERVAL_NANOS - pauseNanos;
  }

  /** Does nothing if too few jobs are runnable, as when other processes cause the delay. */
  void relieveProcessors(@Nullable LinuxThreads linux) {
    List<Thread> runnable = new ArrayList<>();
    for (Map.Entry<Thread, GuardedThread> entry : threads.entrySet()) {
      if (entry.getKey().getState() == Thread.State.RUNNABLE && !entry.getValue().hasLowPriority) {
        runnable.add(entry.getKey());
      }
    }
    if (runnable.size() <= maxRunnableCount
        || estimateCount(runnable, linux == null ? ThreadStates::isComputing : this::needsProcessor)
            <= maxRunnableCount) {
      return;
    }
    for (GuardedThread guarded : threads.values()) {
      if (linux != null && guarded.hasJob() && !guarded.hasLowPriority) {
        guarded.hasLowPriority = true;
        linux.lowerPriority(guarded.kernelThreadId);
      }
    }
    for (Map.Entry<Thread, GuardedThread> entry : threads.entrySet()) {
      if (entry.getKey().getState() == Thread.State.RUNNABLE) {
        entry.getValue().markComputing();
      }
    }
    if (linux != null) {
      LOG.warn(
          "{} handlers and steps need a processor at once. Those in progress continue at the lowest"
              + " priority, so that heartbeats are sent in time",
          runnable.size());
    }
  }

  private boolean needsProcessor(Thread thread) {
    GuardedThread guarded = threads.get(thread);
    return guarded != null && LinuxThreads.isRunnable(guarded.kernelThreadId);
  }

  private static int estimateCount(List<Thread> candidates, Predicate<Thread> filter) {
    int matchCount = 0;
    for (int index = 0; index < SAMPLED_THREAD_COUNT; index++) {
      Thread sampled = candidates.get(index * candidates.size() / SAMPLED_THREAD_COUNT);
      matchCount += filter.test(sampled) ? 1 : 0;
    }
    return matchCount * candidates.size() / SAMPLED_THREAD_COUNT;
  }
}
