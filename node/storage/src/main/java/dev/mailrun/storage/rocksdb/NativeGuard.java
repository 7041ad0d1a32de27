package dev.mailrun.storage.rocksdb;

import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedRead;
import dev.mailrun.storage.disk.FailedReadException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * The boundary for calls into one RocksDB instance. It translates errors, and turns a use after
 * close, which would crash the process, into an {@link IllegalStateException}.
 */
final class NativeGuard {
  /** The messages of RocksDB's env/io_posix.cc. No status code tells a read from a write. */
  private static final Pattern FAILED_READ =
      Pattern.compile(
          "While (?:pread offset (\\d+) len (\\d+)|reading file sequentially): (.+?): ");

  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final Set<Resource> openResources = ConcurrentHashMap.newKeySet();
  private boolean closed;

  interface Call<T> {
    T call() throws RocksDBException;
  }

  interface Action {
    void run() throws RocksDBException;
  }

  <T> T call(Call<T> call) {
    lock.readLock().lock();
    try {
      if (closed) {
        throw new IllegalStateException("the store is closed");
      }
      return call.call();
    } catch (RocksDBException e) {
      throw translateError(e);
    } finally {
      lock.readLock().unlock();
    }
  }

  void run(Action action) {
    call(
        () -> {
          action.run();
          return true;
        });
  }

  /** Registers an iterator or snapshot, from within {@link #call}. */
  Resource register(Runnable release) {
    Resource resource = new Resource(release);
    openResources.add(resource);
    return resource;
  }

  /** Waits for running calls, releases the open resources, and runs {@code release} once. */
  void close(Action release) {
    lock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        List.copyOf(openResources).forEach(Resource::close);
        release.run();
      }
    } catch (RocksDBException e) {
      throw translateError(e);
    } finally {
      lock.writeLock().unlock();
    }
  }

  static RuntimeException translateError(RocksDBException error) {
    String message = "RocksDB: " + error.getMessage();
    Matcher read = FAILED_READ.matcher(message);
    if (read.find()) {
      return new FailedReadException(
          message,
          new IOException(error),
          read.group(1) == null
              ? new FailedRead(Path.of(read.group(3)), 0, Long.MAX_VALUE)
              : new FailedRead(
                  Path.of(read.group(3)),
                  Long.parseLong(read.group(1)),
                  Long.parseLong(read.group(2))));
    }
    Status status = error.getStatus();
    boolean corrupt =
        status != null
            && (status.getCode() == Status.Code.Corruption
                || message.contains("No such file or directory"));
    return corrupt
        ? new CorruptionException(message, error)
        : new UncheckedIOException(message, new IOException(error));
  }

  /** A native object that must be released before the database, and not used afterwards. */
  final class Resource {
    private final Runnable release;
    private volatile boolean released;

    private Resource(Runnable release) {
      this.release = release;
    }

    <T> T call(Call<T> call) {
      if (released) {
        throw new IllegalStateException("the cursor or snapshot is closed");
      }
      return NativeGuard.this.call(call);
    }

    void close() {
      lock.readLock().lock();
      try {
        if (openResources.remove(this)) {
          released = true;
          release.run();
        }
      } finally {
        lock.readLock().unlock();
      }
    }
  }
}
