package dev.mailrun.sdk.internal.worker;

import java.util.Iterator;
import java.util.function.Predicate;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Runs user code on platform threads, which the operating system preempts. Virtual threads that
 * compute would keep their carriers, and stall every other handler.
 *
 * <p>Queues are served in turn. A job that blocks never delays another, but only a few jobs of each
 * queue compute at once: more would finish no sooner, and would take the processors from the other
 * queues and from the event loop. {@link StarvationGuard} handles jobs that block and then compute.
 *
 * <p>At most one thread, the searcher, is being woken at a time, and it wakes the next if jobs
 * remain. So a batch of short jobs is finished by the threads that are running already.
 *
 * <p>No job sees a {@link ThreadLocal} value of another. A thread removes its values after each
 * job, and ends if it cannot.
 */
public final class HandlerThreadPool {
  /** Further threads are virtual. */
  private static final int MAX_PLATFORM_THREADS = 4_096;

  static final int MAX_COMPUTING_JOBS = 4 * Runtime.getRuntime().availableProcessors();
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
  private static final StarvationGuard GUARD = StarvationGuard.INSTANCE;

  private final String threadName;
  private final @Nullable ClassLoader contextLoader;
  private final AtomicInteger platformThreadCount = new AtomicInteger();

  /** Guards all of the following fields, and those of the queues. */
  private final ReentrantLock lock = new ReentrantLock();

  private final ArrayDeque<JobQueue> queuesWithJobs = new ArrayDeque<>();
  private final SequencedSet<PoolThread> idleThreads = new LinkedHashSet<>();
  private @Nullable PoolThread searcher;

  /**
   * Creates a pool of daemon threads, which end when they have been idle for 10 seconds. Each job
   * starts with the context class loader that the calling thread has now.
   */
  public HandlerThreadPool(String threadName) {
    this(threadName, Thread.currentThread().getContextClassLoader());
  }

  /** Creates a pool whose jobs start with {@code contextLoader} as their context class loader. */
  public HandlerThreadPool(String threadName, @Nullable ClassLoader contextLoader) {
    this.threadName = threadName;
    this.contextLoader = contextLoader;
  }

  /** Returns a new queue. Its caller bounds the number of jobs. */
  public Executor createQueue() {
    return new JobQueue();
  }

  /** Returns the thread that the caller must wake after unlocking, or null. */
  private @Nullable PoolThread appointSearcher() {
    if (searcher != null || queuesWithJobs.isEmpty()) {
      return null;
    }
    searcher = idleThreads.isEmpty() ? new PoolThread() : idleThreads.removeLast();
    return searcher;
  }

  /** Returns whether long computations fill {@code queue}, if that is a queue of a pool. */
  static boolean isStalled(Executor queue) {
    return queue instanceof JobQueue jobs && jobs.isStalled();
  }

  private final class JobQueue implements Executor {
    final ArrayDeque<Runnable> jobs = new ArrayDeque<>();

    /** The threads that have not been seen to block since they took a job of this queue. */
    final Set<Thread> computingThreads = new LinkedHashSet<>();

    private long lastFullCheckNanos = System.nanoTime();
    private volatile long lastStartNanos = System.nanoTime();

    @Override
    public void execute(Runnable job) {
      PoolThread appointed;
      lock.lock();
      try {
        if (jobs.isEmpty()) {
          queuesWithJobs.add(this);
        }
        jobs.add(job);
        appointed = appointSearcher();
      } finally {
        lock.unlock();
      }
      if (appointed != null) {
        appointed.wake();
      }
    }

    boolean isStalled() {
      if (2 * (System.nanoTime() - lastStartNanos) <= HandlerScheduler.QUEUE_TIMEOUT_NANOS) {
        return false;
      }
      lock.lock();
      try {
        return !canStartJob();
      } finally {
        lock.unlock();
      }
    }

    boolean canStartJob() {
      removeBlockedThreads(ThreadStates::mayBeComputing);
      if (computingThreads.size() >= MAX_COMPUTING_JOBS
          && System.nanoTime() - lastFullCheckNanos >= POLL_INTERVAL_NANOS) {
        removeBlockedThreads(ThreadStates::isComputing);
        lastFullCheckNanos = System.nanoTime();
      }
      return computingThreads.size() < MAX_COMPUTING_JOBS;
    }

