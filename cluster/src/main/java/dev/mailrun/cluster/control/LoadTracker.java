package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.placement.PlacementRules;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.protocol.PartitionInfo;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Smooths the load of each partition. It runs on the controller so that all partitions share one
 * window: with a window per node, a change in total load looks like an imbalance.
 */
final class LoadTracker {
  private static final int WINDOW_TICKS = 20;
  private static final int MIN_SAMPLES = 3;
  private static final int GROWTH_WINDOW_TICKS = 4;
  private static final double MAX_STEADY_GROWTH_RATIO = 1.15;

  private record Estimate(int endSlot, int sampleCount, double commandsPerSecond) {}

  private final Deque<Double> recentMeanLoads = new ArrayDeque<>();
  private Map<Integer, Estimate> estimatesByPartitionId = new HashMap<>();

  void tick(Topology topology, Map<Integer, LeaderReport> leaders) {
    Map<Integer, Estimate> estimates = new HashMap<>();
    for (PartitionInfo partition : topology.getMap().getPartitionsList()) {
      Estimate estimate = estimatesByPartitionId.get(partition.getId());
      if (estimate == null || estimate.endSlot() != partition.getEndSlot()) {
        estimate = new Estimate(partition.getEndSlot(), 0, 0);
      }
      LeaderReport leader = leaders.get(partition.getId());
      if (leader != null
          && leader.report().hasLoad()
          && leader.report().getEndSlot() == partition.getEndSlot()) {
        estimate = addSample(estimate, leader.report().getLoad());
      }
      estimates.put(partition.getId(), estimate);
    }
    estimatesByPartitionId = estimates;
    recentMeanLoads.add(computeMeanLoad());
    if (recentMeanLoads.size() > GROWTH_WINDOW_TICKS) {
      recentMeanLoads.remove();
    }
  }

  /** Returns {@code report} with the smoothed load, or with none if there are too few samples. */
  GroupReport smoothLoad(GroupReport report) {
    Estimate estimate = estimatesByPartitionId.get(report.getGroupId());
    return estimate == null || estimate.sampleCount() < MIN_SAMPLES
        ? report.toBuilder().clearLoad().build()
        : report.toBuilder().setLoad(Math.round(estimate.commandsPerSecond())).build();
  }

  /** While the total load rises steeply, the age of each report distorts the comparison. */
  boolean isSteady() {
    return recentMeanLoads.getLast() <= MAX_STEADY_GROWTH_RATIO * recentMeanLoads.getFirst();
  }

  private static Estimate addSample(Estimate estimate, long sample) {
    int sampleCount = Math.min(estimate.sampleCount() + 1, WINDOW_TICKS);
    double previous = estimate.commandsPerSecond();
    return new Estimate(
        estimate.endSlot(), sampleCount, previous + (sample - previous) / sampleCount);
  }

  private double computeMeanLoad() {
    return PlacementRules.NEGLIGIBLE_PARTITION_LOAD
        + estimatesByPartitionId.values().stream()
            .filter(estimate -> estimate.sampleCount() > 0)
            .mapToDouble(Estimate::commandsPerSecond)
            .average()
            .orElse(0);
  }
}
