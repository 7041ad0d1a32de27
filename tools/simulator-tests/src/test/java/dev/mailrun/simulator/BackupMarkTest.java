package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.simulator.backup.SimulatedObjectStore;
import dev.mailrun.simulator.cluster.NodeBackups;
import dev.mailrun.simulator.cluster.NodeStorage;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup location is the only holder of marks that survives. */
class BackupMarkTest {
  private static final BackupSettings SETTINGS =
      new BackupSettings(
          Duration.ofSeconds(1), Duration.ofHours(1), 1 << 20, BackupSettings.DEFAULT.limits());

  private final Simulation simulation = Simulation.start(Scenario.REBOOTS, 31, null);
  private final List<SimulatedNode> nodes = simulation.cluster.getNodes();
  private final SimulatedObjectStore store = new SimulatedObjectStore(new SplittableRandom(1));

  private List<NodeStorage> volumeSnapshots;
  private List<MemoryDisk> stateSnapshots;

  @BeforeEach
  void takeBackupsAfterSnapshots() {
    simulation.cluster.getWorkers().forEach(SimulatedWorker::kill);
    simulation.cluster.enableBackups(new NodeBackups(SETTINGS, store, (_, _) -> {}));
    runSeconds(5);
    volumeSnapshots = nodes.stream().map(node -> node.getStorage().copyBlocks()).toList();
    stateSnapshots = nodes.stream().map(SimulatedNode::copyStateDisk).toList();
    Command start =
        Command.newBuilder()
            .setRunId("run")
            .setStart(StartRun.newBuilder().setWorkflow("order"))
            .build();
    List<ResultCode> results = new ArrayList<>();
    simulation
        .cluster
        .getNodeGateways()
        .getFirst()
        .execute(
            client ->
                client.submit(
                    start,
                    Duration.ofSeconds(2).toNanos(),
                    result -> results.add(result.getCode())));
    runSeconds(3);
    assertThat(results).containsExactly(ResultCode.RESULT_CODE_STARTED);
    nodes.forEach(SimulatedNode::losePower);
  }

  @Test
  void contradictsMachinesThatAreOlderThanTheNewestBackup() {
    restoreAllMachines();
    nodes.forEach(SimulatedNode::start);

    assertThat(simulation.scheduler.runUntil(this::hasLeaders, Duration.ofSeconds(10))).isFalse();
    assertThat(nodes)
        .allMatch(node -> node.getMember().getDiskState() == DiskState.DISK_STATE_LOST);
  }

  @Test
  void locationThatAnswersLateStopsTheRestoredMachinesInsteadOfLosingItsMarks() {
    restoreAllMachines();
    store.setFailureProbability(1);
    nodes.forEach(SimulatedNode::start);
    runSeconds(6);
    assertThat(hasLeaders()).isTrue();

    store.setFailureProbability(0);
    runSeconds(15);

    assertThat(nodes)
        .allMatch(node -> node.getMember().getDiskState() == DiskState.DISK_STATE_LOST);
  }

  @Test
  void failedReadIsRepeatedWhileTheDiskWaits() {
    restoreAllMachines();
    store.setFailureProbability(1);
    List<SimulatedNode> firstNodes = nodes.subList(0, nodes.size() - 1);
    firstNodes.forEach(SimulatedNode::start);
    runSeconds(1);

    store.setFailureProbability(0);
    runSeconds(5);

    assertThat(firstNodes)
        .allMatch(node -> node.getMember().getDiskState() == DiskState.DISK_STATE_LOST);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void locationThatIsMountedLateStopsTheRestoredMachines(int delaySeconds) {
    restoreAllMachines();
    Runnable mount = store.hideObjects();
    nodes.forEach(SimulatedNode::start);
    runSeconds(delaySeconds);

    mount.run();
    runSeconds(15);

    assertThat(nodes)
        .allMatch(node -> node.getMember().getDiskState() == DiskState.DISK_STATE_LOST);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1})
  void intactMachinesServeWhetherOrNotTheLocationAnswers(double failureProbability) {
    store.setFailureProbability(failureProbability);
    nodes.forEach(SimulatedNode::start);

    assertThat(simulation.scheduler.runUntil(this::hasLeaders, Duration.ofSeconds(4))).isTrue();
  }

  private void restoreAllMachines() {
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).replaceStorage(volumeSnapshots.get(index));
      nodes.get(index).replaceStateDisk(stateSnapshots.get(index));
    }
  }

  private boolean hasLeaders() {
    return simulation.cluster.findLeadersOfAllGroups() != null;
  }

  private void runSeconds(int seconds) {
    simulation.scheduler.runFor(Duration.ofSeconds(seconds));
  }
}
