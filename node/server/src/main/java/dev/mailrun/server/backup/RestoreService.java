package dev.mailrun.server.backup;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.transport.client.ClusterClient;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists the backups in a node's location, and loads their ranges. It is confined to the loop. */
public final class RestoreService {
  /** The rows of this many loads are fewer than the commands that one node admits. */
  public static final int MAX_JOBS = 4;

  /** Finished loads whose result nobody has fetched. */
  private static final int MAX_KEPT_LOADS = 64;

  private static final long HOLD_RENEWAL_NANOS = MINUTES.toNanos(5);
  private static final Logger LOG = LoggerFactory.getLogger(RestoreService.class);

  private record LoadKey(
      BackupName name, String attemptId, SlotRange range, boolean isVerifyOnly) {}

  private final BackupEnvironment environment;
  private final ClusterClient client;
  private final Map<LoadKey, RangeLoad> loads = new LinkedHashMap<>();
  private @Nullable StoredBackup opened;
  private String openedAttemptId = "";
  private long holdNanos;
  private int readCount;

  RestoreService(BackupEnvironment environment, ClusterClient client) {
    this.environment = environment;
    this.client = client;
  }

  public void listBackups(
      Consumer<BackupRepository.Catalog> onSuccess, Consumer<IOException> onFailure) {
    executeRead(environment.repository()::readCatalog, onSuccess, onFailure);
  }

  /**
   * Finds a restorable backup. The last one stays open, with its chain. Pruning spares a backup
   * while calls for it continue.
   *
   * @param attemptId identifies one execution of a command. Another one reads the manifests again,
   *     since they may have been damaged or repaired in between
   */
  public void findBackup(
      String backupId,
      String attemptId,
      Consumer<Optional<StoredBackup>> onSuccess,
      Consumer<IOException> onFailure) {
    long nowNanos = environment.loop().getNanoTime();
    if (opened != null
        && opened.getName().id().equals(backupId)
        && openedAttemptId.equals(attemptId)) {
      BackupName name = opened.getName();
      if (nowNanos - holdNanos > HOLD_RENEWAL_NANOS) {
        holdNanos = nowNanos;
        executeRead(() -> tryWriteHold(name), _ -> {}, _ -> {});
      }
      onSuccess.accept(Optional.of(opened));
      return;
    }
    executeRead(
        () -> {
          BackupName name = environment.repository().findBackup(backupId).orElse(null);
          if (name == null) {
            return Optional.<StoredBackup>empty();
          }
          tryWriteHold(name);
          return Optional.of(new StoredBackup(environment.repository(), name));
        },
        found -> {
          if (found.isPresent()) {
            opened = found.get();
            openedAttemptId = attemptId;
            holdNanos = nowNanos;
          }
          onSuccess.accept(found);
        },
        onFailure);
  }

  /** A restore must also work from a location that it can only read. */
  private boolean tryWriteHold(BackupName name) {
    try {
      environment.repository().writeHold(name);
      return true;
    } catch (IOException e) {
      LOG.warn(
          "Backup {} is not protected from pruning: {}",
          name.id(),
          BackupEnvironment.describeFailure(e));
      return false;
    }
  }

  private <T> void executeRead(
      BackupEnvironment.Call<T> call, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    if (readCount == MAX_JOBS) {
      onFailure.accept(new IOException("Earlier listings of the backup-location have not ended"));
      return;
    }
    readCount++;
    environment.execute(
        call,
        result -> {
          readCount--;
          onSuccess.accept(result);
        },
        failure -> {
          readCount--;
          onFailure.accept(failure);
        });
  }

  public List<SlotRange> listRanges(StoredBackup backup) {
    return backup.listRanges(environment.settings().limits());
  }

  /**
   * Returns the load of one of {@link #listRanges}, and starts it if there is none. A load that is
   * done is returned only once, and only for its {@code attemptId}. Returns null while {@link
   * #MAX_JOBS} others are running.
   */
  public @Nullable RangeLoad pollLoad(
      StoredBackup backup, String attemptId, SlotRange range, boolean isVerifyOnly) {
    var key = new LoadKey(backup.getName(), attemptId, range, isVerifyOnly);
    RangeLoad load = loads.get(key);
    if (load != null) {
      if (load.isDone()) {
        loads.remove(key);
      }
      return load;
    }
    if (loads.values().stream().filter(other -> !other.isDone()).count() >= MAX_JOBS) {
      return null;
    }
    if (loads.size() >= MAX_KEPT_LOADS) {
      loads.values().removeIf(RangeLoad::isDone);
    }
    load = new RangeLoad(environment, client, backup.getName().id(), range, isVerifyOnly);
    loads.put(key, load);
    load.start(() -> backup.openRange(range));
    return load;
  }
}
