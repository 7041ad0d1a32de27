package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.NodeLocation;
import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.InitRequest;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.server.environment.Authorizer;
import dev.mailrun.server.environment.NodeEnvironment;
import dev.mailrun.server.rpc.LoopbackNetwork;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.archive.ArchiveSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.directory.StateDirectory;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.storage.wal.WalSettings;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import dev.mailrun.transport.netty.NettyEventLoop;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM compile a leader's hot paths before the node leads. It puts a temporary one-node
 * cluster under load, on a loop of its own and in memory, so it shares no file, socket or object
 * with the real node. See journal/turns.md.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** A node that has proposed this many commands leads under load, and needs its cores. */
  private static final long MAX_REAL_COMMANDS = 1_000;

  private static final String THREAD_NAME = "mailrun-warm-up";

  private static final String PEER_ADDRESS = "warm-up:2";
  private static final String CLIENT_ADDRESS = "warm-up:1";
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long RETENTION_MILLIS = 1_000;
  private static final ReplicationSettings.Log LOG_SETTINGS =
      new ReplicationSettings.Log(
          new WalSettings(1 << 20, 2), 2 << 20, 2 << 20, 4 << 20, 0, 1 << 20);

  private final CompletableFuture<Long> completedRunCount = new CompletableFuture<>();
  private final NettyEventLoop loop =
      new NettyEventLoop(THREAD_NAME, completedRunCount::completeExceptionally);
  private final ExecutorService executor;
  private final Network network = new MemoryNetwork();
  private final ArchiveStore store =
      new ArchiveStore(
          new MemoryStateStore(), new MemoryDisk(), ArchiveSettings.DEFAULT, new SecureRandom());
  private final WarmUpLoad load = new WarmUpLoad(loop);

  /** {@code executor} runs the temporary node's blocking tasks, and is shut down at the end. */
  WarmUp(ExecutorService executor) {
    this.executor = executor;
  }

  static ExecutorService createExecutor() {
    return Executors.newFixedThreadPool(
        1, Thread.ofPlatform().name(THREAD_NAME).daemon().factory());
  }

  /** Returns whether the calling thread belongs to a temporary node. */
  public static boolean isCurrentThread() {
    return Thread.currentThread().getName().startsWith(THREAD_NAME);
  }

  /**
   * Runs for {@code duration} once {@code node} has caught up, which needs the same cores, unless
   * it gets load. It is called on {@code nodeLoop}.
   */
  static void scheduleBeside(Node node, EventLoop nodeLoop, Duration duration) {
    ClusterMember member = node.getClusterMember();
    if (hasLoad(node)) {
      node.setWarmingUp(false);
    } else if (member.isReady() || member.getNodeId() == 0) {
      new WarmUp(createExecutor()).runBeside(node, nodeLoop, duration);
    } else {
      nodeLoop.schedule(POLL_INTERVAL_NANOS, () -> scheduleBeside(node, nodeLoop, duration));
    }
  }

  private static boolean hasLoad(Node node) {
    return node.getProposedCommandCount() > MAX_REAL_COMMANDS;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // whenComplete receives every failure.
  private void runBeside(Node node, EventLoop nodeLoop, Duration duration) {
    start()
        .whenCompleteAsync(
            (runCount, failure) -> {
              if (failure == null) {
                LOG.info("The warm-up has ended after {} synthetic runs", runCount);
              } else {
                LOG.warn("The warm-up failed; the node is slower until it has had load", failure);
              }
            },
            nodeLoop);
    stopWhenDue(node, nodeLoop, nodeLoop.getNanoTime() + duration.toNanos());
  }

  private void stopWhenDue(Node node, EventLoop nodeLoop, long endNanos) {
    if (nodeLoop.getNanoTime() - endNanos >= 0 || hasLoad(node)) {
      node.setWarmingUp(false);
      stop();
    } else {
      nodeLoop.schedule(POLL_INTERVAL_NANOS, () -> stopWhenDue(node, nodeLoop, endNanos));
    }
  }

  /** Returns the number of runs that complete before {@link #stop}, or the first failure. */
  CompletableFuture<Long> start() {
    loop.execute(this::startNode);
    return completedRunCount.whenComplete(
        (_, _) -> {
          loop.close();
          executor.execute(store::close);
          executor.shutdown();
        });
  }

  long getCompletedRunCount() {
    return load.getCompletedRunCount();
  }

  /** Any thread may call it. It does not block. */
  void stop() {
    loop.execute(() -> completedRunCount.complete(load.getCompletedRunCount()));
  }

  private void startNode() {
    var node = new Node(createConfig(), createEnvironment());
    try {
      node.start(() -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    formCluster(node.getClusterMember());
  }

  private void formCluster(ClusterMember member) {
    if (member.isReady()) {
      network.connect(CLIENT_ADDRESS, load);
      return;
    }
    InitRequest.Builder init =
        InitRequest.newBuilder()
            .setReplicationFactor(3)
            .setPartitionCount(4)
            .setExpectedNodeCount(1);
    member
        .getAdmin()
        .execute(
            AdminRequest.newBuilder().setInit(init).build(),
            _ -> loop.schedule(POLL_INTERVAL_NANOS, () -> formCluster(member)));
  }

  private static NodeConfig createConfig() {
    ReplicationSettings defaults = ReplicationSettings.DEFAULT;
    return new NodeConfig(
        new MemberSettings(
            "warm-up",
            NodeLocation.UNKNOWN,
            PEER_ADDRESS,
            PEER_ADDRESS,
            CLIENT_ADDRESS,
            CLIENT_ADDRESS,
            List.of(),
            ClusterTimeouts.DEFAULT),
        CLIENT_ADDRESS,
        PartitionEngine.DEFAULT_POLICY.toBuilder()
            .setRunRetentionMs(RETENTION_MILLIS)
            .setHistoryRetentionMs(RETENTION_MILLIS)
            .build(),
        new ReplicationSettings(
            defaults.tickInterval(),
            defaults.raft(),
            LOG_SETTINGS,
            defaults.apply(),
            defaults.snapshots(),
            ReplicationSettings.DiskVerification.DEFAULT),
        new NodeConfig.Resources(0, 0, Duration.ofMillis(1)));
  }

  private NodeEnvironment createEnvironment() {
    return new NodeEnvironment(
        loop,
        SystemMonotonicClock.createMachineClocks(),
        new SplittableRandom(),
        new NodeEnvironment.Networks(network, network, Authorizer.OPEN, ""),
        new NodeEnvironment.Storage(
            DataDirectory.open(new MemoryDisk()),
            StateDirectory.NONE,
            store,
            executor,
            executor,
            executor,
            executor,
            executor,
            executor,
            executor,
            executor,
            executor),
        new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
        completedRunCount::completeExceptionally);
  }

  private final class MemoryNetwork implements Network {
    private final Map<String, Supplier<ConnectionHandler>> listenersByAddress = new HashMap<>();

    @Override
    public Connection connect(String address, ConnectionHandler handler) {
      var listener = Objects.requireNonNull(listenersByAddress.get(address), address);
      return new LoopbackNetwork(loop, this, address, listener).connect(address, handler);
    }

    @Override
    public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) {
      listenersByAddress.put(address, handlerFactory);
      return () -> listenersByAddress.remove(address);
    }
  }
}