    /** Stops as soon as it is certain that the queue is at its limit. */
    private void removeBlockedThreads(Predicate<Thread> isComputing) {
      if (computingThreads.size() < MAX_COMPUTING_JOBS) {
        return;
      }
      int computingCount = 0;
      for (Iterator<Thread> threads = computingThreads.iterator();
          computingCount < MAX_COMPUTING_JOBS && threads.hasNext(); ) {
        if (isComputing.test(threads.next())) {
          computingCount++;
        } else {
          threads.remove();
        }
      }
    }
  }

  private final class PoolThread extends StarvationGuard.GuardedThread implements Runnable {
    private final AtomicBoolean woken = new AtomicBoolean();
    private volatile @Nullable Thread thread;
    private volatile @Nullable JobQueue lastQueue;

    @Override
    boolean hasJob() {
      return lastQueue != null;
    }

    @Override
    void markComputing() {
      lock.lock();
      try {
        JobQueue queue = lastQueue;
        if (queue != null) {
          queue.computingThreads.add(requireNonNull(thread));
        }
      } finally {
        lock.unlock();
      }
    }

    void wake() {
      if (thread != null) {
        woken.set(true);
        LockSupport.unpark(thread);
      } else {
        GUARD.runAtNormalPriority(this::startThread);
      }
    }

    private void startThread() {
      if (!startPlatformThread()) {
        Thread.ofVirtual().name(threadName).inheritInheritableThreadLocals(false).start(this);
      }
    }

    private boolean startPlatformThread() {
      if (platformThreadCount.get() >= MAX_PLATFORM_THREADS) {
        return false;
      }
      try {
        Thread.ofPlatform()
            .name(threadName)
            .daemon()
            .inheritInheritableThreadLocals(false)
            .start(this);
      } catch (OutOfMemoryError threadLimitReached) {
        return false;
      }
      platformThreadCount.incrementAndGet();
      return true;
    }

    @Override
    public void run() {
      Thread current = Thread.currentThread();
      thread = current;
      try {
        GUARD.addCurrentThread(this);
        while (runNextJob()) {
          Thread.interrupted();
        }
      } finally {
        GUARD.removeCurrentThread();
        if (!current.isVirtual()) {
          platformThreadCount.decrementAndGet();
        }
      }
    }

    /** Runs one job, or waits. Returns false if the thread must end. */
    private boolean runNextJob() {
      Runnable job;
      PoolThread appointed = null;
      long parkNanos = IDLE_TIMEOUT_NANOS;
      lock.lock();
      try {
        if (idleThreads.remove(this)) {
          return false;
        }
        job = takeJob();
        searcher = searcher == this ? null : searcher;
        if (job != null) {
          appointed = appointSearcher();
        } else if (searcher == null && !queuesWithJobs.isEmpty()) {
          searcher = this;
          parkNanos = POLL_INTERVAL_NANOS;
        } else {
          idleThreads.add(this);
        }
      } finally {
        lock.unlock();
      }
      if (appointed != null) {
        appointed.wake();
      }
      if (job == null) {
        awaitWakeUp(parkNanos);
        return true;
      }
      Thread.currentThread().setContextClassLoader(contextLoader);
      job.run();
      // A thread that ends here is no searcher, and canStartJob removes it from computingThreads.
      return !hasLowPriority() && ThreadLocalCleaner.removeValues();
    }

    private void awaitWakeUp(long timeoutNanos) {
      long deadlineNanos = System.nanoTime() + timeoutNanos;
      while (!woken.getAndSet(false) && deadlineNanos - System.nanoTime() > 0) {
        Thread.interrupted();
        LockSupport.parkNanos(deadlineNanos - System.nanoTime());
      }
    }

    private @Nullable Runnable takeJob() {
      JobQueue previousQueue = lastQueue;
      if (previousQueue != null) {
        previousQueue.computingThreads.remove(Thread.currentThread());
        lastQueue = null;
      }
      for (int remaining = queuesWithJobs.size(); remaining > 0; remaining--) {
        JobQueue queue = queuesWithJobs.removeFirst();
        Runnable job = queue.canStartJob() ? queue.jobs.removeFirst() : null;
        if (!queue.jobs.isEmpty()) {
          queuesWithJobs.add(queue);
        }
        if (job != null) {
          queue.computingThreads.add(Thread.currentThread());
          queue.lastStartNanos = System.nanoTime();
          lastQueue = queue;
          return job;
        }
      }
      return null;
    }
  }
}
