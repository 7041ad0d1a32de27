package dev.mailrun.simulator;

import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.DrawnLimits;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Small storms follow each other while all disks are slow. Leaders refuse their own commands with a
 * full backlog, so retries meet storms in the due queues. No other fault causes an election, which
 * would rebuild the queues and hide a lost entry.
 */
final class BlockedLogScenario {
  private static final int STORM_COUNT = 20;
  private static final int FIRST_DEADLINE_MILLIS = 2_500;
  private static final int DEADLINE_SPAN_MILLIS = 3_000;

  private BlockedLogScenario() {}

  static ClusterShape drawShape(RandomGenerator random) {
    DrawnLimits production = DrawnLimits.PRODUCTION;
    ClusterShape shape;
    do {
      shape = ClusterShape.draw(random);
    } while (shape.limits().maxBacklogBytes() == production.maxBacklogBytes()
        || shape.limits().node().queueCapacity() == production.node().queueCapacity());
    return shape;
  }

  static void run(Simulation simulation) {
    RandomGenerator random = simulation.random;
    Workloads workloads = simulation.createWorkloads();
    for (int count = 0; count < STORM_COUNT; count++) {
      workloads.planStorm(
          random.nextInt(1, 12), FIRST_DEADLINE_MILLIS + random.nextInt(DEADLINE_SPAN_MILLIS));
    }
    simulation.scheduler.runFor(Duration.ofMillis(FIRST_DEADLINE_MILLIS));
    int minDelayMillis = random.nextInt(400, 1_200);
    Latency diskLatency = Latency.ofMillis(minDelayMillis, minDelayMillis + 100);
    simulation.cluster.getNodes().forEach(node -> node.setSlowDiskLatency(diskLatency));
    simulation.scheduler.runFor(Duration.ofMillis(random.nextInt(1_000, DEADLINE_SPAN_MILLIS)));
    simulation.cluster.getNodes().forEach(node -> node.setSlowDiskLatency(null));
    simulation.scheduler.runFor(Duration.ofNanos(diskLatency.maxNanos()));
    simulation.heal();
  }
}
