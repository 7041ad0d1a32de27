package dev.mailrun.sdk.internal.worker;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** What the JVM tells about its threads' use of the processors, if it has java.management. */
final class ThreadStates {
  private static final boolean HAS_MANAGEMENT =
      ModuleLayer.boot().findModule("java.management").isPresent();

  private ThreadStates() {}

  /** Returns false if {@link #isComputing} would, and takes far less time. */
  static boolean mayBeComputing(Thread thread) {
    return thread.getState() == Thread.State.RUNNABLE || awaitsLock(thread);
  }

  /**
   * Returns whether {@code thread} executes Java code, or waits for a lock that is free or whose
   * owner does. Further threads would finish no sooner in either case.
   */
  static boolean isComputing(Thread thread) {
    ThreadInfo info = findInfo(thread.threadId());
    if (info == null || !awaitsLock(thread)) {
      return executesJavaCode(info);
    }
    return info.getLockOwnerId() == -1
        ? thread.getState() == Thread.State.BLOCKED || awaitsExclusiveLock(thread)
        : executesJavaCode(findInfo(info.getLockOwnerId()));
  }

  /** Returns the CPU time of the calling thread, or -1 if that is unknown. */
  static long getCurrentCpuNanos() {
    return HAS_MANAGEMENT ? ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() : -1;
  }

  /** A thread that waits for a socket or a file is runnable, but in a native call. */
  private static boolean executesJavaCode(@Nullable ThreadInfo info) {
    return info != null && info.getThreadState() == Thread.State.RUNNABLE && !info.isInNative();
  }

  private static boolean awaitsLock(Thread thread) {
    return thread.getState() == Thread.State.BLOCKED
        || awaitsExclusiveLock(thread)
        || isParkedIn(thread, ReentrantReadWriteLock.class);
  }

  /** A read-write lock without an owner may be held by readers that block. */
  private static boolean awaitsExclusiveLock(Thread thread) {
    return isParkedIn(thread, ReentrantLock.class);
  }

  private static boolean isParkedIn(Thread thread, Class<?> lockClass) {
    Object blocker = LockSupport.getBlocker(thread);
    return blocker != null && blocker.getClass().getNestHost() == lockClass;
  }

  private static @Nullable ThreadInfo findInfo(long threadId) {
    return HAS_MANAGEMENT ? ManagementFactory.getThreadMXBean().getThreadInfo(threadId) : null;
  }
}
