package dev.mailrun.server.backup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UploadWindowTest {
  private static final long CHUNK_BYTES = 2 << 20;

  /** The nodes act alike, and their uploads share the location's bandwidth evenly. */
  @ParameterizedTest
  @CsvSource({"3, 100, 8", "200, 50, 1", "200, 500, 3", "1000, 500, 1"})
  void uploadsEndWithinTheirTimeout(int nodeCount, long mebibytesPerSecond, int expectedMaxCount) {
    var window = new UploadWindow();
    int maxCount = 0;

    for (int round = 0; round < 30; round++) {
      int count = 0;
      for (; !window.isFull(); count++) {
        window.beginUpload();
      }
      long durationNanos =
          SECONDS.toNanos(1) * (CHUNK_BYTES >> 20) * count * nodeCount / mebibytesPerSecond;
      assertThat(durationNanos).isLessThan(SECONDS.toNanos(10));
      while (!window.isEmpty()) {
        window.endUpload(durationNanos);
      }
      maxCount = Math.max(maxCount, count);
    }

    assertThat(maxCount).isBetween(expectedMaxCount, expectedMaxCount + 1);
  }
}
