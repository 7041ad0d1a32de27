package dev.mailrun.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.LoadSource;
import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.cluster.map.FailureDomains;
import dev.mailrun.cluster.map.Regions;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.wire.SettingsReport;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.Policies;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.replication.HostEnvironment;
import dev.mailrun.replication.HostExecutors;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.replication.StateMachine;
import dev.mailrun.replication.group.DiskScrubber;
import dev.mailrun.replication.host.DiskVerifier;
import dev.mailrun.replication.host.ReplicaHost;
import dev.mailrun.server.backup.BackupService;
import dev.mailrun.server.dispatch.Dispatcher;
import dev.mailrun.server.dispatch.WorkerDiscovery;
import dev.mailrun.server.environment.NodeEnvironment;
import dev.mailrun.server.environment.NodeMetrics;
import dev.mailrun.server.partition.BackupSession;
import dev.mailrun.server.partition.DeadlineConfirmer;
import dev.mailrun.server.partition.IndexGauges;
import dev.mailrun.server.partition.NodeTime;
import dev.mailrun.server.partition.PartitionContext;
import dev.mailrun.server.partition.Partitions;
import dev.mailrun.server.partition.ReadBudget;
import dev.mailrun.server.rpc.AdmissionControl;
import dev.mailrun.server.rpc.ClientService;
import dev.mailrun.server.rpc.DiskMarkExchange;
import dev.mailrun.server.rpc.LoopbackNetwork;
import dev.mailrun.server.rpc.RequestHandler;
import dev.mailrun.storage.archive.ArchiveScrubber;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.bridge.LoopBridge;
import dev.mailrun.transport.client.ClusterClient;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import dev.mailrun.transport.peer.PeerMessenger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One node of a cluster, without HTTP. It is constructed and used on its loop, and is deterministic
 * given its {@link NodeEnvironment}.
 */
public final class Node {
  private static final long DISK_CHECK_PERIOD_NANOS = SECONDS.toNanos(1);
  private static final long REPLAY_POLL_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_FORWARDED_REQUESTS = 32_768;
  private static final long MAX_FORWARDED_BYTES = 128 << 20;

  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final TurnScheduler turns;
  private final TurnScheduler forwardingTurns;
  private final Partitions partitions;
  private final ClusterMember member;
  private final Dispatcher dispatcher;
  private final RequestHandler requestHandler;
  private final ClientService clientService;
  private final ClusterClient client;
  private final WorkerDiscovery workerDiscovery;
  private final BackupService backups;
  private PartitionPolicy policy;
  private @Nullable ReplicaHost replicaHost;
  private @Nullable DiskScrubber scrubber;
  private long mapVersion;
  private long freeDiskBytes;
  private boolean warmingUp;
  private IntSupplier cpuLoadMeter = () -> 0;
  private DoubleSupplier utilizationMeter = () -> 0.5;

  public Node(NodeConfig config, NodeEnvironment environment) {
    this.config = config;
    this.environment = environment;
    turns = new TurnScheduler(environment.loop());
    forwardingTurns = new TurnScheduler(environment.loop());
    policy = config.policy().toBuilder().setStateMachineVersion(1).build();
    PartitionContext context = createPartitionContext();
    partitions = new Partitions(context, config.resources().runCacheBytes());
    context
        .metrics()
        .addGauge(
            "mailrun.clock.step.seconds",
            "How far true time is ahead of cluster time if the wall clocks are right",
            () -> context.time().getPossibleLagMillis() / 1e3);
    context.metrics().addGauge("mailrun.disk.free.bytes", "Free disk space", () -> freeDiskBytes);
    context
        .metrics()
        .addGauge(
            "mailrun.timeouts.held",
            "1 while the cluster's timeouts are held",
            () -> policy.getTimeoutsHeld() ? 1 : 0);
    member = createMember(partitions);
    context.confirmer().setPropagationSource(member.getMessenger()::getPropagationNanos);
    context
        .metrics()
        .addGauge(
            "mailrun.host.critical.groups",
            "Groups that have no majority without this node's host",
            this::countGroupsThatNeedThisHost);
    context
        .metrics()
        .addGauge(
            "mailrun.region.critical.groups",
            "Groups that have no majority without this node's region",
            this::countGroupsThatNeedThisRegion);
    context
        .metrics()
        .addGauge(
            "mailrun.disk.waiting",
            "1 while a replica without a leader does not count because of its disk",
            () -> member.getDiskState() == DiskState.DISK_STATE_OK ? 0 : 1);
    context
        .metrics()
        .addGauge(
            "mailrun.disk.late.marks",
            "Clients that knew a later state of this node after it had begun to serve",
            () -> replicaHost == null ? 0 : replicaHost.getDiskVerifier().getLateMarkCount());
    context
        .metrics()
        .addGauge(
            "mailrun.erasure.pending.seconds",
            "The age of the oldest erasure whose bytes may still be on this node's disk",
            () -> scrubber == null ? 0 : scrubber.getPendingMillis() / 1e3);
    member.setLoadSource(new PartitionLoads(partitions));
    dispatcher = new Dispatcher(environment.loop(), turns, context.metrics(), context.limits());
    partitions.addLeadershipListener(dispatcher::onLeadershipStart);
    dispatcher.setBackgroundSource(partitions::canBackgroundWorkYield);
    var admission = new AdmissionControl(context, dispatcher);
    admission.setPropagationSource(member.getMessenger()::getMaxPropagationNanos);
    requestHandler = new RequestHandler(partitions, dispatcher, admission, () -> mapVersion);
    clientService =
        new ClientService(
            context,
            requestHandler,
            dispatcher,
            environment.networks().authorizer(),
            member::getMap,
            member::getForwarderVerifier);
    clientService.enableRelaying(environment.networks().client());
    client =
        createClient(
            environment.loop(),
            environment.networks().client(),
            clientService::createSession,
            FrameBatcher.attachTo(forwardingTurns),
            environment.random());
    workerDiscovery =
        new WorkerDiscovery(
            environment.loop(), environment.random(), member.getMessenger(), dispatcher);
    partitions.setWorkerSource(workerDiscovery::requestLeadersWorker);
    backups =
        new BackupService(
            environment,
            member,
            partitions,
            client,
            this::openBackupSession,
            this::getDiskVerifier);
  }

