package dev.mailrun.verification.order;

import dev.mailrun.protocol.Keys;
import dev.mailrun.sdk.DeadLetterStatus;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.KeyRequestResult;
import dev.mailrun.sdk.KeySendResult;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.OutcomeUnknownException;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.Reply;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.ResetOptions;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.verification.trace.OrderEvent;
import dev.mailrun.verification.trace.OrderOperation;
import dev.mailrun.verification.trace.OrderSend;
import dev.mailrun.verification.trace.OrderSend.Outcome;
import dev.mailrun.verification.trace.OrderTrace;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Repeats the requests of one order until their answers are definite, and records them. */
final class OrderClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final OrderEnvironment environment;
  private final OrderTrace.Builder trace;
  private final String orderId;

  OrderClient(OrderEnvironment environment, OrderTrace.Builder trace) {
    this.environment = environment;
    this.trace = trace;
    orderId = trace.getPlan().getOrderId();
  }

  /** Repeats {@code request} until {@code isFinal} holds, or else returns the last answer. */
  <T> T pollUntil(Function<MailrunClient, T> request, Predicate<T> isFinal)
      throws InterruptedException {
    long endMillis = environment.getTimeMillis() + environment.getTimeout().toMillis();
    while (true) {
      boolean isLast = environment.getTimeMillis() > endMillis;
      try {
        T answer = request.apply(environment.getClient());
        if (isLast || isFinal.test(answer)) {
          return answer;
        }
      } catch (RequestRefusedException e) {
        // An erasure is refused for as long as the run has pending deliveries.
        if (isLast || !(e.getCode().isRetryable() || e.getCode() == ErrorCode.ERASE_REFUSED)) {
          throw e;
        }
      } catch (OutcomeUnknownException e) {
        if (isLast) {
          throw e;
        }
      }
      environment.sleep(POLL_INTERVAL);
    }
  }

  <T> T call(Function<MailrunClient, T> request) throws InterruptedException {
    return pollUntil(request, _ -> true);
  }

  void execute(Consumer<MailrunClient> request) throws InterruptedException {
    call(
        client -> {
          request.accept(client);
          return true;
        });
  }

  RunInfo waitForRun(String runId, String description, Predicate<RunInfo> condition)
      throws InterruptedException {
    Optional<RunInfo> run =
        pollUntil(client -> client.describe(runId), answer -> answer.filter(condition).isPresent());
    return run.filter(condition)
        .orElseThrow(
            () -> new IllegalStateException(runId + " is not " + description + ": " + run));
  }

  RunInfo waitForState(String runId, RunState state) throws InterruptedException {
    return waitForRun(runId, state.name(), run -> run.state() == state);
  }

  void sendToRun(EventKey<String> event, String referenceId) throws InterruptedException {
    OrderSend.Builder send = createSend(event).setReferenceId(referenceId);
    SendResult result =
        pollUntil(
            client -> client.send(orderId, event, "", ReferenceId.of(referenceId)),
            answer -> !(answer instanceof SendResult.Refused r && r.code().isRetryable()));
    recordSend(
        send,
        switch (result) {
          case SendResult.Accepted _ -> Outcome.OUTCOME_ACCEPTED;
          case SendResult.Duplicate _ -> Outcome.OUTCOME_DUPLICATE;
          case SendResult.Refused refused -> convertRefusal(refused.code());
        });
  }

  /** Sends with buffering. The name of {@code event} is also the reference ID. */
  void sendToKey(EventKey<String> event, boolean isRepeat) throws InterruptedException {
    OrderSend.Builder send = createSend(event).setIsToKey(true).setIsRepeat(isRepeat);
    var referenceId = ReferenceId.of(event.name());
    KeySendResult result =
        pollUntil(
            client -> client.sendToKey(orderId, event, "", referenceId, IfUnclaimed.BUFFER),
            answer -> !(answer instanceof KeySendResult.Refused r && r.code().isRetryable()));
    recordSend(send, convertResult(result));
  }

  /** Sends the deposit to the key, until that has a holder and the reply is no longer pending. */
  void requestDeposit(boolean isRepeat) throws InterruptedException {
    EventKey<String> event = OrderWorkflow.DEPOSIT;
    OrderSend.Builder send = createSend(event).setIsToKey(true).setIsRepeat(isRepeat);
    var referenceId = ReferenceId.of(event.name());
    KeyRequestResult<String> result =
        pollUntil(
            client ->
                client.requestToKey(orderId, event, "", referenceId, String.class, Duration.ZERO),
            answer ->
                !(answer.send() instanceof KeySendResult.Refused)
                    && answer.reply().state() != Reply.State.PENDING);
    send.setReplyState(result.reply().state().name())
        .setReply(Objects.requireNonNullElse(result.reply().value(), ""));
    recordSend(send, convertResult(result.send()));
  }

  /** Resets a failed run, with force only if a refusal names it. Returns whether one has. */
  boolean resetRun(RunInfo run, ResetOptions options) throws InterruptedException {
    long endMillis = environment.getTimeMillis() + environment.getTimeout().toMillis();
    ResetOptions guarded = options.withClosedAt(run.closedAt().orElseThrow());
    boolean needsForce = false;
    while (true) {
      ResetOptions attempt = needsForce ? guarded.withForce() : guarded;
      try {
        execute(client -> client.reset(run.runId(), attempt));
        return needsForce;
      } catch (RequestRefusedException e) {
        // An earlier attempt with an unknown outcome may have succeeded.
        if (call(client -> client.describe(run.runId())).orElseThrow().resets().size()
            > run.resets().size()) {
          return needsForce;
        }
        if (environment.getTimeMillis() > endMillis) {
          throw e;
        }
        needsForce |= String.valueOf(e.getMessage()).contains("force");
        environment.sleep(POLL_INTERVAL);
      }
    }
  }

  OrderOperation.Builder createOperation(String action) {
    return OrderOperation.newBuilder()
        .setAction(action)
        .setInvokedMillis(environment.getTimeMillis());
  }

  void recordOperation(OrderOperation.Builder operation) {
    trace.addOperations(operation.setAnsweredMillis(environment.getTimeMillis()));
  }

  void setHold(boolean holds) throws InterruptedException {
    var operation = createOperation(holds ? "hold_timeouts" : "release_timeouts").setHolds(holds);
    execute(
        holds ? client -> client.holdTimeouts(orderId) : client -> client.releaseTimeouts(orderId));
    recordOperation(operation);
  }

  List<OrderEvent> listKeyDeadLetters() throws InterruptedException {
    return listEvents(Keys.formatRecordId(orderId));
  }

  List<OrderEvent> listEvents(String runId) throws InterruptedException {
    return call(client -> client.listEvents(runId).toList()).stream()
        .map(
            event ->
                OrderEvent.newBuilder()
                    .setName(event.name())
                    .setReferenceId(event.referenceId())
                    .setState(event.state().name())
                    .setAcceptedMillis(event.acceptedAt().toEpochMilli())
                    .setRefusedByRunId(
                        event.deadLetter().flatMap(DeadLetterStatus::refusedByRunId).orElse(""))
                    .build())
        .toList();
  }

  private OrderSend.Builder createSend(EventKey<String> event) {
    return OrderSend.newBuilder()
        .setName(event.name())
        .setReferenceId(event.name())
        .setInvokedMillis(environment.getTimeMillis());
  }

  private void recordSend(OrderSend.Builder send, Outcome outcome) {
    trace.addSends(send.setOutcome(outcome).setAnsweredMillis(environment.getTimeMillis()));
  }

  private static Outcome convertResult(KeySendResult result) {
    return switch (result) {
      case KeySendResult.Accepted _ -> Outcome.OUTCOME_ACCEPTED;
      case KeySendResult.Queued _ -> Outcome.OUTCOME_QUEUED;
      case KeySendResult.Duplicate _ -> Outcome.OUTCOME_DUPLICATE;
      case KeySendResult.Refused refused -> convertRefusal(refused.code());
    };
  }

  private static Outcome convertRefusal(ErrorCode code) {
    return code == ErrorCode.EVENT_CLOSED
        ? Outcome.OUTCOME_EVENT_CLOSED
        : Outcome.OUTCOME_OTHER_REFUSAL;
  }
}
