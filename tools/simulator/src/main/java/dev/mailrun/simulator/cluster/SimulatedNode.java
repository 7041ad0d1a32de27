package dev.mailrun.simulator.cluster;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.peer.FencedException;
import dev.mailrun.cluster.time.MachineClocks;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.server.Node;
import dev.mailrun.server.NodeConfig;
import dev.mailrun.server.SystemMonotonicClock;
import dev.mailrun.server.environment.Grant;
import dev.mailrun.server.environment.NodeEnvironment;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedIoLoops;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.directory.ConfirmationRequest;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.directory.StateDirectory;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.transport.Network;
import dev.mailrun.transport.bridge.BridgedNetwork;
import dev.mailrun.transport.bridge.LoopBridge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A machine that runs the production {@link Node}. A fatal error of the node fails the simulation,
 * unless it is an injected I/O error or an expected fencing.
 */
public final class SimulatedNode {
  private static final Latency READ_LATENCY = Latency.ofMicros(20, 500);
  private static final Latency FLUSH_LATENCY = Latency.ofMillis(2, 50);
  private static final Duration MAX_POWER_LOSS_DELAY = Duration.ofMillis(300);

  private final Scheduler scheduler;
  private final Machine machine;
  private final NodeConfig config;
  private final SplittableRandom random;
  private final Latency healthyDiskLatency;
  private NodeStorage storage = NodeStorage.createEmpty();
  private @Nullable MemoryDisk witnessDisk;
  private MemoryDisk stateDisk = new MemoryDisk();
  private boolean isStateOnOtherDevice = true;
  private KeyValueReader store = storage.store();
  private final ColdReads coldReads = new ColdReads();
  private Latency readLatency = READ_LATENCY;
  private @Nullable Latency slowDiskLatency;
  private boolean hasSpareCpu;
  private @Nullable SimulatedProcess process;
  private @Nullable Node node;
  private @Nullable NodeBackups backups;
  private SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private String nodeToken = "first-token";
  private boolean ioErrorsExpected;
  private boolean corruptionExpected;
  private boolean fencingExpected;
  private boolean powerLossPending;
  private boolean shuttingDown;
  private long startNanos;
  private int lastNodeId;
  private int startCount;
  private long earlierCommandCount;

  SimulatedNode(
      Scheduler scheduler,
      Machine machine,
      NodeConfig config,
      Latency diskLatency,
      SplittableRandom random) {
    this.scheduler = scheduler;
    this.machine = machine;
    this.config = config;
    this.random = random;
    this.healthyDiskLatency = diskLatency;
  }

  public Machine getMachine() {
    return machine;
  }

  /** Returns null while the node is down. */
  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /** Returns whether the current process has opened its disk, which follows {@link #start}. */
  public boolean hasOpenedDisk() {
    return node != null;
  }

  /** Returns null while the node is down or starting. */
  public @Nullable ClusterMember getMember() {
    return node == null ? null : node.getClusterMember();
  }

  /** Returns the ID of the running or the last process that had one, or else 0. */
  public int getLastNodeId() {
    ClusterMember member = getMember();
    return member != null && member.getNodeId() != 0 ? member.getNodeId() : lastNodeId;
  }

  /** Returns the empty string in a cluster without zones. */
  public String getZone() {
    return config.member().location().zone();
  }

  /** Returns whether the node runs, and its own map has it as a member that is not leaving. */
  public boolean isServing() {
    ClusterMember member = getMember();
    ClusterMap map = member == null ? null : member.getMap();
    NodeInfo self = map == null ? null : new Topology(map).findNode(getLastNodeId());
    return self != null && self.getIntent() == NodeIntent.NODE_INTENT_SERVE;
  }

  /** Returns the ID that the nodes of one host share, or 0 if each node has its own host. */
  public long getHostBootId() {
    return config.member().location().bootId();
  }

  boolean isPaused() {
    return process != null && process.isPaused();
  }

  public boolean isReady() {
    return node != null && node.getClusterMember().isReady();
  }

  /** Returns false for a node that is down, has not joined or knows that it was removed. */
  public boolean isInMap() {
    ClusterMember member = getMember();
    ClusterMap map = member == null ? null : member.getMap();
    return member != null
        && map != null
        && map.getNodesList().stream().anyMatch(info -> info.getId() == member.getNodeId());
  }

  public List<ReplicaStatus> listReplicas() {
    return node == null ? List.of() : node.getClusterMember().listReplicas();
  }

  /** Returns the commands that all processes on this machine have proposed. */
  public long getProposedCommandCount() {
    return earlierCommandCount + (node == null ? 0 : node.getProposedCommandCount());
  }

  /** Returns a gauge of the running process. */
  public long readGauge(String name) {

    return (long) meters.get(name).gauge().value();
  }

