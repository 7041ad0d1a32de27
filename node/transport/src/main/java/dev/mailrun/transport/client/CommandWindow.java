package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.SizeClasses;

/**
 * Limits one client's pending commands for one partition while its leader is overloaded, so that
 * the client refuses the excess and the leader does not have to parse it.
 *
 * <p>Each refusal that the client does not retry shrinks the window by one command, and each other
 * answer grows it by a half. So the leader refuses under half of the attempts at any offered load,
 * and the window recovers from a pause of the leader in a few round trips. The window has no limit
 * from one second after the leader's last refusal. It applies only to commands from the smallest
 * {@linkplain SizeClasses size class} that was refused. See journal/overload.md.
 */
final class CommandWindow {
  static final int MIN_LIMIT = 8;

  private static final double GROWTH_PER_ANSWER = 0.5;
  private static final long LIMIT_DURATION_NANOS = SECONDS.toNanos(1);

  private double limit = Double.POSITIVE_INFINITY;
  private long lastRefusalNanos;
  private int minRefusedSizeClass = SizeClasses.COUNT;
  private int pendingCount;

  boolean isFull(int sizeBytes, long nowNanos) {
    if (nowNanos - lastRefusalNanos > LIMIT_DURATION_NANOS) {
      removeLimit();
    }
    return pendingCount >= limit && SizeClasses.classifySize(sizeBytes) >= minRefusedSizeClass;
  }

  void removeLimit() {
    limit = Double.POSITIVE_INFINITY;
    minRefusedSizeClass = SizeClasses.COUNT;
  }

  int getPendingCount() {
    return pendingCount;
  }

  void addCommand() {
    pendingCount++;
  }

  void removeCommand() {
    pendingCount--;
  }

  void recordAnswer() {
    limit += GROWTH_PER_ANSWER;
  }

  void recordRefusal(int sizeBytes, long nowNanos) {
    minRefusedSizeClass = Math.min(minRefusedSizeClass, SizeClasses.classifySize(sizeBytes));
    limit = Math.max(Math.min(limit, pendingCount) - 1, MIN_LIMIT);
    lastRefusalNanos = nowNanos;
  }
}
