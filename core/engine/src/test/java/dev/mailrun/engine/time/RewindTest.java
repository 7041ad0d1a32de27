package dev.mailrun.engine.time;

import static dev.mailrun.engine.Commands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.SlotRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator sets cluster time back by a day. */
class RewindTest extends EngineTestBase {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long TIMEOUT_MILLIS = 1_000;
  private static final long OUTAGE_MILLIS = 20_000;

  @Test
  void onlyAnEntryOfANewEpochSetsLogTimeBack() {
    partition.correctTime(0);
    partition.restart(SlotRange.ALL);
    long logTime = partition.now;

    moveTime(-DAY_MILLIS);
    assertThat(partition.engine.getLogTime()).isEqualTo(logTime);

    partition.correctTime(0);
    assertThat(partition.engine.getLogTime()).isEqualTo(logTime - DAY_MILLIS);
  }

  @Test
  void possibleLagAtTheStartOfAnEpochPreventsNoRewindAndShortensNoTimeout() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    partition.possibleLagMillis = DAY_MILLIS / 2;

    partition.correctTime(-DAY_MILLIS);

    assertThat(partition.engine.getLogTime()).isEqualTo(partition.now);
    assertThat(run.describe().getOpenWait().getDeadline())
        .isEqualTo(partition.now + DAY_MILLIS / 2 + TIMEOUT_MILLIS);
  }

  @Test
  void newTimeoutLastsItsDuration() {
    partition.correctTime(-DAY_MILLIS);
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void openTimeoutStartsAgainAtTheRewind() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    partition.correctTime(-DAY_MILLIS);

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void timeoutFromBeforeTheErrorKeepsItsDeadline() {
    run.openWait(createWait("a").setTimeoutMs(2 * DAY_MILLIS));
    moveTime(DAY_MILLIS);
    partition.correctTime(-DAY_MILLIS);

    assertTimeoutAfter(2 * DAY_MILLIS);
  }

  @Test
  void absoluteDeadlineIsUnchanged() {
    run.openWait(createWait("a").setDeadline(partition.now + TIMEOUT_MILLIS));
    partition.correctTime(-DAY_MILLIS);

    assertTimeoutAfter(DAY_MILLIS + TIMEOUT_MILLIS);
  }

  @Test
  void catchUpBeforeTheRewindDoesNotExtendAnOpenTimeout() {
    long stepMillis = 20_000;
    partition.possibleLagMillis = stepMillis;
    run.openWait(createWait("a").setTimeoutMs(2 * stepMillis));
    partition.possibleLagMillis = 0;
    moveTime(stepMillis + TIMEOUT_MILLIS);
    partition.correctTime(-stepMillis);

    moveTime(2 * stepMillis - 1);
    assertThat(run.describe().hasOpenWait()).isTrue();
    moveTime(1);
    assertThat(run.describe().hasOpenWait()).isFalse();
  }

  /** After a reboot or a suspension of all machines, no uptime measures the outage. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageThatNoMachineMeasuredExtendsNoTimeout(boolean opensBeforeCorrection) {
    var wait = createWait("a").setTimeoutMs(OUTAGE_MILLIS + TIMEOUT_MILLIS);
    if (opensBeforeCorrection) {
      run.openWait(wait);
    }
    partition.correctTime(-DAY_MILLIS);
    if (!opensBeforeCorrection) {
      run.openWait(wait);
    }
    assertThat(partition.engine.isLagPossible()).isFalse();

    partition.now += OUTAGE_MILLIS;
    partition.engine.beginBatch(
        CommandBatch.newBuilder().setEarliest(partition.now).setElapsedMs(0).build());

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void runToRunSendReachesRunThatStartedBeforeTheRewind() {
    TestRun receiver = partition.startRun("receiver");
    partition.correctTime(-DAY_MILLIS);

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
    moveTime(0);
    moveTime(millis - 1);
    assertThat(run.describe().hasOpenWait()).isTrue();
    moveTime(1);
    assertThat(run.describe().hasOpenWait()).isFalse();
    assertThat(run.getLastWait().getDeadline()).isEqualTo(partition.now);
  }
}
