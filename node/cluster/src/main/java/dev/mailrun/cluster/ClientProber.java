package dev.mailrun.cluster;

import dev.mailrun.protocol.NodeInfo;
import java.util.List;
import java.util.function.Consumer;

/** Asks a node's clients, workers and gateways to connect to other nodes. */
public interface ClientProber {
  /**
   * Calls {@code onReached} with each of {@code nodes} that answers one of them, until the returned
   * action runs.
   */
  Runnable probeNodes(List<NodeInfo> nodes, Consumer<NodeInfo> onReached);
}
