package dev.mailrun.bench.preload;

import dev.mailrun.bench.model.ClosedRuns;
import dev.mailrun.bench.model.ClosedRuns.Cohort;
import dev.mailrun.engine.format.ArchiveState;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.archive.ArchiveSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Writes closed runs into archive files like those that a node has after a retention period. */
final class ArchiveLoader {
  /** The files of runs that no longer merge. */
  private static final int FINAL_RUN_FILE_COUNT = 16;

  private static final int HISTORY_FILES_PER_COHORT = 64;

  /** The newest runs are in smaller files: this many sizes, each with half a merge's files. */
  private static final int TIER_COUNT = 3;

  private static final List<Table> RUN_TABLES =
      List.of(Table.ARCHIVED_RUNS, Table.ARCHIVED_COMPLETIONS);

  private static final List<Table> HISTORY_TABLES = List.of(Table.ARCHIVED_HISTORIES);

  private record FilePlan(List<Table> tables, int firstIndex, int endIndex) {}

  private ArchiveLoader() {}

  static void loadRuns(ArchiveStore store, RunSeries runs, ClosedRuns closed) {
    List<FilePlan> plans = new ArrayList<>();
    int mergeWidth = ArchiveSettings.DEFAULT.mergeWidth();
    int endIndex = closed.countRuns();
    int runsPerFile = endIndex / FINAL_RUN_FILE_COUNT / (int) Math.pow(mergeWidth, TIER_COUNT);
    for (int tier = 0; tier < TIER_COUNT; tier++, runsPerFile *= mergeWidth) {
      int firstIndex = endIndex - runsPerFile * (mergeWidth / 2);
      plans.addAll(0, planFiles(RUN_TABLES, firstIndex, endIndex, mergeWidth / 2));
      endIndex = firstIndex;
    }
    plans.addAll(0, planFiles(RUN_TABLES, 0, endIndex, FINAL_RUN_FILE_COUNT));
    for (Cohort cohort : closed.cohorts()) {
      if (cohort.withHistory()) {
        plans.addAll(
            planFiles(
                HISTORY_TABLES,
                cohort.firstIndex(),
                cohort.computeEndIndex(),
                HISTORY_FILES_PER_COHORT));
      }
    }
    addFiles(store, runs, plans);
  }

  /** Stores the first {@code runCount} runs of {@code cohort}, in as few files as possible. */
  static void loadSample(ArchiveStore store, RunSeries runs, Cohort cohort, int runCount) {
    int endIndex = cohort.firstIndex() + runCount;
    List<FilePlan> plans = planFiles(RUN_TABLES, cohort.firstIndex(), endIndex, 1);
    plans.addAll(
        planFiles(HISTORY_TABLES, cohort.firstIndex(), endIndex, cohort.withHistory() ? 1 : 0));
    addFiles(store, runs, plans);
  }

  /** Returns the metadata with which a partition expires the runs of {@code closed}. */
  static PartitionMetadata createMetadata(ClosedRuns closed) {
    PartitionMetadata.Builder metadata = PartitionMetadata.newBuilder();
    for (Cohort cohort : closed.cohorts().reversed()) {
      ArchiveState.Builder archive = metadata.getArchiveBuilder();
      long lastTime = closed.cohorts().getLast().endClosedAt();
      archive.getRunsBuilder().setFirstTime(cohort.firstClosedAt()).setLastTime(lastTime);
      if (cohort.withHistory()) {
        archive.setHistories(archive.getRuns());
      }
    }
    return metadata.build();
  }

  private static List<FilePlan> planFiles(
      List<Table> tables, int firstIndex, int endIndex, int fileCount) {
    List<FilePlan> plans = new ArrayList<>();
    long runCount = (long) endIndex - firstIndex;
    for (int file = 0; file < fileCount; file++) {
      int first = firstIndex + (int) (runCount * file / fileCount);
      int end = firstIndex + (int) (runCount * (file + 1) / fileCount);
      if (first < end) {
        plans.add(new FilePlan(tables, first, end));
      }
    }
    return plans;
  }

  private static void addFiles(ArchiveStore store, RunSeries runs, List<FilePlan> plans) {
    try (var executor = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      plans.stream()
          .map(
              plan -> CompletableFuture.supplyAsync(() -> prepareFile(store, runs, plan), executor))
          .toList()
          .forEach(file -> store.addFile(file.join()));
    }
  }

  private static ArchiveStore.PreparedFile prepareFile(
      ArchiveStore store, RunSeries runs, FilePlan plan) {
    int[][] indexesBySlot = runs.groupIndexesBySlot(plan.firstIndex, plan.endIndex);
    long runCount = Arrays.stream(indexesBySlot).mapToLong(indexes -> indexes.length).sum();
    var rows = new ArrayDeque<WriteBatch.Mutation>();
    PrimitiveIterator.OfInt parts = IntStream.range(0, plan.tables.size() * Slots.COUNT).iterator();
    return store.prepareFile(
        () -> {
          while (rows.isEmpty() && parts.hasNext()) {
            int part = parts.nextInt();
            WriteBatch batch =
                runs.generateRows(
                    IntStream.of(indexesBySlot[part % Slots.COUNT]),
                    plan.tables.get(part / Slots.COUNT)::equals);
            batch.sort();
            rows.addAll(batch.getMutations());
          }
          return rows.poll();
        },
        runCount + Math.min(runCount, 2L * Slots.COUNT));
  }
}
