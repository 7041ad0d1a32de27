package dev.mailrun.engine.reset;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createDecodeFailure;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNFINISHED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_FORWARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_CLOSE_EVENT_AT;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_REPLY;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_STEP_START;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_TIME;
import static dev.mailrun.protocol.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RESET_REFUSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLING;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.EventReads;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.GetReply;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.LabelChanges;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.StartChildEntry;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResetTest extends EngineTestBase {
  private static final HistoryEntry FAILED_STEP =
      HistoryEntry.newBuilder()
          .setStep(
              StepEntry.newBuilder()
                  .setName("book")
                  .setFailure(Failure.newBuilder().setType("Rejected")))
          .build();

  private long lastToken;

  private CommandResult reset(TestRun target, ResetRun.Builder request) {
    return target.apply(Command.newBuilder().setReset(request.setRequestToken(++lastToken)));
  }

  private CommandResult reset(ResetRun.Builder request) {
    return reset(run, request);
  }

  private static ResetRun.Builder atPosition(int position) {
    return ResetRun.newBuilder().setPosition(position);
  }

  @Test
  @ExpectedToFail(
      reason = "journal/bugs/step-with-many-attempts-cannot-be-reset.md",
      messagePattern = "A reset reads at most")
  void stepWithMoreAttemptsThanAResetReadsCanBeRepeated() {
    HistoryEntry.Builder attempt = FAILED_STEP.toBuilder();
    attempt.getStepBuilder().setWillRetry(true);
    for (int count = 0; count < HistoryTail.MAX_ITEM_COUNT / 2 + 100; count++) {
      run.commit(createCommit(attempt.build()));
      run.openWait(WaitEntry.newBuilder().setTimeoutMs(0).setRetriedStep("book"));
    }
    failAtStep();

    CommandResult result = reset(ResetRun.newBuilder());

    assertThat(result.getCode()).as(result.getMessage()).isEqualTo(RESULT_CODE_OK);
  }

  private void failAtStep() {
    run.commit(createCommit(FAILED_STEP));
    run.fail();
  }

  private static HistoryEntry createMarker(MarkerKind kind, String name, long value) {
    return HistoryEntry.newBuilder()
        .setMarker(MarkerEntry.newBuilder().setKind(kind).setName(name).setValue(value))
        .build();
  }

  private void assertRefused(TestRun target, ResetRun.Builder request, String reason) {
    RunDescription before = target.describe();
    CommandResult result = reset(target, request);
    assertThat(result.getCode()).isEqualTo(RESULT_CODE_RESET_REFUSED);
    assertThat(result.getMessage()).contains(reason);
    assertThat(target.describe()).isEqualTo(before);
  }

  private void assertNeedsForce(ResetRun.Builder request, String reason) {
    assertRefused(run, request, reason);
    assertThat(reset(request.setForce(true)).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(run.describe().getStatus()).isEqualTo(RUN_STATUS_RUNNING);
  }

  private List<Long> readAll(String name) {
    run.openWait(createWait(name).setMaxEvents(1_000).setTimeoutMs(0));
    return run.getLastSequences();
  }

  @Test
  void discardsTheFailedStepAndWithdrawsTheDeadLetters() {
    run.send("payment", "p1");
    run.send("customs", "c1");
    run.openWait(createWait("payment"));
    failAtStep();
    assertThat(partition.listDeadLetters(10)).hasSize(2);

    assertThat(reset(ResetRun.newBuilder()).getResetPosition()).isEqualTo(1);

    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_READ, EVENT_STATE_UNREAD);
    assertThat(partition.listDeadLetters(10)).isEmpty();
    assertThat(run.describe().getResets(0).getFailure().getMessage()).isEqualTo("the step failed");
    assertThat(partition.findDueRunIds(Table.RUNNABLE)).containsExactly("order-17");
    assertThat(run.send("customs", "c2").getSequence()).isEqualTo(3);
    failAtStep();
    assertThat(partition.listDeadLetters(10)).hasSize(3);
  }

  @Test
  void refusesARunThatIsNotTheExpectedFailure() {
    assertRefused(run, atPosition(0), "running, not failed");
    run.fail();
    RunDescription failed = run.describe();
    assertRefused(run, ResetRun.newBuilder(), "position is required");
    assertRefused(run, atPosition(1).setForce(true), "exceeds the history length");
    assertRefused(run, atPosition(0).setInstanceId(failed.getInstanceId() + 1), "instanceId");
    assertRefused(run, atPosition(0).setClosedAt(failed.getClosedAt() + 1), "closedAt");
    assertThat(reset(atPosition(0).setDryRun(true)).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(run.describe()).isEqualTo(failed);
    partition.now += Duration.ofDays(4).toMillis();
    partition.runBackgroundWork();
    assertRefused(run, atPosition(0).setForce(true), "purged");
  }

  @Test
  void delayedAttemptsOfTheResetAndOfTheOldTaskChangeNothing() {
    CommitTask.Builder stale = run.addFence(createCommit(createStep("book", "stale")));
    failAtStep();
    var request = ResetRun.newBuilder();
    reset(request);
    assertThat(run.apply(Command.newBuilder().setCommit(stale)).getCode())
        .isEqualTo(RESULT_CODE_TASK_LOST);
    run.commit(createCommit(createStep("check", "new")));
    assertThat(run.buildTask(0, 1).getFirstPosition()).isZero();
    failAtStep();
    assertThat(run.apply(Command.newBuilder().setReset(request)).getCode())
        .isEqualTo(RESULT_CODE_OK);
    assertThat(run.describe().getStatus()).isEqualTo(RUN_STATUS_FAILED);
  }

  @Test
  void refusedDeliveryStaysRefused() {
    TestRun sender = partition.startRun("sender");
    sender.sendToRun("order-17", "payment");
    Command attempt = sender.getNextDelivery().command();
    failAtStep();
    assertThat(partition.apply(attempt).getCode()).isEqualTo(RESULT_CODE_RUN_CLOSED);
    reset(ResetRun.newBuilder());
    partition.apply(attempt);
    assertThat(run.listEvents()).isEmpty();
  }

  @Test
  void refundNeedsForce() {
    run.commit(createCommit(FAILED_STEP, createStep("refund", "done")));
    run.fail();
    assertNeedsForce(ResetRun.newBuilder(), "the completed step \"refund\" at position 1");
  }

  @Test
  void atMostOnceStepNeedsForce() {
    run.commit(createCommit(createMarker(MARKER_KIND_STEP_START, "book", 0)));
    failAtStep();
    assertNeedsForce(ResetRun.newBuilder(), "at-most-once");
    assertThat(run.readHistory()).isEmpty();
  }

  @Test
  void replyNeedsForceAndStands() {
    run.send("question", "q1");
    run.openWait(createWait("question"));
    for (String text : List.of("first", "second")) {
      HistoryEntry.Builder reply = createMarker(MARKER_KIND_REPLY, "question", 1).toBuilder();
      reply.getMarkerBuilder().setReply(createPayload(text));
      run.commit(createCommit(reply.build()));
      run.fail();
      assertNeedsForce(atPosition(1), "a reply");
    }
    assertThat(
            run.query(Query.newBuilder().setGetReply(GetReply.newBuilder().setSequence(1)))
                .getReply())
        .isEqualTo(createPayload("first"));
  }

  @Test
  void sendAndChildStartNeedForce() {
    partition.startRun("receiver");
    run.sendToRun("receiver", "note");
    run.deliverNext();
    run.startChild("leg");
    run.deliverNext();
    run.fail();
    assertNeedsForce(atPosition(1), "the start of a child");
    run.fail();
    assertNeedsForce(atPosition(0), "a send");
  }

  @Test
  void timeoutNeedsForceAndReopensOnlyTheNamesThatItClosed() {
    run.openWait(createWait("a").setTimeoutMs(0).setCloseOnTimeout(true));
    run.commit(createCommit(createMarker(MARKER_KIND_CLOSE_EVENT_AT, "c", partition.now + 1_000)));
    run.openWait(createWait("a", "b", "c").setTimeoutMs(0).setCloseOnTimeout(true));
    run.fail();
    assertNeedsForce(atPosition(2), "a timeout");
    assertThat(run.send("a", "1").getCode()).isEqualTo(RESULT_CODE_EVENT_CLOSED);
    assertThat(run.send("b", "2").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(run.send("c", "3").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    partition.now += 1_000;
    assertThat(run.send("c", "4").getCode()).isEqualTo(RESULT_CODE_EVENT_CLOSED);
  }

  @Test
  void closedNameStaysClosedWhileAnAttemptOfARefusedSendCanArrive() {
    run.openWait(createWait("a").setTimeoutMs(0).setCloseOnTimeout(true));
    assertThat(run.send(createSend("a", "1").setDoubtMs(5_000)).getCode())
        .isEqualTo(RESULT_CODE_EVENT_CLOSED);
    run.fail();

    assertRefused(run, atPosition(0).setForce(true), "try again in 6 s");
    partition.now += 5_999;
    assertRefused(run, atPosition(0).setForce(true), "try again in 1 s");
    partition.now += 1;
    assertNeedsForce(atPosition(0), "a timeout");
  }

  @Test
  void parkedRunReopensNoNameForADelayedAttempt() {
    run.openWait(createWait("payment").setTimeoutMs(0).setCloseOnTimeout(true));
    TestRun sender = partition.startRun("sender");
    sender.sendToRun("order-17", "payment");
    Command attempt = sender.getNextDelivery().command();
    assertThat(partition.apply(attempt).getCode()).isEqualTo(RESULT_CODE_EVENT_CLOSED);
    run.send(createSend("payment", "p1").setDoubtMs(5_000));
    run.failTask(true);

    assertRefused(run, atPosition(0).setForce(true), "try again in 6 s");
    partition.now += 6_000;
    assertNeedsForce(atPosition(0), "a timeout");
    partition.apply(attempt);
    assertThat(run.listEvents()).isEmpty();
  }

  @Test
  void failedRunStaysClosedWhileAnAttemptOfARefusedSendCanArrive() {
    failAtStep();
    assertThat(run.send(createSend("a", "1").setDoubtMs(5_000)).getCode())
        .isEqualTo(RESULT_CODE_RUN_CLOSED);
    run.send(createSend("a", "2").setDoubtMs(1));

    assertRefused(run, ResetRun.newBuilder(), "try again in 6 s");
    partition.now += 6_000;
    run.send("a", "3");
    assertThat(reset(ResetRun.newBuilder()).getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void holdKeepsADeadlineThatPassedDuringTheFailure() {
    run.commit(
        createCommit(createMarker(MARKER_KIND_CLOSE_EVENT_AT, "payment", partition.now + 10)));
    failAtStep();
    partition.now += 1_000;
    reset(ResetRun.newBuilder().setHoldTimeouts(true));
    assertThat(run.send("payment", "late").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readBeforeTheDiscardedOnesIsTheLastAgain(boolean closesMailbox) {
    run.send("payment", "p1");
    if (closesMailbox) {
      run.closeMailbox();
    } else {
      run.openWait(createWait("payment"));
    }
    // More entries than one command searches.
    HistoryEntry[] markers =
        Collections.nCopies(1_000, createMarker(MARKER_KIND_TIME, "", 1))
            .toArray(HistoryEntry[]::new);
    IntStream.range(0, 5).forEach(unused -> run.commit(createCommit(markers)));
    run.commit(createCommit(createStep("book", "done")));
    run.openWait(createWait("customs").setTimeoutMs(0));
    run.fail();
    partition.runBackgroundWork();

    reset(atPosition(5_002).setForce(true));
    partition.runBackgroundWork();
    failAtStep();
    partition.now += Duration.ofDays(4).toMillis();
    partition.runBackgroundWork();

    assertThat(partition.listDeadLetters(10)).hasSize(1);
    MailboxEvent letter = run.getEvent(1);
    assertThat(letter.getDeadLetter().getCause()).isEqualTo(DEAD_LETTER_CAUSE_UNFINISHED);
    assertThat(letter.getDeadLetter().getCompletedSteps().getNamesList()).containsExactly("book");
    assertThat(letter.getPayload()).isEqualTo(createPayload("payload of p1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decodingErrorIsWithdrawnWithItsStepOnly(boolean isInStep) {
    run.send("payment", "p1");
    run.openWait(createWait("payment"));
    HistoryEntry.Builder error = createDecodeFailure(1).toBuilder();
    error.getMarkerBuilder().setName(isInStep ? EventReads.NEXT_STEP_MARKER_NAME : "payload");
    run.commit(createCommit(error.build()));
    failAtStep();

    assertThat(reset(ResetRun.newBuilder()).getResetPosition()).isEqualTo(isInStep ? 1 : 2);
    assertThat(partition.listDeadLetters(10)).hasSize(isInStep ? 0 : 1);
  }

  @Test
  void holdOfAnEarlierResetEndsWithTheFailure() {
    failAtStep();
    reset(ResetRun.newBuilder().setHoldTimeouts(true));
    failAtStep();
    reset(ResetRun.newBuilder());

    run.openWait(createWait("payment").setTimeoutMs(0));
    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_TIMEOUT);
  }

  @Test
  void labelsRevertToThePosition() {
    for (String stage : List.of("paid", "booking", "failing")) {
      CommitTask.Builder commit =
          stage.equals("failing")
              ? createCommit()
              : createCommit(createEntry(createWait().setTimeoutMs(0)));
      run.commit(commit.setLabelChanges(LabelChanges.newBuilder().addLabels("stage:" + stage)));
    }
    for (List<String> expected :
        List.of(List.of("stage:booking"), List.of("stage:paid"), List.<String>of())) {
      run.fail();
      reset(atPosition(2 - run.describe().getResetCount()));
      assertThat(run.describe().getLabelsList()).isEqualTo(expected);
    }
  }

  @Test
  void statusValueIsRemovedOnlyIfItFollowsThePosition() {
    run.commit(
        createCommit(createEntry(createWait().setTimeoutMs(0)))
            .setStatusValue(createPayload("paid")));
    failAtStep();
    reset(ResetRun.newBuilder());
    assertThat(run.describe().getCustomStatus()).isEqualTo(createPayload("paid"));

    run.commit(
        createCommit(FAILED_STEP)
            .setStatusValue(createPayload("failed"))
            .setFail(Failure.getDefaultInstance()));
    reset(ResetRun.newBuilder());
    assertThat(run.describe().hasCustomStatus()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusValueBeforeAKeptMarkerIsKept(boolean hasPosition) {
    CommitTask.Builder commit =
        createCommit(createStep("quote", "done"), createMarker(MARKER_KIND_TIME, "", 1))
            .setStatusValue(createPayload("charging"));
    run.commit(hasPosition ? commit.setStatusPosition(1) : commit);
    failAtStep();

    assertThat(reset(ResetRun.newBuilder()).getResetPosition()).isEqualTo(2);
    assertThat(run.describe().getCustomStatus()).isEqualTo(createPayload("charging"));
    run.fail();
    reset(atPosition(1));
    assertThat(run.describe().hasCustomStatus()).isFalse();
  }

  @Test
  void statusValueAfterAKeptMarkerIsRemoved() {
    run.commit(
        createCommit(createMarker(MARKER_KIND_TIME, "", 1))
            .setStatusValue(createPayload("charging"))
            .setStatusPosition(1));
    failAtStep();

    assertThat(reset(ResetRun.newBuilder()).getResetPosition()).isEqualTo(1);
    assertThat(run.describe().hasCustomStatus()).isFalse();
  }

  /** The event is inline, external or sealed, and the failed run is mutable or archived. */
  @ParameterizedTest
  @CsvSource({"5, 1, false", "60000, 1, false", "100, 300, false", "100, 300, true"})
  void readOfTheEarlierGenerationKeepsItsPayload(int size, int readCount, boolean isDrained) {
    Payload payload = createPayload("x".repeat(size));
    for (int index = 1; index <= readCount; index++) {
      run.send(createSend("payment", "p" + index).setPayload(payload));
      if (isDrained && index == readCount) {
        run.closeMailbox();
      } else {
        run.openWait(createWait("payment"));
      }
    }
    run.continueAsNew();
    run.commit(createCommit(createStep("book", "done")));
    for (int index = 0; index < readCount; index++) {
      run.openWait(createWait("customs").setTimeoutMs(0));
    }
    failAtStep();
    partition.now += Duration.ofDays(1).toMillis();
    partition.runBackgroundWork();
    reset(atPosition(2).setForce(true));
    failAtStep();
    assertThat(run.describe().getDeadLetterCount()).as("after a kept wait").isZero();

    assertThat(reset(atPosition(1).setForce(true)).getCode()).isEqualTo(RESULT_CODE_OK);
    failAtStep();
    partition.runBackgroundWork();

    assertThat(run.describe().getDeadLetterCount()).isOne();
    assertThat(run.getEvent(readCount).getState()).isEqualTo(EVENT_STATE_DEAD_LETTER);
    assertThat(run.getEvent(readCount).getPayload().getData()).isEqualTo(payload.getData());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumeKeepsAStepWhoseUndecodableEventIsResent(boolean isDelivered) {
    partition.startRun("other");
    run.send("payment", "p1");
    run.openWait(createWait("payment"));
    HistoryEntry.Builder error = createDecodeFailure(1).toBuilder();
    error.getMarkerBuilder().setName(EventReads.NEXT_STEP_MARKER_NAME);
    run.commit(createCommit(error.build(), FAILED_STEP));
    run.apply(
        Command.newBuilder()
            .setFailTask(
                FailTask.newBuilder()
                    .setInstanceId(run.describe().getInstanceId())
                    .setPosition(3)
                    .setPark(true)
                    .setReplacesFailure(true)
                    .setCause(Failure.newBuilder().setType("Rejected"))));
    run.resend(
        ResendDeadLetter.newBuilder()
            .setSequence(1)
            .setTargetRunId("other")
            .setForce(true)
            .setRequestToken(1));
    if (isDelivered) {
      run.deliverNext();
    }

    CommandResult result = run.apply(Command.newBuilder().setResume(ResumeRun.newBuilder()));

    assertThat(result.getMessage()).contains("re-sent");
    assertThat(run.describe().getHistoryLength()).isEqualTo(3);
  }

  @Test
  void parkedRunWithAResentEventNeedsForce() {
    partition.startRun("other");
    run.send("payment", "p1");
    run.openWait(createWait("payment"));
    run.commit(createCommit(createDecodeFailure(1)));
    run.failTask(true);
    run.resend(
        ResendDeadLetter.newBuilder()
            .setSequence(1)
            .setTargetRunId("other")
            .setForce(true)
            .setRequestToken(1));
    run.deliverNext();

    assertNeedsForce(atPosition(0), "re-sent");
  }

  @Test
  void labelAfterAKeptStepReverts() {
    run.commit(
        createCommit(createStep("charge", "done"))
            .setLabelChanges(
                LabelChanges.newBuilder().addLabels("stage:booking").setEntryIndex(1)));
    failAtStep();
    reset(ResetRun.newBuilder());
    assertThat(run.describe().getLabelsList()).isEmpty();
  }

  @Test
  void resolvedEventsNeverBecomeUnread() {
    partition.startRun("successor");
    IntStream.rangeClosed(1, 7).forEach(index -> run.send("scan", "s" + index));
    run.openWait(createWait("scan").setMaxEvents(3));
    run.commit(createCommit(createDecodeFailure(3)));
    run.fail();
    List.of(1, 4, 7).forEach(run::acknowledge);
    run.resend(
        ResendDeadLetter.newBuilder()
            .setSequence(5)
            .setTargetRunId("successor")
            .setRequestToken(1));
    assertRefused(run, atPosition(0).setForce(true), "pending deliveries");
    partition.runBackgroundWork();

    assertNeedsForce(atPosition(0), "re-sent or forwarded");

    assertThat(run.describe().getDeadLetterCount()).isZero();
    run.send("scan", "s8");
    assertThat(readAll("scan")).containsExactly(2L, 3L, 6L, 8L);
    assertThat(run.getEvent(1).getDeadLetter().getCause()).isEqualTo(DEAD_LETTER_CAUSE_UNFINISHED);
  }

  @Test
  void forwardedEventsNeedForceAndEachCloseHasItsOwnFollowUp() {
    run.setUnreadEventPolicy("refund");
    run.send("payment", "p1");
    failAtStep();
    partition.runBackgroundWork();
    String firstFollowUpId = run.describe().getFollowUpRunId();
    assertNeedsForce(ResetRun.newBuilder(), "re-sent or forwarded");
    assertThat(readAll("payment")).isEmpty();
    run.send("payment", "p2");
    run.complete();
    partition.runBackgroundWork();
    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_FORWARDED, EVENT_STATE_FORWARDED);
    assertThat(run.describe().getFollowUpRunId()).isNotEqualTo(firstFollowUpId);
  }

  @Test
  void resetAndResumeWithoutAForwardLeaveTheFollowUpRunId() {
    run.setUnreadEventPolicy("refund");
    String expectedId =
        Identifiers.formatFollowUpRunId(run.runId(), run.describe().getInstanceId());
    failAtStep();
    reset(ResetRun.newBuilder());
    run.commit(createCommit(FAILED_STEP));
    run.apply(
        Command.newBuilder()
            .setFailTask(
                FailTask.newBuilder()
                    .setInstanceId(run.describe().getInstanceId())
                    .setGeneration(1)
                    .setPosition(1)
                    .setPark(true)
                    .setReplacesFailure(true)
                    .setCause(Failure.newBuilder().setType("Rejected"))));
    run.resume();
    run.send("payment", "p1");
    run.complete();
    partition.runBackgroundWork();

    assertThat(run.describe().getResetCount()).isEqualTo(2);
    assertThat(run.describe().getFollowUpRunId()).isEqualTo(expectedId);
  }

  @Test
  void parentIsNotifiedOnceAndRecoversAnOutcomeFromItsFailure() {
    run.startChild("leg");
    run.deliverNext();
    failAtStep();
    partition.runBackgroundWork();
    TestRun child = partition.getRun("leg");
    child.fail();
    partition.runBackgroundWork();
    assertThat(reset(ResetRun.newBuilder()).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(readAll(Limits.CHILD_EVENT_PREFIX + "leg")).containsExactly(1L);

    assertRefused(child, atPosition(0), "parent run was notified");
    reset(child, atPosition(0).setForce(true));
    child.complete();
    assertThat(child.peekDelivery()).isNull();
  }

  @Test
  void closePolicyNeedsForce() {
    var child =
        StartChildEntry.newBuilder()
            .setRunId("leg")
            .setWorkflow("leg")
            .setParentClosePolicy(PARENT_CLOSE_POLICY_TERMINATE);
    run.commit(createCommit(HistoryEntry.newBuilder().setStartChild(child).build()));
    run.deliverNext();
    failAtStep();
    Delivery stop = run.peekDelivery();
    partition.apply(
        stop.createCompletion("order-17", Map.of("leg", partition.apply(stop.command()))));
    assertNeedsForce(ResetRun.newBuilder(), "close policy");
  }

  @Test
  void reopensTheMailboxUnlessACancellationClosedIt() {
    run.send("scan", "s1");
    run.closeMailbox();
    run.fail();
    reset(atPosition(0));
    assertThat(run.send("scan", "s2").getSequence()).isEqualTo(2);
    run.cancel();
    run.closeMailbox();
    assertThat(run.readHistory().getLast().getCloseMailbox().getEventsCount()).isEqualTo(2);
    run.fail();
    assertRefused(run, atPosition(0), "was cancelled");
    reset(atPosition(0).setForce(true));
    assertThat(run.describe().getStatus()).isEqualTo(RUN_STATUS_CANCELLING);
    assertThat(run.send("scan", "s3").getCode()).isEqualTo(RESULT_CODE_RUN_CLOSED);
  }

  @Test
  void resumeDoesNotReopenANameThatWasClosedAfterTheFailedStep() {
    run.commit(
        createCommit(FAILED_STEP, createMarker(MARKER_KIND_CLOSE_EVENT_AT, "a", partition.now)));
    RunDescription description = run.describe();
    run.apply(
        Command.newBuilder()
            .setFailTask(
                FailTask.newBuilder()
                    .setInstanceId(description.getInstanceId())
                    .setPosition(description.getHistoryLength())
                    .setPark(true)
                    .setReplacesFailure(true)
                    .setCause(Failure.newBuilder().setType("Rejected"))));

    CommandResult result = run.apply(Command.newBuilder().setResume(ResumeRun.newBuilder()));

    assertThat(result.getMessage()).contains("gone on at position 1");
    assertThat(run.send("a", "1").getCode()).isEqualTo(RESULT_CODE_EVENT_CLOSED);
  }

  @Test
  void refusesToDiscardMoreThanOneCommandMayRead() {
    HistoryEntry[] markers =
        Collections.nCopies(1_000, createMarker(MARKER_KIND_TIME, "", 1))
            .toArray(HistoryEntry[]::new);
    IntStream.range(0, 11).forEach(unused -> run.commit(createCommit(markers)));
    run.fail();
    assertRefused(run, atPosition(0).setForce(true), "at most 10000");
    assertThat(reset(atPosition(2_000)).getCode()).isEqualTo(RESULT_CODE_OK);
  }

  /** The payloads have every size class, and are inline, external, sealed or archived. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void repeatedResetsOfALongRunLoseNoEventAndLeaveNoKey(int seed) {
    var random = new Random(seed);
    List<Payload> payloads = new ArrayList<>();
    for (int round = 0; round < 6; round++) {
      for (int index = 0; index < 40; index++) {
        int size =
            List.of(5, 5, 100, 100, 700, 5_000, 60_000).get(random.nextInt(round % 2 == 0 ? 5 : 7));
        payloads.add(createPayload(payloads.size() + "x".repeat(size)));
        run.send(createSend("scan", "s" + payloads.size()).setPayload(payloads.getLast()));
        run.commit(
            createCommit(
                createStep("record", "y".repeat(size)),
                createEntry(createWait("scan").setMaxEvents(2))));
        if (random.nextInt(5) == 0) {
          partition.runBackgroundWork();
        }
      }
      run.fail();
      partition.runBackgroundWork();
      List<HistoryEntry> history = run.readHistory();
      int position = random.nextInt(history.size());
      assertThat(reset(atPosition(position).setForce(true)).getCode()).isEqualTo(RESULT_CODE_OK);
      assertThat(run.readHistory()).isEqualTo(history.subList(0, position));
      assertThat(readDiscarded(round + 1)).isEqualTo(history.subList(position, history.size()));
    }
    while (run.describe().getUnreadCount() > 0) {
      readAll("scan");
    }
    assertThat(
            run.readHistory().stream()
                .flatMap(entry -> entry.getWait().getEventsList().stream())
                .map(MailboxEvent::getPayload))
        .isEqualTo(payloads);
    run.complete();
    partition.now += Duration.ofDays(31).toMillis();
    partition.runBackgroundWork();
    assertThat(
            partition.store.getKeyCount(Table.PAYLOADS)
                + partition.store.getKeyCount(Table.OVERFLOW))
        .isZero();
  }

  private List<HistoryEntry> readDiscarded(int resetNumber) {
    List<HistoryEntry> entries = new ArrayList<>();
    QueryResult page;
    do {
      var read =
          ReadHistory.newBuilder()
              .setResetNumber(resetNumber)
              .setFromPosition(entries.size())
              .setIncludePayloads(true);
      page = run.query(Query.newBuilder().setReadHistory(read));
      entries.addAll(page.getHistoryList());
    } while (page.getHasMore());
    return entries;
  }

  @Test
  void readOfTheEarlierGenerationIsADeadLetterAfterASecondFailure() {
    run.send("payment", "p1");
    run.openWait(createWait("payment"));
    run.continueAsNew();
    run.send("customs", "c1");
    run.openWait(createWait("customs"));
    failAtStep();
    assertThat(reset(atPosition(0)).getCode()).isEqualTo(RESULT_CODE_OK);
    failAtStep();

    assertThat(run.getEvent(1).getState())
        .as("the payment after the second failure")
        .isEqualTo(EVENT_STATE_DEAD_LETTER);
  }
}
