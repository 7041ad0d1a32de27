package dev.mailrun.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.MapLineage;
import dev.mailrun.protocol.MapLineages;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0", "3, 1", "3, 2"})
  void separateGrowthsUnderAnEarlierReleaseDivergeAfterTheUpgrade(int version, int extraCount) {
    ClusterMap first = createMapWithoutTokens(version, 1);
    ClusterMap second = createMapWithoutTokens(version, 1 + extraCount);

    verifyDivergence(upgradeMap(first), upgradeMap(second), true);
  }

  @Test
  void upgradedMapDoesNotDivergeFromItsOwnHistory() {
    ClusterMap earlier = createMapWithoutTokens(3, 2);
    ClusterMap upgraded = upgradeMap(earlier);

    verifyDivergence(earlier, upgraded, false);
    verifyDivergence(earlier, addNode(upgraded), false);
    verifyDivergence(upgraded, addNode(upgraded), false);
    assertThat(upgradeMap(upgraded)).isEqualTo(upgraded);
  }

  @Test
  void deadNodeOfARefusedReleaseHoldsTheVersionAt4() {
    ClusterMap.Builder map = createMapWithoutTokens(1, 1).toBuilder();
    map.getNodesBuilder(0).setSupportedStateMachineVersion(5);
    map.getNodesBuilder(1).setSupportedStateMachineVersion(1);
    assertThat(MapEdits.raiseStateMachineVersion(map.build(), random)).isEqualTo(map.build());

    map.getNodesBuilder(1).setState(NodeState.NODE_STATE_DEAD);
    assertThat(MapEdits.raiseStateMachineVersion(map.build(), random).getStateMachineVersion())
        .isEqualTo(4);
  }

  private ClusterMap createMapWithoutTokens(int version, int joinedCount) {
    ClusterMap.Builder map = FOUNDING_MAP.toBuilder().setStateMachineVersion(version);
    for (int nodeId = 2; nodeId <= 1 + joinedCount; nodeId++) {
      map.setLastNodeId(nodeId).addNodes(createNode("joiner" + nodeId).setId(nodeId));
    }
    return map.build();
  }

  private ClusterMap upgradeMap(ClusterMap map) {
    ClusterMap.Builder reported = map.toBuilder();
    reported.getNodesBuilderList().forEach(node -> node.setSupportedStateMachineVersion(4));
    return MapEdits.raiseStateMachineVersion(reported.build(), random);
  }

  @Test
  void helloOfAClientWithoutAMapNeverDiverges() {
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
        .setSupportedStateMachineVersion(4)
        .setHttpAddress(name + ":1")
        .setClientAddress(name + ":2")
        .setPeerAddress(name + ":3");
  }
}
