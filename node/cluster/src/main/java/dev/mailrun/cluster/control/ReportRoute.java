package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.ReportAck;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.replication.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the way to the leading controller. The first {@link #BLOCK_SIZE} nodes report to it
 * directly. Each further block reports through its first live node, so neither the controller nor a
 * relay has more than about 64 such connections at 1,000 nodes. A node whose relays fail reports
 * directly, so a dead relay does not make its block look dead.
 */
final class ReportRoute {
  private static final int BLOCK_SIZE = 32;
  private static final int RELAYS_PER_BLOCK = 2;
  private static final int SILENCE_TIMEOUT_TICKS = 3;

  /** Outlasts an election, so that one does not send every node to the controller directly. */
  private static final int REJECTION_TIMEOUT_TICKS = 6;

  private static final int RELAY_RETRY_TICKS = 10;

  private final ControlContext context;
  private List<Integer> relays;
  private int failedRelayCount;
  private int controllerNodeId;
  private int probeCount;
  private int lastDestination;
  private long ticksOnRoute;
  private long ticksSinceAck;
  private long ticksSinceAccepted = Integer.MAX_VALUE;
  private long acceptedMapVersion;

  ReportRoute(ControlContext context) {
    this.context = context;
    this.relays = listRelays(context.getTopology(), context.getNodeId());
    context.history().addListener(topology -> relays = listRelays(topology, context.getNodeId()));
  }

  /** Returns whether a leading controller has received this node's recent reports. */
  boolean isConnected() {
    return ticksSinceAccepted <= SILENCE_TIMEOUT_TICKS;
  }

  boolean isMapCurrent() {
    return isConnected() && context.history().getVersion() >= acceptedMapVersion;
  }

  /** Returns the leading controller as far as this node knows, or 0. */
  int getControllerHint() {
    ReplicaStatus replica = context.replicas().getStatus(Topology.CONTROLLER_GROUP_ID);
    if (replica != null && replica.leaderNodeId() != 0) {
      return replica.leaderNodeId();
    }
    return isConnected() ? controllerNodeId : 0;
  }

  /** Returns the relay to report through, or 0 to report to {@link #chooseController}. */
  int chooseRelay() {
    return failedRelayCount < relays.size() ? relays.get(failedRelayCount) : 0;
  }

  /** Returns the leading controller, or else the next node to ask for it. */
  int chooseController() {
    if (controllerNodeId != 0) {
      return controllerNodeId;
    }
    Topology topology = context.getTopology();
    List<Integer> candidates =
        new ArrayList<>(Topology.listInvolvedNodeIds(topology.getControllerGroup()));
    int hint = getControllerHint();
    if (hint != 0) {
      candidates.addFirst(hint);
    }
    // All controllers may have been replaced while this node was down.
    int randomIndex = context.environment().random().nextInt(topology.getMap().getNodesCount());
    candidates.add(topology.getMap().getNodes(randomIndex).getId());
    // So may all other nodes. The replicas then name their successors.
    context.replicas().listReplicas().stream()
        .flatMap(replica -> replica.voters().stream())
        .filter(nodeId -> nodeId > topology.getMap().getLastNodeId())
        .distinct()
        .forEach(candidates::add);
    return candidates.get(Math.floorMod(probeCount++, candidates.size()));
  }

  void recordSend(int destination) {
    lastDestination = destination;
  }

  void tick() {
    ticksOnRoute++;
    ticksSinceAck++;
    ticksSinceAccepted++;
    if (Math.min(ticksOnRoute, ticksSinceAck) >= SILENCE_TIMEOUT_TICKS
        || Math.min(ticksOnRoute, ticksSinceAccepted) >= REJECTION_TIMEOUT_TICKS) {
      abandonRoute();
    } else if (failedRelayCount > 0 && ticksOnRoute >= RELAY_RETRY_TICKS) {
      failedRelayCount = 0;
      ticksOnRoute = 0;
    }
  }

  void onAck(ReportAck ack) {
    ticksSinceAck = 0;
    controllerNodeId = ack.getControllerNodeId();
    if (ack.getAccepted()) {
      ticksSinceAccepted = 0;
      acceptedMapVersion = ack.getMapVersion();
      probeCount = 0;
    }
  }

  void onDisconnect(int nodeId) {
    if (nodeId == lastDestination) {
      lastDestination = 0;
      abandonRoute();
    }
  }

  private static List<Integer> listRelays(Topology topology, int nodeId) {
    List<Integer> nodeIds = topology.getMap().getNodesList().stream().map(NodeInfo::getId).toList();
    int index = nodeIds.indexOf(nodeId);
    if (index < BLOCK_SIZE) {
      return List.of();
    }
    return nodeIds.subList(index - index % BLOCK_SIZE, index).stream()
        .filter(topology::isAlive)
        .limit(RELAYS_PER_BLOCK)
        .toList();
  }

  private void abandonRoute() {
    failedRelayCount = Math.min(failedRelayCount + 1, RELAYS_PER_BLOCK);
    controllerNodeId = 0;
    ticksOnRoute = 0;
  }
}
