package dev.mailrun.bench;

import dev.mailrun.bench.model.ClosedRuns;
import dev.mailrun.bench.model.PreloadManifest;
import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.bench.preload.Preloader;
import dev.mailrun.bench.report.AgedFigures;
import dev.mailrun.storage.StoreSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that fill a stopped cluster with runs, and let the benchmark use them. */
final class PreloadOptions {
  private static final int MAX_CLOSED_RUN_COUNT = 999_999_999;
  private static final int MAX_TEMPLATES_PER_SHIPMENT_AGE = 341;

  @Option(
      names = "--preload",
      description = "Only store runs in the --data-dirs of a new, stopped cluster, for --manifest.")
  boolean preloads;

  @Option(
      names = "--manifest",
      paramLabel = "FILE",
      description = "The runs of --preload, which the benchmark then continues and checks.")
  @Nullable Path manifestFile;

  @Option(
      names = "--closed-runs",
      paramLabel = "N",
      description = "Closed runs to preload (default: ten for each live one, and at least 50M).")
  @Nullable Integer closedRunCount;

  @Option(
      names = "--full-size-closed-runs",
      description = "Preload only closed runs of the workload, and no small ones.")
  boolean hasFullSizeRuns;

  @Option(
      names = "--node-memory",
      paramLabel = "BYTES",
      description =
          "The memory limit of each node, for --preload. Without --runs, it preloads live"
              + " runs of four times that size.")
  @Nullable Long nodeMemoryBytes;

  @Option(
      names = "--preload-time",
      paramLabel = "TIME",
      description =
          "About how long --preload and the nodes' start take. Preloaded runs begin to"
              + " expire then (default: 2m).")
  Duration preloadTime = Duration.ofMinutes(2);

  @Option(
      names = "--preload-at",
      paramLabel = "EPOCH_MS",
      description =
          "The present time for --preload. Separate preloads of one cluster need the same value,"
              + " --prefix, --seed, --runs and --closed-runs.")
  @Nullable Long preloadAtMillis;

  void validate(LoadOptions load, List<Path> dataDirectories) {
    if (preloads && (manifestFile == null || dataDirectories.isEmpty())) {
      throw new IllegalArgumentException("--preload requires --manifest and --data-dirs");
    }
    if (preloads && load.shardCount > 1) {
      throw new IllegalArgumentException("--preload excludes --shards; pass that with --manifest");
    }
    LoadOptions.requireRange("--preload-time in seconds", preloadTime.toSeconds(), 0, 86_400);
    if (preloads && load.waitTimeout.compareTo(preloadTime.multipliedBy(2)) <= 0) {
      throw new IllegalArgumentException(
          "--wait-timeout must exceed twice --preload-time, or live runs end before the load");
    }
    if (closedRunCount != null) {
      LoadOptions.requireRange("--closed-runs", closedRunCount, 0, MAX_CLOSED_RUN_COUNT);
    }
    if (nodeMemoryBytes != null) {
      LoadOptions.requireRange("--node-memory", nodeMemoryBytes, 1 << 28, 1L << 40);
    }
  }

  PreloadManifest preloadRuns(LoadOptions load, List<Path> dataDirectories, PrintWriter log)
      throws IOException {
    long now = preloadAtMillis == null ? System.currentTimeMillis() : preloadAtMillis;
    int templatesPerAge = Math.min(1 + load.getLiveRunCount() / 30, MAX_TEMPLATES_PER_SHIPMENT_AGE);
    int templateCount = ShipmentLedger.EVENTS_PER_RUN * templatesPerAge;
    Workload workload = load.createWorkload().withPreloadedRuns(templateCount, templateCount);
    StoreSettings settings =
        nodeMemoryBytes == null ? StoreSettings.DEFAULT : StoreSettings.fitMemory(nodeMemoryBytes);
    try (var preloader = new Preloader(dataDirectories, settings, load.kind, workload, now, log)) {
      if (preloader.getRunFraction() < 1
          && (preloadAtMillis == null || load.liveRunCount == null || closedRunCount == null)) {
        throw new IllegalArgumentException(
            "A node with a part of the partitions requires --preload-at, --runs and --closed-runs,"
                + " and the same --prefix and --seed as the other nodes");
      }
      if (load.liveRunCount == null && nodeMemoryBytes != null) {
        long liveBytes = AgedFigures.MIN_LIVE_BYTES_PER_MEMORY_BYTE * nodeMemoryBytes;
        load.liveRunCount = Math.toIntExact(Math.ceilDiv(liveBytes, preloader.getLiveRunBytes()));
        load.validate();
      }
      int liveCount = load.getLiveRunCount();
      ClosedRuns closed = planClosedRuns(load, now);
      return new PreloadManifest(
          load.kind,
          workload.withPreloadedRuns(liveCount, templateCount),
          closed,
          preloader.loadRuns(liveCount, closed),
          preloader.getRunFraction());
    }
  }

  /** The expiry window allows for a preload that takes twice as long as expected. */
  private ClosedRuns planClosedRuns(LoadOptions load, long now) {
    long defaultCount =
        Math.max(
            AgedFigures.MIN_CLOSED_RUN_COUNT,
            (long) AgedFigures.MIN_CLOSED_RUNS_PER_LIVE_RUN * load.getLiveRunCount());
    long runCount = closedRunCount == null ? defaultCount : closedRunCount;
    LoadOptions.requireRange("--closed-runs", runCount, 0, MAX_CLOSED_RUN_COUNT);
    return runCount == 0
        ? ClosedRuns.NONE
        : ClosedRuns.plan(
            (int) runCount,
            now,
            now + preloadTime.toMillis(),
            preloadTime.plus(load.warmup).plus(load.duration).toMillis(),
            load.computeClosingRate(),
            hasFullSizeRuns);
  }
}
