package dev.mailrun.transport.client;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DISK_FULL;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PERMISSION_DENIED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.testing.ExpectedToFail;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SendSequencerTest {
  private final FakeCluster cluster = new FakeCluster();
  private final FakeCluster.Node leader = cluster.getNode(1);
  private final List<ResultCode> results = new ArrayList<>();
  private final List<Integer> acceptedIndexes = new ArrayList<>();
  private ClusterClient client = createClient(new ClusterClient.Settings(List.of("node:1"), ""));
  private IntFunction<ResultCode> resultByIndex = index -> RESULT_CODE_ACCEPTED;

  @BeforeEach
  void installResponder() {
    leader.responder = this::answerGroup;
  }

  private ClusterClient createClient(ClusterClient.Settings settings) {
    return new ClusterClient(
        new NodeConnection.Context(
            cluster.loop, cluster, FrameBatcher.createAdaptive(cluster.loop)),
        new SplittableRandom(1),
        settings);
  }

  private Response.Builder answerGroup(Request request) {
    ResultCode code = applySend(request.getCommand().getSend());
    Response.Builder response = FakeCluster.answer(code);
    for (SendEvent send : request.getFollowingSendsList()) {
      if (code == RESULT_CODE_ACCEPTED || code == RESULT_CODE_EVENT_CLOSED) {
        code = applySend(send);
        response.addFollowingResults(CommandResult.newBuilder().setCode(code));
      }
    }
    return response;
  }

  private ResultCode applySend(SendEvent send) {
    int index = Integer.parseInt(send.getReferenceId());
    ResultCode code = resultByIndex.apply(index);
    if (code == RESULT_CODE_ACCEPTED) {
      acceptedIndexes.add(index);
    }
    return code;
  }

  private void submitSends(String runId, int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex; index++) {
      Command send = createSend(runId, index, "a");
      var ticket = client.getSendOrder().registerSend(send, true, cluster.loop.getNanoTime());
      client.submitInOrder(
          send,
          ticket,
          SECONDS.toNanos(10),
          result -> {
            ticket.recordDelivery(cluster.loop.getNanoTime());
            results.add(result.getCode());
          });
    }
  }

  private static Command createSend(String runId, int index, String name) {
    var send = SendEvent.newBuilder().setName(name).setReferenceId(Integer.toString(index));
    return Command.newBuilder().setRunId(runId).setSend(send).build();
  }

  private void submitBatch(Command... sends) {
    client.submitBatch(
        List.of(sends),
        SECONDS.toNanos(10),
        batch -> batch.forEach(result -> results.add(result.getCode())));
  }

  @Test
  void aSendOfABatchDoesNotOvertakeOneThatExceedsTheClientsMemory() {
    client = createClient(new ClusterClient.Settings(List.of("node:1"), "", 100, 200));

    submitBatch(
        createSend("run", 0, "a"),
        createSend("run", 1, "a".repeat(200)),
        createSend("other", 2, "a"),
        createSend("run", 3, "a"));
    cluster.advanceMillis(1_000);

    assertThat(results)
        .containsExactly(
            RESULT_CODE_ACCEPTED,
            RESULT_CODE_OVERLOADED,
            RESULT_CODE_ACCEPTED,
            RESULT_CODE_OVERLOADED);
    assertThat(acceptedIndexes).containsExactlyInAnyOrder(0, 2);
  }

  @Test
  void aSendOfABatchDoesNotOvertakeARefusalThatTheCallerRepeats() {
    ResultCode refusal = ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
    resultByIndex = index -> index == 1 ? refusal : RESULT_CODE_ACCEPTED;

    client.submitBatch(
        IntStream.range(0, 3).mapToObj(index -> createSend("run", index, "a")).toList(),
        SECONDS.toNanos(10),
        result -> result.getCode() != RESULT_CODE_ACCEPTED,
        batch -> batch.forEach(result -> results.add(result.getCode())));
    cluster.advanceMillis(1_000);

    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED, refusal, refusal);
    assertThat(acceptedIndexes).containsExactly(0);
  }

  @Test
  void aBatchWithPrecedingNamesBeginsNoRequestBehindAClosedName() {
    resultByIndex = index -> index == 0 ? RESULT_CODE_EVENT_CLOSED : RESULT_CODE_ACCEPTED;
    // Its size needs a request of its own, which finds the name reopened.
    Command.Builder following = createSend("run", 1, "b".repeat(300_000)).toBuilder();
    following.getSendBuilder().addPrecedingNames("a");

    submitBatch(createSend("run", 0, "a"), following.build());
    cluster.advanceMillis(1_000);

    assertThat(results)
        .containsExactly(RESULT_CODE_EVENT_CLOSED, ResultCode.RESULT_CODE_PREDECESSOR_MISSING);
    assertThat(acceptedIndexes).isEmpty();
  }

  @Test
  void aFailureInABatchAffectsNoOtherBatch() {
    resultByIndex = index -> index == 0 ? RESULT_CODE_DISK_FULL : RESULT_CODE_ACCEPTED;

    submitBatch(createSend("run", 0, "a"), createSend("run", 1, "a"));
    submitBatch(createSend("run", 2, "a"));
    cluster.advanceMillis(1_000);

    assertThat(results)
        .containsExactly(RESULT_CODE_DISK_FULL, RESULT_CODE_DISK_FULL, RESULT_CODE_ACCEPTED);
    assertThat(acceptedIndexes).containsExactly(2);
  }

  @Test
  void keepsTheOrderThroughRefusalsAndSharesRoundTrips() {
    var random = new SplittableRandom(2);
    resultByIndex =
        index -> random.nextInt(50) == 0 ? RESULT_CODE_OVERLOADED : RESULT_CODE_ACCEPTED;

    submitSends("run", 0, 2_000);
    cluster.advanceMillis(5_000);

    assertThat(acceptedIndexes).isEqualTo(IntStream.range(0, 2_000).boxed().toList());
    assertThat(leader.requests).hasSizeLessThan(100);
  }

  @Test
  void batchForARunAtItsQuotaIsRefusedInFewRequests() {
    var refusal =
        CommandResult.newBuilder()
            .setCode(ResultCode.RESULT_CODE_QUOTA_EXCEEDED)
            .setExceedsQuotaAlone(true)
            .build();
    leader.responder =
        request ->
            Response.newBuilder()
                .setResult(refusal)
                .addAllFollowingResults(
                    Collections.nCopies(request.getFollowingSendsCount(), refusal));

    submitBatch(
        IntStream.range(0, 100)
            .mapToObj(index -> createSend("run", index, "a"))
            .toArray(Command[]::new));
    cluster.advanceMillis(5_000);

    assertThat(results).hasSize(100).containsOnly(refusal.getCode());
    assertThat(leader.requests.size()).as("requests").isLessThan(10);
  }

  @Test
  void finalRefusalDoesNotAffectTheSendsBehindIt() {
    resultByIndex = index -> index % 2 == 0 ? RESULT_CODE_EVENT_CLOSED : RESULT_CODE_ACCEPTED;

    submitSends("run", 0, 4);
    cluster.advanceMillis(1_000);

    assertThat(acceptedIndexes).containsExactly(1, 3);
  }

  @Test
  void retryableRefusalFailsTheSendsBehindItUntilItIsRepeated() {
    resultByIndex = index -> index == 0 ? RESULT_CODE_DISK_FULL : RESULT_CODE_ACCEPTED;
    submitSends("run", 0, 2);
    cluster.advanceMillis(10);
    submitSends("run", 2, 3);
    cluster.advanceMillis(10);
    assertThat(results).hasSize(3).containsOnly(RESULT_CODE_DISK_FULL);

    resultByIndex = index -> RESULT_CODE_ACCEPTED;
    submitSends("other", 9, 10);
    submitSends("run", 0, 3);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes).containsExactly(9, 0, 1, 2);
  }

  @Test
  void repetitionStartsAtAnEarlierSendThatFailedAfterALaterOne() {
    // This client admits two sends for a run.
    client = createClient(new ClusterClient.Settings(List.of("node:1"), "", 4, 1 << 20, true));
    resultByIndex = index -> RESULT_CODE_DISK_FULL;
    submitSends("run", 0, 3);
    cluster.advanceMillis(10);
    assertThat(results)
        .containsExactly(RESULT_CODE_OVERLOADED, RESULT_CODE_DISK_FULL, RESULT_CODE_DISK_FULL);

    resultByIndex = index -> RESULT_CODE_ACCEPTED;
    submitSends("run", 0, 3);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes).containsExactly(0, 1);
  }

  private void failFirstSend() {
    resultByIndex = index -> RESULT_CODE_DISK_FULL;
    submitSends("run", 0, 1);
    cluster.advanceMillis(10);
    resultByIndex = index -> RESULT_CODE_ACCEPTED;
  }

  @Test
  void newSendsOfASlowCallerNeverOvertakeAFailedOne() {
    failFirstSend();
    for (int index = 1; index < 4; index++) {
      cluster.advanceMillis(60_000);
      submitSends("run", index, index + 1);
    }

    submitSends("run", 0, 5);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void repetitionOfALaterSendSkipsAnAbandonedOne() {
    failFirstSend();
    submitSends("run", 1, 2);
    submitSends("run", 1, 2);
    cluster.advanceMillis(100);
    assertThat(acceptedIndexes).isEmpty();

    submitSends("run", 1, 3);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes).containsExactly(1, 2);
  }

  @Test
  void refusalBehindAnEarlierFailureOfTheSameSendSkipsNothing() {
    failFirstSend();
    submitSends("run", 1, 2);
    failFirstSend();
    cluster.advanceMillis(1_000);

    submitSends("run", 1, 2);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryOfAnotherThreadDoesNotEndTheBlockOfAPipeline(boolean otherFailsFirst) throws Exception {
    resultByIndex = index -> RESULT_CODE_DISK_FULL;
    if (otherFailsFirst) {
      submitOnAnotherThread(100);
    }
    failFirstSend();
    for (int attempt = 0; attempt < 2; attempt++) {
      submitOnAnotherThread(100);
    }

    submitSends("run", 1, 2);
    submitSends("run", 0, 2);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes.stream().distinct()).containsExactly(100, 0, 1);
  }

  @Test
  void repetitionOnAnotherThreadEndsTheBlock() throws Exception {
    failFirstSend();

    submitOnAnotherThread(0);
    submitSends("run", 1, 2);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes).containsExactly(0, 1);
  }

  @Test
  void blockOfAThreadAdmitsTheRepetitionsOfEarlierSends() throws Exception {
    resultByIndex = index -> RESULT_CODE_DISK_FULL;
    submitOnAnotherThread(0);
    submitOnAnotherThread(1);
    submitSends("run", 2, 3);
    cluster.advanceMillis(200);
    resultByIndex = index -> RESULT_CODE_ACCEPTED;

    submitSends("run", 0, 3);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes).containsExactly(0, 1, 2);
  }

  @Test
  void sendThatTheBlockOfASkippedSendRefusesIsNotOvertakenOnAnotherThread() throws Exception {
    failFirstSend();
    submitOnAnotherThread(1);
    submitOnAnotherThread(1);

    submitSends("run", 2, 3);
    submitOnAnotherThread(3);
    submitOnAnotherThread(2);
    submitSends("run", 3, 4);
    cluster.advanceMillis(200);
    submitSends("run", 3, 5);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes.stream().distinct()).containsExactly(1, 2, 3, 4);
  }

  private void submitOnAnotherThread(int index) throws InterruptedException {
    Thread.ofPlatform().start(() -> submitSends("run", index, index + 1)).join();
    cluster.advanceMillis(200);
  }

  @Test
  void failureOfABlockingSendAffectsNoLaterCall() {
    resultByIndex = index -> index == 0 ? RESULT_CODE_DISK_FULL : RESULT_CODE_ACCEPTED;
    client.submit(createSend("run", 0, "a"), SECONDS.toNanos(10), result -> {});
    cluster.advanceMillis(10);

    submitSends("run", 1, 2);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes).containsExactly(1);
  }

  @Test
  void sendThatWasRegisteredBeforeAFailureIsRefusedAfterItsRepetitionIsRegistered() {
    resultByIndex = index -> RESULT_CODE_DISK_FULL;
    submitSends("run", 0, 1);
    Command second = createSend("run", 1, "a");
    var secondTicket = client.getSendOrder().registerSend(second, true, 0);
    cluster.advanceMillis(1_000);
    resultByIndex = index -> RESULT_CODE_ACCEPTED;
    Command first = createSend("run", 0, "a");
    var firstTicket = client.getSendOrder().registerSend(first, true, 0);

    client.submitInOrder(second, secondTicket, SECONDS.toNanos(10), result -> {});
    client.submitInOrder(first, firstTicket, SECONDS.toNanos(10), result -> {});
    submitSends("run", 1, 3);
    cluster.advanceMillis(10);

    assertThat(acceptedIndexes).containsExactly(0, 1, 2);
  }

  /** Answers lookups with {@code holderId}, and returns a send to the key. */
  private Command.Builder serveKey(AtomicReference<String> holderId) {
    leader.responder =
        request -> {
          if (!request.hasQuery()) {
            boolean isDenied = request.getCommand().getRunId().equals("legacy-1");
            return FakeCluster.answer(
                isDenied ? RESULT_CODE_PERMISSION_DENIED : RESULT_CODE_ACCEPTED);
          }
          Response.Builder response = Response.newBuilder();
          var found = response.getQueryResultBuilder().setCode(ResultCode.RESULT_CODE_OK);
          found
              .getKeyRoutesBuilder()
              .setIsCommon(true)
              .addRoutesBuilder()
              .getRunBuilder()
              .setRunId(holderId.get());
          return response;
        };
    Command.Builder send = createSend(Keys.formatRecordId("eu/7"), 0, "a").toBuilder();
    send.getSendBuilder().getKeyBuilder().setKey("eu/7");
    return send;
  }

  @Test
  void newMapEndsTheCachedRoutes() {
    Command.Builder send = serveKey(new AtomicReference<>("eu/order-17"));
    submitBatch(send.build());
    cluster.advanceMillis(100);

    client.updateMap(cluster.map.toBuilder().setVersion(99).build());
    submitBatch(send.build());
    cluster.advanceMillis(100);

    assertThat(leader.requests).filteredOn(Request::hasQuery).hasSize(2);
  }

  @Test
  void denialOnACachedRouteIsRepeatedOnACurrentOne() {
    var holderId = new AtomicReference<>("legacy-1");
    Command.Builder send = serveKey(holderId);

    for (String runId : List.of("legacy-1", "legacy-1", "eu/order-17")) {
      holderId.set(runId);
      submitBatch(send.build(), send.build());
      cluster.advanceMillis(100);
    }

    assertThat(results.subList(0, 4)).containsOnly(RESULT_CODE_PERMISSION_DENIED);
    assertThat(results.subList(4, 6)).containsOnly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void sendsThatWereNeverTransmittedAreRefusedBehindAnUnknownOne() {
    leader.responder = request -> null;

    submitSends("run", 0, 3);
    cluster.advanceMillis(11_000);

    assertThat(results)
        .containsExactly(RESULT_CODE_UNKNOWN, RESULT_CODE_UNAVAILABLE, RESULT_CODE_UNAVAILABLE);
    assertThat(leader.requests).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      reason = "journal/ordered-sends.md#three-holes-in-that-design",
      messagePattern = "results after 2 s")
  void sendInDoubtToAnAbsentRunEndsWithinTheFailoverLimit() {
    leader.answerWith(RESULT_CODE_UNKNOWN);
    cluster.getNode(2).answerWith(ResultCode.RESULT_CODE_RUN_NOT_FOUND);

    submitSends("absent", 0, 1);
    cluster.advanceMillis(2_000);

    assertThat(cluster.getNode(2).requests).isNotEmpty();
    assertThat(results).as("results after 2 s").hasSize(1);
  }

  @Test
  void nodeThatIgnoresFollowingSendsGetsEachSeparately() {
    leader.responder = request -> FakeCluster.answer(applySend(request.getCommand().getSend()));

    submitSends("run", 0, 4);
    cluster.advanceMillis(1_000);

    assertThat(acceptedIndexes).containsExactly(0, 1, 2, 3);
  }

  @Test
  void closingWaitsForEveryPendingSend() {
    var resultCountAtClose = new AtomicInteger();
    submitSends("run", 0, 1_000);

    client.closeAfterCommands(() -> resultCountAtClose.set(results.size()));
    cluster.advanceMillis(1_000);

    assertThat(resultCountAtClose).hasValue(1_000);
    assertThat(results).containsOnly(RESULT_CODE_ACCEPTED);
  }
}
