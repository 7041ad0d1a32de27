package dev.mailrun.simulator;

import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.DrawnLimits;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.workload.Auditor;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * A leader stays alive, but is slow or partly unreachable for far longer than P7 allows a timeout
 * to be late. P7 must hold throughout, and from 5 s on every command must be answered quickly.
 */
final class ImpairedNodeScenarios {
  /** No such run exists, which only a committed entry of the impaired node's partition can say. */
  private static final String PROBE_RUN_ID = "probe";

  private static final Duration WORKLOAD_DURATION = Duration.ofMillis(Workloads.DURATION_MILLIS);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(150);

  /** Small limits delay a burst of commands without any fault. */
  private static final Duration SMALL_LIMITS_PROBE_TIMEOUT = Duration.ofMillis(500);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final Machine machine;

  private ImpairedNodeScenarios(Simulation simulation) {
    this.simulation = simulation;
    this.cluster = simulation.cluster;
    // A balancing transfer could otherwise relieve the impaired node by chance.
    new Auditor(cluster, simulation.history).waitUntilPlacementSettles();
    simulation.createWorkloads().planRace(10, 6);
    simulation.scheduler.runFor(Duration.ofMillis(simulation.random.nextInt(1_000, 2_000)));
    node = cluster.findLeader(PROBE_RUN_ID).orElseThrow();
    machine = node.getMachine();
    simulation.allowFailoverDelay();
    simulation.scheduler.trace("FAULT", node, "is impaired");
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return random.nextBoolean() ? ClusterShape.drawForHighLoad(random) : ClusterShape.draw(random);
  }

  static void slowReads(Simulation simulation) {
    var scenario = new ImpairedNodeScenarios(simulation);
    int millis = simulation.random.nextInt(50, 3_000);
    scenario.node.setSlowReadLatency(Latency.ofMillis(millis, millis));
    scenario.checkSlowNode();
    scenario.node.setSlowReadLatency(null);
  }

  static void slowLog(Simulation simulation) {
    var scenario = new ImpairedNodeScenarios(simulation);
    int millis = simulation.random.nextInt(150, 3_000);
    scenario.node.setSlowDiskLatency(Latency.ofMillis(millis, millis));
    scenario.checkSlowNode();
    scenario.node.setSlowDiskLatency(null);
  }

  static void delayLink(Simulation simulation) {
    var scenario = new ImpairedNodeScenarios(simulation);
    int millis = simulation.random.nextInt(80, 700);
    scenario.machine.setExtraNetworkLatency(Latency.ofMillis(millis, millis));
    scenario.checkSlowNode();
    scenario.machine.setExtraNetworkLatency(Latency.NONE);
  }

  static void losePackets(Simulation simulation) {
    var scenario = new ImpairedNodeScenarios(simulation);
    scenario.machine.setPacketLossProbability(simulation.random.nextDouble(0.6, 0.9));
    scenario.checkSlowNode();
    scenario.machine.setPacketLossProbability(0);
  }

  static void limitBandwidth(Simulation simulation) {
    var scenario = new ImpairedNodeScenarios(simulation);
    scenario.machine.setBytesPerSecond(simulation.random.nextInt(1_000, 2_500));
    scenario.checkService();
    scenario.machine.setBytesPerSecond(Long.MAX_VALUE);
    // The queued frames keep their arrival times.
    Objects.requireNonNull(scenario.node.getProcess()).resetConnections();
  }

  static void blockClients(Simulation simulation) {
    new ImpairedNodeScenarios(simulation).checkPartitionFrom("client.*");
  }

  static void blockWorkers(Simulation simulation) {
    new ImpairedNodeScenarios(simulation)
        .checkPartitionFrom(simulation.random.nextBoolean() ? "worker.*" : "(worker|client).*");
  }

  static void blockOnePeer(Simulation simulation) {
    var scenario = new ImpairedNodeScenarios(simulation);
    List<SimulatedNode> peers = new ArrayList<>(simulation.cluster.getNodes());
    peers.remove(scenario.node);
    scenario.checkPartitionFrom(peers.get(simulation.random.nextInt(peers.size())).toString());
  }

