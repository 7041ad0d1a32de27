package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.placement.Observations;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates each partition's load ratio: its load per slot, relative to the cluster's. An estimate
 * changes only when nine tenths of the last minute disagree with it in one direction. Stalls and
 * bursts would drag an average along, and cause moves just when the nodes can least afford them.
 *
 * <p>The map records the estimates, so that a new controller continues to balance at once.
 */
final class LoadTracker {
  private static final int WINDOW_SAMPLES = 60;
  private static final int MIN_SAMPLES = 30;
  private static final int WARM_UP_TICKS = MIN_SAMPLES + 10;
  private static final int OUTLIER_DIVISOR = 10;

  /** In commands per second. Well below it, every ratio is close to 1. */
  private static final double NEGLIGIBLE_PARTITION_LOAD = 100;

  /** A smaller relative change of an estimate is noise to the planner, and is not recorded. */
  private static final double RECORDING_TOLERANCE = 0.03;

  private Map<Integer, Estimate> estimatesByPartitionId = new HashMap<>();
  private long tickCount;
  private boolean idle;
  private boolean recorded;

  void tick(Topology topology, Map<Integer, LeaderReport> leaders) {
    tickCount++;
    Map<Integer, Estimate> estimates = new HashMap<>();
    Map<Integer, Double> slotLoads = new HashMap<>();
    double totalLoad = 0;
    int measuredSlots = 0;
    for (PartitionInfo partition : topology.getMap().getPartitionsList()) {
      estimates.put(partition.getId(), findEstimate(partition));
      LeaderReport leader = leaders.get(partition.getId());
      if (leader != null && hasSample(leader.report(), partition)) {
        int slotCount = Topology.getSlots(partition).size();
        slotLoads.put(partition.getId(), (double) leader.report().getLoad() / slotCount);
        totalLoad += (double) leader.report().getLoad();
        measuredSlots += slotCount;
      }
    }
    double meanSlotLoad = totalLoad / Math.max(1, measuredSlots);
    double offset = NEGLIGIBLE_PARTITION_LOAD * estimates.size() / Slots.COUNT;
    estimates.forEach(
        (partitionId, estimate) -> {
          Double slotLoad = slotLoads.get(partitionId);
          if (slotLoad != null) {
            estimate.addSample((slotLoad + offset) / (meanSlotLoad + offset));
          }
        });
    estimatesByPartitionId = estimates;
    idle = meanSlotLoad < offset;
    recorded = topology.getMap().getPartitionsList().stream().anyMatch(p -> p.getLoadRatio() > 0);
  }

  /** Until this is true, balancing would undo what a controller of 0.3.0 did about skew. */
  boolean hasEstimates() {
    return recorded || idle || tickCount > WARM_UP_TICKS;
  }

  /**
   * Returns {@code plan} with the ratios that it assumed. A partition that was moving in {@code
   * base}, or has no leader, stays as it is, because move timeouts and recoveries start over when
   * it changes.
   */
  static ClusterMap recordRatios(ClusterMap plan, Topology base, Observations observations) {
    ClusterMap.Builder map = plan.toBuilder();
    for (PartitionInfo.Builder partition : map.getPartitionsBuilderList()) {
      Double ratio = observations.loadRatiosByPartitionId().get(partition.getId());
      PartitionInfo before = base.findGroup(partition.getId());
      if (ratio != null
          && observations.loadKnown()
          && observations.reportsByGroupId().containsKey(partition.getId())
          && (before == null || !Topology.isMoving(before))
          && Math.abs(ratio - partition.getLoadRatio()) > RECORDING_TOLERANCE * ratio) {
        partition.setLoadRatio(ratio.floatValue());
      }
    }
    return map.build();
  }

  Map<Integer, Double> indexLoadRatios() {
    Map<Integer, Double> ratios = new HashMap<>();
    estimatesByPartitionId.forEach((partitionId, e) -> ratios.put(partitionId, e.ratio));
    return ratios;
  }

  /** Both halves of a split start with the ratio of the whole, and without samples. */
  private Estimate findEstimate(PartitionInfo partition) {
    Estimate previous = estimatesByPartitionId.get(partition.getId());
    if (previous != null && previous.endSlot == partition.getEndSlot()) {
      return previous;
    }
    Estimate whole =
        previous != null ? previous : estimatesByPartitionId.get(partition.getParentId());
    double recordedRatio = partition.getLoadRatio() > 0 ? partition.getLoadRatio() : 1;
    return new Estimate(partition.getEndSlot(), whole == null ? recordedRatio : whole.ratio);
  }

  private static boolean hasSample(GroupReport report, PartitionInfo partition) {
    return report.hasLoad() && report.getEndSlot() == partition.getEndSlot();
  }

  private static final class Estimate {
    final int endSlot;
    double ratio;

    private final float[] samples = new float[WINDOW_SAMPLES];
    private long sampleCount;

    Estimate(int endSlot, double ratio) {
      this.endSlot = endSlot;
      this.ratio = ratio;
    }

    void addSample(double sample) {
      samples[(int) (sampleCount++ % WINDOW_SAMPLES)] = (float) sample;
      if (sampleCount < MIN_SAMPLES) {
        return;
      }
      int count = (int) Math.min(sampleCount, WINDOW_SAMPLES);
      int outlierCount = count / OUTLIER_DIVISOR;
      float[] sorted = Arrays.copyOf(samples, count);
      Arrays.sort(sorted);
      ratio = Math.clamp(ratio, sorted[outlierCount], sorted[count - 1 - outlierCount]);
    }
  }
}
