package dev.mailrun.raft;

import java.util.List;

/**
 * A message between two replicas of one group. Messages may be lost, repeated and reordered.
 *
 * <p>A {@code recoveryId} is 0 for a trusted sender, negative for an unverified one and positive
 * for one that has lost data. It is random, and new after each restart and each change of {@link
 * Trust}, so that a leader can distinguish a second loss of data from the first.
 */
public sealed interface Message {
  /** Returns the sender's term, or the proposed term in a pre-vote request and its grant. */
  long term();

  /** Replicates entries. Without entries, it probes for the last matching index. */
  record Append(
      long term, long previousIndex, long previousTerm, List<Entry> entries, long commitIndex)
      implements Message {}

  /** The follower's log durably matches the leader's up to {@code matchIndex}. */
  record AppendAccepted(long term, long matchIndex, long recoveryId) implements Message {}

  /**
   * Precedes an {@link AppendAccepted} whose entries are {@linkplain RaftNode#onLogged logged} but
   * not yet synced. Only a trusted follower sends it.
   */
  record AppendLogged(long term, long matchIndex) implements Message {}

  /**
   * The follower lacks the entry at {@code previousIndex}. No index above {@code hintIndex}, whose
   * term is {@code hintTerm}, can match.
   */
  record AppendRejected(
      long term, long previousIndex, long hintIndex, long hintTerm, long recoveryId)
      implements Message {}

  /**
   * Asserts leadership and confirms reads.
   *
   * @param matchIndex what the follower has acknowledged, so that it can detect a rollback
   */
  record Heartbeat(long term, long commitIndex, long matchIndex, long readId) implements Message {}

  /** Echoes the {@code readId} of a heartbeat. */
  record HeartbeatReply(long term, long readId, long recoveryId) implements Message {}

  /** Requests a vote, or with {@code preVote} asks whether one would be granted. */
  record VoteRequest(long term, boolean preVote, long lastIndex, long lastTerm)
      implements Message {}

  /** A grant from a suspect replica counts only in a unanimous election. */
  record VoteReply(long term, boolean preVote, boolean granted, Trust trust) implements Message {}

  /** Transfers leadership: the receiver starts an election without a pre-vote. */
  record TimeoutNow(long term) implements Message {}

  /** Ends the suspect mode that {@code recoveryId} identifies. */
  record Recovered(long term, long recoveryId) implements Message {}
}
