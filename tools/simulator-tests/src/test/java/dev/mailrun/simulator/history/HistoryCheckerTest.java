package dev.mailrun.simulator.history;

import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.protocol.WaitResolution;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.simulator.runtime.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows, for each promise, a history that breaks it and is rejected. */
class HistoryCheckerTest {
  private final Scheduler scheduler = new Scheduler(null);
  private final long deadline = scheduler.getNowMillis() + 1_000;
  private Duration maxClockLag = Duration.ZERO;
  private Timeliness timeliness = Timeliness.afterFaults(0);
  private History history = new History(scheduler, () -> maxClockLag);
  private RunHistory run =
      history.addRun(
          List.of(Operation.Wait.of("a", WaitOptions.deadline(Instant.ofEpochMilli(deadline)))));
  private final List<MailboxEvent> mailbox = new ArrayList<>();
  private final WaitEntry.Builder entry = WaitEntry.newBuilder().setDeadline(deadline);

  @BeforeEach
  void openWait() {
    run.recordReached(0);
  }

  @Test
  void acceptsCorrectHistory() {
    acceptEvent("r1", EVENT_STATE_READ);
    acceptEvent("r2", EVENT_STATE_DEAD_LETTER);
    receiveEvent(1);

    assertThatCode(this::checkHistory).doesNotThrowAnyException();
  }

  @Test
  void rejectsLostEvent() {
    answerSend("r1", RESULT_CODE_ACCEPTED, 1);
    assertViolation("P1", this::checkHistory);
  }

  @Test
  void rejectsRepeatedReferenceId() {
    answerSend("r1", RESULT_CODE_ACCEPTED, 1);
    storeEvent("r1", EVENT_STATE_DEAD_LETTER);
    storeEvent("r1", EVENT_STATE_DEAD_LETTER);
    assertViolation("P2", this::checkHistory);
  }

  @Test
  void rejectsStoredEventThatWasRefused() {
    run.recordClosable();
    answerSend("r1", RESULT_CODE_RUN_CLOSED, 0);
    storeEvent("r1", EVENT_STATE_DEAD_LETTER);
    assertViolation("P3", this::checkHistory);
  }

  @Test
  void rejectsUnreadEventThatIsNoDeadLetter() {
    acceptEvent("r1", EVENT_STATE_UNREAD);
    assertViolation("P3", this::checkHistory);
  }

  @Test
  void rejectsOutcomeThatChangesOnReplay() {
    acceptEvent("r1", EVENT_STATE_READ);
    receiveEvent(1);
    assertViolation("P4", () -> run.recordOutcome(0, new Outcome.Timeout()));
  }

  @Test
  void rejectsSkippedEvent() {
    acceptEvent("r1", EVENT_STATE_DEAD_LETTER);
    acceptEvent("r2", EVENT_STATE_READ);
    receiveEvent(2);
    assertViolation("P5", this::checkHistory);
  }

  @Test
  void rejectsEarlyTimeout() {
    timeOutAfter(Duration.ofSeconds(1).minusNanos(1));
    assertViolation("P6", this::checkHistory);
  }

  @Test
  void rejectsTimeoutThatBeatsAcknowledgedEvent() {
    acceptEvent("r1", EVENT_STATE_DEAD_LETTER);
    timeOutAfter(Duration.ofSeconds(1));
    assertViolation("P6", this::checkHistory);
  }

  @Test
  void rejectsShortenedRelativeTimeoutWhileClusterTimeLags() {
    maxClockLag = Duration.ofSeconds(3);
    replaceRun(WaitOptions.timeout(Duration.ofSeconds(2)));
    timeOutAfter(Duration.ofSeconds(2).minusNanos(1));
    assertViolation("P6", this::checkHistory);
  }

  @Test
  void rejectsFinalDeadlineThatMovesWhileClusterTimeLags() {
    maxClockLag = Duration.ofSeconds(3);
    replaceRun(WaitOptions.timeout(Duration.ofSeconds(2)));
    run.recordDeadline(0, deadline);
    assertViolation("P4", () -> run.recordDeadline(0, deadline + 1));
  }

