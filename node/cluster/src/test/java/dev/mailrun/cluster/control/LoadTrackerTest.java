package dev.mailrun.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.placement.InitialPlacement;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class LoadTrackerTest {
  private final Topology topology =
      new Topology(InitialPlacement.createMap("id", List.of(NodeInfo.getDefaultInstance()), 3, 16));
  private final LoadTracker tracker = new LoadTracker();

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
