package dev.mailrun.simulator;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.RestoreAction;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.server.backup.BackupName;
import dev.mailrun.server.backup.BackupRepository;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.server.backup.RangeLoad;
import dev.mailrun.server.backup.RestoreService;
import dev.mailrun.server.backup.StoredBackup;
import dev.mailrun.simulator.backup.BackupChecker;
import dev.mailrun.simulator.backup.SimulatedObjectStore;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.NodeBackups;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.erasure.MarkerSearch;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.fault.FaultSchedule;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Clients;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.storage.StateStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Runs another scenario while its cluster backs up continuously to a store that fails. Each backup
 * equals a full export, is a consistent cut, and holds the starts that were acknowledged before its
 * window. Backups resume after the faults, and one is restored into a cluster of another shape.
 */
final class ContinuousBackupScenario {
  private static final Duration LOAD_PERIOD = Duration.ofSeconds(5);
  private static final int PROBE_COUNT = 40;
  private static final int JOURNAL_LOSS_COUNT = 4;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final SimulatedObjectStore store;
  private final BackupSettings settings;
  private final BackupChecker checker;
  private final boolean losesData;
  private final Map<String, Long> startTimesByRunId = new LinkedHashMap<>();

  private ContinuousBackupScenario(Simulation simulation, boolean losesData) {
    this.simulation = simulation;
    this.losesData = losesData;
    scheduler = simulation.scheduler;
    random = simulation.random.split();
    store = new SimulatedObjectStore(random.split());
    settings =
        new BackupSettings(
            Duration.ofMillis(random.nextInt(300, 900)),
            Duration.ofMillis(random.nextInt(3_000)),
            random.nextBoolean() ? 1 << 20 : 1 << 30,
            new BackupSettings.Limits(
                1 << random.nextInt(9, 15),
                1 << random.nextInt(13, 18),
                random.nextInt(2, 40),
                random.nextInt(3, 30)));
    checker =
        new BackupChecker(
            store,
            settings.limits(),
            () -> scheduler.getNowMillis() - settings.retention().toMillis(),
            this::checkCut);
  }

  static Consumer<Simulation> wrap(Consumer<Simulation> script) {
    return simulation -> new ContinuousBackupScenario(simulation, false).run(script);
  }

  /** For a script that may lose acknowledged entries. Nodes also lose rows of their journals. */
  static Consumer<Simulation> wrapDataLoss(Consumer<Simulation> script) {
    return simulation -> new ContinuousBackupScenario(simulation, true).run(script);
  }

  private void run(Consumer<Simulation> script) {
    simulation.cluster.enableBackups(new NodeBackups(settings, store, checker::recordSnapshot));
    simulation.allowFailoverDelay();
    simulation.cluster.waitUntil(
        "every group has a leader again",
        () -> simulation.cluster.findLeadersOfAllGroups() != null,
        Simulation.PROGRESS_TIMEOUT);
    if (losesData) {
      planJournalLosses();
    } else {
      planProbes();
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      double probability = random.nextBoolean() ? 1 : 0.05;
      Duration start = drawTime();
      scheduler.schedule(start, () -> store.setFailureProbability(probability));
      scheduler.schedule(start.plus(drawTime().dividedBy(3)), () -> store.setFailureProbability(0));
    }
    script.accept(simulation);
    simulation.auditRunsOnce();
    long endMillis = scheduler.getNowMillis();
    simulation.cluster.waitUntil(
        "a backup follows the faults",
        () -> checker.listRestorable().stream().anyMatch(name -> name.windowStart() > endMillis),
        Simulation.PROGRESS_TIMEOUT);
    simulation.cluster.waitUntil(
        "every node has trimmed its journal",
        () ->
            simulation.faults.listMembers().stream()
                .filter(node -> node.getProcess() != null)
                .noneMatch(
                    node -> BackupChecker.hasJournalRowBefore(node.getStore(), endMillis - 1_000)),
        Simulation.PROGRESS_TIMEOUT);
    List<BackupName> names = checker.listRestorable();
    if (random.nextInt(3) == 0) {
      restoreBackup(names.get(random.nextInt(names.size())));
    }
  }

