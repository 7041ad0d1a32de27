package dev.mailrun.simulator.runtime;

import dev.mailrun.transport.EventLoop.ScheduledTask;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * True time, and the queue of everything that happens in a simulation. Events run in the order of
 * their times and then of their creation, so an execution depends only on its seed.
 */
public final class Scheduler {
  /** 2027-01-01T00:00:00Z. */
  private static final long START_EPOCH_MILLIS = 1_798_761_600_000L;

  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Turns a livelock into a failure. */
  private static final long MAX_EVENT_COUNT = 20_000_000;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final @Nullable Consumer<String> traceOutput;
  private long nowNanos = toEpochNanos(START_EPOCH_MILLIS);
  private long eventCount;
  private long traceHash;

  /** {@code traceOutput} receives a line for each fault, request and answer. */
  public Scheduler(@Nullable Consumer<String> traceOutput) {
    this.traceOutput = traceOutput;
  }

  public static long toEpochNanos(long epochMillis) {
    return Math.min(epochMillis, Long.MAX_VALUE / NANOS_PER_MILLI) * NANOS_PER_MILLI;
  }

  /** Formats a true time as seconds since the start of the simulation. */
  public static String formatTime(long epochNanos) {
    return "%.6f s".formatted((double) (epochNanos - toEpochNanos(START_EPOCH_MILLIS)) / 1e9);
  }

  /** Returns true time in nanoseconds since the epoch. */
  public long getNowNanos() {
    return nowNanos;
  }

  public long getNowMillis() {
    return nowNanos / NANOS_PER_MILLI;
  }

  public long getElapsedMillis() {
    return getNowMillis() - START_EPOCH_MILLIS;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the time of every event and of the bytes of every frame so far. */
  public long getTraceHash() {
    return traceHash;
  }

  void addToTraceHash(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  public boolean isTracing() {
    return traceOutput != null;
  }

  public void trace(Object... words) {
    if (traceOutput != null) {
      StringBuilder line = new StringBuilder(formatTime(nowNanos));
      for (Object word : words) {
        line.append(' ').append(word);
      }
      traceOutput.accept(line.toString().replace('\n', ' '));
    }
  }

  public ScheduledTask schedule(Duration delay, Runnable task) {
    return scheduleAt(nowNanos + delay.toNanos(), task);
  }

  /** A time in the past means now. */
  public ScheduledTask scheduleAt(long epochNanos, Runnable task) {
    if (++eventCount > MAX_EVENT_COUNT) {
      throw new IllegalStateException("livelock: more than " + MAX_EVENT_COUNT + " events");
    }
    Event event = new Event(Math.max(epochNanos, nowNanos), eventCount, task);
    events.add(event);
    return event;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Returns whether {@code condition}, which is tested after every event, became true in time. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long endNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > endNanos) {
        nowNanos = Math.max(nowNanos, endNanos);
        return false;
      }
      events.remove();
      if (event.task != null) {
        nowNanos = event.timeNanos;
        addToTraceHash(nowNanos);
        event.task.run();
      }
    }
    return true;
  }

  private static final class Event implements ScheduledTask, Comparable<Event> {
    final long timeNanos;
    final long sequence;
    @Nullable Runnable task;

    Event(long timeNanos, long sequence, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }
}
