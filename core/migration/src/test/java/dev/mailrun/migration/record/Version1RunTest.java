package dev.mailrun.migration.record;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DISCARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_FORWARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.CodecMarks;
import dev.mailrun.engine.store.Table;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DeadLetterCause;
import dev.mailrun.protocol.DeadLetterDetail;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SlotRange;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs that state machine version 1 left behind continue at the current version. */
class Version1RunTest extends EngineTestBase {
  @Override
  @BeforeEach
  protected void startRun() {
    partition = EarlierPartitions.createPartition(mode, 1);
    run = partition.startRun("order-17");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void readEventIsADeadLetterOfARunThatFailsLater(int stepCount) {
    readEvent("r1");
    readEvent("r2");
    for (int index = 0; index < stepCount; index++) {
      run.commit(createCommit(createStep("charge", "done")));
    }
    run.openWait(createWait().setTimeoutMs(0));
    upgradePartition();
    run.fail();

    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_READ, EVENT_STATE_DEAD_LETTER);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(1);
    DeadLetterDetail detail = partition.listDeadLetters(10).getFirst().getEvent().getDeadLetter();
    assertThat(detail.getCause()).isEqualTo(DeadLetterCause.DEAD_LETTER_CAUSE_UNFINISHED);
    assertThat(detail.getCompletedSteps().getCount()).isEqualTo(stepCount);
  }

