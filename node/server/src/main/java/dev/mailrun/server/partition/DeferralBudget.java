package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when a node defers archiving, for which nothing waits, in favour of an overload of live
 * commands. The budget covers a surge. Under a lasting overload, archiving continues for four
 * fifths of the time, so that it keeps up. See journal/send-cost.md.
 */
final class DeferralBudget {
  static final long MAX_DEFERRAL_NANOS = SECONDS.toNanos(30);

  /** Clients refuse commands themselves after an overload, so a node does not see all of it. */
  static final long OVERLOAD_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** The budget regains a second in this many without deferral. */
  private static final int REFILL_DIVISOR = 4;

  private long remainingNanos = MAX_DEFERRAL_NANOS;
  private long lastTurnNanos;
  private long overloadEndNanos;
  private boolean hasNewOverload;
  private boolean isDeferring;

  DeferralBudget(long nowNanos) {
    lastTurnNanos = nowNanos;
    overloadEndNanos = nowNanos;
  }

  /** Notes that admission has refused a command. */
  void recordOverload() {
    hasNewOverload = true;
  }

  void recordTurn(long nowNanos) {
    long elapsedNanos = nowNanos - lastTurnNanos;
    lastTurnNanos = nowNanos;
    remainingNanos += isDeferring ? -elapsedNanos : elapsedNanos / REFILL_DIVISOR;
    remainingNanos = Math.min(remainingNanos, MAX_DEFERRAL_NANOS);
    if (hasNewOverload) {
      hasNewOverload = false;
      overloadEndNanos = nowNanos + OVERLOAD_TIMEOUT_NANOS;
    }
    isDeferring = remainingNanos > 0 && overloadEndNanos - nowNanos > 0;
  }

  boolean isDeferring() {
    return isDeferring;
  }
}
