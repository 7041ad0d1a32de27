package dev.mailrun.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * A deterministic disk in memory, for simulation. It injects every fault that {@link Disk} allows,
 * and also corruption, I/O errors, a full disk and restored copies.
 */
public final class MemoryDisk implements Disk {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long RESTORE_DELAY_NANOS = 1_000_000_000;

  /** A command that copies a backup over an existing directory. */
  public enum RestoreTool {
    /** {@code rsync -a}: replaces the files that differ. */
    RSYNC,
    /** {@code cp -a}: overwrites every file in place, and sets its mtime. */
    CP_ARCHIVE,
    /** {@code cp -r}: overwrites every file in place. */
    CP_RECURSIVE,
    /** {@code rsync -r --inplace}: overwrites the files that differ in place. */
    RSYNC_IN_PLACE,
    /** {@code rsync -a --exclude=/lock}. */
    RSYNC_WITHOUT_LOCK
  }

  private final Map<String, Directory> directories = new TreeMap<>();
  private final Set<MemoryFile> lockedFiles = new LinkedHashSet<>();
  private long capacityBytes = 1L << 40;
  private long nextInode = 1;
  private boolean rollsBackWhileMounted;
  private long mountId;
  private long volumeId;
  private int copyCount;
  private long lastTimestamp;
  private long operationsUntilFailure = NEVER;
  private boolean syncsFail;
  private boolean isReadOnly;
  private boolean missesCache;
  private int processGeneration;
  private long evictionCount;

  public MemoryDisk() {
    directories.put("", new Directory());
  }

  /** Invalidates all handles and locks and ends injected errors. Unsynced writes survive. */
  public synchronized void killProcess() {
    processGeneration++;
    lockedFiles.clear();
    operationsUntilFailure = NEVER;
    syncsFail = false;
  }

  /** Kills the process, and keeps a random part of the unsynced sectors and directory changes. */
  public synchronized void losePower(RandomGenerator random) {
    killProcess();
    mountId = new SplittableRandom(mountId).nextLong();
    double survivalProbability = random.nextInt(5) / 4.0;
    for (Directory directory : directories.values()) {
      directory.losePower(random);
      directory.files.values().forEach(file -> file.losePower(random, survivalProbability));
    }
  }

  /**
   * Lets {@code operationCount} more writes, syncs and directory changes succeed and fails all
   * later ones, so that a following {@link #losePower} strikes inside a blocking call.
   */
  public synchronized void failAfter(long operationCount) {
    operationsUntilFailure = operationCount;
  }

  /** Fails every sync, and leaves its data unsynced, until the process is killed. */
  public synchronized void failSyncs() {
    syncsFail = true;
  }

  /** Fails the writes that would grow the files beyond {@code capacityBytes} in total. */
  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the number of ranges that were evicted from the page cache. */
  public synchronized long getEvictionCount() {
    return evictionCount;
  }

  /** Corrupts one bit, 0 to 7, of the byte at {@code offset}. */
  public synchronized void flipBit(String path, long offset, int bit) {
    getFile(path).flipBit(Math.toIntExact(offset), bit);
  }

  /** Makes each read of the file fail that ends after {@code offset}, as a bad sector does. */
  public synchronized void failReads(String path, long offset) {
    getFile(path).setReadableBytes(offset);
  }

  /** Corrupts a file by discarding its bytes from {@code size} on. */
  public synchronized void truncate(String path, long size) {
    getFile(path).truncate(Math.toIntExact(size));
  }

  /** Returns a file-level copy, as {@code cp -a} makes: every file has a new identity. */
  public synchronized MemoryDisk copyFiles() {
    return copy(file -> file.copy(createIdentity()));
  }

  /** Returns a block-level copy, as a volume snapshot is: every file keeps its identity. */
  public synchronized MemoryDisk copyBlocks() {
    return copy(file -> file.copy(file.getIdentity()));
  }

  /** Returns a block-level copy with another volume ID, as a cloud creates from a snapshot. */
  public synchronized MemoryDisk copyToNewVolume() {
    MemoryDisk copy = copyBlocks();
    copy.volumeId = copy.mountId;
    return copy;
  }

  /** Returns this disk after a rollback to {@code snapshot} that keeps the mount, as in ZFS. */
  public synchronized MemoryDisk rollBackInPlace(MemoryDisk snapshot) {
    MemoryDisk restored = snapshot.copyBlocks();
    restored.mountId = mountId;
    restored.rollsBackWhileMounted = rollsBackWhileMounted;
    return restored;
  }

