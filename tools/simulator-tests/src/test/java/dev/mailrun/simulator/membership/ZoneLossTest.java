package dev.mailrun.simulator.membership;

import static dev.mailrun.protocol.NodeIntent.NODE_INTENT_DRAIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.replication.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of six in three zones is drained, so its replicas move within its zone. */
class ZoneLossTest {
  private final MemberCluster cluster = MemberCluster.form(1, 6, 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyGroupSurvivesTheLossOfAZoneDuringAMove(boolean isController) {

    MemberNode drainedNode = cluster.getNodeById(cluster.getMap().getControllerNodeIds(0));
    List<MemberNode> zone =
        cluster.nodes.stream().filter(node -> node.zone.equals(drainedNode.zone)).toList();
    Predicate<ReplicaStatus> hasFourVoters =
        replica ->
            replica.voters().size() == 4
                && !replica.changePending()
                && isController == (replica.groupId() == Topology.CONTROLLER_GROUP_ID);
    cluster.setIntent(drainedNode.name, NODE_INTENT_DRAIN);
    boolean reached =
        cluster.scheduler.runUntil(
            () -> drainedNode.member.listReplicas().stream().anyMatch(hasFourVoters),
            Duration.ofMinutes(2));
    assertThat(reached).isTrue();

    zone.forEach(MemberNode::losePower);
    cluster.runSeconds(5);

    assertThat(new Topology(cluster.getMap()).listGroups())
        .allMatch(group -> cluster.findLeader(group.getId()) != null);
    cluster.runSeconds(30);
    zone.forEach(MemberNode::start);
    cluster.waitUntilSettled();
    long settledVersion = cluster.getMap().getVersion();
    cluster.verifyKeys();
    assertThat(cluster.getMap().getVersion()).isEqualTo(settledVersion);
  }
}
