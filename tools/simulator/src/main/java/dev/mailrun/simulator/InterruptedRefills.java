package dev.mailrun.simulator;

import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.runtime.Latency;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Empties nodes, and injects faults right after a node has received a file of the archive. */
final class InterruptedRefills {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final int MAX_FAULT_COUNT = 8;

  /** A fault follows one file in this many. */
  private static final int FILES_PER_FAULT = 4;

  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.KILL_NODE,
          FaultKind.POWER_LOSS,
          FaultKind.POWER_LOSS_DURING_IO,
          FaultKind.GRACEFUL_RESTART,
          FaultKind.ISOLATE_NODE,
          FaultKind.RESET_CONNECTIONS,
          FaultKind.DROP_AND_REPEAT_FRAMES,
          FaultKind.SLOW_DISK,
          FaultKind.FULL_DISK,
          FaultKind.CORRUPT_FILE,
          FaultKind.ADD_NODE);

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Map<SimulatedNode, Long> copyCountsByNode = new HashMap<>();
  private int faultCount;

  InterruptedRefills(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.random.split();
  }

  /**
   * The first node is emptied in the second half of {@code period}, and another half a period
   * later.
   */
  void planRefills(Duration period) {
    Duration first = new Latency(period.toNanos() / 2, period.toNanos()).draw(random);
    for (Duration delay : List.of(first, first.plus(period.dividedBy(2)))) {
      simulation.scheduler.schedule(
          delay,
          () -> simulation.faults.inject(FaultKind.EMPTY_DISK, drawNode(), Duration.ofMillis(10)));
    }
    pollNodes(period.multipliedBy(2).dividedBy(POLL_INTERVAL));
  }

  private void pollNodes(long remainingPollCount) {
    for (SimulatedNode node : List.copyOf(simulation.cluster.getNodes())) {
      long copyCount = node.getStorage().countArchiveCopies();
      if (copyCount > copyCountsByNode.getOrDefault(node, 0L)
          && random.nextInt(FILES_PER_FAULT) == 0) {
        injectFault(random.nextBoolean() ? node : drawNode());
      }
      copyCountsByNode.put(node, copyCount);
    }
    if (remainingPollCount > 0 && faultCount < MAX_FAULT_COUNT) {
      simulation.scheduler.schedule(POLL_INTERVAL, () -> pollNodes(remainingPollCount - 1));
    }
  }

  private void injectFault(SimulatedNode node) {
    faultCount++;
    simulation.scenarioCounters.merge("refills.interrupted", 1L, Long::sum);
    simulation.faults.inject(
        FAULT_KINDS.get(random.nextInt(FAULT_KINDS.size())),
        node,
        Duration.ofMillis(random.nextInt(1_000)));
  }

  private SimulatedNode drawNode() {
    List<SimulatedNode> nodes = simulation.faults.listMembers();
    return nodes.get(random.nextInt(nodes.size()));
  }
}
