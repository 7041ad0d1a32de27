package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.transport.EventLoop;

/**
 * The time after the start of a node in which workers are still attaching.
 *
 * <p>All workers and clients connect at once then, and the node limits the rate of TLS handshakes.
 * So while a handshake is pending, a missing worker may be healthy and in this node's own queue.
 * The period occurs once per process, so it does not add up over successive leaders.
 */
final class ReconnectPeriod {
  /** Until this uptime, the period lasts while a handshake is pending, even if none completes. */
  static final long FIRST_HANDSHAKE_MILLIS = 3_500;

  /** The period ends when no further worker has attached for this long. */
  static final long MAX_GAP_MILLIS = 1_000;

  /** The timeout of a TLS handshake, counted from the first worker. */
  static final long MAX_DURATION_MILLIS = 10_000;

  private final EventLoop loop;
  private long portOpenNanos;
  private int pendingHandshakeCount;
  private boolean started;
  private long maxEndNanos;
  private long endNanos;

  /** The {@link #endNanos} of the last worker that attached while another handshake was pending. */
  private long backlogEndNanos;

  ReconnectPeriod(EventLoop loop) {
    this.loop = loop;
    portOpenNanos = loop.getNanoTime();
    endNanos = portOpenNanos;
    backlogEndNanos = portOpenNanos;
  }

  void onClientPortOpened() {
    portOpenNanos = loop.getNanoTime();
  }

  /** Returns for how long workers have been able to connect. */
  long getUptimeNanos() {
    return loop.getNanoTime() - portOpenNanos;
  }

  void addPendingHandshakes(int countDelta) {
    pendingHandshakeCount += countDelta;
  }

  /** A worker without tasks counts only if its handshake may have delayed a pending one. */
  void onWorkerAttached(boolean mayHoldTasks) {
    if (!mayHoldTasks && pendingHandshakeCount == 0) {
      return;
    }
    long nowNanos = loop.getNanoTime();
    if (!started) {
      started = true;
      maxEndNanos = nowNanos + MILLISECONDS.toNanos(MAX_DURATION_MILLIS);
    } else if (getFirstHandshakeNanos() == 0 && nowNanos - backlogEndNanos >= 0) {
      return;
    }
    endNanos = nowNanos + Math.min(MILLISECONDS.toNanos(MAX_GAP_MILLIS), maxEndNanos - nowNanos);
    if (pendingHandshakeCount > 0) {
      backlogEndNanos = endNanos;
    }
  }

  /** Returns the time until the end if no handshake completes, or 0 outside the period. */
  long getRemainingNanos() {
    return Math.max(
        pendingHandshakeCount > 0 ? getFirstHandshakeNanos() : 0, endNanos - loop.getNanoTime());
  }

  private long getFirstHandshakeNanos() {
    return Math.max(0, MILLISECONDS.toNanos(FIRST_HANDSHAKE_MILLIS) - getUptimeNanos());
  }
}
