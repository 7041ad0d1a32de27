package dev.mailrun.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.raft.Message.VoteReply;
import dev.mailrun.raft.Message.VoteRequest;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private final TestGroup group = TestGroup.createWithLeader(3, 0);

  @Test
  void isolatedLeaderStepsDownAndIsReplaced() {
    group.isolate(1);
    group.runTicks(TestGroup.SETTINGS.maxElectionTicks());

    assertThat(group.getLeaderIds()).hasSize(1).doesNotContain(1);
  }

  @Test
  void leaderThatCannotReceiveIsReplaced() {
    group.dropFilter = envelope -> envelope.receiverId() == 1;
    group.runTicks(2 * TestGroup.SETTINGS.maxElectionTicks());

    assertThat(group.getLeaderIds()).hasSize(1).doesNotContain(1);
  }

  @Test
  void followerCutOffFromLeaderDoesNotDisruptIt() {
    long term = group.getNode(1).getTerm();
    group.dropFilter = envelope -> envelope.involves(1) && envelope.involves(3);
    group.runTicks(100);
    group.heal();
    group.runTicks(2);

    assertThat(group.getNode(3).getLeaderId()).isEqualTo(1);
    assertThat(group.getNode(3).getTerm()).isEqualTo(term);
  }

  @Test
  void closedConnectionElectsLongestLogWithoutTimeout() {
    group.isolate(2);
    group.get(1).propose("only on 1 and 3");
    group.runUntilIdle();
    group.isolate(1);
    group.getNode(2).onPeerDisconnected(1, 0);
    group.getNode(3).onPeerDisconnected(1, 0);
    group.runUntilIdle();

    assertThat(group.getNode(3).isLeader()).isTrue();
    assertThat(group.get(3).getCommittedCommands()).containsExactly("only on 1 and 3");
  }

  @Test
  void splitVoteIsResolvedBeforeTheElectionTimeout() {
    group.isolate(1);
    group.getNode(2).campaign();
    group.getNode(3).campaign();
    group.runUntilIdle();
    assertThat(group.getNode(3).getRole()).isEqualTo(Role.CANDIDATE);

    group.runTicks(2);

    assertThat(group.getNode(2).isLeader()).isTrue();
  }

  @Test
  void electionFinishesWhenSyncsTakeLongerThanTheTimeout() {
    group.isolate(1);
    group.replicas.forEach(replica -> replica.diskStalled = true);
    for (int syncCount = 0; syncCount < 2; syncCount++) {
      group.runTicks(40);
      group.replicas.forEach(TestReplica::sync);
    }
    group.runTicks(1);

    assertThat(group.getLeaderIds()).hasSize(1).doesNotContain(1);
  }

  @Test
  void voteIsSentAfterSyncAndSurvivesRestart() {
    group.getNode(3).receive(1, new VoteRequest(9, false, 100, 8));
    assertThat(group.inFlight).isEmpty();
    group.get(3).sync();
    group.get(3).restart();
    group.getNode(3).receive(2, new VoteRequest(9, false, 100, 8));
    group.get(3).sync();

    assertThat(group.inFlight)
        .containsExactly(
            new TestGroup.Envelope(3, 1, new VoteReply(9, false, true, Trust.TRUSTED)));
  }

  @Test
  void replicaThatIsNotElectableVotesButDoesNotLead() {
    group.getNode(2).setElectable(false);
    group.isolate(1);
    group.getNode(2).campaign();
    group.runTicks(40);

    assertThat(group.getLeaderIds()).containsExactly(3);
  }

  @Test
  void transferWaitsForTargetToCatchUp() {
    group.get(1).propose("before transfer");
    assertThat(group.getNode(1).transferLeadership(3)).isTrue();
    assertThat(group.get(1).propose("during transfer")).isZero();
    group.runUntilIdle();

    assertThat(group.getLeaderIds()).containsExactly(3);
    assertThat(group.get(3).getCommittedCommands()).containsExactly("before transfer");
  }

  @Test
  void transferToUnreachableTargetTimesOut() {
    group.isolate(3);
    assertThat(group.getNode(1).transferLeadership(3)).isTrue();
    group.runTicks(TestGroup.SETTINGS.minElectionTicks());

    assertThat(group.getNode(1).canPropose()).isTrue();
    assertThat(group.getNode(1).transferLeadership(3)).isFalse();
  }

  @Test
  void singleVoterCommitsAndReadsAlone() {
    TestGroup single = TestGroup.createWithLeader(1, 0);
    single.get(1).propose("a");
    long readId = single.getNode(1).requestRead();
    single.runUntilIdle();

    assertThat(single.get(1).getCommittedCommands()).containsExactly("a");
    assertThat(single.getNode(1).getConfirmedReadId()).isEqualTo(readId);
  }
}
