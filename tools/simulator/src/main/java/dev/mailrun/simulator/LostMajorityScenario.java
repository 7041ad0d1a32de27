package dev.mailrun.simulator;

import static java.util.Objects.requireNonNull;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.RecoverRequest;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.NodeStorage;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.fault.SurvivingCopies;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Two replicas of a group are destroyed under load, and an operator forces the recovery while other
 * nodes crash. The survivor has every committed entry at that instant, so all promises must hold.
 */
final class LostMajorityScenario {
  private static final Duration OPERATOR_INTERVAL = Duration.ofMillis(300);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(20);

  /** A survivor that is silent for longer counts as lost, and its data is given up. */
  private static final Duration MAX_FAULT_DURATION = Duration.ofMillis(500);

  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.KILL_NODE,
          FaultKind.POWER_LOSS,
          FaultKind.POWER_LOSS_DURING_IO,
          FaultKind.PAUSE_NODE,
          FaultKind.ISOLATE_NODE,
          FaultKind.SLOW_DISK,
          FaultKind.DROP_AND_REPEAT_FRAMES);

  private final Simulation simulation;
  private final List<Integer> lostNodeIds;

  LostMajorityScenario(Simulation simulation, List<SimulatedNode> lostNodes) {
    this.simulation = simulation;
    this.lostNodeIds = lostNodes.stream().map(SimulatedNode::getLastNodeId).toList();
  }

  static void run(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(8);
    workloads.planFamilies(2);
    workloads.planDuplicates(4);
    simulation.scheduler.runFor(Latency.ofMillis(500, 4_000).draw(simulation.random));
    List<SimulatedNode> lostNodes = drawTwoVoters(simulation);
    simulation.cluster.waitUntil(
        "the survivors have every committed entry",
        () -> simulation.faults.tryDestroy(lostNodes),
        Simulation.PROGRESS_TIMEOUT);
    simulation.faults.planFaults(FAULT_PERIOD, FAULT_KINDS, MAX_FAULT_DURATION);
    new LostMajorityScenario(simulation, lostNodes).recoverGroups();
    simulation.heal();
  }

  /** The two nodes return, with an empty directory, without their store, or from a backup. */
  static void runWithDamagedDisks(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(8);
    workloads.planDuplicates(4);
    List<SimulatedNode> damagedNodes = drawTwoVoters(simulation);
    List<NodeStorage> backups = damagedNodes.stream().map(n -> n.getStorage().copyFiles()).toList();
    List<Integer> nodeIds = waitForSurvivingCopies(simulation, damagedNodes);
    // A move may have replaced one of the two nodes since they were drawn.
    List<Integer> lostGroupIds =
        requireNonNull(simulation.cluster.findLeadersOfAllGroups()).values().stream()
            .filter(leader -> leader.voters().size() == 3 && leader.voters().containsAll(nodeIds))
            .map(ReplicaStatus::groupId)
            .toList();
    for (SimulatedNode node : damagedNodes) {
      node.kill();
      node.replaceStorage(
          switch (simulation.random.nextInt(3)) {
            case 0 -> NodeStorage.createEmpty();
            case 1 -> node.getStorage().withEmptyStore();
            default -> backups.get(damagedNodes.indexOf(node));
          });
      node.start();
    }
    simulation.scheduler.runFor(Duration.ofSeconds(4));
    for (SimulatedNode node : simulation.cluster.getNodes()) {
      for (ReplicaStatus replica : node.listReplicas()) {
        if (replica.role() == ReplicaStatus.Role.LEADER
            && lostGroupIds.contains(replica.groupId())) {
          throw new Violation("recovery", "after data loss on " + nodeIds + ": " + replica);
        }
      }
    }
    new LostMajorityScenario(simulation, List.of()).recoverGroups();
    simulation.waitUntilReplicasConverge();
    simulation.heal();
  }

  /** Two voters lose data in any way, which they may not notice, while further faults strike. */
  static void runWithDamagedDisksAndFaults(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(8);
    workloads.planFamilies(2);
    workloads.planDuplicates(4);
    List<SimulatedNode> damagedNodes = drawTwoVoters(simulation);
    List<NodeStorage> images = damagedNodes.stream().map(n -> n.getStorage().copyBlocks()).toList();
    waitForSurvivingCopies(simulation, damagedNodes);
    for (SimulatedNode node : damagedNodes) {
      node.kill();
      node.replaceStorage(
          switch (simulation.random.nextInt(4)) {
            case 0 -> NodeStorage.createEmpty();
            case 1 -> node.getStorage().withEmptyStore();
            case 2 -> images.get(damagedNodes.indexOf(node));
            default -> {
              simulation.scheduler.trace(node.getStorage().corruptFile(simulation.random));
              yield node.getStorage();
            }
          });
      node.start();
    }
    simulation.faults.planFaults(Duration.ofSeconds(1), FAULT_KINDS, MAX_FAULT_DURATION);
    simulation.scheduler.runFor(Latency.ofMillis(0, 4_000).draw(simulation.random));
    simulation.faults.planFaults(Duration.ofSeconds(3), FAULT_KINDS, MAX_FAULT_DURATION);
    new LostMajorityScenario(simulation, List.of()).recoverGroups();
    simulation.heal();
  }

  /** Runs the load for a random time first, and returns the IDs of {@code damagedNodes}. */
  private static List<Integer> waitForSurvivingCopies(
      Simulation simulation, List<SimulatedNode> damagedNodes) {
    List<Integer> nodeIds = damagedNodes.stream().map(SimulatedNode::getLastNodeId).toList();
    simulation.scheduler.runFor(Latency.ofMillis(500, 4_000).draw(simulation.random));
    simulation.cluster.waitUntil(
        "the survivors have every committed entry",
        () -> SurvivingCopies.exist(simulation.cluster, nodeIds),
        Simulation.PROGRESS_TIMEOUT);
    return nodeIds;
  }

  /**
   * Two voters start without their volumes at any moment, also during a move and while the third
   * lacks entries. No group may go on without them. One then gets its volume back, which leaves a
   * copy of every entry for the recovery.
   */
  static void runWithMissingVolumes(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(8);
    workloads.planDuplicates(4);
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    SimulatedNode laggingNode = nodes.get(simulation.random.nextInt(nodes.size()));
    if (simulation.random.nextBoolean()) {
      SimulatedNode drainedNode = nodes.get(simulation.random.nextInt(nodes.size()));
      simulation.faults.inject(FaultKind.DRAIN_NODE, drainedNode, FAULT_PERIOD);
    }
    simulation.scheduler.runFor(Latency.ofMillis(200, 3_000).draw(simulation.random));
    List<SimulatedNode> emptiedNodes = drawTwoVoters(simulation);
    laggingNode.kill();
    simulation.scheduler.runFor(Latency.ofMillis(0, 2_000).draw(simulation.random));
    emptiedNodes.forEach(SimulatedNode::kill);
    NodeStorage volume = emptiedNodes.getFirst().getStorage();
    emptiedNodes.forEach(node -> node.replaceStorage(NodeStorage.createEmpty()));
    simulation.faults.restartNodes();
    simulation.scheduler.runFor(Duration.ofSeconds(4));

    emptiedNodes.getFirst().replaceStorage(volume);
    simulation.faults.restartNodes();
    simulation.scheduler.runFor(Duration.ofSeconds(2));
    new LostMajorityScenario(simulation, List.of()).recoverGroups();
    simulation.heal();
  }

  private static List<SimulatedNode> drawTwoVoters(Simulation simulation) {
    List<SimulatedNode> nodes = new ArrayList<>(simulation.cluster.getNodes());
    Collections.shuffle(nodes, simulation.random);
    List<ReplicaStatus> replicas = nodes.stream().flatMap(n -> n.listReplicas().stream()).toList();
    List<Integer> voters = replicas.get(simulation.random.nextInt(replicas.size())).voters();
    return nodes.stream().filter(node -> voters.contains(node.getLastNodeId())).limit(2).toList();
  }

  void recoverGroups() {
    simulation.cluster.waitUntil(
        "every group has a majority again",
        () -> {
          listGroupsWithoutMajority().forEach(this::recoverGroup);
          simulation.scheduler.runFor(OPERATOR_INTERVAL);
          Map<Integer, ReplicaStatus> leaders = simulation.cluster.findLeadersOfAllGroups();
          return listGroupsWithoutMajority().isEmpty()
              && leaders != null
              && leaders.values().stream().noneMatch(this::hasSuspectMajority);
        },
        RECOVERY_TIMEOUT);
  }

  /** Such a leader is about to step down, after which its group needs a recovery too. */
  private boolean hasSuspectMajority(ReplicaStatus leader) {
    long suspectCount =
        simulation.cluster.getNodes().stream()
            .filter(
                node -> node.getProcess() != null && leader.voters().contains(node.getLastNodeId()))
            .filter(
                node ->
                    node.listReplicas().stream()
                        .noneMatch(r -> r.groupId() == leader.groupId() && !r.suspect()))
            .count();
    return 2 * suspectCount >= leader.voters().size();
  }

  private Set<Integer> listGroupsWithoutMajority() {
    Set<Integer> groupIds = new TreeSet<>();
    for (SimulatedNode node : simulation.cluster.getNodes()) {
      for (ReplicaStatus replica : node.listReplicas()) {
        if (replica.leaderNodeId() == 0
            || 2 * replica.voters().stream().filter(lostNodeIds::contains).count()
                >= replica.voters().size()) {
          groupIds.add(replica.groupId());
        }
      }
    }
    return groupIds;
  }

  /** Accepts the loss only if the report names a survivor. Several commands overlap. */
  private void recoverGroup(int groupId) {
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    SimulatedNode node = nodes.get(simulation.random.nextInt(nodes.size()));
    var request = RecoverRequest.newBuilder().setPartitionId(groupId);
    if (groupId == Topology.CONTROLLER_GROUP_ID) {
      lostNodeIds.forEach(nodeId -> request.addLostNodes(nodeId.toString()));
    }
    executeRequest(
        node,
        request,
        report -> {
          if (report.getRecovery().getSurvivorNodeId() != 0) {
            executeRequest(node, request.setAcceptDataLoss(true), _ -> {});
          }
        });
  }

  private void executeRequest(
      SimulatedNode node, RecoverRequest.Builder request, Consumer<AdminResponse> onResponse) {
    simulation.cluster.executeAdminRequest(
        node,
        AdminRequest.newBuilder().setRecover(request).build(),
        response -> {
          simulation.scheduler.trace(node, "answers", request, "with", response);
          onResponse.accept(response);
        });
  }
}
