package dev.mailrun.cluster.time;

import java.util.List;

/**
 * The nodes whose clocks a node uses. Neither list contains the node itself.
 *
 * @param otherNodeIds all other members of the cluster
 * @param peerIds those that may be sampled, including all that share a partition with the node
 * @param isOnlyVoter whether the node is the only voter of a partition, which needs time without a
 *     peer
 */
public record ClockMembers(List<Integer> otherNodeIds, List<Integer> peerIds, boolean isOnlyVoter) {
  int getCount() {
    return otherNodeIds.size() + 1;
  }

  int getQuorum() {
    return getCount() / 2 + 1;
  }
}
