package dev.mailrun.cluster.member;

import static dev.mailrun.cluster.AdminErrors.createError;

import dev.mailrun.cluster.ClientProber;
import dev.mailrun.cluster.ClusterAdmin;
import dev.mailrun.cluster.LoadSource;
import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.ReplicaManagerFactory;
import dev.mailrun.cluster.control.StatusBuilder;
import dev.mailrun.cluster.formation.Founder;
import dev.mailrun.cluster.formation.Joiner;
import dev.mailrun.cluster.formation.MembershipStore;
import dev.mailrun.cluster.formation.PeerProbe;
import dev.mailrun.cluster.formation.RedundancyProbe;
import dev.mailrun.cluster.formation.SeedService;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.peer.ConnectionMessenger;
import dev.mailrun.cluster.peer.FencedException;
import dev.mailrun.cluster.peer.ForwarderVerifier;
import dev.mailrun.cluster.peer.PeerDirectory;
import dev.mailrun.cluster.peer.PeerListener;
import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.cluster.wire.IntactReplica;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.protocol.MachineUptime;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.replication.StateMachine;
import dev.mailrun.transport.peer.PeerMessenger;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in a cluster: its identity, its connections, cluster time, the map and the life
 * cycle of its replicas. It is confined to the loop and deterministic.
 *
 * <p>An empty node waits until a seed admits it or an operator forms a cluster. Only then does it
 * have an ID, a map, a clock and replicas.
 */
public final class ClusterMember {
  private static final long TOUCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final MemberSettings settings;
  private final MemberEnvironment environment;
  private final ReplicaManagerFactory replicaManagerFactory;
  private final StateMachine.Factory partitionFactory;
  private final NodeInfo self;
  private final MembershipStore store;
  private final ConnectionMessenger messenger;
  private final SeedClient seedClient;
  private final Joiner joiner;
  private BooleanSupplier hasDamage = () -> false;
  private final List<Consumer<ClusterMap>> mapListeners = new ArrayList<>();
  private LoadSource loadSource = _ -> 0;
  private ClientProber clientProber = (_, _) -> () -> {};
  private ClusterClock.UpperBoundListener upperBoundListener = (_, _) -> false;
  private @Nullable Topology topology;
  private @Nullable JoinedMember joined;
  private @Nullable ForwarderVerifier forwarderVerifier;
  private @Nullable Closeable listener;
  private boolean stopping;

  /** Creates a member that has no values with which to initialize the cluster settings. */
  public ClusterMember(
      MemberSettings settings,
      MemberEnvironment environment,
      ReplicaManagerFactory replicaManagerFactory,
      int supportedStateMachineVersion,
      StateMachine.Factory partitionFactory) {
    this(
        settings,
        environment,
        replicaManagerFactory,
        supportedStateMachineVersion,
        ClusterSettings.getDefaultInstance(),
        partitionFactory);
  }

  /**
   * Creates a member that does nothing until {@link #start}.
   *
   * @param partitionFactory creates the state machines of partitions; a new one has empty metadata
   */
  public ClusterMember(
      MemberSettings settings,
      MemberEnvironment environment,
      ReplicaManagerFactory replicaManagerFactory,
      int supportedStateMachineVersion,
      ClusterSettings initialSettings,
      StateMachine.Factory partitionFactory) {
    this.settings = settings;
    this.environment = environment;
    this.replicaManagerFactory = replicaManagerFactory;
    this.partitionFactory = partitionFactory;
    this.self = describeSelf(settings, supportedStateMachineVersion, initialSettings);
    this.store = new MembershipStore(environment);
    this.seedClient = new SeedClient(environment.loop(), environment.network());
    this.messenger =
        new ConnectionMessenger(
            environment.loop(),
            environment.turns(),
            environment.network(),
            new KnownPeers(),
            environment.onFatalError());
    this.joiner =
        new Joiner(
            environment.loop(),
            seedClient,
            store,
            self,
            settings.seedAddresses(),
            this::onAdmitted);
  }

  /** Opens the peer port and, on a node that has joined before, recovers the replicas. */
  public void start() throws IOException {
    store.load();
    if (store.getSupersedingNodeId() != 0) {
      throw FencedException.createForSupersededDirectory(store.getSupersedingNodeId());
    }
    checkAddress();
    scheduleTouch();
    var seedService =
        new SeedService(
            environment.loop(),
            joiner,
            store,
            () -> topology,
            this::listIntactReplicas,
            this::requestJoin);
    var peerListener = new PeerListener(environment.loop(), messenger, seedClient, seedService);
    listener =
        environment.network().listen(settings.peerListenAddress(), peerListener::createHandler);
    if (store.getNodeId() == 0) {
      joiner.start();
    } else {
      startJoinedMember();
    }
  }