  /** All disks and links become slow together, which is no reason for any election. */
  static void slowAllNodes(Simulation simulation) {
    var scenario = new ImpairedNodeScenarios(simulation);
    simulation.scheduler.runFor(WORKLOAD_DURATION);
    long termSum = scenario.sumTerms();
    int millis = simulation.random.nextInt(5, 60);
    Latency latency = Latency.ofMillis(millis, 2L * millis);
    for (SimulatedNode node : simulation.cluster.getNodes()) {
      node.setSlowDiskLatency(latency);
      node.getMachine().setExtraNetworkLatency(latency);
    }
    simulation.createWorkloads().planRace(10, 4);
    simulation.scheduler.runFor(WORKLOAD_DURATION);
    for (SimulatedNode node : simulation.cluster.getNodes()) {
      node.setSlowDiskLatency(null);
      node.getMachine().setExtraNetworkLatency(Latency.NONE);
    }
    simulation.scheduler.runFor(RECOVERY_TIMEOUT);
    if (scenario.sumTerms() != termSum) {
      throw new Violation("fitness", "a leader changed although all nodes were equally slow");
    }
  }

  private long sumTerms() {
    return cluster.getNodes().stream()
        .flatMap(member -> member.listReplicas().stream())
        .mapToLong(ReplicaStatus::term)
        .sum();
  }

  private void checkPartitionFrom(String machineNamePattern) {
    List<Machine> others =
        cluster.getNetwork().getMachines().stream()
            .filter(other -> other.toString().matches(machineNamePattern))
            .toList();
    Runnable endPartition = cluster.getNetwork().partition(List.of(machine), others);
    checkService();
    endPartition.run();
  }

  private void checkSlowNode() {
    checkService();
    for (SimulatedNode member : cluster.getNodes()) {
      if (member.isReady() == member.equals(node)) {
        throw new Violation(
            "fitness",
            "%s is slow, and %s reports ready=%b".formatted(node, member, member.isReady()));
      }
    }
  }

  private void checkService() {
    sendProbes(RECOVERY_TIMEOUT, RECOVERY_TIMEOUT);
    simulation.createWorkloads().planRace(10, 6);
    boolean hasSmallLimits = !cluster.getShape().limits().equals(DrawnLimits.PRODUCTION);
    sendProbes(WORKLOAD_DURATION, hasSmallLimits ? SMALL_LIMITS_PROBE_TIMEOUT : PROBE_TIMEOUT);
  }

  /** Sends through every client and every other node for {@code duration}. */
  private void sendProbes(Duration duration, Duration timeout) {
    List<Gateway> gateways = new ArrayList<>(cluster.getNodeGateways());
    gateways.remove(cluster.getNodes().indexOf(node));
    gateways.addAll(cluster.getClients());
    for (long round = duration.dividedBy(PROBE_INTERVAL); round > 0; round--) {
      gateways.forEach(gateway -> sendProbe(gateway, timeout));
      simulation.scheduler.runFor(PROBE_INTERVAL);
    }
  }

  /** Until the leader has changed, an attempt can be lost, and a small admission limit reached. */
  private static boolean isAcceptable(ResultCode code, boolean recovering) {
    return switch (code) {
      case RESULT_CODE_RUN_NOT_FOUND -> true;
      case RESULT_CODE_UNKNOWN, RESULT_CODE_OVERLOADED -> recovering;
      default -> false;
    };
  }

  private void sendProbe(Gateway gateway, Duration timeout) {
    Command command =
        Command.newBuilder()
            .setRunId(PROBE_RUN_ID)
            .setCancel(CancelRun.getDefaultInstance())
            .build();
    var failure =
        simulation.scheduler.schedule(
            timeout,
            () -> {
              throw new Violation(
                  "fitness",
                  "a command got no answer within %s while %s was impaired"
                      .formatted(timeout, node));
            });
    gateway.execute(
        client ->
            client.submit(
                command,
                2 * timeout.toNanos(),
                result -> {
                  simulation.scheduler.trace("probe", result.getCode(), result.getMessage());
                  if (isAcceptable(result.getCode(), timeout.equals(RECOVERY_TIMEOUT))) {
                    failure.cancel();
                  }
                }));
  }
}
