package dev.mailrun.storage.directory;

import dev.mailrun.storage.disk.Checksums;
import dev.mailrun.storage.disk.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a node has synced its write-ahead log, outside its data directory. It is one sector,
 * which is overwritten before each acknowledgement and synced in the background. It can lag behind
 * the log after a power loss, but is never ahead of it.
 *
 * <p>No method fails. After an I/O error the file is deleted if possible, so that its last value
 * does not confirm a snapshot of that moment. Methods block, and a sync may overlap a write.
 */
public final class StateFile {
  private static final Logger LOG = LoggerFactory.getLogger(StateFile.class);
  private static final int BODY_BYTES = 4 * Long.BYTES;

  /** A position in the log of one process of the node. */
  public record Mark(long incarnationId, long generation, long position) {}

  /**
   * What an earlier process has left.
   *
   * @param isOfSameDirectory whether that process had this one's data directory path
   * @param isOnOtherDevice as in {@link StateDirectory}
   */
  public record Contents(Mark mark, boolean isOfSameDirectory, boolean isOnOtherDevice) {}

  private record Location(Disk disk, String name, Disk.OpenFile file, long directoryId) {}

  private final @Nullable Contents contents;
  private volatile @Nullable Location location;

  private StateFile(@Nullable Location location, @Nullable Contents contents) {
    this.location = location;
    this.contents = contents;
  }

  static StateFile createAbsent() {
    return new StateFile(null, null);
  }

  static StateFile open(Disk disk, String name, long directoryId, boolean isOnOtherDevice) {
    try {
      Disk.OpenFile file = disk.open(name);
      if (!file.tryLock()) {
        file.close();
        LOG.warn("The state file {}/{} is locked by a copy of this node", disk, name);
        return createAbsent();
      }
      disk.syncDirectory("");
      ByteBuffer body = Checksums.readVerified(file, Checksums.BYTES + BODY_BYTES);
      return new StateFile(
          new Location(disk, name, file, directoryId),
          body == null
              ? null
              : new Contents(
                  new Mark(body.getLong(), body.getLong(), body.getLong()),
                  body.getLong() == directoryId,
                  isOnOtherDevice));
    } catch (UncheckedIOException e) {
      logFailure(e);
      return createAbsent();
    }
  }

  /** Returns what the file held when it was opened, or null if it was missing or damaged. */
  public @Nullable Contents getInitialContents() {
    return contents;
  }

  /** Call it after each sync of the log, before anything relies on the sync. */
  public void write(Mark mark) {
    Location target = location;
    if (target != null) {
      ByteBuffer body =
          ByteBuffer.allocate(BODY_BYTES)
              .putLong(mark.incarnationId())
              .putLong(mark.generation())
              .putLong(mark.position())
              .putLong(target.directoryId());
      runOrAbandon(target, () -> target.file().write(0, Checksums.addChecksum(body.flip())));
    }
  }

  public void sync() {
    Location target = location;
    if (target != null) {
      runOrAbandon(target, target.file()::sync);
    }
  }

  private void runOrAbandon(Location target, Runnable operation) {
    try {
      operation.run();
    } catch (UncheckedIOException e) {
      location = null;
      logFailure(e);
      try {
        target.disk().delete(target.name());
        target.disk().syncDirectory("");
      } catch (UncheckedIOException deletionFailure) {
        LOG.warn("Delete the outdated state file: {}", deletionFailure.getMessage());
      }
    }
  }

  static void logFailure(UncheckedIOException failure) {
    LOG.warn(
        "The node runs without a state file, so only other processes can verify its disk after a"
            + " reboot. Set --state-dir to a writable directory on another disk: {}",
        failure.getMessage());
  }
}
