package dev.mailrun.simulator.membership;

import static dev.mailrun.simulator.membership.LostMajorityTest.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.storage.MemoryStateStore;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery meets a node that is applying its log again. */
class ReplayingSurvivorTest {
  @ParameterizedTest
  @CsvSource({"7, 17, 1", "3, 1, 2"})
  void recoveryIsRefusedUntilTheSurvivorHasReplayedItsSplits(
      int nodeCount, int parentId, int splitCount) {
    var cluster = MemberCluster.form(1, nodeCount, 1);
    MemberNode lagging = cluster.getNodeById(nodeCount - 2);
    MemberNode lost = cluster.getNodeById(nodeCount - 1);
    MemberNode survivor = cluster.getNodeById(nodeCount);
    survivor.flushBlocked = true;
    MemoryStateStore flushedStore = survivor.store.copyFlushed();
    int childId = splitPartition(cluster, parentId);
    for (int index = 1; index < splitCount; index++) {
      // The replay must also cover the log of a group that it creates.
      survivor.isApplyDelayed = Set.of(childId)::contains;
      childId = splitPartition(cluster, childId);
    }
    lagging.losePower();
    cluster.runSeconds(4);
    lost.losePower();
    restartWithSlowReplay(survivor, flushedStore);
    cluster.runSeconds(15);
    lagging.start();
    cluster.waitUntil(
        "the lagging node has replayed", () -> lagging.host != null && !lagging.host.isReplaying());
    assertThat(survivor.host.getStatus(childId)).isNull();

    MemberNode operatorNode = cluster.getNodeById(3);
    AdminResponse response = cluster.execute(operatorNode, createRequest(childId, true));

    assertThat(response.getError().getMessage())
        .as("%s", response)
        .startsWith("Nodes [%d] are still replaying".formatted(nodeCount));
    survivor.applyDelay = Duration.ZERO;
    cluster.waitUntil("the log is replayed", () -> !survivor.host.isReplaying());
    // A cluster of three cannot settle without its third node.
    lost.start();
    cluster.waitUntilSettled();
    cluster.verifyKeys();
  }

  @Test
  void controllerRecoveryIsRefusedUntilTheReplayEnds() {
    var cluster = MemberCluster.form(1, 3, 1);
    MemberNode survivor = cluster.getNodeById(3);
    cluster.nodes.subList(0, 2).forEach(MemberNode::losePower);
    restartWithSlowReplay(survivor, survivor.store.copyFlushed());
    var request = createRequest(0, true, "1", "2");

    assertThat(cluster.execute(survivor, request).getError().getMessage())
        .startsWith("Nodes [3] are still replaying");

    cluster.waitUntil("the log is replayed", () -> !survivor.host.isReplaying());
    assertThat(cluster.execute(survivor, request).getRecovery().getExecuted()).isTrue();
  }

  private static void restartWithSlowReplay(MemberNode node, MemoryStateStore flushedStore) {
    node.losePower();
    node.store = flushedStore;
    node.flushBlocked = false;
    node.applyDelay = Duration.ofSeconds(40);
    node.start();
  }

  /** Returns the ID of the child. */
  private static int splitPartition(MemberCluster cluster, int parentId) {
    for (MemberNode node : cluster.nodes) {
      node.member.setLoadSource(id -> id == parentId ? 10 * cluster.scheduler.getNowMillis() : 0);
    }
    cluster.waitUntil("a split starts", () -> findPendingChildId(cluster, parentId) != 0);
    int childId = findPendingChildId(cluster, parentId);
    cluster.nodes.forEach(node -> node.member.setLoadSource(_ -> 0));
    cluster.waitUntil("the split ends", () -> findPendingChildId(cluster, parentId) != childId);
    return childId;
  }

  private static int findPendingChildId(MemberCluster cluster, int parentId) {
    return cluster.getMap().getPartitionsList().stream()
        .filter(partition -> partition.getParentId() == parentId)
        .mapToInt(PartitionInfo::getId)
        .findFirst()
        .orElse(0);
  }
}
