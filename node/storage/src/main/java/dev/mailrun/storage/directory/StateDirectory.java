package dev.mailrun.storage.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.storage.disk.BlockDevices;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FileSystemDisk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory with the {@link StateFile}s of a machine's nodes, as one of those nodes sees it. A
 * node runs without it if it is unusable. Methods block.
 *
 * @param disk null if there is none
 * @param isOnOtherDevice whether a restore of the node's volume leaves it unchanged
 * @param dataDirectoryName tells the node's data directory from its copies on this machine
 */
public record StateDirectory(
    @Nullable Disk disk, boolean isOnOtherDevice, String dataDirectoryName) {
  public static final StateDirectory NONE = new StateDirectory(null, false, "");

  /** Beyond this, the least recently written files of nodes that are not running are deleted. */
  static final int MAX_FILE_COUNT = 1_024;

  private static final String SUFFIX = ".mark";
  private static final Logger LOG = LoggerFactory.getLogger(StateDirectory.class);

  /** Creates {@code path} if it is missing. {@code dataDirectory} must exist. */
  public static StateDirectory open(Path path, Path dataDirectory) {
    try {
      var disk = new FileSystemDisk(path);
      return new StateDirectory(
          disk,
          BlockDevices.areSeparate(path, dataDirectory),
          dataDirectory.toAbsolutePath().normalize().toString());
    } catch (UncheckedIOException e) {
      StateFile.logFailure(e);
      return NONE;
    }
  }

  /** Locks the file of a node at this data directory path, and reads its files for all paths. */
  public StateFile openFile(String clusterId, int nodeId) {
    if (disk == null) {
      return StateFile.createAbsent();
    }
    String nodePrefix = clusterId + "-" + nodeId + ".";
    long directoryId =
        UUID.nameUUIDFromBytes(dataDirectoryName.getBytes(UTF_8)).getLeastSignificantBits();
    String name = nodePrefix + Long.toHexString(directoryId) + SUFFIX;
    deleteOldestFiles(disk, name);
    return StateFile.open(disk, name, nodePrefix, isOnOtherDevice);
  }

  private static void deleteOldestFiles(Disk disk, String ownName) {
    try {
      List<String> names =
          disk.list("").stream().filter(n -> n.endsWith(SUFFIX) && !n.equals(ownName)).toList();
      if (names.size() < MAX_FILE_COUNT) {
        return;
      }
      Map<String, Long> modifiedNanos =
          names.stream()
              .collect(
                  Collectors.toMap(Function.identity(), n -> disk.getTimes(n).modifiedNanos()));
      names.stream()
          .sorted(Comparator.comparing(name -> modifiedNanos.getOrDefault(name, 0L)))
          .limit(names.size() - MAX_FILE_COUNT + 1)
          .forEach(name -> deleteUnlessLocked(disk, name));
    } catch (UncheckedIOException e) {
      // Another node may be deleting the same files.
      LOG.info("Cannot delete old state files: {}", e.getMessage());
    }
  }

  private static void deleteUnlessLocked(Disk disk, String name) {
    try (Disk.OpenFile file = disk.open(name)) {
      if (file.tryLock()) {
        disk.delete(name);
      }
    }
  }
}
