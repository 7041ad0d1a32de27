package dev.mailrun.simulator;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.RecoverRequest;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** Forced recoveries whose survivor is outdated, or whose lost nodes are still running. */
final class RecoveryScenarios {
  private static final List<String> RUN_IDS =
      IntStream.range(0, 24).mapToObj(index -> "idle-" + index).toList();

  private final Simulation simulation;
  private final Operator operator;

  private RecoveryScenarios(Simulation simulation) {
    this.simulation = simulation;
    this.operator = new Operator(simulation.scheduler, simulation.cluster, simulation.random);
    operator.executeCommands(
        RUN_IDS.stream()
            .map(
                runId ->
                    Command.newBuilder()
                        .setRunId(runId)
                        .setStart(StartRun.newBuilder().setWorkflow("without-worker"))
                        .build()));
    simulation.scheduler.runFor(Duration.ofSeconds(1));
  }

  /** A follower is down during a split, and the other replicas are then lost. No run may be. */
  static void recoverAfterMissedSplit(Simulation simulation) {
    recoverAfterMissedSplit(simulation, /* repairsParent= */ false);
  }

  /** As above, but another node has replaced the follower in the parent before the loss. */
  static void recoverAfterPartialRepair(Simulation simulation) {
    recoverAfterMissedSplit(simulation, /* repairsParent= */ true);
  }

  private static void recoverAfterMissedSplit(Simulation simulation, boolean repairsParent) {
    var scenario = new RecoveryScenarios(simulation);
    simulation.cluster.addNode();
    simulation.cluster.addNode();
    SimulatedNode observer = simulation.cluster.getNodes().getFirst();
    simulation.cluster.waitUntil(
        "a split starts", () -> findSplit(observer).isPresent(), Duration.ofMinutes(2));
    PartitionInfo child = findSplit(observer).orElseThrow();
    List<SimulatedNode> lostNodes = new ArrayList<>(simulation.cluster.getNodes());
    lostNodes.removeIf(node -> !child.getReplicaNodeIdsList().contains(node.getLastNodeId()));
    SimulatedNode survivor = lostNodes.remove(simulation.random.nextInt(lostNodes.size()));
    survivor.kill();
    simulation.cluster.waitUntil(
        "the split ends",
        () -> findSplit(lostNodes.getFirst()).filter(p -> p.getId() == child.getId()).isEmpty(),
        Simulation.PROGRESS_TIMEOUT);
    if (repairsParent) {
      simulation.cluster.waitUntil(
          "the follower has left the parent",
          () ->
              lostNodes.getFirst().listReplicas().stream()
                  .filter(replica -> replica.groupId() == child.getParentId())
                  .anyMatch(replica -> !replica.voters().contains(survivor.getLastNodeId())),
          Simulation.PROGRESS_TIMEOUT);
    }
    simulation.faults.destroyNodes(lostNodes);
    survivor.start();
    var recovery = new LostMajorityScenario(simulation, lostNodes);
    recovery.recoverGroups();
    // The child has a replica, without a leader, only once the recovered parent has split.
    simulation.scheduler.runFor(Duration.ofSeconds(2));
    recovery.recoverGroups();
    scenario.finish();
  }

  private static Optional<PartitionInfo> findSplit(SimulatedNode node) {
    return getMap(node).getPartitionsList().stream().filter(p -> p.getParentId() != 0).findFirst();
  }

  /**
   * Two controllers are cut off from the other nodes. A recovery must be refused while clients
   * reach both sides. It succeeds in a complete partition, and the clients must then stop the two.
   */
  static void recoverWhileCutOff(Simulation simulation) {
    var scenario = new RecoveryScenarios(simulation);
    List<SimulatedNode> survivors = new ArrayList<>(simulation.cluster.getNodes());
    List<Integer> controllerIds = getMap(survivors.getFirst()).getControllerNodeIdsList();
    List<SimulatedNode> lostNodes =
        survivors.stream().filter(n -> controllerIds.contains(n.getLastNodeId())).limit(2).toList();
    survivors.removeAll(lostNodes);
    List<Machine> lostMachines = lostNodes.stream().map(SimulatedNode::getMachine).toList();
    var network = simulation.cluster.getNetwork();
    network.partition(lostMachines, survivors.stream().map(SimulatedNode::getMachine).toList());
    simulation.scheduler.runFor(Duration.ofSeconds(3));
    AdminResponse response = scenario.recoverController(survivors.getFirst(), lostNodes);
    if (!response.getError().getMessage().contains("still reaches")) {
      throw new Violation(
          "recovery", "clients reach the lost nodes, but the answer is " + response);
    }

    List<Machine> otherMachines = new ArrayList<>(network.getMachines());
    otherMachines.removeAll(lostMachines);
    Runnable reconnectClients = network.partition(lostMachines, otherMachines);
    lostNodes.forEach(SimulatedNode::expectFencing);
    response = scenario.recoverController(survivors.getFirst(), lostNodes);
    if (!response.getRecovery().getExecuted()) {
      throw new Violation("recovery", "nothing reaches the lost nodes, but got " + response);
    }
    reconnectClients.run();
    simulation.cluster.waitUntil(
        "the banned nodes stop",
        () -> lostNodes.stream().allMatch(node -> node.getProcess() == null),
        Duration.ofSeconds(5));
    simulation.faults.destroyNodes(lostNodes);
    new LostMajorityScenario(simulation, lostNodes).recoverGroups();
    scenario.finish();
  }

  private AdminResponse recoverController(SimulatedNode node, List<SimulatedNode> lostNodes) {
    var request = RecoverRequest.newBuilder().setAcceptDataLoss(true);
    lostNodes.forEach(lostNode -> request.addLostNodes(lostNode.toString()));
    List<AdminResponse> responses = new ArrayList<>();
    simulation.cluster.executeAdminRequest(
        node, AdminRequest.newBuilder().setRecover(request).build(), responses::add);
    simulation.cluster.waitUntil(node + " answers", () -> !responses.isEmpty(), Operator.TIMEOUT);
    return responses.getFirst();
  }

  /** The termination of a run that is lost is refused. */
  private void finish() {
    operator.executeCommands(RUN_IDS.stream().map(RestoreScenario::createTermination));
    simulation.heal();
  }

  private static ClusterMap getMap(SimulatedNode node) {
    ClusterMember member = Objects.requireNonNull(node.getMember());
    return Objects.requireNonNull(member.getMap());
  }
}
