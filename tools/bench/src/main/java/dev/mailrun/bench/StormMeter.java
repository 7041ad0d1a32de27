package dev.mailrun.bench;

import dev.mailrun.bench.check.RunSample;
import dev.mailrun.bench.model.Storm;
import dev.mailrun.bench.report.Summary;
import dev.mailrun.bench.report.Timeline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Measures one storm: when a sample of its runs is decided and purged, and the live sends. */
final class StormMeter {
  private final Storm storm;
  private final int deadlineSecond;
  private final RunSample sample;
  private final Duration timeout;
  private final CompletableFuture<Long> decisionDelayMillis;
  private @Nullable CompletableFuture<Long> purgeDelayMillis;
  private int purgeSecond;

  /** {@code deadlineSecond} counts from the start of the warm-up. */
  StormMeter(Storm storm, int deadlineSecond, RunSample sample, Duration timeout) {
    this.storm = storm;
    this.deadlineSecond = deadlineSecond;
    this.sample = sample;
    this.timeout = timeout;
    decisionDelayMillis =
        measureDelay(
            storm.deadlineMillis() + storm.spreadMillis(),
            () -> sample.awaitDecisions(timeout).join());
  }

  /** Also measures the time from the earliest possible purge until the sample is missing. */
  void schedulePurgeMeasurement(Duration runRetention) {
    purgeSecond = deadlineSecond + (int) runRetention.plusMillis(storm.spreadMillis()).toSeconds();
    purgeDelayMillis =
        measureDelay(
            storm.deadlineMillis() + storm.spreadMillis() + runRetention.toMillis(),
            () -> sample.awaitPurges(timeout).join());
  }

  private static CompletableFuture<Long> measureDelay(long startMillis, Supplier<Long> endMillis) {
    return CompletableFuture.supplyAsync(
        () -> endMillis.get() - startMillis,
        CompletableFuture.delayedExecutor(
            startMillis - System.currentTimeMillis(),
            TimeUnit.MILLISECONDS,
            Thread::startVirtualThread));
  }

  /** Must be called after the storm's runs were checked. */
  void summarize(Timeline timeline, Summary summary) {
    String prefix = storm.name() + ".";
    long handledMillis = summary.getMaxLatencyMicros(prefix + "handled") / 1_000;
    int handledSeconds = (int) ((storm.spreadMillis() + handledMillis) / 1_000) + 1;
    timeline.addTotals(summary, prefix, deadlineSecond, deadlineSecond + handledSeconds);
    summary.addCount(prefix + "waits", storm.runCount());
    summary.addMaximum(prefix + "sampleDecidedMillis", decisionDelayMillis.join());
    if (purgeDelayMillis != null) {
      long delayMillis = purgeDelayMillis.join();
      int endSecond = purgeSecond + (int) (delayMillis / 1_000) + 1;
      timeline.addTotals(summary, prefix + "purge.", purgeSecond, endSecond);
      summary.addMaximum(prefix + "samplePurgedMillis", delayMillis);
    }
  }
}
