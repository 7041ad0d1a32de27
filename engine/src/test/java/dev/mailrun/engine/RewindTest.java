package dev.mailrun.engine;

import static dev.mailrun.engine.Commands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CommandBatch;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cluster time goes back by a day. */
class RewindTest extends EngineTestBase {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long TIMEOUT_MILLIS = 1_000;

  @Test
  void newTimeoutLastsItsDuration() {
    moveTime(-DAY_MILLIS);
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void openTimeoutStartsAgainAtTheRewind() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    moveTime(-DAY_MILLIS);

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void timeoutFromBeforeTheErrorKeepsItsDeadline() {
    run.openWait(createWait("a").setTimeoutMs(2 * DAY_MILLIS));
    moveTime(DAY_MILLIS);
    moveTime(-DAY_MILLIS);

    assertTimeoutAfter(2 * DAY_MILLIS);
  }

  @Test
  void absoluteDeadlineIsUnchanged() {
    run.openWait(createWait("a").setDeadline(partition.now + TIMEOUT_MILLIS));
    moveTime(-DAY_MILLIS);

    assertTimeoutAfter(DAY_MILLIS + TIMEOUT_MILLIS);
  }

  @Test
  void correctionOfSlowClocksDoesNotShortenNewTimeout() {
    moveTime(-DAY_MILLIS);
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    moveTime(DAY_MILLIS);

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void outageThatTheNextLeaderMeasuredDoesNotExtendANewTimeout() {
    assertOutageDoesNotExtendTimeout(20_000);
  }

  @Test
  @ExpectedToFail("A restarted leader cannot tell its outage from the correction of slow clocks")
  void outageBeforeARestartDoesNotExtendANewTimeout() {
    assertOutageDoesNotExtendTimeout(0);
  }

  private void assertOutageDoesNotExtendTimeout(long measuredMillis) {
    moveTime(-DAY_MILLIS);
    run.openWait(createWait("a").setTimeoutMs(20_000 + TIMEOUT_MILLIS));
    partition.now += 20_000;
    partition.engine.beginBatch(
        CommandBatch.newBuilder().setEarliest(partition.now).setElapsedMs(measuredMillis).build());

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void correctionOfSlowClocksRestoresEarlierDeadline() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    moveTime(-DAY_MILLIS);
    run.send("other", "r1");
    moveTime(DAY_MILLIS);

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void runToRunSendReachesRunThatStartedBeforeTheRewind() {
    TestRun receiver = partition.startRun("receiver");
    moveTime(-DAY_MILLIS);

    run.sendToRun("receiver", "a");
    run.deliverNext();

    assertThat(receiver.listEvents()).hasSize(1);
  }

  /** Applies an entry, and then the expiry that a leader would propose. */
  private void moveTime(long millis) {
    partition.now += millis;
    partition.beginBatch();
    if (run.getDueTime(Table.TIMERS) <= partition.now + partition.engine.getTotalRewindMillis()) {
      run.expire();
    }
  }

  private void assertTimeoutAfter(long millis) {
    moveTime(millis - 1);
    assertThat(run.describe().hasOpenWait()).isTrue();
    moveTime(1);
    assertThat(run.describe().hasOpenWait()).isFalse();
    assertThat(run.getLastWait().getDeadline()).isEqualTo(partition.now);
  }
}
