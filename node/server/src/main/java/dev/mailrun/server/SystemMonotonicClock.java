package dev.mailrun.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.mailrun.cluster.time.MachineClocks;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Nanoseconds that include suspensions of the machine and that NTP does not slew, confined to one
 * thread. {@link System#nanoTime} has neither property. Linux has no such clock, so this adds the
 * suspended time, {@code CLOCK_BOOTTIME - CLOCK_MONOTONIC}, to {@code CLOCK_MONOTONIC_RAW}.
 */
public final class SystemMonotonicClock implements LongSupplier {
  static final int CLOCK_MONOTONIC = 1;
  static final int CLOCK_MONOTONIC_RAW = 4;
  public static final int CLOCK_BOOTTIME = 7;
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path NAMESPACE_OFFSETS_FILE = Path.of("/proc/self/timens_offsets");

  private final IntToLongFunction readClock;
  private long suspendedNanos = Long.MIN_VALUE;

  /** {@code readClock} returns the nanoseconds of a Linux clock ID. */
  public SystemMonotonicClock(IntToLongFunction readClock) {
    this.readClock = readClock;
    // The first native calls are slow, and underestimate the difference.
    for (int count = 0; count < 10; count++) {
      updateSuspendedTime();
    }
  }

  /** Uses {@link System#nanoTime} on other systems than Linux. */
  static MachineClocks createMachineClocks() {
    return createMachineClocks(NAMESPACE_OFFSETS_FILE);
  }

  static MachineClocks createMachineClocks(Path namespaceOffsetsFile) {
    long offsetNanos = readNamespaceOffsetNanos(namespaceOffsetsFile);
    LongSupplier monotonicNanos =
        System.getProperty("os.name").equals("Linux")
            ? new SystemMonotonicClock(new LinuxClocks())
            : System::nanoTime;
    return new MachineClocks(
        System::currentTimeMillis, () -> monotonicNanos.getAsLong() - offsetNanos, readBootId());
  }

  /** A time namespace adds this to the uptime, but keeps the boot ID of its host. */
  private static long readNamespaceOffsetNanos(Path offsetsFile) {
    try {
      String offsets = String.join(" ", Files.readAllLines(offsetsFile));
      Matcher matcher = Pattern.compile("boottime +(-?\\d+) +(\\d+)").matcher(offsets);
      return matcher.find()
          ? Long.parseLong(matcher.group(1)) * 1_000_000_000 + Long.parseLong(matcher.group(2))
          : 0;
    } catch (IOException _) {
      // A system without time namespaces has no such file.
      return 0;
    }
  }

  /** Containers share the ID and the monotonic clock of their host. */
  public static long readBootId() {
    try {
      return UUID.fromString(String.join("", Files.readAllLines(BOOT_ID_FILE)))
          .getLeastSignificantBits();
    } catch (IOException | IllegalArgumentException _) {
      return MachineClocks.UNKNOWN_BOOT_ID;
    }
  }

  @Override
  public long getAsLong() {
    updateSuspendedTime();
    return readClock.applyAsLong(CLOCK_MONOTONIC_RAW) + suspendedNanos;
  }

  /** In this order of reads, a preemption only lowers the difference, so the maximum is exact. */
  private void updateSuspendedTime() {
    long bootNanos = readClock.applyAsLong(CLOCK_BOOTTIME);
    suspendedNanos = Math.max(suspendedNanos, bootNanos - readClock.applyAsLong(CLOCK_MONOTONIC));
  }

  private static final class LinuxClocks implements IntToLongFunction {
    @SuppressWarnings("restricted")
    private static final MethodHandle CLOCK_GETTIME =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
                Linker.Option.critical(true));

    private final long[] timespec = new long[2];
    private final MemorySegment segment = MemorySegment.ofArray(timespec);

    @Override
    public long applyAsLong(int clockId) {
      int status;
      try {
        status = (int) CLOCK_GETTIME.invokeExact(clockId, segment);
      } catch (Throwable e) {
        throw new IllegalStateException("Cannot call clock_gettime", e);
      }
      if (status != 0) {
        throw new IllegalStateException("clock_gettime failed for clockId " + clockId);
      }
      return timespec[0] * 1_000_000_000 + timespec[1];
    }
  }
}
