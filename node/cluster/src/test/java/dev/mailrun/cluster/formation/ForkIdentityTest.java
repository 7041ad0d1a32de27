package dev.mailrun.cluster.formation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.map.MapForks;
import dev.mailrun.cluster.map.MapForks.NodeAddresses;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ForkIdentityTest {
  @Test
  void forksOfDifferentClustersHaveDifferentIds() {
    assertThat(Fork.deriveClusterId("site-2", "orders"))
        .isNotEqualTo(Fork.deriveClusterId("site-2", "billing"))
        .isEqualTo(Fork.deriveClusterId("site-2", Fork.deriveClusterId("mistake", "orders")));
  }

  @Test
  void emptyNodeWithADefaultNameTakesItsIdInAFork() {
    ClusterMap original =
        ClusterMap.newBuilder()
            .addNodes(NodeInfo.newBuilder().setId(1).setName("old:1").setPeerAddress("old:1"))
            .addNodes(NodeInfo.newBuilder().setId(2).setName("second").setPeerAddress("old:2"))
            .build();

    ClusterMap fork =
        MapForks.replaceIdentity(
            original,
            "fork",
            Map.of(1, new NodeAddresses("new:1", "", ""), 2, new NodeAddresses("new:2", "", "")));

    NodeInfo applicant = NodeInfo.newBuilder().setName("new:1").setPeerAddress("new:1").build();
    assertThat(JoinRules.findPreviousIdentity(new Topology(fork), applicant))
        .isEqualTo(fork.getNodes(0));
    assertThat(fork.getNodes(1).getName()).isEqualTo("second");
  }
}
