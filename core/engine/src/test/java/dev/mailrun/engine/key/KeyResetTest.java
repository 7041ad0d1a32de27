package dev.mailrun.engine.key;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_SUBSCRIBE;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_CLOSE_EVENT_AT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RESET_REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.RunDescription;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resets of a run that holds a key, to which "scan" events are sent. */
class KeyResetTest extends KeyTestBase {
  private long lastToken;

  private CommandResult attempt(ResetRun.Builder request) {
    return run.apply(Command.newBuilder().setReset(request));
  }

  private CommandResult finishReset(ResetRun.Builder request) {
    CommandResult result = attempt(request);
    for (int count = 0; result.getCode() == RESULT_CODE_QUEUED; count++) {
      assertThat(count).isLessThan(100);
      step(run);
      serveKey();
      result = attempt(request);
    }
    return result;
  }

  private ResetRun.Builder atPosition(int position) {
    return ResetRun.newBuilder().setPosition(position).setRequestToken(++lastToken);
  }

  private void claimAndFail() {
    perform(run, KEY_OPERATION_CLAIM);
    run.fail();
  }

  /** Makes the first attempt of {@code request}, and reserves the key. */
  private void reserveKey(ResetRun.Builder request) {
    attempt(request);
    finish(run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bufferedEventReachesANameThatTheResetReopens(boolean closesMailbox) {
    perform(run, KEY_OPERATION_CLAIM);
    if (closesMailbox) {
      run.closeMailbox();
    }
    run.openWait(createWait("scan").setTimeoutMs(0).setCloseOnTimeout(true));
    run.fail();
    send("a", true);

    assertThat(finishReset(atPosition(1).setForce(true)).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(listReferenceIds(run)).containsExactly("a");
    assertThat(listDeadLetters()).isEmpty();
    assertThat(send("b", false)).isEqualTo("ACCEPTED order-17 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bufferedEventAfterTheClosingTimeIsRefusedUnlessTimeoutsAreHeld(boolean isHeld) {
    var closing =
        MarkerEntry.newBuilder()
            .setKind(MARKER_KIND_CLOSE_EVENT_AT)
            .setName("scan")
            .setValue(partition.now + 10);
    run.commit(createCommit(HistoryEntry.newBuilder().setMarker(closing).build()));
    claimAndFail();
    partition.now += 10;
    send("a", true);

    finishReset(atPosition(2).setHoldTimeouts(isHeld));
    assertThat(run.listEvents()).hasSize(isHeld ? 1 : 0);
    assertThat(listDeadLetters()).isEqualTo(isHeld ? List.of() : List.of("a order-17"));
  }

  @Test
  void handlerAndLaterSendsWaitForTheBufferedEvents() {
    claimAndFail();
    send("a", true);
    ResetRun.Builder request = atPosition(1);
    reserveKey(request);

    assertThat(attempt(request).getCode()).isEqualTo(RESULT_CODE_QUEUED);
    assertThat(run.buildTask(0, 0)).isNull();
    assertThat(send("b", false)).isEqualTo("UNAVAILABLE");
    finishReset(request);
    assertThat(partition.findDueRunIds(Table.RUNNABLE)).containsExactly("order-17");
    assertThat(listReferenceIds(run)).containsExactly("a");
  }

  @Test
  void terminationBeforeTheBufferedEventsLeavesThemToTheNextHolder() {
    claimAndFail();
    send("a", true);
    ResetRun.Builder request = atPosition(1);
    reserveKey(request);
    attempt(request);
    run.terminate();

    assertThat(run.peekDelivery()).isNull();
    assertThat(listReferenceIds(startMember("next", KEY_OPERATION_CLAIM))).containsExactly("a");
  }

  @Test
  void refusedResetLeavesBufferedEventsAtTheKey() {
    partition.startRun("other");
    run.send("note", "n");
    claimAndFail();
    send("a", true);
    ResetRun.Builder request = atPosition(1);
    reserveKey(request);
    run.resend(
        ResendDeadLetter.newBuilder().setSequence(1).setTargetRunId("other").setRequestToken(1));

    assertThat(attempt(request).getCode()).isEqualTo(RESULT_CODE_RESET_REFUSED);
    assertThat(listReferenceIds(run)).containsExactly("n");
    assertThat(listReferenceIds(startMember("next", KEY_OPERATION_CLAIM))).containsExactly("a");
  }

  @Test
  void expiredBufferedEventNeedsForceOnce() {
    claimAndFail();
    send("a", true);
    advanceTime(BUFFER_TIMEOUT_MILLIS);

    assertThat(finishReset(atPosition(1)).getMessage())
        .contains("dead letters of run \"" + RECORD_ID);
    assertThat(finishReset(atPosition(1)).getCode()).isEqualTo(RESULT_CODE_RESET_REFUSED);
    assertThat(finishReset(atPosition(1).setForce(true)).getCode()).isEqualTo(RESULT_CODE_OK);
    run.fail();
    assertThat(finishReset(atPosition(1)).getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void eventThatExpiredBeforeTheClaimOrWasRefusedNeedsNoForce() {
    send("expired", true);
    advanceTime(BUFFER_TIMEOUT_MILLIS);
    run.openWait(createWait("scan").setTimeoutMs(0).setCloseOnTimeout(true));
    send("refused", true);
    claimAndFail();

    assertThat(listDeadLetters()).hasSize(2);
    assertThat(finishReset(atPosition(2)).getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void dryRunGetsTheAnswerOfTheKeyAndTakesNothing() {
    claimAndFail();
    send("a", true);
    RunDescription failed = run.describe();
    assertThat(finishReset(atPosition(1).setDryRun(true)).getResetPosition()).isEqualTo(1);
    assertThat(run.describe()).isEqualTo(failed);

    TestRun next = startMember("next", KEY_OPERATION_CLAIM);
    assertThat(listReferenceIds(next)).containsExactly("a");
    assertThat(finishReset(atPosition(1).setDryRun(true).setForce(true)).getMessage())
        .contains("in use");
    next.complete();
    assertThat(finishReset(atPosition(1).setDryRun(true)).getMessage())
        .contains("has brought events to run \"next\"");
    assertThat(finishReset(atPosition(1).setDryRun(true).setForce(true)).getCode())
        .isEqualTo(RESULT_CODE_OK);
    assertThat(finishReset(atPosition(1)).getCode()).isEqualTo(RESULT_CODE_RESET_REFUSED);
  }

  @Test
  void resetWaitsForADryRunWhichSubscribesToNothing() {
    perform(run, KEY_OPERATION_SUBSCRIBE);
    run.fail();
    finish(run);
    attempt(atPosition(1).setDryRun(true).setForce(true));
    ResetRun.Builder request = atPosition(1).setForce(true);
    assertThat(attempt(request).getCode()).isEqualTo(RESULT_CODE_QUEUED);
    finish(run);
    assertThat(send("a", false)).isEqualTo("KEY_NOT_FOUND");

    send("b", true);
    assertThat(finishReset(request).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(listReferenceIds(run)).containsExactly("b");
    assertThat(describeKey().getSubscriberCount()).isEqualTo(1);
  }

  @Test
  void bufferedEventThatAnotherHolderHasRefusedNeedsForce() {
    claimAndFail();
    send("a", true);
    TestRun next = partition.startRun("next");
    next.openWait(createWait("scan").setTimeoutMs(0).setCloseOnTimeout(true));
    perform(next, KEY_OPERATION_CLAIM);
    next.complete();

    assertThat(listDeadLetters()).containsExactly("a next");
    assertThat(finishReset(atPosition(1)).getMessage()).contains("run \"next\"", "force");
    assertThat(finishReset(atPosition(1).setForce(true)).getCode()).isEqualTo(RESULT_CODE_OK);
  }
}
