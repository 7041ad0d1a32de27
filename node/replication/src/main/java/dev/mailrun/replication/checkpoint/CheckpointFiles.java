package dev.mailrun.replication.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.replication.HostEnvironment;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold the rows of a node's retained checkpoints. They are never synced, and a
 * restart deletes them. All I/O runs in order on the store's writer, which has a low priority.
 */
public final class CheckpointFiles {
  public static final String DIRECTORY = "checkpoints";

  private static final int MAX_FILE_COUNT = 16_384;

  /** The rows of a checkpoint are larger than its entries. */
  private static final int MAX_BYTES_PER_LOG_BYTE = 4;

  /** A file that exists, or whose write is queued. */
  record RowFile(String path, int sizeBytes) {}

  private final Disk disk;
  private final Executor executor;
  private final BlockingTasks tasks;
  private final ReplicationSettings.Log settings;
  private long lastFileNumber;
  private int fileCount;
  private long totalBytes;
  private long queuedBytes;
  private long usableDiskBytes;

  /** Blocks while it deletes the files of the previous process. */
  public CheckpointFiles(
      HostEnvironment environment, ReplicationSettings.Log settings, BlockingTasks tasks) {
    this.disk = environment.directory().getDisk();
    this.executor = environment.executors().storeWriter();
    this.tasks = tasks;
    this.settings = settings;
    disk.createDirectory(DIRECTORY);
    disk.list(DIRECTORY).forEach(name -> disk.delete(DIRECTORY + "/" + name));
    usableDiskBytes = disk.getFreeBytes();
  }

  public boolean isDiskSpaceLow() {
    return usableDiskBytes < settings.spareDiskBytes();
  }

  /** A follower's files are rarely read, so they leave space for those of the leaders. */
  public boolean hasSpaceForFollowers() {
    return getSurplusBytes() >= 0 && totalBytes < getBaseLimitBytes();
  }

  private long getBaseLimitBytes() {
    return MAX_BYTES_PER_LOG_BYTE * settings.maxRetainedBytes();
  }

  /** Shrinks as the files grow, so the leaders' files take at most half of it. */
  private long getSurplusBytes() {
    return usableDiskBytes - 2 * settings.spareDiskBytes();
  }

  public void setUsableDiskBytes(long usableDiskBytes) {
    this.usableDiskBytes = usableDiskBytes;
  }

  /** Starts to write {@code rows}. Returns null if the disk lacks the space or the speed. */
  @Nullable RowFile createFile(ByteString rows) {
    if (isDiskSpaceLow()
        || fileCount >= MAX_FILE_COUNT
        || totalBytes - getBaseLimitBytes() >= Math.max(0, getSurplusBytes())
        || queuedBytes >= settings.flushIntervalBytes()) {
      return null;
    }
    var file = new RowFile(DIRECTORY + "/" + ++lastFileNumber, rows.size());
    fileCount++;
    totalBytes += rows.size();
    queuedBytes += rows.size();
    tasks.run(
        executor,
        () -> {
          try (Disk.OpenFile output = disk.open(file.path())) {
            output.write(0, rows.asReadOnlyByteBuffer());
          }
        },
        () -> queuedBytes -= file.sizeBytes());
    return file;
  }

  /** The receiver of the rows verifies their checksum. */
  void readFile(RowFile file, Consumer<ByteString> onRead) {
    tasks.call(
        executor,
        () -> {
          byte[] rows = new byte[file.sizeBytes()];
          try (Disk.OpenFile input = disk.open(file.path())) {
            input.read(0, ByteBuffer.wrap(rows));
          }
          return UnsafeByteOperations.unsafeWrap(rows);
        },
        onRead);
  }

  void deleteFile(RowFile file) {
    fileCount--;
    totalBytes -= file.sizeBytes();
    tasks.run(executor, () -> disk.delete(file.path()), () -> {});
  }
}
