package dev.mailrun.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of a POSIX file system. Interrupting a thread closes the file that it is using. */
public final class FileSystemDisk implements Disk {
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private final Path root;

  /** Creates {@code root}, with mode 700, if it is missing. */
  public FileSystemDisk(Path root) {
    this.root = root.toAbsolutePath();
    createDurably(this.root);
  }

  @Override
  public void createDirectory(String directory) {
    createDurably(root.resolve(directory));
  }

  @Override
  public OpenFile open(String path) {
    Path file = root.resolve(path);
    return new ChannelFile(
        file, call("open", file, () -> FileChannel.open(file, CREATE, READ, WRITE)));
  }

  @Override
  public OpenFile openReadOnly(String path) {
    Path file = root.resolve(path);
    return new ChannelFile(file, call("open", file, () -> FileChannel.open(file, READ)));
  }

  @Override
  public void rename(String source, String target) {
    Path file = root.resolve(source);
    run(
        "rename",
        file,
        () -> Files.move(file, root.resolve(target), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String path) {
    Path file = root.resolve(path);
    run("delete", file, () -> Files.deleteIfExists(file));
  }

  @Override
  public boolean exists(String path) {
    return !Files.notExists(root.resolve(path));
  }

  @Override
  public List<String> list(String directory) {
    if (!exists(directory)) {
      return List.of();
    }
    Path path = root.resolve(directory);
    return call(
        "list",
        path,
        () -> {
          try (Stream<Path> entries = Files.list(path)) {
            return entries
                .filter(Files::isRegularFile)
                .map(entry -> entry.getFileName().toString())
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public void syncDirectory(String directory) {
    syncDirectory(root.resolve(directory));
  }

  private static void syncDirectory(Path directory) {
    run(
        "sync",
        directory,
        () -> {
          try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
          }
        });
  }

  @Override
  public long getFreeBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public long getMountId() {
    return call("stat", root, () -> MountIds.readMountId(root));
  }

  @Override
  public boolean canRollBackWhileMounted() {
    return call("stat", root, () -> MountIds.canRollBackWhileMounted(root));
  }

  @Override
  public Set<String> listVolumeIds() {
    return call("stat", root, () -> BlockDevices.listVolumeIds(root));
  }

  @Override
  public FileIdentity getIdentity(String path) {
    Path file = root.resolve(path);
    return call(
        "stat",
        file,
        () ->
            new FileIdentity(
                (Long) Files.getAttribute(file, "unix:ino"),
                getNanos(Files.readAttributes(file, "creationTime"), "creationTime")));
  }

  @Override
  public FileTimes getTimes(String path) {
    Path file = root.resolve(path);
    return call(
        "stat",
        file,
        () -> {
          Map<String, Object> times = Files.readAttributes(file, "unix:lastModifiedTime,ctime");
          return new FileTimes(getNanos(times, "lastModifiedTime"), getNanos(times, "ctime"));
        });
  }

  private static long getNanos(Map<String, Object> attributes, String name) {
    return ((FileTime) requireNonNull(attributes.get(name))).to(TimeUnit.NANOSECONDS);
  }

  @Override
  public String toString() {
    return root.toString();
  }

  private static void createDurably(Path directory) {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      run("create", directory, () -> Files.createDirectories(directory, OWNER_ONLY));
      syncDirectory(parent);
    }
  }

  private static <T> T call(String operation, Path path, IoSupplier<T> supplier) {
    try {
      return supplier.get();
    } catch (IOException e) {
      throw wrapError(operation, path, e);
    }
  }

  private static void run(String operation, Path path, IoAction action) {
    try {
      action.run();
    } catch (IOException e) {
      throw wrapError(operation, path, e);
    }
  }

  private static UncheckedIOException wrapError(String operation, Path path, IOException cause) {
    return new UncheckedIOException("cannot " + operation + " " + path + ": " + cause, cause);
  }

  private interface IoSupplier<T> {
    T get() throws IOException;
  }

  private interface IoAction {
    void run() throws IOException;
  }

  private static final class ChannelFile implements OpenFile {
    private final Path path;
    private final FileChannel channel;
    private volatile @Nullable PageCache pageCache;

    ChannelFile(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    @Override
    public boolean readCached(long offset, ByteBuffer buffer) {
      PageCache opened = pageCache;
      return (opened == null ? getPageCache() : opened).tryRead(offset, buffer);
    }

    @Override
    public void startWriteback(long offset, int sizeBytes) {
      getPageCache().startWriteback(offset, sizeBytes);
    }

    @Override
    public void evictPages(long offset, int sizeBytes) {
      getPageCache().evictPages(offset, sizeBytes);
    }

    private synchronized PageCache getPageCache() {
      if (pageCache == null) {
        pageCache = new PageCache(path);
      }
      return pageCache;
    }

    @Override
    public boolean read(long offset, ByteBuffer buffer) {
      long origin = offset - buffer.position();
      while (buffer.hasRemaining()) {
        if (readPart(origin + buffer.position(), buffer) < 0) {
          return false;
        }
      }
      return true;
    }

    /** Repeats a failed read once. */
    private int readPart(long offset, ByteBuffer buffer) {
      for (boolean isRetry = false; ; isRetry = true) {
        try {
          return channel.read(buffer, offset);
        } catch (ClosedChannelException e) {
          throw wrapError("read", path, e);
        } catch (IOException e) {
          if (isRetry) {
            throw new FailedReadException(
                "cannot read " + path + " at offset " + offset + ": " + e,
                e,
                new FailedRead(path, offset, buffer.remaining()));
          }
        }
      }
    }

    @Override
    public void write(long offset, ByteBuffer buffer) {
      long origin = offset - buffer.position();
      while (buffer.hasRemaining()) {
        run("write", path, () -> channel.write(buffer, origin + buffer.position()));
      }
    }

    @Override
    public void sync() {
      run("sync", path, () -> channel.force(false));
    }

    @Override
    public long getSize() {
      return call("stat", path, channel::size);
    }

    @Override
    public boolean tryLock() {
      try {
        return call("lock", path, () -> channel.tryLock() != null);
      } catch (OverlappingFileLockException lockedByThisProcess) {
        return false;
      }
    }

    @Override
    public void close() {
      if (pageCache != null) {
        pageCache.close();
      }
      run("close", path, channel::close);
    }
  }
}
