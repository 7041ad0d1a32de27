package dev.mailrun.engine;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SetTimeoutHold;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log entry has up to 512 commands and cannot yield, so each is cheap or is paced. */
class CommandCostTest {
  private static final int STEP_COUNT = 300;
  private static final int STEP_BYTES = 1_000;

  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);

  @Test
  void duplicatesToAnArchivedRunDoNotReadItsHistoryEachTime() {
    TestRun run = archiveLongRun();

    for (int index = 0; index < 100; index++) {
      assertThat(run.send("a", "r" + index).getCode()).isEqualTo(ResultCode.RESULT_CODE_DUPLICATE);
    }

    assertThat(partition.store.readBytes).as("bytes read by the duplicates").isLessThan(1 << 20);
  }

  @Test
  void refusalsByAnArchivedRunDoNotReadItsHistory() {
    TestRun run = archiveLongRun();

    assertThat(List.of(run.send("a", "late"), run.cancel(), run.terminate(), run.resume()))
        .extracting(CommandResult::getCode)
        .containsOnly(ResultCode.RESULT_CODE_RUN_CLOSED);
    assertThat(run.start(createStart("other")))
        .returns(ResultCode.RESULT_CODE_ALREADY_EXISTS, CommandResult::getCode)
        .returns(true, CommandResult::getConflict);
    assertThat(run.send("other", "r1"))
        .returns(ResultCode.RESULT_CODE_DUPLICATE, CommandResult::getCode)
        .returns(true, CommandResult::getConflict);

    assertThat(partition.store.readBytes).isLessThan(STEP_COUNT * STEP_BYTES);
  }

  @Test
  void duplicateToAnArchivedRunNeedsNoPrefetch() {
    TestRun run = archiveLongRun();
    Command duplicate =
        Command.newBuilder()
            .setRunId(run.runId())
            .setSend(SendEvent.newBuilder().setName("a").setReferenceId("r1"))
            .build();

    ItemPrefetch prefetch =
        partition.callPinned(
            run.runId(),
            handle -> {
              assertThat(handle.getRun().isArchived()).isTrue();
              return partition.engine.createCommandPrefetch(handle, duplicate);
            });

    assertThat(prefetch).isNull();
  }

  @Test
  void commandsOfOneEntryShareThePrefetchOfTheirRun() {
    TestRun run = archiveLongRun();
    Command hold =
        Command.newBuilder().setSetTimeoutHold(SetTimeoutHold.newBuilder().setHeld(true)).build();
    ItemPrefetch first = createPrefetch(run, hold);

    for (int index = 0; index < 100; index++) {
      assertThat(first.tryMerge(createPrefetch(run, hold))).isTrue();
    }
    first.readItems(partition.store, loadedBytes -> true);

    assertThat(partition.store.readBytes).isBetween(1L * STEP_COUNT * STEP_BYTES, 1L << 20);
  }

  private ItemPrefetch createPrefetch(TestRun run, Command command) {
    return partition.callPinned(
        run.runId(), handle -> partition.engine.createCommandPrefetch(handle, command));
  }

  private TestRun archiveLongRun() {
    TestRun run = partition.startRun("run");
    for (int index = 0; index < STEP_COUNT; index++) {
      run.send("a", "r" + index);
      run.commit(
          createCommit(createStep("s", "y".repeat(STEP_BYTES)), createEntry(createWait("a"))));
    }
    run.complete();
    partition.runBackgroundWork();
    partition.store.readBytes = 0;
    return run;
  }

  /** The leader paces a reset by that cost, however well the history is compressed. */
  @Test
  void prefetchOfADryRunCostsWhatItsSearchDecodes() {
    assertThat(measureDryRunCostBytes(4_000, false)).isGreaterThan(4_000 * 2_000);
    assertThat(measureDryRunCostBytes(4_001, true)).isLessThan(100 * 2_000);
  }

  private long measureDryRunCostBytes(int stepCount, boolean hasFailedStep) {
    TestRun run = partition.startRun("run-" + stepCount);
    for (int index = 0; index < stepCount; index++) {
      run.commit(createCommit(createStep("s", "y".repeat(2_000))).setPartial(true));
    }
    if (hasFailedStep) {
      var commit = CommitTask.newBuilder().setPartial(true);
      commit.addEntriesBuilder().getStepBuilder().setName("s").getFailureBuilder().setType("E");
      run.commit(commit);
    }
    run.fail();
    partition.runBackgroundWork();
    var dryRun = ResetRun.newBuilder().setDryRun(true).setRequestToken(1);
    Command command = Command.newBuilder().setRunId(run.runId()).setReset(dryRun).build();
    ItemPrefetch prefetch = createPrefetch(run, command);
    prefetch.readItems(partition.store, loadedBytes -> true);
    return prefetch.getCostBytes();
  }
}
