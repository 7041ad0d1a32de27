package dev.mailrun.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.MapLineage;
import dev.mailrun.protocol.MapLineages;
import dev.mailrun.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class GrowthTokenTest {
  private static final ClusterMap FOUNDING_MAP =
      ClusterMap.newBuilder().setLastNodeId(1).addNodes(createNode("founder").setId(1)).build();

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void mapsOfOneHistoryNeverDiverge() {
    List<ClusterMap> maps = new ArrayList<>(List.of(FOUNDING_MAP));
    for (int count = 0; count < 1_000; count++) {
      maps.add(addNode(maps.getLast()));
      maps.add(removeNode(maps.getLast()));
    }

    maps.forEach(map -> verifyDivergence(map, maps.getLast(), false));
    assertThat(MapLineages.getLineage(maps.getLast()).getSerializedSize()).isLessThan(8 << 10);
  }

  @Test
  void separateGrowthsDiverge() {
    ClusterMap shrunkMap = removeNode(addNode(FOUNDING_MAP));

    verifyDivergence(addNode(FOUNDING_MAP), addNode(FOUNDING_MAP), true);
    verifyDivergence(addNode(shrunkMap), addNode(FOUNDING_MAP), true);
    verifyDivergence(addNode(shrunkMap), addNode(shrunkMap), true);
  }

  @Test
  void growthByAnEarlierReleaseDivergesFromOneWithAToken() {
    ClusterMap map = addNode(FOUNDING_MAP).toBuilder().clearGrowthTokens().build();

    verifyDivergence(map, addNode(FOUNDING_MAP), true);
    verifyDivergence(map, addNode(removeNode(map)), false);
  }

  @Test
  @ExpectedToFail("An earlier release adds no growth token")
  void separateGrowthsUnderAnEarlierReleaseDiverge() {
    ClusterMap first = addNode(FOUNDING_MAP).toBuilder().clearGrowthTokens().build();
    ClusterMap second = first.toBuilder().setNodes(1, createNode("other").setId(2)).build();

    verifyDivergence(first, second, true);
  }

  @Test
  void helloOfAnEarlierReleaseNeverDiverges() {
    assertThat(MapLineages.hasDiverged(addNode(FOUNDING_MAP), MapLineage.getDefaultInstance()))
        .isFalse();
  }

  private static void verifyDivergence(ClusterMap first, ClusterMap second, boolean expected) {
    assertThat(MapLineages.hasDiverged(first, MapLineages.getLineage(second))).isEqualTo(expected);
    assertThat(MapLineages.hasDiverged(second, MapLineages.getLineage(first))).isEqualTo(expected);
  }

  private ClusterMap addNode(ClusterMap map) {
    Applicant applicant =
        Applicant.newBuilder()
            .setNode(createNode("joiner"))
            .setLastNodeId(map.getLastNodeId())
            .build();
    return MapEdits.addNodes(map, List.of(applicant), random);
  }

  private static ClusterMap removeNode(ClusterMap map) {
    return map.toBuilder().removeNodes(1).build();
  }

  private static NodeInfo.Builder createNode(String name) {
    return NodeInfo.newBuilder()
        .setName(name)
        .setZone("zone")
        .setHttpAddress(name + ":1")
        .setClientAddress(name + ":2")
        .setPeerAddress(name + ":3");
  }
}
