package dev.mailrun.simulator.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the senders and the handlers of one cluster have observed, in true time. */
public final class KeyLedger {
  static final long NEVER = Long.MAX_VALUE;

  /**
   * An event. Two keys use the same reference IDs. A handler's event has its name in their place.
   */
  record EventId(String key, String referenceId) {}

  /** One call of a sender. Its result is UNKNOWN until it is answered. */
  static final class Attempt {
    final long calledAt;
    final boolean buffer;
    long answeredAt = NEVER;
    CommandResult result = Results.create(RESULT_CODE_UNKNOWN, "");

    Attempt(long calledAt, boolean buffer) {
      this.calledAt = calledAt;
      this.buffer = buffer;
    }

    boolean hasStored() {
      return result.getCode() == RESULT_CODE_ACCEPTED || result.getCode() == RESULT_CODE_QUEUED;
    }

    boolean isAcknowledged() {
      return hasStored() || result.getCode() == RESULT_CODE_DUPLICATE;
    }
  }

  /** One claim or subscription. Each time is that of the first execution that got there. */
  static final class Tenure {
    final String runId;
    final String key;
    final boolean isSubscription;
    long calledAt = NEVER;
    long joinedAt = NEVER;
    long leavingAt = NEVER;
    long releasedAt = NEVER;
    long refusedAt = NEVER;

    Tenure(String runId, String key, boolean isSubscription) {
      this.runId = runId;
      this.key = key;
      this.isSubscription = isSubscription;
    }
  }

  final Map<EventId, List<Attempt>> attemptsByEvent = new LinkedHashMap<>();
  final Map<String, Tenure> tenures = new LinkedHashMap<>();
  final Map<String, Long> terminationTimesByRunId = new HashMap<>();

  /** The first attempts of each group were pipelined by one client. */
  final List<List<EventId>> pipelines = new ArrayList<>();

  private final Scheduler scheduler;
  private final boolean isRestored;

  public KeyLedger(Scheduler scheduler) {
    this(scheduler, false);
  }

  private KeyLedger(Scheduler scheduler, boolean isRestored) {
    this.scheduler = scheduler;
    this.isRestored = isRestored;
  }

  /** Returns the ledger of a cluster that is restored from a backup whose window began then. */
  public KeyLedger createRestored(long windowStartNanos) {
    var restored = new KeyLedger(scheduler, true);
    attemptsByEvent.forEach(
        (event, attempts) -> {
          for (Attempt attempt : attempts) {
            restored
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
    return isRestored ? Long.MIN_VALUE : getNow();
  }

  boolean isRestored() {
    return isRestored;
  }

  List<Attempt> listAttempts(EventId event) {
    return attemptsByEvent.computeIfAbsent(event, _ -> new ArrayList<>());
  }

  void recordAnswer(EventId event, Attempt attempt, CommandResult result) {
    if (attempt.answeredAt == NEVER) {
      attempt.answeredAt = getNow();
      attempt.result = result;
      scheduler.trace(event, result.getCode());
    }
  }

  /** Returns the time before which {@code tenure} has certainly not ended. */
  long getCertainEnd(Tenure tenure) {
    return Math.min(tenure.leavingAt, terminationTimesByRunId.getOrDefault(tenure.runId, NEVER));
  }
}
