package dev.mailrun.transport;

import org.jspecify.annotations.Nullable;

/**
 * Runs an action at the earliest of the requested deadlines. It bounds the delay of work that waits
 * to share a packet or an fsync, and is usually cancelled before it wakes the loop.
 */
public final class DeadlineTimer {
  private final EventLoop loop;
  private final Runnable action;
  private EventLoop.@Nullable ScheduledTask task;
  private long deadlineNanos;

  public DeadlineTimer(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.action = action;
  }

  /** Ensures that the action runs within {@code delayNanos}, unless {@link #cancel} precedes it. */
  public void runWithin(long delayNanos) {
    long requestedNanos = loop.getNanoTime() + delayNanos;
    if (task == null || requestedNanos - deadlineNanos < 0) {
      cancel();
      deadlineNanos = requestedNanos;
      task = loop.schedule(delayNanos, this::runAction);
    }
  }

  public void cancel() {
    if (task != null) {
      task.cancel();
      task = null;
    }
  }

  private void runAction() {
    task = null;
    action.run();
  }
}
