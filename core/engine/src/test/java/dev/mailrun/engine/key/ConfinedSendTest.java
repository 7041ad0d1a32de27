package dev.mailrun.engine.key;

import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_RELEASE;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_SUBSCRIBE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_MOVED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PERMISSION_DENIED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.TestRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.SendEventEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends to a key by a handler or a client whose token has a prefix. */
class ConfinedSendTest extends KeyTestBase {
  private static final String PREFIX = "eu/";

  private void beginSend() {
    var send =
        SendEventEntry.newBuilder()
            .setKey(KEY)
            .setName("scan")
            .setBuffer(true)
            .setCallerPrefix(PREFIX);
    run.commit(Commands.createCommit(HistoryEntry.newBuilder().setSendEvent(send).build()));
  }

  private SendEventEntry sendFromHandler() {
    beginSend();
    return finish(run).getSendEvent();
  }

  @Test
  void handlerReachesOnlyAHolderInsideItsPrefix() {
    TestRun outside = startMember("us/1", KEY_OPERATION_CLAIM);
    SendEventEntry refused = sendFromHandler();
    outside.complete();
    startMember("eu/1", KEY_OPERATION_CLAIM);
    SendEventEntry accepted = sendFromHandler();

    assertThat(refused.getResult()).isEqualTo(RESULT_CODE_PERMISSION_DENIED);
    assertThat(refused.getRunId()).isEmpty();
    assertThat(outside.listEvents()).isEmpty();
    assertThat(accepted.getResult()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(accepted.getRunId()).isEqualTo("eu/1");
  }

  @Test
  void oneSubscriberOutsideThePrefixRefusesTheSendForAll() {
    TestRun inside = startMember("eu/1", KEY_OPERATION_SUBSCRIBE);
    TestRun outside = startMember("europe", KEY_OPERATION_SUBSCRIBE);
    assertThat(sendFromHandler().getResult()).isEqualTo(RESULT_CODE_PERMISSION_DENIED);
    assertThat(inside.listEvents()).isEmpty();

    perform(outside, KEY_OPERATION_RELEASE);

    assertThat(sendFromHandler().getResult()).isEqualTo(RESULT_CODE_QUEUED);
    assertThat(inside.listEvents()).hasSize(1);
    assertThat(outside.listEvents()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedAttemptOfARefusedSendIsNotQueued(boolean hasOtherSubscriber) {
    TestRun outside = startMember("us/1", KEY_OPERATION_SUBSCRIBE);
    if (hasOtherSubscriber) {
      startMember("eu/1", KEY_OPERATION_SUBSCRIBE);
    }
    Command attempt = route("r1", true).toBuilder().setCallerPrefix(PREFIX).build();
    assertThat(partition.apply(attempt).getCode()).isEqualTo(RESULT_CODE_PERMISSION_DENIED);

    perform(outside, KEY_OPERATION_RELEASE);

    assertThat(partition.apply(attempt).getCode()).isEqualTo(RESULT_CODE_KEY_MOVED);
  }

  @Test
  void bufferedSendWhoseAnswerWasLostIsNotReportedAsRefused() {
    beginSend();
    partition.apply(run.peekDelivery().command());
    TestRun outside = startMember("us/1", KEY_OPERATION_CLAIM);

    SendEventEntry recorded = finish(run).getSendEvent();

    assertThat(outside.listEvents()).hasSize(1);
    assertThat(recorded.getResult()).isIn(RESULT_CODE_QUEUED, RESULT_CODE_ACCEPTED);
    assertThat(recorded.getRunId()).isEmpty();
  }
}
