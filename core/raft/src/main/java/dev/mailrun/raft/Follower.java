package dev.mailrun.raft;

import dev.mailrun.raft.Message.Append;
import dev.mailrun.raft.Message.AppendAccepted;
import dev.mailrun.raft.Message.AppendRejected;
import dev.mailrun.raft.Message.Heartbeat;
import dev.mailrun.raft.Message.HeartbeatReply;
import dev.mailrun.raft.Message.Recovered;

/** Handles the messages of the current term's leader. */
final class Follower {
  private final ReplicaState state;

  Follower(ReplicaState state) {
    this.state = state;
  }

  void onAppend(int leaderId, Append append) {
    RaftLog log = state.log;
    long previousIndex = append.previousIndex();
    if (previousIndex > log.getLastIndex()
        || (previousIndex >= log.getBaseIndex()
            && state.hasConflict(previousIndex, append.previousTerm()))) {
      reject(leaderId, append);
      return;
    }
    for (Entry entry : append.entries()) {
      if (entry.index() > log.getLastIndex()) {
        state.append(entry);
      } else if (entry.index() >= log.getBaseIndex()
          && state.hasConflict(entry.index(), entry.term())) {
        state.truncate(entry.index());
        state.append(entry);
      }
    }
    long matchIndex = Math.max(previousIndex + append.entries().size(), log.getBaseIndex());
    advanceCommitIndex(Math.min(append.commitIndex(), matchIndex));
    acknowledge(leaderId, matchIndex);
  }

  void acknowledge(int leaderId, long matchIndex) {
    state.sendAfterSync(
        leaderId, new AppendAccepted(state.getTerm(), matchIndex, state.getRecoveryId()));
  }

  private void reject(int leaderId, Append append) {
    long hintIndex =
        Math.max(
            state.findLastIndexWithTermAtMost(append.previousIndex(), append.previousTerm()),
            state.log.getBaseIndex());
    state.host.send(
        leaderId,
        new AppendRejected(
            state.getTerm(),
            append.previousIndex(),
            hintIndex,
            state.log.getTerm(hintIndex),
            state.getRecoveryId()));
  }

  void onHeartbeat(int leaderId, Heartbeat heartbeat) {
    long lastIndex = state.log.getLastIndex();
    if (heartbeat.matchIndex() > lastIndex) {
      state.markLost();
    }
    // A log that ends in the leader's term is a prefix of the leader's log.
    if (state.getLastTerm() == heartbeat.term()) {
      advanceCommitIndex(Math.min(heartbeat.commitIndex(), lastIndex));
    }
    state.host.send(
        leaderId, new HeartbeatReply(state.getTerm(), heartbeat.readId(), state.getRecoveryId()));
  }

  /** Records a vote for the leader, in place of any vote in this term that was forgotten. */
  void onRecovered(int leaderId, Recovered recovered) {
    if (state.isSuspect() && recovered.recoveryId() == state.getRecoveryId()) {
      state.saveHardState(new HardState(state.getTerm(), leaderId, Trust.TRUSTED));
    }
  }

  /**
   * Waits for the term to be durable. Otherwise a crash could return the replica to a term whose
   * leader legitimately overwrites an entry that the replica has applied.
   */
  private void advanceCommitIndex(long index) {
    if (state.isHardStateDurable()) {
      state.advanceCommitIndex(index);
    }
  }
}
