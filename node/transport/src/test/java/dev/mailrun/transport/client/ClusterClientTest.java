package dev.mailrun.transport.client;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_SLOT_MOVED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAUTHENTICATED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.TerminateRun;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClientTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final int MAX_PENDING_COUNT = 40_000;
  private static final Command SEND =
      Command.newBuilder().setRunId("run").setSend(SendEvent.newBuilder().setName("a")).build();
  private static final Command RESEND =
      Command.newBuilder()
          .setRunId("run")
          .setResendDeadLetter(ResendDeadLetter.newBuilder().setRequestToken(1))
          .build();

  private final FakeCluster cluster = new FakeCluster();
  private final FakeCluster.Node first = cluster.getNode(1);
  private final FakeCluster.Node second = cluster.getNode(2);
  private final FakeCluster.Node third = cluster.getNode(3);
  private final List<ResultCode> results = new ArrayList<>();
  private final ClusterClient client =
      new ClusterClient(
          new NodeConnection.Context(
              cluster.loop, cluster, FrameBatcher.createAdaptive(cluster.loop)),
          new SplittableRandom(1),
          new ClusterClient.Settings(List.of("node:1", "node:2"), "", MAX_PENDING_COUNT, 1 << 30));

  private void submit(Command command) {
    client.submit(command, TIMEOUT_NANOS, result -> results.add(result.getCode()));
  }

  private void submitSends(int count) {
    for (int index = 0; index < count; index++) {
      submit(SEND);
    }
  }

  private void query(Query.Builder query) {
    client.query(query.build(), TIMEOUT_NANOS, result -> results.add(result.getCode()));
  }

  /** Learns the map and connects to the first node. */
  private void connect() {
    submit(SEND);
    cluster.advanceMillis(1_000);
    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
    results.clear();
    first.requests.clear();
    first.requestFrameCount = 0;
  }

  /** Submits a command whose first attempt reaches the first node and is never answered. */
  private void submitWithLostReply(Command command) {
    connect();
    first.responder = request -> null;
    submit(command);
    cluster.advanceMillis(10);
    assertThat(first.requests).hasSize(1);
    first.kill();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fieldThatAnEarlierNodeWouldDropWaitsForTheUpgrade(boolean hasMap) {
    cluster.map = cluster.map.toBuilder().setStateMachineVersion(4).build();
    if (hasMap) {
      connect();
    }
    var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
    Command.Builder send = SEND.toBuilder();
    send.getSendBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, field).build());

    submit(send.build());
    cluster.advanceMillis(60_000);
    assertThat(results).containsExactly(ResultCode.RESULT_CODE_UNAVAILABLE);
    assertThat(List.of(first, second, third)).allMatch(node -> node.requests.isEmpty());

    results.clear();
    submit(send.build());
    cluster.advanceMillis(500);
    cluster.map = cluster.map.toBuilder().setVersion(2).setStateMachineVersion(5).build();
    cluster.advanceMillis(2_000);
    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void batchesConcurrentRequestsIntoOneFrame() {
    connect();
    submitSends(500);
    cluster.advanceMillis(10);
    assertThat(results).hasSize(500).containsOnly(RESULT_CODE_ACCEPTED);
    assertThat(first.requestFrameCount).isEqualTo(1);
  }

  @Test
  void doesNotDelayOneRequestAtATime() {
    connect();
    client.submit(
        SEND, TIMEOUT_NANOS, one -> client.submit(SEND, TIMEOUT_NANOS, two -> submit(SEND)));
    cluster.advanceMillis(1);
    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void schedulesNothingWhenIdle() {
    connect();
    cluster.advanceMillis(11_000);
    assertThat(cluster.loop.hasTasks()).isFalse();
  }

  @Test
  void followsALeaderHintAndRemembersIt() {
    connect();
    first.redirectTo(3);
    submit(SEND);
    cluster.advanceMillis(5);
    submit(SEND);
    cluster.advanceMillis(5);
    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED, RESULT_CODE_ACCEPTED);
    assertThat(first.requests).hasSize(1);
    assertThat(second.requests).isEmpty();
  }

  /** A leader answers deliveries with UNAVAILABLE while a backup blocks them. */
  @Test
  void commandsThatTheLeaderDefersDoNotDelayOthers() {
    connect();
    second.redirectTo(1);
    third.redirectTo(1);
    first.responder =
        request ->
            FakeCluster.answer(
                request.getCommand().getRunId().equals("deferred")
                    ? RESULT_CODE_UNAVAILABLE
                    : RESULT_CODE_ACCEPTED);

    for (int sendCount = 1; sendCount <= 1_000; sendCount++) {
      submit(SEND.toBuilder().setRunId("deferred").build());
      submit(SEND);
      cluster.advanceMillis(5);
      assertThat(results).hasSize(sendCount);
    }

    first.answerWith(RESULT_CODE_ACCEPTED);
    cluster.advanceMillis(200);
    assertThat(results).hasSize(2_000).containsOnly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void retriesWithTheSameGeneratedReferenceId() {
    second.answerWith(RESULT_CODE_DUPLICATE);
    submitWithLostReply(SEND);
    cluster.advanceMillis(200);
    assertThat(results).containsExactly(RESULT_CODE_DUPLICATE);
    assertThat(second.requests.getFirst().getCommand())
        .isEqualTo(first.requests.getFirst().getCommand());
    assertThat(second.requests.getFirst().getCommand().getSend().getReferenceId()).hasSize(32);
  }

  @ParameterizedTest
  @CsvSource({
    "ACCEPTED, ACCEPTED",
    "RUN_CLOSED, RUN_CLOSED",
    "EVENT_CLOSED, EVENT_CLOSED",
    "RUN_NOT_FOUND, UNKNOWN",
    "QUOTA_EXCEEDED, UNKNOWN",
    "DISK_FULL, UNKNOWN",
    "OVERLOADED, UNKNOWN",
    "PERMISSION_DENIED, UNKNOWN",
    "NOT_LEADER, UNKNOWN",
    "UNAVAILABLE, UNKNOWN"
  })
  void passesOnOnlyAnswersThatSettleALostAttempt(String retryAnswer, String expected) {
    second.answerWith(ResultCode.valueOf("RESULT_CODE_" + retryAnswer));
    third.answerWith(ResultCode.valueOf("RESULT_CODE_" + retryAnswer));
    submitWithLostReply(SEND);
    cluster.advanceMillis(11_000);
    assertThat(results).containsExactly(ResultCode.valueOf("RESULT_CODE_" + expected));
  }

  @Test
  void failedRunSettlesALostSendWhoseValidityItIsTold() {
    var closed =
        CommandResult.newBuilder()
            .setCode(RESULT_CODE_RUN_CLOSED)
            .setRunStatus(RunStatus.RUN_STATUS_FAILED);
    second.responder = request -> Response.newBuilder().setResult(closed);
    third.responder = second.responder;
    submitWithLostReply(SEND);
    cluster.advanceMillis(500);
    assertThat(results).containsExactly(RESULT_CODE_RUN_CLOSED);
    assertThat(second.requests.getFirst().getDoubtMs()).isBetween(9_000L, 10_000L);
  }

  @Test
  void resetThatIsStillClaimingKeysIsUnknownAndNotRefused() {
    first.answerWith(ResultCode.RESULT_CODE_QUEUED);
    submit(SEND.toBuilder().setReset(ResetRun.newBuilder().setRequestToken(1)).build());
    cluster.advanceMillis(11_000);
    assertThat(results).containsExactly(RESULT_CODE_UNKNOWN);
  }

  @Test
  void reportsUnknownIfALostTerminationMayHaveClosedTheRun() {
    second.answerWith(RESULT_CODE_RUN_CLOSED);
    submitWithLostReply(SEND.toBuilder().setTerminate(TerminateRun.getDefaultInstance()).build());
    cluster.advanceMillis(1_000);
    assertThat(results).containsExactly(RESULT_CODE_UNKNOWN);
  }

  @Test
  void keepsTheDoubtOfAnUnknownAnswer() {
    first.answerWith(RESULT_CODE_UNKNOWN);
    second.answerWith(RESULT_CODE_RUN_NOT_FOUND);
    submit(SEND);
    cluster.advanceMillis(1_000);
    assertThat(results).containsExactly(RESULT_CODE_UNKNOWN);
  }

  @Test
  void hasNoDoubtAboutANodeThatNeverAnsweredTheHello() {
    client.updateMap(cluster.map);
    first.paused = true;
    second.answerWith(RESULT_CODE_RUN_NOT_FOUND);
    submit(SEND);
    cluster.advanceMillis(2_000);
    assertThat(results).containsExactly(RESULT_CODE_RUN_NOT_FOUND);
  }

  @Test
  void timesOutAsUnknownWhileAnAttemptIsUnanswered() {
    first.responder = request -> null;
    submit(SEND);
    cluster.advanceMillis(9_999);
    assertThat(results).isEmpty();
    cluster.advanceMillis(20);
    assertThat(results).containsExactly(RESULT_CODE_UNKNOWN);
    assertThat(cluster.countRequests()).isEqualTo(1);
  }

  @Test
  void neverSendsARequestAfterRefusingIt() {
    List.of(first, second, third).forEach(node -> node.redirectTo(0));
    submitSends(10);
    cluster.advanceMillis(10_020);
    int requestCount = cluster.countRequests();
    cluster.advanceMillis(5_000);
    assertThat(results)
        .hasSize(10)
        .contains(RESULT_CODE_UNAVAILABLE)
        .isSubsetOf(RESULT_CODE_UNAVAILABLE, RESULT_CODE_UNKNOWN);
    assertThat(cluster.countRequests()).isEqualTo(requestCount);
  }

  @Test
  void leavesAPausedLeaderWithinTwoSeconds() {
    connect();
    first.paused = true;
    second.redirectTo(1);
    submitSends(100);
    cluster.advanceMillis(1_500);
    assertThat(results).hasSize(100).containsOnly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void probesWithSingleRequestsDuringAnElection() {
    connect();
    first.kill();
    second.redirectTo(1);
    third.redirectTo(0);
    submitSends(5_000);
    cluster.advanceMillis(1_500);
    assertThat(cluster.countRequests()).isLessThan(100);
    third.answerWith(RESULT_CODE_ACCEPTED);
    cluster.advanceMillis(400);
    assertThat(results).hasSize(5_000).containsOnly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void staysWithAnElectedLeaderAndResumesSoonAfterItServes() {
    connect();
    first.redirectTo(1);
    submitSends(100);
    cluster.advanceMillis(20);
    first.answerWith(RESULT_CODE_ACCEPTED);
    cluster.advanceMillis(25);
    assertThat(results).hasSize(100).containsOnly(RESULT_CODE_ACCEPTED);
    assertThat(second.requests).isEmpty();
  }

  @Test
  void backsOffFromARedirectLoop() {
    first.redirectTo(2);
    second.redirectTo(1);
    submit(SEND);
    cluster.advanceMillis(5_000);
    assertThat(cluster.countRequests()).isLessThan(100);
  }

  @Test
  void limitsRetriesUnderSustainedOverload() {
    connect();
    first.answerWith(RESULT_CODE_OVERLOADED);
    submitSends(30_000);
    cluster.advanceMillis(500);
    assertThat(results).hasSize(30_000).containsOnly(RESULT_CODE_OVERLOADED);
    assertThat(cluster.countRequests()).isBetween(30_001, 31_000);
  }

  @Test
  void refusesTheExcessOfASustainedOverloadWithoutForwardingIt() {
    connect();
    first.answerWith(RESULT_CODE_OVERLOADED);
    submitSends(2_000);
    cluster.advanceMillis(500);
    first.requests.clear();
    first.responder = request -> null;
    submitSends(2_000);
    cluster.advanceMillis(10);

    assertThat(first.requests).hasSize(CommandWindow.MIN_LIMIT);
    assertThat(client.isOverloaded("run", 0)).isTrue();
  }

  @Test
  void retriesTheBacklogThatANewLeaderRefuses() {
    connect();
    first.kill();
    second.answerWith(RESULT_CODE_OVERLOADED);
    submitSends(5_000);
    cluster.advanceMillis(400);
    second.answerWith(RESULT_CODE_ACCEPTED);
    cluster.advanceMillis(500);

    assertThat(results).hasSize(5_000).containsOnly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void changeOfLeaderDoesNotMultiplyASustainedOverload() {
    connect();
    first.redirectTo(2);
    second.responder =
        request ->
            FakeCluster.answer(
                second.requests.size() % 100 == 1 ? RESULT_CODE_ACCEPTED : RESULT_CODE_OVERLOADED);
    for (int step = 0; step < 200; step++) {
      submitSends(100);
      cluster.advanceMillis(10);
    }

    assertThat(second.requests.size()).isLessThan(10_000);
  }

  /** Puts the run {@code "run"} on nodes 1 and 2, and returns a send to a run on nodes 3 and 4. */
  private Command splitPartition() {
    int splitSlot = Slots.computeSlot("run") + 1;
    var map = FakeCluster.createMap(1, List.of(1, 2, 3, 4)).toBuilder().clearPartitions();
    map.addPartitionsBuilder().setId(1).setEndSlot(splitSlot).addAllReplicaNodeIds(List.of(1, 2));
    map.addPartitionsBuilder()
        .setId(2)
        .setFirstSlot(splitSlot)
        .setEndSlot(Slots.COUNT)
        .addAllReplicaNodeIds(List.of(3, 4));
    cluster.map = map.build();
    return Stream.iterate(0, index -> index + 1)
        .map(index -> SEND.toBuilder().setRunId("other" + index).build())
        .filter(send -> Slots.computeSlot(send.getRunId()) >= splitSlot)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void changesOfAnotherPartitionsLeaderDoNotProlongRetries() {
    Command otherSend = splitPartition();
    connect();
    first.answerWith(RESULT_CODE_OVERLOADED);
    submitSends(100);

    for (int step = 0; step < 20; step++) {
      int leaderId = 3 + step % 2;
      cluster.getNode(leaderId).answerWith(RESULT_CODE_ACCEPTED);
      cluster.getNode(7 - leaderId).redirectTo(leaderId);
      client.submit(otherSend, TIMEOUT_NANOS, result -> {});
      cluster.advanceMillis(20);
    }

    assertThat(results).hasSize(100).containsOnly(RESULT_CODE_OVERLOADED);
    assertThat(first.requests).hasSize(400);
  }

  @Test
  void overloadOfOnePartitionLeavesAnotherItsRetries() {
    Command otherSend = splitPartition();
    connect();
    first.answerWith(RESULT_CODE_OVERLOADED);
    submitSends(5_000);
    cluster.advanceMillis(500);
    results.clear();
    third.responder =
        request ->
            FakeCluster.answer(
                third.requests.size() == 1 ? RESULT_CODE_OVERLOADED : RESULT_CODE_ACCEPTED);

    submit(otherSend);
    cluster.advanceMillis(500);

    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void onlyAnAttemptAfterALostReplyIsMarkedAsInDoubt() {
    submitWithLostReply(SEND);
    cluster.advanceMillis(500);

    assertThat(first.requests).singleElement().returns(false, Request::hasDoubtMs);
    assertThat(second.requests).singleElement().returns(true, Request::hasDoubtMs);
  }

  @Test
  void sendsDoNotWaitForALeaderThatAnswersOverloaded() {
    connect();
    first.kill();
    second.answerWith(RESULT_CODE_OVERLOADED);
    submitSends(5_000);
    cluster.advanceMillis(3_000);

    assertThat(results).hasSize(5_000).containsOnly(RESULT_CODE_OVERLOADED);
  }

  @Test
  void refusesAtOnceAboveThePendingLimit() {
    connect();
    first.responder = request -> null;
    submitSends(MAX_PENDING_COUNT + 1);
    assertThat(results).isEmpty();
    cluster.advanceMillis(0);
    assertThat(results).containsExactly(RESULT_CODE_OVERLOADED);
  }

  @Test
  void fetchesANewMapAfterASlotMoved() {
    connect();
    cluster.map = FakeCluster.createMap(2, List.of(4));
    first.answerWith(RESULT_CODE_SLOT_MOVED);
    submit(SEND);
    cluster.advanceMillis(500);
    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
    assertThat(cluster.getNode(4).requests).hasSize(1);
  }

  @Test
  void leavesAHintedNodeThatNoLongerHasTheSlot() {
    connect();
    first.redirectTo(2);
    second.answerWith(RESULT_CODE_SLOT_MOVED);
    submit(SEND);
    cluster.advanceMillis(500);
    assertThat(second.requests).isNotEmpty();
    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void findsALeaderAmongTheTargetsOfAMove() {
    ClusterMap.Builder map = FakeCluster.createMap(2, List.of(1, 4)).toBuilder();
    map.getPartitionsBuilder(0).clearReplicaNodeIds().addReplicaNodeIds(1).addTargetNodeIds(4);
    client.updateMap(map.build());
    first.kill();
    submit(SEND);
    cluster.advanceMillis(500);
    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
    assertThat(cluster.getNode(4).requests).hasSize(1);
  }

  @Test
  void ignoresAnOlderOrIncompleteMap() {
    client.updateMap(FakeCluster.createMap(5, List.of(2)));
    client.updateMap(FakeCluster.createMap(4, List.of(3)));
    client.updateMap(FakeCluster.createMap(6, List.of(3)).toBuilder().clearPartitions().build());
    assertThat(client.getRoutingTable().getMap().getVersion()).isEqualTo(5);
  }

  @Test
  void waitsForASeedToComeUp() {
    first.kill();
    second.kill();
    submit(SEND);
    cluster.advanceMillis(3_000);
    second.dead = false;
    cluster.advanceMillis(1_000);
    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void namesThePortAndTheCaFileIfNoSeedHasEverAnswered() {
    first.kill();
    second.kill();
    List<String> messages = new ArrayList<>();
    client.submit(SEND, TIMEOUT_NANOS, result -> messages.add(result.getMessage()));
    cluster.advanceMillis(TIMEOUT_NANOS / 1_000_000 + 1_000);
    assertThat(messages).singleElement().asString().contains("client port", "CA file");
  }

  @Test
  void reportsARejectedTokenWithoutWaitingForTheTimeout() {
    first.rejection = CommandResult.newBuilder().setCode(RESULT_CODE_UNAUTHENTICATED).build();
    second.rejection = first.rejection;
    submit(SEND);
    cluster.advanceMillis(200);
    assertThat(results).containsExactly(RESULT_CODE_UNAUTHENTICATED);
  }

  @Test
  void retriesAQueryWithoutDoubt() {
    first.answerWith(RESULT_CODE_UNKNOWN);
    second.answerWith(RESULT_CODE_RUN_NOT_FOUND);
    query(Query.newBuilder().setRunId("run").setDescribe(DescribeRun.getDefaultInstance()));
    cluster.advanceMillis(1_000);
    assertThat(results).containsExactly(RESULT_CODE_RUN_NOT_FOUND);
  }

  @Test
  void refusesACursorOutsideTheSlots() {
    query(
        Query.newBuilder()
            .setListRuns(
                ListRuns.newBuilder().setCursor(ListCursor.newBuilder().setSlot(Slots.COUNT))));
    cluster.advanceMillis(0);
    assertThat(results).containsExactly(RESULT_CODE_INVALID_ARGUMENT);
  }

  @Test
  void separatesSentFromUnsentRequestsOnClose() {
    connect();
    first.responder = request -> null;
    submit(SEND);
    cluster.advanceMillis(10);
    submit(SEND);
    client.close();
    cluster.advanceMillis(11_000);
    assertThat(results).containsExactly(RESULT_CODE_UNKNOWN, RESULT_CODE_UNAVAILABLE);
    assertThat(first.requests).hasSize(1);
  }

  private void submitLongPolls(int count, int waitMillis) {
    for (int index = 0; index < count; index++) {
      query(
          Query.newBuilder()
              .setRunId("run")
              .setDescribe(DescribeRun.newBuilder().setWaitMs(waitMillis)));
    }
  }

  private static Response.Builder answerUnlessWaiting(Request request) {
    if (!request.hasQuery()) {
      return FakeCluster.answer(RESULT_CODE_ACCEPTED);
    }
    var openRun = QueryResult.newBuilder().setCode(ResultCode.RESULT_CODE_OK);
    openRun.getRunBuilder().setRunId("run");
    return request.getQuery().getDescribe().getWaitMs() > 0
        ? null
        : Response.newBuilder().setQueryResult(openRun);
  }

  @Test
  void longPollsDoNotDelaySendsAfterALeaderChangeAndKeepTheirEnd() {
    connect();
    first.responder = ClusterClientTest::answerUnlessWaiting;
    second.responder = ClusterClientTest::answerUnlessWaiting;
    submitLongPolls(3_000, 8_000);
    cluster.advanceMillis(5_000);

    first.kill();
    cluster.advanceMillis(1);
    submit(SEND);
    cluster.advanceMillis(300);

    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
    assertThat(second.requests)
        .extracting(request -> request.getQuery().getDescribe().getWaitMs())
        .filteredOn(waitMillis -> waitMillis > 0)
        .hasSize(3_000)
        .allMatch(waitMillis -> waitMillis <= 3_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 9"})
  void adoptsADivergedMapOnlyFromMostSeeds(int divergedSeedCount, long expectedVersion) {
    cluster.map = cluster.map.toBuilder().setLastNodeId(3).putGrowthTokens(2, 7).build();
    connect();
    for (int nodeId = 1; nodeId <= divergedSeedCount; nodeId++) {
      cluster.getNode(nodeId).map =
          cluster.map.toBuilder().setVersion(9).putGrowthTokens(2, 8).build();
    }

    for (int count = 0; count < 50; count++) {
      client.refreshMap();
      cluster.advanceMillis(200);
    }

    assertThat(client.getRoutingTable().getMap().getVersion()).isEqualTo(expectedVersion);
  }

  @ParameterizedTest
  @CsvSource({"killed", "paused", "removed", "reused"})
  void idleClientReturnsToItsSeedsAfterAllNodesWereReplaced(String oldNodeState) {
    cluster.map = FakeCluster.createMap(1, List.of(3, 4));
    connect();
    for (FakeCluster.Node node : List.of(third, cluster.getNode(4))) {
      node.map = cluster.map;
      node.answerWith(ResultCode.RESULT_CODE_SLOT_MOVED);
      switch (oldNodeState) {
        case "killed" -> node.kill();
        case "paused" -> node.paused = true;
        case "reused" -> {
          node.map = cluster.map.toBuilder().setClusterId("other").build();
          node.dropConnections();
        }
        default -> {}
      }
    }
    cluster.map = FakeCluster.createMap(2, List.of(1, 2));
    cluster.advanceMillis(60_000);

    submit(SEND);
    cluster.advanceMillis(4_000);

    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
  }

  @Test
  void followsItsSeedsToARestoredCluster() {
    connect();
    cluster.map = cluster.map.toBuilder().setClusterId("restored").build();
    List.of(first, second, third).forEach(FakeCluster.Node::dropConnections);

    submit(SEND);
    cluster.advanceMillis(3_000);

    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
  }

  @ParameterizedTest
  @CsvSource({
    "RUN_NOT_FOUND, UNKNOWN",
    "EVENT_NOT_FOUND, UNKNOWN",
    "FORCE_REQUIRED, UNKNOWN",
    "RUN_CLOSED, UNKNOWN",
    "DEAD_LETTER_RESOLVED, UNKNOWN",
    "ACCEPTED, ACCEPTED",
    "DUPLICATE, DUPLICATE"
  })
  void refusalOfAResendDoesNotSettleALostAttempt(String retryAnswer, String expected) {
    submitWithLostReply(RESEND);
    second.answerWith(ResultCode.valueOf("RESULT_CODE_" + retryAnswer));
    third.responder = second.responder;
    cluster.advanceMillis(1_000);
    assertThat(results).containsExactly(ResultCode.valueOf("RESULT_CODE_" + expected));
  }

  @ParameterizedTest
  @CsvSource({
    "RUN_NOT_FOUND, RUN_NOT_FOUND",
    "OK, UNKNOWN",
    "OVERLOADED, UNKNOWN",
    "DISK_FULL, UNKNOWN"
  })
  void pendingResendEndsWithTheAnswerOfItsTargetOrAsUnknown(String laterAnswer, String expected) {
    connect();
    first.responder =
        request ->
            FakeCluster.answer(
                ResultCode.valueOf(
                    "RESULT_CODE_" + (first.requests.size() == 1 ? "OK" : laterAnswer)));
    submit(RESEND);
    cluster.advanceMillis(11_000);
    assertThat(results).containsExactly(ResultCode.valueOf("RESULT_CODE_" + expected));
  }

  @Test
  void recordedUnknownOfAResendIsReportedWithoutRetries() {
    connect();
    Response.Builder answer = FakeCluster.answer(ResultCode.RESULT_CODE_UNKNOWN);
    answer.getResultBuilder().setPermanent(true);
    first.responder = request -> answer;
    submit(RESEND);
    cluster.advanceMillis(100);

    assertThat(results).containsExactly(ResultCode.RESULT_CODE_UNKNOWN);
    assertThat(first.requests).hasSize(1);
  }

  @Test
  void resumeIsConfirmedOnlyAfterItsLostAttemptHasExpired() {
    Command.Builder command = Command.newBuilder().setRunId(SEND.getRunId());
    command.getResumeBuilder();
    submitWithLostReply(command.build());
    second.answerWith(ResultCode.RESULT_CODE_OK);
    third.responder = second.responder;

    cluster.advanceMillis(TIMEOUT_NANOS / 1_000_000 - 20);
    assertThat(second.requests.size() + third.requests.size()).isEqualTo(1);
    assertThat(results).isEmpty();
    cluster.advanceMillis(20);
    assertThat(results).containsExactly(ResultCode.RESULT_CODE_OK);

    submit(command.build());
    cluster.advanceMillis(10);
    assertThat(results).as("results of a command without a lost attempt").hasSize(2);
  }

  @Test
  void everyCommandExpiresAtItsDeadline() {
    var command =
        Command.newBuilder().setRunId("run").setTerminate(TerminateRun.getDefaultInstance());
    var call = new Call.OfCommand(command.build(), result -> {});
    assertThat(new Operation(client, call, 42).getExpiryNanos()).hasValue(42);
  }

  @Test
  void reportsATokenThatIsRevokedLaterAndRecoversOnceItIsValid() {
    connect();
    for (FakeCluster.Node node : List.of(first, second, third)) {
      node.rejection = CommandResult.newBuilder().setCode(RESULT_CODE_UNAUTHENTICATED).build();
      node.dropConnections();
    }
    for (int count = 0; count < 5; count++) {
      cluster.advanceMillis(10);
      submit(SEND);
      cluster.advanceMillis(1_000);
      assertThat(results).containsExactly(RESULT_CODE_UNAUTHENTICATED);
      results.clear();
    }

    List.of(first, second, third).forEach(node -> node.rejection = null);
    submit(SEND);
    cluster.advanceMillis(1_000);
    assertThat(results).containsExactly(RESULT_CODE_ACCEPTED);
  }
}
