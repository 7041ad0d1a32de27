package dev.mailrun.engine.send;

import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SendTest extends EngineTestBase {
  @Test
  void acceptedEventsGetConsecutiveSequences() {
    assertThat(
            List.of(
                run.send("a", "r1"), run.send("b", "r2"), run.send("a", "r1"), run.send("a", "r3")))
        .extracting(CommandResult::getCode, CommandResult::getSequence)
        .containsExactly(
            tuple(RESULT_CODE_ACCEPTED, 1L),
            tuple(RESULT_CODE_ACCEPTED, 2L),
            tuple(RESULT_CODE_DUPLICATE, 1L),
            tuple(RESULT_CODE_ACCEPTED, 3L));
  }

  @ParameterizedTest
  @CsvSource({
    "a, payload of r1, false",
    "b, payload of r1, true",
    "a, payload of r2, true",
    "a, '', true"
  })
  void duplicateReportsConflictAndKeepsTheOriginal(String name, String payload, boolean conflict) {
    run.send("a", "r1");

    CommandResult result = run.send(createSend(name, "r1").setPayload(createPayload(payload)));

    assertThat(result.getCode()).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(result.getConflict()).isEqualTo(conflict);
    assertThat(run.listEvents()).hasSize(1);
    assertThat(run.getEvent(1).getPayload()).isEqualTo(createPayload("payload of r1"));
  }

  @Test
  void referenceIdsAreComparedWholeAndPerRun() {
    run.send("a", "r10");

    assertThat(run.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(run.send("a", "R1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(partition.startRun("order-1").send("a", "r1").getCode())
        .isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void duplicateIsAnsweredAfterTheRunClosed() {
    run.send("a", "r1");
    run.complete();

    assertThat(run.send("a", "r1"))
        .extracting(CommandResult::getCode, CommandResult::getSequence, CommandResult::getRunStatus)
        .containsExactly(RESULT_CODE_DUPLICATE, 1L, RUN_STATUS_COMPLETED);
    assertThat(run.send("a", "r2").getCode()).isEqualTo(RESULT_CODE_RUN_CLOSED);
  }

  @Test
  void sendToUnknownRunDoesNotUseItsReferenceId() {
    assertThat(partition.getRun("later").send("a", "r1").getCode())
        .isEqualTo(RESULT_CODE_RUN_NOT_FOUND);

    assertThat(partition.startRun("later").send("a", "r1").getCode())
        .isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void sendWithStartIsIdempotent() {
    TestRun other = partition.getRun("other");

    assertThat(other.send(createSend("a", "r1").setStart(createStart("first"))).getCode())
        .isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(other.send(createSend("a", "r1").setStart(createStart("first"))).getCode())
        .isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(other.send(createSend("a", "r2").setStart(createStart("second"))).getSequence())
        .isEqualTo(2);
    assertThat(other.describe().getWorkflow()).isEqualTo("first");
  }

  @Test
  void refusedSendWithStartStartsNothing() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(10));
    TestRun other = partition.getRun("other");

    assertThat(other.send(createSend("a", "r1").setStart(createStart("shipment"))).getCode())
        .isEqualTo(RESULT_CODE_QUOTA_EXCEEDED);
    assertThat(other.exists()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"image/png", "application/octet-stream", ""})
  void payloadKeepsItsBytesAndContentType(String contentType) {
    byte[] data = new byte[Limits.MAX_PAYLOAD_BYTES];
    new Random(1).nextBytes(data);
    Payload payload =
        Payload.newBuilder().setData(ByteString.copyFrom(data)).setContentType(contentType).build();

    run.send(createSend("a/b%c+d: é", "r1").setPayload(payload));

    assertThat(
            run.openWait(createWait("a/b%c+d: é"))
                .getResolvedEntry()
                .getWait()
                .getEvents(0)
                .getPayload())
        .isEqualTo(payload);
  }

  @Test
  void quotaRefusesOnlyNewEvents() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(100));
    run.send("a", "r1");
    run.send("a", "r2");

    assertThat(run.send("a", "r3").getCode()).isEqualTo(RESULT_CODE_QUOTA_EXCEEDED);
    assertThat(run.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(run.openWait(createWait("a")).getTaskContinues()).isTrue();
    assertThat(run.complete().getRunStatus()).isEqualTo(RUN_STATUS_COMPLETED);
  }

  @Test
  void continueAsNewReleasesTheQuotaOfReadEvents() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(100));
    run.send("a", "r1");
    run.send("a", "r2");
    run.openWait(createWait("a"));
    run.continueAsNew();

    assertThat(run.send("a", "r3").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(run.send("a", "r4").getCode()).isEqualTo(RESULT_CODE_QUOTA_EXCEEDED);
  }

  @Test
  void quotaRefusalStatesWhetherTheSendWouldFitAlone() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(1_000));
    var send = createSend("a", "r1").setPrecedingBytes(2_000);

    assertThat(run.send(send).getExceedsQuotaAlone()).isFalse();
    send.getPayloadBuilder().setData(ByteString.copyFrom(new byte[1_000]));
    assertThat(run.send(send).getExceedsQuotaAlone()).isTrue();
  }

  @Test
  void quotaRefusesASendBehindOneThatDoesNotFit() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(1_000));

    assertThat(run.send(createSend("a", "r1").setPrecedingBytes(2_000)).getCode())
        .isEqualTo(RESULT_CODE_QUOTA_EXCEEDED);
    assertThat(run.send(createSend("a", "r1").setPrecedingBytes(200)).getSequence()).isEqualTo(1);
  }
}
