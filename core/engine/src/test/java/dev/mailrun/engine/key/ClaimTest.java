package dev.mailrun.engine.key;

import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNFINISHED;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_RELEASE;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_SUBSCRIBE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_IN_USE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_MOVED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.Commands;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Query;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClaimTest extends KeyTestBase {
  @Test
  void retryAfterTheKeyHasPassedOnIsADuplicateOfTheClosedRun() {
    TestRun first = startMember("first", KEY_OPERATION_CLAIM);
    assertThat(send("a", false)).isEqualTo("ACCEPTED first 1");
    first.complete();

    assertThat(first.peekDelivery()).isNull();
    assertThat(send("a", true)).isEqualTo("DUPLICATE first 1");
    assertThat(send("b", false)).isEqualTo("KEY_NOT_FOUND");
    startMember("second", KEY_OPERATION_CLAIM).complete();
    TestRun third = startMember("third", KEY_OPERATION_CLAIM);
    assertThat(follow(route("a", true)).getRunStatus()).isEqualTo(RUN_STATUS_COMPLETED);
    assertThat(send("a", true)).isEqualTo("DUPLICATE first 1");
    assertThat(send("b", false)).isEqualTo("ACCEPTED third 1");
    assertThat(listReferenceIds(third)).containsExactly("b");
  }

  @Test
  void delayedAttemptCannotReachAHolderThatHasClaimedAgain() {
    TestRun first = startMember("first", KEY_OPERATION_CLAIM);
    Command delayed = route("a", false);
    perform(first, KEY_OPERATION_RELEASE);
    TestRun second = startMember("second", KEY_OPERATION_CLAIM);
    assertThat(send("a", false)).isEqualTo("ACCEPTED second 1");
    second.complete();
    perform(first, KEY_OPERATION_CLAIM);

    assertThat(format(follow(delayed))).isEqualTo("DUPLICATE second 1");
    assertThat(first.listEvents()).isEmpty();
  }

  @Test
  void refusalHoldsForADelayedAttempt() {
    Command attempt = route("a", false);
    assertThat(partition.apply(attempt).getCode()).isEqualTo(RESULT_CODE_KEY_NOT_FOUND);
    startMember("subscriber", KEY_OPERATION_SUBSCRIBE);

    assertThat(partition.apply(attempt).getCode()).isEqualTo(RESULT_CODE_KEY_MOVED);
  }

  @Test
  void runDeduplicatesByKeyAndReferenceId() {
    perform(run, KEY_OPERATION_CLAIM);
    run.send("scan", "a");

    assertThat(send("a", false)).isEqualTo("ACCEPTED order-17 2");
    assertThat(run.listEvents()).map(MailboxEvent::getKey).containsExactly("", KEY);
    assertThat(listReferenceIds(run)).containsExactly("a", "a");
  }

  @Test
  void claimWaitsForBufferedEventsAndSoDoDirectSends() {
    assertThat(List.of(send("a", true), send("b", true), send("a", false)))
        .containsExactly("QUEUED", "QUEUED", "DUPLICATE");
    begin(run, KEY_OPERATION_CLAIM);

    assertThat(step(run).getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    assertThat(send("c", false)).isEqualTo("UNAVAILABLE");
    assertThat(finish(run).getKey().getResult()).isEqualTo(RESULT_CODE_OK);
    assertThat(send("c", false)).isEqualTo("ACCEPTED order-17 3");
    assertThat(send("b", false)).isEqualTo("DUPLICATE order-17 2");
    assertThat(describeKey().getQueuedCount()).isZero();
  }

  @Test
  void claimIsRefusedOnlyWhileTheHolderHasTheKey() {
    TestRun first = startMember("first", KEY_OPERATION_CLAIM);
    first.continueAsNew();

    assertThat(perform(first, KEY_OPERATION_CLAIM)).isEqualTo(RESULT_CODE_OK);
    assertThat(perform(first, KEY_OPERATION_SUBSCRIBE)).isEqualTo(RESULT_CODE_KEY_IN_USE);
    assertThat(perform(run, KEY_OPERATION_CLAIM)).isEqualTo(RESULT_CODE_KEY_IN_USE);
    assertThat(perform(run, KEY_OPERATION_SUBSCRIBE)).isEqualTo(RESULT_CODE_KEY_IN_USE);
    first.terminate();
    assertThat(perform(run, KEY_OPERATION_CLAIM)).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void closedClaimantLeavesBufferedEventsToTheNextUnlessItStoredThem() {
    send("a", true);
    begin(run, KEY_OPERATION_CLAIM);
    step(run);
    partition.apply(listDeliveries().getFirst().command());
    run.terminate();
    assertThat(send("b", true)).isEqualTo("QUEUED");
    TestRun second = partition.startRun("second");
    begin(second, KEY_OPERATION_CLAIM);
    serveKey();
    step(second);
    step(second);
    assertThat(step(second).getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    second.terminate();

    assertThat(listReferenceIds(startMember("third", KEY_OPERATION_CLAIM))).containsExactly("b");
    assertThat(listReferenceIds(run)).containsExactly("a");
    assertThat(second.listEvents()).isEmpty();
  }

  @Test
  void grantThatHasDeliveredEventsOverridesAnEarlierRefusal() {
    TestRun first = startMember("first", KEY_OPERATION_CLAIM);
    begin(run, KEY_OPERATION_CLAIM);
    Command delayed = run.peekDelivery().command();
    step(run);
    Delivery question = run.peekDelivery();
    CommandResult refusal = first.query(question.lookup().toBuilder()).getReceiver();
    first.complete();
    TestRun subscriber = startMember("subscriber", KEY_OPERATION_SUBSCRIBE);
    perform(subscriber, KEY_OPERATION_RELEASE);
    send("a", true);
    partition.apply(delayed);
    serveKey();

    partition.apply(question.createBinding(run.runId(), refusal));

    assertThat(listReferenceIds(run)).containsExactly("a");
    assertThat(finish(run).getKey().getResult()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void nextClaimCopiesSeveralPagesOfReferenceIds() {
    TestRun first = startMember("first", KEY_OPERATION_CLAIM);
    String padding = "x".repeat(500);
    IntStream.range(0, 150).forEach(index -> send(padding + index, false));
    first.complete();

    startMember("second", KEY_OPERATION_CLAIM);

    assertThat(send(padding + 0, false)).isEqualTo("DUPLICATE first 1");
    assertThat(send(padding + 149, false)).isEqualTo("DUPLICATE first 150");
  }

  @Test
  void bufferedEventBecomesADeadLetterAtItsTimeoutUnlessTimeoutsAreHeld() {
    send("a", true);
    advanceTime(BUFFER_TIMEOUT_MILLIS - 1);
    assertThat(listDeadLetters()).isEmpty();
    partition.now++;
    partition.setPolicy(partition.engine.getPolicy().toBuilder().setTimeoutsHeld(true));
    partition.apply(KeyDelivery.createMaintenance(RECORD_ID, List.of()));
    assertThat(listDeadLetters()).isEmpty();

    partition.setPolicy(partition.engine.getPolicy().toBuilder().setTimeoutsHeld(false));
    serveKey();

    assertThat(listDeadLetters()).containsExactly("a");
    assertThat(send("a", true)).isEqualTo("DUPLICATE");
    assertThat(startMember("late", KEY_OPERATION_CLAIM).listEvents()).isEmpty();
  }

  @Test
  void eventWithALowerTimeoutExpiresBehindAnEarlierOne() {
    send("long", true);
    partition.setPolicy(partition.engine.getPolicy().toBuilder().setKeyBufferTimeoutMs(10));
    IntStream.range(0, 300).forEach(index -> send("short" + index, true));
    advanceTime(9);
    send("later", true);
    assertThat(listDeadLetters()).isEmpty();
    advanceTime(1);
    assertThat(listDeadLetters()).hasSize(300);
    advanceTime(9);
    send("last", true);
    advanceTime(10);

    assertThat(listDeadLetters()).hasSize(302);
    assertThat(listReferenceIds(startMember("holder", KEY_OPERATION_CLAIM)))
        .containsExactly("long");
    assertThat(describeKey().getQueuedCount()).isZero();
  }

  @Test
  void unbufferedEventOfClosedSubscribersIsADeadLetterBehindABufferedOne() {
    TestRun subscriber = startMember("subscriber", KEY_OPERATION_SUBSCRIBE);
    List.of("a", "b", "c", "d").forEach(id -> send(id, id.equals("a") || id.equals("c")));
    subscriber.terminate();
    finish(subscriber);

    assertThat(listDeadLetters()).containsExactly("b", "d");
    assertThat(listReferenceIds(startMember("holder", KEY_OPERATION_CLAIM)))
        .containsExactly("a", "c");
  }

  @Test
  void correctionOfTimeDoesNotExtendABufferTimeout() {
    send("early", true);
    partition.correctTime(-100 * BUFFER_TIMEOUT_MILLIS);
    send("late", true);
    advanceTime(BUFFER_TIMEOUT_MILLIS - 1);
    assertThat(listDeadLetters()).isEmpty();
    advanceTime(1);

    assertThat(listDeadLetters()).containsExactly("early", "late");
  }

  @Test
  void referenceIdLastsAsLongAsItsQueuedEventOrDeadLetter() {
    partition.setPolicy(
        partition.engine.getPolicy().toBuilder().setKeyBufferTimeoutMs(2 * RETENTION_MILLIS));
    send("a", true);
    advanceTime(RETENTION_MILLIS);
    assertThat(send("a", false)).isEqualTo("DUPLICATE");
    advanceTime(RETENTION_MILLIS);
    assertThat(listDeadLetters()).containsExactly("a");
    advanceTime(RETENTION_MILLIS);
    assertThat(send("a", false)).isEqualTo("DUPLICATE");

    partition.getRun(RECORD_ID).acknowledge(1);
    advanceTime(RETENTION_MILLIS);

    assertThat(send("a", false)).isEqualTo("KEY_NOT_FOUND");
  }

  @Test
  void eventInDoubtOutlastsItsTimeout() {
    send("a", true);
    begin(run, KEY_OPERATION_CLAIM);
    step(run);
    partition.apply(listDeliveries().getFirst().command());

    partition.now += BUFFER_TIMEOUT_MILLIS;
    partition.apply(KeyDelivery.createMaintenance(RECORD_ID, List.of()));
    serveKey();

    assertThat(listReferenceIds(run)).containsExactly("a");
    assertThat(listDeadLetters()).isEmpty();
  }

  @Test
  void eventThatAPurgedClaimantMayHaveStoredNeedsForce() {
    send("a", true);
    begin(run, KEY_OPERATION_CLAIM);
    step(run);
    partition.apply(listDeliveries().getFirst().command());
    run.terminate();
    run.acknowledge(1);

    advanceTime(2 * RETENTION_MILLIS);

    assertThat(run.exists()).isFalse();
    assertThat(partition.getRun(RECORD_ID).getEvent(1).getDeadLetter().getCause())
        .isEqualTo(DEAD_LETTER_CAUSE_UNFINISHED);
  }

  @Test
  void queueAndDeadLettersShareTheQuota() {
    partition.setPolicy(partition.engine.getPolicy().toBuilder().setRunQuotaBytes(90));
    assertThat(List.of(send("a", true), send("b", true)))
        .containsExactly("QUEUED", "QUOTA_EXCEEDED");
    advanceTime(BUFFER_TIMEOUT_MILLIS);
    assertThat(send("b", true)).isEqualTo("QUOTA_EXCEEDED");

    partition.getRun(RECORD_ID).acknowledge(1);

    assertThat(send("b", true)).isEqualTo("QUEUED");
  }

  @Test
  void keyLeavesNoRowAfterTheRetention() {
    run.complete();
    send("dead", true);
    advanceTime(BUFFER_TIMEOUT_MILLIS);
    partition.getRun(RECORD_ID).acknowledge(1);
    TestRun holder = startMember("holder", KEY_OPERATION_CLAIM);
    holder.setUnreadEventPolicy("", "scan");
    send("a", false);
    advanceTime(RETENTION_MILLIS);
    holder.complete();
    advanceTime(RETENTION_MILLIS - 1);
    assertThat(send("a", false)).isEqualTo("DUPLICATE holder 1");

    advanceTime(1);
    advanceTime(0);

    assertThat(partition.exportRows()).isEmpty();
  }

  @Test
  void recordOfAKeyIsNoRun() {
    perform(run, KEY_OPERATION_CLAIM);
    TestRun key = partition.getRun(RECORD_ID);

    assertThat(List.of(key.send("scan", "a"), key.cancel(), key.terminate()))
        .map(CommandResult::getCode)
        .containsOnly(RESULT_CODE_RUN_NOT_FOUND);
    assertThat(
            key.query(Query.newBuilder().setDescribe(DescribeRun.getDefaultInstance())).getCode())
        .isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    assertThat(partition.listRunIds(ListRuns.newBuilder())).containsExactly(run.runId());
    Command start =
        Command.newBuilder().setRunId(RECORD_ID).setStart(Commands.createStart("a")).build();
    assertThat(CommandHandlers.validateCommand(start).getMessage()).contains("reserved");
  }
}
