package dev.mailrun.replication.group;

import dev.mailrun.transport.EventLoop;

/** Times a series of operations that do not overlap. One that does not end counts as slow. */
public final class OperationTimer {
  /** An idle disk has no later operation that would correct the result of a slow one. */
  private static final long RESULT_TTL_NANOS = 500_000_000;

  private final EventLoop loop;
  private boolean running;
  private long startNanos;
  private long lastDurationNanos;
  private long lastEndNanos;

  public OperationTimer(EventLoop loop) {
    this.loop = loop;
  }

  public boolean isRunning() {
    return running;
  }

  public void start() {
    running = true;
    startNanos = loop.getNanoTime();
  }

  public void stop() {
    running = false;
    lastEndNanos = loop.getNanoTime();
    lastDurationNanos = lastEndNanos - startNanos;
  }

  /** Returns the longer of the running operation's age and the duration of one that just ended. */
  public long getLatencyNanos() {
    long nowNanos = loop.getNanoTime();
    return Math.max(
        running ? nowNanos - startNanos : 0,
        nowNanos - lastEndNanos < RESULT_TTL_NANOS ? lastDurationNanos : 0);
  }
}
