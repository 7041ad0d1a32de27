package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.cluster.formation.RedundancyProbe;
import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.server.backup.BackupEnvironment;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.server.environment.NodeEnvironment;
import dev.mailrun.server.http.HttpApi;
import dev.mailrun.server.http.HttpSettings;
import dev.mailrun.server.objectstore.ObjectStore;
import dev.mailrun.server.partition.PartitionContext;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.directory.StateDirectory;
import dev.mailrun.storage.disk.FailedReadException;
import dev.mailrun.storage.disk.FileSystemDisk;
import dev.mailrun.storage.recordlog.RecordLogStore;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Node} and its HTTP API on real threads, sockets and disks. Any unexpected exception
 * halts the process, because a node in an unknown state must not vote or answer.
 */
public final class NodeProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final int FATAL_EXIT_STATUS = 70;
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 20;
  private static final String STORE_THREAD = "mailrun-store";
  private static final String FLUSH_THREAD = "mailrun-flush";
  private static final String FILES_THREAD = "mailrun-files";
  private static final String BACKUP_THREAD = "mailrun-backup";
  private static final String SEARCH_THREAD = "mailrun-search";

  /** A search for a label that is not in the page cache waits for a disk read in each slot. */
  private static final int MAX_SEARCH_THREAD_COUNT = 8;

  /**
   * Beside a busy loop, one search thread gets a quarter of a core, and two get 40%. With more
   * threads of a lower priority, a single search would starve.
   */
  private static final int SEARCH_THREADS_PER_CORE = 2;

  private static final String COPY_THREAD = "mailrun-copy";

  /** One can decode blocks while the other waits for the disk. */
  private static final int COPY_THREAD_COUNT = 2;

  /** RocksDB flushes on {@code rocksdb:high}. Its compactions already have the lowest priority. */
  private static final Map<String, Integer> BACKGROUND_NICE_VALUES =
      Map.of(
          STORE_THREAD,
          5,
          "mailrun-tls",
          5,
          FLUSH_THREAD,
          8,
          FILES_THREAD,
          8,
          "rocksdb:high",
          8,
          SEARCH_THREAD,
          5,
          BACKUP_THREAD,
          12,
          COPY_THREAD,
          8);

  /** The optimizing compiler needs 20 s of CPU after a start, and more after each new code path. */
  private static final Map<String, Integer> COMPILER_NICE_VALUES = Map.of("C2 CompilerThre", 12);

  /** The settings that only a real process has. */
  public record Settings(
      Path dataDirectory,
      Path stateDirectory,
      @Nullable Path witnessDirectory,
      StoreSettings store,
      String httpListenAddress,
      HttpSettings http,
      NodeSecurity security,
      Duration warmUp,
      int coreCount,
      @Nullable ObjectStore backupStore,
      BackupSettings backup) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final StoreDirectory storeDirectory;
  private final DamageRecovery damageRecovery;
  private final NodeLoops loops;
  private final NettyEventLoop loop;
  private final Node node;

  private NodeProcess(NodeConfig config, Settings settings) throws IOException {
    ThreadPriorities.setNiceValues(COMPILER_NICE_VALUES);
    storeDirectory = new StoreDirectory(settings.dataDirectory());
    var descriptors = FileDescriptorLimits.readFromProcess();
    damageRecovery =
        new DamageRecovery(
            settings.dataDirectory(),
            Stream.of(settings.stateDirectory(), settings.witnessDirectory())
                .filter(Objects::nonNull)
                .toList());
    FailedReadException storeFailure =
        damageRecovery.recoverUnreadableFile(() -> probeRedundancy(config, settings));
    NodeEnvironment.Storage storage;
    try {
      storage = openStorage(settings, descriptors.getMaxStoreFiles());
    } catch (FailedReadException e) {
      damageRecovery.recordFailure(e);
      throw e;
    }
    if (storeFailure != null) {
      storage.store().reportFailedRead(storeFailure);
    }
    loops = new NodeLoops(settings.coreCount(), descriptors.getMaxConnectionsPerPort(), this::halt);
    loop = loops.getNodeLoop();
    if (descriptors.getMaxConnectionsPerPort() < settings.http().maxConnections()) {
      LOG.warn(
          "The limit of {} open files (ulimit -n) allows only {} connections on each port",
          descriptors.totalCount(),
          descriptors.getMaxConnectionsPerPort());
    }
    var started = new CompletableFuture<Node>();
    loop.execute(
        () -> {
          try {
            startNode(config, settings, storage, started::complete);
          } catch (IOException | RuntimeException e) {
            started.completeExceptionally(e);
          }
        });
    try {
      node = started.join();
    } catch (CompletionException e) {
      loops.close();
      damageRecovery.recordFailure(e);
      throw new IOException(e.getCause() == null ? null : e.getCause().getMessage(), e.getCause());
    }
    ThreadPriorities.setNiceValues(BACKGROUND_NICE_VALUES);
  }

  /** Returns once the node has recovered and listens on all its ports. */
  public static NodeProcess start(NodeConfig config, Settings settings) throws IOException {
    return new NodeProcess(config, settings);
  }

  private static boolean probeRedundancy(NodeConfig config, Settings settings) {
    ClusterMap storedMap =
        RedundancyProbe.readStoredMap(new FileSystemDisk(settings.dataDirectory()));
    var isRedundant = new CompletableFuture<Boolean>();
    try (var probeLoop = new NettyEventLoop("mailrun-probe", isRedundant::completeExceptionally)) {
      var network = new NettyNetwork(probeLoop, settings.security().outboundTls(), null);
      var probe =
          new RedundancyProbe(
              new SeedClient(probeLoop, network), config.member(), isRedundant::complete);
      probeLoop.execute(() -> probe.start(storedMap));
      return isRedundant.join();
    }
  }

  private NodeEnvironment.Storage openStorage(Settings settings, int maxStoreFiles)
      throws IOException {
    Path witnessPath = settings.witnessDirectory();
    DataDirectory directory =
        DataDirectory.open(
            new FileSystemDisk(settings.dataDirectory()),
            witnessPath == null ? null : new FileSystemDisk(witnessPath));
    ArchiveStore store = storeDirectory.openStore(settings.store().withMaxOpenFiles(maxStoreFiles));
    Gauge.builder("mailrun.record.log.usage", ((RecordLogStore) store.getInner())::getLimitUsage)
        .description("The used fraction of the record log's index or file descriptors")
        .register(registry);
    Gauge.builder("mailrun.archive.files", store::getFileCount)
        .description("The files of archived runs")
        .register(registry);
    Gauge.builder("mailrun.archive.bytes", store::getFileBytes)
        .description("The size of the files of archived runs")
        .register(registry);
    return new NodeEnvironment.Storage(
        directory,
        StateDirectory.open(settings.stateDirectory(), settings.dataDirectory()),
        store,
        createExecutor("mailrun-wal"),
        createExecutor("mailrun-state-file"),
        startBackgroundExecutor(STORE_THREAD, 1),
        startBackgroundExecutor(FLUSH_THREAD, 1),
        startBackgroundExecutor(FILES_THREAD, 1),
        createExecutor("mailrun-prefetch", PartitionContext.PREFETCH_THREADS),
        createExecutor("mailrun-scan"),
        startBackgroundExecutor(
            SEARCH_THREAD,
            Math.min(SEARCH_THREADS_PER_CORE * settings.coreCount(), MAX_SEARCH_THREAD_COUNT)),
        startBackgroundExecutor(COPY_THREAD, COPY_THREAD_COUNT));
  }

  private void startNode(
      NodeConfig config,
      Settings settings,
      NodeEnvironment.Storage storage,
      Consumer<Node> onStarted)
      throws IOException {
    NodeSecurity security = settings.security();

    var networks =
        new NodeEnvironment.Networks(
            loops.createNetwork(security.outboundTls(), security.peerServerTls()),
            loops.createNetwork(security.outboundTls(), security.serverTls()),
            security.authorizer(),
            security.nodeToken());
    var random = new SplittableRandom(new SecureRandom().nextLong());
    var newNode =
        new Node(
            config,
            new NodeEnvironment(
                loop,
                SystemMonotonicClock.createMachineClocks(),
                random,
                new SecureRandom(),
                networks,
                storage,
                registry,
                this::halt));

    ObjectStore backupStore = settings.backupStore();
    Executor backupExecutor =
        startBackgroundExecutor(
            BACKUP_THREAD, backupStore == null ? 1 : BackupEnvironment.THREAD_COUNT);
    var cpuLoadMeter = new CpuLoadMeter(loop);
    newNode.setCpuLoadMeter(cpuLoadMeter);
    newNode.setUtilizationMeter(
        new UtilizationMeter(cpuLoadMeter::readLoopNanos, Path.of("/proc"))::pollUtilization);
    newNode.setWarmingUp(settings.warmUp().isPositive());
    newNode.start(
        () -> {
          startHttpApi(newNode, settings);
          if (settings.warmUp().isPositive()) {
            WarmUp.scheduleBeside(newNode, loop, settings.warmUp());
          }
          onStarted.accept(newNode);
        });
    ClusterMember member = newNode.getClusterMember();
    new CorruptStoreCleaner(
            loop,
            storage.copier(),
            storeDirectory,
            () -> {
              ReplicaManager replicas = member.findReplicas();
              return replicas != null && replicas.lacksSpaceForRefill();
            },
            member::hasBeenRecovered,
            member::probeRedundancy)
        .scheduleCheck();
    if (backupStore != null) {
      newNode.getBackups().enable(settings.backup(), backupStore, backupExecutor);
    }
  }

  private void startHttpApi(Node newNode, Settings settings) {
    try {
      HttpApi.start(
          new HttpApi.Environment(
              loop,
              loops.createHttpLoops(newNode, settings.http(), settings.security().outboundTls()),
              newNode.getClusterMember(),
              registry,
              newNode::openBackupSession,
              newNode.getBackups()),
          settings.httpListenAddress(),
          settings.http(),
          settings.security());
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** The components that submit tasks bound how many they have outstanding. */
  private Executor createExecutor(String threadName) {
    return createExecutor(threadName, 1);
  }

  private Executor createExecutor(String threadName, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount,
        Thread.ofPlatform()
            .name(threadName)
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> halt(failure))
            .factory());
  }

  /** Starts the threads at once, because only a running thread can be given a nice value. */
  private Executor startBackgroundExecutor(String threadName, int threadCount) {
    Executor executor = createExecutor(threadName, threadCount);
    for (int index = 0; index < threadCount; index++) {
      CompletableFuture.runAsync(() -> {}, executor).join();
    }
    return executor;
  }

  private void halt(Throwable failure) {
    try {
      LOG.error("The node stops after a fatal error", failure);
      damageRecovery.recordFailure(failure);
    } catch (IOException e) {
      LOG.error("Cannot record the damage for the next start", e);
    } finally {
      Runtime.getRuntime().halt(FATAL_EXIT_STATUS);
    }
  }

  /** Hands over the node's leaderships, flushes its state and closes its ports. */
  @Override
  public void close() {
    var stopped = new CompletableFuture<Boolean>();
    loop.execute(() -> node.getClusterMember().shutDown(() -> stopped.complete(true)));
    if (!stopped.completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, SECONDS).join()) {
      LOG.warn("The graceful shutdown did not finish within {} s", SHUTDOWN_TIMEOUT_SECONDS);
    }
    loops.close();
  }
}
