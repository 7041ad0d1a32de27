package dev.mailrun.server.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the concurrent uploads of one export by how fast they end. All nodes export at once, so
 * with a fixed limit each upload of a large cluster could get too little bandwidth to end at all.
 */
final class UploadWindow {
  static final int MAX_SIZE = 8;

  /** A quarter of the timeout of a request to S3. */
  private static final long SLOW_UPLOAD_NANOS = MILLISECONDS.toNanos(2_500);

  private double size = 1;
  private int uploadCount;

  boolean isFull() {
    return uploadCount + 1 > size;
  }

  boolean isEmpty() {
    return uploadCount == 0;
  }

  void beginUpload() {
    uploadCount++;
  }

  /** A full window of fast uploads adds one to the size, and each slow one halves it. */
  void endUpload(long durationNanos) {
    uploadCount--;
    size =
        Math.clamp(durationNanos < SLOW_UPLOAD_NANOS ? size + 1 / size : size / 2, 1.0, MAX_SIZE);
  }
}
