package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class NodeSelectorTest {
  private final NodeSelector selector = new NodeSelector(List.of("seed:1"), new Random(1));

  private void setNodeCount(int nodeCount) {
    var map = ClusterMap.newBuilder();
    IntStream.range(0, nodeCount)
        .forEach(index -> map.addNodes(NodeInfo.newBuilder().setClientAddress("node:" + index)));
    selector.setMap(map.build());
  }

  @Test
  void keepsSeedsUntilANodeOfTheMapAnswers() {
    setNodeCount(2);
    assertThat(selector.select(Set.of("seed:1"), 0)).containsExactly("node:0", "node:1", "seed:1");
    assertThat(selector.select(Set.of("node:1"), 0)).containsExactly("node:0", "node:1");
  }

  @Test
  void keepsAStableSubsetOfALargeClusterAndReplacesFailedNodes() {
    setNodeCount(1000);
    Set<String> subset = selector.select(selector.select(Set.of(), 0), 0);
    setNodeCount(1001);
    assertThat(selector.select(subset, 0)).hasSize(NodeSelector.SUBSET_SIZE).isEqualTo(subset);
    String failedAddress = subset.iterator().next();
    selector.onFailure(failedAddress);
    assertThat(selector.select(subset, 0))
        .hasSize(NodeSelector.SUBSET_SIZE)
        .doesNotContain(failedAddress);
  }

  @Test
  void boundsRotatesAndExpiresRequestedNodes() {
    IntStream.range(0, NodeSelector.MAX_REQUESTED_NODES)
        .forEach(index -> selector.onAttachRequest("node:" + index, 0));
    assertThat(selector.onAttachRequest("late:1", 0)).isFalse();
    long nowNanos = NodeSelector.REQUESTED_MIN_LIFETIME_NANOS;
    assertThat(selector.onAttachRequest("late:1", nowNanos)).isTrue();
    assertThat(selector.select(Set.of(), nowNanos)).contains("node:1").doesNotContain("node:0");
    selector.onTaskActivity("node:7", nowNanos);
    assertThat(selector.select(Set.of(), NodeSelector.REQUESTED_IDLE_NANOS + 1))
        .containsExactly("seed:1", "node:7", "late:1");
  }
}
