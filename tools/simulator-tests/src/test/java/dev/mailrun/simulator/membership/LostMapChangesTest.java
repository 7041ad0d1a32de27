package dev.mailrun.simulator.membership;

import static dev.mailrun.simulator.membership.LostMajorityTest.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.PartitionInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 recovers from the loss of nodes 1 and 2, which admitted node 4 while it was down. */
class LostMapChangesTest {
  private final MemberCluster cluster = MemberCluster.form(1, 3, 1);
  private final MemberNode survivor = cluster.getNode(2);
  private final MemberNode unlistedNode = cluster.createNode();
  private ClusterMap lostMap;

  @BeforeEach
  void recoverWithAnOutdatedMap() {
    survivor.losePower();
    unlistedNode.start();
    cluster.waitUntil("node 4 joins", () -> unlistedNode.member.getNodeId() == 4);
    for (int count = 0; count < 20; count++) {
      unlistedNode.shutDown();
      unlistedNode.zone = "changed" + count;
      unlistedNode.start();
      cluster.runSeconds(3);
    }
    lostMap = cluster.getMap();
    cluster.listUpNodes().forEach(MemberNode::losePower);
    survivor.start();
    cluster.runSeconds(15);
    assertThat(cluster.execute(survivor, createRequest(0, true, "1", "2")).hasRecovery()).isTrue();
    cluster.runSeconds(10);
    for (PartitionInfo partition : cluster.getMap().getPartitionsList()) {
      cluster.execute(survivor, createRequest(partition.getId(), true));
    }
    cluster.runSeconds(10);
  }

  /** A client or worker takes only a map with a higher version than its own. */
  @Test
  void recoveredMapIsNewerThanTheLostMap() {
    assertThat(survivor.member.getMap().getVersion()).isGreaterThan(lostMap.getVersion());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unlistedNodeStopsWhenItReturns(boolean isIdReused) {
    if (isIdReused) {
      addNode();
    }

    unlistedNode.start();
    cluster.runSeconds(30);

    assertThat(unlistedNode.isUp()).isFalse();
    assertThat(survivor.isUp()).isTrue();
  }

  @Test
  void unlistedNodeDoesNotReplaceTheMapOfARestartedSurvivor() {
    for (int count = 0; count < 10; count++) {
      cluster.listUpNodes().forEach(MemberNode::losePower);
      survivor.deleteStateFile();
      survivor.start();
      unlistedNode.start();
      cluster.runSeconds(10);

      assertThat(survivor.isUp()).isTrue();
      assertThat(survivor.member.getMap().getBannedNodeIdsList()).containsExactly(1, 2);
    }
  }

  private void addNode() {
    MemberNode node = cluster.createNode();
    node.start();
    cluster.waitUntilSettled();
    assertThat(node.member.getNodeId()).isEqualTo(4);
  }
}
