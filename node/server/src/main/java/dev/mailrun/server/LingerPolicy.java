package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Spaces turns by the queue delay. A turn costs packets, wake-ups and an fsync on each replica
 * however little it carries, so a busy node waits to share that cost and a quiet one does not.
 *
 * <p>The linger is that of full load, divided by a power of two, and its periods count from the
 * epoch of cluster time. All leaders therefore propose at the same instants, and their entries
 * share a follower's fsyncs. Forwarded requests and clock rounds leave three eighths of a period
 * earlier, so that they and their answers reach a leader just before it proposes.
 */
final class LingerPolicy {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
  private static final long MILLISECOND_NANOS = MILLISECONDS.toNanos(1);

  /** Cluster time, which aligns the periods, has whole milliseconds. */
  private static final long MIN_LINGER_NANOS = MILLISECOND_NANOS;

  /**
   * Packets and completions within this fraction of the linger share a wake-up and a partial turn.
   */
  private static final int POLLS_PER_LINGER = 8;

  /** The awaited turns in a window that suspend the poll interval. Each passes four polls. */
  private static final int MIN_AWAITED_TURNS = 4;

  private final EventLoop loop;
  private final TurnScheduler turns;
  private final TurnScheduler forwardingTurns;
  private final ClusterClock clock;
  private final LongSupplier queueDelayNanos;
  private final long maxLingerNanos;
  private long windowStartNanos;
  private long epochNanos;

  LingerPolicy(
      EventLoop loop,
      TurnScheduler turns,
      TurnScheduler forwardingTurns,
      ClusterClock clock,
      LongSupplier queueDelayNanos,
      Duration maxLinger) {
    this.loop = loop;
    this.turns = turns;
    this.forwardingTurns = forwardingTurns;
    this.clock = clock;
    this.queueDelayNanos = queueDelayNanos;
    this.maxLingerNanos = maxLinger.toNanos();
    this.windowStartNanos = loop.getNanoTime();
  }

  void update() {
    long elapsedNanos = loop.getNanoTime() - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    windowStartNanos += elapsedNanos;
    boolean hasBusyRun = turns.pollAwaitedTurnCount() >= MIN_AWAITED_TURNS;
    long lingerNanos = computeLingerNanos(queueDelayNanos.getAsLong());
    turns.setLingerNanos(lingerNanos);
    forwardingTurns.setLingerNanos(lingerNanos);
    loop.setPollIntervalNanos(hasBusyRun ? 0 : lingerNanos / POLLS_PER_LINGER);
    if (lingerNanos > 0) {
      alignToClusterTime();
      forwardingTurns.alignPeriods(epochNanos - lingerNanos * 3 / 8);
    }
  }

  /** The linger never exceeds the delay, so it at most doubles the time that a command waits. */
  private long computeLingerNanos(long delayNanos) {
    long lingerNanos = maxLingerNanos;
    while (lingerNanos > delayNanos) {
      lingerNanos /= 2;
    }
    return lingerNanos < MIN_LINGER_NANOS ? 0 : lingerNanos;
  }

  /** Cluster time has whole milliseconds, so each reading only bounds the epoch. */
  private void alignToClusterTime() {
    ClusterClock.Interval interval = clock.getInterval();
    if (interval != null) {
      long elapsedNanos = (interval.earliest() + interval.latest()) * (MILLISECOND_NANOS / 2);
      long estimateNanos = loop.getNanoTime() - elapsedNanos;
      long maxErrorNanos = MILLISECOND_NANOS / 2;
      epochNanos =
          estimateNanos + Math.clamp(epochNanos - estimateNanos, -maxErrorNanos, maxErrorNanos);
      turns.alignPeriods(epochNanos);
    }
  }
}
