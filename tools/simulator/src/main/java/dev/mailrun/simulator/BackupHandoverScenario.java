package dev.mailrun.simulator;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.server.backup.BackupName;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.server.backup.StoredBackup;
import dev.mailrun.simulator.backup.BackupChecker;
import dev.mailrun.simulator.backup.SimulatedObjectStore;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.NodeBackups;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Auditor;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Backups continue while leaderships change many times a second, also that of the coordinator, and
 * then through the death of a coordinator amid an export. Each is a consistent cut, and every
 * export that has written a chunk becomes part of a manifest.
 */
final class BackupHandoverScenario {
  private static final Duration HANDOVER_PERIOD = Duration.ofSeconds(5);
  private static final Duration HANDOVER_INTERVAL = Duration.ofMillis(50);
  private static final int MIN_BACKUP_COUNT = 2;

  /** Its rate makes an export outlast several changes of leadership. */
  private static final BackupSettings SETTINGS =
      new BackupSettings(
          Duration.ofMillis(600),
          Duration.ofHours(1),
          64 << 10,
          new BackupSettings.Limits(1 << 10, 1 << 16, 1_000, 1_000));

  /** Every slot is due for a new base in every backup. */
  private static final BackupSettings RENEWING_SETTINGS =
      new BackupSettings(
          SETTINGS.interval(),
          SETTINGS.retention(),
          SETTINGS.bytesPerSecond(),
          new BackupSettings.Limits(1 << 10, 1 << 16, 1_000, 1));

  private final Simulation simulation;
  private final SimulatedObjectStore store;
  private final BackupChecker checker;
  private final Set<String> exportIds = new LinkedHashSet<>();
  private long lostSequence;
  private boolean killsCoordinator;
  private boolean hasSeveralExporters;

  private BackupHandoverScenario(Simulation simulation) {
    this.simulation = simulation;
    store = new SimulatedObjectStore(simulation.random.split());
    checker = new BackupChecker(store, SETTINGS.limits(), () -> 0, (backup, _) -> checkCut(backup));
    store.addWriteListener(this::onWrite);
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return Stream.generate(() -> ClusterShape.draw(random))
        .filter(shape -> shape.nodeCount() >= 3 && shape.partitionCount() >= 4)
        .findFirst()
        .orElseThrow();
  }

  static void run(Simulation simulation) {
    new BackupHandoverScenario(simulation).runPhases();
  }

  /** A coordinator lists the manifests without the last two. It must publish no earlier backup. */
  static void runWithStaleListing(Simulation simulation) {
    var scenario = new BackupHandoverScenario(simulation);
    scenario.enableBackups();
    scenario.waitForBackup();
    scenario.waitForBackup();
    simulation.scheduler.runFor(SETTINGS.interval().dividedBy(2));
    scenario.store.addWriteListener(
        name -> {
          if (name.endsWith("/marker")) {
            simulation.scenarioCounters.merge("backups.attempts", 1L, Long::sum);
          }
        });
    int earlierCount = scenario.checker.listRestorable().size();
    scenario.store.omitNewestManifestsOnce(2);
    scenario.waitForBackup();
    List<BackupName> names = scenario.checker.listRestorable();
    if (names.stream().map(BackupName::getSequence).distinct().count() < names.size()) {
      throw new Violation("backup", "a stale listing has repeated a sequence number in " + names);
    }
    if (simulation.scenarioCounters.getOrDefault("backups.attempts", 0L)
        <= names.size() - earlierCount) {
      throw new Violation("backup", "no attempt was refused, so no listing was stale");
    }
  }

  /** Entries are applied long after their stamps. Each backup must still continue its parent. */
  static void runWithSlowDisks(Simulation simulation) {
    var scenario = new BackupHandoverScenario(simulation);
    scenario.enableBackups();
    scenario.planWorkloads();
    for (int count = 0; count < 3; count++) {
      List<SimulatedNode> nodes = simulation.cluster.getNodes();
      nodes.forEach(node -> node.setSlowDiskLatency(Latency.ofMillis(5, 2_000)));
      simulation.scheduler.runFor(SETTINGS.interval().multipliedBy(4));
      nodes.forEach(node -> node.setSlowDiskLatency(null));
      scenario.waitForBackup();
    }
    simulation.heal();
    scenario.waitForBackup();
  }

  /**
   * A node dies while it writes bases, which all chunks of an idle cluster are. That backup must
   * still be restorable.
   */
  static void runWithLostExporter(Simulation simulation) {
    var scenario = new BackupHandoverScenario(simulation);
    scenario.planWorkloads();
    simulation.scheduler.runFor(HANDOVER_PERIOD);
    new Auditor(simulation.cluster, simulation.history).waitUntilRunsClose();
    scenario.enableBackups(RENEWING_SETTINGS);
    scenario.store.addWriteListener(scenario::killExporter);
    simulation.cluster.waitUntil(
        "an exporter dies", () -> scenario.lostSequence > 0, Simulation.PROGRESS_TIMEOUT);
    scenario.waitForBackup();
    List<BackupName> names = scenario.checker.listRestorable();
    if (names.stream().noneMatch(name -> name.getSequence() == scenario.lostSequence)) {
      throw new Violation("backup", "backup " + scenario.lostSequence + " is not in " + names);
    }
    simulation.heal();
    scenario.waitForBackup();
  }

