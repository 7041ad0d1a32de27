package dev.mailrun.bench.preload;

import static java.util.Objects.requireNonNull;

import dev.mailrun.bench.model.ClosedRuns;
import dev.mailrun.bench.model.ClosedRuns.Cohort;
import dev.mailrun.bench.model.PreloadManifest;
import dev.mailrun.bench.model.RunScript;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.bench.model.WorkloadKind;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * Builds the store that a node has after a whole retention period, and gives each node a copy.
 *
 * <p>Closed runs go straight into archive files. The newest live runs, as many as the store can
 * keep in memory, take its ordinary write path, so that it decides where they are. The others are
 * bulk-loaded, the oldest into the deepest level.
 */
public final class Preloader implements AutoCloseable {
  /** The end of each level's part of the bulk-loaded runs. A level has a fifth of the one below. */
  private static final double[] LEVEL_END_FRACTIONS = {0.8, 0.96, 0.992, 1};

  private static final int WRITE_BATCH_ROWS = 4_096;

  /** The copies that measure a size. They make the fixed size of a store's files negligible. */
  private static final int SAMPLED_COPIES_PER_TEMPLATE = 8;

  private final NodeStores nodes;
  private final WorkloadKind kind;
  private final Workload workload;
  private final PrintWriter log;
  private final long beginMillis = System.currentTimeMillis();
  private final Path scratchDirectory;
  private final RunSeries liveRuns;
  private final long liveRunBytes;

  /**
   * Executes the templates of the live runs, which start at {@code nowMillis}. {@code
   * dataDirectories} share one file system.
   */
  public Preloader(
      List<Path> dataDirectories,
      StoreSettings nodeSettings,
      WorkloadKind kind,
      Workload workload,
      long nowMillis,
      PrintWriter log)
      throws IOException {
    this.nodes = new NodeStores(dataDirectories, nodeSettings);
    this.kind = kind;
    this.workload = workload;
    this.log = log;
    List<RunTemplate> templates =
        executeTemplates(
            index ->
                RunTemplate.executeLive(RunScript.createLive(kind, workload, index), nowMillis));
    liveRuns =
        new RunSeries(
            kind == WorkloadKind.SHORT ? workload::formatShipmentId : workload::formatJourneyId,
            (index, runId, tables, batch) ->
                templates.get(index % templates.size()).addCopy(runId, 0, tables, batch));
    scratchDirectory = Files.createTempDirectory(dataDirectories.getFirst(), "preload");
    liveRunBytes = measureLiveBytes();
  }

  /** Returns the mean size of a live run on disk. */
  public long getLiveRunBytes() {
    return liveRunBytes;
  }

  /** Returns the fraction of the cluster's runs that each of the nodes stores. */
  public double getRunFraction() {
    return nodes.getRunFraction();
  }

  /** Replaces the nodes' stores, and returns the sizes of their runs. */
  public PreloadManifest.RunSizes loadRuns(int liveRunCount, ClosedRuns closed) throws IOException {
    RunSeries closedRuns = createClosedSeries(closed);
    long[] closedBytes = new long[4];
    for (int index = 0; index < closed.cohorts().size(); index++) {
      closedBytes[index] = measureClosedBytes(closedRuns, closed.cohorts().get(index));
    }
    printProgress("Executed and measured the templates");

    int liveBulkEnd = Math.max(0, liveRunCount - nodes.estimateResidentRunCount());
    Path image = scratchDirectory.resolve("image");
    loadInBulk(image, loader -> addLevels(loader, liveBulkEnd));
    printProgress("Bulk-loaded %d live runs".formatted(liveBulkEnd));
    try (ArchiveStore store = nodes.openStore(image)) {
      ArchiveLoader.loadRuns(store, closedRuns.withSlots(nodes::hasSlot), closed);
      printProgress("Archived %d closed runs".formatted(closed.countRuns()));
      writeLiveRuns(store, liveBulkEnd, liveRunCount);
      store.flush();
      while (store.hasMerges()) {
        store.flush();
      }
    }
    printProgress("Wrote %d live runs".formatted(liveRunCount - liveBulkEnd));
    loadInBulk(image, _ -> {});
    nodes.installStore(image, ArchiveLoader.createMetadata(closed));
    printProgress("Copied the store to each node");
    return new PreloadManifest.RunSizes(
        liveRunBytes, closedBytes[2], closedBytes[0], closedBytes[3], closedBytes[1]);
  }