  /**
   * Recovers the node's replicas and opens the peer port. The client port opens once the log is
   * replayed: until then, clients' handshakes and retries would only compete for a cold JVM.
   *
   * @param onServing runs on the loop when the client port is open
   */
  public void start(Runnable onServing) throws IOException {
    var router = new DeliveryRouter(client);
    dispatcher.setRouter(router);
    partitions.start(member.getClock(), router);
    var lingerPolicy =
        new LingerPolicy(
            environment.loop(),
            turns,
            forwardingTurns,
            member.getClock(),
            new LingerPolicy.Load(
                partitions::estimateLiveCommandCount,
                requestHandler.getClientArrivals(),
                utilizationMeter),
            config.resources().maxLinger());
    turns.addStage(TurnScheduler.Phase.SEND, lingerPolicy::update);
    new IndexGauges(partitions, dispatcher::hasNoWorker).start();
    workerDiscovery.start();
    backups.start();
    startScrubbing();
    checkFreeDiskSpace();
    member.addMapListener(this::adoptMap);
    member.start();
    clientService.enableDiskMarks(new DiskMarkExchange(member, environment, this::getDiskVerifier));
    clientService.enableProbes(member, environment);
    clientService.setClocks(member.getClock(), environment.clocks().wallMillis());
    openClientPortAfterReplay(onServing);
  }

  private void startScrubbing() {
    NodeEnvironment.Storage storage = environment.storage();
    var scrubs =
        new ScrubService(
            environment.loop(),
            storage.copier(),
            new ArchiveScrubber(storage.store(), environment.random().nextLong())::verifyBlocks,
            new ScrubService.Redundancy(
                this::canGroupsSpareNode, this::countEarlierNodes, member::probeRedundancy),
            environment.onFatalError());
    NodeMetrics metrics = partitions.getContext().metrics();
    metrics.addGauge(
        "mailrun.archive.verified.bytes",
        "The bytes of archive files that this process has verified in the background",
        scrubs::getVerifiedBytes);
    metrics.addGauge(
        "mailrun.archive.damaged",
        "1 if an archive file is damaged, until the node stops for a refill",
        () -> scrubs.hasFoundDamage() ? 1 : 0);
    backups.setDamageListener(scrubs::reportDamage);
    member.setDamageSource(scrubs::hasFoundDamage);
    scrubs.scheduleStep();
  }

  private boolean canGroupsSpareNode() {
    ReplicaManager replicas = member.findReplicas();
    return replicas != null && replicas.canGroupsSpareNode();
  }

  private int countEarlierNodes() {
    ClusterMap map = member.getMap();
    return map == null
        ? 0
        : (int) map.getNodesList().stream().filter(n -> n.getId() < member.getNodeId()).count();
  }

