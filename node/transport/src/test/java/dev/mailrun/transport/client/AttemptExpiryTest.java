package dev.mailrun.transport.client;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ALREADY_EXISTS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first attempt of a command with a timeout of one hour is lost, and may arrive later. */
class AttemptExpiryTest {
  private static final long RETENTION_MILLIS = 8_000;

  private final FakeCluster cluster = new FakeCluster();
  private final FakeCluster.Node oldLeader = cluster.getNode(1);
  private final FakeCluster.Node newLeader = cluster.getNode(2);
  private final List<ResultCode> results = new ArrayList<>();
  private final Command.Builder command = Command.newBuilder().setRunId("run");
  private final long startMillis = cluster.getNodeMillis();
  private final ClusterClient client =
      new ClusterClient(
          new NodeConnection.Context(
              cluster.loop, cluster, FrameBatcher.createAdaptive(cluster.loop)),
          new SplittableRandom(1),
          new ClusterClient.Settings(List.of("node:1"), ""));

  @ParameterizedTest
  @CsvSource({
    "START, RESULT_CODE_ALREADY_EXISTS, 8000, 8000",
    "START, RESULT_CODE_STARTED, 8000, 8000",
    "SEND, RESULT_CODE_ACCEPTED, 8000, 8000",
    "ACKNOWLEDGE_DEAD_LETTER, RESULT_CODE_OK, 86400000, 60000",
    "CANCEL, RESULT_CODE_OK, 8000, 8000",
    "TERMINATE, RESULT_CODE_OK, 2000, 2000",
    "SET_TIMEOUT_HOLD, RESULT_CODE_OK, 8000, 8000",
    "SET_TIMEOUT_HOLD, RESULT_CODE_OK, 86400000, 600000"
  })
  void retryIsAnsweredAtOnceAndTheLostAttemptExpiresWhileItHasNoEffect(
      Command.KindCase kind, ResultCode answer, long retentionMillis, long maxValidityMillis) {
    newLeader.answerWith(answer);
    Request lostAttempt = submitWithLostAttempt(kind, retentionMillis);

    assertThat(results).containsExactly(answer);
    assertExpiresWithin(lostAttempt, maxValidityMillis);
  }

  @Test
  void lostAttemptOfASendWithStartExpiresWithinTheRetention() {
    command.getSendBuilder().getStartBuilder();
    newLeader.answerWith(ResultCode.RESULT_CODE_ACCEPTED);
    Request lostAttempt = submitWithLostAttempt(Command.KindCase.SEND, RETENTION_MILLIS);

    assertThat(lostAttempt.getCommand().getSend().hasStart()).isTrue();
    assertThat(results).containsExactly(ResultCode.RESULT_CODE_ACCEPTED);
    assertExpiresWithin(lostAttempt, RETENTION_MILLIS);
  }

  @Test
  void lostAttemptExpiresWithinTheShortestRetention() {
    newLeader.answerWith(RESULT_CODE_OK);

    long retentionMillis = Limits.MIN_RUN_RETENTION_MILLIS;
    assertExpiresWithin(
        submitWithLostAttempt(Command.KindCase.TERMINATE, retentionMillis), retentionMillis);
  }

  @Test
  void lostAttemptExpiresWithinARetentionThatWasShortenedAfterTheClientConnected() {
    setRetention(HOURS.toMillis(24));
    client.updateMap(cluster.map);
    List<Request> admittedAttempts = new ArrayList<>();
    oldLeader.responder =
        request -> {
          if (request.getRequiredRunRetentionMs() > RETENTION_MILLIS) {
            return FakeCluster.answer(ResultCode.RESULT_CODE_NOT_LEADER);
          }
          admittedAttempts.add(request);
          return null;
        };
    newLeader.responder = oldLeader.responder;
    submitCommand(Command.KindCase.TERMINATE, RETENTION_MILLIS);
    cluster.advanceMillis(500);

    assertThat(admittedAttempts).hasSize(1);
    assertExpiresWithin(admittedAttempts.getFirst(), RETENTION_MILLIS);
  }

