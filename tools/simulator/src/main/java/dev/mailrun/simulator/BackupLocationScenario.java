package dev.mailrun.simulator;

import dev.mailrun.protocol.Slots;
import dev.mailrun.server.backup.BackupName;
import dev.mailrun.server.backup.BackupRepository;
import dev.mailrun.server.backup.BackupService;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.server.backup.DamagedBackupException;
import dev.mailrun.server.objectstore.ObjectStore;
import dev.mailrun.simulator.backup.BackupChecker;
import dev.mailrun.simulator.backup.SimulatedObjectStore;
import dev.mailrun.simulator.cluster.NodeBackups;
import dev.mailrun.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The backup location loses objects, fills up and throws unchecked exceptions, and the nodes cannot
 * read their snapshots. Each failure is reported, no node stops, and listed backups stay readable.
 */
final class BackupLocationScenario {
  private static final BackupSettings SETTINGS =
      new BackupSettings(
          Duration.ofMillis(500),
          Duration.ofSeconds(2),
          1 << 30,
          new BackupSettings.Limits(1 << 10, 1 << 20, 1_000, 1_000));

  private enum Fault {
    NONE,
    UNCHECKED_EXCEPTIONS,
    UNREADABLE_SNAPSHOTS,
    REFUSED_DELETIONS,
    FULL
  }

  private final Simulation simulation;
  private final SimulatedObjectStore store;
  private final SimulatedObjectStore directView;
  private final BackupChecker checker;
  private final Set<String> reportedFailures = new HashSet<>();
  private boolean checksPublications;
  private Fault fault = Fault.NONE;

  private BackupLocationScenario(Simulation simulation) {
    this.simulation = simulation;
    store = new SimulatedObjectStore(simulation.random.split());
    directView = store.createHealthyView();
    // The checker listens to a view that nothing writes to, since this scenario deletes objects.
    checker =
        new BackupChecker(store.createHealthyView(), SETTINGS.limits(), () -> 0, (_, _) -> {});
  }

