package dev.mailrun.storage.wal;

import dev.mailrun.storage.disk.Disk;
import java.nio.ByteBuffer;

/** Serves small sequential reads of a file that does not change from one larger read. */
final class ReadAheadSource implements WalRecord.Source {
  private static final int WINDOW_BYTES = 256 << 10;

  private final Disk.OpenFile file;
  private final ByteBuffer window;
  private long windowOffset;

  ReadAheadSource(Disk.OpenFile file) {
    this.file = file;
    this.window = ByteBuffer.allocate((int) Math.min(WINDOW_BYTES, file.getSize())).limit(0);
  }

  @Override
  public boolean read(long offset, ByteBuffer buffer) {
    int length = buffer.remaining();
    if (length > window.capacity()) {
      return file.read(offset, buffer);
    }
    if (offset < windowOffset || offset + length > windowOffset + window.limit()) {
      windowOffset = offset;
      file.read(offset, window.clear());
      if (window.flip().limit() < length) {
        return false;
      }
    }
    buffer.put(window.array(), (int) (offset - windowOffset), length);
    return true;
  }
}
