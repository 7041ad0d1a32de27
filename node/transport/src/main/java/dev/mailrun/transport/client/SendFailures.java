package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The sends of one client that have just failed retryably. A caller needs time to learn of a
 * failure, and its sends to the same run until then must not overtake the failed one. That time
 * counts from when the caller has the results of all its open sends to the run.
 */
public final class SendFailures {
  private static final long FAILURE_NOTICE_NANOS = MILLISECONDS.toNanos(100);

  private record Failure(String referenceId, CommandResult result, long expiryNanos) {
    boolean isExpired(long timeNanos) {
      return timeNanos - expiryNanos >= 0;
    }
  }

  private final SequencedMap<String, Failure> failuresByRunId = new LinkedHashMap<>();
  private final Map<String, Integer> openSendCountsByRunId = new HashMap<>();
  private final BiConsumer<Command, CommandResult> listener;

  public SendFailures() {
    this((send, result) -> {});
  }

  /** {@code listener} receives each recorded failure before the send's caller does. */
  public SendFailures(BiConsumer<Command, CommandResult> listener) {
    this.listener = listener;
  }

  /** Replaces the run's failure, which has kept later calls out: {@code send} was called first. */
  public void recordFailure(Command send, CommandResult result, long nowNanos) {
    failuresByRunId.putLast(
        send.getRunId(),
        new Failure(send.getSend().getReferenceId(), result, nowNanos + FAILURE_NOTICE_NANOS));
    listener.accept(send, result);
  }

  /** Keeps a failure of the run of {@code send} in force until {@link #recordDelivery}. */
  public void recordOpenSend(Command send) {
    openSendCountsByRunId.merge(send.getRunId(), 1, Integer::sum);
  }

  /** Notes that the caller now receives the result of an open {@code send}. */
  public void recordDelivery(Command send, long nowNanos) {
    openSendCountsByRunId.computeIfPresent(
        send.getRunId(), (runId, count) -> count == 1 ? null : count - 1);
    extendFailure(send.getRunId(), nowNanos);
  }

  private void extendFailure(String runId, long nowNanos) {
    Failure failure = failuresByRunId.get(runId);
    if (failure != null) {
      failuresByRunId.putLast(
          runId,
          new Failure(failure.referenceId(), failure.result(), nowNanos + FAILURE_NOTICE_NANOS));
    }
  }

  /**
   * Returns the refusal for a send that is behind a failed one, or null. A repetition of the failed
   * send ends the failure. Sends must be checked in the order of {@code callNanos}.
   */
  public @Nullable CommandResult checkSend(Command send, long callNanos) {
    while (!failuresByRunId.isEmpty()
        && failuresByRunId.firstEntry().getValue().isExpired(callNanos)) {
      String runId = failuresByRunId.firstEntry().getKey();
      if (openSendCountsByRunId.containsKey(runId)) {
        extendFailure(runId, callNanos);
      } else {
        failuresByRunId.pollFirstEntry();
      }
    }
    Failure failure = failuresByRunId.get(send.getRunId());
    if (failure != null && !failure.referenceId().equals(send.getSend().getReferenceId())) {
      return createRefusalBehind(failure.result());
    }
    failuresByRunId.remove(send.getRunId());
    return null;
  }

  static CommandResult createRefusalBehind(CommandResult failure) {
    boolean isKnown = failure.getCode() != ResultCode.RESULT_CODE_UNKNOWN;
    return Results.create(
        isKnown ? failure.getCode() : ResultCode.RESULT_CODE_UNAVAILABLE,
        "An earlier send to the run failed. " + failure.getMessage());
  }
}
