package dev.mailrun.server;

import dev.mailrun.migration.store.StoreMigration;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a node's store, and replaces a corrupt one by an empty one that the node refills from its
 * peers. The corrupt files are kept, because they may be the only copy.
 */
public final class StoreDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(StoreDirectory.class);
  private static final String CORRUPT_PREFIX = "store.corrupt-";

  private final Path dataDirectory;
  private final Path directory;

  /** It is inside the store's directory, so that one rename removes both. */
  private final Path corruptionMarker;

  StoreDirectory(Path dataDirectory) {
    this.dataDirectory = dataDirectory.toAbsolutePath().normalize();
    this.directory = this.dataDirectory.resolve("store");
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
    Path target = directory.resolveSibling(CORRUPT_PREFIX + System.currentTimeMillis());
    Files.move(directory, target);
    LOG.error(
        "Moved the corrupt store to {}; delete it once the other replicas are healthy", target);
    return openFiles(directory, settings);
  }

  /** Opens the store in {@code directory}, after creating it or converting an earlier release's. */
  public static ArchiveStore openFiles(Path directory, StoreSettings settings) {
    StoreMigration.migrateStore(directory, settings);
    return ArchiveStore.open(RecordLogStore.openOnRocksDb(directory, settings), directory);
  }

  /** Returns whether the normalized, absolute path {@code file} belongs to the store. */
  boolean containsFile(Path file) {
    return file.startsWith(directory);
  }

  /** Makes the next {@link #openStore} replace the store. */
  void markAsCorrupt(String cause) throws IOException {
    Files.writeString(corruptionMarker, cause + "\n");
  }

  /** Returns the stores that {@link #openStore} has moved aside, oldest first. */
  List<Path> listCorruptStores() throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      return files
          .filter(f -> f.getFileName().toString().startsWith(CORRUPT_PREFIX))
          .sorted()
          .toList();
    }
  }

  /** Deletes an element of {@link #listCorruptStores}. */
  static void deleteCorruptStore(Path store) throws IOException {
    try (Stream<Path> files = Files.walk(store)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
