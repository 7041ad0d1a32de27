package dev.mailrun.replication.group;

import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.Replica;
import java.util.ArrayDeque;

/** The linearizable reads of one leadership that wait for confirmation and then for application. */
final class ReadQueue {
  /** A read that completes when a counter, the read ID or the applied index, reaches a value. */
  private record Read(long threshold, Replica.ReadCallback callback) {}

  private final ArrayDeque<Read> unconfirmed = new ArrayDeque<>();
  private final ArrayDeque<Read> unapplied = new ArrayDeque<>();

  void add(long readId, Replica.ReadCallback callback) {
    unconfirmed.add(new Read(readId, callback));
  }

  void advance(RaftNode leader, long appliedIndex) {
    while (!unconfirmed.isEmpty()
        && unconfirmed.getFirst().threshold() <= leader.getConfirmedReadId()) {
      unapplied.add(new Read(leader.getCommitIndex(), unconfirmed.removeFirst().callback()));
    }
    while (!unapplied.isEmpty() && unapplied.getFirst().threshold() <= appliedIndex) {
      unapplied.removeFirst().callback().onRead(true);
    }
  }

  /** Returns whether {@link #advance} would make progress without another entry being applied. */
  boolean hasConfirmedRead(RaftNode leader) {
    return !unconfirmed.isEmpty()
        && unconfirmed.getFirst().threshold() <= leader.getConfirmedReadId();
  }

  void failAll() {
    unapplied.addAll(unconfirmed);
    unconfirmed.clear();
    while (!unapplied.isEmpty()) {
      unapplied.removeFirst().callback().onRead(false);
    }
  }
}
