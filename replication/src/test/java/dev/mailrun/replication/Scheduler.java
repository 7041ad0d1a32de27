package dev.mailrun.replication;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A seeded, single-threaded event queue with a virtual clock. */
final class Scheduler {
  private record Event(long timeNanos, long sequence, Runnable task) {}

  final SplittableRandom random;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long sequence;

  Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNanoTime() {
    return nowNanos;
  }

  void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, sequence++, task));
  }

  void runFor(long millis) {
    runUntil(millis, () -> false);
  }

  /** Returns whether {@code condition} became true within the timeout. */
  boolean runUntil(long timeoutMillis, BooleanSupplier condition) {
    long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    while (!events.isEmpty() && events.peek().timeNanos() <= endNanos) {
      if (condition.getAsBoolean()) {
        return true;
      }
      Event event = events.remove();
      nowNanos = event.timeNanos();
      event.task().run();
    }
    nowNanos = endNanos;
    return condition.getAsBoolean();
  }
}
