package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Spaces turns in proportion to the load. A turn costs a few packets, wake-ups and one fsync
 * however little it carries, so a busy node waits to share that cost and a quiet one does not.
 */
final class LingerPolicy {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(50);
  private static final double MIN_COMMANDS_PER_SECOND = 800;
  private static final double FULL_COMMANDS_PER_SECOND = 6_000;

  /** Packets and completions that arrive this close together share a wake-up and a partial turn. */
  private static final long POLL_INTERVAL_NANOS = MICROSECONDS.toNanos(250);

  private final EventLoop loop;
  private final TurnScheduler turns;
  private final LongSupplier commandCount;
  private final long maxLingerNanos;
  private long windowStartNanos;
  private long windowStartCount;

  LingerPolicy(EventLoop loop, TurnScheduler turns, LongSupplier commandCount, Duration maxLinger) {
    this.loop = loop;
    this.turns = turns;
    this.commandCount = commandCount;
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
    double commandsPerSecond = count * 1e9 / (double) elapsedNanos;
    double load =
        (commandsPerSecond - MIN_COMMANDS_PER_SECOND)
            / (FULL_COMMANDS_PER_SECOND - MIN_COMMANDS_PER_SECOND);
    long lingerNanos = (long) ((double) maxLingerNanos * Math.clamp(load, 0, 1));
    turns.setLingerNanos(lingerNanos);
    loop.setPollIntervalNanos(Math.min(lingerNanos, POLL_INTERVAL_NANOS));
  }
}