  private Duration drawTime() {
    return new Latency(0, LOAD_PERIOD.toNanos()).draw(random);
  }

  private void planJournalLosses() {
    for (SimulatedNode node : simulation.cluster.getNodes()) {
      for (int count = 0; count < JOURNAL_LOSS_COUNT; count++) {
        scheduler.schedule(
            drawTime(), () -> node.execute(_ -> deleteJournalRows((StateStore) node.getStore())));
      }
    }
  }

  private void deleteJournalRows(StateStore nodeStore) {
    var deletions = new WriteBatch();
    try (KeyValueReader.Cursor cursor =
        nodeStore.openCursor(Table.BACKUP_CHANGES, Slots.encodeKeyPrefix(Slots.COUNT))) {
      for (boolean found = cursor.seek(Slots.encodeKeyPrefix(0)); found; found = cursor.next()) {
        if (random.nextInt(4) == 0) {
          deletions.delete(Table.BACKUP_CHANGES, cursor.getKey());
        }
      }
    }
    nodeStore.write(deletions);
  }

  private void planProbes() {
    var operator = new Operator(scheduler, simulation.cluster, random);
    for (int index = 0; index < PROBE_COUNT; index++) {
      String runId = "backup-probe-" + index;
      Command start =
          Command.newBuilder()
              .setRunId(runId)
              .setStart(StartRun.newBuilder().setWorkflow("without-worker"))
              .build();
      scheduler.schedule(
          drawTime(),
          () ->
              operator.submitCommand(
                  start,
                  _ -> {
                    startTimesByRunId.put(runId, scheduler.getNowMillis());
                    operator.submitCommand(RestoreScenario.createTermination(runId), _ -> {});
                  }));
    }
  }

  /** A restore logs only {@code rows}, so an older base must add nothing that has been erased. */
  private void checkErasedRows(List<RunRow> rows) {
    List<String> erasedRunIds =
        rows.stream()
            .filter(row -> row.getItemKind() == 0)
            .filter(
                row -> {
                  RunRecord.Builder record = RecordCodec.decodeRecord(row.getValue().toByteArray());
                  return record.hasErasure() && !record.getErasure().getIsPending();
                })
            .map(RunRow::getRunId)
            .toList();
    if (erasedRunIds.isEmpty()) {
      return;
    }
    var search = new MarkerSearch(erasedRunIds);
    rows.stream()
        .filter(row -> erasedRunIds.contains(row.getRunId()))
        .forEach(row -> search.searchBytes("item kind " + row.getItemKind(), row.toByteArray()));
    if (!search.getFindings().isEmpty()) {
      throw new Violation("backup", "a restore would log erased bytes: " + search.getFindings());
    }
    simulation.scenarioCounters.merge("backups.with_erased_runs", 1L, Long::sum);
  }

  private void checkCut(StoredBackup backup, List<RunRow> rows) {
    if (losesData) {
      return;
    }
    BackupChecker.checkDependencies(backup);
    checkErasedRows(rows);
    BackupName name = backup.getName();
    // A nearly full disk shortens the journal.
    int unchainedCount =
        backup.getManifest().getPartitionsList().stream()
            .mapToInt(cut -> cut.getUnchainedSlotCount())
            .sum();
    if (unchainedCount > 0
        && !simulation.faults.collectCounters().containsKey("faults." + FaultKind.FULL_DISK)) {
      throw new Violation(
          "backup", name + " could not continue from its parent in " + unchainedCount + " slots");
    }
    Set<String> runIds = listRunIds(rows);
    // Half the retention is a margin for log time, which trails true time.
    long oldestMillis =
        name.windowEnd() - simulation.cluster.getShape().policy().getRunRetentionMs() / 2;
    startTimesByRunId.forEach(
        (runId, millis) -> {
          if (millis < name.windowStart() && millis > oldestMillis && !runIds.contains(runId)) {
            throw new Violation("backup", name + " lacks " + runId + ", acknowledged at " + millis);
          }
        });
  }

