package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Spaces turns by the load. A turn costs packets, wake-ups and an fsync on each replica however
 * little it carries, so a busy node waits to share that cost and a quiet one does not.
 *
 * <p>Only clients' commands lengthen the linger. The commits and deliveries that follow from one of
 * them form a chain, each of whose links lingers again.
 *
 * <p>The linger is that of full load, divided by a power of two, and its periods count from the
 * epoch of cluster time. All leaders therefore propose at the same instants, and their entries
 * share a follower's fsyncs. Forwarded requests and clock rounds leave three eighths of a period
 * earlier, so that they and their answers reach a leader just before it proposes.
 */
final class LingerPolicy {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
  private static final long MILLISECOND_NANOS = MILLISECONDS.toNanos(1);

  /** The rate for the maximum linger. Each halving of the rate halves the linger. */
  private static final long FULL_CLIENT_COMMANDS_PER_SECOND = 1_000;

  /** A linger at lower rates would mainly slow the callers that wait for each answer. */
  private static final int MAX_HALVINGS = 1;

  /** From this rate, half a linger collects enough commands to share the cost of a turn. */
  private static final long HEAVY_COMMANDS_PER_SECOND = 28_000;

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
  private final LongSupplier commandCount;
  private final LongSupplier clientCommandCount;
  private final long maxLingerNanos;
  private long windowStartNanos;
  private long windowStartCount;
  private long windowStartClientCount;
  private long epochNanos;

  LingerPolicy(
      EventLoop loop,
      TurnScheduler turns,
      TurnScheduler forwardingTurns,
      ClusterClock clock,
      LongSupplier commandCount,
      LongSupplier clientCommandCount,
      Duration maxLinger) {
    this.loop = loop;
    this.turns = turns;
    this.forwardingTurns = forwardingTurns;
    this.clock = clock;
    this.commandCount = commandCount;
    this.clientCommandCount = clientCommandCount;
    this.maxLingerNanos = maxLinger.toNanos();
    this.windowStartNanos = loop.getNanoTime();
  }

  void update() {
    long elapsedNanos = loop.getNanoTime() - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    long count = commandCount.getAsLong() - windowStartCount;
    windowStartNanos += elapsedNanos;
    windowStartCount += count;
    long clientCount = clientCommandCount.getAsLong() - windowStartClientCount;
    windowStartClientCount += clientCount;
    double seconds = (double) elapsedNanos / 1e9;
    boolean hasBusyRun = turns.pollAwaitedTurnCount() >= MIN_AWAITED_TURNS;
    long lingerNanos = computeLingerNanos((double) count / seconds, (double) clientCount / seconds);
    turns.setLingerNanos(lingerNanos);
    forwardingTurns.setLingerNanos(lingerNanos);
    loop.setPollIntervalNanos(hasBusyRun ? 0 : lingerNanos / POLLS_PER_LINGER);
    if (lingerNanos > 0) {
      alignToClusterTime();
      forwardingTurns.alignPeriods(epochNanos - lingerNanos * 3 / 8);
    }
  }

  private long computeLingerNanos(double commandsPerSecond, double clientCommandsPerSecond) {
    if (commandsPerSecond >= HEAVY_COMMANDS_PER_SECOND) {
      return maxLingerNanos / 2;
    }
    for (int halvingCount = 0; halvingCount <= MAX_HALVINGS; halvingCount++) {
      if (clientCommandsPerSecond >= (double) (FULL_CLIENT_COMMANDS_PER_SECOND >> halvingCount)) {
        return maxLingerNanos >> halvingCount;
      }
    }
    return 0;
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
