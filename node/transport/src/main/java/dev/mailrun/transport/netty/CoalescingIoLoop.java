package dev.mailrun.transport.netty;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A Netty loop with a minimum interval between polls of its sockets. Within the interval the thread
 * is parked instead of blocked in the selector, so neither a packet nor a task of another thread
 * wakes it, and their senders make no wake-up call. See journal/http-server.md.
 */
final class CoalescingIoLoop extends SingleThreadIoEventLoop {
  /** How long tasks from other threads may run before the loop polls its sockets again. */
  private static final long TASK_QUANTUM_MILLIS = 2;

  final AtomicLong pollIntervalNanos;
  private long lastPollNanos = System.nanoTime();

  CoalescingIoLoop(
      ThreadFactory threadFactory,
      IoHandlerFactory ioHandlerFactory,
      AtomicLong pollIntervalNanos) {
    super(
        null,
        threadFactory,
        ioHandlerFactory,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
    this.pollIntervalNanos = pollIntervalNanos;
  }

  @Override
  protected int runIo() {
    long remainingNanos = lastPollNanos + pollIntervalNanos.get() - System.nanoTime();
    if (remainingNanos > 0 && !hasTasks()) {
      LockSupport.parkNanos(Math.min(remainingNanos, deadlineNanos() - ticker().nanoTime()));
    }
    lastPollNanos = System.nanoTime();
    return super.runIo();
  }
}
