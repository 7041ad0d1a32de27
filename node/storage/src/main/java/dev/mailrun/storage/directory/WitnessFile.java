package dev.mailrun.storage.directory;

import dev.mailrun.storage.disk.Checksums;
import dev.mailrun.storage.disk.Disk;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The end of the write-ahead log, on a disk that is not restored together with the data directory.
 * It is durable before anything in the log is acknowledged, so a log that reaches it is current.
 */
final class WitnessFile implements AutoCloseable {
  private static final String PATH = "log-end";
  private static final int BODY_BYTES = 2 * Long.BYTES;

  private final Disk.OpenFile file;

  /** Throws an {@link IllegalStateException} if another process uses {@code disk}. */
  WitnessFile(Disk disk) {
    file = disk.open(PATH);
    if (!file.tryLock()) {
      file.close();
      throw new IllegalStateException(
          "witness directory " + disk + " is locked by another process");
    }
    disk.syncDirectory("");
  }

  /** Returns null if the file is new or damaged. */
  @Nullable LogEnd read() {
    ByteBuffer body = Checksums.readVerified(file, Checksums.BYTES + BODY_BYTES);
    return body == null ? null : new LogEnd(body.getLong(), body.getLong());
  }

  void write(LogEnd logEnd) {
    ByteBuffer body =
        ByteBuffer.allocate(BODY_BYTES).putLong(logEnd.logId()).putLong(logEnd.position());
    file.write(0, Checksums.addChecksum(body.flip()));
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }
}
