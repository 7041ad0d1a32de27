package dev.mailrun.server;

import dev.mailrun.migration.store.StoreMigration;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedRead;
import dev.mailrun.storage.disk.FailedReadException;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a node's store, and replaces a corrupt one by an empty one that the node refills from its
 * peers. The corrupt files are kept, because they may be the only copy.
 *
 * <p>An outage of shared storage fails reads on all nodes, for any length of time. So a store with
 * a failed read is replaced only after {@link ScrubService} has found that the groups can spare it.
 */
public final class StoreDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(StoreDirectory.class);

  /**
   * The read that has stopped the node.
   *
   * @param isRedundant whether all other replicas were fit at the stop
   */
  private record RecordedRead(FailedRead read, boolean isRedundant) {}

  private final Path directory;

  /** It is inside the store's directory, so that one rename removes both. */
  private final Path corruptionMarker;

  /** Names a read that has failed, in four lines: the components of a {@link RecordedRead}. */
  private final Path failedReadMarker;

  StoreDirectory(Path dataDirectory) {
    this.directory = dataDirectory.toAbsolutePath().resolve("store");
    this.failedReadMarker = directory.resolve("UNREADABLE");
    this.corruptionMarker = directory.resolve("CORRUPT");
  }

  ArchiveStore openStore(StoreSettings settings) throws IOException {
    RecordedRead unreadable = findUnreadablePart();
    if (!Files.exists(corruptionMarker) && (unreadable == null || !unreadable.isRedundant())) {
      try {
        ArchiveStore store = openFiles(directory, settings);
        if (unreadable != null) {
          String message = "cannot read " + unreadable.read().file();
          store.reportFailedRead(
              new FailedReadException(message, new IOException(message), unreadable.read()));
        }
        return store;
      } catch (CorruptionException e) {
        LOG.error("Cannot open the store", e);
      }
    }
    Path target = directory.resolveSibling("store.corrupt-" + System.currentTimeMillis());
    Files.move(directory, target);
    LOG.error("Moved the corrupt store to {}; delete it once this node has caught up", target);
    return openFiles(directory, settings);
  }

  /** Repeats the read that stopped the node, and returns null unless it fails again. */
  private @Nullable RecordedRead findUnreadablePart() throws IOException {
    if (!Files.exists(failedReadMarker)) {
      return null;
    }
    List<String> lines = Files.readAllLines(failedReadMarker);
    // A power loss or a full disk may have left the marker empty.
    if (lines.size() == 4) {
      var read =
          new FailedRead(
              directory.resolve(lines.get(0)),
              Long.parseLong(lines.get(1)),
              Long.parseLong(lines.get(2)));
      if (read.failsAgain()) {
        LOG.error("The file {} of the store is still unreadable", lines.get(0));
        return new RecordedRead(read, Boolean.parseBoolean(lines.get(3)));
      }
    }
    Files.delete(failedReadMarker);
    return null;
  }

  /** Opens the store in {@code directory}, after creating it or converting an earlier release's. */
  public static ArchiveStore openFiles(Path directory, StoreSettings settings) {
    StoreMigration.migrateStore(directory, settings);
    return ArchiveStore.open(RecordLogStore.openOnRocksDb(directory, settings), directory);
  }

  /** Tells the next start about the damaged data or the failed read that caused {@code failure}. */
  void recordFailure(Throwable failure) throws IOException {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CorruptionException damage) {
        FailedRead read = damage.getFailedRead();
        if (read == null) {
          Files.writeString(corruptionMarker, cause + "\n");
        } else {
          // Only ScrubService stops the node with such an exception.
          recordFailedRead(read, /* isRedundant= */ true);
        }
        return;
      } else if (cause instanceof FailedReadException readFailure) {
        recordFailedRead(readFailure.getFailedRead(), /* isRedundant= */ false);
        return;
      }
    }
  }

  private void recordFailedRead(FailedRead read, boolean isRedundant) throws IOException {
    if (read.file().startsWith(directory)) {
      Files.write(
          failedReadMarker,
          List.of(
              directory.relativize(read.file()).toString(),
              Long.toString(read.offset()),
              Long.toString(read.sizeBytes()),
              Boolean.toString(isRedundant)));
    }
  }
}
