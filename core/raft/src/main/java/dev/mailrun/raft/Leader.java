package dev.mailrun.raft;

import com.google.protobuf.ByteString;
import dev.mailrun.raft.Message.AppendAccepted;
import dev.mailrun.raft.Message.AppendLogged;
import dev.mailrun.raft.Message.AppendRejected;
import dev.mailrun.raft.Message.Heartbeat;
import dev.mailrun.raft.Message.HeartbeatReply;
import dev.mailrun.raft.Message.Recovered;
import dev.mailrun.raft.Message.TimeoutNow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership: commitment, reads, membership changes, transfer and recovery.
 *
 * <p>When a follower reports that it is suspect, the leader appends a new entry. The follower has
 * recovered once it holds that entry, and the entry is committed without it or is on every voter.
 * The latter needs fewer than a quorum that have lost data, who could have had a later leader. A
 * round of heartbeats would not be enough: the entry also makes the other voters refuse any
 * candidate that still holds a vote which the follower has forgotten.
 */
final class Leader {
  /** A transfer waits this long for the results of the last proposals, which it leaves in doubt. */
  private static final int ANSWER_TIMEOUT_TICKS = 2;

  private final ReplicaState state;
  private final long firstIndex;
  private final List<FollowerProgress> followers = new ArrayList<>();
  private FollowerProgress[] votingFollowers = {};
  private long[] quorumValues = {};
  private int[][] voterSets = {};
  private long sentReadId;
  private long confirmedReadId;
  private boolean readRequested;
  private boolean heartbeatDue = true;
  private int transferTargetId;
  private int transferTicks;
  private boolean awaitingAnswers;

  /**
   * No entries are sent until this index is durable. The voters that an only voter adds can be a
   * quorum without it, so no crash may return it to its former membership once they have the entry.
   */
  private long minDurableIndex;