  NodeConfig getConfig() {
    return config;
  }

  public int getStartCount() {
    return startCount;
  }

  public Duration getUptime() {
    return Duration.ofNanos(process == null ? 0 : scheduler.getNowNanos() - startNanos);
  }

  public NodeStorage getStorage() {
    return storage;
  }

  /** Returns the store of the running or the last process. */
  public KeyValueReader getStore() {
    return store;
  }

  /** Kills the node first if it is running. */
  public void replaceStorage(NodeStorage newStorage) {
    kill();
    storage = newStorage;
    corruptionExpected = true;
  }

  /** Makes later processes run with a witness directory. */
  public void addWitnessDirectory() {
    witnessDisk = new MemoryDisk();
  }

  /** Makes later processes back up continuously. */
  void enableBackups(NodeBackups newBackups) {
    backups = newBackups;
  }

  /** Stops the node, and mounts its volume on a machine that has no state file of it. */
  public void moveVolume() {
    losePower();
    scheduler.trace(this, "moves to another machine");
    witnessDisk = witnessDisk == null ? null : new MemoryDisk();
    stateDisk = new MemoryDisk();
  }

  /** Makes later processes find their state file on the disk of their data directory. */
  public void moveStateFileToDataDisk() {
    isStateOnOtherDevice = false;
  }

  /** Returns the disk of the state file, as a snapshot of the whole machine includes it. */
  public MemoryDisk copyStateDisk() {
    return stateDisk.copyBlocks();
  }

  /** Kills the node first if it is running. */
  public void replaceStateDisk(MemoryDisk snapshot) {
    kill();
    stateDisk = snapshot;
  }

  /** Runs {@code mailrun confirm-disk}. */
  public void confirmDisk() {
    scheduler.trace(this, "has its disk confirmed");
    if (node != null) {
      new ConfirmationRequest(storage.disk()).submit();
      return;
    }
    storage.disk().setCapacityBytes(1L << 40);
    try (DataDirectory directory = DataDirectory.open(storage.disk())) {
      directory.confirmIntact();
    }
  }

  /** Delays every batch of store reads; null restores the healthy latency. */
  public void setSlowReadLatency(@Nullable Latency latency) {
    readLatency = latency == null ? READ_LATENCY : latency;
  }

  /** Makes each run that the node loads occupy its reading thread for {@code duration}. */
  public void setRunLoadDuration(Duration duration) {
    coldReads.setNanosPerRun(duration.toNanos());
  }

  /** Makes every process of this node measure an idle machine, so that it never lingers. */
  public void reserveSpareCpu() {
    hasSpareCpu = true;
  }

  /** Delays every write; null restores the healthy latency. */
  public void setSlowDiskLatency(@Nullable Latency latency) {
    slowDiskLatency = latency;
  }

  /** Replaces the token with which nodes authenticate each other. The node must be down. */
  public void setNodeToken(String token) {
    nodeToken = token;
  }

  /** Clients and workers have no token and every permission, or a token that is its own prefix. */
  private Grant getGrant(String token) {
    if (token.endsWith("/")) {
      return new Grant(token, EnumSet.range(Permission.SEND, Permission.OPERATE), token);
    }
    return token.isEmpty() || token.equals(nodeToken) ? Grant.ALL : Grant.NONE;
  }

  /** Lets the node stop at an I/O error, until it is next started. */
  public void expectIoErrors() {
    ioErrorsExpected = true;
  }

  /** Lets the node stop when a peer denies its right to its node ID. */
  public void expectFencing() {
    fencingExpected = true;
  }

  /** Runs {@code task} on the node's loop, or drops it if the node is down. */
  public void execute(Consumer<Node> task) {
    Node target = node;
    if (process != null && target != null) {
      process.execute(() -> task.accept(target));
    }
  }

  /** Does nothing if the node is running. */
  public void start() {
    if (process != null) {
      return;
    }
    scheduler.trace(this, "starts");
    startCount++;
    ioErrorsExpected = false;
    storage.disk().setCapacityBytes(1L << 40);
    startNanos = scheduler.getNowNanos();
    SimulatedProcess started = machine.startProcess(this::onFatalError);
    if (random.nextBoolean()) {
      started.addJobThreads();
    }
    process = started;
    started.execute(() -> startNode(started));
  }