  /** Returns this disk after {@code tool} has made its files those of {@code backup}. */
  public synchronized MemoryDisk restoreFiles(MemoryDisk backup, RestoreTool tool) {
    MemoryDisk restored = rollBackInPlace(backup);
    nextInode = Math.max(nextInode, restored.nextInode);
    lastTimestamp = Math.max(lastTimestamp, restored.lastTimestamp) + RESTORE_DELAY_NANOS;
    for (Directory directory : restored.directories.values()) {
      directory.files.replaceAll((path, source) -> restoreFile(path, source, tool));
    }
    restored.nextInode = nextInode;
    restored.lastTimestamp = lastTimestamp;
    return restored;
  }

  private MemoryFile restoreFile(String path, MemoryFile source, RestoreTool tool) {
    long modifiedNanos = source.getTimes().modifiedNanos();
    boolean sameBytes = exists(path) && getFile(path).hasSameBytes(source);
    boolean unchanged = sameBytes && getTimes(path).modifiedNanos() == modifiedNanos;
    boolean skipped =
        switch (tool) {
          case RSYNC -> unchanged;
          case RSYNC_WITHOUT_LOCK -> unchanged || path.equals(LockFile.PATH);
          case RSYNC_IN_PLACE -> sameBytes;
          case CP_ARCHIVE, CP_RECURSIVE -> false;
        };
    if (skipped) {
      return getFile(path).copy(getIdentity(path));
    }
    boolean inPlace =
        tool != RestoreTool.RSYNC && tool != RestoreTool.RSYNC_WITHOUT_LOCK && exists(path);
    boolean setsTime = tool != RestoreTool.CP_RECURSIVE && tool != RestoreTool.RSYNC_IN_PLACE;
    MemoryFile file = source.copy(inPlace ? getIdentity(path) : createIdentity());
    long now = ++lastTimestamp;
    file.setTimes(new FileTimes(setsTime ? modifiedNanos : now, now));
    return file;
  }

  @Override
  public synchronized void createDirectory(String directory) {
    countOperation();
    directories.putIfAbsent(directory, new Directory());
  }

  @Override
  public synchronized OpenFile open(String path) {
    if (isReadOnly) {
      throw new UncheckedIOException(new IOException("Read-only file system: " + path));
    }
    if (!exists(path)) {
      startDirectoryChange(path).put(path, new MemoryFile(createIdentity()));
    }
    return new Handle(getFile(path));
  }

  @Override
  public synchronized OpenFile openReadOnly(String path) {
    return new Handle(getFile(path));
  }

  /** Makes every later {@link #open} fail. */
  public synchronized void remountReadOnly() {
    isReadOnly = true;
  }

  @Override
  public synchronized void rename(String source, String target) {
    MemoryFile file = getFile(source);
    if (!getParent(source).equals(getParent(target))) {
      throw new IllegalArgumentException(source + " and " + target + " have different parents");
    }
    Map<String, MemoryFile> files = startDirectoryChange(source);
    files.remove(source);
    files.put(target, file);
  }

  @Override
  public synchronized void delete(String path) {
    if (exists(path)) {
      startDirectoryChange(path).remove(path);
    }
  }

  @Override
  public synchronized boolean exists(String path) {
    Directory parent = directories.get(getParent(path));
    return directories.containsKey(path) || (parent != null && parent.files.containsKey(path));
  }

  @Override
  public synchronized List<String> list(String directory) {
    if (!directories.containsKey(directory)) {
      return List.of();
    }
    return getDirectory(directory).files.keySet().stream()
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .toList();
  }

  @Override
  public synchronized void syncDirectory(String directory) {
    countSync();
    getDirectory(directory).olderVersions.clear();
  }

  @Override
  public synchronized long getFreeBytes() {
    long usedBytes = 0;
    for (Directory directory : directories.values()) {
      for (MemoryFile file : directory.files.values()) {
        usedBytes += file.getSize();
      }
    }
    return Math.max(0, capacityBytes - usedBytes);
  }

  public synchronized void allowRollbackWhileMounted() {
    rollsBackWhileMounted = true;
  }

  @Override
  public synchronized boolean canRollBackWhileMounted() {
    return rollsBackWhileMounted;
  }

  @Override
  public synchronized long getMountId() {
    return mountId;
  }

  @Override
  public synchronized Set<String> listVolumeIds() {
    return Set.of(Long.toHexString(volumeId));
  }

  @Override
  public synchronized FileIdentity getIdentity(String path) {
    return getFile(path).getIdentity();
  }

  @Override
  public synchronized FileTimes getTimes(String path) {
    return getFile(path).getTimes();
  }

