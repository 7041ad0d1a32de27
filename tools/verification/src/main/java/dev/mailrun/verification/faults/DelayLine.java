package dev.mailrun.verification.faults;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** Writes to a socket after a delay that, like a long link's, does not limit the rate. */
final class DelayLine {
  private static final int MAX_SEGMENTS = 256;

  /** Has no bytes at the end of the stream. */
  @SuppressWarnings("ArrayRecordComponent") // The line owns the array.
  private record Segment(byte[] bytes, long dueNanos) {}

  private final BlockingQueue<Segment> segments = new ArrayBlockingQueue<>(MAX_SEGMENTS);
  private final Socket destination;
  private final Thread writer;

  DelayLine(Socket destination) {
    this.destination = destination;
    writer = Thread.startVirtualThread(this::writeSegments);
  }

  /** Copies the first {@code length} bytes, of which there must be at least one. */
  void writeBytes(byte[] buffer, int length, Duration delay)
      throws IOException, InterruptedException {
    if (destination.isClosed()) {
      throw new IOException("The destination is closed");
    }
    segments.put(new Segment(Arrays.copyOf(buffer, length), System.nanoTime() + delay.toNanos()));
  }

  /** Returns once all bytes are written or discarded. */
  void endStream() throws InterruptedException {
    segments.put(new Segment(new byte[0], 0));
    writer.join();
  }

  private void writeSegments() {
    try {
      for (Segment next = segments.take(); next.bytes().length > 0; next = segments.take()) {
        Thread.sleep(Duration.ofNanos(next.dueNanos() - System.nanoTime()));
        try {
          destination.getOutputStream().write(next.bytes());
        } catch (IOException _) {
          // The destination is gone, and the opposite direction closes the source.
        }
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }
}
