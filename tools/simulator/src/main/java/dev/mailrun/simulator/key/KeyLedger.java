package dev.mailrun.simulator.key;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.verification.key.KeyHistory;
import dev.mailrun.verification.key.KeyHistory.Attempt;
import dev.mailrun.verification.key.KeyHistory.EventId;

/**
 * Records the {@link KeyHistory} of one cluster. Two keys use the same reference IDs. A handler's
 * event has its name in their place.
 */
public final class KeyLedger {
  final KeyHistory history = new KeyHistory();

  private final Scheduler scheduler;

  public KeyLedger(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the ledger of a cluster that is restored from a backup whose window began then. */
  public KeyLedger createRestored(long windowStartNanos) {
    var restored = new KeyLedger(scheduler);
    restored.history.hasEarlierCalls = true;
    restored.history.restorePendingTenures(history, windowStartNanos);
    history.attemptsByEvent.forEach(
        (event, attempts) -> {
          for (Attempt attempt : attempts) {
            restored
                .history
                .listAttempts(event)
                .add(
                    attempt.answeredAt < windowStartNanos
                        ? attempt
                        : new Attempt(attempt.calledAt, attempt.buffer));
          }
        });
    return restored;
  }

  long getNow() {
    return scheduler.getNowNanos();
  }

  /** A handler of a restored run replays calls that it made before the backup. */
  long getHandlerCallTime() {
    return history.hasEarlierCalls ? Long.MIN_VALUE : getNow();
  }

  void recordAnswer(EventId event, Attempt attempt, CommandResult result) {
    if (attempt.answeredAt == KeyHistory.NEVER) {
      attempt.answeredAt = getNow();
      attempt.result = result;
      scheduler.trace(event, result.getCode());
    }
  }
}
