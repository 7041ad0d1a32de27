package dev.mailrun.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.placement.InitialPlacement;
import dev.mailrun.cluster.placement.Observations;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class LoadTrackerTest {
  private Topology topology =
      new Topology(InitialPlacement.createMap("id", List.of(NodeInfo.getDefaultInstance()), 3, 16));
  private LoadTracker tracker = new LoadTracker();

  @Test
  void stallsAndBurstsChangeNoEstimate() {
    var random = new SplittableRandom(1);

    for (int period = 0; period < 100; period++) {
      // Each partition in turn stalls, and then drains its backlog.
      int stalledId = 1 + period % 16;
      runTicks(20, id -> id == stalledId ? 0 : 5_000 + random.nextLong(-3_000, 3_000));
      runTicks(5, id -> id == stalledId ? 25_000 : 5_000 + random.nextLong(-3_000, 3_000));

      assertThat(tracker.indexLoadRatios().values()).allMatch(ratio -> Math.abs(ratio - 1) < 0.01);
    }
  }

  @Test
  void aPersistentSkewIsAdoptedAndOutlastsAPause() {
    runTicks(60, _ -> 5_000);
    runTicks(45, id -> id == 1 ? 25_000 : 5_000);
    assertThat(tracker.indexLoadRatios().get(1)).isEqualTo(1);

    runTicks(15, id -> id == 1 ? 25_000 : 5_000);
    assertThat(tracker.indexLoadRatios().get(1)).isBetween(3.9, 4.0);

    runTicks(45, _ -> 5_000);
    assertThat(tracker.indexLoadRatios().get(1)).isBetween(3.9, 4.0);
  }

  @Test
  void newControllerContinuesWithTheRecordedEstimates() {
    runTicks(60, id -> id == 1 ? 25_000 : 5_000);
    Map<Integer, GroupReport> reports =
        tracker.indexLoadRatios().keySet().stream()
            .collect(Collectors.toMap(id -> id, _ -> GroupReport.getDefaultInstance()));
    var observations =
        new Observations(
            reports,
            Map.of(),
            tracker.indexLoadRatios(),
            Map.of(),
            Map.of(),
            Set.of(),
            Set.of(),
            Set.of(),
            Set.of(),
            true,
            0);
    topology = new Topology(LoadTracker.recordRatios(topology.getMap(), topology, observations));

    tracker = new LoadTracker();
    runTicks(1, _ -> 5_000);

    assertThat(tracker.hasEstimates()).isTrue();
    assertThat(tracker.indexLoadRatios().get(1)).isBetween(3.9, 4.0);
  }

  @Test
  void mapWithoutRecordedEstimatesNeedsAWarmUpUnderLoad() {
    ClusterMap.Builder map = topology.getMap().toBuilder();
    map.getPartitionsBuilderList().forEach(PartitionInfo.Builder::clearLoadRatio);
    topology = new Topology(map.build());

    runTicks(40, _ -> 5_000);
    assertThat(tracker.hasEstimates()).isFalse();

    runTicks(1, _ -> 5_000);
    assertThat(tracker.hasEstimates()).isTrue();
  }

  private void runTicks(int tickCount, IntToLongFunction loadByPartitionId) {
    for (int tick = 0; tick < tickCount; tick++) {
      Map<Integer, LeaderReport> leaders = new HashMap<>();
      for (PartitionInfo partition : topology.getMap().getPartitionsList()) {
        GroupReport.Builder report =
            GroupReport.newBuilder()
                .setEndSlot(partition.getEndSlot())
                .setLoad(loadByPartitionId.applyAsLong(partition.getId()));
        leaders.put(partition.getId(), new LeaderReport(1, report.build()));
      }
      tracker.tick(topology, leaders);
    }
  }
}
