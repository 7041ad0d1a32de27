package dev.mailrun.engine.outbox;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DISCARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_FORWARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ALREADY_EXISTS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.ChildOutcome;
import dev.mailrun.protocol.CloseMailboxEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Task;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxTest extends EngineTestBase {
  private static final String OUTCOME_NAME = Limits.CHILD_EVENT_PREFIX + "child";

  @Test
  void childOutcomeReachesTheParentOnce() throws InvalidProtocolBufferException {
    assertThat(run.startChild("child").getTaskContinues()).isFalse();
    partition.runBackgroundWork();
    assertThat(run.readHistory().getLast().getStartChild().getResult())
        .isEqualTo(RESULT_CODE_STARTED);

    run.openWait(createWait(OUTCOME_NAME));
    partition.getRun("child").complete();
    partition.runBackgroundWork();

    assertThat(run.listEvents()).hasSize(1);
    assertThat(ChildOutcome.parseFrom(run.getLastWait().getEvents(0).getPayload().getData()))
        .isEqualTo(
            ChildOutcome.newBuilder()
                .setStatus(RUN_STATUS_COMPLETED)
                .setResult(createPayload("the result"))
                .build());
  }

  @Test
  void childStartReportsAnUnrelatedRunWithItsId() {
    partition.startRun("child");
    run.startChild("child");
    partition.runBackgroundWork();

    assertThat(run.readHistory().getLast().getStartChild().getResult())
        .isEqualTo(RESULT_CODE_ALREADY_EXISTS);
  }

  @Test
  void childOutcomePassesAClosedMailboxAndIsNeverADeadLetter() {
    run.startChild("child");
    partition.runBackgroundWork();
    run.cancel();
    partition
        .getRun("child")
        .commit(createCommit().setComplete(createPayload("x".repeat(Limits.MAX_PAYLOAD_BYTES))));
    partition.runBackgroundWork();

    assertThat(run.closeMailbox().getResolvedEntry().getCloseMailbox())
        .isEqualTo(CloseMailboxEntry.getDefaultInstance());
    run.complete();
    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_DISCARDED);
    assertThat(partition.deadLetterCount).isZero();
  }

  @Test
  void childOutcomeSkipsALaterRunWithTheParentsId() {
    run.startChild("child");
    partition.runBackgroundWork();
    run.complete();
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();
    partition.startRun("order-17");

    partition.getRun("child").terminate();
    partition.runBackgroundWork();

    assertThat(run.listEvents()).isEmpty();
  }

  @Test
  void runToRunSendsAreAcceptedOnceEach() {
    TestRun receiver = partition.startRun("receiver");
    for (String receiverId : List.of("receiver", "receiver", "absent")) {
      run.sendToRun(receiverId, "a");
      partition.runBackgroundWork();
    }

    assertThat(run.readHistory())
        .extracting(
            entry -> entry.getSendEvent().getResult(), entry -> entry.getSendEvent().getSequence())
        .containsExactly(
            tuple(RESULT_CODE_ACCEPTED, 1L),
            tuple(RESULT_CODE_ACCEPTED, 2L),
            tuple(RESULT_CODE_RUN_NOT_FOUND, 0L));
    assertThat(receiver.listEvents()).hasSize(2);
  }

  @Test
  void staleCompletionDoesNotAnswerTheNextMessage() {
    partition.startRun("receiver");
    run.sendToRun("receiver", "a");
    Delivery first = run.getNextDelivery();
    run.deliverNext();
    run.sendToRun("receiver", "b");
    run.lookUpReceiver(partition);

    assertThat(run.completeDelivery(first, RunResults.RUN_NOT_FOUND).getCode())
        .isEqualTo(RESULT_CODE_TASK_LOST);
    assertThat(run.getNextDelivery().command().getSend().getName()).isEqualTo("b");
  }

  @Test
  void terminationDoesNotWithdrawACommittedSend() {
    TestRun receiver = partition.startRun("receiver");
    run.sendToRun("receiver", "a");
    run.terminate();
    partition.runBackgroundWork();

    assertThat(receiver.listEvents()).hasSize(1);
    assertThat(run.buildTask(0, 0)).isNull();
  }

  @Test
  void followUpRunStartsOnlyAfterItHasAllUnreadEvents() {
    run.setUnreadEventPolicy("refund", "scan");
    run.send("payment", "r1");
    run.send("scan", "r2");
    run.send("customs", "r3");
    run.send("tip", "r4");
    run.openWait(createWait("customs"));
    run.complete();
    TestRun followUp = partition.getRun(run.describe().getFollowUpRunId());

    run.deliverNext();
    assertThat(followUp.exists()).isTrue();
    assertThat(followUp.buildTask(0, 0)).isNull();
    run.deliverNext();

    assertThat(partition.findDueRunIds(Table.RUNNABLE)).containsExactly(followUp.runId());
    assertThat(followUp.buildTask(0, 0))
        .extracting(Task.Builder::getWorkflow, Task.Builder::getInput)
        .containsExactly("refund", createPayload("input"));
    assertThat(followUp.listEvents())
        .extracting(MailboxEvent::getReferenceId)
        .containsExactly("r1", "r4");
    assertThat(run.getEventStates())
        .containsExactly(
            EVENT_STATE_FORWARDED, EVENT_STATE_DISCARDED, EVENT_STATE_READ, EVENT_STATE_FORWARDED);
    assertThat(run.getNextDelivery()).isNull();
  }

  @Test
  void failedForwardBecomesADeadLetter() {
    run.setUnreadEventPolicy("refund");
    run.send("a", "r1");
    run.send("a", "r2");
    run.complete();
    run.deliverNext();
    partition.getRun(run.describe().getFollowUpRunId()).cancel();
    partition.runBackgroundWork();

    assertThat(run.getEventStates())
        .containsExactly(EVENT_STATE_FORWARDED, EVENT_STATE_DEAD_LETTER);
    assertThat(partition.listDeadLetters(10)).hasSize(1);
  }

  @Test
  void followUpRunOfTheLongestRunIdDoesNotForwardAgain() {
    TestRun source = partition.startRun("\uD83D\uDE9A".repeat(128));
    source.setUnreadEventPolicy("refund");
    source.send("a", "r1");
    source.complete();
    partition.runBackgroundWork();
    TestRun followUp = partition.getRun(source.describe().getFollowUpRunId());

    followUp.setUnreadEventPolicy("refund");
    followUp.complete();

    assertThat(followUp.getEventStates()).containsExactly(EVENT_STATE_DEAD_LETTER);
  }
}
