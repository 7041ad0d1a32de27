package dev.mailrun.simulator;

import static dev.mailrun.simulator.runtime.SimulatedNetwork.REGION_NAMES;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.ChangePlacementRequest;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.workload.Auditor;
import dev.mailrun.simulator.workload.LatencyProbe;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Three regions with round trips of 20, 60 and 70 ms, each with nodes, a worker and a client. */
final class RegionScenarios {
  private static final Duration DURATION = Duration.ofMillis(Workloads.DURATION_MILLIS);
  private static final Duration MAX_P99_AFTER_TRANSFER = Duration.ofMillis(330);
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_P99 = Duration.ofMillis(150);

  /** A client and a quorum that are each 70 ms from the leader, with the slowest drawn disks. */
  private static final Duration MAX_P99_WITHOUT_REGION = Duration.ofMillis(170);

  private static final int NO_REGION = -1;
  private static final Duration RESIZE_POLL_INTERVAL = Duration.ofMillis(10);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Operator operator;
  private final List<Gateway> clientsByRegion;

  /** The indexes of the leader regions, the best first. The two near ones precede the far one. */
  private final List<Integer> leaderOrder;

  private RegionScenarios(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.cluster;
    // The latency limits follow from the distances, and include no linger.
    cluster.getNodes().forEach(SimulatedNode::reserveSpareCpu);
    operator = new Operator(simulation.scheduler, cluster, simulation.random.split());
    clientsByRegion = IntStream.range(0, REGION_NAMES.size()).mapToObj(cluster::addClient).toList();
    leaderOrder = simulation.random.nextBoolean() ? List.of(0, 1, 2) : List.of(1, 0, 2);
    // No later call moves this time, so P7 must hold throughout an outage.
    simulation.allowFailoverDelay();
    operator.changePlacement(
        ChangePlacementRequest.newBuilder()
            .setSetsLeaderRegions(true)
            .addAllLeaderRegions(leaderOrder.stream().map(REGION_NAMES::get).toList()));
    waitUntilSettled();
    LatencyProbe.createRuns(operator);
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return ClusterShape.drawWithRegions(random, random.nextBoolean() ? 3 : 5);
  }

  static ClusterShape drawThreeReplicas(RandomGenerator random) {
    return ClusterShape.drawWithRegions(random, 3);
  }

  /** One region loses power or its links under load, and returns. No operator acts. */
  static void loseRegion(Simulation simulation) {
    var scenario = new RegionScenarios(simulation);
    scenario.checkHealthyService("before");
    int regionIndex = simulation.random.nextInt(REGION_NAMES.size());
    scenario.planLoad();
    simulation.scheduler.runFor(Duration.ofMillis(simulation.random.nextInt(3_000)));
    scenario.checkOutage(regionIndex);
    scenario.waitUntilSettled();
    scenario.checkHealthyService("after");
  }

  /** The replication factor becomes 5, and in half of the seeds 3 again, under random faults. */
  static void resizeWithFaults(Simulation simulation) {
    var scenario = new RegionScenarios(simulation);
    scenario.planLoad();
    scenario.setReplicationFactor(5);
    simulation.faults.planRandomFaults(DURATION);
    simulation.scheduler.runFor(DURATION);
    simulation.heal();
    simulation.addFinalCheck(
        () -> {
          simulation.waitUntilReplicasConverge();
          int factor = simulation.random.nextBoolean() ? 3 : 5;
          scenario.setReplicationFactor(factor);
          scenario.waitUntilSettled();
          // Faults remove nodes, which can leave too few of them.
          if (scenario.cluster.getNodes().stream().allMatch(SimulatedNode::isServing)) {
            // The wait for the placement ends at once while fewer nodes than the factor are active.
            scenario.waitUntilNodesAreActive();
            scenario.waitUntilSettled();
            scenario.checkVoters(factor);
          }
        });
  }

  /** A region is lost in the middle of a group's change between three and five voters. */
  static void loseRegionInResize(Simulation simulation) {
    var scenario = new RegionScenarios(simulation);
    int factor = simulation.random.nextBoolean() ? 3 : 5;
    if (factor == 3) {
      scenario.setReplicationFactor(5);
      scenario.waitUntilSettled();
    }
    scenario.planLoad();
    scenario.setReplicationFactor(factor);
    List<Integer> regionIndexes = scenario.listRegionIndexes(scenario.waitForResizingGroup());
    Collections.shuffle(regionIndexes, simulation.random);
    scenario.checkOutage(
        Collections.max(
            regionIndexes,
            (a, b) ->
                Collections.frequency(regionIndexes, a) - Collections.frequency(regionIndexes, b)));
    scenario.waitUntilSettled();
    scenario.checkVoters(factor);
  }

  private void setReplicationFactor(int factor) {
    operator.changePlacement(ChangePlacementRequest.newBuilder().setReplicationFactor(factor));
  }

  private void planLoad() {
    Workloads workloads = simulation.createWorkloads();
    workloads.planRace(8, 4);
    workloads.planMixed(3);
  }

  private void waitUntilSettled() {
    new Auditor(cluster, simulation.history).waitUntilPlacementSettles();
  }

  private void waitUntilNodesAreActive() {
    cluster.waitUntil(
        "every node is active in its own map",
        () -> cluster.getNodes().stream().allMatch(RegionScenarios::isActive),
        Simulation.PROGRESS_TIMEOUT);
  }

  private static boolean isActive(SimulatedNode node) {
    ClusterMap map = Objects.requireNonNull(node.getMember()).getMap();
    return map != null && new Topology(map).isAlive(node.getLastNodeId());
  }

