package dev.mailrun.server;

import dev.mailrun.migration.store.StoreMigration;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a node's store, and replaces a corrupt one by an empty one that the node refills from its
 * peers. The corrupt files are kept, because they may be the only copy.
 */
public final class StoreDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(StoreDirectory.class);

  private final Path directory;

  /** It is inside the store's directory, so that one rename removes both. */
  private final Path corruptionMarker;

  StoreDirectory(Path dataDirectory) {
    this.directory = dataDirectory.resolve("store");
    this.corruptionMarker = directory.resolve("CORRUPT");
  }

  ArchiveStore openStore(StoreSettings settings) throws IOException {
    if (!Files.exists(corruptionMarker)) {
      try {
        return openFiles(directory, settings);
      } catch (CorruptionException e) {
        LOG.error("Cannot open the store", e);
      }
    }
    Path target = directory.resolveSibling("store.corrupt-" + System.currentTimeMillis());
    Files.move(directory, target);
    LOG.error("Moved the corrupt store to {}; delete it once this node has caught up", target);
    return openFiles(directory, settings);
  }

  /** Opens the store in {@code directory}, after creating it or converting an earlier release's. */
  public static ArchiveStore openFiles(Path directory, StoreSettings settings) {
    StoreMigration.migrateStore(directory, settings);
    return ArchiveStore.open(RecordLogStore.openOnRocksDb(directory, settings), directory);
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
