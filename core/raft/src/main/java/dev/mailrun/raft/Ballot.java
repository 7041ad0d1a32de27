package dev.mailrun.raft;

import java.util.HashMap;
import java.util.Map;

/**
 * The grants of one vote or pre-vote. A candidate wins with a majority of replicas that are not
 * suspect. It also wins if every voter grants and fewer than a quorum have lost data: each
 * committed entry, and each change of the membership, is then in a log that it was compared with.
 */
final class Ballot {
  private final Map<Integer, Trust> trustByVoter = new HashMap<>();

  void addGrant(int nodeId, Trust trust) {
    trustByVoter.put(nodeId, trust);
  }

  boolean hasTrustedGrant(int nodeId) {
    return trustByVoter.get(nodeId) == Trust.TRUSTED;
  }

  boolean isWon(ReplicaState candidate) {
    Membership membership = candidate.getMembership();
    return (trustByVoter.keySet().containsAll(membership.voters())
            && !candidate.hasLostQuorum(voterId -> trustByVoter.get(voterId) == Trust.LOST))
        || (!candidate.isSuspect() && membership.isQuorum(this::hasTrustedGrant));
  }
}
