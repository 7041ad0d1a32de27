package dev.mailrun.storage.wal;

import dev.mailrun.storage.disk.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files whose blocks are already allocated and written, so that syncing an append to them changes
 * no file system metadata. They are released segments, or are zero-filled in the background.
 */
final class SpareSegments {
  private static final Logger logger = LoggerFactory.getLogger(SpareSegments.class);
  private static final String SUFFIX = ".spare";
  private static final int WRITE_BYTES = 64 << 10;

  /** Bounds the dirty pages that a concurrent sync of the log can queue behind. */
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private final Disk disk;
  private final WalSettings settings;
  private final Executor background;
  private final Queue<String> readyPaths = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean filling = new AtomicBoolean();
  private final AtomicInteger pendingDeletionCount = new AtomicInteger();
  private volatile boolean closed;
  private long nextFileNumber;

  /** Adopts the spare files of the previous process. */
  SpareSegments(Disk disk, WalSettings settings, Executor background) {
    this.disk = disk;
    this.settings = settings;
    this.background = background;
    for (String name : disk.list(WalSegment.DIRECTORY)) {
      if (name.endsWith(SUFFIX)) {
        keepOrDelete(WalSegment.DIRECTORY + "/" + name, Runnable::run);
      }
    }
  }

  boolean hasReadyFile() {
    return !readyPaths.isEmpty();
  }

  /** Returns the path of a spare file, or an unused path if no file is ready. */
  String takePath() {
    @Nullable String path = readyPaths.poll();
    return path != null ? path : createPath();
  }

  /** Takes over the file of a released segment. */
  void recycle(String segmentPath, boolean mayReuse) {
    String path = createPath();
    disk.rename(segmentPath, path);
    if (mayReuse) {
      keepOrDelete(path, background);
    } else {
      scheduleDeletion(path, background);
    }
  }

  boolean isDeleting() {
    return pendingDeletionCount.get() > 0;
  }

  /** Starts to zero-fill a file unless one is ready or being filled. */
  void replenish() {
    if (readyPaths.isEmpty() && filling.compareAndSet(false, true)) {
      String path = createPath();
      background.execute(() -> prepareFile(path));
    }
  }

  /** Deletes the ready files beyond {@code keptCount}. */
  void trimTo(int keptCount) {
    while (readyPaths.size() > keptCount) {
      scheduleDeletion(readyPaths.remove(), background);
    }
  }

  void close() {
    closed = true;
  }

  private void keepOrDelete(String path, Executor deleter) {
    boolean hasSegmentSize;
    try (Disk.OpenFile file = disk.open(path)) {
      hasSegmentSize = file.getSize() == settings.segmentBytes();
    }
    if (hasSegmentSize && readyPaths.size() < settings.maxSpareSegments()) {
      readyPaths.add(path);
    } else {
      scheduleDeletion(path, deleter);
    }
  }

  private void scheduleDeletion(String path, Executor deleter) {
    pendingDeletionCount.incrementAndGet();
    deleter.execute(
        () -> {
          deleteFile(path);
          pendingDeletionCount.decrementAndGet();
        });
  }

  private void prepareFile(String path) {
    try {
      if (!closed) {
        fillWithZeros(path);
        readyPaths.add(path);
      }
    } catch (UncheckedIOException e) {
      // The log grows a new file instead, and reports the error itself if it persists.
      logger.warn("Cannot preallocate {}: {}", path, e.getMessage());
      deleteFile(path);
    } finally {
      filling.set(false);
    }
  }

  private void fillWithZeros(String path) {
    int size = settings.segmentBytes();
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(WRITE_BYTES, size));
    try (Disk.OpenFile file = disk.open(path)) {
      for (int offset = 0; offset < size && !closed; ) {
        file.write(offset, zeros.clear().limit(Math.min(WRITE_BYTES, size - offset)));
        offset += zeros.limit();
        if (offset % SYNC_INTERVAL_BYTES == 0 || offset == size) {
          file.sync();
        }
      }
    }
  }

  private void deleteFile(String path) {
    try {
      if (!closed) {
        disk.delete(path);
      }
    } catch (UncheckedIOException e) {
      logger.warn("Cannot delete {}: {}", path, e.getMessage());
    }
  }

  private String createPath() {
    String path;
    do {
      path = WalSegment.DIRECTORY + "/" + nextFileNumber++ + SUFFIX;
    } while (disk.exists(path));
    return path;
  }
}