  private static Set<String> listRunIds(List<RunRow> rows) {
    return rows.stream()
        .filter(row -> row.getItemKind() == 0 && !row.getRunId().startsWith("mailrun:"))
        .map(RunRow::getRunId)
        .collect(Collectors.toSet());
  }

  private void restoreBackup(BackupName name) {
    Set<String> missingIds = listRunIds(checker.checkBackup(name));
    SimulatedObjectStore copy = store.copyObjects();
    var target =
        new SimulatedCluster(scheduler, ClusterShape.draw(random), List.of(), random.split());
    var faults =
        new FaultSchedule(
            scheduler, target, new Clients(scheduler, target, random.split()), random.split());
    var operator = new Operator(scheduler, target, random);
    target.enableBackups(new NodeBackups(settings, copy, (_, _) -> {}));
    target.initializeForRestore();
    target.waitUntil(
        "the cluster forms",
        () -> target.getNodes().stream().allMatch(SimulatedNode::isReady),
        Operator.TIMEOUT);
    RestoreStep.Builder step =
        RestoreStep.newBuilder()
            .setBackupId(name.id())
            .setStateMachineVersion(PartitionEngine.STATE_MACHINE_VERSION);
    operator.changePartitions(step.setAction(RestoreAction.RESTORE_ACTION_BEGIN));
    Duration faultPeriod = Duration.ofMillis(500);
    faults.planFaults(faultPeriod, RestoreScenario.FAULT_KINDS, faultPeriod);
    copy.setFailureProbability(0.01);
    loadRanges(target, copy, name);
    scheduler.runFor(faultPeriod);
    faults.heal(false);
    checkResumption(target, copy, name);
    operator.changePartitions(step.setAction(RestoreAction.RESTORE_ACTION_FINISH));
    List<RunRow> rows = new ArrayList<>();
    target.waitUntil(
        "the restored cluster is exported",
        () ->
            missingIds.isEmpty()
                || rows.addAll(new SimulatedBackup(scheduler, random).readRows(target)),
        Operator.TIMEOUT);
    missingIds.removeAll(listRunIds(rows));
    if (!missingIds.isEmpty()) {
      throw new Violation("backup", "the restore of " + name + " lacks " + missingIds);
    }
    target.getNodes().forEach(SimulatedNode::kill);
  }

  /** A restore that is run again reads no chunk of a range that has been loaded. */
  private void checkResumption(
      SimulatedCluster target, SimulatedObjectStore location, BackupName name) {
    // Loads that overlapped a finished one may still be reading.
    scheduler.runFor(Duration.ofSeconds(5));
    long readCount = location.getChunkReadCount();
    loadRanges(target, location, name);
    if (location.getChunkReadCount() != readCount) {
      throw new Violation("backup", "a repeated restore of " + name + " read its chunks again");
    }
  }

  /** Asks every node for the first ranges that are left, so that loads also overlap. */
  private void loadRanges(SimulatedCluster target, SimulatedObjectStore location, BackupName name) {
    StoredBackup backup;
    try {
      backup = new StoredBackup(new BackupRepository(location.createHealthyView()), name);
    } catch (IOException e) {
      throw new Violation("backup", name + " cannot be read", e);
    }
    Set<SlotRange> ranges = new LinkedHashSet<>(backup.listRanges(settings.limits()));
    target.waitUntil(
        "every range is loaded",
        () -> {
          for (SimulatedNode node : target.getNodes()) {
            node.execute(
                running ->
                    pollRanges(
                        requireNonNull(running.getBackups().findRestoreService()), name, ranges));
          }
          return ranges.isEmpty();
        },
        Operator.TIMEOUT);
  }

  private static void pollRanges(RestoreService service, BackupName name, Set<SlotRange> ranges) {
    service.findBackup(
        name.id(),
        "restore",
        found -> {
          for (SlotRange range : ranges.stream().limit(RestoreService.MAX_JOBS + 1).toList()) {
            RangeLoad load = service.pollLoad(found.orElseThrow(), "restore", range, false);
            if (load != null
                && load.isDone()
                && load.getReadFailure() == null
                && load.getRefusal() == null) {
              ranges.remove(range);
            }
          }
        },
        _ -> {});
  }
}
