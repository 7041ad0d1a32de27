package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.simulator.cluster.NodeStorage;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that has made one request is the only holder of marks that survives. */
class IdleClientTest {
  private final Simulation simulation = Simulation.start(Scenario.REBOOTS, 31, null);
  private final List<SimulatedNode> nodes = simulation.cluster.getNodes();

  private List<NodeStorage> volumeSnapshots;
  private List<MemoryDisk> stateSnapshots;

  @BeforeEach
  void startRunAfterSnapshots() {
    assertThat(nodes).hasSize(3);
    simulation.cluster.getWorkers().forEach(SimulatedWorker::kill);
    volumeSnapshots = nodes.stream().map(node -> node.getStorage().copyBlocks()).toList();
    stateSnapshots = nodes.stream().map(SimulatedNode::copyStateDisk).toList();
    List<ResultCode> results = new ArrayList<>();
    Command start =
        Command.newBuilder()
            .setRunId("run")
            .setStart(StartRun.newBuilder().setWorkflow("order"))
            .build();
    simulation
        .cluster
        .getClients()
        .getFirst()
        .execute(
            client ->
                client.submit(
                    start,
                    Duration.ofSeconds(2).toNanos(),
                    result -> results.add(result.getCode())));
    runMillis(4_000);
    assertThat(results).containsExactly(ResultCode.RESULT_CODE_STARTED);
  }

  /** A machine that loses power does not close its connections. */
  @ParameterizedTest
  @CsvSource({"false, 0", "false, 12000", "true, 0", "true, 12000", "true, 12700", "true, 700000"})
  void revealsARestoreOfAllMachines(boolean losesPower, int outageMillis) {
    restoreAllMachines(losesPower);
    runMillis(outageMillis);
    nodes.forEach(SimulatedNode::start);

    verifyLoss(nodes);
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "2"})
  void revealsARestoreOfAMajorityWhicheverNodeStaysDown(int deadNodeIndex) {
    restoreAllMachines(true);
    runMillis(5_000);
    List<SimulatedNode> majority = new ArrayList<>(nodes);
    majority.remove(deadNodeIndex);
    majority.forEach(SimulatedNode::start);

    verifyLoss(majority);
  }

  @Test
  void doesNotContradictIntactVolumes() {
    nodes.forEach(SimulatedNode::losePower);
    nodes.forEach(SimulatedNode::moveStateFileToDataDisk);
    runMillis(12_000);
    nodes.forEach(SimulatedNode::start);
    runMillis(5_000);

    assertThat(simulation.cluster.findLeadersOfAllGroups()).isNotNull();
    assertThat(nodes).allMatch(node -> node.readGauge("mailrun.disk.late.marks") == 0);
  }

  private void restoreAllMachines(boolean losesPower) {
    for (int index = 0; index < nodes.size(); index++) {
      SimulatedNode node = nodes.get(index);
      if (losesPower) {
        node.losePower();
      } else {
        node.kill();
      }
      node.replaceStorage(volumeSnapshots.get(index));
      node.replaceStateDisk(stateSnapshots.get(index));
    }
  }

  private void verifyLoss(List<SimulatedNode> startedNodes) {
    runMillis(7_000);
    assertThat(simulation.cluster.findLeadersOfAllGroups()).isNull();
    assertThat(startedNodes)
        .allMatch(node -> node.getMember().getDiskState() == DiskState.DISK_STATE_LOST);
  }

  private void runMillis(int millis) {
    simulation.scheduler.runFor(Duration.ofMillis(millis));
  }
}
