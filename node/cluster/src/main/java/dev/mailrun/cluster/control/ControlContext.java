package dev.mailrun.cluster.control;

import dev.mailrun.cluster.ClientProber;
import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.LoadSource;
import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.cluster.formation.MembershipStore;
import dev.mailrun.cluster.map.MapHistory;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.peer.ConnectionMessenger;
import dev.mailrun.cluster.peer.PeerDirectory;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.replication.ReplicaStatus;
import java.util.function.Supplier;

/**
 * The parts of a member that the control plane works with.
 *
 * @param self this node as it is configured now, which the map may not reflect yet
 */
public record ControlContext(
    NodeInfo self,
    ClusterTimeouts timeouts,
    MemberEnvironment environment,
    MembershipStore store,
    ConnectionMessenger messenger,
    ClusterClock clock,
    MapHistory history,
    ReplicaManager replicas,
    Supplier<LoadSource> loadSource,
    Supplier<ClientProber> clientProber) {

  PeerDirectory getPeers() {
    return messenger.getDirectory();
  }

  int getNodeId() {
    return self.getId();
  }

  /** Returns whether the local replica of {@code groupId} has slots that another one may serve. */
  boolean hasMissedSplit(int groupId) {
    ReplicaStatus replica = replicas.getStatus(groupId);
    return replica != null && getTopology().hasMissedSplit(groupId, replica.slots().endSlot());
  }

  Topology getTopology() {
    return history.getTopology();
  }
}
