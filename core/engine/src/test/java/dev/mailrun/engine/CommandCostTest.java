package dev.mailrun.engine;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** A log entry has up to 512 commands and cannot yield, so each must read little. */
class CommandCostTest {
  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);

  @Test
  @ExpectedToFail(
      reason = "Each command to an archived run opens its whole history",
      messagePattern = "bytes read by the duplicates")
  void duplicatesToAnArchivedRunDoNotReadItsHistoryEachTime() {
    TestRun run = partition.startRun("run");
    for (int index = 0; index < 300; index++) {
      run.send("a", "r" + index);
      run.commit(createCommit(createStep("s", "y".repeat(1_000)), createEntry(createWait("a"))));
    }
    run.complete();
    partition.runBackgroundWork();
    partition.store.readBytes = 0;

    for (int index = 0; index < 100; index++) {
      assertThat(run.send("a", "r" + index).getCode()).isEqualTo(ResultCode.RESULT_CODE_DUPLICATE);
    }

    assertThat(partition.store.readBytes).as("bytes read by the duplicates").isLessThan(1 << 20);
  }

  @Test
  @ExpectedToFail(
      reason = "A reset searches the history for a failed step, and is paced only by its count",
      messagePattern = "bytes read for the long run")
  void costOfADryRunDoesNotDependOnTheLengthOfTheHistory() {
    assertThat(measureDryRunBytes(4_000))
        .as("bytes read for the long run")
        .isLessThan(2 * measureDryRunBytes(1_000));
  }

  private long measureDryRunBytes(int stepCount) {
    TestRun run = partition.startRun("run-" + stepCount);
    for (int index = 0; index < stepCount; index++) {
      run.commit(createCommit(createStep("s", "y".repeat(2_000))).setPartial(true));
    }
    run.fail();
    partition.runBackgroundWork();
    partition.store.readBytes = 0;
    var dryRun = ResetRun.newBuilder().setDryRun(true).setRequestToken(1);
    assertThat(run.apply(Command.newBuilder().setReset(dryRun)).getCode())
        .isEqualTo(ResultCode.RESULT_CODE_RESET_REFUSED);
    return partition.store.readBytes;
  }
}
