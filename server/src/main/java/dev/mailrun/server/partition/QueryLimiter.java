package dev.mailrun.server.partition;

import java.util.ArrayDeque;

/**
 * Limits the queries of a node whose store reads have started and whose results the loop has not
 * handled. Each can hold megabytes, and the reading thread can be faster than a busy loop.
 * Admission bounds the queue.
 */
final class QueryLimiter {
  static final int MAX_RUNNING_QUERIES = 16;

  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private int runningCount;

  /** Runs {@code startRead} now or later. It must cause one later call of {@link #release}. */
  void acquire(Runnable startRead) {
    if (runningCount < MAX_RUNNING_QUERIES) {
      runningCount++;
      startRead.run();
    } else {
      queue.add(startRead);
    }
  }

  void release() {
    Runnable startRead = queue.poll();
    if (startRead == null) {
      runningCount--;
    } else {
      startRead.run();
    }
  }
}
