package dev.mailrun.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.raft.Message.VoteReply;
import dev.mailrun.raft.Message.VoteRequest;
import dev.mailrun.raft.TestReplica.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final TestGroup group = TestGroup.createWithLeader(3, 0);

  @Test
  void emptiedReplicaRecoversAndRecordsVoteForLeader() {
    commitWithout(3, "a");
    group.heal();
    group.get(2).restart(DiskImage.createEmpty());
    group.runUntil(() -> !group.getNode(2).isSuspect());

    assertThat(group.get(2).log.getLastIndex()).isEqualTo(group.get(1).log.getLastIndex());
    assertThat(group.get(2).disk.hardState())
        .isEqualTo(new HardState(group.getNode(1).getTerm(), 1, Trust.TRUSTED));
  }

  @Test
  void emptiedReplicaDoesNotElectLaggingReplica() {
    commitWithout(3, "a");
    group.get(2).restart(DiskImage.createEmpty());
    group.isolate(1);
    group.runTicks(100);
    assertThat(group.getLeaderIds()).isEmpty();

    group.heal();
    group.runUntil(() -> !group.getNode(2).isSuspect());
    group.runTicks(1);

    assertThat(group.get(3).getCommittedCommands()).containsExactly("a");
  }

  @Test
  void suspectReplicaCountsTowardNoQuorum() {
    group.isolate(3);
    group.get(2).restart(group.get(2).disk.withTrust(Trust.LOST));
    long index = group.get(1).propose("a");
    long readId = group.getNode(1).requestRead();
    group.runTicks(3);

    assertThat(group.getNode(1).getMatchIndex(2)).isGreaterThanOrEqualTo(index);
    assertThat(group.getNode(1).getCommitIndex()).isLessThan(index);
    assertThat(group.getNode(1).getConfirmedReadId()).isLessThan(readId);
    group.runTicks(TestGroup.SETTINGS.maxElectionTicks());
    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getNode(2).isSuspect()).isTrue();
  }

  @Test
  void recoveryDoesNotFailATransfer() {
    group.get(3).restart(DiskImage.createEmpty());
    group.getNode(1).tick();
    group.getNode(1).flush();
    List<TestGroup.Envelope> heartbeats = List.copyOf(group.inFlight);
    group.inFlight.clear();
    heartbeats.forEach(heartbeat -> group.transmit(heartbeat, heartbeat.receiverId() == 3));
    group.get(3).sync();

    assertThat(group.getNode(1).transferLeadership(2)).isTrue();
    group.runUntilIdle();

    assertThat(group.getLeaderIds()).containsExactly(2);
    group.runUntil(() -> !group.getNode(3).isSuspect());
  }

  @Test
  void recoveryStartsAfterATransferTimesOut() {
    group.getNode(2).setElectable(false);
    assertThat(group.getNode(1).transferLeadership(2)).isTrue();
    group.get(3).restart(DiskImage.createEmpty());
    group.runUntil(() -> !group.getNode(3).isSuspect());

    assertThat(group.getLeaderIds()).containsExactly(1);
  }

  @Test
  void intactReplicaCountsAtOnceAfterRestart() {
    group.isolate(1);
    group.get(2).restart();
    group.runTicks(TestGroup.SETTINGS.maxElectionTicks());

    assertThat(group.getLeaderIds()).hasSize(1).doesNotContain(1);
  }

  @Test
  void heartbeatRevealsRollbackThatHostMissed() {
    DiskImage backup = group.get(2).disk;
    commitWithout(3, "a");
    group.get(2).restart(backup);
    group.runTicks(1);
    assertThat(group.getNode(2).isSuspect()).isTrue();

    group.heal();
    group.runUntil(() -> !group.getNode(2).isSuspect());
    assertThat(group.get(2).getCommittedCommands()).containsExactly("a");
  }

  @Test
  void suspectMajorityRecoversFromLastCopyOnceEveryReplicaAnswers() {
    commitWithout(3, "a");
    group.get(1).restart(DiskImage.createEmpty());
    group.get(3).restart(group.get(3).disk.withTrust(Trust.UNVERIFIED));
    group.runTicks(50);
    assertThat(group.getLeaderIds()).isEmpty();

    group.heal();
    group.runUntil(() -> group.replicas.stream().noneMatch(replica -> replica.node.isSuspect()));

    assertThat(group.getLeaderIds()).containsExactly(2);
    assertThat(group.get(2).getCommittedCommands()).containsExactly("a");
  }

  @Test
  void unverifiedGroupElectsLongestLog() {
    commitWithout(3, "a");
    group.heal();
    group.replicas.forEach(replica -> replica.restart(replica.disk.withTrust(Trust.UNVERIFIED)));
    group.runUntil(() -> group.replicas.stream().noneMatch(replica -> replica.node.isSuspect()));
    group.runTicks(1);

    assertThat(group.get(3).getCommittedCommands()).containsExactly("a");
  }

  @Test
  void lostQuorumElectsNobody() {
    commitWithout(3, "a");
    group.get(1).restart(DiskImage.createEmpty());
    group.get(2).restart(DiskImage.createEmpty());
    group.heal();
    group.runTicks(100);

    assertThat(group.getLeaderIds()).isEmpty();
  }

  /** The followers may have elected another leader, and committed entries, while it was paused. */
  @Test
  void leaderDoesNotRefillALostQuorum() {
    group.get(2).restart(DiskImage.createEmpty());
    group.get(3).restart(DiskImage.createEmpty());
    group.runTicks(100);

    assertThat(group.getLeaderIds()).isEmpty();
    assertThat(group.getNode(2).isSuspect()).isTrue();
  }

  /** Two of four voters are no quorum, but they were one before the uncommitted promotion. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncommittedPromotionDoesNotHideALostQuorum(boolean restartsLeader) {
    TestGroup four = TestGroup.createWithLeader(3, 1);
    RaftNode leader = four.getNode(1);
    leader.proposeMembership(leader.getMembership().withLearner(4));
    four.runUntil(() -> leader.isFollowerResponsive(4) && leader.isMembershipCommitted());
    four.isolate(2, 3);
    leader.proposeMembership(leader.getMembership().withVoter(4));
    four.runUntilIdle();
    if (restartsLeader) {
      four.get(1).restart(four.get(1).disk);
    }
    four.get(2).restart(DiskImage.createEmpty());
    four.get(3).restart(DiskImage.createEmpty());
    four.heal();
    four.runTicks(100);

    assertThat(four.getLeaderIds()).isEmpty();
    assertThat(four.getNode(2).isSuspect()).isTrue();
  }

  @Test
  void forgottenVoteCannotCompleteAnElection() {
    TestGroup five = TestGroup.createWithLeader(5, 0);
    long term = five.getNode(2).getTerm() + 1;
    long lastIndex = five.get(2).log.getLastIndex();
    VoteRequest request = new VoteRequest(term, false, lastIndex, term - 1);
    five.isolate(2);
    five.getNode(3).receive(2, request);
    five.get(3).sync();
    five.get(3).restart(DiskImage.createEmpty());
    five.runUntil(() -> !five.getNode(3).isSuspect());

    five.getNode(4).receive(2, request);
    five.get(4).sync();

    assertThat(five.getNode(4).getTerm()).isEqualTo(term);
    assertThat(five.inFlight).noneMatch(e -> e.payload() instanceof VoteReply r && r.granted());
  }

  /** Without evidence, a resumed memory image equals a paused replica, which must count. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolledBackReplicaElectsALaggingOneOnlyWithoutEvidence(boolean hasEvidence) {
    DiskImage earlierDisk = TestGroup.createWithLeader(3, 0).get(2).disk;
    commitWithout(3, "a");
    group.get(2).restart(earlierDisk);
    if (hasEvidence) {
      group.getNode(2).markLost();
    }
    group.isolate(1);
    group.forgetCommittedEntries();
    group.runTicks(100);

    assertThat(group.getLeaderIds()).hasSize(hasEvidence ? 0 : 1);
  }

  private void commitWithout(int nodeId, String command) {
    group.isolate(nodeId);
    group.get(1).propose(command);
    group.runUntilIdle();
    assertThat(group.get(1).getCommittedCommands()).contains(command);
  }
}
