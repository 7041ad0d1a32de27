package dev.mailrun.simulator;

import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.NodeStorage;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Workloads;
import dev.mailrun.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Volumes are mounted again while a minority is down, with one kind of outside evidence each. */
final class RebootScenarios {
  private static final Duration SERVICE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(7);

  private final Simulation simulation;
  private final List<SimulatedNode> remainingNodes;

  /** Cuts the power of a random minority of the replication factor. */
  private RebootScenarios(Simulation simulation) {
    this.simulation = simulation;
    List<SimulatedNode> nodes = new ArrayList<>(simulation.cluster.getNodes());
    Collections.shuffle(nodes, simulation.random);
    int minorityCount = simulation.cluster.getShape().replicationFactor() / 2;
    nodes.subList(0, minorityCount).forEach(SimulatedNode::losePower);
    remainingNodes = nodes.subList(minorityCount, nodes.size());
  }

  /**
   * Some or all other machines reboot, and the workers may too. A group may need the operator only
   * if the workers and all nodes have rebooted.
   */
  static void rebootBesideDeadNode(Simulation simulation) {
    var scenario = startUnderLoad(simulation);
    List<SimulatedNode> nodes = scenario.remainingNodes;
    scenario.runFor(0, 2_000);
    int rebootCount = simulation.random.nextInt(nodes.size()) + 1;
    nodes.subList(0, rebootCount).forEach(SimulatedNode::losePower);
    if (simulation.random.nextBoolean()) {
      simulation.cluster.getWorkers().forEach(SimulatedWorker::losePower);
      if (rebootCount == nodes.size()) {
        nodes.forEach(SimulatedNode::start);
        simulation.scheduler.runFor(SERVICE_TIMEOUT);
        scenario.confirmDisks();
      }
    }
    scenario.restartAndExpectService();
  }

  /**
   * The state files are lost, or are on the data disks. Either one node is affected and no worker
   * survives, so that its peers confirm it, or all are and the workers do.
   */
  static void moveVolumesBesideDeadNode(Simulation simulation) {
    var scenario = startUnderLoad(simulation);
    List<SimulatedNode> nodes = scenario.remainingNodes;
    scenario.runFor(0, 2_000);
    boolean movesAll = simulation.random.nextBoolean();
    for (SimulatedNode node : movesAll ? nodes : nodes.subList(0, 1)) {
      if (simulation.random.nextBoolean()) {
        node.moveVolume();
      } else {
        node.losePower();
        node.moveStateFileToDataDisk();
      }
    }
    if (!movesAll) {
      simulation.cluster.getWorkers().forEach(SimulatedWorker::losePower);
    }
    scenario.restartAndExpectService();
  }

  /** No evidence survives, so the nodes must wait until the operator confirms their disks. */
  static void confirmMovedVolumes(Simulation simulation) {
    var scenario = new RebootScenarios(simulation);
    List<SimulatedNode> nodes = scenario.remainingNodes;
    simulation.cluster.getWorkers().forEach(SimulatedWorker::losePower);
    nodes.forEach(SimulatedNode::moveVolume);
    nodes.forEach(SimulatedNode::start);
    simulation.scheduler.runFor(OBSERVATION_TIME);
    for (SimulatedNode node : nodes) {
      boolean hasWaitingReplica = node.listReplicas().stream().anyMatch(ReplicaStatus::suspect);
      if (node.readGauge("mailrun.disk.waiting") != (hasWaitingReplica ? 1 : 0)) {
        throw new Violation("verification", node + " reports " + getDiskState(node));
      }
    }
    if (nodes.size() < simulation.cluster.getShape().replicationFactor()) {
      scenario.requireNoLeader();
    }
    if (simulation.random.nextBoolean()) {
      nodes.forEach(SimulatedNode::confirmDisk);
    } else {
      scenario.confirmDisks();
    }
    planWorkloads(simulation);
    scenario.restartAndExpectService();
  }

