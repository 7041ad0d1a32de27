package dev.mailrun.server.backup;

import dev.mailrun.cluster.map.MapForks;
import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.replication.host.DiskVerifier;
import dev.mailrun.server.backup.format.BackupMessage;
import dev.mailrun.server.backup.format.BackupStatus;
import dev.mailrun.server.backup.format.Step;
import dev.mailrun.server.backup.format.StepReply;
import dev.mailrun.server.backup.format.StepRequest;
import dev.mailrun.server.environment.NodeEnvironment;
import dev.mailrun.server.environment.NodeMetrics;
import dev.mailrun.server.objectstore.ObjectStore;
import dev.mailrun.server.partition.BackupSession;
import dev.mailrun.server.partition.Partitions;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedReadException;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
  private static final String NO_LOCATION = "It has no backup-location";
  private static final Logger LOG = LoggerFactory.getLogger(BackupService.class);

  /**
   * What this node knows about the backups.
   *
   * @param ageMillis that of the newest restorable backup. Without one, the time since this node
   *     last learned of one, or its uptime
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
  private Consumer<CorruptionException> damageListener = _ -> {};

  /** When this node learned of the newest restorable backup, or else when it started. */
  private long restorableNanos;

  private long probeNanos;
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
    restorableNanos = loop.getNanoTime();
    probeNanos = restorableNanos;
  }

  /** {@code listener} gets the damage that backups find in the node's own store, on the loop. */
  public void setDamageListener(Consumer<CorruptionException> listener) {
    damageListener = listener;
  }

  public void reportDamage(CorruptionException damage) {
    damageListener.accept(damage);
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
    // After a correction of cluster time, the window of the newest backup may be in the future.
    long knownMillis = Duration.ofNanos(loop.getNanoTime() - restorableNanos).toMillis();
    return status.getRestorableTime() == 0
        ? knownMillis
        : Math.max(knownMillis, getTime() - status.getRestorableTime());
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
      // Until the map has the ID and tokens of a fork, ForkTokens cannot tell it from another fork.
      if (!MapForks.needsForkId(map)
          && (member.getForkToken() == 0
              || map.getNodesList().stream().anyMatch(info -> info.getForkToken() != 0))) {
        roles.coordinator().poll(map, status);
      }
    } else if (map != null
        && findObstacle(map) == null
        && isBehind()
        && loop.getNanoTime() - probeNanos >= 0) {
      probeNanos = loop.getNanoTime() + settings.interval().toNanos();
      probeCoordinators(map);
    }
    loop.schedule(settings.interval().toNanos() / POLLS_PER_INTERVAL, this::pollCoordinator);
  }

  /**
   * Asks the replicas of slot 0 whether they have a location, since a leader without one reports
   * nothing. A poll without a backup ID changes nothing on a node that has one.
   */
  private void probeCoordinators(ClusterMap map) {
    BackupMessage probe =
        BackupMessage.newBuilder()
            .setRequest(StepRequest.newBuilder().setStep(Step.STEP_POLL))
            .build();
    map.getPartitions(0).getReplicaNodeIdsList().forEach(nodeId -> sendMessage(nodeId, probe));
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
      long restorableTime = message.getStatus().getRestorableTime();
      boolean hasNewBackup = restorableTime != 0 && restorableTime != status.getRestorableTime();
      if (hasNewBackup) {
        restorableNanos = loop.getNanoTime();
      }
      status = message.getStatus();
      if (roles != null && hasNewBackup) {
        roles.marks().onBackupEnded();
      }
    } else if (roles == null) {
      if (message.hasRequest()) {
        onReply.accept(
            StepReply.newBuilder()
                .setStep(message.getRequest().getStep())
                .setFailure(NO_LOCATION)
                .build());
      }
    } else if (message.hasReply() && message.getBackupId().isEmpty()) {
      if (message.getReply().getFailure().equals(NO_LOCATION)) {
        status = status.toBuilder().setFailure("Node " + nodeId + ": " + NO_LOCATION).build();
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
        () -> findObsoleteRows(storage, positions, logTime),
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

  /** Returns no row after a failure, so the next interval tries again. */
  private WriteBatch findObsoleteRows(
      NodeEnvironment.Storage storage, Map<Integer, Long> positions, long logTime) {
    try {
      return ChangeReader.trimRows(storage.store(), positions, logTime, TRIM_BATCH_SIZE);
    } catch (CorruptionException damage) {
      loop.execute(() -> reportDamage(damage));
    } catch (FailedReadException e) {
      loop.execute(() -> reportDamage(e.toDamage()));
    } catch (RuntimeException e) {
      LOG.warn("The change journal cannot be trimmed", e);
    }
    return new WriteBatch();
  }

  private <T> void executeOffLoop(Executor executor, Supplier<T> task, Consumer<T> callback) {
    executor.execute(
        () -> {
          T result = task.get();
          loop.execute(() -> callback.accept(result));
        });
  }
}
