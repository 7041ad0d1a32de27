package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.mailrun.transport.netty.NettyEventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Averages the CPU use of the process and of the event loop, on which it must be used. */
final class CpuLoadMeter {
  private static final long TIME_CONSTANT_NANOS = SECONDS.toNanos(5);

  private final OperatingSystemMXBean system =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private long lastPollNanos = System.nanoTime();
  private long lastProcessNanos = system.getProcessCpuTime();
  private final NettyEventLoop loop;
  private long lastLoopNanos;

  /** A process that starts is busy. */
  private double load = 1;

  CpuLoadMeter(NettyEventLoop loop) {
    this.loop = loop;
    lastLoopNanos = readLoopNanos();
  }

  /** A loop that waits for its jobs uses no CPU, but can take no other work either. */
  long readLoopNanos() {
    return threads.getCurrentThreadCpuTime() + loop.getJobWaitNanos();
  }

  /** Returns the use of the loop's core or of all cores, whichever is higher. */
  int pollLoadPercent() {
    long elapsedNanos = System.nanoTime() - lastPollNanos;
    long processNanos = system.getProcessCpuTime() - lastProcessNanos;
    long loopNanos = readLoopNanos() - lastLoopNanos;
    lastPollNanos += elapsedNanos;
    lastProcessNanos += processNanos;
    lastLoopNanos += loopNanos;
    long busyNanos = Math.max(loopNanos, processNanos / coreCount);
    load = (load * TIME_CONSTANT_NANOS + busyNanos) / (TIME_CONSTANT_NANOS + elapsedNanos);
    return (int) (100 * load);
  }
}