  @Override
  public String toString() {
    return "memory";
  }

  private MemoryDisk copy(UnaryOperator<MemoryFile> copyFile) {
    MemoryDisk copy = new MemoryDisk();
    directories.forEach(
        (name, directory) -> {
          Directory directoryCopy = new Directory();
          directory.files.forEach(
              (path, file) -> directoryCopy.files.put(path, copyFile.apply(file)));
          copy.directories.put(name, directoryCopy);
        });
    copy.mountId = new SplittableRandom(mountId + ++copyCount).nextLong();
    copy.volumeId = volumeId;
    copy.capacityBytes = capacityBytes;
    copy.nextInode = nextInode;
    copy.lastTimestamp = lastTimestamp;
    return copy;
  }

  private FileIdentity createIdentity() {
    return new FileIdentity(nextInode++, 0);
  }

  private Map<String, MemoryFile> startDirectoryChange(String path) {
    countOperation();
    Directory directory = getDirectory(getParent(path));
    directory.olderVersions.add(new TreeMap<>(directory.files));
    return directory.files;
  }

  private Directory getDirectory(String name) {
    Directory directory = directories.get(name);
    if (directory == null) {
      throw createError("no such directory: " + name);
    }
    return directory;
  }

  private MemoryFile getFile(String path) {
    MemoryFile file = getDirectory(getParent(path)).files.get(path);
    if (file == null) {
      throw createError("no such file: " + path);
    }
    return file;
  }

  private static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  private void countOperation() {
    if (operationsUntilFailure-- <= 0) {
      throw createError("injected I/O error");
    }
  }

  private void countSync() {
    countOperation();
    if (syncsFail) {
      throw createError("injected sync error");
    }
  }

  private static UncheckedIOException createError(String message) {
    return new UncheckedIOException(new IOException(message));
  }

  private static final class Directory {
    private final List<Map<String, MemoryFile>> olderVersions = new ArrayList<>();
    private Map<String, MemoryFile> files = new TreeMap<>();

    void losePower(RandomGenerator random) {
      olderVersions.add(files);
      files = olderVersions.get(random.nextInt(olderVersions.size()));
      olderVersions.clear();
    }
  }

  private final class Handle implements OpenFile {
    private final MemoryFile file;
    private final int generation = processGeneration;
    private boolean closed;
    private boolean holdsLock;

    Handle(MemoryFile file) {
      this.file = file;
    }

    @Override
    public boolean read(long offset, ByteBuffer buffer) {
      synchronized (MemoryDisk.this) {
        checkOpen();
        return file.read(Math.toIntExact(offset), buffer);
      }
    }

    @Override
    public boolean readCached(long offset, ByteBuffer buffer) {
      synchronized (MemoryDisk.this) {
        // Every other read misses the cache.
        missesCache = !missesCache;
        return !missesCache && offset + buffer.remaining() <= getSize() && read(offset, buffer);
      }
    }

    @Override
    public void write(long offset, ByteBuffer buffer) {
      synchronized (MemoryDisk.this) {
        checkOpen();
        countOperation();
        long growthBytes = offset + buffer.remaining() - file.getSize();
        if (growthBytes > 0 && growthBytes > getFreeBytes()) {
          throw createError("no space left on device");
        }
        file.write(Math.toIntExact(offset), buffer);
        lastTimestamp++;
        file.setTimes(new FileTimes(lastTimestamp, lastTimestamp));
      }
    }

    @Override
    public void evictPages(long offset, int sizeBytes) {
      synchronized (MemoryDisk.this) {
        evictionCount++;
      }
    }

    @Override
    public void sync() {
      synchronized (MemoryDisk.this) {
        checkOpen();
        if (syncsFail) {
          file.failSync();
        }
        countSync();
        file.sync();
      }
    }

    @Override
    public long getSize() {
      synchronized (MemoryDisk.this) {
        checkOpen();
        return file.getSize();
      }
    }

    @Override
    public boolean tryLock() {
      synchronized (MemoryDisk.this) {
        checkOpen();
        holdsLock = holdsLock || lockedFiles.add(file);
        return holdsLock;
      }
    }

    @Override
    public void close() {
      synchronized (MemoryDisk.this) {
        if (holdsLock && isOpen()) {
          lockedFiles.remove(file);
        }
        closed = true;
      }
    }

    private boolean isOpen() {
      return !closed && generation == processGeneration;
    }

    private void checkOpen() {
      if (!isOpen()) {
        throw createError("file handle is closed");
      }
    }
  }
}
