package dev.mailrun.storage.directory;

import com.google.protobuf.ByteString;
import dev.mailrun.storage.disk.Checksums;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FailedReadException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a node has synced its write-ahead log, outside its data directory. The first sector holds
 * the mark, which is overwritten before each acknowledgement, but not always synced. It can lag
 * behind the log after a power loss, but is never ahead of it. The lineage follows, which a process
 * writes once.
 *
 * <p>No method fails. After an I/O error the file is deleted if possible, so that its last value
 * does not confirm a snapshot of that moment. Methods block, and a sync may overlap a write.
 */
public final class StateFile {
  private static final Logger LOG = LoggerFactory.getLogger(StateFile.class);
  private static final int MARK_BYTES = 3 * Long.BYTES;
  private static final int LINEAGE_OFFSET = 512;
  private static final int MAX_LINEAGE_BYTES = 64 << 10;

  /** A position in the log of one process of the node. */
  public record Mark(long incarnationId, long generation, long position) {}

  /**
   * What an earlier process has left.
   *
   * @param lineage empty if it is missing or damaged
   * @param isOfSameDirectory whether that process had this one's data directory path
   * @param isOnOtherDevice as in {@link StateDirectory}, and false if the node cannot write there
   */
  public record Contents(
      String path,
      Mark mark,
      ByteString lineage,
      boolean isOfSameDirectory,
      boolean isOnOtherDevice) {}

  private record Location(Disk disk, String name, Disk.OpenFile file, boolean isOnOtherDevice) {}

  private final List<Contents> contents = new ArrayList<>();
  private volatile @Nullable Location location;

  private StateFile(@Nullable Location location) {
    this.location = location;
  }

  static StateFile createAbsent() {
    return new StateFile(null);
  }

  /**
   * Also reads the node's files for other paths, whose names start with {@code nodePrefix}. Files
   * that the node cannot write may be outdated, so they can contradict a disk but not confirm it.
   */
  static StateFile open(Disk disk, String name, String nodePrefix, boolean isOnOtherDevice) {
    Location location = null;
    try {
      Disk.OpenFile file = disk.open(name);
      if (!file.tryLock()) {
        file.close();
        LOG.warn("The state file {}/{} is locked by a copy of this node", disk, name);
        return createAbsent();
      }
      disk.syncDirectory("");
      location = new Location(disk, name, file, isOnOtherDevice);
    } catch (UncheckedIOException e) {
      logFailure(e);
    }
    var stateFile = new StateFile(location);
    stateFile.readFile(disk, name, true);
    try {
      disk.list("").stream()
          .filter(otherName -> otherName.startsWith(nodePrefix) && !otherName.equals(name))
          .forEach(otherName -> stateFile.readFile(disk, otherName, false));
    } catch (FailedReadException e) {
      throw e;
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot list the state files in {}: {}", disk, e.getMessage());
    }
    return stateFile;
  }

  private void readFile(Disk disk, String name, boolean isOfSameDirectory) {
    String path = disk + "/" + name;
    Location own = location;
    try {
      if (isOfSameDirectory && own != null) {
        // Closing a second handle would release the lock.
        readContents(own.file(), path, true);
      } else if (disk.exists(name)) {
        try (Disk.OpenFile file = disk.openReadOnly(name)) {
          readContents(file, path, isOfSameDirectory);
        }
      }
    } catch (FailedReadException e) {
      LOG.error(
          "The state file {} may be the only evidence of a restored disk, so the start ends", path);
      throw e;
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot read the state file {}: {}", path, e.getMessage());
    }
  }

  private void readContents(Disk.OpenFile file, String path, boolean isOfSameDirectory) {
    ByteBuffer body = Checksums.readVerified(file, Checksums.BYTES + MARK_BYTES);
    if (body != null) {
      var mark = new Mark(body.getLong(), body.getLong(), body.getLong());
      contents.add(
          new Contents(path, mark, readLineage(file), isOfSameDirectory, isOnOtherDevice()));
    }
  }

  private static ByteString readLineage(Disk.OpenFile file) {
    ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
    int lineageBytes = file.read(LINEAGE_OFFSET, header) ? header.getInt(0) : 0;
    ByteBuffer frame =
        ByteBuffer.allocate(Checksums.BYTES + Math.clamp(lineageBytes, 0, MAX_LINEAGE_BYTES));
    ByteBuffer lineage =
        file.read(LINEAGE_OFFSET + Integer.BYTES, frame)
            ? Checksums.verifyFrame(frame.flip())
            : null;
    return lineage == null ? ByteString.EMPTY : ByteString.copyFrom(lineage);
  }

  /** Returns what the node's files held when this one was opened, without the damaged ones. */
  public List<Contents> listInitialContents() {
    return List.copyOf(contents);
  }

  public boolean isUsable() {
    return location != null;
  }

  /** Returns whether the file is usable, and a restore of the node's volume leaves it unchanged. */
  public boolean isOnOtherDevice() {
    Location target = location;
    return target != null && target.isOnOtherDevice();
  }

  public void writeLineage(ByteString lineage) {
    ByteBuffer frame = Checksums.addChecksum(lineage.asReadOnlyByteBuffer());
    writeAt(
        LINEAGE_OFFSET,
        ByteBuffer.allocate(Integer.BYTES + frame.remaining())
            .putInt(lineage.size())
            .put(frame)
            .flip());
  }

  /** Call it after each sync of the log, before anything relies on the sync. */
  public void write(Mark mark) {
    ByteBuffer body =
        ByteBuffer.allocate(MARK_BYTES)
            .putLong(mark.incarnationId())
            .putLong(mark.generation())
            .putLong(mark.position());
    writeAt(0, Checksums.addChecksum(body.flip()));
  }

  private void writeAt(long offset, ByteBuffer bytes) {
    Location target = location;
    if (target != null) {
      runOrAbandon(target, () -> target.file().write(offset, bytes));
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
