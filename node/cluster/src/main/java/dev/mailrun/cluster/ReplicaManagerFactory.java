package dev.mailrun.cluster;

import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.replication.StateMachine;
import dev.mailrun.transport.peer.PeerMessenger;
import java.io.IOException;

/** Recovers the node's replicas from its disk, once the node knows its ID. */
public interface ReplicaManagerFactory {
  ReplicaManager open(int nodeId, PeerMessenger messenger, StateMachine.Factory stateMachines)
      throws IOException;
}