  static void run(Simulation simulation) {
    try {
      new BackupLocationScenario(simulation).runPhases();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runPhases() throws IOException {
    var backups =
        new NodeBackups(
            SETTINGS,
            new FaultyStore(),
            checker::recordSnapshot,
            () -> fault == Fault.UNREADABLE_SNAPSHOTS);
    simulation.allowFailoverDelay();
    enableOneFollower(backups);
    simulation.cluster.enableBackups(backups);
    simulation.createWorkloads().planMixed(6);
    simulation.scheduler.runFor(Duration.ofSeconds(3));
    waitForBackup();
    replaceLocationAfterItsFirstBackup();
    damageChunks(/* deletesChunks= */ true);
    damageChunks(/* deletesChunks= */ false);
    checkFailureIsReported(Fault.UNCHECKED_EXCEPTIONS, "IllegalStateException");
    checkFailureIsReported(Fault.UNREADABLE_SNAPSHOTS, "injected failure of a read");
    fillLocation();
    simulation.heal();
  }

  /** The leader of slot 0 has no location, so it coordinates nothing and reports nothing. */
  private void enableOneFollower(NodeBackups backups) {
    String runId = Slots.findRunId(0);
    waitUntil("slot 0 has a leader", () -> simulation.cluster.findLeader(runId).isPresent());
    SimulatedNode leader = simulation.cluster.findLeader(runId).orElseThrow();
    simulation.cluster.enableBackups(
        simulation.cluster.getNodes().stream()
            .filter(node -> !node.equals(leader))
            .findFirst()
            .orElseThrow(),
        backups);
    waitUntil("a status names a node without a location", () -> hasFailure("no backup-location"));
  }

  /** The nodes still have the results of the export with sequence number 1 and without a parent. */
  private void replaceLocationAfterItsFirstBackup() throws IOException {
    // The verification would soon unlist a backup without its chunks.
    store.addWriteListener(
        name -> {
          if (checksPublications && BackupName.parse(name) != null) {
            checker.listRestorable().forEach(checker::checkBackup);
          }
        });
    checksPublications = true;
    for (int count = 0; count < 2; count++) {
      // No export is running, whose manifest could follow the deletion of its checked chunks.
      directView.deleteObjects(listObjects("manifests"));
      directView.deleteObjects(listObjects("data"));
      waitUntil("the empty location has a backup", () -> !checker.listRestorable().isEmpty());
    }
    checksPublications = false;
  }

  private void damageChunks(boolean deletesChunks) throws IOException {
    BackupName damaged = waitForBackup();
    for (String name : listObjects("data")) {
      if (deletesChunks) {
        directView.deleteObjects(List.of(name));
      } else {
        directView.putObject(name, new byte[] {1});
      }
    }
    waitUntil(
        "damage is recorded",
        () -> listObjects("manifests").stream().anyMatch(name -> name.endsWith(".damaged")));
    checkDamagedBackupsAreRefused();
    waitUntil(
        "only backups without the damaged chunks are listed",
        () ->
            !checker.listRestorable().isEmpty()
                && checker.listRestorable().stream()
                    .allMatch(name -> name.firstSequence() > damaged.getSequence()));
    checker.checkBackup(waitForBackup());
  }

  private void checkDamagedBackupsAreRefused() throws IOException {
    var repository = new BackupRepository(directView);
    for (BackupName name : repository.readCatalog().damaged()) {
      try {
        repository.findBackup(name.id());
      } catch (DamagedBackupException expected) {
        continue;
      }
      throw new AssertionError("a restore accepts the damaged backup " + name.id());
    }
  }

  private void checkFailureIsReported(Fault injected, String expectedFailure) {
    fault = injected;
    waitUntil("a status has '" + expectedFailure + "'", () -> hasFailure(expectedFailure));
    fault = Fault.NONE;
    checker.checkBackup(waitForBackup());
  }

  private boolean hasFailure(String expected) {

    for (SimulatedNode node : simulation.cluster.getNodes()) {
      node.execute(
          running -> {
            BackupService.Health health = running.getBackups().findHealth();
            if (health != null) {
              reportedFailures.add(health.status().getFailure());
            }
          });
    }
    return reportedFailures.stream().anyMatch(failure -> failure.contains(expected));
  }

  /** Obsolete backups accumulate, and must be pruned while no object can be written. */
  private void fillLocation() throws IOException {
    // A new chain begins, after which the earlier ones become obsolete.
    damageChunks(/* deletesChunks= */ true);
    fault = Fault.REFUSED_DELETIONS;
    simulation.scheduler.runFor(SETTINGS.retention().multipliedBy(3));
    String oldest = listObjects("manifests").getFirst();
    fault = Fault.FULL;
    waitUntil("the full location is pruned", () -> !listObjects("manifests").contains(oldest));
    fault = Fault.NONE;
    waitForBackup();
    checker.listRestorable().forEach(checker::checkBackup);
  }

  private List<String> listObjects(String directory) {
    try {
      return directView.listObjects(directory, Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private BackupName waitForBackup() {
    long startMillis = simulation.scheduler.getNowMillis();
    waitUntil(
        "a backup ends",
        () -> checker.listRestorable().stream().anyMatch(name -> name.windowStart() > startMillis));
    return checker.listRestorable().getLast();
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    simulation.cluster.waitUntil(description, condition, Simulation.PROGRESS_TIMEOUT);
  }

  private final class FaultyStore implements ObjectStore {
    @Override
    public void putObject(String name, byte[] content) throws IOException {
      if (fault == Fault.FULL) {
        throw new IOException("the location is full");
      }
      store.putObject(name, content);
    }

    @Override
    public byte @Nullable [] getObject(String name) throws IOException {
      return store.getObject(name);
    }

    @Override
    public List<String> listObjects(String directory, int maxCount) throws IOException {
      if (fault == Fault.UNCHECKED_EXCEPTIONS) {
        throw new IllegalStateException("injected failure of a listing");
      }
      return store.listObjects(directory, maxCount);
    }

    @Override
    public void deleteObjects(List<String> names) throws IOException {
      if (fault == Fault.REFUSED_DELETIONS) {
        throw new IOException("injected failure of a deletion");
      }
      store.deleteObjects(names);
    }
  }
}
