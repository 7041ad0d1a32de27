package dev.mailrun.cluster;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.control.MapStateMachine;
import dev.mailrun.cluster.control.StatusBuilder;
import dev.mailrun.cluster.formation.MembershipStore;
import dev.mailrun.cluster.map.MapHistory;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.peer.ConnectionMessenger;
import dev.mailrun.cluster.time.ClockSettings;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.cluster.time.MajorityClock;
import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.replication.StateMachine;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the components that exist only once a node has an identity. */
final class JoinedMember {
  private static final long MAX_READY_APPLY_LAG = 256;
  private static final Logger LOG = LoggerFactory.getLogger(JoinedMember.class);

  /** What outlives the transition from a waiting node to a member. */
  record Context(
      NodeInfo self,
      ClusterTimeouts timeouts,
      MemberEnvironment environment,
      MembershipStore store,
      ConnectionMessenger messenger,
      IntToLongFunction commandCounter,
      Consumer<Topology> onTopology) {}

  private final Context context;
  private final int nodeId;
  private final MapHistory history;
  private final MajorityClock clock;
  private final ReplicaManager replicas;
  private List<Integer> clockPeers;
  private boolean caughtUp;

  JoinedMember(
      Context context,
      Topology topology,
      ReplicaManagerFactory replicaManagerFactory,
      StateMachine.Factory partitionFactory)
      throws IOException {
    this.context = context;
    this.nodeId = context.self().getId();
    this.history = new MapHistory(topology);
    this.clockPeers = ClockPeers.choosePeers(topology, nodeId);
    history.addListener(context.onTopology());
    history.addListener(next -> clockPeers = ClockPeers.choosePeers(next, nodeId));
    this.clock =
        new MajorityClock(
            nodeId,
            context.environment().loop(),
            context.messenger(),
            context.environment().wallClockMillis(),
            () -> clockPeers,
            ClockSettings.DEFAULT);
    this.replicas =
        replicaManagerFactory.open(
            nodeId,
            context.messenger(),
            (replica, metadata) ->
                replica.getGroupId() == Topology.CONTROLLER_GROUP_ID
                    ? new MapStateMachine(replica, metadata, history, _ -> {})
                    : partitionFactory.create(replica, metadata));
  }

  void start() {
    LOG.info("Running as node {} of cluster {}", nodeId, context.store().getMap().getClusterId());
    clock.start();
    if (context.store().isBootstrapPending()) {
      bootstrapGroups(context.store().getFounding().getMap());
      replicas.addChangeListener(this::completeBootstrap);
      completeBootstrap();
    }
  }

  ClusterClock getClock() {
    return clock;
  }

  ClusterAdmin getAdmin() {
    return (request, onResponse) ->
        onResponse.accept(
            request.hasInit()
                ? AdminErrors.createError(
                    AdminError.Code.ALREADY_INITIALIZED, "This node belongs to a cluster")
                : StatusBuilder.describeMap(history.getTopology()));
  }

  List<ReplicaStatus> listReplicas() {
    return replicas.listReplicas();
  }

  void requestJoin(NodeInfo applicant) {
    LOG.debug("Node {} asks to join", applicant.getName());
  }

  boolean isReady() {
    Topology topology = history.getTopology();
    caughtUp = caughtUp || topology.getMap().getPartitionsList().stream().allMatch(this::isServed);
    return caughtUp && topology.findNode(nodeId) != null && clock.getInterval() != null;
  }

  void shutDown(Runnable onStopped) {
    replicas.shutDown(
        () -> {
          clock.close();
          onStopped.run();
        });
  }

  private boolean isServed(PartitionInfo partition) {
    if (!partition.getReplicaNodeIdsList().contains(nodeId)) {
      return true;
    }
    ReplicaStatus status = replicas.getStatus(partition.getId());
    return status != null
        && status.leaderNodeId() != 0
        && !status.suspect()
        && status.commitIndex() - status.appliedIndex() <= MAX_READY_APPLY_LAG;
  }

  private void bootstrapGroups(ClusterMap foundingMap) {
    for (PartitionInfo group : new Topology(foundingMap).listGroups()) {
      if (group.getReplicaNodeIdsList().contains(nodeId)) {
        boolean controller = group.getId() == Topology.CONTROLLER_GROUP_ID;
        replicas.bootstrapGroup(
            group.getId(),
            Topology.getSlots(group),
            group.getReplicaNodeIdsList(),
            controller ? foundingMap.toByteString() : ByteString.EMPTY);
      }
    }
  }

  /** A group with a leader exists durably on a majority, and can refill this node's replica. */
  private void completeBootstrap() {
    if (context.store().isBootstrapPending()
        && replicas.listReplicas().stream().allMatch(status -> status.leaderNodeId() != 0)) {
      context.store().markBootstrapped();
    }
  }
}
