package dev.mailrun.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The part of a file whose read has failed. A disk reports a bad sector that way, and btrfs and ZFS
 * report a wrong checksum that way, but so does a device that is only unreachable for a while.
 */
public record FailedRead(Path file, long offset, long sizeBytes) {
  private static final int BUFFER_BYTES = 1 << 20;

  /**
   * Reads the part again, and returns whether that fails too.
   *
   * @throws IOException if the file exists and cannot be opened, which shows no damage
   */
  public boolean failsAgain() throws IOException {
    if (Files.notExists(file)) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
      try {
        for (long readBytes = 0; readBytes < sizeBytes; readBytes += buffer.position()) {
          buffer.clear().limit((int) Math.min(BUFFER_BYTES, sizeBytes - readBytes));
          if (channel.read(buffer, offset + readBytes) < 0) {
            break;
          }
        }
        return false;
      } catch (IOException e) {
        return true;
      }
    }
  }
}
