package dev.mailrun.cluster.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.MapUpdate;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class MapHistoryTest {
  @Property(tries = 200, seed = "1")
  void aDeltaTurnsAnyMapIntoAnyOther(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    ClusterMap base = createRandomMap(random, 1);
    ClusterMap next = createRandomMap(random, 2);

    assertThat(MapDeltas.applyUpdate(base, createDeltaUpdate(base, next))).isEqualTo(next);
  }

  @Example
  void ignoresOldMapsAndDeltasThatDoNotContinueItsVersion() {
    var random = new SplittableRandom(1);
    ClusterMap current = createRandomMap(random, 5);
    var history = new MapHistory(new Topology(current));

    history.apply(MapUpdate.newBuilder().setMap(createRandomMap(random, 4)).build());
    history.apply(createDeltaUpdate(createRandomMap(random, 6), createRandomMap(random, 7)));

    assertThat(history.getTopology().getMap()).isEqualTo(current);
  }

  @Example
  void ignoresADivergedMapAndItsDeltas() {
    ClusterMap current =
        ClusterMap.newBuilder().setVersion(5).setLastNodeId(3).putGrowthTokens(2, 7).build();
    ClusterMap diverged = current.toBuilder().putGrowthTokens(2, 8).build();
    ClusterMap next = diverged.toBuilder().setVersion(6).build();
    var history = new MapHistory(new Topology(current));

    history.apply(createDeltaUpdate(diverged, next));
    history.apply(MapUpdate.newBuilder().setMap(next).build());

    assertThat(history.getTopology().getMap()).isEqualTo(current);
  }

  @Example
  void forkAdoptsARetentionThatWasRaisedAfterItsMapWasCopied() {
    var settings = ClusterSettings.newBuilder().setRunRetentionMs(30).setRevision(1);
    var original =
        ClusterMap.newBuilder().setClusterId("original").setVersion(1).setSettings(settings);
    ClusterMap fork =
        SettingsEdits.holdTimeoutsOfCopy(original.clone().setClusterId("fork").build(), 3, true);
    ClusterMap later =
        original.setVersion(2).setSettings(settings.setRunRetentionMs(90).setRevision(2)).build();
    var history = new MapHistory(new Topology(fork));

    history.apply(MapUpdate.newBuilder().setMap(later).build());

    assertThat(history.getTopology().getMap().getSettings())
        .isEqualTo(SettingsEdits.holdTimeoutsOfCopy(later, 3, true).getSettings());
  }

  @Example
  void sendsDeltasToARecentNodeAndTheWholeMapToAStaleOne() {
    ClusterMap.Builder builder = ClusterMap.newBuilder().setVersion(1);
    IntStream.rangeClosed(1, 1000).forEach(id -> builder.addNodes(NodeInfo.newBuilder().setId(id)));
    var history = new MapHistory(new Topology(builder.build()));
    ClusterMap recent = builder.build();
    for (int version = 2; version <= 200; version++) {
      ClusterMap base = builder.build();
      builder.setVersion(version).getNodesBuilder(version).setZone("changed");
      history.apply(createDeltaUpdate(base, builder.build()));
      recent = version == 197 ? builder.build() : recent;
    }

    MapUpdate update = history.createUpdate(197);

    assertThat(update.getSerializedSize()).isLessThan(100);
    assertThat(MapDeltas.applyUpdate(recent, update)).isEqualTo(builder.build());
    assertThat(history.createUpdate(1).getMap()).isEqualTo(builder.build());
  }

  private static MapUpdate createDeltaUpdate(ClusterMap base, ClusterMap next) {
    return MapUpdate.newBuilder().addDeltas(MapDeltas.computeDelta(base, next)).build();
  }

  private static ClusterMap createRandomMap(SplittableRandom random, long version) {
    ClusterMap.Builder map =
        ClusterMap.newBuilder().setVersion(version).addControllerNodeIds(random.nextInt(3));
    for (int id = 1; id <= 8; id++) {
      if (random.nextBoolean()) {
        map.addNodes(NodeInfo.newBuilder().setId(id).setZone("zone" + random.nextInt(2)));
      }
      if (random.nextBoolean()) {
        map.addPartitions(
            PartitionInfo.newBuilder()
                .setId(20 - id)
                .setFirstSlot(id)
                .addReplicaNodeIds(random.nextInt(2)));
      }
    }
    return map.build();
  }
}
