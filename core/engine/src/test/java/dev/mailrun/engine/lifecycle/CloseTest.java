package dev.mailrun.engine.lifecycle;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DISCARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLING;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_CANCELLED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_EVENTS;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_OPEN;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CloseMailboxEntry;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.RunDescription;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CloseTest extends EngineTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void terminationInAWaitIsNoRequestToCancel(boolean isCancelled) {
    run.openWait(createWait("a").setShielded(true));
    if (isCancelled) {
      run.cancel();
    }
    run.terminate();

    assertThat(run.describe().getCancelRequested()).isEqualTo(isCancelled);
  }

  @Test
  void eventThatRacesTheCompletionBecomesADeadLetter() {
    CommitTask.Builder completion = run.addFence(createCommit().setComplete(createPayload("done")));
    run.send("a", "r1");

    assertThat(run.apply(Command.newBuilder().setCommit(completion)).getRunStatus())
        .isEqualTo(RUN_STATUS_COMPLETED);
    assertThat(partition.listDeadLetters(10))
        .extracting(DeadLetter::getRunId, letter -> letter.getEvent().getReferenceId())
        .containsExactly(tuple("order-17", "r1"));
    assertThat(partition.closedRunIds).containsExactly("order-17");
  }

  @Test
  void failedRunRefusesFurtherCommands() {
    run.commit(createCommit().setFail(Failure.newBuilder().setMessage("no carrier")));

    assertThat(List.of(run.send("a", "r1"), run.cancel(), run.terminate(), run.resume()))
        .extracting(CommandResult::getCode, CommandResult::getRunStatus)
        .containsOnly(tuple(RESULT_CODE_RUN_CLOSED, RUN_STATUS_FAILED));
    assertThat(run.describe().getFailure().getMessage()).isEqualTo("no carrier");
  }

  @Test
  void discardedNamesAreNotDeadLetters() {
    run.setUnreadEventPolicy("", "scan", "scan");
    run.send("scan", "r1");
    run.send("payment", "r2");
    run.complete();

    assertThat(run.getEventStates())
        .containsExactly(EVENT_STATE_DISCARDED, EVENT_STATE_DEAD_LETTER);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(1);
    assertThat(run.acknowledge(1).getCode()).isEqualTo(RESULT_CODE_EVENT_NOT_FOUND);
  }

  @Test
  void acknowledgementIsIdempotent() {
    run.send("a", "r1");
    run.send("a", "r2");
    assertThat(run.acknowledge(1).getCode()).isEqualTo(RESULT_CODE_EVENT_NOT_FOUND);
    run.complete();

    assertThat(
            List.of(run.acknowledge(1), run.acknowledge(1), run.acknowledge(0), run.acknowledge(3)))
        .extracting(CommandResult::getCode)
        .containsExactly(
            RESULT_CODE_OK,
            RESULT_CODE_OK,
            RESULT_CODE_EVENT_NOT_FOUND,
            RESULT_CODE_EVENT_NOT_FOUND);
    assertThat(partition.listDeadLetters(10))
        .extracting(letter -> letter.getEvent().getSequence())
        .containsExactly(2L);
    assertThat(partition.deadLetterCount).isEqualTo(1);
  }

  @Test
  void terminationReclaimsAnOutcomeThatNoCommitFollowed() {
    run.send("a", "r1");
    run.openWait(createWait("a"));
    run.openWait(createWait("a"));
    run.send("a", "r2");
    run.commit(createCommit().setStatusValue(createPayload("about to book")));
    run.terminate();

    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_READ, EVENT_STATE_DEAD_LETTER);
    assertThat(partition.listDeadLetters(10)).hasSize(1);
    assertThat(run.describe())
        .extracting(RunDescription::getStatus, RunDescription::getTerminated)
        .containsExactly(RUN_STATUS_CANCELLED, true);
  }

  @Test
  void terminationRemovesTheTimer() {
    run.openWait(createWait("a").setTimeoutMs(10));
    run.terminate();
    partition.now += 10;

    assertThat(partition.findDueRunIds(Table.TIMERS)).isEmpty();
    assertThat(run.buildTask(0, 0)).isNull();
  }

  @Test
  void handlerClosesItsMailboxAndReadsEverythingUnread() {
    run.send("a", "r1");
    run.send("b", "r2");
    run.send("c", "r3");
    run.openWait(createWait("b"));

    CloseMailboxEntry outcome = run.closeMailbox().getResolvedEntry().getCloseMailbox();

    assertThat(outcome.getEventsList())
        .extracting(MailboxEvent::getSequence)
        .containsExactly(1L, 3L);
    assertThat(outcome.getHasMore()).isFalse();
    assertThat(run.send("a", "r4").getCode()).isEqualTo(RESULT_CODE_RUN_CLOSED);
    run.complete();
    assertThat(run.getEventStates()).containsOnly(EVENT_STATE_READ);
  }

  @Test
  void cancellationEndsTheOpenWaitAndAllowsCompensation() {
    run.send("b", "r1");
    run.openWait(createWait("a"));

    assertThat(run.cancel().getRunStatus()).isEqualTo(RUN_STATUS_CANCELLING);
    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_CANCELLED);
    assertThat(run.send("a", "r2").getCode()).isEqualTo(RESULT_CODE_RUN_CLOSED);

    run.openWait(createWait("a").setTimeoutMs(10));
    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_CANCELLED);
    run.openWait(createWait().setTimeoutMs(10));
    run.cancel();
    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_OPEN);

    partition.now += 10;
    assertThat(run.complete().getRunStatus()).isEqualTo(RUN_STATUS_CANCELLED);
    assertThat(run.describe().getResult()).isEqualTo(createPayload("the result"));
    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_DEAD_LETTER);
  }

  @Test
  void eventsAcceptedBeforeTheCancellationReachTheHandler() {
    run.openWait(createWait("a"));
    run.send("a", "r1");
    run.send("a", "r2");
    run.cancel();
    run.openWait(createWait("a"));
    run.openWait(createWait().setTimeoutMs(10));

    assertThat(run.readHistory())
        .extracting(entry -> entry.getWait().getResolution())
        .containsExactly(WAIT_RESOLUTION_EVENTS, WAIT_RESOLUTION_EVENTS, WAIT_RESOLUTION_CANCELLED);
  }

  @Test
  void overdueWaitTimesOutBeforeTheCancellation() {
    run.openWait(createWait("a").setTimeoutMs(10));
    partition.now += 10;
    run.cancel();

    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_TIMEOUT);
  }

  @Test
  void runThatEndsBeforeTheCancellationIsDeliveredCompletes() {
    run.cancel();

    assertThat(run.complete().getRunStatus()).isEqualTo(RUN_STATUS_COMPLETED);
    assertThat(run.describe().hasFailure()).isFalse();
  }

  @Test
  void continueAsNewAfterTheDeliveryClosesTheRun() {
    run.openWait(createWait("a"));
    run.cancel();

    assertThat(run.continueAsNew().getRunStatus()).isEqualTo(RUN_STATUS_CANCELLED);
  }
}
