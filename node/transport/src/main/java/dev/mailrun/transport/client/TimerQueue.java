package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * Coarse timers for requests. Timers that expire in the same 10 ms share one scheduled task, and
 * each timer is a node of an intrusive list, so setting and cancelling one allocates nothing.
 */
final class TimerQueue {
  private static final long BUCKET_NANOS = MILLISECONDS.toNanos(10);

  /** An object with at most one pending expiry. A plain instance is the head of a list. */
  static class Timer {
    private Timer previous = this;
    private Timer next = this;

    void onTimer() {}

    final void cancelTimer() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }
  }

  private final EventLoop loop;
  private final Map<Long, Timer> listsByBucket = new HashMap<>();

  TimerQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Replaces the pending expiry of {@code timer} by one at or after {@code dueNanos}. */
  void setTimer(Timer timer, long dueNanos) {
    timer.cancelTimer();
    long bucket = Math.floorDiv(dueNanos, BUCKET_NANOS) + 1;
    Timer head = listsByBucket.get(bucket);
    if (head == null) {
      head = new Timer();
      listsByBucket.put(bucket, head);
      long delayNanos = Math.max(0, bucket * BUCKET_NANOS - loop.getNanoTime());
      loop.schedule(delayNanos, () -> expireBucket(bucket));
    }
    timer.previous = head.previous;
    timer.next = head;
    head.previous.next = timer;
    head.previous = timer;
  }

  private void expireBucket(long bucket) {
    Timer head = listsByBucket.remove(bucket);
    while (head != null && !head.next.equals(head)) {
      Timer timer = head.next;
      timer.cancelTimer();
      timer.onTimer();
    }
  }
}
