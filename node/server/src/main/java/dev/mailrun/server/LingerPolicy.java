package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.server.rpc.ClientArrivals;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Spaces turns by the load. A turn costs packets, wake-ups and an fsync on each replica however
 * little it carries, so a node that is short of CPU waits to share that cost, and an idle one does
 * not. See journal/light-load.md.
 *
 * <p>The linger is the maximum divided by a power of two, and its periods count from the epoch of
 * cluster time. All leaders therefore propose at the same instants, and their entries share a
 * follower's fsyncs. Forwarded requests leave three eighths of a period earlier, so that they reach
 * a leader just before it proposes.
 */
final class LingerPolicy {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
  private static final long MILLISECOND_NANOS = MILLISECONDS.toNanos(1);

  /** At full utilization, a turn is worth this many seconds of delay, summed over its commands. */
  private static final double TURN_COST_SECONDS = 7;

  /** A shorter linger than the maximum divided by this is 0. */
  private static final int MAX_LINGER_DIVISOR = 16;

  /** The linger grows if at least one client command in this many is late, and else shrinks. */
  private static final int COMMANDS_PER_LATE_COMMAND = 8;

  /** Packets and completions within this time share a wake-up and a partial turn. */
  private static final long MAX_POLL_INTERVAL_NANOS = MILLISECOND_NANOS;

  private static final int MIN_POLLS_PER_LINGER = 8;

  /** The awaited turns in a window that suspend the poll interval. Each passes four polls. */
  private static final int MIN_AWAITED_TURNS = 4;

  /**
   * What the node measures.
   *
   * @param commandCount the applied commands of all kinds
   * @param utilization the used fraction of the CPU, from 0 to 1, since its previous call
   */
  record Load(LongSupplier commandCount, ClientArrivals arrivals, DoubleSupplier utilization) {}

  private record Counts(
      long nanos, long commands, long clientCommands, long lateCommands, long awaitedTurns) {}

  private final EventLoop loop;
  private final TurnScheduler turns;
  private final TurnScheduler forwardingTurns;
  private final ClusterClock clock;
  private final Load load;
  private final long maxLingerNanos;
  private Counts windowStart;
  private long epochNanos;

  LingerPolicy(
      EventLoop loop,
      TurnScheduler turns,
      TurnScheduler forwardingTurns,
      ClusterClock clock,
      Load load,
      Duration maxLinger) {
    this.loop = loop;
    this.turns = turns;
    this.forwardingTurns = forwardingTurns;
    this.clock = clock;
    this.load = load;
    this.maxLingerNanos = maxLinger.toNanos();
    this.windowStart = readCounts();
  }

  private Counts readCounts() {
    return new Counts(
        loop.getNanoTime(),
        load.commandCount.getAsLong(),
        load.arrivals.getCommandCount(),
        load.arrivals.getLateCommandCount(),
        turns.getAwaitedTurnCount());
  }

  void update() {
    if (loop.getNanoTime() - windowStart.nanos < WINDOW_NANOS) {
      return;
    }
    Counts end = readCounts();
    var window =
        new Counts(
            end.nanos - windowStart.nanos,
            end.commands - windowStart.commands,
            end.clientCommands - windowStart.clientCommands,
            end.lateCommands - windowStart.lateCommands,
            end.awaitedTurns - windowStart.awaitedTurns);
    windowStart = end;
    boolean hasBusyRun = window.awaitedTurns >= MIN_AWAITED_TURNS;
    long lingerNanos = roundDown(computeLingerNanos(window));
    turns.setLingerNanos(lingerNanos);
    forwardingTurns.setLingerNanos(lingerNanos);
    loop.setPollIntervalNanos(
        hasBusyRun ? 0 : Math.min(lingerNanos / MIN_POLLS_PER_LINGER, MAX_POLL_INTERVAL_NANOS));
    if (lingerNanos > 0) {
      alignToClusterTime();
      forwardingTurns.alignPeriods(epochNanos - lingerNanos * 3 / 8);
    }
  }

  /** A linger whose second half collects no commands only delays callers that wait for answers. */
  private double computeLingerNanos(Counts window) {
    long lingerNanos = turns.getLingerNanos();
    if (COMMANDS_PER_LATE_COMMAND * window.lateCommands <= window.clientCommands) {
      return lingerNanos / 2.0;
    }
    double limitNanos = Math.max(2.0 * lingerNanos, (double) maxLingerNanos / MAX_LINGER_DIVISOR);
    return Math.min(limitNanos, computeOptimalNanos(window));
  }

  /**
   * Returns the linger that minimizes the cost of the turns plus the delay of the commands, which
   * is {@code cost / linger + rate * linger / 2} in each second. The cost of a turn grows with the
   * square of the utilization. The commits and deliveries that follow from a client's command form
   * a chain whose links each linger, so the result is divided among them.
   */
  private double computeOptimalNanos(Counts window) {
    double commandCount = Math.max(window.commands, window.clientCommands);
    double commandsPerSecond = commandCount * 1e9 / window.nanos;
    double chainLength = commandCount / window.clientCommands;
    double seconds = Math.sqrt(2 * TURN_COST_SECONDS / commandsPerSecond);
    return 1e9 * seconds * load.utilization.getAsDouble() / chainLength;
  }

  private long roundDown(double lingerNanos) {
    for (int divisor = 1; divisor <= MAX_LINGER_DIVISOR; divisor *= 2) {
      long candidateNanos = maxLingerNanos / divisor;
      if (candidateNanos <= lingerNanos) {
        return candidateNanos;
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
