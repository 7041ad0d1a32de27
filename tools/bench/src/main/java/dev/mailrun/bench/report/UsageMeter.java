package dev.mailrun.bench.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Measures the CPU microseconds of a group of processes, or the I/O of disks, between two samples,
 * without blocking the caller. A process that is missing from either sample, or that restarted,
 * counts as zero.
 */
public final class UsageMeter {
  private static final Pattern CPU_METRIC =
      Pattern.compile("^process_cpu_seconds_total\\S* (\\S+)$", Pattern.MULTILINE);
  private static final long SAMPLE_TIMEOUT_SECONDS = 5;
  private static final long MISSING = -1;

  private final Supplier<List<CompletableFuture<Long>>> sampler;
  private List<CompletableFuture<Long>> firstSample = List.of();
  private List<CompletableFuture<Long>> lastSample = List.of();

  private UsageMeter(Supplier<List<CompletableFuture<Long>>> sampler) {
    this.sampler = sampler;
  }

  /** Measures processes on this machine. */
  public static UsageMeter ofProcesses(List<Long> pids) {
    return new UsageMeter(
        () ->
            pids.stream()
                .map(pid -> CompletableFuture.supplyAsync(() -> readProcessMicros(pid)))
                .toList());
  }

  /** Measures nodes through the text of their metrics pages. */
  public static UsageMeter ofMetrics(Supplier<List<CompletableFuture<String>>> pageFetcher) {
    return new UsageMeter(
        () ->
            pageFetcher.get().stream()
                .map(page -> page.thenApply(UsageMeter::parseMicros))
                .toList());
  }

  /** Returns meters by their name in a summary, for the stat files of Linux block devices. */
  public static Map<String, UsageMeter> ofDisks(List<Path> statFiles) {
    return Map.of(
        "disk.reads",
        ofColumn(statFiles, 0),
        "disk.readSectors",
        ofColumn(statFiles, 2),
        "disk.writes",
        ofColumn(statFiles, 4),
        "disk.writtenSectors",
        ofColumn(statFiles, 6));
  }

  private static UsageMeter ofColumn(List<Path> files, int columnIndex) {
    return new UsageMeter(
        () ->
            files.stream()
                .map(file -> CompletableFuture.supplyAsync(() -> readColumn(file, columnIndex)))
                .toList());
  }

  private static long readColumn(Path file, int columnIndex) {
    try {
      return Long.parseLong(Files.readString(file).strip().split(" +", -1)[columnIndex]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void start() {
    firstSample = takeSample();
  }

  public void stop() {
    lastSample = takeSample();
  }

  public long getUsage() {
    long total = 0;
    for (int index = 0; index < lastSample.size(); index++) {
      long first = firstSample.get(index).join();
      if (first != MISSING) {
        total += Math.max(0, lastSample.get(index).join() - first);
      }
    }
    return total;
  }

  private List<CompletableFuture<Long>> takeSample() {
    return sampler.get().stream()
        .map(value -> value.orTimeout(SAMPLE_TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .map(value -> value.exceptionally(_ -> MISSING))
        .toList();
  }

  private static long readProcessMicros(long pid) {
    Duration cpuTime = ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow();
    return TimeUnit.MICROSECONDS.convert(cpuTime);
  }

  private static long parseMicros(String metricsPage) {
    Matcher matcher = CPU_METRIC.matcher(metricsPage);
    return matcher.find() ? (long) (Double.parseDouble(matcher.group(1)) * 1e6) : MISSING;
  }
}
