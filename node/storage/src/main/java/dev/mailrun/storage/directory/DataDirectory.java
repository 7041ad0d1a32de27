package dev.mailrun.storage.directory;

import com.google.protobuf.ByteString;
import dev.mailrun.storage.disk.Checksums;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.LockFile;
import dev.mailrun.storage.wal.WalSegment;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's directory, locked for one process. It holds small named files, which are checksummed and
 * replaced atomically, and detects that its files were restored from a copy.
 *
 * <p>The {@code lock} file is overwritten in place after each sync of the write-ahead log, so it
 * differs from every backup that lacks anything. A restore of files leaves one of these traces:
 *
 * <ul>
 *   <li>It skips {@code lock}, whose log position is then beyond the end of the log.
 *   <li>It replaces {@code lock}, whose identity is recorded in the {@code format} file.
 *   <li>It overwrites {@code lock} and sets its mtime, which then differs from its ctime.
 *   <li>It overwrites {@code lock}, whose ctime then differs from the time that it contains.
 *   <li>It overwrites {@code format}, whose ctime is recorded in {@code lock}.
 * </ul>
 *
 * <p>A restored volume has none of them. If it has another volume ID, it counts as a copy too.
 * Otherwise it needs a new mount, but so does a reboot. On a file system that needs none, every
 * start counts as a new mount.
 *
 * <p>Methods block. Calls for different names may run concurrently.
 */
public final class DataDirectory implements AutoCloseable {
  static final int FORMAT_VERSION = 3;

  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final String METADATA_DIRECTORY = "metadata";
  private static final String FORMAT_NAME = "format";
  private static final String VOLUME_IDS_NAME = "volume-ids";
  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final int MAX_FILE_BYTES = 64 << 20;

  /** Holds the ctime of {@code lock}, from {@link #confirmIntact} until {@link #acceptOrigin}. */
  private static final String CONFIRMATION_NAME = "confirmed-intact";

  private static final ByteString FORK_FORMAT = encodeFormat(new Disk.FileIdentity(0, 0));

  /** Where the contents of the directory come from. */
  public enum Origin {
    /** The directory held no data. */
    NEW,
    /** The files are those that the previous process wrote. */
    ORIGINAL,
    /** The files look original, but are on a new mount, which may be of an older volume. */
    REMOUNTED,
    /** The files or their volume were copied, or their identity is damaged. They may be stale. */
    COPY,
    /** The files may be stale, and the operator has accepted that. */
    FORK;

    public boolean isCopy() {
      return this == COPY || this == FORK;
    }
  }

  private final Disk disk;
  private final LockFile lockFile;
  private final long mountId;
  private final Set<String> volumeIds;
  private final Origin origin;
  private final boolean confirmedIntact;
  private @Nullable WitnessFile witnessFile;
  private long logEndPosition;

  /** Set once the files are known to be current, or are recorded as possibly stale. */
  private @Nullable Long formatChangedNanos;

  private DataDirectory(Disk disk, LockFile lockFile) {
    this.disk = disk;
    this.lockFile = lockFile;
    this.mountId = disk.getMountId();
    this.volumeIds = disk.listVolumeIds();
    new ConfirmationRequest(disk).delete();
    disk.createDirectory(METADATA_DIRECTORY);
    // A killed process may have left a rename that is visible but not durable.
    disk.syncDirectory(METADATA_DIRECTORY);
    Origin detected = detectOrigin();
    this.origin =
        detected == Origin.ORIGINAL && disk.canRollBackWhileMounted() ? Origin.REMOUNTED : detected;
    this.confirmedIntact = hasValidConfirmation();
    if (origin == Origin.NEW) {
      recordIdentity();
    } else if (origin == Origin.ORIGINAL) {
      recordFormatTime();
    }
  }

  /**
   * Locks the directory, and initializes it if it is new.
   *
   * @throws IllegalStateException if it is locked or has an unsupported format version
   */
  public static DataDirectory open(Disk disk) {
    return open(disk, null);
  }

  /** Also keeps the end of the log on {@code witnessDisk}, which a restore must not change. */
  public static DataDirectory open(Disk disk, @Nullable Disk witnessDisk) {
    var lockFile = new LockFile(disk);
    try {
      var directory = new DataDirectory(disk, lockFile);
      directory.witnessFile = witnessDisk == null ? null : new WitnessFile(witnessDisk);
      return directory;
    } catch (RuntimeException e) {
      lockFile.close();
      throw e;
    }
  }

