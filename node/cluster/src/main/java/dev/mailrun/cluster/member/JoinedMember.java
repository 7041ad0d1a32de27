package dev.mailrun.cluster.member;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.ClientProber;
import dev.mailrun.cluster.ClusterAdmin;
import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.LoadSource;
import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.cluster.ReplicaManagerFactory;
import dev.mailrun.cluster.control.ControlContext;
import dev.mailrun.cluster.control.ControlPlane;
import dev.mailrun.cluster.control.ControllerHost;
import dev.mailrun.cluster.formation.MembershipStore;
import dev.mailrun.cluster.formation.PeerProbe;
import dev.mailrun.cluster.map.MapHistory;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.peer.ConnectionMessenger;
import dev.mailrun.cluster.time.ClockMembers;
import dev.mailrun.cluster.time.ClockSettings;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.cluster.time.MajorityClock;
import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.protocol.Fitness;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ProbeResult;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.replication.StateMachine;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the components that exist only once a node has an identity. */
final class JoinedMember {

  private static final Logger LOG = LoggerFactory.getLogger(JoinedMember.class);

  /** What outlives the transition from a waiting node to a member. */
  record Context(
      NodeInfo self,
      ClusterTimeouts timeouts,
      MemberEnvironment environment,
      MembershipStore store,
      ConnectionMessenger messenger,
      Supplier<LoadSource> loadSource,
      Supplier<ClientProber> clientProber,
      Consumer<Topology> onTopology) {}

  private final Context context;
  private final int nodeId;
  private final MapHistory history;
  private final MajorityClock clock;
  private final ReplicaManager replicas;
  private final ControlPlane controlPlane;
  private final DiskMonitor diskMonitor;
  private ClockMembers clockPeers;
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
            context.environment().clocks(),
            () -> clockPeers,
            ClockSettings.DEFAULT);
    adoptTimeEpoch(topology);
    history.addListener(this::adoptTimeEpoch);
    var controllerHost = new ControllerHost(context.environment(), context.timeouts(), history);
    this.replicas =
        replicaManagerFactory.open(
            nodeId,
            context.messenger(),
            (replica, metadata) ->
                replica.getGroupId() == Topology.CONTROLLER_GROUP_ID
                    ? controllerHost.create(replica, metadata)
                    : partitionFactory.create(replica, metadata));
    this.diskMonitor = new DiskMonitor(context.environment(), replicas, context.self().getName());
    this.controlPlane =
        new ControlPlane(
            new ControlContext(
                context.self(),
                context.timeouts(),
                context.environment(),
                context.store(),
                context.messenger(),
                clock,
                history,
                replicas,
                context.loadSource(),
                context.clientProber()),
            controllerHost);
  }

  void start(PeerProbe peerProbe) {
    LOG.info("Running as node {} of cluster {}", nodeId, context.store().getMap().getClusterId());
    replicas.setPeerProbe(
        () -> hasUnlistedOnlyVoter() ? ProbeResult.FAILED : peerProbe.pollPeers());
    diskMonitor.schedulePoll();
    clock.start();
    controlPlane.start();
    if (context.store().isBootstrapPending()) {
      bootstrapGroups();
      replicas.addChangeListener(this::completeBootstrap);
      completeBootstrap();
    }
  }

  ClusterClock getClock() {
    return clock;
  }

  ClusterAdmin getAdmin() {
    return controlPlane.getAdmin();
  }

  ReplicaManager getReplicas() {
    return replicas;
  }

  List<ReplicaStatus> listReplicas() {
    return replicas.listReplicas();
  }

  void requestJoin(Applicant applicant) {
    controlPlane.requestJoin(applicant);
  }

  DiskState getDiskState() {
    return replicas.getDiskState();
  }

  boolean isReplaying() {
    return replicas.isReplaying();
  }

  /** Returns the first condition of readiness that does not hold, or null if all hold. */
  @Nullable String findUnreadyCause() {
    Topology topology = history.getTopology();
    caughtUp = caughtUp || topology.getMap().getPartitionsList().stream().allMatch(this::isServed);
    NodeInfo listed = topology.findNode(nodeId);
    if (listed == null || !listed.getClientAddress().equals(context.self().getClientAddress())) {
      return "The cluster map does not list the node with its client address";
    }
    if (isReplaying()) {
      return "The node is replaying its log";
    }
    if (!clock.isAvailable()) {
      return "The node has no cluster time, which needs a majority of nodes whose clocks agree. Start the other nodes without waiting for this one; a StatefulSet needs 'podManagementPolicy: Parallel'";
    }
    if (!caughtUp) {
      return "A replica of the node has no leader or is catching up; see 'mailrun cluster status'";
    }
    return replicas.getFitness() == Fitness.FITNESS_SLOW
        ? "The node is much slower than its peers"
        : null;
  }

  void shutDown(Runnable onStopped) {
    diskMonitor.stop();
    controlPlane.stop();
    replicas.shutDown(
        () -> {
          clock.close();
          onStopped.run();
        });
  }

  private void adoptTimeEpoch(Topology topology) {
    clock.recordLogTime(topology.getMap().getSettings().getTimeEpoch(), 0);
  }

  /** No member of such a group contacts this node, and only its leader confirms the removal. */
  private boolean hasUnlistedOnlyVoter() {
    return replicas.listReplicas().stream()
        .filter(replica -> replica.voters().equals(List.of(nodeId)))
        .map(replica -> history.getTopology().findGroup(replica.groupId()))
        .anyMatch(group -> group != null && !Topology.listInvolvedNodeIds(group).contains(nodeId));
  }

  private boolean isServed(PartitionInfo partition) {
    if (!isReplica(partition)) {
      return true;
    }
    ReplicaStatus status = replicas.getStatus(partition.getId());
    return status != null
        && status.leaderNodeId() != 0
        && !status.suspect()
        && !replicas.isLagging();
  }

  private void bootstrapGroups() {
    ByteString foundingMap = context.store().getFounding().getMap().toByteString();
    for (PartitionInfo group : listFoundingGroups()) {
      replicas.bootstrapGroup(
          group.getId(),
          Topology.getSlots(group),
          group.getReplicaNodeIdsList(),
          group.getId() == Topology.CONTROLLER_GROUP_ID ? foundingMap : ByteString.EMPTY);
    }
  }

  /** A replica has a status only once it is durable. */
  private void completeBootstrap() {
    if (context.store().isBootstrapPending()
        && listFoundingGroups().stream().allMatch(g -> replicas.getStatus(g.getId()) != null)) {
      context.store().markBootstrapped();
    }
  }

  /** Returns this node's groups in the first map, except those that it has left since. */
  private List<PartitionInfo> listFoundingGroups() {
    Topology current = history.getTopology();
    return new Topology(context.store().getFounding().getMap())
        .listGroups().stream()
            .filter(group -> isReplica(group) && isReplica(current.findGroup(group.getId())))
            .toList();
  }

  private boolean isReplica(@Nullable PartitionInfo group) {
    return group != null && group.getReplicaNodeIdsList().contains(nodeId);
  }
}
