package dev.mailrun.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.DoubleSupplier;

/**
 * Limits the rate of 429 responses. Even the cheapest refusal costs the loop a third of an accepted
 * send, so a surge could take most of its time. A connection has one request at a time, so a
 * delayed refusal also delays the sender's next request. See journal/overload.md.
 */
final class RefusalPacer {
  /** Refusals at this rate take about a tenth of the loop's time. */
  private static final double MIN_RATE = 4_000;

  /** With one overloaded node of three, its refusals do not delay the requests for the others. */
  private static final double REFUSALS_PER_SUCCESS = 0.5;

  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final DoubleSupplier successRate;
  private final int maxDelayedCount;
  private final Queue<Runnable> delayedWrites = new ArrayDeque<>();
  private int periodWriteCount;

  RefusalPacer(EventLoop loop, DoubleSupplier successRate, int maxDelayedCount) {
    this.loop = loop;
    this.successRate = successRate;
    this.maxDelayedCount = maxDelayedCount;
  }

  /** Runs {@code write} now or in a later period, in the order of the calls. */
  void submitWrite(Runnable write) {
    delayedWrites.add(write);
    if (delayedWrites.size() > maxDelayedCount) {
      runOldestWrite();
    }
    runPermittedWrites();
  }

  /** Runs the oldest delayed write, if there is one, whatever the rate. */
  void runOldestWrite() {
    if (!delayedWrites.isEmpty()) {
      if (periodWriteCount++ == 0) {
        loop.schedule(PERIOD_NANOS, this::endPeriod);
      }
      delayedWrites.remove().run();
    }
  }

  private void endPeriod() {
    periodWriteCount = 0;
    runPermittedWrites();
  }

  private void runPermittedWrites() {
    double rate = Math.max(MIN_RATE, REFUSALS_PER_SUCCESS * successRate.getAsDouble());
    while (!delayedWrites.isEmpty() && periodWriteCount < rate * PERIOD_NANOS / 1e9) {
      runOldestWrite();
    }
  }
}
