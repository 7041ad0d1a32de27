package dev.mailrun.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.mailrun.transport.netty.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Averages the CPU use of the process and of the event loop, on which it must be used. */
final class CpuLoadMeter {
  private static final long TIME_CONSTANT_NANOS = SECONDS.toNanos(5);
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

  /** It stays open, so that no read needs a descriptor. A kernel without statistics has none. */
  private final @Nullable FileChannel schedulerStatistics;

  private final ByteBuffer buffer = ByteBuffer.allocate(128);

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

  CpuLoadMeter(NettyEventLoop loop) throws IOException {
    schedulerStatistics =
        Files.isReadable(SCHEDULER_STATISTICS) ? FileChannel.open(SCHEDULER_STATISTICS) : null;
    this.loop = loop;
    lastLoopNanos = readLoopNanos();
  }

  /** A loop that waits for its jobs uses no CPU, but can take no other work either. */
  long readLoopNanos() {
    return threads.getCurrentThreadCpuTime() + loop.getJobWaitNanos();
  }

  /** Returns the total time in which the loop had work, whether or not it had a core. */
  @SuppressWarnings("ByteBufferBackingArray")
  long readLoopBusyNanos() {
    if (schedulerStatistics == null) {
      return readLoopNanos();
    }
    try {
      int length = schedulerStatistics.read(buffer.clear(), 0);
      // The second field is the time on a run queue.
      String[] fields = new String(buffer.array(), 0, length, US_ASCII).split(" ", 3);
      return readLoopNanos() + Long.parseLong(fields[1]);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + SCHEDULER_STATISTICS, e);
    }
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
