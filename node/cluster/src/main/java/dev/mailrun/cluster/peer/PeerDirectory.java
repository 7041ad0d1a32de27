package dev.mailrun.cluster.peer;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a member knows about the other nodes of its cluster. */
public interface PeerDirectory {
  /** Returns null if the map does not list the node. */
  @Nullable NodeInfo findNode(int nodeId);

  /** Returns whether a recovery has declared the node lost, so that no message may pass. */
  boolean isBanned(int nodeId);

  /** Returns false if the cluster is known not to have assigned {@code nodeId}. */
  boolean mayBeAssigned(int nodeId);

  /**
   * Returns whether this node leads, or has changed the map of, a cluster of one node that never
   * assigned {@code nodeId}.
   */
  boolean isLeadingAloneWithout(int nodeId);

  boolean hasReplicas();

  /** Returns whether this node has admitted nodes on a disk that may predate earlier ones. */
  boolean mayHaveReusedNodeIds();

  ClusterMap getMap();

  /** Returns whether a leading controller has recently confirmed the map. */
  boolean isMapCurrent();

  /** Stops this node for good, because {@code nodeId} shows that its volume was restored. */
  void stopSupersededNode(int nodeId);

  /** Records whether the map is one that a leading controller had seconds ago. */
  void setMapCurrent(boolean current);

  /** Bans {@code nodeIds} at once and permanently. */
  void banNodes(Collection<Integer> nodeIds, Runnable onDurable);

  /** Returns the nodes that this node has banned, and the map has not. */
  List<Integer> listUnpublishedBans();
}