  private void openClientPortAfterReplay(Runnable onServing) {
    if (member.isReplaying()) {
      environment.loop().schedule(REPLAY_POLL_NANOS, () -> openClientPortAfterReplay(onServing));
      return;
    }
    try {
      environment
          .networks()
          .client()
          .listen(config.clientListenAddress(), clientService::createSession);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    dispatcher.onClientPortOpened();
    onServing.run();
  }

  /** Returns a client that reaches every run of the cluster, for use on the node's loop. */
  public ClusterClient getClient() {
    return client;
  }

  /**
   * Creates a client like {@link #getClient} that is confined to another {@code loop}, as {@code
   * network} is.
   *
   * @return completes on {@code loop}
   */
  CompletableFuture<ClusterClient> createClientOn(EventLoop loop, Network network) {
    var bridge =
        new LoopBridge(
            environment.loop(),
            loop,
            LoopBridge.Settings.DEFAULT.withWindowBytes(LoopbackNetwork.HIGH_WATER_BYTES));
    var random = new SplittableRandom(environment.random().nextLong());
    CompletableFuture<ClusterClient> created =
        CompletableFuture.supplyAsync(
            () ->
                createClient(
                    loop,
                    network,
                    () -> bridge.accept(clientService::createSession),
                    FrameBatcher.createAdaptive(loop),
                    random),
            loop);
    Consumer<ClusterMap> mapListener =
        map -> {
          Consumer<ClusterClient> update = createMapUpdate(map);
          loop.execute(() -> update.accept(created.resultNow()));
        };
    member.addMapListener(mapListener);
    Optional.ofNullable(member.getMap()).ifPresent(mapListener);
    return created;
  }

  /** Returns the number of commands that this node has proposed since it started. */
  public long getProposedCommandCount() {
    return partitions.getProposedCommandCount();
  }

  public BackupService getBackups() {
    return backups;
  }

  /** Starts this node's part in a backup. */
  public BackupSession openBackupSession(String backupId) {
    return new BackupSession(
        backupId, partitions, dispatcher.listAttachedBuilds(), backups::reportDamage);
  }

  /** A node that is warming up asks for no leadership, but votes and can be elected. */
  void setWarmingUp(boolean warmingUp) {
    this.warmingUp = warmingUp;
  }

  /** Sets the source of the CPU load in percent, which is 0 on virtual time. */
  void setCpuLoadMeter(CpuLoadMeter meter) {
    cpuLoadMeter = meter::pollLoadPercent;
    partitions.setLoopMeter(meter::readLoopBusyNanos);
    dispatcher.setLoopMeter(meter::readLoopBusyNanos);
  }

  /** Sets, before {@link #start}, the utilization that the linger follows. It is otherwise 0.5. */
  public void setUtilizationMeter(DoubleSupplier utilizationMeter) {
    this.utilizationMeter = utilizationMeter;
  }

  public ClusterMember getClusterMember() {
    return member;
  }

  /** A cluster in one region is not meant to survive its loss. */
  private int countGroupsThatNeedThisRegion() {
    ClusterMap map = member.getMap();
    if (map == null) {
      return 0;
    }
    var topology = new Topology(map);
    NodeInfo self = topology.findNode(member.getNodeId());
    return self == null || !new FailureDomains(map.getNodesList()).hasSeveralRegions()
        ? 0
        : Regions.assessLoss(self.getRegion(), map.getNodesList(), topology.listGroups())
            .criticalGroupCount();
  }

  private int countGroupsThatNeedThisHost() {
    ClusterMap map = member.getMap();
    if (map == null) {
      return 0;
    }
    var topology = new Topology(map);
    var domains = new FailureDomains(map.getNodesList());
    NodeInfo self = topology.findNode(member.getNodeId());
    return self == null
        ? 0
        : domains
            .countGroupsByCriticalHost(topology.listGroups())
            .getOrDefault(domains.getHost(self), 0);
  }

  private PartitionContext createPartitionContext() {
    return new PartitionContext(
        environment.loop(),
        turns,
        new NodeTime(environment.loop(), turns, environment.clocks().monotonicNanos()),
        new DeadlineConfirmer(environment.loop(), turns),
        environment.storage().store(),
        environment.storage().prefetcher(),
        environment.storage().scanner(),
        environment.storage().searcher(),
        () -> policy,
        new NodeMetrics(environment.meterRegistry(), environment.loop()),
        config.limits(),
        new ReadBudget(environment.loop(), turns, config.limits().readBudgetBytes()));
  }

  private ClusterMember createMember(StateMachine.Factory stateMachines) {
    var memberEnvironment =
        new MemberEnvironment(
            environment.loop(),
            turns,
            environment.networks().peer(),
            environment.random(),
            environment.secretRandom(),
            environment.clocks(),
            environment.storage().directory(),
            environment.storage().fileWriter(),
            environment.onFatalError());
    return new ClusterMember(
        config.member(),
        memberEnvironment,
        this::openReplicas,
        PartitionEngine.STATE_MACHINE_VERSION,
        Policies.toInitialSettings(config.policy()),
        stateMachines);
  }

  private ReplicaManager openReplicas(
      int nodeId, PeerMessenger messenger, StateMachine.Factory stateMachines) {
    NodeEnvironment.Storage storage = environment.storage();
    var hostEnvironment =
        new HostEnvironment(
            environment.loop(),
            turns,
            messenger,
            storage.directory(),
            storage
                .stateDirectory()
                .openFile(requireNonNull(member.getMap()).getClusterId(), nodeId),
            storage.store(),
            new HostExecutors(
                storage.walWriter(),
                storage.fileWriter(),
                storage.stateFileSyncer(),
                storage.storeWriter(),
                storage.storeFlusher(),
                storage.scanner(),
                storage.copier()),
            environment.random(),
            environment.onFatalError());
    ReplicaHost host =
        ReplicaHost.open(nodeId, config.replication(), hostEnvironment, stateMachines);
    replicaHost = host;
    scrubber =
        host.enableScrubbing(
            new NodeErasurePolicy(
                () -> requireNonNull(member.getMap()).getSettings(),
                environment.clocks().wallMillis()));
    host.setFitnessInputs(
        new NodeFitnessInputs(
            environment,
            workerDiscovery,
            clientService.getReachability(),
            () -> warmingUp,
            cpuLoadMeter));
    host.start();
    return host;
  }

  private @Nullable DiskVerifier getDiskVerifier() {
    return replicaHost == null ? null : replicaHost.getDiskVerifier();
  }

  private ClusterClient createClient(
      EventLoop loop,
      Network remoteNetwork,
      Supplier<ConnectionHandler> localSessions,
      FrameBatcher batcher,
      RandomGenerator random) {
    var network =
        new LoopbackNetwork(loop, remoteNetwork, config.member().clientAddress(), localSessions);
    return new ClusterClient(
        new NodeConnection.Context(loop, network, batcher),
        random,
        new ClusterClient.Settings(
            List.of(),
            environment.networks().nodeToken(),
            MAX_FORWARDED_REQUESTS,
            MAX_FORWARDED_BYTES));
  }

  private void adoptPolicy(PartitionPolicy next) {
    ClusterSettings configured = Policies.toInitialSettings(config.policy());
    if (next.getSettingsRevision() != policy.getSettingsRevision()
        && !configured.equals(Policies.toInitialSettings(next))
        && !configured.equals(Policies.toInitialSettings(PartitionEngine.DEFAULT_POLICY))) {
      LoggerFactory.getLogger(Node.class)
          .warn(
              "The cluster's settings override this node's run-retention, history-retention, run-quota, key-buffer-timeout and erasure-timeout; see 'mailrun cluster settings'");
    }
    policy = next;
  }

  private void adoptMap(ClusterMap map) {
    mapVersion = map.getVersion();
    adoptPolicy(Policies.derivePolicy(map, config.policy()));
    turns.requestTurn();
    createMapUpdate(map).accept(client);
    workerDiscovery.updateMap(map, member.getNodeId());
  }

  private Consumer<ClusterClient> createMapUpdate(ClusterMap map) {
    ByteString nodeHello = member.getForwarderVerifier().createNodeHello();
    return target -> {
      target.setNodeHello(nodeHello);
      target.updateMap(map);
    };
  }

  private void checkFreeDiskSpace() {
    NodeEnvironment.Storage storage = environment.storage();
    storage
        .scanner()
        .execute(
            () -> {
              long freeBytes = storage.directory().getDisk().getFreeBytes();
              environment.loop().execute(() -> onFreeDiskSpace(freeBytes));
            });
  }

  private void onFreeDiskSpace(long freeBytes) {
    freeDiskBytes = freeBytes;
    backups.setDiskNearlyFull(freeBytes < config.resources().minFreeDiskBytes());
    if (replicaHost != null) {
      replicaHost.setDiskNearlyFull(freeBytes < config.resources().minFreeDiskBytes());
    }
    environment.loop().schedule(DISK_CHECK_PERIOD_NANOS, this::checkFreeDiskSpace);
  }

  private record PartitionLoads(Partitions partitions) implements LoadSource {
    @Override
    public long getCommandCount(int partitionId) {
      return partitions.getCommandCount(partitionId);
    }

    @Override
    public SettingsReport getSettingsReport(int partitionId) {
      return partitions.getSettingsReport(partitionId);
    }
  }
}
