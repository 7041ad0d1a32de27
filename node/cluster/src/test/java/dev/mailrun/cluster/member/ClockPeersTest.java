package dev.mailrun.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.time.ClockMembers;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockPeersTest {
  private final ClusterMap.Builder map = ClusterMap.newBuilder().addControllerNodeIds(1);

  ClockPeersTest() {
    map.addNodesBuilder().setId(1).setState(NodeState.NODE_STATE_ACTIVE);
    map.addNodesBuilder().setId(2).setState(NodeState.NODE_STATE_DEAD);
    map.addNodesBuilder().setId(3).setState(NodeState.NODE_STATE_DEAD);
    map.addPartitionsBuilder().setId(1).addReplicaNodeIds(1).addAllTargetNodeIds(List.of(1, 2));
  }

  @Test
  void joinersHaveNoQuorumWithoutTheOnlyVoter() {
    assertThat(choosePeers(1).otherNodeIds()).isEmpty();
    assertThat(choosePeers(2).otherNodeIds()).containsExactly(1);
    assertThat(choosePeers(2).peerIds()).containsExactly(1);
  }

  @Test
  void deadNodesCountOnceThereIsASecondVoter() {
    map.addPartitionsBuilder().setId(2).addAllReplicaNodeIds(List.of(1, 2));

    assertThat(choosePeers(1).otherNodeIds()).containsExactly(2, 3);
    assertThat(choosePeers(1).isOnlyVoter()).isTrue();
    assertThat(choosePeers(2).otherNodeIds()).containsExactly(1, 3);
    assertThat(choosePeers(2).isOnlyVoter()).isFalse();
  }

  private ClockMembers choosePeers(int nodeId) {
    return ClockPeers.choosePeers(new Topology(map.build()), nodeId);
  }
}
