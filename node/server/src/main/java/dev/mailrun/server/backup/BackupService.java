package dev.mailrun.server.backup;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.replication.host.DiskVerifier;
import dev.mailrun.server.backup.format.BackupMessage;
import dev.mailrun.server.backup.format.BackupStatus;
import dev.mailrun.server.backup.format.StepReply;
import dev.mailrun.server.environment.NodeEnvironment;
import dev.mailrun.server.environment.NodeMetrics;
import dev.mailrun.server.objectstore.ObjectStore;
import dev.mailrun.server.partition.BackupSession;
import dev.mailrun.server.partition.Partitions;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.client.ClusterClient;
import dev.mailrun.transport.peer.PeerChannel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The continuous backups of one node, confined to its loop. The leader of slot 0 coordinates them.
 * A node without a location only refuses its steps, and trims the journal that its leaders write.
 */
public final class BackupService {
  /** How many intervals the journal outlasts a failing repository. Then all is copied again. */
  private static final int JOURNAL_INTERVALS = 180;

  private static final int FULL_DISK_JOURNAL_INTERVALS = 5;
  private static final int TRIM_BATCH_SIZE = 2_000;
  private static final int POLLS_PER_INTERVAL = 60;

  /**
   * What this node knows about the backups.
   *
   * @param ageMillis that of the newest restorable backup. Without one, the uptime of this node
   * @param isBehind whether that exceeds two intervals
   */
  public record Health(BackupStatus status, long ageMillis, boolean isBehind) {}

  private record Roles(
      BackupParticipant participant,
      BackupCoordinator coordinator,
      RestoreService restores,
      BackupMarks marks) {}

  private final NodeEnvironment node;
  private final EventLoop loop;
  private final ClusterMember member;
  private final Partitions partitions;
  private final ClusterClient client;
  private final Function<String, BackupSession> sessionFactory;
  private final Supplier<@Nullable DiskVerifier> diskVerifier;
  private final long startNanos;
  private BackupSettings settings = BackupSettings.DEFAULT;
  private @Nullable Roles roles;
  private BackupStatus status = BackupStatus.getDefaultInstance();
  private EventLoop.@Nullable ScheduledTask trimTask;
  private boolean isDiskNearlyFull;

  public BackupService(
      NodeEnvironment node,
      ClusterMember member,
      Partitions partitions,
      ClusterClient client,
      Function<String, BackupSession> sessionFactory,
      Supplier<@Nullable DiskVerifier> diskVerifier) {
    this.diskVerifier = diskVerifier;
    this.node = node;
    this.loop = node.loop();
    this.member = member;
    this.partitions = partitions;
    this.client = client;
    this.sessionFactory = sessionFactory;
    startNanos = loop.getNanoTime();
  }

  /** Must follow the start of the node. {@code executor} is as in {@link BackupEnvironment}. */
  public void enable(BackupSettings newSettings, ObjectStore store, Executor executor) {
    settings = newSettings;
    var environment = new BackupEnvironment(settings, new BackupRepository(store), loop, executor);
    var participant = new BackupParticipant(environment, partitions, sessionFactory, node.random());
    roles =
        new Roles(
            participant,
            new BackupCoordinator(environment, node.random(), this::sendMessage),
            new RestoreService(environment, client),
            new BackupMarks(environment, member, diskVerifier));
    roles.marks().synchronizeMark();
    partitions.enableChangeJournal();
    scheduleTrim();
    pollCoordinator();
  }

  public void start() {
    member
        .getMessenger()
        .register(
            PeerChannel.BACKUP,
            (nodeId, message) -> onMessage(nodeId, BackupMessage.parseFrom(message)));
    NodeMetrics metrics = partitions.getContext().metrics();
    metrics.addGauge(
        "mailrun.backup.age.seconds",
        "The age of the newest restorable backup, or 0 without a backup-location",
        () -> roles == null ? 0 : getAgeMillis() / 1e3);
    metrics.addGauge(
        "mailrun.backup.behind",
        "1 while no backup of the last two intervals can be restored",
        () -> roles != null && isBehind() ? 1 : 0);
    metrics.addGauge(
        "mailrun.backup.failing",
        "1 if the last attempt at a backup or at pruning failed",
        () -> status.getFailure().isEmpty() ? 0 : 1);
    metrics.addGauge(
        "mailrun.backup.exported.bytes",
        "The rows that this process has exported, before compression",
        () -> roles == null ? 0 : roles.participant().getExportedBytes());
    scheduleTrim();
  }

  public void setDiskNearlyFull(boolean nearlyFull) {
    isDiskNearlyFull = nearlyFull;
    if (nearlyFull && roles != null) {
      roles.participant().releaseDiskSpace();
    }
  }

