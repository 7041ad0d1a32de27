package dev.mailrun.transport;

import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** An event loop on virtual time, for tests. Tasks run only within {@link #advance}. */
public final class ManualEventLoop implements EventLoop {
  private record Position(long dueNanos, long order) {}

  private final NavigableMap<Position, Runnable> tasks =
      new TreeMap<>(
          Comparator.comparingLong(Position::dueNanos).thenComparingLong(Position::order));
  private long nowNanos;
  private long nextOrder;

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public ScheduledTask schedule(long delayNanos, Runnable task) {
    var position = new Position(nowNanos + Math.max(0, delayNanos), nextOrder++);
    tasks.put(position, task);
    return () -> tasks.remove(position);
  }

  public boolean hasTasks() {
    return !tasks.isEmpty();
  }

  /** Moves time forward by {@code nanos}, and runs each task at its due time. */
  public void advance(long nanos) {
    advanceUntil(nanos, () -> false);
  }

  /** Advances until {@code condition} holds, and returns false if that takes too long. */
  public boolean advanceUntil(long timeoutNanos, BooleanSupplier condition) {
    long endNanos = nowNanos + timeoutNanos;
    while (!tasks.isEmpty() && tasks.firstKey().dueNanos() <= endNanos) {
      if (condition.getAsBoolean()) {
        return true;
      }
      var next = tasks.pollFirstEntry();
      nowNanos = next.getKey().dueNanos();
      next.getValue().run();
    }
    nowNanos = endNanos;
    return condition.getAsBoolean();
  }
}
