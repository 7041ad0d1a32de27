package dev.mailrun.server;

import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedRead;
import dev.mailrun.storage.disk.FailedReadException;
import dev.mailrun.storage.disk.FileSystemDisk;
import dev.mailrun.storage.disk.LockFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the damaged data or the failed read that stops a node, and discards an unreadable file at
 * the next start, so that the node is refilled.
 *
 * <p>An outage of shared storage fails reads on all nodes, for any length of time. So a file is
 * discarded only if its read fails again, and the node's groups have all their other replicas.
 */
final class DamageRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(DamageRecovery.class);

  private final Path dataDirectory;
  private final List<Path> ownDirectories;
  private final StoreDirectory storeDirectory;

  /** Names a read that has failed, in three lines: the components of a {@link FailedRead}. */
  private final Path failedReadMarker;

  /** No file outside {@code dataDirectory} and {@code stateDirectories} is ever discarded. */
  DamageRecovery(Path dataDirectory, List<Path> stateDirectories) {
    this.dataDirectory = normalizePath(dataDirectory);
    this.ownDirectories =
        Stream.concat(Stream.of(dataDirectory), stateDirectories.stream())
            .map(DamageRecovery::normalizePath)
            .toList();
    this.storeDirectory = new StoreDirectory(dataDirectory);
    this.failedReadMarker = this.dataDirectory.resolve("UNREADABLE");
  }

  /**
   * Repeats the read that stopped the node, and discards its file if it is still unreadable and
   * redundant. Call it before the data directory is opened.
   *
   * @param probeRedundancy asks the peers whether they have all of the node's data
   * @return the failure of a store's file that is kept although it is still unreadable, or null
   */
  @Nullable FailedReadException recoverUnreadableFile(BooleanSupplier probeRedundancy)
      throws IOException {
    FailedRead recorded = readMarker();
    if (recorded == null || !recorded.failsAgain()) {
      Files.deleteIfExists(failedReadMarker);
      return null;
    }
    Path file = recorded.file();
    String message = "cannot read " + file;
    if (probeRedundancy.getAsBoolean()) {
      discardFile(file);
      return null;
    }
    LOG.error(
        "The file {} is still unreadable. It is kept until each group of this node has at least two"
            + " other voters, all of which are up to date",
        file);
    return storeDirectory.containsFile(file)
        ? new FailedReadException(message, new IOException(message), recorded)
        : null;
  }

  private void discardFile(Path file) throws IOException {
    var disk = new FileSystemDisk(dataDirectory);
    try (var _ = new LockFile(disk)) {
      LOG.error("The file {} is still unreadable, so the node is refilled from its peers", file);
      if (storeDirectory.containsFile(file)) {
        storeDirectory.markAsCorrupt("cannot read " + file);
      } else {
        // The file may be the only evidence of lost data, so all replicas become suspect first.
        DataDirectory.deleteIdentity(disk);
        Files.deleteIfExists(file);
      }
      Files.delete(failedReadMarker);
    }
  }

  private @Nullable FailedRead readMarker() throws IOException {
    List<String> lines =
        Files.exists(failedReadMarker) ? Files.readAllLines(failedReadMarker) : List.of();
    // A power loss or a full disk may have left the marker empty.
    if (lines.size() != 3) {
      return null;
    }
    Path file = normalizePath(dataDirectory.resolve(lines.get(0)));
    var read = new FailedRead(file, Long.parseLong(lines.get(1)), Long.parseLong(lines.get(2)));
    return ownDirectories.stream().anyMatch(file::startsWith) ? read : null;
  }

  /** Tells the next start about the damaged data or the failed read that caused {@code failure}. */
  void recordFailure(Throwable failure) throws IOException {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CorruptionException damage) {
        FailedRead read = damage.getFailedRead();
        if (read == null) {
          storeDirectory.markAsCorrupt(cause.toString());
        } else {
          recordFailedRead(read);
        }
        return;
      } else if (cause instanceof FailedReadException readFailure) {
        recordFailedRead(readFailure.getFailedRead());
        return;
      }
    }
  }

  private void recordFailedRead(FailedRead read) throws IOException {
    Files.write(
        failedReadMarker,
        List.of(
            dataDirectory.relativize(normalizePath(read.file())).toString(),
            Long.toString(read.offset()),
            Long.toString(read.sizeBytes())));
    LOG.error(
        "Start the node again. If {} is then still unreadable, and the other replicas are healthy,"
            + " the node is refilled",
        read.file());
  }

  private static Path normalizePath(Path path) {
    return path.toAbsolutePath().normalize();
  }
}