  /** Returns 0 until the node has joined. */
  public int getNodeId() {
    return store.getNodeId();
  }

  /** Returns null until the node has joined. */
  public @Nullable ClusterMap getMap() {
    return topology == null ? null : topology.getMap();
  }

  /** Calls {@code mapListener} with each later map. The first call precedes every replica. */
  public void addMapListener(Consumer<ClusterMap> mapListener) {
    mapListeners.add(mapListener);
  }

  /** Returns this node's own token, which the map has only once the node has registered. */
  public long getForkToken() {
    return store.getForkToken();
  }

  public ClusterClock getClock() {
    return new ClusterClock() {
      @Override
      public @Nullable Interval getInterval() {
        return joined == null ? null : joined.getClock().getInterval();
      }

      @Override
      public long getEpoch() {
        return joined == null ? 0 : joined.getClock().getEpoch();
      }

      @Override
      public List<MachineUptime> listUptimes(long notBeforeNanos, long notAfterNanos) {
        return joined == null
            ? List.of()
            : joined.getClock().listUptimes(notBeforeNanos, notAfterNanos);
      }

      @Override
      public void recordLogTime(long epoch, long millis) {
        Objects.requireNonNull(joined).getClock().recordLogTime(epoch, millis);
      }

      @Override
      public @Nullable WallComparison compareToWallClocks() {
        return joined == null ? null : joined.getClock().compareToWallClocks();
      }

      @Override
      public void requestUpperBound(int nodeId, long round, long maxReplyDelayNanos) {
        Objects.requireNonNull(joined)
            .getClock()
            .requestUpperBound(nodeId, round, maxReplyDelayNanos);
      }

      @Override
      public void setUpperBoundListener(UpperBoundListener newListener) {
        upperBoundListener = newListener;
      }

      @Override
      public void onWorkerTime(long epoch, long earliestMillis) {
        if (joined != null) {
          joined.getClock().onWorkerTime(epoch, earliestMillis);
        }
      }
    };
  }

  public PeerMessenger getMessenger() {
    return messenger;
  }

  /** Requires that the node has a map. */
  public ForwarderVerifier getForwarderVerifier() {
    return Objects.requireNonNull(forwarderVerifier);
  }

  public ClusterAdmin getAdmin() {
    return this::executeAdminRequest;
  }

  /**
   * Returns whether the node has cluster time, and its replicas have caught up since it started.
   */
  public boolean isReady() {
    return !stopping && joined != null && joined.findUnreadyCause() == null;
  }

  public DiskState getDiskState() {
    return joined == null ? DiskState.DISK_STATE_OK : joined.getDiskState();
  }

  /** Returns why the node is not ready, for an operator to read, or null if it is. */
  public @Nullable String findUnreadyCause() {
    if (isReady()) {
      return null;
    }
    if (stopping) {
      return "The node is shutting down";
    }
    if (joined == null) {
      return "The node is in no cluster. It waits for a seed to admit it, or for 'mailrun cluster init'";
    }
    ClusterClock.WallComparison comparison = getClock().compareToWallClocks();
    if (comparison != null && comparison.awaitsCorrection()) {
      return "The time of a log is %d ms ahead of the wall clocks. If they are slow, set them; if they are right, run 'mailrun cluster correct-time'"
          .formatted(comparison.aheadMillis());
    }
    if (getDiskState() != DiskState.DISK_STATE_OK) {
      return DiskMonitor.describeWait(getDiskState(), settings.name());
    }
    return joined.findUnreadyCause();
  }

  /** Returns whether the replicas are still applying their log after a restart. */
  public boolean isReplaying() {
    return joined != null && joined.isReplaying();
  }

  /** Returns the local replicas, including that of the controller group. */
  public List<ReplicaStatus> listReplicas() {
    return joined == null ? List.of() : joined.listReplicas();
  }

  /** While {@code source} returns true, the node reports no replica as intact. */
  public void setDamageSource(BooleanSupplier source) {
    hasDamage = source;
  }

