package dev.mailrun.sdk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.sdk.internal.codec.Payloads;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MailrunClientTest {
  record Payment(long cents) {}

  private static final EventKey<Payment> PAYMENT = EventKey.of("payment", Payment.class);
  private static final ReferenceId REFERENCE = ReferenceId.of("evt_1");

  private ScriptedNode node;
  private MailrunClient client;

  @BeforeEach
  void connect() throws IOException {
    node = new ScriptedNode();
    client = MailrunClient.builder(ConnectionOptions.of(node.address)).build();
  }

  @AfterEach
  void disconnect() {
    client.close();
    node.close();
  }

  private void answerWith(ResultCode code) {
    var result =
        CommandResult.newBuilder()
            .setCode(code)
            .setSequence(7)
            .setRunStatus(RunStatus.RUN_STATUS_COMPLETED)
            .build();
    node.responder = request -> Response.newBuilder().setResult(result);
  }

  private static Response.Builder answerQuery(QueryResult.Builder result) {
    return Response.newBuilder().setQueryResult(result.setCode(ResultCode.RESULT_CODE_OK));
  }

  private void describeAs(RunStatus status) {
    var run =
        RunDescription.newBuilder()
            .setStatus(status)
            .setResult(Payloads.encode(new Payment(5)))
            .build();
    node.responder = request -> answerQuery(QueryResult.newBuilder().setRun(run));
  }

  private SendResult sendPayment() {
    return client.send("order", PAYMENT, new Payment(5), REFERENCE);
  }

  private CompletableFuture<SendResult> sendPaymentAsync() {
    return client.sendAsync("order", PAYMENT, new Payment(5), REFERENCE);
  }

  @Test
  void mapsTheThreeAnswersToASend() throws Exception {
    answerWith(ResultCode.RESULT_CODE_ACCEPTED);
    assertThat(sendPayment()).isEqualTo(new SendResult.Accepted(7));
    SendEvent sent = node.requests.take().getCommand().getSend();
    assertThat(sent.getReferenceId()).isEqualTo("evt_1");
    assertThat(sent.getPayload().getData().toStringUtf8()).isEqualTo("{\"cents\":5}");
    answerWith(ResultCode.RESULT_CODE_DUPLICATE);
    assertThat(sendPayment()).isEqualTo(new SendResult.Duplicate(7, false, RunState.COMPLETED));
    answerWith(ResultCode.RESULT_CODE_EVENT_CLOSED);
    assertThat(sendPayment()).isEqualTo(new SendResult.Refused(ErrorCode.EVENT_CLOSED, ""));
  }

  @Test
  void unknownConflictThrowsOnlyOnRequest() {
    node.responder =
        request ->
            Response.newBuilder()
                .setResult(
                    CommandResult.newBuilder()
                        .setCode(
                            request.getCommand().hasStart()
                                ? ResultCode.RESULT_CODE_ALREADY_EXISTS
                                : ResultCode.RESULT_CODE_DUPLICATE)
                        .setSequence(7)
                        .setRunStatus(RunStatus.RUN_STATUS_COMPLETED)
                        .setConflictUnknown(true));
    assertThat(sendPayment()).isEqualTo(new SendResult.Duplicate(7, false, RunState.COMPLETED));
    assertThat(client.start("order", "shipment", null)).isEqualTo(StartResult.ALREADY_EXISTS);

    client.close();
    client =
        MailrunClient.builder(ConnectionOptions.of(node.address)).failOnUnknownConflict().build();
    assertThatThrownBy(this::sendPayment).isInstanceOf(ConflictUnknownException.class);
    assertThatThrownBy(() -> client.start("order", "shipment", null))
        .isInstanceOf(ConflictUnknownException.class);
    assertThatThrownBy(sendPaymentAsync()::join).hasCauseInstanceOf(ConflictUnknownException.class);
    assertThatThrownBy(client.startAsync("order", "shipment", null)::join)
        .hasCauseInstanceOf(ConflictUnknownException.class);
    answerWith(ResultCode.RESULT_CODE_DUPLICATE);
    assertThat(sendPayment()).isInstanceOf(SendResult.Duplicate.class);
  }

  @Test
  void resendOptionsKeepForceDuplicate() throws Exception {
    answerWith(ResultCode.RESULT_CODE_ACCEPTED);
    var options = ResendOptions.to("refund").withForceDuplicate();
    var unused =
        client.resendDeadLetter(
            "order", 1, options.withForce().withEventName("a").withStartWorkflow("refund"));
    assertThat(node.requests.take().getCommand().getResendDeadLetter().getForceDuplicate())
        .isTrue();
  }

  @Test
  void endsASendInFlightAsUnknownOnClose() throws Exception {
    CompletableFuture<SendResult> result = sendPaymentAsync();
    node.requests.take();
    client.close();
    assertThatThrownBy(result::join)
        .cause()
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            unknown -> assertThat(unknown.getReferenceId()).contains(REFERENCE));
    assertThatIllegalStateException().isThrownBy(this::sendPayment);
  }

  @Test
  void readOfTheChangeFeedNamesTheClosedClient() {
    client.close();

    assertThatIllegalStateException()
        .isThrownBy(() -> client.readChanges(null, ChangeOptions.ALL))
        .withMessage("The client is closed");
  }

  @Test
  void completesEveryFutureThatRacesWithClose() {
    answerWith(ResultCode.RESULT_CODE_ACCEPTED);
    var futures =
        IntStream.range(0, 5_000)
            .mapToObj(index -> sendPaymentAsync().exceptionally(failure -> null))
            .toArray(CompletableFuture[]::new);
    client.close();
    assertThat(CompletableFuture.allOf(futures)).succeedsWithin(30, SECONDS);
  }

  @Test
  void reportsAnInterruptedSendAsUnknown() {
    Thread.currentThread().interrupt();
    assertThatThrownBy(this::sendPayment).isInstanceOf(OutcomeUnknownException.class);
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void allowsBlockingCallsInDependentActions() {
    answerWith(ResultCode.RESULT_CODE_ACCEPTED);
    assertThat(sendPaymentAsync().thenApply(result -> sendPayment())).succeedsWithin(30, SECONDS);
  }

  @Test
  void failedSendBlocksItsRunUntilTheCallbackExecutorDeliversTheFailure() throws Exception {
    var callbacks = new LinkedBlockingQueue<Runnable>();
    client.close();
    client =
        MailrunClient.builder(ConnectionOptions.of(node.address))
            .requestTimeout(Duration.ofMillis(500))
            .callbackExecutor(callbacks::add)
            .build();
    CompletableFuture<SendResult> unanswered = sendPaymentAsync();
    Runnable delivery = callbacks.take();
    answerWith(ResultCode.RESULT_CODE_ACCEPTED);

    Thread.sleep(300);
    assertThat(client.send("order", PAYMENT, new Payment(6), ReferenceId.of("evt_2")))
        .isInstanceOfSatisfying(
            SendResult.Refused.class,
            refusal -> assertThat(refusal.message()).contains("\"evt_1\" failed; repeat it first"));

    delivery.run();
    assertThat(unanswered).isDone();
    // The test's timeout ends this loop if the failure stays in force.
    while (node.requests.stream()
        .noneMatch(request -> request.getCommand().getSend().getReferenceId().equals("evt_3"))) {
      var unused = client.sendAsync("order", PAYMENT, new Payment(7), ReferenceId.of("evt_3"));
      Thread.sleep(50);
    }
  }

  @Test
  void throwsForOtherRefusedRequests() {
    answerWith(ResultCode.RESULT_CODE_RUN_NOT_FOUND);
    assertThat(client.describe("order")).isEmpty();
    assertThatThrownBy(() -> client.cancel("order", ""))
        .isInstanceOfSatisfying(
            RequestRefusedException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.RUN_NOT_FOUND));
  }

  @Test
  void awaitsAResultAFailureOrTheTimeout() throws Exception {
    describeAs(RunStatus.RUN_STATUS_COMPLETED);
    assertThat(client.awaitResult("order", Payment.class, Duration.ofSeconds(Long.MAX_VALUE)))
        .isEqualTo(new Payment(5));
    describeAs(RunStatus.RUN_STATUS_CANCELLED);
    assertThatThrownBy(() -> client.awaitResult("order", Payment.class, Duration.ZERO))
        .isInstanceOf(RunFailedException.class);
    describeAs(RunStatus.RUN_STATUS_PARKED);
    assertThatThrownBy(() -> client.awaitResult("order", Payment.class, Duration.ZERO))
        .isInstanceOf(TimeoutException.class);
  }

  @Test
  void readsEventPagesOnDemand() {
    node.responder =
        request -> {
          long sequence = request.getQuery().getListEvents().getAfterSequence() + 1;
          return answerQuery(
              QueryResult.newBuilder()
                  .addEvents(MailboxEvent.newBuilder().setSequence(sequence))
                  .setHasMore(true));
        };
    assertThat(client.listEvents("order").limit(3).map(EventInfo::sequence))
        .containsExactly(1L, 2L, 3L);
    assertThat(node.requests).hasSize(3);
  }

  @Test
  void continuesAListingPastAnEmptyPage() {
    node.responder =
        request ->
            answerQuery(
                request.getQuery().getListRuns().getCursor().getSlot() == 0
                    ? QueryResult.newBuilder().setNextCursor(ListCursor.newBuilder().setSlot(100))
                    : QueryResult.newBuilder().addRuns(RunDescription.newBuilder().setRunId("a")));
    assertThat(client.listRuns(RunFilter.ALL).map(RunInfo::runId)).containsExactly("a");
  }

  @Test
  void validatesIdsByTheirUtf8Form() {
    answerWith(ResultCode.RESULT_CODE_STARTED);
    String longestId = "📦".repeat(128);
    assertThat(client.start(longestId, "shipment", null)).isEqualTo(StartResult.STARTED);
    for (String runId : List.of("", longestId + "a", "a\uD83D", "\uDCE6a")) {
      assertThatIllegalArgumentException().isThrownBy(() -> client.start(runId, "shipment", null));
    }
    assertThat(node.requests).hasSize(1);
  }

  @Test
  void rejectsMalformedAddresses() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> MailrunClient.builder(ConnectionOptions.of("http://127.0.0.1:7420")).build())
        .withMessageContaining("host:port");
  }

  @Test
  void futureCompletesWithTheContextClassLoaderOfItsCaller() throws Exception {
    answerWith(ResultCode.RESULT_CODE_ACCEPTED);
    var callbacks = new LinkedBlockingQueue<Runnable>();
    ClassLoader expected = new ClassLoader() {};
    Thread thread = Thread.currentThread();
    ClassLoader ownLoader = thread.getContextClassLoader();
    try (MailrunClient queuingClient =
        MailrunClient.builder(ConnectionOptions.of(node.address))
            .callbackExecutor(callbacks::add)
            .build()) {
      thread.setContextClassLoader(expected);
      CompletableFuture<ClassLoader> actual;
      try {
        actual =
            queuingClient
                .sendAsync("run", PAYMENT, new Payment(5), REFERENCE)
                .thenApply(result -> Thread.currentThread().getContextClassLoader());
      } finally {
        thread.setContextClassLoader(ownLoader);
      }

      callbacks.take().run();

      assertThat(actual).isCompletedWithValue(expected);
      assertThat(thread.getContextClassLoader()).isSameAs(ownLoader);
    }
  }
}