  public Disk getDisk() {
    return disk;
  }

  /** Returns what {@link #open} found. */
  public Origin getOrigin() {
    return origin;
  }

  /** Makes later opens report ORIGINAL. First record durably that the data may be stale. */
  public void acceptOrigin() {
    if (disk.exists(getPath(CONFIRMATION_NAME))) {
      delete(CONFIRMATION_NAME);
    }
    if (!volumeIds.isEmpty() && !volumeIds.equals(readVolumeIds())) {
      write(VOLUME_IDS_NAME, ByteString.copyFromUtf8(String.join("\n", volumeIds)));
    }
    if (origin.isCopy()) {
      recordIdentity();
    } else {
      recordFormatTime();
    }
  }

  /** Makes later opens report FORK. */
  public void markAsCopy() {
    write(FORMAT_NAME, FORK_FORMAT);
  }

  /** Makes the next open report COPY. It reads no file. The caller must hold the lock file. */
  public static void deleteIdentity(Disk disk) {
    disk.delete(getPath(FORMAT_NAME));
    disk.syncDirectory(METADATA_DIRECTORY);
  }

  /** Records, for the next start, the operator's statement that the files are the latest ones. */
  public void confirmIntact() {
    lockFile.sync();
    write(CONFIRMATION_NAME, encodeLockTime());
  }

  /** Returns whether {@link #open} found a confirmation that was given for these very files. */
  public boolean isConfirmedIntact() {
    return confirmedIntact;
  }

  /** A backup may contain a confirmation, which its restore must not renew. */
  private boolean hasValidConfirmation() {
    try {
      return encodeLockTime().equals(read(CONFIRMATION_NAME));
    } catch (CorruptionException e) {
      return false;
    }
  }

