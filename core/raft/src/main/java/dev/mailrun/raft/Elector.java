package dev.mailrun.raft;

import dev.mailrun.raft.Message.VoteReply;
import dev.mailrun.raft.Message.VoteRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The election timer, campaigns and votes of a replica.
 *
 * <p>Elections must finish even if an fsync takes longer than the election timeout. So the timer
 * stops while a vote is being synced, pre-votes are refused in that time, and a candidate still
 * counts late votes while it runs the pre-vote for its next term.
 */
final class Elector {
  private static final int SPLIT_VOTE_RETRY_TICKS = 2;

  private final ReplicaState state;
  private @Nullable Ballot preVotes;
  private @Nullable Ballot votes;
  private boolean electable = true;

  /** Whether a pre-vote was refused for an outdated log since this replica last had a leader. */
  private boolean refusedOutdatedCandidate;

  private int leaderId;

  /** The candidate that has this replica's vote, until the election ends or times out. */
  private int supportedCandidateId;

  private int distrustedLeaderId;
  private int elapsedTicks;
  private int timeoutTicks;

  Elector(ReplicaState state) {
    this.state = state;
    restartTimer();
  }

  int getLeaderId() {
    return leaderId;
  }

  int getExpectedLeaderId() {
    return leaderId != 0 ? leaderId : supportedCandidateId;
  }

  Role getRole() {
    if (preVotes != null) {
      return Role.PRE_CANDIDATE;
    }
    return votes != null ? Role.CANDIDATE : Role.FOLLOWER;
  }

  void setElectable(boolean electable) {
    if (electable && !this.electable) {
      restartTimer();
    }
    this.electable = electable;
    if (!electable) {
      preVotes = null;
      votes = null;
    }
  }

  void postponeCampaign(int tickCount) {
    timeoutTicks += tickCount;
  }

  void setDistrustedLeaderId(int nodeId) {
    distrustedLeaderId = nodeId;
  }

  /** Handles a message of the current term's leader. */
  void onLeaderMessage(int senderId) {
    if (senderId == distrustedLeaderId) {
      leaderId = senderId;
      votes = null;
    } else {
      follow(senderId);
    }
  }

  /** Ends any campaign and restarts the timer. A {@code newLeaderId} of 0 means unknown. */
  void follow(int newLeaderId) {
    preVotes = null;
    votes = null;
    elapsedTicks = 0;
    if (newLeaderId != 0) {
      refusedOutdatedCandidate = false;
    }
    if (newLeaderId != leaderId || newLeaderId == 0) {
      leaderId = newLeaderId;
      restartTimer();
    }
  }

  private void restartTimer() {
    supportedCandidateId = 0;
    RaftSettings settings = state.settings;
    elapsedTicks = 0;
    timeoutTicks =
        state.random.nextInt(settings.minElectionTicks(), settings.maxElectionTicks() + 1);
  }

  void tick() {
    if (!state.isHardStateDurable()) {
      return;
    }
    if (++elapsedTicks >= timeoutTicks) {
      startPreVote();
    } else if (preVotes != null) {
      requestPreVotes(preVotes);
    }
  }

  void onLeaderDisconnected(int rotation) {
    List<Integer> remainingIds =
        state.getMembership().voters().stream().filter(id -> id != leaderId).toList();
    long lowerIdCount = remainingIds.stream().filter(id -> id < state.nodeId).count();
    int rank = Math.floorMod(lowerIdCount + rotation, Math.max(1, remainingIds.size()));
    supportedCandidateId = 0;
    leaderId = 0;
    if (rank == 0) {
      startPreVote();
    } else {
      elapsedTicks = Math.max(elapsedTicks, timeoutTicks - 1 - rank);
    }
  }

  /**
   * A replica whose removal is not yet committed may hold the longest log, so it can be the only
   * one that is able to win. So can a learner that refuses a candidate: the candidate has logged a
   * promotion that a later leader discarded, and needs the learner's vote. Neither counts its own
   * vote, so it needs a majority of the voters like any other candidate.
   */
  private boolean canCampaign() {
    return electable
        && (state.getMembership().isVoter(state.nodeId)
            || state.getCommittedMembership().isVoter(state.nodeId)
            || (refusedOutdatedCandidate && state.getMembership().contains(state.nodeId)));
  }

  /** Campaigns even as a learner, because a voter is known to have a shorter log. */
  void campaignWithLongerLog() {
    refusedOutdatedCandidate = true;
    startPreVote();
  }

