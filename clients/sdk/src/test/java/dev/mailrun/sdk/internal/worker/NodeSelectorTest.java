package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  void attachesToLeadersOfALargeClusterWithLeaderRegions() {
    var map = ClusterMap.newBuilder().addLeaderRegions("east");
    for (int id = 1; id <= 1000; id++) {
      map.addNodesBuilder().setId(id).setClientAddress("node:" + id);
    }
    List.of(7, 8).forEach(id -> map.addPartitionsBuilder().addReplicaNodeIds(id));

    selector.setMap(map.build());

    assertThat(selector.select(Set.of("node:7"), 0))
        .contains("node:7", "node:8")
        .hasSize(NodeSelector.SUBSET_SIZE + NodeSelector.MIN_LEADING_NODES);
  }

  /** Lets the subset settle while every node except {@code deadAddresses} has as many workers. */
  private Set<String> settleSubset(int workerCount, Set<String> deadAddresses) {
    Set<String> selected = Set.of();
    for (int tick = 0; tick < 20; tick++) {
      Map<String, Integer> workerCounts = new HashMap<>();
      selector.select(Set.of("node:0"), 0).forEach(a -> workerCounts.put(a, workerCount));
      workerCounts.keySet().removeAll(deadAddresses);
      selector.adjustSubset(workerCounts);
      selected = selector.select(workerCounts.keySet(), 0);
    }
    return selected;
  }

  @Test
  void omitsNodesOnlyWhileTheyHaveManyWorkers() {
    setNodeCount(12);
    assertThat(settleSubset(NodeSelector.MAX_WORKERS_PER_NODE, Set.of())).hasSize(12);
    Set<String> reduced = settleSubset(600, Set.of());
    assertThat(reduced).hasSize(NodeSelector.MIN_RESPONSIVE_NODES);
    assertThat(settleSubset(NodeSelector.MIN_WORKERS_PER_NODE, Set.of())).isEqualTo(reduced);
    assertThat(settleSubset(NodeSelector.MIN_WORKERS_PER_NODE - 1, Set.of())).hasSize(12);
  }

  @Test
  void keepsReconnectingToADeadNodeAndAddsASubstitute() {
    setNodeCount(12);
    Set<String> reduced = settleSubset(600, Set.of());
    String deadAddress = reduced.iterator().next();
    selector.onFailure(deadAddress);
    assertThat(settleSubset(600, Set.of(deadAddress)))
        .hasSize(NodeSelector.MIN_RESPONSIVE_NODES + 1)
        .contains(deadAddress);
  }

  @Test
  void restoresAnOmittedNodeThatAsksForTheWorker() {
    setNodeCount(3);
    Set<String> omitted = new HashSet<>(Set.of("node:0", "node:1", "node:2"));
    omitted.removeAll(settleSubset(600, Set.of()));
    assertThat(selector.onAttachRequest(omitted.iterator().next(), 0)).isTrue();
    assertThat(selector.select(omitted, 0)).hasSize(3);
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
