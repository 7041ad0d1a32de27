package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.transport.EventLoop;

/**
 * The time after the start of a node in which workers are still attaching.
 *
 * <p>All workers connect at once then, and the node limits the rate of TLS handshakes. So a missing
 * worker may be healthy and in this node's own queue. The period occurs once per process, so it
 * does not add up over successive leaders.
 */
final class ReconnectPeriod {
  /** The period ends when no further worker has attached for this long. */
  static final long MAX_GAP_MILLIS = 1_000;

  /** The timeout of a TLS handshake, counted from the first worker. */
  static final long MAX_DURATION_MILLIS = 10_000;

  private final EventLoop loop;
  private boolean started;
  private long maxEndNanos;
  private long endNanos;

  ReconnectPeriod(EventLoop loop) {
    this.loop = loop;
  }

  void onWorkerAttached() {
    long nowNanos = loop.getNanoTime();
    if (!started) {
      started = true;
      maxEndNanos = nowNanos + MILLISECONDS.toNanos(MAX_DURATION_MILLIS);
    } else if (getRemainingNanos() == 0) {
      return;
    }
    endNanos = nowNanos + Math.min(MILLISECONDS.toNanos(MAX_GAP_MILLIS), maxEndNanos - nowNanos);
  }

  /** Returns the time until the end if no further worker attaches, or 0 outside the period. */
  long getRemainingNanos() {
    return started ? Math.max(0, endNanos - loop.getNanoTime()) : 0;
  }
}