  void startPreVote() {
    leaderId = 0;
    restartTimer();
    if (canCampaign()) {
      Ballot ballot = new Ballot();
      preVotes = ballot;
      requestPreVotes(ballot);
      addPreVote(ballot, state.nodeId, state.getReportedTrust());
    }
  }

  /**
   * Repeats a campaign in which this replica's own grant had another trust. The last leader goes
   * first, so that a restarted cluster gets its balanced leaders back.
   */
  void onTrustChanged() {
    if (votes != null) {
      votes.addGrant(state.nodeId, state.getReportedTrust());
    }
    if (preVotes == null) {
      return;
    }
    if (state.getVotedFor() == state.nodeId || state.getMembership().voters().size() == 1) {
      startPreVote();
    } else {
      preVotes = null;
      restartTimer();
      elapsedTicks = state.settings.minElectionTicks() - SPLIT_VOTE_RETRY_TICKS;
    }
  }

  /** Asks a suspect voter again, because it may have been verified since its grant. */
  private void requestPreVotes(Ballot ballot) {
    VoteRequest request = createRequest(state.getTerm() + 1, true);
    for (int voterId : state.getMembership().voters()) {
      if (voterId != state.nodeId && !ballot.hasTrustedGrant(voterId)) {
        state.host.send(voterId, request);
      }
    }
  }

  private void addPreVote(Ballot ballot, int voterId, Trust trust) {
    ballot.addGrant(voterId, trust);
    if (ballot.isWon(state)) {
      startElection();
    }
  }

  void startElection() {
    if (!canCampaign()) {
      return;
    }
    follow(0);
    state.saveVote(state.getTerm() + 1, state.nodeId);
    supportedCandidateId = state.nodeId;
    votes = new Ballot();
    votes.addGrant(state.nodeId, state.getReportedTrust());
    state.sendAfterSync(state.getMembership().voters(), createRequest(state.getTerm(), false));
  }

  private VoteRequest createRequest(long term, boolean preVote) {
    return new VoteRequest(term, preVote, state.log.getLastIndex(), state.getLastTerm());
  }

  boolean hasWon() {
    return votes != null && state.isHardStateDurable() && votes.isWon(state);
  }

  void onPreVoteRequest(int candidateId, VoteRequest request) {
    // Two ticks of slack cover the phase difference between the nodes' timers.
    boolean hasLeader =
        leaderId != 0
            && leaderId != distrustedLeaderId
            && elapsedTicks < state.settings.minElectionTicks() - 2;
    boolean available = !hasLeader && state.isHardStateDurable();
    boolean logSufficient = compareLogs(request) >= 0;
    boolean granted = available && logSufficient && request.term() > state.getTerm();
    long term = granted ? request.term() : state.getTerm();
    state.host.send(candidateId, new VoteReply(term, true, granted, state.getReportedTrust()));
    if (available && !logSufficient && getRole() == Role.FOLLOWER) {
      campaignWithLongerLog();
    }
  }

  /** Handles a request of the current term. */
  void onVoteRequest(int candidateId, VoteRequest request) {
    int votedFor = state.getVotedFor();
    int comparison = compareLogs(request);
    if (comparison >= 0 && (votedFor == candidateId || (votedFor == 0 && leaderId == 0))) {
      state.saveVote(state.getTerm(), candidateId);
      follow(leaderId);
      supportedCandidateId = candidateId;
      state.sendAfterSync(
          candidateId, new VoteReply(state.getTerm(), false, true, state.getReportedTrust()));
    } else if (votes != null
        && (comparison < 0 || (comparison == 0 && state.nodeId < candidateId))) {
      elapsedTicks = Math.max(elapsedTicks, timeoutTicks - SPLIT_VOTE_RETRY_TICKS);
    }
  }

  void onVoteGranted(int voterId, VoteReply reply) {
    if (reply.preVote() && preVotes != null && reply.term() == state.getTerm() + 1) {
      addPreVote(preVotes, voterId, reply.trust());
    } else if (!reply.preVote() && votes != null && reply.term() == state.getTerm()) {
      votes.addGrant(voterId, reply.trust());
    }
  }

  /** Returns a positive number if the candidate's log is more up to date than the local one. */
  private int compareLogs(VoteRequest request) {
    int termComparison = Long.compare(request.lastTerm(), state.getLastTerm());
    return termComparison != 0
        ? termComparison
        : Long.compare(request.lastIndex(), state.log.getLastIndex());
  }
}
