package dev.mailrun.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mailrun.raft.Message.Append;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipChangeTest {
  private final TestGroup group = TestGroup.createWithLeader(3, 2);
  private final RaftNode leader = group.getNode(1);

  @Test
  void learnerCatchesUpAndCountsOnlyAfterPromotion() {
    leader.proposeMembership(leader.getMembership().withLearner(4));
    group.runUntil(() -> leader.isFollowerResponsive(4));
    group.isolate(2, 3);
    group.get(1).propose("a");
    group.runUntilIdle();
    assertThat(group.get(1).getCommittedCommands()).isEmpty();

    group.isolate(3);
    leader.proposeMembership(leader.getMembership().withVoter(4));
    group.runTicks(4);

    assertThat(leader.isMembershipCommitted()).isTrue();
    assertThat(group.get(4).getCommittedCommands()).containsExactly("a");
  }

  /** As a voter it would raise the quorum while it is still unable to vote. */
  @Test
  void learnerIsNotResponsiveUntilItKnowsThatItRecovered() {
    group.dropFilter = envelope -> envelope.payload() instanceof Message.Recovered;
    leader.proposeMembership(leader.getMembership().withLearner(4));
    group.runTicks(10);
    assertThat(leader.getMatchIndex(4)).isEqualTo(leader.getCommitIndex());
    assertThat(leader.isFollowerResponsive(4)).isFalse();

    group.heal();
    group.runTicks(2);

    assertThat(leader.isFollowerResponsive(4)).isTrue();
  }

  @Test
  void onlyVoterSyncsBeforeItSendsTwoPromotions() {
    TestGroup growing = TestGroup.createWithLeader(1, 2);
    RaftNode onlyVoter = growing.getNode(1);
    onlyVoter.proposeMembership(onlyVoter.getMembership().withLearner(2).withLearner(3));
    growing.runUntil(() -> onlyVoter.isFollowerResponsive(2) && onlyVoter.isFollowerResponsive(3));
    growing.get(1).diskStalled = true;

    onlyVoter.proposeMembership(onlyVoter.getMembership().withVoter(2).withVoter(3));
    growing.runTicks(3);
    assertThat(growing.getNode(2).getMembership().voters()).containsExactly(1);

    growing.isolate(3);
    growing.get(1).diskStalled = false;
    growing.runUntil(onlyVoter::isMembershipCommitted);
    assertThat(growing.getNode(2).getMembership().voters()).containsExactly(1, 2, 3);
  }

  @Test
  void changeWaitsForPreviousChange() {
    assertThat(leader.proposeMembership(leader.getMembership().without(3))).isPositive();
    assertThat(leader.proposeMembership(leader.getMembership().without(2))).isZero();
  }

  @Test
  void changeWaitsForCommitInOwnTerm() {
    group.dropFilter = envelope -> envelope.payload() instanceof Append;
    leader.transferLeadership(2);
    group.runUntilIdle();

    assertThat(group.getLeaderIds()).containsExactly(2);
    assertThat(group.getNode(2).proposeMembership(leader.getMembership().without(3))).isZero();
  }

  @Test
  void changeOfTwoVotersIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> leader.proposeMembership(Membership.ofVoters(List.of(1, 2, 4))));
  }

  @ParameterizedTest
  @CsvSource({"3, 4, true", "1, 4, false", "1, 3, false", "1, 2, false"})
  void jointConfigurationNeedsAMajorityOfBothVoterSets(int firstId, int secondId, boolean elects) {
    leader.proposeMembership(leader.getMembership().withLearner(4));
    group.runUntil(() -> leader.isFollowerResponsive(4));
    leader.proposeMembership(leader.getMembership().withReplacement(4, 3));
    group.runTicks(4);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> leader.proposeMembership(Membership.ofVoters(List.of(3, 4, 5))));

    group.dropFilter = envelope -> envelope.involves(firstId) || envelope.involves(secondId);
    group.replicas.forEach(TestReplica::restart);
    group.runTicks(60);

    assertThat(group.getLeaderIds()).hasSize(elects ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"1, 4, true", "2, 5, true", "4, 5, true", "1, 2, false", "2, 3, false"})
  void resizeNeedsAMajorityOfBothVoterSets(int firstId, int secondId, boolean elects) {
    for (int nodeId : List.of(4, 5)) {
      leader.proposeMembership(leader.getMembership().withLearner(nodeId));
      group.runUntil(() -> leader.isFollowerResponsive(nodeId));
      group.runTicks(2);
    }
    Membership joint = leader.getMembership().withResize(List.of(4, 5));
    assertThat(leader.proposeMembership(joint)).isPositive();
    assertThat(Membership.decode(joint.encode())).isEqualTo(joint);
    group.runTicks(4);

    group.dropFilter = envelope -> envelope.involves(firstId) || envelope.involves(secondId);
    group.replicas.forEach(TestReplica::restart);
    group.runTicks(60);

    assertThat(group.getLeaderIds()).hasSize(elects ? 1 : 0);
  }

  @Test
  void resizeCommitsNothingWithoutAMajorityOfTheSmallerSet() {
    for (int nodeId : List.of(4, 5)) {
      leader.proposeMembership(leader.getMembership().withLearner(nodeId));
      group.runUntil(() -> leader.isFollowerResponsive(nodeId));
      group.runTicks(2);
    }
    group.dropFilter = envelope -> envelope.involves(2) || envelope.involves(3);

    long index = leader.proposeMembership(leader.getMembership().withResize(List.of(4, 5)));
    group.runTicks(2);

    assertThat(leader.getCommitIndex()).isLessThan(index);
  }

  @Test
  void removedLeaderHandsOverWithoutTimeout() {
    leader.proposeMembership(leader.getMembership().without(1));
    group.runUntilIdle();

    assertThat(group.getLeaderIds()).hasSize(1).doesNotContain(1);
  }

  @Test
  void truncatedChangeIsReverted() {
    Membership original = leader.getMembership();
    group.isolate(1);
    leader.proposeMembership(original.withLearner(4));
    group.runTicks(30);
    group.heal();
    group.runTicks(4);

    assertThat(leader.getMembership()).isEqualTo(original);
  }

  @Test
  void learnerWithLatestLogRestoresGroupAfterDiscardedPromotion() {
    discardPromotionLoggedByNode3();
    group.isolate(1);
    group.runUntil(() -> group.getNode(2).isLeader() || group.getNode(3).isLeader());
    group.get(group.getLeaderIds().getLast()).propose("b");
    group.runTicks(2);

    for (int nodeId = 2; nodeId <= 4; nodeId++) {
      assertThat(group.get(nodeId).getCommittedCommands()).containsExactly("a", "b");
      assertThat(group.getNode(nodeId).getMembership().learners()).containsExactly(4);
    }
  }

  @Test
  void learnerDoesNotCountItsOwnVote() {
    discardPromotionLoggedByNode3();
    long term = group.getNode(4).getTerm();
    group.isolate(1, 2);
    group.runTicks(50);

    assertThat(group.getNode(4).getRole()).isEqualTo(Role.PRE_CANDIDATE);
    assertThat(group.getNode(4).getTerm()).isEqualTo(term);
  }

  @Test
  void learnerDoesNotCampaignOnElectionTimeout() {
    leader.proposeMembership(leader.getMembership().withLearner(4));
    group.runUntil(() -> leader.isFollowerResponsive(4));
    group.isolate(4);
    group.runTicks(50);

    assertThat(group.getNode(4).getRole()).isEqualTo(Role.FOLLOWER);
  }

  /**
   * Node 2 lacks the committed command "a", only node 3 holds the promotion of learner 4, and only
   * nodes 1 and 4 hold an entry of the next term.
   */
  private void discardPromotionLoggedByNode3() {
    leader.proposeMembership(leader.getMembership().withLearner(4));
    group.runUntil(() -> leader.isFollowerResponsive(4));
    group.isolate(2);
    group.get(1).propose("a");
    group.runUntilIdle();

    group.isolate(2, 4);
    group.get(1).diskStalled = true;
    leader.proposeMembership(leader.getMembership().withVoter(4));
    group.runUntilIdle();
    group.get(1).restart();
    group.get(1).diskStalled = false;

    group.dropFilter =
        envelope ->
            envelope.involves(3) || (envelope.involves(2) && envelope.payload() instanceof Append);
    group.runUntil(() -> group.get(4).log.getLastIndex() == group.get(3).log.getLastIndex());
    assertThat(group.getNode(3).getMembership().isVoter(4)).isTrue();
    assertThat(group.getNode(4).getMembership().isVoter(4)).isFalse();
  }

  @Test
  void forcedMembershipRestoresGroupThatLostItsMajority() {
    group.get(1).propose("a");
    group.runUntilIdle();
    group.isolate(1, 2);
    group.runTicks(30);
    group.getNode(3).forceMembership(new Membership(List.of(3), List.of(4)));
    group.runUntilIdle();
    group.get(3).propose("b");
    group.runTicks(2);

    assertThat(group.getNode(3).isFollowerResponsive(4)).isTrue();
    assertThat(group.get(3).getCommittedCommands()).containsExactly("a", "b");
  }

  @Test
  void encodingRoundTrips() {
    Membership membership = new Membership(List.of(900, 3, 70_000), List.of(5));

    assertThat(Membership.decode(membership.encode())).isEqualTo(membership);
    Membership joint = membership.withReplacement(5, 3);
    assertThat(Membership.decode(joint.encode())).isEqualTo(joint);
  }
}
