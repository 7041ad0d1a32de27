package dev.mailrun.simulator.membership;

import static dev.mailrun.cluster.wire.AdminError.Code.ALREADY_INITIALIZED;
import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static dev.mailrun.cluster.wire.AdminError.Code.INVALID_ARGUMENT;
import static dev.mailrun.cluster.wire.AdminError.Code.NOT_ENOUGH_NODES;
import static dev.mailrun.cluster.wire.AdminError.Code.UNAVAILABLE;
import static dev.mailrun.protocol.NodeIntent.NODE_INTENT_REMOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.cluster.wire.InitRequest;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormationTest {
  private static final AdminRequest INIT =
      AdminRequest.newBuilder().setInit(InitRequest.getDefaultInstance()).build();

  static LongStream listSeeds() {
    return LongStream.range(0, 30);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7})
  void formsAClusterOfAnySize(int nodeCount) {
    var cluster = MemberCluster.form(1, nodeCount, 1);

    assertThat(cluster.getMap().getPartitionsList())
        .hasSize(4 * nodeCount)
        .allMatch(partition -> partition.getReplicaNodeIdsCount() == Math.min(3, nodeCount));
    assertThat(cluster.nodes).allMatch(node -> node.member.isReady());
    cluster.verifyKeys();
  }

  @Test
  void waitingNodeConnectsToEachSeedOnce() {
    var cluster = new MemberCluster(1, 40, 1);

    cluster.runSeconds(90);

    assertThat(cluster.nodes)
        .allSatisfy(
            node ->
                assertThat(node.process.getConnectCount()).isEqualTo(node.seedAddresses.size()));
  }

  @Test
  void refusesAnInitThatCannotSucceedAndFormsNothing() {
    var cluster = new MemberCluster(1, 3, 1);
    cluster.runSeconds(2);

    assertThat(getInitError(cluster, InitRequest.newBuilder().setReplicationFactor(4)))
        .isEqualTo(INVALID_ARGUMENT);
    assertThat(getInitError(cluster, InitRequest.newBuilder().setPartitionCount(1000)))
        .isEqualTo(INVALID_ARGUMENT);
    assertThat(getInitError(cluster, InitRequest.newBuilder().setExpectedNodeCount(4)))
        .isEqualTo(NOT_ENOUGH_NODES);
    MemberNode namesake = cluster.createNode();
    namesake.name = cluster.getNode(0).name;
    namesake.start();
    cluster.runSeconds(2);
    assertThat(getInitError(cluster, InitRequest.newBuilder())).isEqualTo(FAILED_PRECONDITION);
    cluster.getNode(2).losePower();
    assertThat(getInitError(cluster, InitRequest.newBuilder())).isEqualTo(UNAVAILABLE);
    assertThat(cluster.listUpNodes()).allMatch(node -> node.member.getMap() == null);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void concurrentInitsFormOneCluster(long seed) {
    var cluster = new MemberCluster(seed, 4, 1);
    cluster.runSeconds(2);
    List<AdminResponse> responses = new ArrayList<>();

    cluster.nodes.forEach(node -> node.member.getAdmin().execute(INIT, responses::add));
    cluster.waitUntilSettled();

    assertThat(responses).hasSize(4).filteredOn(AdminResponse::hasStatus).hasSize(1);
    assertThat(cluster.nodes).allMatch(node -> node.member.isReady());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void formationSurvivesAPowerLossOfAllNodes(long seed) {
    var cluster = new MemberCluster(seed, 4, 1);
    cluster.runSeconds(2);
    cluster.getNode(3).member.getAdmin().execute(INIT, _ -> {});
    cluster.scheduler.runFor(Duration.ofMillis(seed * seed / 2));

    cluster.nodes.forEach(MemberNode::losePower);
    cluster.nodes.forEach(MemberNode::start);
    cluster.runSeconds(2);
    cluster.execute(cluster.getNode(3), INIT.toBuilder());

    cluster.waitUntilSettled();
    cluster.verifyKeys();
  }

  @Test
  void restartedNodeIsReadyOnlyWithTheEntriesThatItMissed() {
    var cluster = MemberCluster.form(1, 3, 1);
    MemberNode node = cluster.getNode(2);
    node.losePower();
    cluster.runSeconds(60);
    Map<Integer, Long> commitIndexes =
        cluster.getNode(0).member.listReplicas().stream()
            .collect(Collectors.toMap(ReplicaStatus::groupId, ReplicaStatus::commitIndex));

    node.start();
    assertThat(cluster.scheduler.runUntil(() -> node.member.isReady(), Duration.ofMinutes(1)))
        .isTrue();

    assertThat(node.member.listReplicas())
        .filteredOn(replica -> replica.groupId() != 0)
        .hasSize(12)
        .allMatch(replica -> replica.lastIndex() >= commitIndexes.get(replica.groupId()));
  }

  @Test
  void peerWithKnownDamageMakesNoNodeRedundant() {
    var cluster = MemberCluster.form(1, 3, 1);
    List<Boolean> verdicts = new ArrayList<>();
    cluster.getNode(0).member.probeRedundancy(verdicts::add);
    cluster.runSeconds(1);

    cluster.getNode(2).member.setDamageSource(() -> true);
    cluster.getNode(0).member.probeRedundancy(verdicts::add);
    cluster.runSeconds(1);

    assertThat(verdicts).containsExactly(true, false);
  }

  @Test
  void restartNeedsNoSeed() {
    var cluster = MemberCluster.form(1, 3, 1);
    cluster.getNode(1).shutDown();
    cluster.getNode(0).losePower();
    cluster.getNode(2).losePower();

    cluster.nodes.forEach(node -> node.seedAddresses = List.of());
    cluster.getNode(1).start();
    cluster.getNode(2).start();

    cluster.waitUntil("ready", () -> cluster.getNode(1).member.isReady());
  }

  @Test
  void aDirectoryRefusesToStartAtAnotherAddress() {
    var cluster = MemberCluster.form(1, 3, 1);
    MemberNode copy = cluster.createNode();
    copy.disk = cluster.getNode(0).disk.copyBlocks();
    copy.store = cluster.getNode(0).store.copyFlushed();

    assertThatThrownBy(copy::start).hasMessageContainingAll("node0000:7422", "mailrun fork");
  }

  @Test
  void emptiedSeedsCannotFormASecondCluster() {
    var cluster = MemberCluster.form(1, 5, 1);
    List<MemberNode> seeds = cluster.nodes.subList(0, 3);
    seeds.forEach(MemberNode::losePower);
    seeds.forEach(MemberNode::emptyDisk);

    seeds.forEach(MemberNode::start);
    cluster.runSeconds(3);

    assertThat(getInitError(cluster, InitRequest.newBuilder())).isEqualTo(ALREADY_INITIALIZED);
    cluster.runSeconds(10);
    assertThat(seeds).extracting(node -> node.member.getNodeId()).containsExactly(1, 2, 3);
    assertThat(cluster.findLeader(1)).as("the partition whose replicas were all emptied").isNull();
  }

  @Test
  void aFounderRestoredFromBeforeTheInitIsNotAFreshVoter() {
    var cluster = new MemberCluster(1, 3, 1);
    cluster.runSeconds(2);
    MemoryDisk waitingDisk = cluster.getNode(1).disk.copyFiles();
    cluster.execute(cluster.getNode(0), INIT.toBuilder());
    cluster.waitUntilSettled();
    cluster.getNode(1).losePower();
    cluster.getNode(2).losePower();

    cluster.getNode(1).emptyDisk();
    cluster.getNode(1).disk = waitingDisk;
    cluster.runSeconds(5);
    cluster.getNode(1).start();
    cluster.runSeconds(10);

    assertThat(cluster.getNode(1).member.getNodeId()).isEqualTo(2);
    assertThat(cluster.getNode(1).member.listReplicas()).isEmpty();
    cluster.getNode(2).start();
    cluster.waitUntilSettled();
    cluster.verifyKeys();
  }

  @ParameterizedTest
  @ValueSource(strings = {"admission", "membership"})
  void eitherFileIsEnoughToKeepTheIdentity(String damagedFile) {
    var cluster = MemberCluster.form(1, 3, 1);
    cluster.getNode(2).losePower();
    cluster.getNode(2).disk.flipBit("metadata/" + damagedFile, 9, 0);

    cluster.getNode(2).start();

    assertThat(cluster.getNode(2).member.getNodeId()).isEqualTo(3);
    cluster.waitUntilSettled();
  }

  @Test
  void aNodeOfAnotherClusterIsRefused() {
    var cluster = MemberCluster.form(1, 3, 1);
    MemberNode foreign = MemberCluster.form(2, 3, 1).getNode(2);
    foreign.losePower();
    MemberNode node = cluster.getNode(2);
    node.losePower();

    node.disk = foreign.disk;
    node.store = foreign.store;
    node.start();
    cluster.runSeconds(20);

    assertThat(node.member.getPeerConnectionCount()).isZero();
    assertThat(node.member.isReady()).isFalse();
  }

  @Test
  void aNameIsTakenOverOnlyFromADeadNodeAndWithANewId() {
    var cluster = MemberCluster.form(1, 3, 1);
    MemberNode replacement = cluster.createNode();
    replacement.name = cluster.getNode(2).name;
    replacement.start();
    cluster.runSeconds(20);
    assertThat(replacement.member.getNodeId()).isZero();

    cluster.getNode(2).losePower();
    cluster.waitUntilSettled();

    assertThat(cluster.getMap().getNodesList())
        .extracting(NodeInfo::getId)
        .containsExactly(1, 2, 4);
    cluster.verifyKeys();
  }

  @Test
  void anApplicationThatArrivesAfterTheRemovalOfItsNodeAddsNoMember() {
    var cluster = MemberCluster.form(1, 3, 1);
    cluster.addNodes(1);
    MemberNode node = cluster.getNode(3);
    cluster.waitUntilSettled();
    NodeInfo info = cluster.getMap().getNodes(3).toBuilder().clearId().clearState().build();
    cluster.setIntent(node.name, NODE_INTENT_REMOVE);
    cluster.waitUntil("the node is removed", () -> cluster.getMap().getNodesCount() == 3);
    node.losePower();

    var applicant = Applicant.newBuilder().setNode(info).setLastNodeId(3);
    var sender = cluster.getNode(1).process;
    new SeedClient(sender, sender)
        .send(
            cluster.getNode(0).getPeerAddress(),
            SeedRequest.newBuilder().setApply(applicant).build(),
            response -> assertThat(response.getApplicantCount()).isOne());
    cluster.runSeconds(10);
    assertThat(cluster.getMap().getNodesCount()).isEqualTo(3);

    node.emptyDisk();
    node.start();
    cluster.waitUntil("the emptied node joins", () -> node.member.getNodeId() == 5);
  }

  private static AdminError.Code getInitError(MemberCluster cluster, InitRequest.Builder request) {
    return cluster.init(cluster.getNode(0), request).getError().getCode();
  }
}
