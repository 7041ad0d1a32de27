package dev.mailrun.simulator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node is restored from before all other nodes were replaced. */
class ObsoleteMapTest {
  private final MemberCluster cluster = MemberCluster.form(1, 7, 1);

  @Test
  void restoredNodeGetsTheMapFromTheVotersOfItsReplicas() {
    verifyRestoredNodeGetsTheMap(NodeIntent.NODE_INTENT_SERVE);
  }

  @Test
  void restoredNodeWithoutReplicasGetsTheMapFromTheController() {
    verifyRestoredNodeGetsTheMap(NodeIntent.NODE_INTENT_DRAIN);
  }

  private void verifyRestoredNodeGetsTheMap(NodeIntent intent) {
    // The later joins then cause no split, for which the node would fetch the map.
    List.of(5, 6, 7).forEach(nodeId -> removeNode(cluster.getNodeById(nodeId)));
    MemberNode restored = cluster.getNodeById(4);
    List<MemberNode> replacedNodes =
        cluster.listUpNodes().stream().filter(n -> n != restored).toList();
    MemoryDisk disk = restored.disk.copyFiles();
    MemoryStateStore store = restored.store.copyFlushed();
    cluster.addNodes(3);
    cluster.waitUntilSettled();
    // A draining node does not become a controller, whose log would have the map.
    changeIntent(restored, NodeIntent.NODE_INTENT_DRAIN);
    replacedNodes.forEach(this::removeNode);
    changeIntent(restored, intent);

    restored.losePower();
    cluster.runSeconds(5);
    restored.disk = disk;
    restored.store = store;
    restored.seedAddresses =
        cluster.listUpNodes().stream().map(MemberNode::getPeerAddress).toList();
    restored.start();
    assertThat(restored.member.getMap().getLastNodeId()).isEqualTo(7);
    assertThat(cluster.getMap().getControllerNodeIdsList()).doesNotContain(4);
    cluster.runSeconds(40);

    assertThat(restored.member.getMap().getLastNodeId()).isEqualTo(10);
    cluster.waitUntilSettled();
    cluster.verifyKeys();
  }

  private void removeNode(MemberNode node) {
    changeIntent(node, NodeIntent.NODE_INTENT_REMOVE);
    node.shutDown();
  }

  private void changeIntent(MemberNode node, NodeIntent intent) {
    assertThat(cluster.setIntent(node.name, intent).hasStatus()).isTrue();
    cluster.waitUntilSettled();
  }
}
