package dev.mailrun.bench.preload;

import static java.util.Objects.requireNonNull;

import dev.mailrun.bench.model.ClosedRuns;
import dev.mailrun.bench.model.ClosedRuns.Cohort;
import dev.mailrun.bench.model.PreloadManifest;
import dev.mailrun.bench.model.RunScript;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.bench.model.WorkloadKind;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreSettings;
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
 * <p>Most runs are bulk-loaded, the oldest into the deepest level. The newest ones, as many as the
 * store can keep in memory, take its ordinary write path, so that it decides where they are.
 */
public final class Preloader implements AutoCloseable {
  /** The end of each level's part of the bulk-loaded runs. A level has a fifth of the one below. */
  private static final double[] LEVEL_END_FRACTIONS = {0.8, 0.96, 0.992, 1};

  /** Slightly more of its resident runs than a store keeps closed ones. It evicts the excess. */
  private static final double RESIDENT_CLOSED_FRACTION = 0.3;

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

  /** Executes the templates of the live runs. {@code dataDirectories} share one file system. */
  public Preloader(
      List<Path> dataDirectories,
      StoreSettings nodeSettings,
      WorkloadKind kind,
      Workload workload,
      PrintWriter log)
      throws IOException {
    this.nodes = new NodeStores(dataDirectories, nodeSettings);
    this.kind = kind;
    this.workload = workload;
    this.log = log;
    List<RunTemplate> templates =
        executeTemplates(
            index ->
                RunTemplate.executeLive(RunScript.createLive(kind, workload, index), beginMillis));
    liveRuns =
        new RunSeries(
            kind == WorkloadKind.SHORT ? workload::formatShipmentId : workload::formatJourneyId,
            (index, runId, batch) ->
                templates.get(index % templates.size()).addCopy(runId, 0, batch));
    scratchDirectory = Files.createTempDirectory(dataDirectories.getFirst(), "preload");
    liveRunBytes = measureRunBytes(liveRuns, 0, Integer.MAX_VALUE);
  }

  /** Returns the mean size of a live run on disk. */
  public long getLiveRunBytes() {
    return liveRunBytes;
  }

  /** Replaces the nodes' stores, and returns the sizes of their runs. */
  public PreloadManifest.RunSizes loadRuns(int liveRunCount, ClosedRuns closed) throws IOException {
    RunSeries closedRuns = createClosedSeries(closed);
    long[] closedBytes = new long[4];
    for (int index = 0; index < closed.cohorts().size(); index++) {
      Cohort cohort = closed.cohorts().get(index);
      closedBytes[index] = measureRunBytes(closedRuns, cohort.firstIndex(), cohort.runCount());
    }
    printProgress("Executed and measured the templates");

    int residentCount = nodes.estimateResidentRunCount();
    int writtenClosedCount =
        closed.cohorts().isEmpty()
            ? 0
            : Math.min(
                (int) (RESIDENT_CLOSED_FRACTION * residentCount),
                closed.cohorts().getLast().runCount());
    int closedBulkEnd = closed.countRuns() - writtenClosedCount;
    int liveBulkEnd = Math.max(0, liveRunCount - (residentCount - writtenClosedCount));
    Path image = scratchDirectory.resolve("image");
    loadInBulk(image, loader -> addLevels(loader, closedRuns, closedBulkEnd, liveBulkEnd));
    printProgress("Bulk-loaded %d closed and %d live runs".formatted(closedBulkEnd, liveBulkEnd));

    try (StateStore store = nodes.openStore(image)) {
      if (writtenClosedCount > 0) {
        writeClosedRuns(store, closedRuns, closed.cohorts().getLast(), closedBulkEnd);
      }
      forEachBatch(liveRuns, liveBulkEnd, liveRunCount, range -> store.write(range.generateRows()));
      store.flush();
    }
    printProgress(
        "Wrote %d closed and %d live runs"
            .formatted(writtenClosedCount, liveRunCount - liveBulkEnd));
    loadInBulk(image, _ -> {});
    nodes.installCopies(image);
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
        (index, runId, batch) -> {
          Cohort cohort = closed.findCohort(index);
          List<RunTemplate> templates = requireNonNull(templatesByCohort.get(cohort));
          templates
              .get(index % templates.size())
              .addCopy(runId, computeShift(cohort, index), batch);
        });
  }

  private static long computeShift(Cohort cohort, int runIndex) {
    return cohort.computeClosedAt(runIndex) - cohort.firstClosedAt();
  }

  private void addLevels(BulkLoader loader, RunSeries closedRuns, int closedCount, int liveCount) {
    double start = 0;
    for (double end : LEVEL_END_FRACTIONS) {
      var closedRows =
          closedRuns.groupBySlot((int) (start * closedCount), (int) (end * closedCount));
      var liveRows = liveRuns.groupBySlot((int) (start * liveCount), (int) (end * liveCount));
      loader.addLevel(
          slot -> {
            WriteBatch batch = closedRows.apply(slot);
            liveRows.apply(slot).getMutations().forEach(batch::add);
            return batch;
          });
      start = end;
    }
  }

  /** Stores each run as open first, because a store may keep a run where it was while open. */
  private static void writeClosedRuns(
      StateStore store, RunSeries closedRuns, Cohort cohort, int firstIndex) {
    RunTemplate started = RunTemplate.executeStart(RunScript.createSmall(), cohort);
    var openRuns =
        new RunSeries(
            closedRuns.runIds(),
            (index, runId, batch) -> started.addCopy(runId, computeShift(cohort, index), batch));
    forEachBatch(
        closedRuns,
        firstIndex,
        cohort.computeEndIndex(),
        range -> {
          WriteBatch opening = new Range(openRuns, range.firstIndex, range.endIndex).generateRows();
          var closing = new WriteBatch();
          opening.getMutations().stream()
              .filter(row -> row.table() != Table.RUNS)
              .forEach(row -> closing.delete(row.table(), row.key()));
          range.generateRows().getMutations().forEach(closing::add);
          store.write(opening);
          store.write(closing);
        });
  }

  private record Range(RunSeries runs, int firstIndex, int endIndex) {
    WriteBatch generateRows() {
      return runs.generateRows(IntStream.range(firstIndex, endIndex));
    }
  }

  private static void forEachBatch(
      RunSeries runs, int firstIndex, int endIndex, Consumer<Range> action) {
    var sample = new Range(runs, firstIndex, Math.min(firstIndex + 100, endIndex));
    int rowsPerRun = Math.ceilDiv(sample.generateRows().getMutations().size() + 1, 100);
    int runCount = Math.ceilDiv(WRITE_BATCH_ROWS, rowsPerRun);
    IntStream.range(0, Math.ceilDiv(endIndex - firstIndex, runCount))
        .parallel()
        .map(batchIndex -> firstIndex + batchIndex * runCount)
        .forEach(
            first -> action.accept(new Range(runs, first, Math.min(first + runCount, endIndex))));
  }

  private long measureRunBytes(RunSeries runs, int firstIndex, int maxRunCount) throws IOException {
    int runCount = Math.min(maxRunCount, SAMPLED_COPIES_PER_TEMPLATE * workload.templateCount());
    Path directory = scratchDirectory.resolve("sample");
    long sizeBytes =
        loadInBulk(
            directory,
            loader -> loader.addLevel(runs.groupBySlot(firstIndex, firstIndex + runCount)));
    NodeStores.deleteDirectory(directory);
    return sizeBytes / runCount;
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
