package dev.mailrun.server;

import dev.mailrun.engine.EncodedRuns;
import dev.mailrun.storage.CorruptionException;
import dev.mailrun.storage.FileSystemDisk;
import dev.mailrun.storage.RecordLogSettings;
import dev.mailrun.storage.RecordLogStore;
import dev.mailrun.storage.RocksStateStore;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a node's store, and replaces a corrupt one by an empty one that the node refills from its
 * peers. The corrupt files are kept, because they may be the only copy.
 */
final class StoreDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(StoreDirectory.class);

  private final Path directory;

  /** It is inside the store's directory, so that one rename removes both. */
  private final Path corruptionMarker;

  private volatile boolean recordLogAllowed;

  StoreDirectory(Path dataDirectory) {
    this.directory = dataDirectory.resolve("store");
    this.corruptionMarker = directory.resolve("CORRUPT");
  }

  StateStore openStore(StoreSettings settings) throws IOException {
    if (!Files.exists(corruptionMarker)) {
      try {
        return openFiles(settings);
      } catch (CorruptionException e) {
        LOG.error("Cannot open the store", e);
      }
    }
    Path target = directory.resolveSibling("store.corrupt-" + System.currentTimeMillis());
    Files.move(directory, target);
    LOG.error("Moved the corrupt store to {}; delete it once this node has caught up", target);
    return openFiles(settings);
  }

  private StateStore openFiles(StoreSettings settings) {
    var disk = new FileSystemDisk(directory);
    boolean mayHaveLog = settings.recordLog() || !disk.list(RecordLogStore.DIRECTORY).isEmpty();
    int maxSegmentCount = mayHaveLog ? settings.maxOpenFiles() / 2 : 0;
    RocksStateStore ordered =
        RocksStateStore.open(
            directory, settings.withMaxOpenFiles(settings.maxOpenFiles() - maxSegmentCount));
    try {
      StateStore store =
          RecordLogStore.open(
              ordered,
              disk,
              RecordLogSettings.createDefault(settings.recordLog(), maxSegmentCount),
              EncodedRuns::isOpen,
              () -> tryMarkRecordLog(ordered),
              new SecureRandom());
      if (!(store instanceof RecordLogStore)) {
        ordered.setRecordLogMarker(false);
      }
      return store;
    } catch (RuntimeException e) {
      try (ordered) {
        throw e;
      }
    }
  }

  /** Lets the store start a record log. Until then, the node can be rolled back to 0.1.0. */
  void allowRecordLog() {
    recordLogAllowed = true;
  }

  private boolean tryMarkRecordLog(RocksStateStore ordered) {
    if (!recordLogAllowed) {
      return false;
    }
    ordered.setRecordLogMarker(true);
    return true;
  }

  /** Makes the next start replace the store, if {@code failure} reports damaged data. */
  void recordFailure(Throwable failure) throws IOException {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CorruptionException) {
        Files.writeString(corruptionMarker, cause + "\n");
        return;
      }
    }
  }
}
