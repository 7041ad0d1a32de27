package dev.mailrun.server;

import dev.mailrun.migration.store.StoreMigration;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedRead;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  /** Names a read that has failed, in three lines: the offset, the size, and the file. */
  private final Path failedReadMarker;

  StoreDirectory(Path dataDirectory) {
    this.directory = dataDirectory.toAbsolutePath().resolve("store");
    this.failedReadMarker = directory.resolve("UNREADABLE");
    this.corruptionMarker = directory.resolve("CORRUPT");
  }

  ArchiveStore openStore(StoreSettings settings) throws IOException {
    if (!Files.exists(corruptionMarker) && !hasUnreadableFile()) {
      try {
        return openFiles(directory, settings);
      } catch (CorruptionException e) {
        if (e.getFailedRead() != null && !e.getFailedRead().failsAgain()) {
          throw new IOException(e.getMessage(), e);
        }
        LOG.error("Cannot open the store", e);
      }
    }
    Path target = directory.resolveSibling("store.corrupt-" + System.currentTimeMillis());
    Files.move(directory, target);
    LOG.error("Moved the corrupt store to {}; delete it once this node has caught up", target);
    return openFiles(directory, settings);
  }

  /**
   * Repeats the read that stopped the node. An outage of shared storage fails reads on all nodes,
   * and must not make each of them give up its store.
   */
  private boolean hasUnreadableFile() throws IOException {
    if (!Files.exists(failedReadMarker)) {
      return false;
    }
    List<String> lines = Files.readAllLines(failedReadMarker);
    // A power loss or a full disk may have left the marker empty.
    if (lines.size() == 3
        && new FailedRead(
                directory.resolve(lines.get(2)),
                Long.parseLong(lines.get(0)),
                Long.parseLong(lines.get(1)))
            .failsAgain()) {
      LOG.error("The file {} of the store is still unreadable", lines.get(2));
      return true;
    }
    Files.delete(failedReadMarker);
    return false;
  }

  /** Opens the store in {@code directory}, after creating it or converting an earlier release's. */
  public static ArchiveStore openFiles(Path directory, StoreSettings settings) {
    StoreMigration.migrateStore(directory, settings);
    return ArchiveStore.open(RecordLogStore.openOnRocksDb(directory, settings), directory);
  }

  /** Makes the next start replace the store, if {@code failure} reports damaged data. */
  void recordFailure(Throwable failure) throws IOException {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CorruptionException damage) {
        FailedRead read = damage.getFailedRead();
        if (read == null) {
          Files.writeString(corruptionMarker, cause + "\n");
        } else if (read.file().startsWith(directory)) {
          Files.writeString(
              failedReadMarker,
              read.offset()
                  + "\n"
                  + read.sizeBytes()
                  + "\n"
                  + directory.relativize(read.file())
                  + "\n");
        }
        return;
      }
    }
  }
}