  @Override
  public void close() {
    NodeStores.deleteDirectory(scratchDirectory);
  }

  private List<RunTemplate> executeTemplates(IntFunction<RunTemplate> execution) {
    return IntStream.range(0, workload.templateCount()).parallel().mapToObj(execution).toList();
  }

  private RunSeries createClosedSeries(ClosedRuns closed) {
    Map<Cohort, List<RunTemplate>> templatesByCohort = new HashMap<>();
    for (Cohort cohort : closed.cohorts()) {
      templatesByCohort.put(
          cohort,
          cohort.fullSize()
              ? executeTemplates(
                  index ->
                      RunTemplate.executeClosed(
                          RunScript.createClosed(kind, workload, index), cohort))
              : List.of(RunTemplate.executeClosed(RunScript.createSmall(), cohort)));
    }
    return new RunSeries(
        workload::formatClosedId,
        (index, runId, tables, batch) -> {
          Cohort cohort = closed.findCohort(index);
          List<RunTemplate> templates = requireNonNull(templatesByCohort.get(cohort));
          templates
              .get(index % templates.size())
              .addCopy(runId, computeShift(cohort, index), tables, batch);
        });
  }

  private static long computeShift(Cohort cohort, int runIndex) {
    return cohort.computeClosedAt(runIndex) - cohort.firstClosedAt();
  }

  private void addLevels(BulkLoader loader, int liveCount) {
    RunSeries runs = liveRuns.withSlots(nodes::hasSlot);
    double start = 0;
    for (double end : LEVEL_END_FRACTIONS) {
      loader.addLevel(runs.groupBySlot((int) (start * liveCount), (int) (end * liveCount)));
      start = end;
    }
  }

  private void writeLiveRuns(StateStore store, int firstIndex, int endIndex) {
    WriteBatch sample = liveRuns.generateRows(IntStream.range(0, 100));
    int runCount = Math.ceilDiv(100 * WRITE_BATCH_ROWS, sample.getMutations().size());
    IntStream.range(0, Math.ceilDiv(endIndex - firstIndex, runCount))
        .parallel()
        .map(batchIndex -> firstIndex + batchIndex * runCount)
        .mapToObj(first -> IntStream.range(first, Math.min(first + runCount, endIndex)))
        .forEach(
            runIndexes -> store.write(liveRuns.withSlots(nodes::hasSlot).generateRows(runIndexes)));
  }

  private long measureLiveBytes() throws IOException {
    int runCount = SAMPLED_COPIES_PER_TEMPLATE * workload.templateCount();
    Path directory = scratchDirectory.resolve("sample");
    long sizeBytes =
        loadInBulk(directory, loader -> loader.addLevel(liveRuns.groupBySlot(0, runCount)));
    NodeStores.deleteDirectory(directory);
    return sizeBytes / runCount;
  }

  private long measureClosedBytes(RunSeries runs, Cohort cohort) {
    int runCount =
        Math.min(cohort.runCount(), SAMPLED_COPIES_PER_TEMPLATE * workload.templateCount());
    Path directory = scratchDirectory.resolve("sample");
    try (ArchiveStore store = nodes.openStore(directory)) {
      ArchiveLoader.loadSample(store, runs, cohort, runCount);
      return store.getFileBytes() / runCount;
    } finally {
      NodeStores.deleteDirectory(directory);
    }
  }

  /** Creates the store in {@code directory} if there is none, and returns its final size. */
  private long loadInBulk(Path directory, Consumer<BulkLoader> action) throws IOException {
    if (!Files.exists(directory)) {
      nodes.openStore(directory).close();
    }
    try (var loader = new BulkLoader(directory)) {
      action.accept(loader);
      loader.finishCompactions();
      return loader.getSizeBytes();
    } catch (RocksDBException e) {
      throw new IOException("Cannot load the store in " + directory + ": " + e.getMessage(), e);
    }
  }

  private void printProgress(String result) {
    log.printf("%s after %d s%n", result, (System.currentTimeMillis() - beginMillis) / 1_000);
    log.flush();
  }
}