  @Test
  void rejectsPostponementAboveTheLimit() {
    replaceRun(WaitOptions.timeout(Duration.ofSeconds(1)));
    entry.setPostponedMs(100);
    timeOutAfter(Duration.ofMillis(1_100));
    maxClockLag = Duration.ofMillis(100);
    checkHistory();

    maxClockLag = Duration.ofMillis(99);
    assertViolation("P7", this::checkHistory);
  }

  @Test
  void rejectsPostponementOfAnAbsoluteDeadline() {
    maxClockLag = Duration.ofSeconds(1);
    entry.setPostponedMs(1);
    timeOutAfter(Duration.ofMillis(1_001));
    assertViolation("P7", this::checkHistory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postponementExcusesLatenessOnlyUpToTheAllowedLag(boolean receivesEvent) {
    maxClockLag = Duration.ofSeconds(6);
    timeliness = timeliness.withWitness();
    replaceRun(WaitOptions.timeout(Duration.ofSeconds(1)));
    entry.setPostponedMs(6_000);
    if (receivesEvent) {
      scheduler.runFor(Duration.ofMillis(6_500));
      acceptEvent("r1", EVENT_STATE_READ);
      mailbox.set(
          0, mailbox.getFirst().toBuilder().setAcceptedAt(scheduler.getNowMillis()).build());
      receiveEvent(1);
    } else {
      timeOutAfter(Duration.ofSeconds(7));
    }
    checkHistory();

    maxClockLag = Duration.ZERO;
    assertViolation("P7", this::checkHistory);
  }

  @Test
  void rejectsLateTimeout() {
    timeOutAfter(Duration.ofMillis(6_001));
    assertViolation("P7", this::checkHistory);
  }

  @Test
  void lagExcusesALateTimeoutOnlyWithoutAWitness() {
    maxClockLag = Duration.ofSeconds(3);
    timeOutAfter(Duration.ofMillis(6_001));
    checkHistory();

    timeliness = timeliness.withWitness();
    assertViolation("P7", this::checkHistory);
  }

  @Test
  void rejectsStaleRead() {
    acceptEvent("r1", EVENT_STATE_READ);
    QueryResult stale = QueryResult.newBuilder().setCode(RESULT_CODE_OK).build();
    assertViolation("P8", () -> run.recordRead(run.getKnownProgress(), stale));
  }

  private void replaceRun(WaitOptions options) {
    history = new History(scheduler, () -> maxClockLag);
    run = history.addRun(List.of(Operation.Wait.of("a", options)));
    run.recordReached(0);
  }

  private void answerSend(String referenceId, ResultCode code, long sequence) {
    run.recordSendAnswered(
        run.recordSendInvoked("a", referenceId),
        CommandResult.newBuilder().setCode(code).setSequence(sequence).build());
  }

  private void storeEvent(String referenceId, EventState state) {
    mailbox.add(
        MailboxEvent.newBuilder()
            .setSequence(mailbox.size() + 1)
            .setName("a")
            .setReferenceId(referenceId)
            .setState(state)
            .build());
  }

  private void acceptEvent(String referenceId, EventState state) {
    storeEvent(referenceId, state);
    answerSend(referenceId, RESULT_CODE_ACCEPTED, mailbox.size());
  }

  private void receiveEvent(int sequence) {
    String referenceId = mailbox.get(sequence - 1).getReferenceId();
    String payload = SendAttempt.createPayload("a", referenceId);
    run.recordOutcome(
        0, new Outcome.Events(List.of(new Outcome.Event(sequence, "a", referenceId, payload))));
    entry.addEvents(mailbox.get(sequence - 1));
  }

  private void timeOutAfter(Duration delay) {
    scheduler.runFor(delay);
    run.recordOutcome(0, new Outcome.Timeout());
    entry.setResolution(WaitResolution.WAIT_RESOLUTION_TIMEOUT);
  }

  private void checkHistory() {
    FinalState state =
        new FinalState(
            RunDescription.newBuilder().setStatus(RunStatus.RUN_STATUS_COMPLETED).build(),
            mailbox,
            List.of(HistoryEntry.newBuilder().setWait(entry).build()));
    new HistoryChecker(history, Map.of(run.getRunId(), state), timeliness).check();
  }

  private static void assertViolation(String promise, ThrowingCallable action) {
    assertThatThrownBy(action).isInstanceOf(Violation.class).hasMessageStartingWith(promise + ":");
  }
}