  @Test
  void retriesEndBeforeTheRunOfTheLostAttemptCanBePurged() {
    newLeader.answerWith(RESULT_CODE_UNAVAILABLE);
    submitWithLostAttempt(Command.KindCase.TERMINATE, RETENTION_MILLIS);
    cluster.advanceMillis(RETENTION_MILLIS);

    assertThat(results).containsExactly(RESULT_CODE_UNKNOWN);
    assertExpiresWithin(newLeader.requests.getLast(), RETENTION_MILLIS);
  }

  @Test
  void retriesOfTheRestOfALostGroupOfSendsEndWithinTheRetention() {
    oldLeader.answerWith(RESULT_CODE_UNAVAILABLE);
    for (int index = 0; index < 3; index++) {
      submitCommand(Command.KindCase.SEND, RETENTION_MILLIS);
    }
    oldLeader.responder =
        request ->
            request.getFollowingSendsCount() == 0
                ? FakeCluster.answer(ResultCode.RESULT_CODE_ACCEPTED)
                : null;
    cluster.advanceMillis(1_000);
    assertThat(oldLeader.requests.getLast().getFollowingSendsCount()).isEqualTo(1);
    newLeader.responder =
        request ->
            FakeCluster.answer(
                request.getFollowingSendsCount() == 1
                    ? ResultCode.RESULT_CODE_DUPLICATE
                    : RESULT_CODE_UNAVAILABLE);
    oldLeader.kill();
    cluster.advanceMillis(RETENTION_MILLIS);

    assertThat(results)
        .containsExactly(
            ResultCode.RESULT_CODE_ACCEPTED, ResultCode.RESULT_CODE_DUPLICATE, RESULT_CODE_UNKNOWN);
    assertExpiresWithin(newLeader.requests.getLast(), RETENTION_MILLIS);
  }

  @Test
  void retriesOfRefusedAttemptsContinueBeyondTheRetention() {
    oldLeader.answerWith(RESULT_CODE_UNAVAILABLE);
    submitCommand(Command.KindCase.TERMINATE, RETENTION_MILLIS);
    cluster.advanceMillis(2 * RETENTION_MILLIS);
    oldLeader.answerWith(RESULT_CODE_OK);
    cluster.advanceMillis(200);

    assertThat(results).containsExactly(RESULT_CODE_OK);
    assertThat(oldLeader.requests.getLast().getExpiresAtNodeMillis())
        .isGreaterThan(cluster.getNodeMillis());
  }

  @ParameterizedTest
  @CsvSource({"1000, RESULT_CODE_STARTED", "36000000, RESULT_CODE_ALREADY_EXISTS"})
  void closedRunRefusesAStartOnlyIfItOutlivesTheLostAttempt(
      long remainingRetentionMillis, ResultCode expected) {
    Response.Builder refusal = FakeCluster.answer(RESULT_CODE_ALREADY_EXISTS);
    refusal.getResultBuilder().setRemainingRetentionMs(remainingRetentionMillis);
    newLeader.responder = request -> refusal;
    submitWithLostAttempt(Command.KindCase.START, HOURS.toMillis(24));
    cluster.advanceMillis(1_000);
    newLeader.answerWith(RESULT_CODE_STARTED);
    cluster.advanceMillis(200);

    assertThat(results).containsExactly(expected);
  }

  private void assertExpiresWithin(Request attempt, long millis) {
    assertThat(attempt.hasExpiresAtNodeMillis()).isTrue();
    assertThat(attempt.getExpiresAtNodeMillis()).isLessThan(startMillis + millis);
  }

  private Request submitWithLostAttempt(Command.KindCase kind, long retentionMillis) {
    oldLeader.responder = request -> null;
    submitCommand(kind, retentionMillis);
    oldLeader.kill();
    cluster.advanceMillis(200);
    return oldLeader.requests.getFirst();
  }

  private void submitCommand(Command.KindCase kind, long retentionMillis) {
    setRetention(retentionMillis);
    command.getFieldBuilder(Command.getDescriptor().findFieldByNumber(kind.getNumber()));
    client.submit(command.build(), HOURS.toNanos(1), result -> results.add(result.getCode()));
    cluster.advanceMillis(10);
  }

  private void setRetention(long retentionMillis) {
    cluster.map =
        FakeCluster.createMap(cluster.map.getVersion() + 1, List.of(1, 2)).toBuilder()
            .setSettings(ClusterSettings.newBuilder().setRunRetentionMs(retentionMillis))
            .build();
  }
}
