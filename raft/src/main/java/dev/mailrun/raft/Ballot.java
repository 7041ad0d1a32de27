package dev.mailrun.raft;

import java.util.HashMap;
import java.util.Map;

/**
 * The grants of one vote or pre-vote. A candidate wins with a majority of replicas that are not
 * suspect. It also wins if every voter grants, because it then has the most complete log that
 * remains; that is the only way for a group with a suspect majority to elect a leader.
 */
final class Ballot {
  private final Map<Integer, Boolean> suspectByVoter = new HashMap<>();

  void addGrant(int nodeId, boolean suspect) {
    suspectByVoter.put(nodeId, suspect);
  }

  boolean hasGrant(int nodeId) {
    return suspectByVoter.containsKey(nodeId);
  }

  boolean isWon(Membership membership, boolean candidateSuspect) {
    int grantCount = 0;
    int trustedCount = 0;
    for (int voterId : membership.voters()) {
      Boolean suspect = suspectByVoter.get(voterId);
      if (suspect != null) {
        grantCount++;
        trustedCount += suspect ? 0 : 1;
      }
    }
    return grantCount == membership.voters().size()
        || (!candidateSuspect && trustedCount >= membership.getQuorumSize());
  }
}