  /** Kills the writer of a chunk, {@code data/CLUSTER/SEQUENCE-TOKEN/SLOT-N}, once. */
  private void killExporter(String name) {
    if (lostSequence > 0 || !SimulatedObjectStore.isChunk(name)) {
      return;
    }
    String[] parts = name.split("[/-]", -1);
    Optional<SimulatedNode> exporter =
        simulation.cluster.findLeader(Slots.findRunId(Integer.parseInt(parts[parts.length - 2])));
    if (exporter.isPresent()
        && !exporter.equals(simulation.cluster.findLeader(Slots.findRunId(0)))) {
      lostSequence = Long.parseLong(parts[parts.length - 4]);
      simulation.scheduler.schedule(Duration.ZERO, () -> killNode(exporter.get()));
    }
  }

  private void enableBackups() {
    enableBackups(SETTINGS);
  }

  private void enableBackups(BackupSettings settings) {
    simulation.cluster.enableBackups(new NodeBackups(settings, store, this::recordSnapshot));
    simulation.allowFailoverDelay();
    waitForBackup();
  }

  private void planWorkloads() {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(6);
    workloads.planFamilies(6);
  }

  private void runPhases() {
    enableBackups();
    planWorkloads();
    long startMillis = simulation.scheduler.getNowMillis();
    for (long count = HANDOVER_PERIOD.dividedBy(HANDOVER_INTERVAL); count > 0; count--) {
      transferRandomLeadership();
      simulation.scheduler.runFor(HANDOVER_INTERVAL);
    }
    long backupCount = countBackupsSince(startMillis);
    if (backupCount < MIN_BACKUP_COUNT) {
      throw new Violation("backup", "only " + backupCount + " backups ended while leaders changed");
    }
    killsCoordinator = true;
    waitForBackup();
    waitForBackup();
    simulation.heal();
    List<String> earlierIds = List.copyOf(exportIds);
    waitForBackup();
    Set<String> publishedIds = checker.listPublishedExportIds();
    for (String id : earlierIds) {
      if (!publishedIds.contains(id)) {
        throw new Violation("backup", "the chunks of export " + id + " are in no manifest");
      }
    }
  }

  private void recordSnapshot(KeyValueReader snapshot, List<SlotRange> slotRanges) {
    hasSeveralExporters = slotRanges.stream().mapToInt(SlotRange::size).sum() < Slots.COUNT;
    checker.recordSnapshot(snapshot, slotRanges);
  }

  private static void checkCut(StoredBackup backup) {
    BackupChecker.checkDependencies(backup);
    if (backup.getManifest().getPartitionsList().stream()
        .anyMatch(cut -> cut.getUnchainedSlotCount() > 0)) {
      throw new Violation("backup", backup.getName() + " could not continue from its parent");
    }
  }

  private void waitForBackup() {
    long startMillis = simulation.scheduler.getNowMillis();
    simulation.cluster.waitUntil(
        "a backup ends", () -> countBackupsSince(startMillis) > 0, Simulation.PROGRESS_TIMEOUT);
  }

  private long countBackupsSince(long millis) {
    return checker.listRestorable().stream().filter(name -> name.windowStart() > millis).count();
  }

  private void transferRandomLeadership() {
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    SimulatedNode node = nodes.get(simulation.random.nextInt(nodes.size()));
    List<ReplicaStatus> led =
        node.listReplicas().stream()
            .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
            .filter(replica -> replica.slots().endSlot() <= Slots.COUNT)
            .toList();
    if (!led.isEmpty()) {
      ReplicaStatus replica = led.get(simulation.random.nextInt(led.size()));
      int successorId = replica.voters().get(simulation.random.nextInt(replica.voters().size()));
      node.execute(
          running -> {
            ReplicaManager replicas = running.getClusterMember().findReplicas();
            if (replicas != null && successorId != replica.leaderNodeId()) {
              replicas.transferLeadership(replica.groupId(), successorId);
            }
          });
    }
  }

  private void onWrite(String name) {
    if (!SimulatedObjectStore.isChunk(name)) {
      return;
    }
    exportIds.add(name.split("/", -1)[2]);
    if (killsCoordinator && hasSeveralExporters) {
      killsCoordinator = false;
      simulation.scheduler.schedule(Duration.ZERO, this::killCoordinator);
    }
  }

  private void killCoordinator() {
    simulation.cluster.findLeader(Slots.findRunId(0)).ifPresent(this::killNode);
  }

  private void killNode(SimulatedNode node) {
    Duration downtime = Duration.ofSeconds(simulation.random.nextBoolean() ? 1 : 20);
    simulation.faults.inject(FaultKind.KILL_NODE, node, downtime);
  }
}