  /** Returns null if the node has no location. */
  public @Nullable RestoreService findRestoreService() {
    return roles == null ? null : roles.restores();
  }

  /** Returns null if the node has no location. */
  public @Nullable Health findHealth() {
    String obstacle = findObstacle(member.getMap());
    return roles == null
        ? null
        : new Health(
            obstacle == null ? status : status.toBuilder().setFailure(obstacle).build(),
            getAgeMillis(),
            isBehind());
  }

  private static @Nullable String findObstacle(@Nullable ClusterMap map) {
    if (map == null || map.getStateMachineVersion() < ChunkSource.MIN_STATE_MACHINE_VERSION) {
      return "Backups begin once the cluster is formed, and every node has release 0.4.0 or later";
    }
    return map.getSettings().getAwaitingRestore() ? "Backups begin after the restore" : null;
  }

  private boolean isBehind() {
    return getAgeMillis() > 2 * settings.interval().toMillis();
  }

  private long getAgeMillis() {
    return status.getRestorableTime() == 0
        ? Duration.ofNanos(loop.getNanoTime() - startNanos).toMillis()
        : Math.max(0, getTime() - status.getRestorableTime());
  }

  private long getTime() {
    ClusterClock.Interval time = member.getClock().getInterval();
    return time == null ? node.clocks().wallMillis().getAsLong() : time.earliest();
  }

  private void pollCoordinator() {
    if (roles == null) {
      return;
    }
    ClusterMap map = member.getMap();
    if (map != null && findObstacle(map) == null && partitions.isServingAsLeader(0)) {
      roles.coordinator().poll(map, status);
    }
    loop.schedule(settings.interval().toNanos() / POLLS_PER_INTERVAL, this::pollCoordinator);
  }

  private void sendMessage(int nodeId, BackupMessage message) {
    if (nodeId == member.getNodeId()) {
      loop.execute(() -> onMessage(nodeId, message));
    } else {
      member.getMessenger().sendNow(nodeId, PeerChannel.BACKUP, message);
    }
  }

  private void onMessage(int nodeId, BackupMessage message) {
    Consumer<StepReply> onReply =
        reply -> sendMessage(nodeId, message.toBuilder().setReply(reply).build());
    ClusterMap map = member.getMap();
    if (message.hasStatus()) {
      boolean hasNewBackup = message.getStatus().getRestorableTime() != status.getRestorableTime();
      status = message.getStatus();
      if (roles != null && hasNewBackup) {
        roles.marks().onBackupEnded();
      }
    } else if (roles == null) {
      if (message.hasRequest()) {
        onReply.accept(
            StepReply.newBuilder()
                .setStep(message.getRequest().getStep())
                .setFailure("It has no backup-location")
                .build());
      }
    } else if (message.hasReply()) {
      roles.coordinator().onReply(nodeId, message.getBackupId(), message.getReply());
    } else if (message.hasRequest() && map != null) {
      String clusterId = map.getClusterId();
      roles
          .participant()
          .executeStep(nodeId, clusterId, message.getBackupId(), message.getRequest(), onReply);
    }
  }

  private void scheduleTrim() {
    if (trimTask != null) {
      trimTask.cancel();
    }
    trimTask = loop.schedule(settings.interval().toNanos(), this::trimJournal);
  }

  private void trimJournal() {
    long intervalMillis = settings.interval().toMillis();
    int maxIntervals = isDiskNearlyFull ? FULL_DISK_JOURNAL_INTERVALS : JOURNAL_INTERVALS;
    ClusterClock.Interval time = member.getClock().getInterval();
    long logTime = time == null ? 0 : time.earliest() - maxIntervals * intervalMillis;
    trimRows(node.storage(), status.getTrimPositionsMap(), logTime);
  }

  /** Deletes batches until no obsolete row is left. */
  private void trimRows(
      NodeEnvironment.Storage storage, Map<Integer, Long> positions, long logTime) {
    executeOffLoop(
        storage.searcher(),
        () -> ChangeReader.trimRows(storage.store(), positions, logTime, TRIM_BATCH_SIZE),
        deletions -> {
          if (deletions.getMutations().isEmpty()) {
            scheduleTrim();
            return;
          }
          storage
              .storeWriter()
              .execute(
                  () -> {
                    storage.store().write(deletions);
                    loop.execute(() -> trimRows(storage, positions, logTime));
                  });
        });
  }

  private <T> void executeOffLoop(Executor executor, Supplier<T> task, Consumer<T> callback) {
    executor.execute(
        () -> {
          T result = task.get();
          loop.execute(() -> callback.accept(result));
        });
  }
}
