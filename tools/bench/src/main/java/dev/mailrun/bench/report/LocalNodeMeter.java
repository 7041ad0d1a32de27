package dev.mailrun.bench.report;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Measures nodes on this Linux machine between two samples, without blocking the caller: the CPU
 * time and the disk bytes of each group of threads, and the size of their data directories. A
 * process or thread that has ended counts as zero.
 */
public final class LocalNodeMeter {
  static final String MEMORY_LIMIT = "nodes.memoryLimitBytes";
  static final String THREAD_PREFIX = "thread.";
  static final String CPU_NANOS = ".cpuNanos";
  static final String READ_BYTES = ".readBytes";
  static final String WRITTEN_BYTES = ".writtenBytes";

  private static final Path CGROUP_ROOT = Path.of("/sys/fs/cgroup");

  /** Version 1 of cgroups shows no limit as a number near 2^63. */
  private static final long MAX_MEMORY_LIMIT = 1L << 60;

  private record Sample(Map<String, Long> counters, long storedBytes) {}

  private final List<Path> processDirectories;
  private final List<Path> dataDirectories;
  private CompletableFuture<Sample> firstSample = new CompletableFuture<>();
  private CompletableFuture<Sample> lastSample = new CompletableFuture<>();

  public LocalNodeMeter(List<Long> pids, List<Path> dataDirectories) {
    this.processDirectories = pids.stream().map(pid -> Path.of("/proc/" + pid)).toList();
    this.dataDirectories = dataDirectories;
  }

  public void start() {
    firstSample = CompletableFuture.supplyAsync(this::takeSample);
  }

  public void stop() {
    lastSample = CompletableFuture.supplyAsync(this::takeSample);
  }

  /** Requires both samples. */
  public void addUsage(Summary summary) {
    Sample first = firstSample.join();
    Sample last = lastSample.join();
    last.counters.forEach(
        (name, value) ->
            summary.addMaximum(name, Math.max(0, value - first.counters.getOrDefault(name, 0L))));
    summary.addMaximum("nodes.firstStoredBytes", first.storedBytes);
    summary.addMaximum("nodes.lastStoredBytes", last.storedBytes);
    List<Long> limits = processDirectories.stream().map(LocalNodeMeter::readMemoryLimit).toList();
    if (!limits.contains(0L)) {
      limits.forEach(limit -> summary.addMaximum(MEMORY_LIMIT, limit));
    }
  }

  private Sample takeSample() {
    Map<String, Long> counters = new HashMap<>();
    for (Path process : processDirectories) {
      addIoCounters(process, "nodes", counters);
      listFiles(process.resolve("task").toFile())
          .forEach(thread -> addThreadCounters(thread.toPath(), counters));
    }
    long storedBytes = dataDirectories.stream().mapToLong(path -> sumSizes(path.toFile())).sum();
    return new Sample(counters, storedBytes);
  }

  /** Threads whose names differ only in a final number form a group. */
  private static void addThreadCounters(Path thread, Map<String, Long> counters) {
    for (String name : readLines(thread.resolve("comm"))) {
      String group = THREAD_PREFIX + name.replaceFirst("[-# ]*\\d*$", "").replace(' ', '-');
      for (String line : readLines(thread.resolve("schedstat"))) {
        counters.merge(group + CPU_NANOS, Long.parseLong(line.split(" ", 2)[0]), Long::sum);
      }
      addIoCounters(thread, group, counters);
    }
  }

  private static void addIoCounters(Path task, String prefix, Map<String, Long> counters) {
    Map<String, String> suffixes = Map.of("read_bytes", READ_BYTES, "write_bytes", WRITTEN_BYTES);
    for (String line : readLines(task.resolve("io"))) {
      String[] fields = line.split(": ", 2);
      if (suffixes.containsKey(fields[0])) {
        counters.merge(prefix + suffixes.get(fields[0]), Long.parseLong(fields[1]), Long::sum);
      }
    }
  }

  /** Returns the limit of the process's own memory cgroup, or 0 if that has none. */
  private static long readMemoryLimit(Path process) {
    for (String line : readLines(process.resolve("cgroup"))) {
      String[] fields = line.split(":", 3);
      String file = fields[1].isEmpty() ? "memory.max" : "memory.limit_in_bytes";
      for (String limit : readLines(Path.of(CGROUP_ROOT.toString(), fields[1], fields[2], file))) {
        if (!limit.equals("max") && Long.parseLong(limit) < MAX_MEMORY_LIMIT) {
          return Long.parseLong(limit);
        }
      }
    }
    return 0;
  }

  /** Unlike {@link Files#walk}, this tolerates files that are deleted meanwhile. */
  private static long sumSizes(File file) {
    return file.isDirectory()
        ? listFiles(file).mapToLong(LocalNodeMeter::sumSizes).sum()
        : file.length();
  }

  private static Stream<File> listFiles(File directory) {
    return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
  }

  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException absent) {
      return List.of();
    }
  }
}
