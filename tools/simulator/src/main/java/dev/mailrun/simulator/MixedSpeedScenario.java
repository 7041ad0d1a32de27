package dev.mailrun.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.PartitionEngine;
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
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.simulator.workload.Auditor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * Of six machines under steady load, one loses CPU to its host, one has a core that is too slow for
 * its share, and the others differ a little. The slow ones must stop setting the p99, with few
 * leader changes, and get their shares back when they are fast again.
 */
final class MixedSpeedScenario {
  private static final int NODE_COUNT = 6;
  private static final int PARTITIONS_PER_NODE = 4;
  private static final Duration COMMAND_INTERVAL = Duration.ofMillis(10);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration ADAPTATION_DURATION = Duration.ofSeconds(100);
  private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(30);
  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(10);

  /** A node whose latency stays below the limit of about 25 ms may keep a partition. */
  private static final long MAX_P99_NANOS = MILLISECONDS.toNanos(35);

  private static final int MAX_LEADER_CHANGES = NODE_COUNT * PARTITIONS_PER_NODE;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private boolean stealing = true;

  private MixedSpeedScenario(Simulation simulation) {
    this.simulation = simulation;
    this.cluster = simulation.cluster;
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return new ClusterShape(
        NODE_COUNT,
        0,
        random.nextBoolean() ? 3 : 0,
        List.of(),
        List.of(),
        3,
        PARTITIONS_PER_NODE * NODE_COUNT,
        2,
        /* specializedWorkers= */ false,
        Latency.ofMicros(50, 500),
        Latency.ofMicros(200, 1_000),
        /* smallBuffers= */ false,
        PartitionEngine.DEFAULT_POLICY,
        DrawnLimits.PRODUCTION);
  }

  static void run(Simulation simulation) {
    new MixedSpeedScenario(simulation).runPhases();
  }

  private void runPhases() {
    new Auditor(cluster, simulation.history).waitUntilPlacementSettles();
    simulation.allowFailoverDelay();
    // These two share no partition, so every partition has a fast majority.
    int stolenIndex = simulation.random.nextInt(NODE_COUNT);
    SimulatedNode stolen = findNode(stolenIndex + 1);
    SimulatedNode slow = findNode((stolenIndex + NODE_COUNT / 2) % NODE_COUNT + 1);
    for (SimulatedNode node : cluster.getNodes()) {
      getProcess(node).setTaskDurationNanos(simulation.random.nextInt(10_000, 40_000));
    }
    getProcess(slow).setTaskDurationNanos(simulation.random.nextInt(800_000, 1_500_000));
    stealCpu(getProcess(stolen), simulation.random.nextInt(25, 60));

    long initialTermSum = sumTerms();
    simulation.createWorkloads().planRace(10, 6);
    measureP99Nanos(ADAPTATION_DURATION);
    long p99Nanos = measureP99Nanos(MEASUREMENT_DURATION);
    long changeCount = sumTerms() - initialTermSum;
    if (p99Nanos > MAX_P99_NANOS || changeCount > MAX_LEADER_CHANGES) {
      throw new Violation(
          "capacity",
          "with %s and %s slow, the p99 is %d ms after %d leader changes"
              .formatted(stolen, slow, p99Nanos / 1_000_000, changeCount));
    }

    stealing = false;
    cluster.getNodes().forEach(node -> getProcess(node).setTaskDurationNanos(0));
    waitUntilLeading(stolen);
    waitUntilLeading(slow);
  }

  private SimulatedNode findNode(int nodeId) {
    return cluster.getNodes().stream()
        .filter(node -> node.getLastNodeId() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  private static SimulatedProcess getProcess(SimulatedNode node) {
    return Objects.requireNonNull(node.getProcess());
  }

  /** Lets the process run half of the time, in slices of {@code meanMillis} on average. */
  private void stealCpu(SimulatedProcess process, int meanMillis) {
    if (process.isPaused()) {
      process.resume();
    } else if (stealing) {
      process.pause(/* stopMonotonicClock= */ false);
    } else {
      return;
    }
    Duration slice = Duration.ofMillis(simulation.random.nextInt(1, 2 * meanMillis));
    simulation.scheduler.schedule(slice, () -> stealCpu(process, meanMillis));
  }

  /** A command that fails, or has no answer at the end, counts with its timeout. */
  private long measureP99Nanos(Duration duration) {
    List<Gateway> clients = List.copyOf(cluster.getClients());
    int commandCount = (int) duration.dividedBy(COMMAND_INTERVAL);
    List<Long> latencies =
        new ArrayList<>(Collections.nCopies(commandCount, COMMAND_TIMEOUT.toNanos()));
    for (int index = 0; index < commandCount; index++) {
      sendCommand(clients.get(index % clients.size()), latencies, index);
      simulation.scheduler.runFor(COMMAND_INTERVAL);
    }
    return latencies.stream().sorted().toList().get(commandCount * 99 / 100);
  }

  /** No such run exists, which only a committed entry can say. */
  private void sendCommand(Gateway gateway, List<Long> latencies, int index) {
    Command command =
        Command.newBuilder()
            .setRunId("probe-" + simulation.random.nextInt())
            .setCancel(CancelRun.getDefaultInstance())
            .build();
    long startNanos = simulation.scheduler.getNowNanos();
    gateway.execute(
        client ->
            client.submit(
                command,
                COMMAND_TIMEOUT.toNanos(),
                result -> {
                  if (result.getCode() == ResultCode.RESULT_CODE_RUN_NOT_FOUND) {
                    latencies.set(index, simulation.scheduler.getNowNanos() - startNanos);
                  }
                }));
  }

  private long sumTerms() {
    return cluster.getNodes().stream()
            .flatMap(node -> node.listReplicas().stream())
            .mapToLong(ReplicaStatus::term)
            .sum()
        / cluster.getShape().replicationFactor();
  }

  private static long countLeaderships(SimulatedNode node) {
    return node.listReplicas().stream()
        .filter(replica -> replica.groupId() > 0 && replica.role() == ReplicaStatus.Role.LEADER)
        .count();
  }

  private void waitUntilLeading(SimulatedNode node) {
    for (long seconds = 0; countLeaderships(node) < PARTITIONS_PER_NODE - 1; seconds++) {
      if (seconds > RETURN_TIMEOUT.toSeconds()) {
        throw new Violation(
            "capacity",
            "%s has been fast for %s, and leads only %d partitions"
                .formatted(node, RETURN_TIMEOUT, countLeaderships(node)));
      }
      simulation.scheduler.runFor(Duration.ofSeconds(1));
    }
  }
}
