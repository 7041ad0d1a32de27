package dev.mailrun.simulator;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.RecoverRequest;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Every controller is lost, and several operators repeat and overlap recovery commands on random
 * survivors, which crash meanwhile. One cluster must result. It then serves a workload, while the
 * lost nodes may return with their old disks.
 */
final class LostControllersScenario {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(10);
  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.POWER_LOSS,
          FaultKind.ISOLATE_NODE,
          FaultKind.SLOW_DISK,
          FaultKind.DROP_AND_REPEAT_FRAMES);

  private final Simulation simulation;
  private final List<SimulatedNode> lostNodes = new ArrayList<>();
  private final List<SimulatedNode> survivors = new ArrayList<>();

  private LostControllersScenario(Simulation simulation) {
    this.simulation = simulation;
    for (SimulatedNode node : simulation.cluster.getNodes()) {
      boolean controller =
          node.listReplicas().stream().anyMatch(LostControllersScenario::isController);
      (controller ? lostNodes : survivors).add(node);
    }
  }

  static void run(Simulation simulation) {
    new LostControllersScenario(simulation).recoverAndServe();
  }

  private void recoverAndServe() {
    simulation.faults.destroyNodes(lostNodes);
    simulation.faults.planFaults(FAULT_PERIOD, FAULT_KINDS, Duration.ofSeconds(1));
    simulation.cluster.waitUntil(
        "every group has a leader", this::repeatCommands, RECOVERY_TIMEOUT);
    // The last commands and faults end.
    simulation.scheduler.runFor(Duration.ofSeconds(6));
    checkSingleController();

    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(4);
    workloads.planDuplicates(4);
    if (simulation.random.nextBoolean()) {
      lostNodes.forEach(SimulatedNode::expectFencing);
      lostNodes.forEach(SimulatedNode::start);
    }
    simulation.scheduler.runFor(Duration.ofMillis(Workloads.DURATION_MILLIS));
    lostNodes.forEach(SimulatedNode::losePower);
    simulation.heal();
  }

  /** Returns whether the recovery is complete. */
  private boolean repeatCommands() {
    checkSingleController();
    if (simulation.random.nextInt(30) == 0) {
      // As with a script that runs on several machines at once.
      survivors.stream().filter(_ -> simulation.random.nextBoolean()).forEach(this::recoverGroups);
    }
    return simulation.cluster.findLeadersOfAllGroups() != null;
  }

  private void recoverGroups(SimulatedNode node) {
    ClusterMember member = node.getMember();
    ClusterMap map = member == null ? null : member.getMap();
    if (map != null) {
      new Topology(map).listGroups().forEach(group -> recoverGroup(node, group.getId()));
    }
  }

  private void recoverGroup(SimulatedNode node, int groupId) {
    var request = RecoverRequest.newBuilder().setPartitionId(groupId).setAcceptDataLoss(true);
    if (groupId == Topology.CONTROLLER_GROUP_ID) {
      lostNodes.forEach(lostNode -> request.addLostNodes(lostNode.toString()));
    }
    simulation.cluster.executeAdminRequest(
        node,
        AdminRequest.newBuilder().setRecover(request).build(),
        response -> simulation.scheduler.trace(node, "recovers", groupId, "with", response));
  }

  /** A deposed leader may overlap with its successor, but is never a majority by itself. */
  private void checkSingleController() {
    List<ReplicaStatus> leaders =
        survivors.stream()
            .flatMap(node -> node.listReplicas().stream())
            .filter(replica -> isController(replica) && replica.role() == ReplicaStatus.Role.LEADER)
            .toList();
    if (leaders.size() > 1
        && leaders.stream()
            .anyMatch(leader -> leader.voters().size() == 1 && !leader.changePending())) {
      throw new Violation("identity", "the survivors have two controllers: " + leaders);
    }
  }

  private static boolean isController(ReplicaStatus replica) {
    return replica.groupId() == Topology.CONTROLLER_GROUP_ID;
  }
}
