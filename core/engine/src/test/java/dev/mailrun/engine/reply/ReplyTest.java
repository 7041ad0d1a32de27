package dev.mailrun.engine.reply;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_REPLY;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_EXPIRED;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_NONE;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_PENDING;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_REPLIED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_NOT_FOUND;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.GetReply;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ReplyAddress;
import dev.mailrun.protocol.ReplyState;
import dev.mailrun.protocol.SendEvent;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyTest extends EngineTestBase {
  private static final String LARGE_TEXT = "x".repeat(20_000);

  private static HistoryEntry createReply(long sequence, String text) {
    var marker =
        MarkerEntry.newBuilder()
            .setKind(MARKER_KIND_REPLY)
            .setValue(sequence)
            .setReply(createPayload(text));
    return HistoryEntry.newBuilder().setMarker(marker).build();
  }

  private static Query.Builder createQuery(long sequence) {
    return Query.newBuilder().setGetReply(GetReply.newBuilder().setSequence(sequence));
  }

  private long readNextEvent() {
    long sequence = run.send("change", "r" + run.describe().getEventCount()).getSequence();
    run.openWait(createWait("change"));
    return sequence;
  }

  private void replyToNextEvents(int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      long sequence = readNextEvent();
      run.commit(createCommit(createReply(sequence, formatReply(sequence))));
    }
  }

  private static String formatReply(long sequence) {
    return sequence + (sequence % 5 == 0 ? LARGE_TEXT : "");
  }

  private ReplyState getState(long sequence) {
    return run.query(createQuery(sequence)).getReplyState();
  }

  private String getReply(long sequence) {
    assertThat(getState(sequence)).isEqualTo(REPLY_STATE_REPLIED);
    return run.query(createQuery(sequence)).getReply().getData().toStringUtf8();
  }

  private void advanceTime(long millis) {
    partition.now += millis;
    partition.runBackgroundWork();
  }

  @Test
  void firstReplyStandsAndStaysOutOfTheHistory() {
    long sequence = readNextEvent();
    assertThat(getState(sequence)).isEqualTo(REPLY_STATE_PENDING);

    run.commit(createCommit(createReply(sequence, "yes"), createReply(sequence, "no")));
    run.complete();

    assertThat(getReply(sequence)).isEqualTo("yes");
    assertThat(run.readHistory()).hasSize(3).noneMatch(entry -> entry.getMarker().hasReply());
  }

  @Test
  void replyKeepsEarlierWorkersAway() {
    replyToNextEvents(1);

    assertThat(partition.callPinned(run.runId(), RunHandle::getMinWorkerProtocolVersion))
        .isEqualTo(4);
  }

  @Test
  void closedRunHasNoReplyForReadAndUnreadEvents() {
    readNextEvent();
    run.send("other", "unread");
    run.commit(createCommit(createReply(3, "to an event that does not exist")));
    run.terminate();

    assertThat(List.of(getState(1), getState(2))).containsOnly(REPLY_STATE_NONE);
    assertThat(run.query(createQuery(3)).getCode()).isEqualTo(RESULT_CODE_EVENT_NOT_FOUND);
  }

  @Test
  void longRunKeepsEveryReplyAndCanAnswerItsOldestEvent() {
    long first = readNextEvent();
    replyToNextEvents(100);
    partition.runBackgroundWork();
    run.commit(createCommit(createReply(first, formatReply(first))));

    for (long sequence = 1; sequence <= 101; sequence++) {
      assertThat(getReply(sequence)).isEqualTo(formatReply(sequence));
    }
  }

  @Test
  void repliesOutliveTheirGenerationByTheGracePeriod() {
    replyToNextEvents(11);
    run.continueAsNew();
    advanceTime(Replies.GRACE_MILLIS - 1);
    replyToNextEvents(11);
    run.continueAsNew();
    replyToNextEvents(1);
    partition.runBackgroundWork();
    assertThat(getReply(1)).isEqualTo("1");

    advanceTime(1);
    assertThat(getState(11)).isEqualTo(REPLY_STATE_EXPIRED);
    assertThat(getReply(12)).isEqualTo("12");

    advanceTime(Replies.GRACE_MILLIS);
    assertThat(getState(22)).isEqualTo(REPLY_STATE_EXPIRED);
    advanceTime(10 * Replies.GRACE_MILLIS);
    assertThat(getReply(23)).isEqualTo("23");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 9, 300})
  void retentionExpiresRepliesAndLeavesNoItem(int replyCount) {
    replyToNextEvents(replyCount);
    long unanswered = readNextEvent();
    run.complete();

    advanceTime(PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs());
    assertThat(getState(replyCount)).isEqualTo(REPLY_STATE_EXPIRED);
    assertThat(getState(unanswered)).isEqualTo(REPLY_STATE_NONE);

    advanceTime(PartitionEngine.DEFAULT_POLICY.getRunRetentionMs());
    assertThat(partition.exportRows()).isEmpty();
  }

  @Test
  void addressReachesOnlyItsOwnEventAndInstance() {
    SendEvent.Builder send = createSend("change", "r0").setAwaitsReply(true);
    ReplyAddress address = run.send(send).getReplyAddress();
    assertThat(run.send(send).getReplyAddress()).isEqualTo(address);
    Query query = Queries.createReplyQuery(address, 0);
    Query ofOtherEvent =
        Queries.createReplyQuery(address.toBuilder().setReferenceId("r1").build(), 0);
    assertThat(run.query(ofOtherEvent.toBuilder()).getCode())
        .isEqualTo(RESULT_CODE_EVENT_NOT_FOUND);
    assertThat(QueryHandlers.findMissingPermission(query, Set.of(Permission.SEND))).isNull();
    assertThat(QueryHandlers.findMissingPermission(createQuery(1).build(), Set.of(Permission.SEND)))
        .isEqualTo(Permission.READ);

    run.openWait(createWait("change"));
    run.complete();
    advanceTime(PartitionEngine.DEFAULT_POLICY.getRunRetentionMs());
    partition.startRun(run.runId());
    replyToNextEvents(1);

    assertThat(run.query(query.toBuilder()).getReplyState()).isEqualTo(REPLY_STATE_EXPIRED);
  }

  @Test
  void repliesCountTowardTheQuota() {
    long sequence = readNextEvent();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(10_000));

    assertThat(run.commit(createCommit(createReply(sequence, LARGE_TEXT))).getRunStatus())
        .isEqualTo(RUN_STATUS_PARKED);
    assertThat(getReply(sequence)).isEqualTo(LARGE_TEXT);
  }
}
