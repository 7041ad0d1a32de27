package dev.mailrun.bench.report;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Measures the CPU time of a group of processes between two samples, without blocking the caller. A
 * process that is missing from either sample, or that restarted, counts as zero.
 */
public final class CpuMeter {
  private static final Pattern CPU_METRIC =
      Pattern.compile("^process_cpu_seconds_total\\S* (\\S+)$", Pattern.MULTILINE);
  private static final long SAMPLE_TIMEOUT_SECONDS = 5;
  private static final long MISSING = -1;

  private final Supplier<List<CompletableFuture<Long>>> microsSampler;
  private List<CompletableFuture<Long>> firstSample = List.of();
  private List<CompletableFuture<Long>> lastSample = List.of();

  private CpuMeter(Supplier<List<CompletableFuture<Long>>> microsSampler) {
    this.microsSampler = microsSampler;
  }

  /** Measures processes on this machine. */
  public static CpuMeter ofProcesses(List<Long> pids) {
    return new CpuMeter(
        () ->
            pids.stream()
                .map(pid -> CompletableFuture.supplyAsync(() -> readProcessMicros(pid)))
                .toList());
  }

  /** Measures nodes through the text of their metrics pages. */
  public static CpuMeter ofMetrics(Supplier<List<CompletableFuture<String>>> pageFetcher) {
    return new CpuMeter(
        () ->
            pageFetcher.get().stream().map(page -> page.thenApply(CpuMeter::parseMicros)).toList());
  }

  public void start() {
    firstSample = takeSample();
  }

  public void stop() {
    lastSample = takeSample();
  }

  public long getUsedMicros() {
    long totalMicros = 0;
    for (int index = 0; index < lastSample.size(); index++) {
      long firstMicros = firstSample.get(index).join();
      if (firstMicros != MISSING) {
        totalMicros += Math.max(0, lastSample.get(index).join() - firstMicros);
      }
    }
    return totalMicros;
  }

  private List<CompletableFuture<Long>> takeSample() {
    return microsSampler.get().stream()
        .map(micros -> micros.orTimeout(SAMPLE_TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .map(micros -> micros.exceptionally(_ -> MISSING))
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
