package dev.mailrun.migration.record;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.item.CodecMarks;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.Task;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker learns of every event and input that an SDK before 0.4.0 may have encoded. */
class CodecMarksTest extends EngineTestBase {
  private static final Payload DEPENDENT_PAYLOAD =
      createPayload("500").toBuilder().setNeedsCurrentCodec(true).build();

  @Override
  @BeforeEach
  protected void startRun() {
    partition = EarlierPartitions.createPartition(mode, 3);
    run = partition.getRun("order-17");
    run.start(createStart("order").setInput(createPayload("input")));
    run.send("payment", "before version 4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskNamesWhatWasStoredBeforeVersion4(boolean isRestored) {
    if (isRestored) {
      var rows = partition.exportRows();
      partition = EarlierPartitions.createPartition(mode, 4);
      partition.restoreRows(rows, 3);
      run = partition.getRun("order-17");
    } else {
      switchToVersion4();
    }

    for (String referenceId : List.of("r2", "r3")) {
      Task.Builder task = run.buildTask(0, 0);
      assertThat(task.getUnmarkedEventCount()).isEqualTo(1);
      assertThat(task.getInput().getCodecUnknown()).isTrue();
      run.send("payment", referenceId);
    }
  }

  @Test
  void readsMarkWhatWasStoredBeforeVersion4() {
    switchToVersion4();
    assertThat(run.describe().getInput().getCodecUnknown()).isTrue();
    run.send("payment", "r2");

    assertThat(run.getEvent(1).getPayload().getCodecUnknown()).isTrue();
    assertThat(run.getEvent(2).getPayload().getCodecUnknown()).isFalse();
  }

  @Test
  void onlyAMarkedSendOfVersion4KeepsAMarkAndItIsNoConflict() {
    switchToVersion4();
    run = partition.getRun("new");
    run.start(createStart("order").setInput(createPayload("input")));
    run.send("payment", "r1");
    sendWithMark(run, "r2");

    Task.Builder task = run.buildTask(0, 0);
    assertThat(task.getUnmarkedEventCount()).isZero();
    assertThat(task.getInput().getCodecUnknown()).isFalse();
    assertThat(List.of(sendWithMark(run, "r1"), run.send("payment", "r2")))
        .allMatch(result -> result.getCode() == RESULT_CODE_DUPLICATE && !result.getConflict());
    run.openWait(createWait("payment").setMaxEvents(2));
    assertThat(run.getLastWait().getEventsList())
        .extracting(event -> event.getPayload().getCodecUnknown())
        .containsExactly(false, true);
  }

  @Test
  void version3AcceptsAMarkAndStoresTheSameRows() {
    TestPartition marked = EarlierPartitions.createPartition(mode, 3);
    TestRun markedRun = marked.getRun("order-17");
    var start = Command.newBuilder().setRunId("order-17");
    start.setStart(createStart("order").setInput(createPayload("input")));
    Command markedStart = CodecMarks.markCommand(start.build());

    marked.apply(markedStart);
    sendWithMark(markedRun, "before version 4");

    assertThat(marked.exportRows()).isEqualTo(partition.exportRows());
  }

  @Test
  void forwardsHaveTheMarksOfTheirEvents() {
    switchToVersion4();
    run.send("payment", "r2");
    sendWithMark(run, "r3");
    run.setUnreadEventPolicy("refund");
    run.complete();

    List<SendEvent> forwards = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      forwards.add(run.getNextDelivery().command().getSend());
      run.deliverNext();
    }

    assertThat(forwards.getFirst().getStart().getInput().getCodecUnknown()).isTrue();
    assertThat(forwards)
        .extracting(send -> send.getPayload().getCodecUnknown())
        .containsExactly(true, false, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void resendHasTheMarkOfItsDeadLetter(int sequence) {
    switchToVersion4();
    run.send("payment", "r2");
    run.complete();

    run.resend(
        ResendDeadLetter.newBuilder()
            .setSequence(sequence)
            .setTargetRunId("target")
            .setStartWorkflow("refund")
            .setRequestToken(1));

    assertThat(run.getNextDelivery().command().getSend().getPayload().getCodecUnknown())
        .isEqualTo(sequence == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void valuesThatAHandlerWritesAreMarkedUnlessItHasTheCurrentCodec(int codecVersion) {
    switchToVersion4();
    partition.startRun("target");
    run.commit(createCommitWithCodec(codecVersion));
    List<Boolean> marks = new ArrayList<>();

    run.sendToRun("target", "payment");
    marks.add(run.getNextDelivery().command().getSend().getPayload().getCodecUnknown());
    run.deliverNext();
    run.startChild("child");
    marks.add(run.getNextDelivery().command().getStart().getInput().getCodecUnknown());
    run.deliverNext();
    TestRun child = partition.getRun("child");
    child.commit(createCommitWithCodec(codecVersion).setComplete(createPayload("result")));
    marks.add(child.getNextDelivery().command().getSend().getPayload().getCodecUnknown());
    run.commit(createCommit().setContinueAsNew(createPayload("next input")));
    marks.add(run.buildTask(0, 0).getInput().getCodecUnknown());

    assertThat(marks).containsOnly(codecVersion == 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void eventThatNeedsTheCurrentCodecEndsTheTaskOfAnEarlierWorker(int codecVersion) {
    switchToVersion4();
    run.commit(createCommitWithCodec(codecVersion));
    run.apply(createDependentSend());

    CommandResult result = run.openWait(createWait("price"));

    assertThat(result.getTaskContinues()).isEqualTo(codecVersion == 4);
    assertThat(result.hasResolvedEntry()).isEqualTo(codecVersion == 4);
    assertThat(getMinWorkerProtocolVersion()).isEqualTo(4);
    assertThat(run.getLastWait().getEvents(0).getPayload().getNeedsCurrentCodec()).isTrue();
  }

  @Test
  void resultThatNeedsTheCurrentCodecKeepsEarlierWorkersFromTheParent() {
    switchToVersion4();
    run.commit(createCommitWithCodec(3));
    run.startChild("child");
    run.deliverNext();
    TestRun child = partition.getRun("child");
    child.commit(createCommitWithCodec(4).setComplete(DEPENDENT_PAYLOAD));
    assertThat(getMinWorkerProtocolVersion()).isEqualTo(3);

    child.deliverNext();

    assertThat(getMinWorkerProtocolVersion()).isEqualTo(4);
  }

  private int getMinWorkerProtocolVersion() {
    return partition.callPinned(run.runId(), RunHandle::getMinWorkerProtocolVersion);
  }

  private static Command.Builder createDependentSend() {
    return Command.newBuilder().setSend(createSend("price", "p1").setPayload(DEPENDENT_PAYLOAD));
  }

  private static CommitTask.Builder createCommitWithCodec(int version) {
    return createCommit().setCodec(CodecRecord.newBuilder().setVersion(version));
  }

  private static CommandResult sendWithMark(TestRun receiver, String referenceId) {
    var command = Command.newBuilder().setSend(createSend("payment", referenceId));
    return receiver.apply(CodecMarks.markCommand(command.build()).toBuilder());
  }

  private void switchToVersion4() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(4));
  }
}
