package dev.mailrun.verification.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailedRunCheckTest {
  /** The run reads event 1, sleeps, and fails . */
  @ParameterizedTest
  @CsvSource({"STATE_READ, true", "STATE_DISCARDED, true", "STATE_DEAD_LETTER, false"})
  void lastReadEventMustBeADeadLetter(Event.State state, boolean isViolation) {
    var trace = new SampleTrace();

    trace
        .start
        .getStartBuilder()
        .setFails(true)
        .getOperationsBuilder(2)
        .getWaitBuilder()
        .clearNames();
    trace.getFinalState().getRunBuilder().setStatus(Status.STATUS_FAILED);
    trace.getStoredEvent(1).setState(state);
    if (state == Event.State.STATE_DEAD_LETTER) {
      trace.addCopy(trace.deadLetter).setListedDeadLetter(1);
    }

    assertThat(trace.checkRecords().contains("VIOLATION UNREAD_EVENTS")).isEqualTo(isViolation);
  }
}
