package dev.mailrun.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mailrun.raft.Message.Append;
import dev.mailrun.raft.Message.AppendRejected;
import dev.mailrun.raft.Message.Heartbeat;
import dev.mailrun.raft.Message.HeartbeatReply;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private final TestGroup group = TestGroup.createWithLeader(3, 0);
  private final TestReplica leader = group.get(1);

  @Test
  void entryCommitsOnlyWhenDurableOnMajority() {
    leader.diskStalled = true;
    group.get(2).diskStalled = true;
    leader.propose("a");
    group.runTicks(30);
    assertThat(leader.getCommittedCommands()).isEmpty();

    group.get(2).diskStalled = false;
    group.runUntilIdle();

    assertThat(leader.getCommittedCommands()).containsExactly("a");
    assertThat(leader.node.getLoggedIndex()).isLessThan(leader.node.getCommitIndex());
  }

  @Test
  void idleGroupExchangesOnlyHeartbeats() {
    leader.propose("a");
    group.runUntilIdle();
    group.sent.clear();
    group.runTicks(10);

    assertThat(group.sent)
        .hasSize(40)
        .allMatch(e -> e.payload() instanceof Heartbeat || e.payload() instanceof HeartbeatReply);
    assertThat(group.get(3).getCommittedCommands()).containsExactly("a");
  }

  @Test
  void inflightBytesAreBoundedAndLostAppendsAreRetransmitted() {
    group.isolate(3);
    group.sent.clear();
    proposeMany(leader, 500);
    group.runTicks(3);
    int sentBytes =
        group.sent.stream()
            .filter(envelope -> envelope.receiverId() == 3 && envelope.payload() instanceof Append)
            .flatMap(envelope -> ((Append) envelope.payload()).entries().stream())
            .mapToInt(Entry::getSizeBytes)
            .sum();
    assertThat(sentBytes).isBetween(1000, 1200);

    group.heal();
    group.runTicks(2);

    assertThat(group.get(3).getCommittedCommands()).hasSize(500);
  }

  @Test
  void conflictingSuffixIsReplacedAfterOneRejection() {
    group.isolate(1);
    proposeMany(leader, 300);
    group.runUntil(() -> !leader.node.isLeader() && !group.getLeaderIds().isEmpty());
    proposeMany(group.get(group.getLeaderIds().getFirst()), 200);
    group.runUntilIdle();
    group.heal();
    group.sent.clear();
    group.runTicks(4);

    assertThat(leader.getCommittedCommands()).hasSize(200);
    assertThat(group.sent).filteredOn(e -> e.payload() instanceof AppendRejected).hasSize(1);
  }

  /** Figure 8 of the Raft paper. */
  @Test
  void entryOfEarlierTermIsNotCommittedByCountingReplicas() {
    group.isolate(1);
    long index = leader.propose("x".repeat(300));
    group.runUntilIdle();
    leader.restart();
    group.dropFilter =
        envelope ->
            envelope.payload() instanceof Append append
                && append.previousIndex() == index
                && group.get(envelope.receiverId()).log.getLastIndex() >= index;
    group.get(2).restart();
    leader.node.campaign();
    group.runUntilIdle();

    assertThat(leader.node.getMatchIndex(2)).isEqualTo(index);
    assertThat(leader.node.getCommitIndex()).isLessThan(index);
  }

  @Test
  void followerBehindCompactedLogReceivesSnapshot() {
    group.isolate(3);
    proposeMany(leader, 100);
    group.runUntilIdle();
    leader.compact();
    group.heal();
    group.runTicks(4);
    leader.propose("after snapshot");
    group.runTicks(2);

    assertThat(group.get(3).log.getBaseIndex()).isEqualTo(leader.log.getBaseIndex());
    assertThat(group.get(3).getCommittedCommands()).containsExactly("after snapshot");
  }

  @Test
  void readsShareOneHeartbeatRound() {
    group.sent.clear();
    long firstId = leader.node.requestRead();
    long secondId = leader.node.requestRead();
    assertThat(leader.node.getConfirmedReadId()).isLessThan(firstId);
    group.runUntilIdle();

    assertThat(leader.node.getConfirmedReadId()).isEqualTo(secondId);
    assertThat(group.sent).hasSize(4);
  }

  @Test
  void deposedLeaderConfirmsNoRead() {
    group.isolate(1);
    group.getNode(2).onPeerDisconnected(1, 0);
    group.getNode(3).onPeerDisconnected(1, 0);
    group.runUntilIdle();
    assertThat(group.getLeaderIds()).containsExactly(1, 2);
    long readId = leader.node.requestRead();
    group.runUntilIdle();

    assertThat(leader.node.getConfirmedReadId()).isLessThan(readId);
  }

  @Test
  void overwritingCommittedEntryThrows() {
    Entry conflicting = new Entry(2, 7, Entry.Type.COMMAND, ByteString.EMPTY);

    assertThatThrownBy(
            () -> group.getNode(2).receive(3, new Append(7, 1, 1, List.of(conflicting), 0)))
        .isInstanceOf(DivergenceException.class)
        .hasMessageContaining("index 2");
  }

  private static void proposeMany(TestReplica replica, int count) {
    for (int i = 0; i < count; i++) {
      replica.propose("command " + i);
    }
  }
}