  /**
   * Every node that has the last commands returns on a snapshot, beside the minority that lacks
   * them. Only the state files know better, or only the workers and clients. The operator then puts
   * the current volumes back, and recovers the groups from them.
   */
  static void restoreMajority(Simulation simulation) {
    var scenario = startUnderLoad(simulation);
    List<SimulatedNode> nodes = scenario.remainingNodes;
    scenario.runFor(0, 1_000);
    List<NodeStorage> snapshots = nodes.stream().map(n -> n.getStorage().copyBlocks()).toList();
    List<MemoryDisk> stateSnapshots = nodes.stream().map(SimulatedNode::copyStateDisk).toList();
    simulation.cluster.waitUntil(
        "the majority serves",
        () -> simulation.cluster.findLeadersOfAllGroups() != null,
        Simulation.PROGRESS_TIMEOUT);
    scenario.runFor(2_500, 3_000);
    nodes.forEach(SimulatedNode::losePower);
    List<NodeStorage> volumes = nodes.stream().map(SimulatedNode::getStorage).toList();
    int evidenceKind = simulation.random.nextInt(3);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).replaceStorage(snapshots.get(index));
      if (evidenceKind == 0) {
        nodes.get(index).replaceStateDisk(stateSnapshots.get(index));
      } else if (evidenceKind == 1) {
        nodes.get(index).moveVolume();
      } else {
        simulation.cluster.getWorkers().forEach(SimulatedWorker::losePower);
      }
    }
    scenario.runFor(0, 3_000);
    simulation.faults.restartNodes();
    simulation.scheduler.runFor(OBSERVATION_TIME);
    scenario.requireNoLeader();

    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).replaceStorage(volumes.get(index));
    }
    simulation.faults.restartNodes();
    simulation.scheduler.runFor(Duration.ofSeconds(2));
    new LostMajorityScenario(simulation, List.of()).recoverGroups();
    simulation.heal();
  }

  private static RebootScenarios startUnderLoad(Simulation simulation) {
    planWorkloads(simulation);
    simulation.scheduler.runFor(Latency.ofMillis(0, 1_000).draw(simulation.random));
    return new RebootScenarios(simulation);
  }

  private static void planWorkloads(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(8);
    workloads.planRace(5, 8);
  }

  /** The minority stays down until every run has closed. */
  private void restartAndExpectService() {
    runFor(0, 3_000);
    remainingNodes.forEach(SimulatedNode::start);
    simulation.cluster.getWorkers().forEach(SimulatedWorker::start);
    simulation.allowFailoverDelay();
    simulation.cluster.waitUntil(
        "every group has a leader",
        () -> simulation.cluster.findLeadersOfAllGroups() != null,
        SERVICE_TIMEOUT);
    simulation.scheduler.runFor(Duration.ofMillis(Workloads.DURATION_MILLIS));
    for (SimulatedNode node : remainingNodes) {
      if (node.readGauge("mailrun.disk.late.marks") != 0) {
        throw new Violation("verification", "a client contradicts the intact disk of " + node);
      }
    }
  }

  /** Runs {@code mailrun cluster confirm-disks}. */
  private void confirmDisks() {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getConfirmDisksBuilder();
    simulation.cluster.executeAdminRequest(remainingNodes.getFirst(), request.build(), _ -> {});
  }

  private void requireNoLeader() {
    for (SimulatedNode node : simulation.cluster.getNodes()) {
      for (ReplicaStatus replica : node.listReplicas()) {
        if (replica.role() == ReplicaStatus.Role.LEADER) {
          throw new Violation("verification", node + " leads with unverified disks: " + replica);
        }
      }
    }
  }

  private static DiskState getDiskState(SimulatedNode node) {
    return Objects.requireNonNull(node.getMember()).getDiskState();
  }

  private void runFor(int minMillis, int maxMillis) {
    simulation.scheduler.runFor(Latency.ofMillis(minMillis, maxMillis).draw(simulation.random));
  }
}
