package dev.mailrun.verification.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeWindowTest {
  /** The run reads event 1, sleeps, and fails at 1,515 ms. */
  @ParameterizedTest
  @CsvSource({
    "'1516,2000', STATE_READ, false",
    "'1516,2000', STATE_DEAD_LETTER, true",
    "'1515,1515', STATE_READ, false",
    "'1515,1515', STATE_DEAD_LETTER, false",
    "'1515,1515', STATE_DISCARDED, true",
    "'1000,1514', STATE_READ, true",
    "'1000,1514', STATE_DEAD_LETTER, false",
  })
  void closingTimeSelectsDeadLetterRule(String window, Event.State state, boolean isViolation) {
    var trace = new SampleTrace();
    trace.upgradeWindow = UpgradeWindow.parse(window);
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

  @ParameterizedTest
  @ValueSource(strings = {"1", "2,1", "1,2,3", "a,b"})
  void malformedWindowIsRefused(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> UpgradeWindow.parse(text));
  }
}
