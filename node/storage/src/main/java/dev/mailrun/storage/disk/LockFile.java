package dev.mailrun.storage.disk;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The {@code lock} file of a {@code DataDirectory}: two checksummed frames in one sector, which are
 * overwritten in place and not synced. Earlier releases know only the first. Not thread-safe.
 */
public final class LockFile implements AutoCloseable {
  public static final String PATH = "lock";

  /** Written only for its ctime, which is the file system's current time. */
  private static final String CLOCK_PATH = "clock";

  private static final long MAX_WRITE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_WRITE_COUNT = 5;
  private static final int FIRST_FRAME_BYTES = Checksums.BYTES + 2 * Long.BYTES;
  private static final int SECOND_FRAME_BYTES = Checksums.BYTES + 4 * Long.BYTES;

  /**
   * What the last write has left.
   *
   * @param formatChangedNanos the ctime of the format file
   * @param stamp null if an earlier release wrote the file last
   */
  public record Contents(long formatChangedNanos, @Nullable Stamp stamp) {}

  /**
   * The circumstances of a write.
   *
   * @param logEndPosition how far the write-ahead log had been synced
   * @param writtenNanos the file system's time just before the write
   */
  public record Stamp(long mountId, long logEndPosition, long writtenNanos) {}

  private final Disk disk;
  private final Disk.OpenFile file;
  private final Disk.OpenFile clockFile;
  private long writeCount;

  /** Throws an {@link IllegalStateException} if another process has the lock. */
  public LockFile(Disk disk) {
    this.disk = disk;
    file = disk.open(PATH);
    if (!file.tryLock()) {
      file.close();
      throw new IllegalStateException("data directory " + disk + " is locked by another process");
    }
    clockFile = disk.open(CLOCK_PATH);
  }

  public static boolean isLocked(Disk disk) {
    try (Disk.OpenFile file = disk.open(PATH)) {
      return !file.tryLock();
    }
  }

  /** Returns null if the file was never written, or is damaged. */
  public @Nullable Contents read() {
    ByteBuffer first = Checksums.readVerified(file, FIRST_FRAME_BYTES);
    if (first == null) {
      return null;
    }
    long formatChangedNanos = first.getLong();
    writeCount = first.getLong();
    ByteBuffer frame = ByteBuffer.allocate(SECOND_FRAME_BYTES);
    if (!file.read(FIRST_FRAME_BYTES, frame)) {
      return new Contents(formatChangedNanos, null);
    }
    ByteBuffer second = Checksums.verifyFrame(frame.flip());
    if (second == null) {
      return null;
    }
    boolean current = second.getLong() == writeCount;
    return new Contents(
        formatChangedNanos,
        current ? new Stamp(second.getLong(), second.getLong(), second.getLong()) : null);
  }

  public boolean isEmpty() {
    return file.getSize() == 0;
  }

  /** Repeats a write that a pause or a clock step has separated from its stamp. */
  public void write(long formatChangedNanos, long mountId, long logEndPosition) {
    for (int count = 0; count < MAX_WRITE_COUNT; count++) {
      clockFile.write(0, ByteBuffer.allocate(1));
      long nowNanos = disk.getTimes(CLOCK_PATH).changedNanos();
      ByteBuffer frames =
          ByteBuffer.allocate(FIRST_FRAME_BYTES + SECOND_FRAME_BYTES)
              .put(encodeFrame(formatChangedNanos, ++writeCount))
              .put(encodeFrame(writeCount, mountId, logEndPosition, nowNanos));
      file.write(0, frames.flip());
      if (wasWrittenAt(nowNanos)) {
        return;
      }
    }
  }

  /** A power loss can separate the ctime from the contents, so this needs an unchanged mount. */
  public boolean wasWrittenAt(long timeNanos) {
    return Math.abs(disk.getTimes(PATH).changedNanos() - timeNanos) <= MAX_WRITE_DELAY_NANOS;
  }

  private static ByteBuffer encodeFrame(long... values) {
    ByteBuffer body = ByteBuffer.allocate(values.length * Long.BYTES);
    body.asLongBuffer().put(values);
    return Checksums.addChecksum(body);
  }

  public void sync() {
    file.sync();
  }

  @Override
  public void close() {
    clockFile.close();
    file.close();
  }
}