  @Test
  void readEventIsADeadLetterOfALaterGenerationThatIsTerminated() {
    readEvent("r1");
    upgradePartition();
    run.continueAsNew();
    partition.runBackgroundWork();
    run.terminate();

    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_DEAD_LETTER);
    assertThat(run.getEvent(1).getPayload())
        .isEqualTo(CodecMarks.markIf(true, createPayload("payload of r1")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readEventIsADeadLetterAfterManyLaterEntries(boolean isSealed) {
    readEvent("r1");
    run.commit(createCommit(createStep("charge", "done")));
    commitManySteps();
    partition.setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder().setHistoryRetentionMs(1).setRunRetentionMs(1));
    if (isSealed) {
      run.purge();
      while (run.getDueTime(Table.RETENTION) <= partition.now) {
        run.purge();
      }
    }
    run.fail();
    partition.now += 1_000;
    partition.runBackgroundWork();

    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_DEAD_LETTER);
    assertThat(run.getEvent(1).getPayload())
        .isEqualTo(CodecMarks.markIf(true, createPayload("payload of r1")));
    DeadLetterDetail detail = partition.listDeadLetters(10).getFirst().getEvent().getDeadLetter();
    assertThat(detail.getCompletedSteps().getCount()).isEqualTo(17_001);
    assertThat(detail.getCompletedSteps().getNamesList()).startsWith("charge", "poll");
    assertThat(run.describe().getHistoryPurged()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readEventOutlivesAGenerationWithManyLaterEntries(boolean isTerminatedDuringSearch) {
    readEvent("r1");
    commitManySteps();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(10_000));
    run.continueAsNew();
    assertThat(run.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_RUNNING);
    assertThat(run.send("payment", "r2").getSequence()).isEqualTo(2);
    if (!isTerminatedDuringSearch) {
      partition.runBackgroundWork();
      assertThat(partition.findDueRunIds(Table.RUNNABLE)).containsExactly("order-17");
      assertThat(run.buildTask(0, 0).getHistoryLength()).isZero();
    }
    run.terminate();
    partition.runBackgroundWork();

    assertThat(partition.listDeadLetters(10)).hasSize(2);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(2);
    assertThat(run.getEvent(1).getPayload())
        .isEqualTo(CodecMarks.markIf(true, createPayload("payload of r1")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyPageOfALongCloseMailboxHasDeadLetters(boolean continuesAsNew) {
    int pageCount = 18;
    var payload = createPayload("x".repeat(Limits.PAGE_BYTES));
    for (int index = 0; index < pageCount; index++) {
      run.send(createSend("payment", "r" + index).setPayload(payload));
    }
    while (run.closeMailbox().getResolvedEntry().getCloseMailbox().getHasMore()) {}
    upgradePartition();
    if (continuesAsNew) {
      run.continueAsNew();
    }
    run.terminate();
    partition.runBackgroundWork();

    assertThat(partition.listDeadLetters(100)).hasSize(pageCount);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(pageCount);
    assertThat(run.getEvent(1).getPayload().getData().size()).isEqualTo(Limits.PAGE_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "3, 3", "3, 2"})
  void everyPageOfACloseMailboxAcrossTheUpgradeHasDeadLetters(int nextVersion, int readPageCount) {
    var payload = createPayload("x".repeat(Limits.PAGE_BYTES));
    for (int index = 0; index < 3; index++) {
      run.send(createSend("payment", "r" + index).setPayload(payload));
    }
    run.closeMailbox();
    partition.setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(nextVersion));
    for (int index = 1; index < readPageCount; index++) {
      run.closeMailbox();
    }
    upgradePartition();
    run.terminate();
    partition.runBackgroundWork();

    assertThat(partition.listDeadLetters(10)).hasSize(3);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(3);
  }

  /** Each digit of {@code pageVersions} is the state machine version that records one page. */
  @ParameterizedTest
  @CsvSource({
    "1, refund",
    "13, ''",
    "23, refund",
    "2, ''",
    "1111111, ''",
    "1112233, refund",
    "2222222, refund"
  })
  void terminationDuringACloseMailboxAcrossTheUpgradeAppliesTheUnreadEventPolicy(
      String pageVersions, String followUpWorkflow) {
    run.setUnreadEventPolicy(followUpWorkflow, "scan");
    int eventCount = pageVersions.length() * Limits.MAX_OUTCOME_EVENTS + 200;
    for (int index = 1; index <= eventCount; index++) {
      run.send(index % 100 == 1 ? "payment" : "scan", "r" + index);
    }
    for (int index = 0; index < pageVersions.length(); index++) {
      partition.setPolicy(
          PartitionEngine.DEFAULT_POLICY.toBuilder()
              .setStateMachineVersion(pageVersions.charAt(index) - '0'));
      run.closeMailbox();
    }
    upgradePartition();
    run.terminate();
    boolean forwards = !followUpWorkflow.isEmpty();
    if (forwards) {
      assertThat(run.getEventStates()).doesNotContain(EVENT_STATE_DEAD_LETTER);
      assertThat(run.describe().getUnreadCount()).isPositive();
    }
    partition.runBackgroundWork();

    int paymentCount = eventCount / 100;
    EventState retainedState = forwards ? EVENT_STATE_FORWARDED : EVENT_STATE_DEAD_LETTER;
    for (MailboxEvent event : run.listEvents()) {
      assertThat(event.getState())
          .isEqualTo(event.getName().equals("scan") ? EVENT_STATE_DISCARDED : retainedState);
    }
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(forwards ? 0 : paymentCount);
    assertThat(partition.listDeadLetters(100)).hasSize(forwards ? 0 : paymentCount);
    if (forwards) {
      TestRun followUp = partition.getRun(run.describe().getFollowUpRunId());
      assertThat(followUp.listEvents()).hasSize(paymentCount);
      assertThat(followUp.getEvent(1).getPayload())
          .isEqualTo(CodecMarks.markIf(true, createPayload("payload of r1")));
    }
  }

  @Test
  void searchReadsNoEventOfAnEarlierWait() {
    for (int index = 1; index <= 1_000; index++) {
      run.send("payment", "r" + index);
      if (index % 10 == 0) {
        run.openWait(createWait("payment").setMaxEvents(10));
      }
    }

    assertThat(countReadsOfContinueAsNew()).isLessThan(100);
  }

  @Test
  void oneCommandSearchesABoundedNumberOfBytes() {
    readEvent("r1");
    for (int index = 0; index < 40; index++) {
      run.commit(createCommit(createStep("render", "x".repeat(Limits.PAGE_BYTES))));
    }

    assertThat(countReadsOfContinueAsNew()).isLessThan(20);
  }

  private long countReadsOfContinueAsNew() {
    upgradePartition();
    partition.restart(SlotRange.ALL);
    partition.store.readCount = 0;
    run.continueAsNew();
    return partition.store.readCount;
  }

  private void commitManySteps() {
    for (int index = 0; index < 17; index++) {
      run.commit(createCommit().addAllEntries(Collections.nCopies(1_000, createStep("poll", ""))));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, Limits.MAX_OUTCOME_EVENTS + 1})
  void drainedEventsAreDeadLettersOfARunThatIsTerminatedLater(int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      run.send("payment", "r" + index);
    }
    while (run.closeMailbox().getResolvedEntry().getCloseMailbox().getHasMore()) {}
    run.openWait(createWait().setTimeoutMs(60_000));
    upgradePartition();
    run.terminate();

    assertThat(partition.listDeadLetters(100)).hasSize(eventCount);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(eventCount);
  }

  @Test
  void eventBeforeTheLastEventWaitIsNoDeadLetter() {
    readEvent("r1");
    run.openWait(createWait("payment"));
    upgradePartition();
    run.terminate();

    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_READ);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadLetterKeepsAPayloadThatWasSealedAfterTheUpgrade(boolean continuesAsNew) {
    TestRun target = partition.startRun("target");
    run.send(createSend("payment", "r1").setPayload(createPayload("amount 17")));
    run.openWait(createWait("payment"));
    for (int index = 0; index < 600; index++) {
      run.commit(createCommit(createStep("charge", "done")));
    }
    upgradePartition();
    run.commit(createCommit(createStep("ship", "done")));
    partition.runBackgroundWork();
    if (continuesAsNew) {
      run.continueAsNew();
    }
    run.terminate();
    partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
    partition.runBackgroundWork();

    assertThat(resend(run, 1).getCode()).isEqualTo(ResultCode.RESULT_CODE_ACCEPTED);
    assertThat(target.getEvent(1).getPayload())
        .isEqualTo(CodecMarks.markIf(true, createPayload("amount 17")));
  }

  private CommandResult resend(TestRun source, long sequence) {
    var request =
        ResendDeadLetter.newBuilder()
            .setSequence(sequence)
            .setTargetRunId("target")
            .setForce(true)
            .setRequestToken(1);
    source.resend(request);
    partition.runBackgroundWork();
    return source.resend(request);
  }

  private void readEvent(String referenceId) {
    run.send("payment", referenceId);
    run.openWait(createWait("payment"));
  }

  private void upgradePartition() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
  }
}
