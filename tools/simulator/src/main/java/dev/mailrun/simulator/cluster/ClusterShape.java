package dev.mailrun.simulator.cluster;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.simulator.runtime.Latency;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The size and tuning of a simulated cluster.
 *
 * @param spareCount the machines that may join later
 * @param zoneCount 0 or 3
 * @param hostIds the host of each node and spare, or empty if each has its own
 * @param regionIndexes the region of each node and spare, or empty without regions
 * @param specializedWorkers whether each worker hosts only one of the workflows
 * @param smallBuffers whether log segments and retained logs are so small that checkpoints and
 *     snapshots happen within seconds
 */
public record ClusterShape(
    int nodeCount,
    int spareCount,
    int zoneCount,
    List<Integer> hostIds,
    List<Integer> regionIndexes,
    int replicationFactor,
    int partitionCount,
    int workerCount,
    boolean specializedWorkers,
    Latency networkLatency,
    Latency diskLatency,
    boolean smallBuffers,
    PartitionPolicy policy,
    DrawnLimits limits) {
  private static final int MAX_SMALL_NODE_COUNT = 7;

  /** Draws 3 to 5 nodes. */
  public static ClusterShape draw(RandomGenerator random) {
    return draw(random, PartitionEngine.DEFAULT_POLICY);
  }

  public static ClusterShape draw(RandomGenerator random, PartitionPolicy policy) {
    int nodeCount = random.nextInt(5) == 0 ? 4 + random.nextInt(2) : 3;
    return draw(random, nodeCount, nodeCount == 5 && random.nextBoolean() ? 5 : 3, policy);
  }

  /** In half of the seeds, a run's quota holds its history and one large event, but not two. */
  public static ClusterShape drawWithQuota(RandomGenerator random) {
    PartitionPolicy.Builder policy = PartitionEngine.DEFAULT_POLICY.toBuilder();
    if (random.nextBoolean()) {
      policy.setRunQuotaBytes(random.nextInt(4_200, 5_000));
    }
    return draw(random, policy.build());
  }

  /** Draws a cluster for thousands of commands a second, which small limits would refuse. */
  public static ClusterShape drawForHighLoad(RandomGenerator random) {
    return draw(random).withLimits(DrawnLimits.PRODUCTION);
  }

  /**
   * Draws 3 to 5 hosts of 1 to 4 nodes, without zones. The spares are on a further host and on the
   * first.
   */
  public static ClusterShape drawWithSharedHosts(RandomGenerator random) {
    int hostCount = random.nextInt(3, 6);
    List<Integer> hostIds = new ArrayList<>();
    for (int hostId = 1; hostId <= hostCount; hostId++) {
      hostIds.addAll(Collections.nCopies(random.nextInt(1, 5), hostId));
    }
    int nodeCount = hostIds.size();
    hostIds.addAll(List.of(hostCount + 1, 1));
    int replicationFactor = hostCount == 5 && random.nextBoolean() ? 5 : 3;
    ClusterShape shape = draw(random, nodeCount, replicationFactor, PartitionEngine.DEFAULT_POLICY);
    return shape.copyWith(0, List.copyOf(hostIds), shape.limits);
  }

  /** Draws three zones of one or three nodes. */
  public static ClusterShape drawWithZones(RandomGenerator random) {
    ClusterShape shape =
        draw(random, random.nextBoolean() ? 3 : 9, 3, PartitionEngine.DEFAULT_POLICY);
    return shape.copyWith(3, shape.hostIds, shape.limits);
  }

  /**
   * Draws three regions with a worker each. They have two nodes each, or one of them has most of
   * the nodes, or one has a single node.
   */
  public static ClusterShape drawWithRegions(RandomGenerator random, int replicationFactor) {
    List<Integer> nodeCounts =
        new ArrayList<>(
            List.of(List.of(2, 2, 2), List.of(6, 2, 1), List.of(3, 3, 1)).get(random.nextInt(3)));
    Collections.shuffle(nodeCounts, random);
    List<Integer> regionIndexes = new ArrayList<>();
    for (int index = 0; index < nodeCounts.size(); index++) {
      regionIndexes.addAll(Collections.nCopies(nodeCounts.get(index), index));
    }
    // The first nodes are the seeds, which are in all regions.
    for (int index = 0; index < nodeCounts.size(); index++) {
      regionIndexes.remove(Integer.valueOf(index));
      regionIndexes.add(index, index);
    }
    int nodeCount = regionIndexes.size();
    regionIndexes.addAll(List.of(0, 2));
    ClusterShape shape = draw(random);
    return new ClusterShape(
        nodeCount,
        shape.spareCount,
        0,
        List.of(),
        List.copyOf(regionIndexes),
        replicationFactor,
        nodeCount,
        nodeCounts.size(),
        false,
        shape.networkLatency,
        shape.diskLatency,
        shape.smallBuffers,
        shape.policy,
        DrawnLimits.PRODUCTION);
  }

  public ClusterShape withLimits(DrawnLimits newLimits) {
    return copyWith(zoneCount, hostIds, newLimits);
  }

  private ClusterShape copyWith(int newZoneCount, List<Integer> newHostIds, DrawnLimits newLimits) {
    return new ClusterShape(
        nodeCount,
        spareCount,
        newZoneCount,
        newHostIds,
        regionIndexes,
        replicationFactor,
        partitionCount,
        workerCount,
        specializedWorkers,
        networkLatency,
        diskLatency,
        smallBuffers,
        policy,
        newLimits);
  }

  /** Draws a cluster that has room for three replicas after two nodes are lost. */
  public static ClusterShape drawMedium(RandomGenerator random) {
    return draw(
        random, random.nextInt(5, MAX_SMALL_NODE_COUNT + 1), 3, PartitionEngine.DEFAULT_POLICY);
  }

  /** Draws 9 to 24 nodes. Above 16, each worker attaches to only some of them. */
  public static ClusterShape drawLarge(RandomGenerator random) {
    int replicationFactor = random.nextInt(4) == 0 ? 5 : 3;
    return draw(
        random, 3 * random.nextInt(3, 9), replicationFactor, PartitionEngine.DEFAULT_POLICY);
  }

  /** Draws 3 to 25 nodes. */
  public static ClusterShape drawAnySize(RandomGenerator random) {
    return draw(random, random.nextInt(3, 26), 3, PartitionEngine.DEFAULT_POLICY);
  }

  private static ClusterShape draw(
      RandomGenerator random, int nodeCount, int replicationFactor, PartitionPolicy policy) {
    boolean large = nodeCount > MAX_SMALL_NODE_COUNT;
    return new ClusterShape(
        nodeCount,
        2,
        large && random.nextInt(4) != 0 ? 3 : 0,
        List.of(),
        List.of(),
        replicationFactor,
        large ? nodeCount : 1 + random.nextInt(4),
        large ? random.nextInt(3, 7) : 1 + random.nextInt(3),
        large,
        random.nextBoolean() ? Latency.ofMicros(50, 200) : Latency.ofMicros(300, 1_500),
        random.nextBoolean() ? Latency.ofMicros(200, 500) : Latency.ofMicros(500, 5_000),
        random.nextInt(4) != 0,
        policy,
        DrawnLimits.draw(random));
  }
}