  private ReplicaStatus waitForResizingGroup() {
    for (long poll = Simulation.PROGRESS_TIMEOUT.dividedBy(RESIZE_POLL_INTERVAL);
        poll > 0;
        poll--) {
      for (SimulatedNode node : cluster.getNodes()) {
        for (ReplicaStatus replica : node.listReplicas()) {
          if (replica.resizing()
              || (replica.voters().size() == 4 && replica.jointVoters().isEmpty())) {
            return replica;
          }
        }
      }
      simulation.scheduler.runFor(RESIZE_POLL_INTERVAL);
    }
    throw new Violation("progress", "no group has changed its number of voters");
  }

  private void checkHealthyService(String phase) {
    waitForLeaders(leaderOrder.getFirst(), NO_REGION, clientsByRegion);
    planLoad();
    checkLatency(phase, clientsByRegion, MAX_P99);
    for (SimulatedNode node : cluster.getNodes()) {
      if (!node.isReady()) {
        throw new Violation("fitness", node + " is not ready, although it is only distant");
      }
    }
    checkVoters(cluster.getShape().replicationFactor());
  }

  private void checkOutage(int regionIndex) {
    Runnable endOutage = startOutage(regionIndex);
    List<Gateway> clients = new ArrayList<>(clientsByRegion);
    clients.remove(regionIndex);
    // Each command waits only until its partition serves, so none may wait beyond the limit.
    measureP99("failover", clients, FAILOVER_TIMEOUT);
    planLoad();
    int nextIndex = leaderOrder.get(leaderOrder.getFirst() == regionIndex ? 1 : 0);
    waitForLeaders(nextIndex, regionIndex, clients);
    planLoad();
    checkLatency("outage", clients, MAX_P99_WITHOUT_REGION);
    planLoad();
    endOutage.run();
    measureP99("return", clients, FAILOVER_TIMEOUT);
  }

  private Runnable startOutage(int regionIndex) {
    boolean losesPower = simulation.random.nextBoolean();
    simulation.scheduler.trace(
        "FAULT", REGION_NAMES.get(regionIndex), losesPower ? "loses power" : "is cut off");
    if (!losesPower) {
      List<Machine> outside = new ArrayList<>(cluster.getNetwork().getMachines());
      List<Machine> inside =
          outside.stream().filter(m -> m.getRegionIndex() == regionIndex).toList();
      outside.removeAll(inside);
      return cluster.getNetwork().partition(inside, outside);
    }
    cluster.getNodes().stream()
        .filter(node -> node.getMachine().getRegionIndex() == regionIndex)
        .forEach(SimulatedNode::losePower);
    SimulatedWorker worker = cluster.getWorkers().get(regionIndex);
    worker.kill();
    return () -> {
      simulation.faults.restartNodes();
      worker.start();
    };
  }

  private Duration measureP99(String phase, List<Gateway> clients, Duration timeout) {
    Duration p99 = LatencyProbe.measureP99(simulation.scheduler, phase, clients, DURATION, timeout);
    simulation.scenarioCounters.merge("regions.p99_millis." + phase, p99.toMillis(), Long::sum);
    return p99;
  }

  private void checkLatency(String phase, List<Gateway> clients, Duration limit) {
    Duration p99 = measureP99(phase, clients, FAILOVER_TIMEOUT);
    if (p99.compareTo(limit) > 0) {
      throw new Violation("latency", "%s, p99 is %s, above %s".formatted(phase, p99, limit));
    }
  }

  /**
   * A client's first send to a new leader takes further round trips, for the redirect and the
   * connection. So {@code clients} then send to every partition, under a higher limit.
   */
  private void waitForLeaders(int regionIndex, int lostIndex, List<Gateway> clients) {
    cluster.waitUntil(
        REGION_NAMES.get(regionIndex) + " leads",
        () -> leadsAllPartitions(regionIndex, lostIndex),
        Operator.TIMEOUT);
    checkLatency("transfer", clients, MAX_P99_AFTER_TRANSFER);
  }

  private boolean leadsAllPartitions(int regionIndex, int ignoredIndex) {
    return cluster.getNodes().stream()
        .filter(
            node ->
                !List.of(regionIndex, ignoredIndex).contains(node.getMachine().getRegionIndex()))
        .flatMap(node -> node.listReplicas().stream())
        .noneMatch(replica -> replica.role() == ReplicaStatus.Role.LEADER);
  }

  private void checkVoters(int factor) {
    cluster.waitUntil(
        "every group has a leader",
        () -> cluster.findLeadersOfAllGroups() != null,
        Simulation.PROGRESS_TIMEOUT);
    Map<Integer, ReplicaStatus> leaders = Objects.requireNonNull(cluster.findLeadersOfAllGroups());
    for (ReplicaStatus leader : leaders.values()) {
      List<Integer> regionIndexes = listRegionIndexes(leader);
      if (regionIndexes.size() != factor
          || regionIndexes.stream()
              .anyMatch(i -> Collections.frequency(regionIndexes, i) > factor / 2)) {
        throw new Violation(
            "placement",
            "group %d has voters in the regions %s, with replication factor %d"
                .formatted(leader.groupId(), regionIndexes, factor));
      }
    }
  }

  private List<Integer> listRegionIndexes(ReplicaStatus replica) {
    return new ArrayList<>(
        cluster.getNodes().stream()
            .filter(node -> replica.voters().contains(node.getLastNodeId()))
            .map(node -> node.getMachine().getRegionIndex())
            .toList());
  }
}
