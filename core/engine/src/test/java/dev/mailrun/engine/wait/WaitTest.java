package dev.mailrun.engine.wait;

import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_EVENTS;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_OPEN;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.protocol.WaitResolution;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WaitTest extends EngineTestBase {
  @ParameterizedTest
  @CsvSource({
    "999, WAIT_RESOLUTION_EVENTS, EVENT_STATE_READ",
    "1000, WAIT_RESOLUTION_TIMEOUT, EVENT_STATE_UNREAD",
    "1001, WAIT_RESOLUTION_TIMEOUT, EVENT_STATE_UNREAD"
  })
  void eventWinsOnlyBeforeTheDeadline(
      long delayMillis, WaitResolution resolution, EventState state) {
    run.openWait(createWait("a").setTimeoutMs(1000));
    partition.now += delayMillis;

    assertThat(run.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    partition.now += 30_000;
    run.expire();

    assertThat(run.readHistory()).hasSize(1);
    assertThat(run.getLastWait().getResolution()).isEqualTo(resolution);
    assertThat(run.getEventStates()).containsExactly(state);
  }

  @Test
  void unreadEventWithLowestSequenceWinsEvenIfTheWaitIsOverdue() {
    run.send("c", "r1");
    run.send("b", "r2");
    run.send("a", "r3");

    run.openWait(createWait("a", "b").setTimeoutMs(0));
    assertThat(run.getLastSequences()).containsExactly(2L);
    run.openWait(createWait("a", "b").setDeadline(-5));
    assertThat(run.getLastSequences()).containsExactly(3L);
  }

  @Test
  void batchWaitMergesNamesInMailboxOrder() {
    List<String> names = List.of("a", "b", "c", "b", "a", "a");
    IntStream.range(0, names.size()).forEach(index -> run.send(names.get(index), "r" + index));

    run.openWait(createWait("b", "a", "a").setMaxEvents(4));
    assertThat(run.getLastSequences()).containsExactly(1L, 2L, 4L, 5L);
    run.openWait(createWait("b", "a").setMaxEvents(4));
    assertThat(run.getLastSequences()).containsExactly(6L);
  }

  @Test
  void overdueWaitTimesOutInItsCommit() {
    partition.uncertaintyMillis = 7;

    for (WaitEntry.Builder wait :
        List.of(createWait("a").setTimeoutMs(0), createWait("a").setDeadline(partition.now))) {
      CommandResult result = run.openWait(wait);

      assertThat(result.getTaskContinues()).isTrue();
      assertThat(result.getResolvedEntry().getWait().getResolution())
          .isEqualTo(WAIT_RESOLUTION_TIMEOUT);
      assertThat(result.getResolvedEntry().getWait().getDeadline()).isEqualTo(partition.now);
    }
  }

  @Test
  void relativeTimeoutStartsAtTheUpperBoundOfTime() {
    partition.uncertaintyMillis = 7;
    run.openWait(createWait("a").setTimeoutMs(100));

    partition.now += 106;
    run.expire();
    assertThat(run.describe().getOpenWait().getDeadline())
        .isEqualTo(TestPartition.START_TIME + 107);

    partition.now += 1;
    run.expire();
    run.expire();
    assertThat(run.readHistory())
        .extracting(HistoryEntry::getRecordedAt)
        .containsExactly(partition.now);
  }

  @Test
  void largestTimeoutSaturates() {
    run.openWait(createWait("a").setTimeoutMs(Long.MAX_VALUE));
    partition.now += Duration.ofDays(3650).toMillis();
    run.expire();

    assertThat(run.describe().getOpenWait().getDeadline()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void logTimeNeverDecreases() {
    partition.now += 500;
    run.send("a", "r1");
    partition.now -= 400;
    run.send("a", "r2");

    assertThat(run.getEvent(2).getAcceptedAt()).isEqualTo(TestPartition.START_TIME + 500);
  }

  @Test
  void waitAfterThreeTimeoutsGetsTheNextEvent() {
    for (int count = 0; count < 3; count++) {
      run.openWait(createWait("a").setTimeoutMs(10));
      partition.now += 10;
      run.expire();
    }
    run.openWait(createWait("a").setTimeoutMs(10));
    run.send("a", "r1");

    assertThat(run.readHistory())
        .extracting(entry -> entry.getWait().getEventsCount())
        .containsExactly(0, 0, 0, 1);
  }

  @Test
  void closeOnTimeoutRefusesTheSendThatFindsTheWaitOverdue() {
    run.openWait(createWait("a", "b").setTimeoutMs(10).setCloseOnTimeout(true));
    partition.now += 10;

    assertThat(run.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_EVENT_CLOSED);
    assertThat(run.send("b", "r1").getCode()).isEqualTo(RESULT_CODE_EVENT_CLOSED);
    assertThat(run.send("c", "r1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_TIMEOUT);
  }

  @Test
  void closeOnTimeoutLeavesTheNameOpenAfterAnEvent() {
    run.openWait(createWait("a").setTimeoutMs(10).setCloseOnTimeout(true));
    run.send("a", "r1");
    partition.now += 10;

    assertThat(run.send("a", "r2").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void waitOnClosedNamesTimesOutAtOnceOnlyWithoutADeadline() {
    run.openWait(createWait("a").setTimeoutMs(0).setCloseOnTimeout(true));

    assertThat(run.openWait(createWait("a")).getResolvedEntry().getWait().getResolution())
        .isEqualTo(WAIT_RESOLUTION_TIMEOUT);
    assertThat(run.openWait(createWait("a").setTimeoutMs(10)).getTaskContinues()).isFalse();
  }

  @Test
  void sleepIgnoresEvents() {
    run.openWait(createWait().setTimeoutMs(10));
    run.send("a", "r1");

    assertThat(run.buildTask(0, 0)).isNull();
    assertThat(run.getDueTime(Table.TIMERS)).isEqualTo(partition.now + 10);
  }

  @Test
  void workerCannotSupplyAnOutcome() {
    run.openWait(
        createWait("a")
            .setResolution(WAIT_RESOLUTION_EVENTS)
            .addEvents(MailboxEvent.newBuilder().setSequence(9)));

    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_OPEN);
    assertThat(run.getLastSequences()).isEmpty();
  }
}
