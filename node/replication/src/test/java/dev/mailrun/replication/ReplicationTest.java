package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.PeerBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;

  private final TestCluster cluster = TestCluster.createWithGroup(1, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode follower = cluster.getNode(3);

  @Test
  void smallCheckpointsAreRarerAndFollowersStillWaitForThem() {
    cluster.runFor(2_000);
    int executedCount = follower.executedCount;

    // The interval is 250 ms, and a checkpoint of 11 commands is no longer small.
    assertThat(countCheckpointsIn10Seconds(200)).isBetween(12, 15);
    assertThat(countCheckpointsIn10Seconds(10)).isBetween(35, 45);
    assertThat(follower.executedCount).isEqualTo(executedCount);
  }

  private int countCheckpointsIn10Seconds(int commandIntervalMillis) {
    KeySetMachine machine = leader.machines.get(GROUP_ID);
    int initialCount = machine.checkpointCount;
    for (int millis = 0; millis < 10_000; millis += commandIntervalMillis) {
      cluster.propose();
      cluster.runFor(commandIntervalMillis);
    }
    return machine.checkpointCount - initialCount;
  }

  @Test
  void lingeringFollowersAnswerHeartbeatsTogetherWithEntries() {
    cluster.nodes.forEach(node -> node.setLingerMillis(32));
    cluster.write(100);
    List<PeerBatch> replies = new ArrayList<>();
    cluster.messageFilter =
        message -> {
          PeerBatch batch = Records.parse(PeerBatch.parser(), message);
          if (batch.getMessagesList().stream().anyMatch(GroupMessage::hasHeartbeatReply)) {
            replies.add(batch);
          }
          return message;
        };

    cluster.write(200);

    assertThat(replies)
        .hasSizeGreaterThan(15)
        .allMatch(
            batch ->
                batch.getMessagesList().stream()
                    .anyMatch(m -> m.hasAppendAccepted() || m.hasAppendLogged()));
  }

  @Test
  void lingeringFollowersConfirmAReadAtOnce() {
    cluster.write(1);
    cluster.nodes.subList(1, 3).forEach(node -> node.setLingerMillis(32));
    cluster.runFor(1_050);

    leader.machines.get(GROUP_ID).verifyRead(cluster.acknowledged.getFirst());
    cluster.runFor(6);

    assertThat(cluster.confirmedReadCount).isOne();
  }

  @Test
  void electedReplicaWithABacklogHandsOverToOneWithout() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    TestNode lagging = cluster.getNode(2);
    lagging.applyPaused = true;
    lagging.host.executeLog(TestCluster.FIRST_GROUP_ID, Duration.ofMinutes(1));
    cluster.write(200);
    cluster.runFor(1_000);

    cluster.getNode(1).kill();
    cluster.waitUntil(
        () -> lagging.host.getStatus(TestCluster.FIRST_GROUP_ID).leaderNodeId() == lagging.id);

    assertThat(cluster.tryWrite(1_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60})
  void commitsResumeWithoutAHeartbeatOnceBackloggedFollowersHaveRoom(int tickOffsetMillis) {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    List<TestNode> followers = cluster.nodes.subList(1, 3);
    for (TestNode follower : followers) {
      follower.applyPaused = true;
      follower.host.executeLog(TestCluster.FIRST_GROUP_ID, Duration.ofMinutes(1));
    }
    assertThat(cluster.tryWrite(800, 5_000, cluster::propose)).isFalse();
    cluster.runFor(tickOffsetMillis);

    followers.forEach(follower -> follower.applyPaused = false);

    assertThat(cluster.tryWrite(50)).isTrue();
  }

  @Test
  void leaderHasDiskSpaceWhileAMajorityThatIncludesItHas() {
    TestCluster cluster = TestCluster.createWithGroup(1, 3);
    Replica leader = cluster.getNode(1).machines.get(TestCluster.FIRST_GROUP_ID).replica;

    cluster.getNode(2).host.setDiskNearlyFull(true);
    cluster.runFor(1_000);
    assertThat(leader.hasDiskSpace()).isTrue();

    cluster.getNode(3).host.setDiskNearlyFull(true);
    cluster.waitUntil(() -> !leader.hasDiskSpace());
    cluster.getNode(3).host.setDiskNearlyFull(false);
    cluster.waitUntil(leader::hasDiskSpace);
    cluster.getNode(3).kill();
    cluster.waitUntil(() -> !leader.hasDiskSpace());
    cluster.getNode(2).host.setDiskNearlyFull(false);
    cluster.waitUntil(leader::hasDiskSpace);

    cluster.getNode(1).host.setDiskNearlyFull(true);
    assertThat(leader.hasDiskSpace()).isFalse();
  }

  @Test
  void votersThatAreNotJointAreAQuorumWithDiskSpace() {
    var cluster = new TestCluster(1, 4);
    cluster.bootstrap(GROUP_ID, new SlotRange(0, Slots.COUNT), List.of(1, 2, 3));
    cluster.write(1);
    cluster.requestOnLeader(GROUP_ID, host -> host.addLearner(GROUP_ID, 4));
    cluster.requestOnLeader(GROUP_ID, host -> host.replaceVoter(GROUP_ID, 4, 3));
    Replica leader = cluster.getNode(1).machines.get(GROUP_ID).replica;

    cluster.getNode(4).kill();
    cluster.getNode(3).host.setDiskNearlyFull(true);
    cluster.runFor(5_000);
    assertThat(leader.hasDiskSpace()).isTrue();

    cluster.getNode(2).host.setDiskNearlyFull(true);
    cluster.waitUntil(() -> !leader.hasDiskSpace());
  }

  /** A partition pins the runs of an announced entry. */
  @Test
  void entryThatANewLeaderOverwritesWithoutACommandIsNoLongerAnnounced() {
    cluster.write(1);
    cluster.isolate(leader.id);
    cluster.propose();
    cluster.runFor(5_000);
    assertThat(leader.machines.get(GROUP_ID).announced).hasSize(1);

    cluster.heal();
    cluster.waitForConvergence();

    assertThat(leader.machines.get(GROUP_ID).announced).isEmpty();
  }

  @Test
  void firstVoterLeadsANewGroup() {
    assertThat(follower.host.getStatus(GROUP_ID).leaderNodeId()).isEqualTo(1);
    assertThat(leader.host.getStatus(GROUP_ID).followers())
        .hasSize(2)
        .allMatch(ReplicaStatus.Follower::caughtUp);
  }

  @Test
  void preparedFollowerExecutesEntriesWithoutWaitingForACheckpoint() {
    cluster.waitForConvergence();
    cluster.getNode(2).host.executeLog(GROUP_ID, Duration.ofSeconds(3));
    long maxPreparedLag = 0;
    long maxOtherLag = 0;

    for (int round = 0; round < 40; round++) {
      assertThat(cluster.propose(0)).isTrue();
      cluster.runFor(20);
      maxPreparedLag = Math.max(maxPreparedLag, getApplyLag(2));
      maxOtherLag = Math.max(maxOtherLag, getApplyLag(3));
    }

    assertThat(maxPreparedLag).isZero();
    assertThat(maxOtherLag).isGreaterThan(5);
    cluster.waitForConvergence();
  }

  private long getApplyLag(int nodeId) {
    ReplicaStatus status = cluster.getNode(nodeId).host.getStatus(GROUP_ID);
    return status.commitIndex() - status.appliedIndex();
  }

  @Test
  void bootstrapDoesNotResetAnExistingGroup() {
    cluster.write(20);
    cluster.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1, 2, 3));
    cluster.write(20);
    cluster.waitForConvergence();
  }

  @Test
  void singleVoterCommitsAndConfirmsReadsWithoutWaitingForATick() {
    TestCluster single = new TestCluster(1, 1);
    single.bootstrap(GROUP_ID, SlotRange.ALL, List.of(1));
    single.write(10);
    single.waitForConvergence();

    single.findLeaders(0).getFirst().verifyRead(single.acknowledged.getLast());
    single.runFor(5);

    assertThat(single.confirmedReadCount).isEqualTo(1);
  }

  @Test
  void groupsShareOneSyncAndOneMessagePerPeer() {
    TestCluster shared = new TestCluster(1, 3);
    int groupCount = 16;
    int width = Slots.COUNT / groupCount;
    for (int i = 0; i < groupCount; i++) {
      shared.bootstrap(i + 1, new SlotRange(i * width, (i + 1) * width), List.of(1, 2, 3));
    }
    shared.waitForConvergence();
    shared.runFor(1_050);
    long syncCount = shared.getNode(1).host.getStatistics().walSyncCount();
    shared.messageCount = 0;

    for (int i = 0; i < groupCount; i++) {
      assertThat(shared.propose(i * width)).isTrue();
    }
    shared.waitUntil(() -> shared.acknowledged.size() == groupCount);
    // The slower follower answers after the commit.
    shared.waitUntil(
        () ->
            shared.listLeaders().stream()
                .allMatch(
                    leader ->
                        leader.followers().stream()
                            .allMatch(f -> f.matchIndex() == leader.lastIndex())));

    assertThat(shared.getNode(1).host.getStatistics().walSyncCount()).isEqualTo(syncCount + 1);
    assertThat(shared.messageCount).isEqualTo(4);
  }

  @Test
  void idleClusterDoesNotWriteItsLog() {
    cluster.runFor(3_000);
    long syncCount = follower.host.getStatistics().walSyncCount();
    cluster.runFor(10_000);
    assertThat(follower.host.getStatistics().walSyncCount()).isEqualTo(syncCount);
  }

  @Test
  void acknowledgedCommandsSurvivePowerLossOfAllNodes() {
    cluster.write(500);
    cluster.nodes.forEach(TestNode::losePower);
    cluster.nodes.forEach(TestNode::start);

    assertThat(cluster.nodes).noneMatch(TestNode::hasSuspectReplica);
    cluster.waitForConvergence();
  }

  @Test
  void closedConnectionStartsAnElectionBeforeTheTimeout() {
    leader.kill();
    assertThat(cluster.tryWrite(400)).isTrue();
  }

  @Test
  void isolatedLeaderConfirmsNoRead() {
    cluster.isolate(leader.id);
    KeySetMachine deposed = leader.machines.get(GROUP_ID);
    List<Boolean> results = new ArrayList<>();
    deposed.replica.confirmRead(results::add);

    cluster.waitUntil(() -> !results.isEmpty());

    assertThat(results).containsExactly(false);
    assertThat(deposed.leadingTerm).isZero();
  }

  @Test
  void leaderWithoutAQuorumBoundsItsUncommittedBytes() {
    cluster.isolate(leader.id);
    long acceptedCount = IntStream.range(0, 10_000).filter(_ -> cluster.propose()).count();
    assertThat(acceptedCount * 200).isBetween(1L, cluster.settings.apply().maxBacklogBytes());
  }

  @Test
  void leaderWithAStalledLogHandsOver() {
    leader.walDelayMicros = 60_000_000;
    assertThat(cluster.tryWrite(2_000)).isTrue();
    assertThat(follower.host.getStatus(GROUP_ID).leaderNodeId()).isNotEqualTo(leader.id);
  }

  @Test
  void groupElectsALeaderWhenEverySyncOutlastsTheElectionTimeout() {
    cluster.nodes.forEach(node -> node.walDelayMicros = 3_000_000);
    leader.kill();
    assertThat(cluster.tryWrite(40_000)).isTrue();
  }

  @Test
  void followerCatchesUpFromTheLogBeyondTheCache() {
    cluster.isolate(follower.id);
    cluster.write(60);
    cluster.heal();
    cluster.waitForConvergence();
    assertThat(follower.host.getStatistics().installedSnapshotCount()).isZero();
  }

  @Test
  void shutdownHandsOverAndLeavesNothingToApply() {
    cluster.write(30);
    boolean[] stopped = {false};
    leader.host.shutDown(() -> stopped[0] = true);
    cluster.waitUntil(() -> stopped[0]);
    long appliedIndex = leader.host.getStatus(GROUP_ID).appliedIndex();

    assertThat(follower.host.getStatus(GROUP_ID).leaderNodeId()).isIn(2, 3);
    assertThat(leader.machines).isEmpty();
    leader.losePower();
    leader.start();
    assertThat(leader.host.getStatus(GROUP_ID).appliedIndex()).isEqualTo(appliedIndex);
    cluster.waitForConvergence();
  }

  @Test
  void emptyAndOversizedCommandsAreRejected() {
    Replica replica = leader.machines.get(GROUP_ID).replica;
    assertThatThrownBy(() -> replica.propose(ByteString.EMPTY)).hasMessageContaining("0 bytes");
    assertThatThrownBy(() -> replica.propose(ByteString.copyFrom(new byte[16 << 20])))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
