package dev.mailrun.cli.process;

import com.sun.management.OperatingSystemMXBean;
import dev.mailrun.cli.common.Units;
import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.ReplicationSettings.DiskVerification;
import dev.mailrun.server.NodeConfig;
import dev.mailrun.server.NodeProcess;
import dev.mailrun.storage.StoreSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Every setting of a node, and its translation into the node's configuration. */
final class ServerOptions {
  /** In a container, the JVM reports the container's limit as the total memory. */
  private static final StoreSettings STORE_DEFAULTS =
      StoreSettings.fitMemory(
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());

  private static final PartitionPolicy POLICY = PartitionEngine.DEFAULT_POLICY;

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Default: mailrun-data.")
  private Path dataDirectory = Path.of("mailrun-data");

  @Option(
      names = "--state-dir",
      paramLabel = "DIR",
      description =
          "Holds a small file that reveals a restored --data-dir, and on another disk verifies a"
              + " rebooted one. Default: $XDG_STATE_HOME/mailrun or ~/.local/state/mailrun.")
  private @Nullable Path stateDirectory;

  @Option(
      names = "--disk-verification-timeout",
      paramLabel = "DURATION",
      description =
          "How long a rebooted node waits for evidence that its disk was restored. With 'never',"
              + " no state file, peer or client verifies the disk.")
  private String diskVerificationTimeout = Units.formatDuration(DiskVerification.DEFAULT.timeout());

  @Option(
      names = "--witness-dir",
      paramLabel = "DIR",
      description = "On a disk that is never restored with --data-dir; verifies it after a reboot.")
  private @Nullable Path witnessDirectory;

  @Mixin private NetworkOptions network = new NetworkOptions();

  @Option(
      names = "--run-retention",
      paramLabel = "DURATION",
      description = "How long a closed run's status and reference IDs are kept.")
  private Duration runRetention = Duration.ofMillis(POLICY.getRunRetentionMs());

  @Option(
      names = "--history-retention",
      paramLabel = "DURATION",
      description = "How long a closed run's history and read payloads are kept.")
  private Duration historyRetention = Duration.ofMillis(POLICY.getHistoryRetentionMs());

  @Option(
      names = "--run-quota",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "The size at which a run refuses further events.")
  private long runQuotaBytes = POLICY.getRunQuotaBytes();

  @Option(
      names = "--key-buffer-timeout",
      paramLabel = "DURATION",
      description = "When an event that was buffered at a key becomes a dead letter. Default: 24h.")
  private @Nullable Duration keyBufferTimeout;

  @Option(
      names = "--erasure-timeout",
      paramLabel = "DURATION",
      description = "The time within which erased data leaves the disks. Default: 24h.")
  private @Nullable Duration erasureTimeout;

  @Option(
      names = "--node-timeout",
      paramLabel = "DURATION",
      description = "How long a node may be silent before it counts as dead.")
  private Duration nodeTimeout = ClusterTimeouts.DEFAULT.nodeTimeout();

  @Option(
      names = "--repair-delay",
      paramLabel = "DURATION",
      description = "How long a node stays dead before its replicas are rebuilt elsewhere.")
  private Duration repairDelay = ClusterTimeouts.DEFAULT.repairDelay();

  @Option(
      names = "--run-cache",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "The heap for run records that are not in use.")
  private long runCacheBytes = NodeConfig.Resources.DEFAULT.runCacheBytes();

  @Option(
      names = "--record-index",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "The limit of the record log's index, outside the heap.")
  private long recordIndexBytes = STORE_DEFAULTS.recordIndexBytes();

  @Option(
      names = "--block-cache",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "RocksDB's cache, outside the heap.")
  private long blockCacheBytes = STORE_DEFAULTS.blockCacheBytes();

  @Option(
      names = "--memtable",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "RocksDB's write buffer; up to two exist, outside the heap.")
  private long memtableBytes = STORE_DEFAULTS.memtableBytes();

  /** Has no effect. A configuration of 0.2.0 may contain it. */
  @SuppressWarnings("UnusedVariable")
  @Option(names = "--record-log", arity = "1", hidden = true)
  private boolean recordLog;

  @Option(
      names = "--min-free-disk",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "The free space below which starts and sends are refused.")
  private long minFreeDiskBytes = NodeConfig.Resources.DEFAULT.minFreeDiskBytes();

  @Option(
      names = "--max-linger",
      paramLabel = "DURATION",
      description = "The longest time for which a busy node collects work into one batch.")
  private Duration maxLinger = NodeConfig.Resources.DEFAULT.maxLinger();

