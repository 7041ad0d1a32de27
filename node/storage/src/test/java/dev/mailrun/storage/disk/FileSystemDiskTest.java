package dev.mailrun.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileSystemDiskTest {
  @Test
  void failedReadIsReportedWithItsExtentAndIsNoCorruption(@TempDir Path directory)
      throws Exception {
    // The kernel fails every read of a pipe at an offset.
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Disk.OpenFile file = new FileSystemDisk(directory).open("pipe");

    try (file) {
      assertThatExceptionOfType(FailedReadException.class)
          .isThrownBy(() -> file.read(4, ByteBuffer.allocate(8)))
          .extracting(FailedReadException::getFailedRead)
          .isEqualTo(new FailedRead(pipe, 4, 8));
    }

    assertThatExceptionOfType(UncheckedIOException.class)
        .isThrownBy(() -> file.read(4, ByteBuffer.allocate(8)))
        .isNotInstanceOf(FailedReadException.class);
  }
}