  private ByteString encodeLockTime() {
    long changedNanos = disk.getTimes(LockFile.PATH).changedNanos();
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(changedNanos).flip());
  }

  /** Returns a position up to which the log has been synced. A power loss can lower it. */
  public synchronized long getLogEndPosition() {
    return logEndPosition;
  }

  public boolean hasWitness() {
    return witnessFile != null;
  }

  /** Returns the last argument of {@link #recordLogEnd}, or null if no witness disk has one. */
  public @Nullable LogEnd getWitnessedLogEnd() {
    return witnessFile == null ? null : witnessFile.read();
  }

  /** Call it after each sync of the log, before anything relies on the sync. */
  public void recordLogEnd(LogEnd logEnd) {
    if (witnessFile != null) {
      witnessFile.write(logEnd);
    }
    synchronized (this) {
      logEndPosition = logEnd.position();
      touch();
    }
  }

  /**
   * Makes every existing backup recognizable if it is restored. Call it periodically. It does
   * nothing before {@link #acceptOrigin} where it would erase evidence.
   */
  public synchronized void touch() {
    if (formatChangedNanos != null) {
      lockFile.write(formatChangedNanos, mountId, logEndPosition);
    }
  }

  /**
   * Returns the contents of the file {@code name}, or null if it does not exist.
   *
   * @throws CorruptionException if the file fails its checksum
   */
  public @Nullable ByteString read(String name) {
    return readFile(disk, name);
  }

  /** Like {@link #read}, for a directory that is not open. */
  public static @Nullable ByteString readFile(Disk disk, String name) {
    String path = getPath(name);
    if (!disk.exists(path)) {
      return null;
    }
    try (Disk.OpenFile file = disk.open(path)) {
      int frameBytes = (int) Math.min(file.getSize(), MAX_FILE_BYTES + Checksums.BYTES);
      ByteBuffer contents = Checksums.readVerified(file, frameBytes);
      if (contents == null) {
        throw new CorruptionException("checksum mismatch in " + disk + "/" + path);
      }
      return ByteString.copyFrom(contents);
    }
  }

  /** Durably and atomically replaces the file {@code name}. */
  public void write(String name, ByteString contents) {
    if (contents.size() > MAX_FILE_BYTES) {
      throw new IllegalArgumentException(
          "file " + name + " has " + contents.size() + " bytes; the limit is " + MAX_FILE_BYTES);
    }
    String temporaryPath = getPath(name) + TEMPORARY_SUFFIX;
    disk.delete(temporaryPath);
    try (Disk.OpenFile file = disk.open(temporaryPath)) {
      file.write(0, Checksums.addChecksum(contents.asReadOnlyByteBuffer()));
      file.sync();
    }
    disk.rename(temporaryPath, getPath(name));
    disk.syncDirectory(METADATA_DIRECTORY);
  }

  /** Durably deletes the file {@code name} if it exists. */
  public void delete(String name) {
    disk.delete(getPath(name));
    disk.syncDirectory(METADATA_DIRECTORY);
  }

  @Override
  public void close() {
    if (witnessFile != null) {
      witnessFile.close();
    }
    lockFile.close();
  }

  private Origin detectOrigin() {
    ByteString format;
    try {
      format = read(FORMAT_NAME);
    } catch (CorruptionException e) {
      return Origin.COPY;
    }
    if (format == null) {
      return hasData(disk) ? Origin.COPY : Origin.NEW;
    }
    int version = format.asReadOnlyByteBuffer().getInt();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "data directory %s has format version %d; this release supports version %d"
              .formatted(disk, version, FORMAT_VERSION));
    }
    if (format.equals(FORK_FORMAT)) {
      return Origin.FORK;
    }
    Origin inspected = inspectLockFile(format);
    return inspected == Origin.REMOUNTED && isOnAnotherVolume() ? Origin.COPY : inspected;
  }

  /** An array that has replaced only some of its members is still the same volume. */
  private boolean isOnAnotherVolume() {
    Set<String> storedIds = readVolumeIds();
    if (storedIds.isEmpty() || volumeIds.isEmpty() || !Collections.disjoint(storedIds, volumeIds)) {
      return false;
    }
    LOG.warn("{} was written on volume {}, but is on volume {}", disk, storedIds, volumeIds);
    return true;
  }

  /** A missing or damaged record is no evidence, as on a device without a volume ID. */
  private Set<String> readVolumeIds() {
    try {
      ByteString stored = read(VOLUME_IDS_NAME);
      return stored == null ? Set.of() : Set.copyOf(stored.toStringUtf8().lines().toList());
    } catch (CorruptionException e) {
      return Set.of();
    }
  }

  private Origin inspectLockFile(ByteString format) {
    Disk.FileIdentity identity = disk.getIdentity(LockFile.PATH);
    Disk.FileTimes times = disk.getTimes(LockFile.PATH);
    if (times.modifiedNanos() != times.changedNanos()) {
      return Origin.COPY;
    }
    LockFile.Contents contents = lockFile.read();
    if (contents == null) {
      if (!format.equals(encodeFormat(identity))) {
        return Origin.COPY;
      }
      return lockFile.isEmpty() ? Origin.ORIGINAL : Origin.REMOUNTED;
    }
    // Only the inode counts: where a file system has no birth time, the JDK reports the mtime.
    if (format.asReadOnlyByteBuffer().getLong(Integer.BYTES) != identity.inode()
        || contents.formatChangedNanos() != disk.getTimes(getPath(FORMAT_NAME)).changedNanos()) {
      return Origin.COPY;
    }
    LockFile.Stamp stamp = contents.stamp();
    if (stamp == null) {
      return Origin.ORIGINAL;
    }
    logEndPosition = stamp.logEndPosition();
    if (stamp.mountId() != mountId) {
      return Origin.REMOUNTED;
    }
    return lockFile.wasWrittenAt(stamp.writtenNanos()) ? Origin.ORIGINAL : Origin.COPY;
  }

  /** Returns whether a node has ever used {@code disk}. */
  public static boolean hasData(Disk disk) {
    return disk.exists(WalSegment.DIRECTORY)
        || disk.list(METADATA_DIRECTORY).stream().anyMatch(n -> !n.endsWith(TEMPORARY_SUFFIX));
  }

  private void recordIdentity() {
    lockFile.sync();
    disk.syncDirectory("");
    write(FORMAT_NAME, encodeFormat(disk.getIdentity(LockFile.PATH)));
    recordFormatTime();
  }

  private synchronized void recordFormatTime() {
    formatChangedNanos = disk.getTimes(getPath(FORMAT_NAME)).changedNanos();
    touch();
    lockFile.sync();
  }

  private static ByteString encodeFormat(Disk.FileIdentity identity) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES)
            .putInt(FORMAT_VERSION)
            .putLong(identity.inode())
            .putLong(identity.birthTimeNanos())
            .flip());
  }

  private static String getPath(String name) {
    return METADATA_DIRECTORY + "/" + name;
  }
}