  private void startNode(SimulatedProcess loop) {
    meters = new SimpleMeterRegistry();
    meters.config().meterFilter(MeterFilter.denyUnless(id -> id.getType() == Meter.Type.GAUGE));
    var environment =
        new NodeEnvironment(
            loop,
            new MachineClocks(
                machine.getClock()::getWallMillis,
                new SystemMonotonicClock(machine.getClock()::readLinuxClock),
                machine.getClock().getBootId()),
            loop.createRandom(),
            createNetworks(loop),
            new NodeEnvironment.Storage(
                DataDirectory.open(storage.disk(), witnessDisk),
                new StateDirectory(stateDisk, isStateOnOtherDevice, "data"),
                openStore(),
                loop.createThread(() -> getWriteLatency(healthyDiskLatency)),
                loop.createThread(() -> getWriteLatency(healthyDiskLatency)),
                loop.createThread(() -> READ_LATENCY),
                loop.createThread(() -> getWriteLatency(FLUSH_LATENCY)),
                loop.createThread(() -> getWriteLatency(healthyDiskLatency)),
                loop.createThread(() -> coldReads.chargeLookups(readLatency)),
                loop.createThread(() -> readLatency),
                loop.createThread(() -> readLatency),
                loop.createThread(() -> getWriteLatency(readLatency))),
            meters,
            failure -> {
              // Production halts here, so the rest of the current task must not run.
              throw new IllegalStateException("fatal error", failure);
            });
    Node started = new Node(config, environment);
    // A process without job threads stands for a busy machine of one core, on which it lingers.
    started.setUtilizationMeter(() -> hasSpareCpu || loop.needsJobThreads() ? 0 : 1);
    try {
      started.start(() -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (backups != null) {
      backups.enable(started, loop);
    }
    node = started;
  }

  /** Draws the number of I/O loops. Small windows make a few frames pause a connection. */
  private NodeEnvironment.Networks createNetworks(SimulatedProcess loop) {
    int ioLoopCount = random.nextInt(3);
    var ioLoops = new SimulatedIoLoops(loop, ioLoopCount);
    var settings =
        new LoopBridge.Settings(
            random.nextBoolean() ? 4 << 10 : 64 << 10,
            failure -> {
              throw new IllegalStateException("a frame failed", failure);
            });
    Supplier<Network> networks =
        () -> ioLoopCount == 0 ? loop : new BridgedNetwork(loop, ioLoops, settings);
    return new NodeEnvironment.Networks(networks.get(), networks.get(), this::getGrant, nodeToken);
  }

  /** Replaces a corrupt store by an empty one, as a real process does. */
  private ArchiveStore openStore() {
    ArchiveStore opened;
    try {
      opened = SimulatedStores.openStore(storage, backups, coldReads, random);
    } catch (CorruptionException e) {
      if (!corruptionExpected) {
        throw e;
      }
      scheduler.trace(this, "replaces its store after", e);
      storage = storage.withEmptyStore();
      opened = SimulatedStores.openStore(storage, backups, coldReads, random);
    }
    corruptionExpected = false;
    store = opened;
    return opened;
  }

  private Latency getWriteLatency(Latency healthyLatency) {
    return slowDiskLatency == null ? healthyLatency : slowDiskLatency;
  }

  private void onFatalError(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    boolean expected =
        cause instanceof FencedException
            ? fencingExpected
            : ioErrorsExpected && cause instanceof IOException;
    if (!expected) {
      throw new Violation("crash", this + " stopped", failure);
    }
    scheduler.trace(this, "stops after", cause);
    stop(powerLossPending);
  }

  public void kill() {
    stop(false);
  }

  /** Also loses the unsynced writes of a process that was killed earlier. */
  public void losePower() {
    stop(true);
  }

  /** Cuts the power between two disk operations of a blocking call, or else after a delay. */
  public void losePowerDuringIo() {
    SimulatedProcess target = process;
    if (target == null) {
      return;
    }
    expectIoErrors();
    powerLossPending = true;
    storage.disk().failAfter(random.nextInt(8));
    target.schedule(MAX_POWER_LOSS_DELAY.toNanos(), this::losePower);
  }

  /** Hands over the leaderships and exits. */
  public void shutDown() {
    if (!shuttingDown) {
      shuttingDown = true;
      execute(target -> target.getClusterMember().shutDown(this::kill));
    }
  }

  private void stop(boolean powerLost) {
    if (process != null) {
      scheduler.trace(this, powerLost ? "loses power" : "exits");
      if (powerLost) {
        process.losePower();
      } else {
        process.kill();
      }
    }
    if (powerLost) {
      machine.getClock().resetMonotonicClock();
    }
    lastNodeId = getLastNodeId();
    earlierCommandCount = getProposedCommandCount();
    process = null;
    node = null;
    powerLossPending = false;
    shuttingDown = false;
    storage = storage.afterCrash(powerLost, random);
    for (MemoryDisk disk :
        witnessDisk == null ? List.of(stateDisk) : List.of(stateDisk, witnessDisk)) {
      if (powerLost) {
        disk.losePower(random);
      } else {
        disk.killProcess();
      }
    }
  }

  @Override
  public String toString() {
    return machine.toString();
  }
}
