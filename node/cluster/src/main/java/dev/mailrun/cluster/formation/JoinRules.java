package dev.mailrun.cluster.formation;

import dev.mailrun.cluster.map.NodeLabels;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.peer.PeerReleases;
import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeInfo;
import org.jspecify.annotations.Nullable;

/** Decides, from the map alone, how an empty node may enter a cluster. */
public final class JoinRules {
  static final String INVALID_LABEL =
      "the node's name, region, zone, host ID and addresses must each have " + NodeLabels.RULE;

  private JoinRules() {}

  /**
   * Returns the node whose ID {@code applicant} takes. The peer address must match as well as the
   * name, because that rules out a previous process that is still running with the same ID.
   */
  public static @Nullable NodeInfo findPreviousIdentity(Topology topology, NodeInfo applicant) {
    NodeInfo node = topology.findNodeByName(applicant.getName());
    return node != null
            && node.getPeerAddress().equals(applicant.getPeerAddress())
            && !topology.getMap().getBannedNodeIdsList().contains(node.getId())
        ? node
        : null;
  }

  /**
   * Returns whether a node has joined and been removed since {@code applicant} last heard from a
   * seed. It may have been this one, which would return as a member that never answers. A node that
   * is still waiting repeats its application with a current {@code last_node_id}.
   */
  public static boolean mayBeOutdated(ClusterMap map, Applicant applicant) {
    long knownId = applicant.getLastNodeId();
    long remainingCount =
        map.getNodesList().stream().filter(node -> node.getId() > knownId).count();
    return remainingCount < map.getLastNodeId() - knownId;
  }

  /** Returns why {@code applicant} cannot join, or null if it can. */
  public static @Nullable String findRefusal(Topology topology, NodeInfo applicant) {
    if (!NodeLabels.isValid(applicant)) {
      return INVALID_LABEL;
    }
    if (applicant.getSupportedStateMachineVersion() < Limits.MIN_SUPPORTED_VERSION) {
      return PeerReleases.FULL_STOP_REFUSAL;
    }
    int version = topology.getMap().getStateMachineVersion();
    if (applicant.getSupportedStateMachineVersion() < version) {
      return "the cluster uses state machine version %d, and this release supports only %d"
          .formatted(version, applicant.getSupportedStateMachineVersion());
    }
    NodeInfo namesake = topology.findNodeByName(applicant.getName());
    if (namesake != null
        && topology.isAlive(namesake.getId())
        && findPreviousIdentity(topology, applicant) == null) {
      return "the name %s belongs to the live node at %s"
          .formatted(namesake.getName(), namesake.getPeerAddress());
    }
    return null;
  }
}
