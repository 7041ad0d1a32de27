package dev.mailrun.simulator.membership;

import static dev.mailrun.simulator.membership.LostMajorityTest.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.PartitionHealth;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partition 17, on nodes 5 to 7, splits while one of its followers is down. */
class MissedSplitTest {
  private static final int PARENT_ID = 17;

  private final MemberCluster cluster = MemberCluster.form(1, 7, 1);
  private final MemberNode operatorNode = cluster.getNodeById(4);
  private MemberNode survivor;
  private List<MemberNode> otherReplicas;
  private PartitionInfo child;
  private Set<ByteString> keysBeforeSplit;

  @BeforeEach
  void splitWithoutFollower() {
    for (MemberNode node : cluster.nodes) {
      node.member.setLoadSource(id -> id == PARENT_ID ? 10 * cluster.scheduler.getNowMillis() : 0);
    }
    cluster.waitUntil("a split starts", () -> getChild().getParentId() == PARENT_ID);
    cluster.nodes.forEach(node -> node.member.setLoadSource(_ -> 0));
    child = getChild();
    List<MemberNode> replicas =
        child.getReplicaNodeIdsList().stream().map(cluster::getNodeById).toList();
    survivor = replicas.getLast();
    otherReplicas = replicas.subList(0, 2);
    keysBeforeSplit = Set.copyOf(cluster.committedKeys);
    // The follower syncs these keys. The leader splits a second later.
    cluster.scheduler.runFor(Duration.ofMillis(50));
    survivor.losePower();
    cluster.waitUntil("the split ends", () -> getChild().getParentId() == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5_100, 5_300, 5_500, 7_300, 7_500})
  void recoveryKeepsBothHalvesAcrossPowerLoss(int powerLossMillis) {
    restartSurvivorAlone();
    operatorNode.member.getAdmin().execute(createRequest(PARENT_ID, true).build(), _ -> {});
    cluster.scheduler.runFor(Duration.ofMillis(powerLossMillis));
    survivor.losePower();
    survivor.start();

    recoverAndVerifyKeys();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5_300, 6_100, 20_000})
  void childSurvivesIfAnotherNodeIsTheSurvivorOfItsParent(int powerLossMillis) {
    cluster.scheduler.runUntil(() -> getChild().getTargetNodeIdsCount() > 0, Duration.ofMinutes(2));
    // Both repairs start together, and only that of the parent may finish.
    MemberNode childTarget = cluster.getNodeById(getChild().getTargetNodeIdsList().getLast());
    cluster.network.partition(
        List.of(childTarget.machine), otherReplicas.stream().map(node -> node.machine).toList());
    cluster.scheduler.runUntil(() -> hasSpareReplica(PARENT_ID), Duration.ofMinutes(2));
    restartSurvivorAlone();
    assertThat(hasSpareReplica(PARENT_ID)).isTrue();
    assertThat(hasSpareReplica(child.getId())).isFalse();
    operatorNode.member.getAdmin().execute(createRequest(PARENT_ID, true).build(), _ -> {});
    cluster.scheduler.runFor(Duration.ofMillis(powerLossMillis));
    survivor.losePower();
    survivor.start();

    recoverAndVerifyKeys();
  }

  @Test
  void childSurvivesIfItsLastReplicaIsLostJustBeforeTheParentIsDiscarded() {
    cluster.scheduler.runUntil(() -> getChild().getTargetNodeIdsCount() > 0, Duration.ofMinutes(2));
    MemberNode childTarget = cluster.getNodeById(getChild().getTargetNodeIdsList().getLast());
    cluster.network.partition(
        List.of(childTarget.machine), otherReplicas.stream().map(node -> node.machine).toList());
    cluster.scheduler.runUntil(() -> hasSpareReplica(PARENT_ID), Duration.ofMinutes(2));
    cluster.runSeconds(3);
    otherReplicas.getFirst().losePower();
    cluster.runSeconds(120);
    otherReplicas.getLast().losePower();
    survivor.start();
    cluster.runSeconds(15);

    recoverAndVerifyKeys();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childSurvivesASnapshotOfItsParent(boolean isMapDelayed) {
    truncateLogsOfOtherReplicas();
    Runnable endPartition = isMapDelayed ? isolateReplicas() : () -> {};
    survivor.start();
    cluster.scheduler.runUntil(this::hasUnsplitParent, Duration.ofSeconds(1));
    assertThat(cluster.scheduler.runUntil(() -> !hasUnsplitParent(), Duration.ofMinutes(1)))
        .isTrue();
    assertThat(survivor.host.getStatus(PARENT_ID)).isNull();
    otherReplicas.forEach(MemberNode::losePower);
    endPartition.run();
    cluster.runSeconds(15);

    // Like any replica, the parent has deleted its own slots for the snapshot.
    keysBeforeSplit =
        keysBeforeSplit.stream()
            .filter(key -> Topology.getSlots(child).contains(KeyWriter.getSlot(key)))
            .collect(Collectors.toSet());
    recoverAndVerifyKeys();
  }

  @Test
  void followerReceivesBothHalvesWithoutAController() {
    truncateLogsOfOtherReplicas();
    isolateReplicas();
    survivor.start();
    cluster.runSeconds(4);

    assertThat(survivor.member.listReplicas())
        .filteredOn(replica -> replica.voters().size() == 3)
        .extracting(ReplicaStatus::groupId)
        .contains(PARENT_ID, child.getId());
  }

  private Runnable isolateReplicas() {
    return cluster.isolate(List.of(survivor, otherReplicas.getFirst(), otherReplicas.getLast()));
  }

  private void truncateLogsOfOtherReplicas() {
    for (int round = 0; round < 300; round++) {
      for (MemberNode node : otherReplicas) {
        KeyWriter parent = node.partitions.get(PARENT_ID);
        IntStream.range(0, 100).forEach(_ -> parent.proposeKeyIfLeading(cluster.random));
      }
      cluster.scheduler.runFor(Duration.ofMillis(10));
    }
  }

  private boolean hasUnsplitParent() {
    return survivor.member.listReplicas().stream()
        .filter(replica -> replica.groupId() == PARENT_ID)
        .anyMatch(replica -> replica.slots().contains(child.getFirstSlot()));
  }

  private boolean hasSpareReplica(int groupId) {
    return cluster.listUpNodes().stream()
        .filter(node -> node != survivor && !otherReplicas.contains(node))
        .flatMap(node -> node.member.listReplicas().stream())
        .anyMatch(replica -> replica.groupId() == groupId);
  }

  private void recoverAndVerifyKeys() {
    cluster.waitUntil("all partitions are recovered", this::recoverUnavailablePartitions);

    // Replicas move again once the load that caused the split has left the controller's window.
    cluster.runSeconds(60);
    cluster.waitUntilSettled();
    cluster.committedKeys.retainAll(keysBeforeSplit);
    assertThat(keysBeforeSplit)
        .map(KeyWriter::getSlot)
        .anyMatch(Topology.getSlots(child)::contains);
    cluster.verifyKeys();
  }

  @Test
  void childIsNotRecreatedWhileTheParentHoldsItsSlots() {
    restartSurvivorAlone();

    AdminResponse response = cluster.execute(operatorNode, createRequest(child.getId(), true));

    assertThat(response.getError().getMessage()).endsWith("recover partition 17 first");
  }

  @Test
  void recoveredParentNeverServesTheSlotsOfItsChild() {
    restartSurvivorAlone();
    operatorNode.member.getAdmin().execute(createRequest(PARENT_ID, true).build(), _ -> {});

    boolean served =
        cluster.scheduler.runUntil(
            () ->
                survivor.partitions.values().stream()
                    .anyMatch(partition -> partition.isServing(child.getFirstSlot())),
            Duration.ofSeconds(20));

    assertThat(served).isFalse();
    assertThat(cluster.findLeader(PARENT_ID)).isNotNull();
  }

  private void restartSurvivorAlone() {
    otherReplicas.forEach(MemberNode::losePower);
    survivor.start();
    cluster.runSeconds(15);
  }

  /** Returns whether no partition was unavailable. */
  private boolean recoverUnavailablePartitions() {
    cluster.runSeconds(6);
    List<Integer> partitionIds =
        cluster.getStatus().getPartitionsList().stream()
            .filter(p -> p.getHealth() == PartitionHealth.PARTITION_HEALTH_UNAVAILABLE)
            .map(p -> p.getInfo().getId())
            .toList();
    partitionIds.forEach(id -> cluster.execute(operatorNode, createRequest(id, true)));
    return partitionIds.isEmpty();
  }

  private PartitionInfo getChild() {
    return cluster.getMap().getPartitions(17);
  }
}
