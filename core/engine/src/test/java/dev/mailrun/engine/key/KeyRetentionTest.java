package dev.mailrun.engine.key;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_RELEASE;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_SUBSCRIBE;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_DECODE_FAILURE;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_REPLY;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_EXPIRED;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_NONE;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_PENDING;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EraseRun;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ReplyState;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.Slots;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key deduplicates the events of a holder for as long as that run exists. */
class KeyRetentionTest extends KeyTestBase {
  private void setRetention(long millis) {
    partition.setPolicy(partition.engine.getPolicy().toBuilder().setRunRetentionMs(millis));
  }

  /** Returns a holder that has read the event "a". */
  private TestRun startHolder() {
    TestRun holder = startMember("first", KEY_OPERATION_CLAIM);
    send("a", false);
    holder.openWait(createWait("scan"));
    return holder;
  }

  private void assertFirstHasEvent() {
    assertThat(send("a", true)).isEqualTo("DUPLICATE first 1");
  }

  @Test
  void longerRetentionAppliesToAHolderThatWasAlreadyAsked() {
    TestRun holder = startHolder();
    advanceTime(RETENTION_MILLIS / 2);
    holder.complete();
    advanceTime(RETENTION_MILLIS / 2);
    setRetention(10 * RETENTION_MILLIS);
    advanceTime(RETENTION_MILLIS);

    startMember("second", KEY_OPERATION_CLAIM);
    assertFirstHasEvent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wrongCorrectionOfTimeShortensNoRetention(boolean isHandedOver) {
    partition.correctTime(-RETENTION_MILLIS);
    startHolder().complete();
    if (isHandedOver) {
      startMember("second", KEY_OPERATION_CLAIM);
    }
    advanceTime(2 * RETENTION_MILLIS - 1);

    assertThat(partition.getRun("first").exists()).isTrue();
    assertFirstHasEvent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void referenceIdLastsWhileItsEventIsADeadLetterOfAHolder(boolean isHandedOver) {
    run.complete();
    TestRun holder = startHolder();
    holder.fail();
    if (isHandedOver) {
      startMember("second", KEY_OPERATION_CLAIM).complete();
    }
    for (int count = 0; count < 4; count++) {
      advanceTime(RETENTION_MILLIS);
      assertFirstHasEvent();
    }

    holder.acknowledge(1);
    advanceTime(RETENTION_MILLIS);
    advanceTime(0);
    assertThat(partition.exportRows()).isEmpty();
  }

  @Test
  void referenceIdLastsWhileItsResentEventIsADeadLetterOfTheTarget() {
    TestRun target = partition.startRun("target");
    TestRun holder = startMember("first", KEY_OPERATION_CLAIM);
    send("a", false);
    holder.complete();
    finish(holder);
    resend(holder, 1, "target");
    passRetentions(2);
    target.complete();
    assertFirstHasEvent();
    passRetentions(4);
    startMember("second", KEY_OPERATION_CLAIM);

    assertThat(target.describe().getDeadLetterCount()).isEqualTo(1);
    assertFirstHasEvent();

    target.acknowledge(1);
    passRetentions(3);
    assertThat(send("a", false)).isEqualTo("ACCEPTED second 1");
  }

  @Test
  void referenceIdLastsWhileALetterOfTheKeyIsResentTwice() {
    TestRun target = partition.startRun("target");
    TestRun lastTarget = partition.startRun("last-target");
    send("a", true);
    advanceTime(BUFFER_TIMEOUT_MILLIS);
    resend(partition.getRun(RECORD_ID), 1, "target");
    target.complete();
    resend(target, 1, "last-target");
    lastTarget.complete();
    passRetentions(4);

    assertThat(send("a", true)).startsWith("DUPLICATE");

    lastTarget.acknowledge(1);
    passRetentions(5);
    assertThat(partition.findDueRunIds(Table.OUTBOX)).isEmpty();
    assertThat(send("a", true)).isEqualTo("QUEUED");
  }

  @Test
  void referenceIdLastsWhileItsForwardedEventIsADeadLetter() {
    TestRun holder = startMember("first", KEY_OPERATION_CLAIM);
    holder.setUnreadEventPolicy("late-scans");
    send("a", false);
    holder.complete();
    serveOutboxes();
    TestRun followUp = partition.getRun(holder.describe().getFollowUpRunId());
    followUp.complete();
    passRetentions(4);
    startMember("second", KEY_OPERATION_CLAIM);

    assertThat(followUp.describe().getDeadLetterCount()).isEqualTo(1);
    assertFirstHasEvent();

    followUp.acknowledge(1);
    passRetentions(3);
    assertThat(send("a", false)).isEqualTo("ACCEPTED second 1");
  }

  @Test
  void erasureOfTheHolderKeepsTheReferenceIdOfAForwardedDeadLetter() {
    TestRun holder = startMember("first", KEY_OPERATION_CLAIM);
    holder.setUnreadEventPolicy("late-scans");
    send("a", false);
    holder.complete();
    serveOutboxes();
    partition.getRun(holder.describe().getFollowUpRunId()).complete();
    Command.Builder erase = Command.newBuilder().setErase(EraseRun.getDefaultInstance());
    assertThat(holder.apply(erase).getCode()).isEqualTo(RESULT_CODE_OK);
    passRetentions(4);
    startMember("second", KEY_OPERATION_CLAIM);

    assertThat(send("a", false)).startsWith("DUPLICATE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void referenceIdLastsWhileAClosedTargetCanStillCreateADeadLetter(boolean isReset) {
    TestRun target = partition.startRun("target");
    TestRun holder = startMember("first", KEY_OPERATION_CLAIM);
    send("a", false);
    holder.complete();
    finish(holder);
    resend(holder, 1, "target");
    advanceTime(RETENTION_MILLIS - 1);
    if (isReset) {
      target.openWait(createWait("scan"));
      target.send("end", "end");
      target.openWait(createWait("end"));
      target.fail();
    } else {
      target.setUnreadEventPolicy("late-scans");
      target.complete();
    }
    // The check precedes the forwards of the target.
    partition.now++;
    holder.purge();
    step(holder);
    if (isReset) {
      var reset = ResetRun.newBuilder().setPosition(0).setForce(true).setRequestToken(1);
      assertThat(target.apply(Command.newBuilder().setReset(reset)).getCode())
          .isEqualTo(RESULT_CODE_OK);
      target.complete();
    } else {
      serveOutboxes();
      partition.getRun(target.describe().getFollowUpRunId()).complete();
    }
    passRetentions(4);
    startMember("second", KEY_OPERATION_CLAIM);

    assertFirstHasEvent();
  }

  @Test
  void runsThatHaveResentEventsToEachOtherExpire() {
    TestRun other = partition.startRun("other");
    TestRun holder = startMember("first", KEY_OPERATION_CLAIM);
    send("a", false);
    holder.openWait(createWait("scan"));
    var error = MarkerEntry.newBuilder().setKind(MARKER_KIND_DECODE_FAILURE).setValue(1);
    holder.commit(createCommit(HistoryEntry.newBuilder().setMarker(error).build()));
    resend(holder, 1, "other");
    other.complete();
    resend(other, 1, "first");
    holder.complete();
    finish(holder);
    holder.acknowledge(2);
    run.complete();

    passRetentions(5);

    assertThat(partition.exportRows()).isEmpty();
  }

  private void resend(TestRun source, long sequence, String targetRunId) {
    source.resend(
        ResendDeadLetter.newBuilder()
            .setSequence(sequence)
            .setTargetRunId(targetRunId)
            .setForce(true)
            .setRequestToken(1));
    serveOutboxes();
  }

  private void passRetentions(int retentionCount) {
    for (int count = 0; count < retentionCount; count++) {
      advanceTime(RETENTION_MILLIS);
      serveOutboxes();
      advanceTime(0);
    }
  }

  private void serveOutboxes() {
    for (String runId : partition.findDueRunIds(Table.OUTBOX)) {
      TestRun sender = partition.getRun(runId);
      while (sender.peekDelivery() != null) {
        step(sender);
      }
    }
  }

  @Test
  void referenceIdsOfTwoEarlierHoldersExpireSeparately() {
    startHolder().fail();
    TestRun second = startMember("second", KEY_OPERATION_CLAIM);
    send("b", false);
    second.fail();
    startMember("third", KEY_OPERATION_CLAIM);
    advanceTime(RETENTION_MILLIS);
    second.acknowledge(1);
    advanceTime(RETENTION_MILLIS);
    advanceTime(RETENTION_MILLIS);

    assertFirstHasEvent();
    assertThat(send("b", false)).isEqualTo("ACCEPTED third 1");
  }

  @Test
  void bufferedEventOfALongLivedHolderIsADuplicateAtTheNextHolder() {
    send("a", true);
    TestRun holder = startMember("first", KEY_OPERATION_CLAIM);
    advanceTime(2 * RETENTION_MILLIS);
    perform(holder, KEY_OPERATION_RELEASE);
    advanceTime(2 * RETENTION_MILLIS);
    advanceTime(2 * RETENTION_MILLIS);

    startMember("second", KEY_OPERATION_CLAIM);
    assertFirstHasEvent();
  }

  @Test
  void longerRetentionKeepsAnAcknowledgedDeadLetterOfTheKey() {

    send("b", true);
    advanceTime(BUFFER_TIMEOUT_MILLIS);
    partition.now += RETENTION_MILLIS - BUFFER_TIMEOUT_MILLIS - 1;
    partition.getRun(RECORD_ID).acknowledge(1);
    advanceTime(1);
    setRetention(10 * RETENTION_MILLIS);
    advanceTime(RETENTION_MILLIS);
    assertThat(partition.getRun(RECORD_ID).acknowledge(1).getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void shorterRetentionDeletesAKeyAndARunOutsideTheArchive() {
    run.complete();
    TestRun holder = startHolder();
    IntStream.range(0, 20)
        .forEach(index -> holder.commit(createCommit(createStep("pack", "x".repeat(60_000)))));
    holder.complete();
    advanceTime(2_000);
    partition.setPolicy(partition.engine.getPolicy().toBuilder().setRunRetentionMs(1_000));
    long staleNumber = partition.engine.getSweepNumber() - 1;
    run.apply(
        Command.newBuilder()
            .setPurge(
                PurgeRun.newBuilder()
                    .setConvertsOnly(true)
                    .setScannedForUpgrades(true)
                    .setSweptEndSlot(Slots.COUNT)
                    .setSweepNumber(staleNumber)));
    partition.sweep();
    advanceTime(0);

    assertThat(partition.exportRows()).isEmpty();
  }

  private ReplyState request(String referenceId, boolean buffer) {
    Command.Builder attempt = route(referenceId, buffer).toBuilder();
    attempt.getSendBuilder().setAwaitsReply(true);
    CommandResult result = follow(attempt.build());
    if (!result.hasReplyAddress()) {
      return Queries.describeUnaddressedReply(result).getReplyState();
    }
    Query query = Queries.createReplyQuery(result.getReplyAddress(), 0);
    return partition.getRun(query.getRunId()).query(query.toBuilder()).getReplyState();
  }

  @Test
  void replyOfAnErasedHolderIsExpired() {
    TestRun holder = startHolder();
    var reply =
        MarkerEntry.newBuilder()
            .setKind(MARKER_KIND_REPLY)
            .setName("scan")
            .setValue(1)
            .setReply(createPayload("ok"));
    holder.commit(createCommit(HistoryEntry.newBuilder().setMarker(reply).build()));
    holder.complete();
    holder.apply(Command.newBuilder().setErase(EraseRun.getDefaultInstance()));

    assertThat(request("a", false)).isEqualTo(REPLY_STATE_EXPIRED);
  }

  @Test
  void erasureReachesThePartitionOfTheKey() {
    send("a", true);
    TestRun holder = startMember("first", KEY_OPERATION_CLAIM);
    holder.openWait(createWait("scan"));
    holder.complete();
    Command.Builder erase = Command.newBuilder().setErase(EraseRun.getDefaultInstance());
    assertThat(holder.apply(erase).getCode()).isEqualTo(RESULT_CODE_OK);

    TestPartition keyPartition = mode.createPartition();
    keyPartition.setPolicy(
        partition.engine.getPolicy().toBuilder()
            .setScrubNumber(partition.engine.getRequiredScrubNumber()));
    keyPartition.beginBatch();
    assertThat(keyPartition.engine.getFirstErasureTime()).isPositive();
  }

  @Test
  void requestThatNoHolderCanGetHasNoReply() {
    assertThat(request("expires", true)).isEqualTo(REPLY_STATE_PENDING);
    advanceTime(BUFFER_TIMEOUT_MILLIS);
    assertThat(request("expires", true)).isEqualTo(REPLY_STATE_NONE);

    assertThat(request("early", true)).isEqualTo(REPLY_STATE_PENDING);
    startMember("subscriber", KEY_OPERATION_SUBSCRIBE);
    assertThat(request("early", true)).isEqualTo(REPLY_STATE_NONE);

    assertThat(request("a", false)).isEqualTo(REPLY_STATE_NONE);
    assertThat(request("a", false)).isEqualTo(REPLY_STATE_NONE);
    assertThat(request("b", true)).isEqualTo(REPLY_STATE_PENDING);
    serveKey();
    assertThat(request("b", true)).isEqualTo(REPLY_STATE_NONE);
  }

  @Test
  void eventThatExpiresBehindAnEarlierOneIsNoLongerQueued() {
    send("early", true);
    TestRun key = partition.getRun(RECORD_ID);
    long unreadBytes =
        partition.callPinned(RECORD_ID, handle -> handle.getRun().record.getUnreadBytes());
    partition.setPolicy(partition.engine.getPolicy().toBuilder().setKeyBufferTimeoutMs(10));
    request("late", true);
    advanceTime(10);
    key.acknowledge(1);

    assertThat(describeKey().getQueuedCount()).isEqualTo(1);
    assertThat(request("late", true)).isEqualTo(REPLY_STATE_NONE);
    assertThat(
            partition.<Long>callPinned(
                RECORD_ID, handle -> handle.getRun().record.getUnreadBytes()))
        .isEqualTo(unreadBytes);
    assertThat(listReferenceIds(startMember("holder", KEY_OPERATION_CLAIM)))
        .containsExactly("early");
    assertThat(describeKey().getQueuedCount()).isZero();
    assertThat(
            partition.<Long>callPinned(
                RECORD_ID, handle -> handle.getRun().record.getUnreadBytes()))
        .isZero();
  }

  @Test
  void referenceIdLastsAsLongAsTheDeadLetterOfASubscriber() {
    TestRun subscriber = startMember("subscriber", KEY_OPERATION_SUBSCRIBE);
    send("a", false);
    serveKey();
    subscriber.complete();
    finish(subscriber);
    advanceTime(2 * RETENTION_MILLIS);
    startMember("holder", KEY_OPERATION_CLAIM);

    assertThat(subscriber.describe().getDeadLetterCount()).isEqualTo(1);
    assertThat(send("a", false)).as("the answer to the retry").startsWith("DUPLICATE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void referenceIdLastsUntilItsSubscriberIsPurged(boolean isBuffered) {
    run.complete();
    if (isBuffered) {
      send("a", true);
    }
    TestRun subscriber = startMember("subscriber", KEY_OPERATION_SUBSCRIBE);
    send("a", false);
    serveKey();
    IntStream.range(0, 3).forEach(index -> advanceTime(RETENTION_MILLIS));
    subscriber.complete();
    finish(subscriber);
    for (int count = 0; count < 4; count++) {
      assertThat(send("a", true)).startsWith("DUPLICATE");
      advanceTime(RETENTION_MILLIS);
    }

    subscriber.acknowledge(1);
    IntStream.range(0, 4).forEach(index -> advanceTime(RETENTION_MILLIS));
    assertThat(partition.exportRows()).isEmpty();
  }

  @Test
  void formerSubscribersKeepOnlyTheReferenceIdsOfTheirOwnEvents() {
    for (int index = 0; index < 40; index++) {
      TestRun subscriber = startMember("subscriber-" + index, KEY_OPERATION_SUBSCRIBE);
      send("event-" + index, false);
      serveKey();
      if (index % 2 == 1 || index > 36) {
        subscriber.openWait(createWait("scan"));
      }
      subscriber.complete();
      finish(subscriber);
    }
    IntStream.range(0, 4).forEach(index -> advanceTime(RETENTION_MILLIS));
    startMember("holder", KEY_OPERATION_CLAIM);

    for (int index = 0; index <= 36; index += 2) {
      assertThat(send("event-" + index, false)).startsWith("DUPLICATE");
    }
    assertThat(send("event-37", false)).startsWith("ACCEPTED");
  }
}
