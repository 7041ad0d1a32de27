package dev.mailrun.simulator.cluster;

import dev.mailrun.simulator.runtime.Latency;
import java.util.random.RandomGenerator;

/**
 * The size and tuning of a simulated cluster.
 *
 * @param spareCount the machines that may join later
 * @param smallBuffers whether caches, log segments and retained logs are so small that evictions,
 *     checkpoints and snapshots happen within seconds
 */
public record ClusterShape(
    int nodeCount,
    int spareCount,
    int replicationFactor,
    int partitionCount,
    int workerCount,
    Latency networkLatency,
    Latency diskLatency,
    boolean smallBuffers) {

  public static ClusterShape draw(RandomGenerator random) {
    int nodeCount = random.nextInt(5) == 0 ? 4 + random.nextInt(2) : 3;
    return new ClusterShape(
        nodeCount,
        2,
        nodeCount == 5 && random.nextBoolean() ? 5 : 3,
        1 + random.nextInt(4),
        1 + random.nextInt(3),
        random.nextBoolean() ? Latency.ofMicros(50, 200) : Latency.ofMicros(300, 1_500),
        random.nextBoolean() ? Latency.ofMicros(200, 500) : Latency.ofMicros(500, 5_000),
        random.nextInt(4) != 0);
  }
}