  private List<IntactReplica> listIntactReplicas() {
    ReplicaManager replicas = findReplicas();
    if (replicas == null || !isReady() || hasDamage.getAsBoolean()) {
      return List.of();
    }
    return listReplicas().stream()
        .filter(r -> !r.suspect() && r.leaderNodeId() != 0 && !replicas.isLagging(r.groupId()))
        .map(
            r ->
                IntactReplica.newBuilder()
                    .setGroupId(r.groupId())
                    .addAllVoterIds(r.voters())
                    .build())
        .toList();
  }

  /** Returns whether a recovery has declared a node lost, or forced a group of this node. */
  public boolean hasBeenRecovered() {
    return store.getMap().getBannedNodeIdsCount() > 0
        || listReplicas().stream().anyMatch(r -> r.term() >> RaftNode.FORCED_TERM_BITS > 0);
  }

  /** Calls {@code onResult} with the verdict of a {@link RedundancyProbe} for this node. */
  public void probeRedundancy(Consumer<Boolean> onResult) {
    new RedundancyProbe(seedClient, settings, onResult).start(store.getMap());
  }

  /** Returns null until the node has joined a cluster. */
  public @Nullable ReplicaManager findReplicas() {
    return joined == null ? null : joined.getReplicas();
  }

  public int getPeerConnectionCount() {
    return messenger.getConnectionCount();
  }

  public void setLoadSource(LoadSource newLoadSource) {
    loadSource = newLoadSource;
  }

  public void setClientProber(ClientProber newClientProber) {
    clientProber = newClientProber;
  }

  /** Returns the banned nodes that the map still lists. */
  public List<NodeInfo> listBannedNodes() {
    return store.getMap().getNodesList().stream().filter(n -> store.isBanned(n.getId())).toList();
  }

  /** Hands over every leadership, closes the peer port, and runs {@code onStopped} on the loop. */
  public void shutDown(Runnable onStopped) {
    stopping = true;
    joiner.stop();
    store.close();
    if (joined == null) {
      environment.loop().execute(() -> closePeerPort(onStopped));
    } else {
      joined.shutDown(() -> closePeerPort(onStopped));
    }
  }

  /** Peers recognize a node by its address, so a node ID keeps one address for life. */
  private void checkAddress() {
    NodeInfo listed = new Topology(store.getMap()).findNode(getNodeId());
    if (listed != null && !listed.getPeerAddress().equals(settings.peerAddress())) {
      throw new IllegalStateException(
          ("The data directory belongs to the node with the peer address %s, not %s. To move one"
                  + " node, start it with an empty directory. To copy or move a whole cluster, run"
                  + " `mailrun fork` on each directory")
              .formatted(listed.getPeerAddress(), settings.peerAddress()));
    }
  }

  private void scheduleTouch() {
    environment.loop().schedule(TOUCH_INTERVAL_NANOS, this::touchDirectory);
  }

  private void touchDirectory() {
    if (!stopping) {
      environment.runBlocking(environment.directory()::touch, this::scheduleTouch);
    }
  }

  private void onAdmitted() {
    try {
      if (!stopping) {
        startJoinedMember();
      }
    } catch (IOException e) {
      environment.onFatalError().accept(e);
    }
  }

  private void startJoinedMember() throws IOException {
    ClusterMap map = store.getMap();
    if (map.getStateMachineVersion() > self.getSupportedStateMachineVersion()) {
      throw new IllegalStateException(
          "The cluster uses state machine version %d, and this release supports only %d"
              .formatted(map.getStateMachineVersion(), self.getSupportedStateMachineVersion()));
    }
    var storedTopology = new Topology(map);
    var identity =
        new ConnectionMessenger.Identity(
            map.getClusterId(),
            getNodeId(),
            settings.peerAddress(),
            environment.random().nextLong(1, Long.MAX_VALUE),
            store.getForkToken());
    forwarderVerifier = new ForwarderVerifier(identity, messenger.getDirectory(), seedClient);
    installTopology(storedTopology);
    messenger.start(identity);
    joined =
        new JoinedMember(
            new JoinedMember.Context(
                self.toBuilder().setId(getNodeId()).setForkToken(store.getForkToken()).build(),
                settings.timeouts(),
                environment,
                store,
                messenger,
                () -> loadSource,
                () -> clientProber,
                this::installTopology),
            storedTopology,
            replicaManagerFactory,
            partitionFactory);
    joined
        .getClock()
        .setUpperBoundListener((id, round) -> upperBoundListener.acceptUpperBound(id, round));
    joined.start(new PeerProbe(environment.loop(), seedClient, store, settings.seedAddresses()));
  }

