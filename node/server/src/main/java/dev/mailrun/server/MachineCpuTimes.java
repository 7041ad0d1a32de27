package dev.mailrun.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Reads from Linux how busy the cores are on which this process may run. That includes other
 * processes, the kernel's work on packets, and the time that a hypervisor takes. Threads of low
 * priority yield to the node, so their user time counts as idle.
 */
final class MachineCpuTimes {
  private static final String ALLOWED_CORES_PREFIX = "Cpus_allowed_list:";
  private static final Pattern CORE_RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");

  /** A line of {@code /proc/stat}, as proc_stat(5) describes it. */
  private static final Pattern CORE_LINE =
      Pattern.compile(
          "cpu(?<core>\\d+) (?<user>\\d+) (?<nice>\\d+) (?<system>\\d+) (?<idle>\\d+)"
              + " (?<iowait>\\d+) (?<irq>\\d+) (?<softirq>\\d+) (?<steal>\\d+)");

  private record Ticks(long busyCount, long totalCount) {}

  private final Path procDirectory;
  private Ticks lastTicks;

  MachineCpuTimes(Path procDirectory) {
    this.procDirectory = procDirectory;
    lastTicks = readTicks();
  }

  /** Returns the busy fraction since the previous call, or 0 if the system does not report it. */
  double pollUtilization() {
    Ticks previous = lastTicks;
    lastTicks = readTicks();
    long totalCount = lastTicks.totalCount - previous.totalCount;
    return totalCount <= 0
        ? 0
        : Math.clamp((double) (lastTicks.busyCount - previous.busyCount) / totalCount, 0, 1);
  }

  private Ticks readTicks() {
    long busyCount = 0;
    long totalCount = 0;
    try {
      BitSet allowedCores = readAllowedCores();
      for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
        Matcher core = CORE_LINE.matcher(line);
        if (core.lookingAt() && allowedCores.get(Integer.parseInt(core.group("core")))) {
          long coreBusyCount = sumGroups(core, "user", "system", "irq", "softirq", "steal");
          busyCount += coreBusyCount;
          totalCount += coreBusyCount + sumGroups(core, "nice", "idle", "iowait");
        }
      }
    } catch (IOException | NumberFormatException e) {
      LoggerFactory.getLogger(MachineCpuTimes.class).debug("Cannot read the cores' times", e);
      return new Ticks(0, 0);
    }
    return new Ticks(busyCount, totalCount);
  }

  private static long sumGroups(Matcher matcher, String... names) {
    return Arrays.stream(names).map(matcher::group).mapToLong(Long::parseLong).sum();
  }

  /** Parses a list such as {@code 0-3,8}. */
  private BitSet readAllowedCores() throws IOException {
    var cores = new BitSet();
    for (String line : Files.readAllLines(procDirectory.resolve("self/status"), ISO_8859_1)) {
      if (line.startsWith(ALLOWED_CORES_PREFIX)) {
        for (Matcher range = CORE_RANGE.matcher(line); range.find(); ) {
          int last = Integer.parseInt(range.group(range.group(2) == null ? 1 : 2));
          cores.set(Integer.parseInt(range.group(1)), last + 1);
        }
      }
    }
    return cores;
  }
}
