package dev.mailrun.engine.wait;

import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.engine.TestPartition.START_TIME;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_OPEN;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.WaitEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimerEntryTest {
  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);
  private final TestRun run = partition.startRun("run");

  /** The first wait has 80 s left when the second opens. Times count from the first wait. */
  @ParameterizedTest
  @CsvSource({"100000, 100000", "106000, 100000", "107000, 127000", "79999, 99999"})
  void entryStaysOnlyIfItCoversThreeQuartersOfTheNextWait(long timeoutMillis, long entryMillis) {
    receiveAfter20Seconds(createWait("a").setTimeoutMs(100_000));

    run.openWait(createWait("b").setTimeoutMs(timeoutMillis));

    assertThat(getEntryTimes()).containsExactly(entryMillis);
  }

  @Test
  void earlyEntryMovesToTheDeadlineWithoutEndingTheWait() {
    receiveAfter20Seconds(createWait("a").setTimeoutMs(100_000));
    run.openWait(createWait("b").setTimeoutMs(100_000));

    partition.now = START_TIME + 100_000;
    run.expire();

    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_OPEN);
    assertThat(getEntryTimes()).containsExactly(120_000L);
    assertThat(partition.notifications.getLast())
        .isEqualTo(new TestPartition.Notification(Table.TIMERS, "run", START_TIME + 120_000));

    partition.now = START_TIME + 120_000;
    run.expire();

    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_TIMEOUT);
    assertThat(getEntryTimes()).isEmpty();
  }

  @Test
  void entryOfARunWithoutAWorkerIsDeletedWhenItIsDue() {
    receiveAfter20Seconds(createWait("a").setTimeoutMs(100_000));
    assertThat(getEntryTimes()).containsExactly(100_000L);

    partition.now = START_TIME + 100_000;
    run.expire();

    assertThat(getEntryTimes()).isEmpty();
  }

  @Test
  void entryOfAnAbsoluteDeadlineIsNotKept() {
    receiveAfter20Seconds(createWait("a").setDeadline(START_TIME + 100_000));

    assertThat(getEntryTimes()).isEmpty();
  }

  @Test
  void waitWithoutADeadlineDeletesTheEntry() {
    receiveAfter20Seconds(createWait("a").setTimeoutMs(100_000));

    run.openWait(createWait("b"));

    assertThat(getEntryTimes()).isEmpty();
  }

  @Test
  void completionDeletesTheEntry() {
    receiveAfter20Seconds(createWait("a").setTimeoutMs(100_000));

    run.complete();

    assertThat(getEntryTimes()).isEmpty();
  }

  private void receiveAfter20Seconds(WaitEntry.Builder wait) {
    run.openWait(wait);
    partition.writeCheckpoint();
    partition.now += 20_000;
    run.send("a", "r1");
  }

  private List<Long> getEntryTimes() {
    partition.writeCheckpoint();
    return partition.store.getDueEntries(Table.TIMERS).stream()
        .map(entry -> entry.dueTime() - START_TIME)
        .toList();
  }
}