  private void installTopology(Topology newTopology) {
    topology = newTopology;
    store.saveMap(newTopology.getMap());
    mapListeners.forEach(mapListener -> mapListener.accept(newTopology.getMap()));
  }

  private void requestJoin(Applicant applicant) {
    if (joined != null) {
      joined.requestJoin(applicant);
    }
  }

  private void executeAdminRequest(AdminRequest request, Consumer<AdminResponse> onResponse) {
    if (joined != null) {
      joined.getAdmin().execute(request, onResponse);
    } else if (request.hasInit()) {
      Consumer<ClusterMap> onFounded =
          map -> onResponse.accept(StatusBuilder.describeMap(new Topology(map)));
      new Founder(
              seedClient,
              environment.random(),
              environment.secretRandom(),
              request.getInit(),
              onFounded,
              onResponse)
          .start(settings.seedAddresses());
    } else {
      onResponse.accept(
          createError(
              AdminError.Code.NOT_INITIALIZED,
              "This node has not joined a cluster; form one with `mailrun cluster init`"));
    }
  }

  private void closePeerPort(Runnable onClosed) {
    messenger.close();
    try {
      if (listener != null) {
        listener.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    onClosed.run();
  }

  private static NodeInfo describeSelf(
      MemberSettings settings, int stateMachineVersion, ClusterSettings initialSettings) {
    return NodeInfo.newBuilder()
        .setName(settings.name())
        .setRegion(settings.location().region())
        .setZone(settings.location().zone())
        .setHostId(settings.location().hostId())
        .setBootId(settings.location().bootId())
        .setPeerAddress(settings.peerAddress())
        .setClientAddress(settings.clientAddress())
        .setHttpAddress(settings.httpAddress())
        .setSupportedStateMachineVersion(stateMachineVersion)
        .setInitialSettings(initialSettings)
        .build();
  }

  private final class KnownPeers implements PeerDirectory {
    private boolean mapCurrent;

    @Override
    public @Nullable NodeInfo findNode(int nodeId) {
      NodeInfo node = topology == null ? null : topology.findNode(nodeId);
      long forkToken = store.findForkToken(nodeId);
      return node == null || node.getForkToken() != 0 || forkToken == 0
          ? node
          : node.toBuilder().setForkToken(forkToken).build();
    }

    @Override
    public void setMapCurrent(boolean current) {
      mapCurrent = current;
    }

    @Override
    public void banNodes(Collection<Integer> nodeIds, Runnable onDurable) {
      store.banNodes(nodeIds, onDurable);
    }

    @Override
    public List<Integer> listUnpublishedBans() {
      return store.listUnpublishedBans();
    }

    @Override
    public boolean isBanned(int nodeId) {
      return store.isBanned(nodeId);
    }

    /** Without a controller, a node that joined later may be all that is left of a majority. */
    @Override
    public boolean mayBeAssigned(int nodeId) {
      return nodeId <= store.getMap().getLastNodeId()
          || !(mapCurrent || canLeadAlone() || store.mayHaveDivergedMap());
    }

    @Override
    public boolean isLeadingAloneWithout(int nodeId) {
      // The replay may end with a map that lists nodeId.
      return nodeId > store.getMap().getLastNodeId()
          && ((mapCurrent && canLeadAlone()) || (store.mayHaveDivergedMap() && !isReplaying()));
    }

    private boolean canLeadAlone() {
      return store.getMap().getNodesCount() == 1
          && listReplicas().stream()
              .filter(replica -> replica.groupId() == Topology.CONTROLLER_GROUP_ID)
              .anyMatch(
                  replica -> !replica.suspect() && replica.voters().equals(List.of(getNodeId())));
    }

    @Override
    public boolean isMapCurrent() {
      return mapCurrent;
    }

    @Override
    public boolean mayHaveReusedNodeIds() {
      return store.hasGrownUnverified();
    }

    @Override
    public ClusterMap getMap() {
      return store.getMap();
    }

    @Override
    public boolean hasReplicas() {
      return !listReplicas().isEmpty();
    }

    @Override
    public void stopSupersededNode(int nodeId) {
      if (store.getSupersedingNodeId() == 0) {
        FencedException cause = FencedException.createForSupersededDirectory(nodeId);
        store.saveSupersedingNodeId(nodeId, () -> environment.onFatalError().accept(cause));
      }
    }
  }
}
