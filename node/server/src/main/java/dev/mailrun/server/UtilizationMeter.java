package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.file.Path;
import java.util.function.LongSupplier;

/** Measures how short of CPU the node loop is, on which it must be created and used. */
final class UtilizationMeter {
  /** The kernel counts a core's time in ticks of 10 ms. */
  private static final long MACHINE_WINDOW_NANOS = SECONDS.toNanos(1);

  private final LongSupplier loopBusyNanos;
  private final MachineCpuTimes machine;
  private long lastPollNanos = System.nanoTime();
  private long lastMachinePollNanos = lastPollNanos;
  private long lastLoopNanos;
  private double machineUtilization;

  UtilizationMeter(LongSupplier loopBusyNanos, Path procDirectory) {
    this.loopBusyNanos = loopBusyNanos;
    this.machine = new MachineCpuTimes(procDirectory);
    lastLoopNanos = loopBusyNanos.getAsLong();
  }

  /** Returns the recent utilization of the loop or of the machine, whichever is higher. */
  double pollUtilization() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastMachinePollNanos >= MACHINE_WINDOW_NANOS) {
      lastMachinePollNanos = nowNanos;
      machineUtilization = machine.pollUtilization();
    }
    long loopNanos = loopBusyNanos.getAsLong();
    double loopUtilization = (double) (loopNanos - lastLoopNanos) / (nowNanos - lastPollNanos);
    lastPollNanos = nowNanos;
    lastLoopNanos = loopNanos;
    return Math.max(loopUtilization, machineUtilization);
  }
}
