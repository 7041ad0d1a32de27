package dev.mailrun.raft;

import com.google.protobuf.ByteString;
import dev.mailrun.raft.Message.Append;
import dev.mailrun.raft.Message.AppendAccepted;
import dev.mailrun.raft.Message.AppendLogged;
import dev.mailrun.raft.Message.AppendRejected;
import dev.mailrun.raft.Message.Heartbeat;
import dev.mailrun.raft.Message.HeartbeatReply;
import dev.mailrun.raft.Message.Recovered;
import dev.mailrun.raft.Message.TimeoutNow;
import dev.mailrun.raft.Message.VoteReply;
import dev.mailrun.raft.Message.VoteRequest;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one Raft group, as a state machine without I/O, threads or a clock.
 *
 * <p>The host supplies inputs ({@link #tick}, {@link #receive}, {@link #propose}, {@link
 * #onSynced}), calls {@link #flush} after a batch of them, and then polls the role, the commit
 * index and the confirmed reads. When it submits the replica's writes to disk it calls {@link
 * #beginSync}. The commit index may exceed {@link #getLoggedIndex}, since a leader replicates in
 * parallel with its own fsync.
 *
 * <p>A replica that may have lost acknowledged state starts as {@link HardState#suspect}. It counts
 * toward no majority until a leader has brought it up to date; see {@link Leader} and {@link
 * Ballot}. A replica without any state starts as {@link Trust#LOST}, with {@link Membership#EMPTY}
 * and a log that ends at index 0. A new group starts with a base index above 0, so that such a
 * replica receives the initial state and membership in a snapshot.
 */
public final class RaftNode {
  /** A forced membership raises the term by this power of 2, beyond that of any lost replica. */
  public static final int FORCED_TERM_BITS = 20;

  private final ReplicaState state;
  private final Elector elector;
  private final Follower follower;
  private @Nullable Leader leader;

  /** Starts as a follower. {@code random} must produce a new sequence after each restart. */
  public RaftNode(
      int nodeId,
      RaftSettings settings,
      RestoredState restored,
      RaftLog log,
      RaftHost host,
      RandomGenerator random) {
    state = new ReplicaState(nodeId, settings, restored, log, host, random);
    elector = new Elector(state);
    follower = new Follower(state);
  }

  public Role getRole() {
    return leader != null ? Role.LEADER : elector.getRole();
  }

  public boolean isLeader() {
    return leader != null;
  }

  public long getTerm() {
    return state.getTerm();
  }

  /** Returns the leader of the current term, or 0 if it is unknown. */
  public int getLeaderId() {
    return elector.getLeaderId();
  }

  /** Returns the leader, or during an election the candidate that this replica voted for, or 0. */
  public int getExpectedLeaderId() {
    return elector.getExpectedLeaderId();
  }

  public boolean isSuspect() {
    return state.isSuspect();
  }

  public long getCommitIndex() {
    return state.getCommitIndex();
  }

  /** Returns the last index that {@link #onLogged} or {@link #onSynced} has covered. */
  public long getLoggedIndex() {
    return state.getLoggedIndex();
  }

  /** Returns the latest membership in the log, which may be uncommitted. */
  public Membership getMembership() {
    return state.getMembership();
  }

  public boolean isMembershipCommitted() {
    return state.isMembershipCommitted();
  }

  /** Returns the index of the leader's first entry of its term, or 0 on other replicas. */
  public long getLeaderFirstIndex() {
    return leader == null ? 0 : leader.getFirstIndex();
  }

  /** Returns what a follower has acknowledged to this leader, or 0 if that is unknown. */
  public long getMatchIndex(int nodeId) {
    FollowerProgress progress = leader == null ? null : leader.findFollower(nodeId);
    return progress == null ? 0 : progress.getMatchIndex();
  }

  /** Returns whether this is a leader that no quorum has answered for half an election timeout. */
  public boolean isIsolated() {
    return leader != null && !leader.hasQuorumContact(state.settings.minElectionTicks() / 2);
  }

  /** Returns whether a follower of this leader replies, accepts entries and is not suspect. */
  public boolean isFollowerResponsive(int nodeId) {
    if (leader == null) {
      return false;
    }
    FollowerProgress progress = leader.findFollower(nodeId);
    return progress != null && leader.isResponsive(progress);
  }

  /** Advances time by one heartbeat interval. */
  public void tick() {
    if (leader == null) {
      elector.tick();
      return;
    }
    leader.tick();
    if (!leader.hasQuorumContact(state.settings.maxElectionTicks())) {
      becomeFollower(0);
    }
  }

  /** Sends the leader's pending appends and heartbeats. */
  public void flush() {
    if (leader != null) {
      leader.flush();
    }
  }

  /** Returns the value to pass to {@link #onSynced} when all writes so far are durable. */
  public long beginSync() {
    return state.beginSync();
  }

  /**
   * Optionally precedes {@link #onSynced}: the writes survive a power loss, but a rollback of the
   * disk could still lose them unnoticed. An entry is committed once a quorum has synced it, or
   * every voter has logged it.
   */
  public void onLogged(long sequence) {
    state.onLogged(sequence);
    onDiskProgress();
  }

  public void onSynced(long sequence) {
    state.onSynced(sequence);
    onDiskProgress();
  }

  private void onDiskProgress() {
    if (leader != null) {
      leader.advanceCommitIndex();
    }
    updateLeadership();
  }

  /** Returns whether {@link #propose} would append an entry. */
  public boolean canPropose() {
    return leader != null && !leader.isTransferring();
  }

  /** Appends a command or host entry. Returns its index, or 0 unless {@link #canPropose}. */
  public long propose(Entry.Type type, ByteString data) {
    if (type != Entry.Type.COMMAND && type != Entry.Type.HOST) {
      throw new IllegalArgumentException("type must be COMMAND or HOST, got " + type);
    }
    return leader != null && canPropose() ? leader.append(type, data) : 0;
  }

  /**
   * Appends a membership with a voter set that differs from a current one by at most one voter. An
   * only voter may add several. Returns its index, or 0 unless this is a leader that has committed
   * an entry of its term and the previous membership.
   */
  public long proposeMembership(Membership membership) {
    return leader == null ? 0 : leader.changeMembership(membership);
  }

  /**
   * Starts a linearizable read. All reads until the next {@link #flush} share one round of
   * heartbeats. Once {@link #getConfirmedReadId} reaches the result in the same term, the read may
   * be served at the commit index of that moment.
   *
   * @return a read ID, or 0 if this replica is not the leader
   */
  public long requestRead() {
    return leader == null ? 0 : leader.requestRead();
  }

  public long getConfirmedReadId() {
    return leader == null ? 0 : leader.getConfirmedReadId();
  }

  /** Makes the next {@link #flush} announce the commit index without waiting for a tick. */
  public void requestHeartbeat() {
    if (leader != null) {
      leader.requestHeartbeat();
    }
  }

  /**
   * Starts a transfer to a responsive voter, and refuses proposals until it ends or times out.
   *
   * @return whether a transfer to {@code nodeId} is in progress
   */
  public boolean transferLeadership(int nodeId) {
    return leader != null && leader.startTransfer(nodeId);
  }

  /** Lengthens the running election timeout by its minimum, unless a leader is known. */
  public void postponeCampaign() {
    if (getLeaderId() == 0) {
      elector.postponeCampaign(state.settings.minElectionTicks());
    }
  }

  /** Starts a pre-vote without waiting for the election timeout, for example in a new group. */
  public void campaign() {
    if (leader == null) {
      elector.startPreVote();
    }
  }

  /**
   * Lets a learner without a leader campaign. If it wins, it replicates its log and then nominates
   * a voter.
   */
  public void campaignAsLearner() {
    if (getLeaderId() == 0 && elector.getRole() == Role.FOLLOWER) {
      elector.campaignWithLongerLog();
    }
  }

  /**
   * Campaigns early if the connection to the leader closed. A healthy leader keeps its term. The
   * remaining voters campaign one tick apart, in the order of their IDs.
   *
   * @param rotation shifts that order, so that the groups of one leader get different successors
   */
  public void onPeerDisconnected(int nodeId, int rotation) {
    if (leader == null && nodeId == elector.getLeaderId()) {
      elector.onLeaderDisconnected(rotation);
    }
  }

  /**
   * Makes the messages of leader {@code nodeId} postpone no election, although they are handled. It
   * is replaced only if a majority distrusts it or does not hear it. 0 trusts every leader.
   */
  public void setDistrustedLeaderId(int nodeId) {
    elector.setDistrustedLeaderId(nodeId);
  }

  /** A replica that is not electable votes and stores entries, but does not lead. */
  public void setElectable(boolean electable) {
    elector.setElectable(electable);
    if (!electable && leader != null) {
      leader.nominateSuccessor();
      becomeFollower(0);
    }
  }

  /** Handles evidence that the replica lost acknowledged state. */
  public void markLost() {
    becomeFollower(0);
    state.markLost();
  }

  /**
   * Makes an unverified replica count as lost, while evidence of a loss may still arrive. A quorum
   * of such replicas elects no leader, and a minority delays nothing.
   */
  public void setAwaitingEvidence(boolean awaiting) {
    if (state.setAwaitingEvidence(awaiting)) {
      elector.onTrustChanged();
    }
  }

  /** Handles evidence that a suspect replica has everything that it acknowledged. */
  public void markTrusted() {
    if (isSuspect()) {
      state.saveHardState(new HardState(getTerm(), state.getVotedFor(), Trust.TRUSTED));
      elector.onTrustChanged();
    }
  }

  /**
   * Replaces the membership without consensus, in a group whose majority is permanently lost. Call
   * it on one survivor only. Committed entries that no new voter holds are lost.
   */
  public void forceMembership(Membership membership) {
    if (!membership.isVoter(state.nodeId)) {
      throw new IllegalArgumentException(
          "membership %s must contain node %d as a voter".formatted(membership, state.nodeId));
    }
    becomeFollower(0);
    long term = getTerm() + (1L << FORCED_TERM_BITS);
    state.saveHardState(new HardState(term, state.nodeId, Trust.TRUSTED));
    state.append(
        new Entry(state.log.getLastIndex() + 1, term, Entry.Type.MEMBERSHIP, membership.encode()));
    elector.startElection();
  }

  /**
   * Handles the header of a snapshot whose last entry has {@code index} and {@code indexTerm}. To
   * install the snapshot, the host discards this node and creates another from the new state.
   *
   * @return false if the sender is deposed, or if the log already contains that entry
   */
  public boolean offerSnapshot(int leaderId, long leaderTerm, long index, long indexTerm) {
    if (leaderTerm < getTerm()) {
      return false;
    }
    observeTerm(leaderTerm);
    becomeFollower(leaderId);
    RaftLog log = state.log;
    if (index > log.getLastIndex()
        || (index >= log.getBaseIndex() && state.hasConflict(index, indexTerm))) {
      return true;
    }
    follower.acknowledge(leaderId, index);
    return false;
  }

  /** Reports that a requested snapshot was installed, was declined or could not be sent. */
  public void onSnapshotTransferEnded(int nodeId) {
    FollowerProgress progress = leader == null ? null : leader.findFollower(nodeId);
    if (progress != null) {
      progress.onSnapshotTransferEnded();
    }
  }

  /**
   * Handles a message from another replica.
   *
   * @throws DivergenceException if the leader contradicts a committed entry
   */
  public void receive(int senderId, Message message) {
    if (message instanceof VoteRequest request && request.preVote()) {
      elector.onPreVoteRequest(senderId, request);
    } else if (message instanceof VoteReply reply && reply.granted()) {
      elector.onVoteGranted(senderId, reply);
    } else if (message.term() >= getTerm()) {
      observeTerm(message.term());
      dispatch(senderId, message);
    } else if (message instanceof Heartbeat) {
      // Deposes the sender, and confirms none of its reads.
      state.host.send(senderId, new HeartbeatReply(getTerm(), 0, state.getRecoveryId()));
    }
    updateLeadership();
  }

  private void dispatch(int senderId, Message message) {
    switch (message) {
      case Append append -> acceptLeader(senderId).onAppend(senderId, append);
      case Heartbeat heartbeat -> acceptLeader(senderId).onHeartbeat(senderId, heartbeat);
      case Recovered recovered -> acceptLeader(senderId).onRecovered(senderId, recovered);
      case VoteRequest request -> elector.onVoteRequest(senderId, request);
      case TimeoutNow _ when !isSuspect() -> elector.startElection();
      case AppendAccepted reply when leader != null -> leader.onAccepted(senderId, reply);
      case AppendLogged reply when leader != null -> leader.onLogged(senderId, reply);
      case AppendRejected reply when leader != null -> leader.onRejected(senderId, reply);
      case HeartbeatReply reply when leader != null -> leader.onHeartbeatReply(senderId, reply);
      default -> {}
    }
  }

  private Follower acceptLeader(int leaderId) {
    if (leader != null) {
      throw new IllegalStateException(
          "nodes %d and %d both lead term %d".formatted(state.nodeId, leaderId, getTerm()));
    }
    elector.onLeaderMessage(leaderId);
    return follower;
  }

  private void observeTerm(long term) {
    if (term > getTerm()) {
      state.saveVote(term, 0);
      becomeFollower(0);
    }
  }

  private void becomeFollower(int leaderId) {
    leader = null;
    elector.follow(leaderId);
  }

  /** A leader that is not a voter steps down once a majority of the voters holds its log. */
  private void updateLeadership() {
    if (elector.hasWon()) {
      elector.follow(state.nodeId);
      state.saveHardState(new HardState(getTerm(), state.nodeId, Trust.TRUSTED));
      leader = new Leader(state);
    } else if (leader != null
        && state.getCommitIndex() >= leader.getFirstIndex()
        && state.isMembershipCommitted()
        && !state.getMembership().isVoter(state.nodeId)) {
      leader.nominateSuccessor();
      becomeFollower(0);
    }
  }
}
