package dev.mailrun.simulator;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.NodeCopies;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An operator starts copies of a loaded cluster's nodes. The cluster must keep every promise. */
final class CopyScenarios {
  private static final Duration DURATION = Duration.ofMillis(Workloads.DURATION_MILLIS);
  private static final Duration RESTART_INTERVAL = Duration.ofMillis(700);
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(25);
  private static final String DRILL_RUN_ID = "drill";
  private static final int DEADLINE_MILLIS = 5_000;
  private static final int FORKED_RUN_COUNT = 24;
  private static final int REPLICA_COUNT = 3;
  private static final Duration DRAIN_DURATION = Duration.ofSeconds(15);
  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.KILL_NODE, FaultKind.POWER_LOSS, FaultKind.ISOLATE_NODE, FaultKind.PAUSE_NODE);

  /** The names of nodes that lead to a copy, on the machine of a copy. */
  private enum OverriddenNames {
    NONE,
    OWN,
    ALL_COPIES
  }

  private CopyScenarios() {}

  /** The copies keep their names and settings, and a supervisor restarts those that stop. */
  static void startUnforkedCopies(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(8);
    workloads.planRace(5, 8);
    simulation.faults.planFaults(DURATION, FAULT_KINDS, Duration.ofSeconds(4));
    Duration copyTime = Latency.ofMillis(0, 3_000).draw(simulation.random);
    simulation.scheduler.runFor(copyTime);

    Map<String, SimulatedNode> copiesByName = new TreeMap<>();
    NodeCopies factory = createFactory(simulation);
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    for (int index = 0; index < nodes.size(); index++) {
      if (simulation.random.nextInt(4) != 0) {
        copiesByName.put(nodes.get(index).toString(), factory.copyNode(index));
      }
    }
    OverriddenNames names = OverriddenNames.values()[simulation.random.nextInt(3)];
    overrideNames(copiesByName, names);
    int reachableCopyCount = names == OverriddenNames.ALL_COPIES ? copiesByName.size() - 1 : 0;
    for (long count = DURATION.minus(copyTime).dividedBy(RESTART_INTERVAL); count >= 0; count--) {
      copiesByName.values().forEach(SimulatedNode::start);
      simulation.scheduler.runFor(RESTART_INTERVAL);
      copiesByName.values().forEach(copy -> checkConnections(copy, reachableCopyCount));
      copiesByName.values().forEach(CopyScenarios::startDrillRun);
    }
    copiesByName.values().forEach(SimulatedNode::kill);
    simulation.heal();
    simulation.addFinalCheck(() -> checkDrillRunIsAbsent(simulation));
  }

  private static void checkDrillRunIsAbsent(Simulation simulation) {
    SimulatedNode node =
        simulation.cluster.getNodes().stream()
            .filter(candidate -> candidate.getMember() != null)
            .findFirst()
            .orElseThrow();
    if (describeRun(simulation, node, DRILL_RUN_ID).hasRun()) {
      throw new Violation("identity", "the cluster has executed a command from a copy");
    }
  }

  /** Uses the client that carries the node's forwarded requests and outbox deliveries. */
  private static void startDrillRun(SimulatedNode copy) {
    Command command =
        Command.newBuilder()
            .setRunId(DRILL_RUN_ID)
            .setStart(StartRun.newBuilder().setWorkflow("drill"))
            .build();
    if (copy.getMember() != null) {
      copy.execute(node -> node.getClient().submit(command, DURATION.toNanos(), _ -> {}));
    }
  }

  private static void checkConnections(SimulatedNode copy, int reachableCopyCount) {
    ClusterMember member = copy.getMember();
    if (member != null && member.getPeerConnectionCount() > reachableCopyCount) {
      throw new Violation("identity", "the cluster has accepted the copy " + copy);
    }
  }

  private static void overrideNames(
      Map<String, SimulatedNode> copiesByName, OverriddenNames names) {
    for (SimulatedNode copy : copiesByName.values()) {
      copiesByName.forEach(
          (name, target) -> {
            if (names == OverriddenNames.ALL_COPIES
                || (names == OverriddenNames.OWN && target.equals(copy))) {
              copy.getMachine().overrideHost(name, target.getMachine());
            }
          });
    }
  }

  /**
   * Copies of different ages are forked, and start after a deadline. The fork must have every run
   * that was started before the first copy, with its wait still open. It may demand {@code
   * --accept-data-loss} only if its copies have one half of a delivery.
   */
  static void startFork(Simulation simulation) {
    DeliveryRecord deliveries = DeliveryRecord.startRecording(simulation);
    Workloads workloads = simulation.createWorkloads();
    workloads.planStorm(2, DEADLINE_MILLIS);
    workloads.planMixed(6);
    simulation.scheduler.runFor(Duration.ofSeconds(2));
    // The map then changes while the copies are taken.
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    simulation.faults.inject(FaultKind.DRAIN_NODE, nodes.getLast(), Duration.ofMillis(100));

    List<SimulatedNode> fork = new ArrayList<>();
    NodeCopies factory = createFactory(simulation);
    for (int index = 0; index < nodes.size(); index++) {
      simulation.scheduler.runFor(Latency.ofMillis(0, 200).draw(simulation.random));
      fork.add(factory.forkNode(index));
    }
    simulation.scheduler.runFor(Duration.ofSeconds(3));
    deliveries.startFork(fork);
    Optional<String> refusedRunId = findRefusedRunId(simulation, fork.getFirst());
    if (refusedRunId.isPresent()) {
      deliveries.checkRefusal(refusedRunId.get());
      simulation.scheduler.trace("the operator accepts the loss");
      fork.forEach(SimulatedNode::kill);
      fork.forEach(node -> factory.forkAgain(node, "lossy", /* acceptsDataLoss= */ true));
      fork.forEach(SimulatedNode::start);
      simulation.scheduler.runFor(Duration.ofSeconds(3));
    }
    QueryResult result = describeRun(simulation, fork.getFirst(), "run-1");
    if (!result.getRun().hasOpenWait()) {
      throw new Violation("fork", "the fork has lost a run, or fired its timeout: " + result);
    }
    FeedScenario.checkFork(simulation, fork.getFirst());

    // The next drill has the same name and addresses, and nodes of this one are still running.
    simulation.scheduler.runFor(Duration.ofSeconds(3));
    factory.repeatFork(fork.getFirst(), 0);
    fork.getFirst().start();
    simulation.scheduler.runFor(Duration.ofSeconds(1));
    checkConnections(fork.getFirst(), 0);
    fork.forEach(SimulatedNode::kill);
    simulation.heal();
  }

  /** Queries every partition, because the change feed needs all of them. */
  private static Optional<String> findRefusedRunId(Simulation simulation, SimulatedNode node) {
    Stream<String> probeRunIds =
        Objects.requireNonNull(Objects.requireNonNull(node.getMember()).getMap())
            .getPartitionsList()
            .stream()
            .map(CopyScenarios::findRunIdInPartition);
    return Stream.concat(Stream.of("run-1"), probeRunIds)
        .filter(
            runId ->
                describeRun(simulation, node, runId, REFUSAL_TIMEOUT)
                    .getMessage()
                    .contains("lost deliveries"))
        .findFirst();
  }

  private static String findRunIdInPartition(PartitionInfo partition) {
    var slots = new SlotRange(partition.getFirstSlot(), partition.getEndSlot());
    return Stream.iterate(0, index -> index + 1)
        .map(index -> "probe-" + index)
        .filter(runId -> slots.contains(Slots.computeSlot(runId)))
        .findFirst()
        .orElseThrow();
  }

  static ClusterShape drawForkShape(RandomGenerator random) {
    return random.nextBoolean() ? ClusterShape.draw(random) : ClusterShape.drawMedium(random);
  }

  /**
   * The copies are seconds apart and in any order, while nodes join and drain. The fork must have
   * one leader for each slot, and every run that was started before the first copy.
   */
  static void startForkAcrossMoves(Simulation simulation) {
    simulation.createWorkloads().planStorm(FORKED_RUN_COUNT, DEADLINE_MILLIS);
    simulation.scheduler.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    List<String> runIds =
        IntStream.rangeClosed(1, FORKED_RUN_COUNT)
            .mapToObj(number -> "run-" + number)
            .filter(runId -> describeRun(simulation, nodes.getFirst(), runId).hasRun())
            .toList();
    List<Integer> nodeIndexes = new ArrayList<>(IntStream.range(0, nodes.size()).boxed().toList());
    Collections.shuffle(nodeIndexes, simulation.random);
    List<SimulatedNode> fork = new ArrayList<>();
    NodeCopies factory = createFactory(simulation);
    if (nodes.size() >= 2 * REPLICA_COUNT && simulation.random.nextBoolean()) {
      // Both the former and the later replicas of a group are then complete in the copies.
      List<Integer> drainedIndexes = nodeIndexes.subList(0, REPLICA_COUNT);
      drainedIndexes.forEach(index -> fork.add(factory.forkNode(index)));
      drainedIndexes.forEach(
          index ->
              simulation.faults.inject(FaultKind.DRAIN_NODE, nodes.get(index), DRAIN_DURATION));
      drainedIndexes.clear();
      simulation.scheduler.runFor(DRAIN_DURATION);
    } else {
      simulation.faults.inject(FaultKind.DRAIN_NODE, nodes.getLast(), Duration.ofMillis(100));
    }
    for (int index : nodeIndexes) {
      simulation.scheduler.runFor(Latency.ofMillis(0, 3_000).draw(simulation.random));
      fork.add(factory.forkNode(index));
    }

    fork.forEach(SimulatedNode::start);
    switch (simulation.random.nextInt(3)) {
      case 0 -> interruptResumption(simulation, fork);
      case 1 -> delayAnswers(simulation, fork.getLast().getMachine());
      default -> {}
    }
    simulation.scheduler.runFor(Duration.ofSeconds(3));
    checkSingleConfiguration(fork);
    for (String runId : runIds) {
      if (!describeRun(simulation, fork.getFirst(), runId).hasRun()) {
        throw new Violation("fork", "the fork has lost " + runId);
      }
    }
    fork.forEach(SimulatedNode::kill);
    simulation.heal();
  }

  /** Only some nodes learn the positions of all copies, and others restart before they resume. */
  private static void interruptResumption(Simulation simulation, List<SimulatedNode> fork) {
    List<Machine> machines = new ArrayList<>(fork.stream().map(SimulatedNode::getMachine).toList());
    Collections.shuffle(machines, simulation.random);
    Runnable endPartition =
        simulation
            .cluster
            .getNetwork()
            .partition(machines.subList(0, 1), machines.subList(1, 1 + machines.size() / 2));
    for (int count = simulation.random.nextInt(4); count > 0; count--) {
      simulation.scheduler.runFor(Latency.ofMillis(0, 1_000).draw(simulation.random));
      SimulatedNode node = fork.get(simulation.random.nextInt(fork.size()));
      node.losePower();
      node.start();
    }
    // This exceeds the timeout of a call.
    simulation.scheduler.runFor(Duration.ofSeconds(7));
    endPartition.run();
  }

  /** Groups then elect leaders and split between the first and the last answer of a poll. */
  private static void delayAnswers(Simulation simulation, Machine machine) {
    machine.setExtraNetworkLatency(Latency.ofMillis(300, 400));
    simulation.scheduler.runFor(Duration.ofSeconds(10));
    machine.setExtraNetworkLatency(Latency.NONE);
  }

  /** A deposed leader may not know it yet, but it shares a voter with its successor. */
  private static void checkSingleConfiguration(List<SimulatedNode> fork) {
    List<ReplicaStatus> leaders =
        fork.stream()
            .flatMap(node -> Objects.requireNonNull(node.getMember()).listReplicas().stream())
            .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
            .toList();
    for (ReplicaStatus leader : leaders) {
      for (ReplicaStatus other : leaders) {
        if (leader.slots().overlaps(other.slots())
            && Collections.disjoint(leader.voters(), other.voters())) {
          throw new Violation("fork", "two leaders: %s and %s".formatted(leader, other));
        }
      }
    }
  }

  static QueryResult describeRun(Simulation simulation, SimulatedNode node, String runId) {
    return describeRun(simulation, node, runId, Simulation.PROGRESS_TIMEOUT);
  }

  private static QueryResult describeRun(
      Simulation simulation, SimulatedNode node, String runId, Duration timeout) {
    Query query =
        Query.newBuilder().setRunId(runId).setDescribe(DescribeRun.getDefaultInstance()).build();
    List<QueryResult> results = new ArrayList<>();
    node.execute(target -> target.getClient().query(query, timeout.toNanos(), results::add));
    simulation.cluster.waitUntil(
        node + " answers", () -> !results.isEmpty(), Simulation.PROGRESS_TIMEOUT);
    return results.getFirst();
  }

  private static NodeCopies createFactory(Simulation simulation) {
    return new NodeCopies(simulation.scheduler, simulation.cluster, simulation.random.split());
  }
}