  Leader(ReplicaState state) {
    this.state = state;
    firstIndex = state.log.getLastIndex() + 1;
    updateFollowers();
    append(Entry.Type.NO_OP, ByteString.EMPTY);
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getConfirmedReadId() {
    return confirmedReadId;
  }

  boolean isTransferring() {
    return transferTargetId != 0;
  }

  @Nullable FollowerProgress findFollower(int nodeId) {
    for (FollowerProgress follower : followers) {
      if (follower.nodeId == nodeId) {
        return follower;
      }
    }
    return null;
  }

  long append(Entry.Type type, ByteString data) {
    long index = state.log.getLastIndex() + 1;
    state.append(new Entry(index, state.getTerm(), type, data));
    return index;
  }

  long changeMembership(Membership membership) {
    if (state.getCommitIndex() < firstIndex || !state.isMembershipCommitted() || isTransferring()) {
      return 0;
    }
    boolean quorumsIntersect = state.getMembership().canChangeTo(membership);
    boolean addsToOnlyVoter =
        state.getMembership().voters().equals(List.of(state.nodeId))
            && membership.isVoter(state.nodeId);
    if (membership.voters().isEmpty() || !(quorumsIntersect || addsToOnlyVoter)) {
      throw new IllegalArgumentException(
          "membership %s must have a voter and differ from %s by at most one voter"
              .formatted(membership, state.getMembership()));
    }
    long index = append(Entry.Type.MEMBERSHIP, membership.encode());
    if (!quorumsIntersect) {
      minDurableIndex = index;
    }
    updateFollowers();
    return index;
  }

  private void updateFollowers() {
    Membership membership = state.getMembership();
    followers.removeIf(follower -> !membership.contains(follower.nodeId));
    for (int nodeId : membership.getMembers()) {
      if (nodeId != state.nodeId && findFollower(nodeId) == null) {
        followers.add(
            new FollowerProgress(state, nodeId, Math.max(firstIndex, state.log.getLastIndex())));
      }
    }
    voterSets =
        membership.listVoterSets().stream()
            .map(voterIds -> voterIds.stream().mapToInt(Integer::intValue).toArray())
            .toArray(int[][]::new);
    votingFollowers =
        followers.stream()
            .filter(follower -> membership.isVoter(follower.nodeId))
            .toArray(FollowerProgress[]::new);
    quorumValues = new long[membership.voters().size()];
  }

  long requestRead() {
    readRequested = true;
    return sentReadId + 1;
  }

  void requestHeartbeat() {
    heartbeatDue = true;
  }

  boolean startTransfer(int nodeId) {
    FollowerProgress target = findFollower(nodeId);
    if (target == null || !state.getMembership().isVoter(nodeId) || !isResponsive(target)) {
      return false;
    }
    if (!isTransferring()) {
      transferTargetId = nodeId;
      transferTicks = 0;
      continueTransfer(target);
    }
    return transferTargetId == nodeId;
  }

  private void continueTransfer(FollowerProgress follower) {
    if (follower.nodeId == transferTargetId
        && follower.getMatchIndex() == state.log.getLastIndex()) {
      awaitingAnswers = transferTicks < ANSWER_TIMEOUT_TICKS && state.host.hasUnansweredProposals();
      if (!awaitingAnswers) {
        state.host.send(follower.nodeId, new TimeoutNow(state.getTerm()));
      }
    }
  }

  /** Tells the voter with the longest log to campaign, before this leader steps down. */
  void nominateSuccessor() {
    Arrays.stream(votingFollowers)
        .filter(this::isResponsive)
        .max((left, right) -> Long.compare(left.getMatchIndex(), right.getMatchIndex()))
        .ifPresent(successor -> state.host.send(successor.nodeId, new TimeoutNow(state.getTerm())));
  }

  boolean isResponsive(FollowerProgress follower) {
    return !follower.isSuspect()
        && !follower.reportsSuspect
        && follower.isReplicating()
        && follower.getMatchIndex() > 0
        && follower.silentTicks < state.settings.minElectionTicks() / 2;
  }

  void tick() {
    heartbeatDue = true;
    for (FollowerProgress follower : followers) {
      follower.tick();
    }
    if (isTransferring() && ++transferTicks >= state.settings.minElectionTicks()) {
      transferTargetId = 0;
    }
  }

  /** Returns whether a quorum, or else every voter including the suspect ones, replied lately. */
  boolean hasQuorumContact(int timeoutTicks) {
    return getQuorumValue(1, follower -> follower.silentTicks < timeoutTicks ? 1 : 0) == 1
        || isUnanimous(follower -> follower.silentTicks < timeoutTicks);
  }

  /** Returns whether all other voters pass {@code test}, and no quorum of them has lost data. */
  private boolean isUnanimous(Predicate<FollowerProgress> test) {
    return Arrays.stream(votingFollowers).allMatch(test) && !state.hasLostQuorum(this::hasLostData);
  }

  private boolean hasLostData(int nodeId) {
    FollowerProgress follower = findFollower(nodeId);
    return follower != null && follower.hasLostData();
  }

  void flush() {
    if (readRequested) {
      readRequested = false;
      heartbeatDue = true;
      sentReadId++;
      confirmReads();
    }
    for (FollowerProgress follower : followers) {
      if (state.getDurableIndex() >= minDurableIndex) {
        follower.flush();
      }
      if (awaitingAnswers) {
        continueTransfer(follower);
      }
      if (heartbeatDue) {
        state.host.send(
            follower.nodeId,
            new Heartbeat(
                state.getTerm(), state.getCommitIndex(), follower.getMatchIndex(), sentReadId));
      }
    }
    heartbeatDue = false;
  }

  void onAccepted(int senderId, AppendAccepted reply) {
    FollowerProgress follower = recordReply(senderId, reply.recoveryId());
    if (follower != null) {
      follower.onAccepted(reply.matchIndex());
      advanceCommitIndex();
      continueTransfer(follower);
    }
  }

  void onLogged(int senderId, AppendLogged reply) {
    FollowerProgress follower = findFollower(senderId);
    if (follower != null) {
      follower.onLogged(reply.matchIndex());
      advanceCommitIndex();
    }
  }

  void onRejected(int senderId, AppendRejected reply) {
    FollowerProgress follower = recordReply(senderId, reply.recoveryId());
    if (follower != null) {
      follower.onRejected(reply);
    }
  }

  void onHeartbeatReply(int senderId, HeartbeatReply reply) {
    FollowerProgress follower = recordReply(senderId, reply.recoveryId());
    if (follower == null) {
      return;
    }
    follower.onHeartbeatReply();
    if (reply.recoveryId() != 0 && !follower.isSuspect()) {
      sendRecovered(follower);
    }
    if (reply.readId() > follower.confirmedReadId) {
      follower.confirmedReadId = reply.readId();
      confirmReads();
    }
  }

  /** Returns null if the caller must drop the reply. */
  private @Nullable FollowerProgress recordReply(int senderId, long recoveryId) {
    FollowerProgress follower = findFollower(senderId);
    if (follower == null) {
      return null;
    }
    follower.reportsSuspect = recoveryId != 0;
    if (recoveryId != 0 && recoveryId != follower.recoveryId) {
      // With another entry, this leader would refuse its vote to the target of the transfer. The
      // follower repeats recoveryId in every reply, so its recovery starts after the transfer.
      if (isTransferring()) {
        return null;
      }
      follower.startRecovery(recoveryId, append(Entry.Type.NO_OP, ByteString.EMPTY));
    }
    follower.silentTicks = 0;
    return follower;
  }

  void advanceCommitIndex() {
    commitQuorumIndex();
    for (FollowerProgress follower : followers) {
      if (follower.isSuspect() && hasRecovered(follower)) {
        follower.recoveryIndex = 0;
        follower.confirmedReadId = 0;
        sendRecovered(follower);
        commitQuorumIndex();
      }
    }
  }

  private void commitQuorumIndex() {
    long index =
        Math.max(
            getQuorumValue(state.getDurableIndex(), FollowerProgress::getMatchIndex),
            getUnanimousIndex());
    if (index >= firstIndex && index > state.getCommitIndex()) {
      state.advanceCommitIndex(index);
      confirmReads();
    }
  }

  /**
   * Returns the last index that every voter has logged, provided that a quorum still has that entry
   * after the unnoticed rollback of any one of them. Otherwise it returns 0.
   */
  private long getUnanimousIndex() {
    for (int[] voterIds : voterSets) {
      if (2 * (voterIds.length - 1) <= voterIds.length) {
        return 0;
      }
    }
    long index = state.getLoggedIndex();
    for (FollowerProgress follower : votingFollowers) {
      index = Math.min(index, follower.isSuspect() ? 0 : follower.getLoggedIndex());
    }
    return index;
  }

  private boolean hasRecovered(FollowerProgress follower) {
    long index = follower.recoveryIndex;
    return follower.getMatchIndex() >= index
        && (state.getCommitIndex() >= index
            || (state.getDurableIndex() >= index
                && isUnanimous(voter -> voter.getMatchIndex() >= index)));
  }

  private void sendRecovered(FollowerProgress follower) {
    state.host.send(follower.nodeId, new Recovered(state.getTerm(), follower.recoveryId));
  }

  private void confirmReads() {
    if (confirmedReadId < sentReadId && state.getCommitIndex() >= firstIndex) {
      confirmedReadId =
          Math.max(
              confirmedReadId, getQuorumValue(sentReadId, follower -> follower.confirmedReadId));
    }
  }

  /** Returns the highest value that a quorum has reached. Suspects count as zero. */
  private long getQuorumValue(long ownValue, ToLongFunction<FollowerProgress> getValue) {
    long value = Long.MAX_VALUE;
    for (int[] voterIds : voterSets) {
      value = Math.min(value, getMajorityValue(voterIds, ownValue, getValue));
    }
    return value;
  }

  /** Returns the highest value that a majority of the sorted {@code voterIds} has. */
  private long getMajorityValue(
      int[] voterIds, long ownValue, ToLongFunction<FollowerProgress> getValue) {
    int count = 0;
    if (Arrays.binarySearch(voterIds, state.nodeId) >= 0) {
      quorumValues[count++] = ownValue;
    }
    for (FollowerProgress follower : votingFollowers) {
      if (Arrays.binarySearch(voterIds, follower.nodeId) >= 0) {
        quorumValues[count++] = follower.isSuspect() ? 0 : getValue.applyAsLong(follower);
      }
    }
    Arrays.sort(quorumValues, 0, count);
    return quorumValues[(count - 1) / 2];
  }
}
