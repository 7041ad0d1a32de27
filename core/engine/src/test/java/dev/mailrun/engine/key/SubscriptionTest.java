package dev.mailrun.engine.key;

import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_RELEASE;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_SUBSCRIBE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_IN_USE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.TestRun;
import dev.mailrun.protocol.ClaimKey;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DeliverKeyEvents;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.PartitionPolicy;
import org.junit.jupiter.api.Test;

class SubscriptionTest extends KeyTestBase {
  @Test
  void onlyTheFirstSubscriberGetsBufferedEvents() {
    send("a", true);
    TestRun first = startMember("first", KEY_OPERATION_SUBSCRIBE);
    assertThat(listReferenceIds(first)).containsExactly("a");
    send("b", false);
    TestRun second = partition.startRun("second");
    begin(second, KEY_OPERATION_SUBSCRIBE);
    step(second);

    assertThat(follow(route("c", false)).getKey().getSubscriberCount()).isEqualTo(2);
    serveKey();

    assertThat(listReferenceIds(first)).containsExactly("a", "b", "c");
    assertThat(listReferenceIds(second)).containsExactly("c");
    assertThat(describeKey().getQueuedCount()).isZero();
  }

  @Test
  void subscriptionWaitsForBufferedEvents() {
    send("a", true);
    begin(run, KEY_OPERATION_SUBSCRIBE);

    assertThat(step(run).getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    serveKey();
    assertThat(step(run).getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void otherEventUnderAnExpiredReferenceIdBecomesADeadLetter() {
    perform(run, KEY_OPERATION_SUBSCRIBE);
    // Like a run with events whose IDs the key has forgotten under version 4.
    for (String referenceId : new String[] {"a", "b"}) {
      run.send(
          Commands.createSend("scan", referenceId)
              .setReferenceId(Keys.formatReference(KEY, referenceId))
              .setTargetInstanceId(run.describe().getInstanceId()));
    }
    Command.Builder other = route("a", false).toBuilder();
    other.getSendBuilder().setName("other");

    assertThat(format(follow(other.build()))).isEqualTo("QUEUED");
    assertThat(send("b", false)).isEqualTo("QUEUED");
    serveKey();

    assertThat(listReferenceIds(run)).containsExactly("a", "b");
    assertThat(listDeadLetters()).containsExactly("a " + run.runId());
  }

  @Test
  void releaseWaitsForEarlierEvents() {
    perform(run, KEY_OPERATION_SUBSCRIBE);
    send("a", false);
    begin(run, KEY_OPERATION_RELEASE);

    assertThat(step(run).getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    assertThat(send("b", false)).isEqualTo("KEY_NOT_FOUND");
    finish(run);
    assertThat(listReferenceIds(run)).containsExactly("a");
  }

  @Test
  void refusalByAnOpenSubscriberIsFinalAndNamesIt() {
    TestRun full = startMember("full", KEY_OPERATION_SUBSCRIBE);
    TestRun closed = startMember("closed", KEY_OPERATION_SUBSCRIBE);
    send("a", false);
    closed.terminate();
    PartitionPolicy policy = partition.engine.getPolicy();
    partition.setPolicy(policy.toBuilder().setRunQuotaBytes(1));
    var delayed =
        DeliverKeyEvents.newBuilder()
            .setKey(KEY)
            .setInstanceId(full.describe().getInstanceId())
            .setClaimId(1);
    delayed.addEventsBuilder().setName("scan").setReferenceId("a");
    serveKey();
    partition.setPolicy(policy.toBuilder());

    full.apply(Command.newBuilder().setDeliverKeyEvents(delayed));

    assertThat(full.listEvents()).isEmpty();
    assertThat(listDeadLetters()).containsExactly("a full");
  }

  @Test
  void overtakenEventIsNotBufferedForARunThatSubscribesAgain() {
    TestRun unreachable = startMember("unreachable", KEY_OPERATION_SUBSCRIBE);
    send("a", true);
    unreachable.terminate();
    begin(run, KEY_OPERATION_SUBSCRIBE);
    step(run);
    send("b", true);
    begin(run, KEY_OPERATION_RELEASE);
    step(run);
    serveKey();
    finish(run);

    perform(run, KEY_OPERATION_SUBSCRIBE);

    assertThat(listReferenceIds(run)).containsExactly("b");
    assertThat(listDeadLetters()).containsExactly("a");
  }

  @Test
  void eventWhoseSubscribersHaveClosedIsBufferedOrADeadLetter() {
    perform(run, KEY_OPERATION_SUBSCRIBE);
    send("a", false);
    send("b", true);
    send("c", false);
    run.terminate();
    finish(run);

    assertThat(listReferenceIds(startMember("next", KEY_OPERATION_CLAIM))).containsExactly("b");
    assertThat(listDeadLetters()).containsExactly("a", "c");
  }

  @Test
  void delayedSubscriptionOfAClosedRunIsNotCounted() {
    begin(run, KEY_OPERATION_SUBSCRIBE);
    Command delayed = run.peekDelivery().command();
    run.terminate();
    finish(run);
    partition.apply(delayed);
    assertThat(describeKey().getSubscriberCount()).isZero();

    startMember("other", KEY_OPERATION_SUBSCRIBE);
    partition.apply(delayed);
    assertThat(describeKey().getSubscriberCount()).isOne();
  }

  @Test
  void claimSucceedsBeforeAClosedSubscriberHasToldTheKey() {
    TestRun subscriber = startMember("subscriber", KEY_OPERATION_SUBSCRIBE);
    assertThat(perform(run, KEY_OPERATION_CLAIM)).isEqualTo(RESULT_CODE_KEY_IN_USE);
    subscriber.complete();

    assertThat(perform(run, KEY_OPERATION_CLAIM)).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void keyHasALimitedNumberOfSubscribers() {
    partition.restartsBeforeCommands = false;
    for (int index = 0; index < Limits.MAX_SUBSCRIBER_COUNT; index++) {
      var claim =
          ClaimKey.newBuilder()
              .setOperation(KEY_OPERATION_SUBSCRIBE)
              .setMember(KeyMember.newBuilder().setRunId("run-" + index));
      partition.getRun(RECORD_ID).apply(Command.newBuilder().setClaimKey(claim));
    }

    assertThat(describeKey().getSubscriberCount()).isEqualTo(Limits.MAX_SUBSCRIBER_COUNT);
    assertThat(perform(run, KEY_OPERATION_SUBSCRIBE)).isEqualTo(RESULT_CODE_QUOTA_EXCEEDED);
  }
}
