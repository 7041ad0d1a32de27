package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs user code on platform threads, which the operating system preempts. Virtual threads that
 * compute would keep their carriers, and stall every other handler.
 *
 * <p>Queues are served in turn. A job that blocks never delays another, but only a few jobs of each
 * queue compute at once: more would finish no sooner, and would take the processors from the other
 * queues and from the event loop. A job that computes after it has blocked delays no other job, but
 * counts for {@link #isOverloaded}.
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

  /** With time slices of 4 ms, this many threads delay the event loop by 64 ms. */
  static final int MAX_RESUMED_JOBS = 16 * Runtime.getRuntime().availableProcessors();

  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private record SubmittedJob(JobQueue queue, Runnable job) {}

  private final String threadName;
  private final @Nullable ClassLoader contextLoader;
  private final AtomicInteger platformThreadCount = new AtomicInteger();

  /** The event loop must not wait for {@link #lock}, whose holder may be waiting for a core. */
  private final Queue<SubmittedJob> submittedJobs = new ConcurrentLinkedQueue<>();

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

  /** Whoever adds a submitted job or releases the lock calls it, so that no job is left behind. */
  private void enqueueSubmittedJobs() {
    while (!submittedJobs.isEmpty() && lock.tryLock()) {
      PoolThread appointed;
      try {
        for (var next = submittedJobs.poll(); next != null; next = submittedJobs.poll()) {
          if (next.queue.jobs.isEmpty()) {
            queuesWithJobs.add(next.queue);
          }
          next.queue.jobs.add(next.job);
        }
        appointed = appointSearcher();
      } finally {
        lock.unlock();
      }
      if (appointed != null) {
        appointed.wake();
      }
    }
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

  /** Returns whether {@link #MAX_RESUMED_JOBS} jobs of {@code queue} compute after blocking. */
  static boolean isOverloaded(Executor queue) {
    return queue instanceof JobQueue jobs && jobs.isOverloaded();
  }

  private final class JobQueue implements Executor {
    final ArrayDeque<Runnable> jobs = new ArrayDeque<>();

    /** The threads that have not been seen to block since they took a job of this queue. */
    final Set<Thread> computingThreads = new LinkedHashSet<>();

    /** The threads that have been seen to block, and then to compute. */
    final Set<Thread> resumedThreads = new LinkedHashSet<>();

    /** The other threads with a job of this queue. */
    final SequencedSet<Thread> blockedThreads = new LinkedHashSet<>();

    private long lastFullCheckNanos = System.nanoTime();
    private long lastOverloadCheckNanos = System.nanoTime();
    private volatile boolean wasOverloaded;
    private volatile long lastStartNanos = System.nanoTime();

    @Override
    public void execute(Runnable job) {
      submittedJobs.add(new SubmittedJob(this, job));
      enqueueSubmittedJobs();
    }

    boolean isStalled() {
      if (2 * (System.nanoTime() - lastStartNanos) <= HandlerScheduler.QUEUE_TIMEOUT_NANOS
          || !lock.tryLock()) {
        return false;
      }
      try {
        return !canStartJob();
      } finally {
        lock.unlock();
        enqueueSubmittedJobs();
      }
    }

    /** Returns the previous result while another thread holds the lock. */
    boolean isOverloaded() {
      if (lock.tryLock()) {
        try {
          if (System.nanoTime() - lastOverloadCheckNanos >= POLL_INTERVAL_NANOS) {
            removeBlockedThreads(resumedThreads, MAX_RESUMED_JOBS, ThreadStates::isComputing);
            wasOverloaded = resumedThreads.size() >= MAX_RESUMED_JOBS;
            lastOverloadCheckNanos = System.nanoTime();
          }
        } finally {
          lock.unlock();
          enqueueSubmittedJobs();
        }
      }
      return wasOverloaded;
    }

    /** Also examines one blocked thread, which may have resumed. */
    void onJobStart() {
      lastStartNanos = System.nanoTime();
      computingThreads.add(Thread.currentThread());
      if (!blockedThreads.isEmpty()) {
        Thread examined = blockedThreads.removeFirst();
        if (ThreadStates.mayBeComputing(examined) && ThreadStates.isComputing(examined)) {
          resumedThreads.add(examined);
        } else if (examined.isAlive()) {
          blockedThreads.add(examined);
        }
      }
    }

    void onJobEnd() {
      if (!computingThreads.remove(Thread.currentThread())
          && !resumedThreads.remove(Thread.currentThread())) {
        blockedThreads.remove(Thread.currentThread());
      }
    }

    boolean canStartJob() {
      removeBlockedThreads(computingThreads, MAX_COMPUTING_JOBS, ThreadStates::mayBeComputing);
      if (computingThreads.size() >= MAX_COMPUTING_JOBS
          && System.nanoTime() - lastFullCheckNanos >= POLL_INTERVAL_NANOS) {
        removeBlockedThreads(computingThreads, MAX_COMPUTING_JOBS, ThreadStates::isComputing);
        lastFullCheckNanos = System.nanoTime();
      }
      return computingThreads.size() < MAX_COMPUTING_JOBS;
    }

    /** Stops as soon as it is certain that {@code maxCount} of {@code candidates} compute. */
    private void removeBlockedThreads(
        Set<Thread> candidates, int maxCount, Predicate<Thread> isComputing) {
      if (candidates.size() < maxCount) {
        return;
      }
      int computingCount = 0;
      for (Iterator<Thread> threads = candidates.iterator();
          computingCount < maxCount && threads.hasNext(); ) {
        Thread thread = threads.next();
        if (isComputing.test(thread)) {
          computingCount++;
        } else {
          threads.remove();
          blockedThreads.add(thread);
        }
      }
    }
  }

  private final class PoolThread implements Runnable {
    private final AtomicBoolean woken = new AtomicBoolean();
    private volatile @Nullable Thread thread;
    private @Nullable JobQueue lastQueue;

    void wake() {
      if (thread != null) {
        woken.set(true);
        LockSupport.unpark(thread);
      } else if (!startPlatformThread()) {
        Thread.ofVirtual().name(threadName).inheritInheritableThreadLocals(false).start(this);
      }
    }

    private boolean startPlatformThread() {
      if (platformThreadCount.get() >= MAX_PLATFORM_THREADS) {
        return false;
      }
      try {
        new StepThread(threadName, this).start();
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
        while (runNextJob()) {
          Thread.interrupted();
        }
      } finally {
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
        enqueueSubmittedJobs();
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
      // A thread that ends here is no searcher, and its queue forgets it.
      return ThreadLocalCleaner.removeValues();
    }

    private void awaitWakeUp(long timeoutNanos) {
      long deadlineNanos = System.nanoTime() + timeoutNanos;
      while (!woken.getAndSet(false) && deadlineNanos - System.nanoTime() > 0) {
        Thread.interrupted();
        LockSupport.parkNanos(deadlineNanos - System.nanoTime());
      }
    }

    private @Nullable Runnable takeJob() {
      if (lastQueue != null) {
        lastQueue.onJobEnd();
        lastQueue = null;
      }
      for (int remaining = queuesWithJobs.size(); remaining > 0; remaining--) {
        JobQueue queue = queuesWithJobs.removeFirst();
        Runnable job = queue.canStartJob() ? queue.jobs.removeFirst() : null;
        if (!queue.jobs.isEmpty()) {
          queuesWithJobs.add(queue);
        }
        if (job != null) {
          queue.onJobStart();
          lastQueue = queue;
          return job;
        }
      }
      return null;
    }
  }
}
