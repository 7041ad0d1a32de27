package dev.mailrun.storage;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A node's directory, locked for one process. It holds small named files, which are checksummed and
 * replaced atomically, and detects that its files were restored from a copy.
 *
 * <p>The {@code lock} file is overwritten in place by {@link #touch}, so it differs from every
 * backup and a restore cannot skip it. A restore leaves one of three traces:
 *
 * <ul>
 *   <li>It replaces {@code lock}, whose identity is recorded in the {@code format} file.
 *   <li>It overwrites {@code lock} and sets its mtime, which then differs from its ctime.
 *   <li>It overwrites every file, and so changes the ctime of {@code format}, which is recorded in
 *       {@code lock}.
 * </ul>
 *
 * <p>A crash leaves none of them, because no check depends on which touch was the last durable one.
 *
 * <p>Methods block. Calls for different names may run concurrently.
 */
public final class DataDirectory implements AutoCloseable {
  static final int FORMAT_VERSION = 3;

  private static final String LOCK_PATH = "lock";
  private static final String METADATA_DIRECTORY = "metadata";
  private static final String FORMAT_NAME = "format";
  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final int MAX_FILE_BYTES = 64 << 20;

  /** The ctime of the format file, and a counter. */
  private static final int LOCK_BODY_BYTES = 2 * Long.BYTES;

  /** Where the contents of the directory come from. */
  public enum Origin {
    /** The directory held no data. */
    NEW,
    /** The files are those that the previous process wrote. */
    ORIGINAL,
    /** The files were copied, or the record of their identity is damaged. They may be stale. */
    COPY
  }

  private final Disk disk;
  private final Disk.OpenFile lockFile;
  private final Origin origin;

  /** Set once the files are known to be current, or are recorded as possibly stale. */
  private volatile @Nullable Long formatChangedNanos;

  private long touchCount;

  private DataDirectory(Disk disk, Disk.OpenFile lockFile) {
    this.disk = disk;
    this.lockFile = lockFile;
    if (!lockFile.tryLock()) {
      throw new IllegalStateException("data directory " + disk + " is locked by another process");
    }
    disk.createDirectory(METADATA_DIRECTORY);
    // A killed process may have left a rename that is visible but not durable.
    disk.syncDirectory(METADATA_DIRECTORY);
    this.origin = detectOrigin();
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
    Disk.OpenFile lockFile = disk.open(LOCK_PATH);
    try {
      return new DataDirectory(disk, lockFile);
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
  public void acceptCopy() {
    recordIdentity();
  }

  /** Makes later opens report COPY. */
  public void markAsCopy() {
    write(FORMAT_NAME, encodeFormat(new Disk.FileIdentity(0, 0)));
  }

  /**
   * Makes every existing backup recognizable if it is restored. Call it periodically. It does
   * nothing on a copy that is not yet accepted, where it would erase the evidence.
   */
  public synchronized void touch() {
    Long changedNanos = formatChangedNanos;
    if (changedNanos != null) {
      ByteBuffer body = ByteBuffer.allocate(LOCK_BODY_BYTES).putLong(changedNanos);
      lockFile.write(0, Checksums.addChecksum(body.putLong(++touchCount).flip()));
    }
  }

  /**
   * Returns the contents of the file {@code name}, or null if it does not exist.
   *
   * @throws CorruptionException if the file fails its checksum
   */
  public @Nullable ByteString read(String name) {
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
    return hasOriginalFiles(format) ? Origin.ORIGINAL : Origin.COPY;
  }

  private synchronized boolean hasOriginalFiles(ByteString format) {
    Disk.FileIdentity identity = disk.getIdentity(LOCK_PATH);
    Disk.FileTimes times = disk.getTimes(LOCK_PATH);
    if (times.modifiedNanos() != times.changedNanos()) {
      return false;
    }
    ByteBuffer lockBody = Checksums.readVerified(lockFile, Checksums.BYTES + LOCK_BODY_BYTES);
    if (lockBody == null) {
      // The directory was never touched.
      return format.equals(encodeFormat(identity));
    }
    long recordedNanos = lockBody.getLong();
    touchCount = lockBody.getLong();
    // Only the inode counts: where a file system has no birth time, the JDK reports the mtime.
    return format.asReadOnlyByteBuffer().getLong(Integer.BYTES) == identity.inode()
        && recordedNanos == disk.getTimes(getPath(FORMAT_NAME)).changedNanos();
  }

  /** Returns whether a node has ever used {@code disk}. */
  public static boolean hasData(Disk disk) {
    return disk.exists(WalSegment.DIRECTORY)
        || disk.list(METADATA_DIRECTORY).stream().anyMatch(n -> !n.endsWith(TEMPORARY_SUFFIX));
  }

  private void recordIdentity() {
    lockFile.sync();
    disk.syncDirectory("");
    write(FORMAT_NAME, encodeFormat(disk.getIdentity(LOCK_PATH)));
    recordFormatTime();
  }

  private void recordFormatTime() {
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