  @Option(
      names = "--cores",
      paramLabel = "COUNT",
      description = "The cores for which the node creates threads; 0 means all that it may use.")
  private int coreCount;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description = "How long a node compiles its code under a synthetic load before it leads.")
  private Duration warmUp = Duration.ofSeconds(10);

  @Mixin private BackupOptions backup = new BackupOptions();

  @Mixin private HttpOptions http = new HttpOptions();

  NodeConfig createNodeConfig() throws IOException {
    if (historyRetention.isZero() || runRetention.isZero() || runQuotaBytes == 0) {
      throw new IllegalArgumentException(
          "--run-retention, --history-retention and --run-quota must be positive");
    }
    if (erasureTimeout != null && erasureTimeout.toMillis() == 0) {
      throw new IllegalArgumentException("--erasure-timeout must be at least 1 ms");
    }
    if (keyBufferTimeout != null && keyBufferTimeout.toMillis() == 0) {
      throw new IllegalArgumentException("--key-buffer-timeout must be at least 1 ms");
    }
    if (runRetention.toMillis() < Limits.MIN_RUN_RETENTION_MILLIS) {
      throw new IllegalArgumentException(
          "--run-retention must be at least %d ms, or a delayed request could reach a later run with the same ID"
              .formatted(Limits.MIN_RUN_RETENTION_MILLIS));
    }
    if (historyRetention.compareTo(runRetention) > 0
        && historyRetention.toMillis() != POLICY.getHistoryRetentionMs()) {
      throw new IllegalArgumentException("--history-retention must not exceed --run-retention");
    }
    var timeouts =
        new ClusterTimeouts(ClusterTimeouts.DEFAULT.reportInterval(), nodeTimeout, repairDelay);
    return new NodeConfig(
        network.createMemberSettings(timeouts),
        network.getClientListenAddress(),
        POLICY.toBuilder()
            .setRunRetentionMs(runRetention.toMillis())
            .setHistoryRetentionMs(Math.min(historyRetention.toMillis(), runRetention.toMillis()))
            .setRunQuotaBytes(runQuotaBytes)
            .setKeyBufferTimeoutMs(keyBufferTimeout == null ? 0 : keyBufferTimeout.toMillis())
            .setErasureTimeoutMs(erasureTimeout == null ? 0 : erasureTimeout.toMillis())
            .build(),
        ReplicationSettings.DEFAULT.withDiskVerification(parseDiskVerification()),
        new NodeConfig.Resources(runCacheBytes, minFreeDiskBytes, maxLinger));
  }

  private DiskVerification parseDiskVerification() {
    if (diskVerificationTimeout.equals("never")) {
      return DiskVerification.NEVER;
    }
    try {
      Duration timeout = Units.parseDuration(diskVerificationTimeout);
      // Workers and clients need that long to reconnect.
      if (timeout.toSeconds() >= 1) {
        return new DiskVerification(timeout, true);
      }
      throw new TypeConversionException("'" + diskVerificationTimeout + "' is too short");
    } catch (TypeConversionException e) {
      throw new IllegalArgumentException(
          "--disk-verification-timeout must be 'never' or at least 1s: " + e.getMessage(), e);
    }
  }

  /** Follows the XDG Base Directory Specification, which ignores a relative path. */
  private static Path findDefaultStateDirectory() {
    Path stateHome = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
    Path home = Path.of(System.getenv().getOrDefault("HOME", ""));
    if (!home.isAbsolute()) {
      // It is "?" for a user ID without an entry in /etc/passwd.
      home = Path.of("/").resolve(System.getProperty("user.home").replace("?", ""));
    }
    return (stateHome.isAbsolute() ? stateHome : home.resolve(".local/state")).resolve("mailrun");
  }

  private void requireOutsideDataDirectory(String option, @Nullable Path directory) {
    if (directory != null
        && directory
            .toAbsolutePath()
            .normalize()
            .startsWith(dataDirectory.toAbsolutePath().normalize())) {
      throw new IllegalArgumentException(option + " must be outside --data-dir");
    }
  }

  NodeProcess.Settings createProcessSettings() throws IOException {
    requireOutsideDataDirectory("--state-dir", stateDirectory);
    requireOutsideDataDirectory("--witness-dir", witnessDirectory);
    requireOutsideDataDirectory("--backup-location", backup.getDirectory());
    if (coreCount < 0) {
      throw new IllegalArgumentException("--cores must not be negative, but is " + coreCount);
    }
    return new NodeProcess.Settings(
        dataDirectory,
        stateDirectory == null ? findDefaultStateDirectory() : stateDirectory,
        witnessDirectory,
        new StoreSettings(recordIndexBytes, blockCacheBytes, memtableBytes),
        network.getHttpListenAddress(),
        http.createSettings(),
        network.loadSecurity(),
        warmUp,
        coreCount == 0 ? Runtime.getRuntime().availableProcessors() : coreCount,
        backup.createStore(minFreeDiskBytes),
        backup.createSettings());
  }
}
