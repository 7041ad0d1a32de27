package dev.mailrun.server.partition;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small commands must not load more records than the heap holds. */
class RecordWindowTest {
  private static final int RUN_COUNT = 1_500;

  /** The harness has a window of 8 MiB, and each record has 50 KB of names. */
  private static final int MAX_PINNED_COUNT = (8 << 20) / 50_000 + RecordWindow.MAX_UNLOADED_COUNT;

  private final LeaderHarness harness = new LeaderHarness();
  private long deadline;

  @BeforeEach
  void openWaitsWithManyNames() {
    var worker = new TestWorker(harness, "build", RUN_COUNT);
    deadline = harness.getTime() + 60_000;
    var wait = WaitEntry.newBuilder().setDeadline(deadline);
    IntStream.range(0, 100).forEach(index -> wait.addNames("n".repeat(500) + index));
    for (int index = 0; index < RUN_COUNT; index++) {
      harness.submit(TestCommands.createStart("run-" + index));
    }
    for (Task task : worker.takeTasksAfter(1_000)) {
      var commit = CommitTask.newBuilder();
      commit.addEntriesBuilder().setWait(wait);
      worker.commit(TestCommands.createCommit(task, commit));
      harness.advanceMillis(1);
    }
    harness.advanceMillis(1_000);
    assertThat(harness.getPinnedRunCount()).isZero();
  }

  @Test
  void leaderLoadsTheRecordsOfSendsWithinTheWindow() {
    harness.setCommitDelayMillis(50);

    List<AtomicReference<CommandResult>> results = sendToAllRuns();
    harness.advanceMillis(40);

    assertThat(harness.getPinnedRunCount()).isBetween(100, MAX_PINNED_COUNT);
    harness.advanceMillis(1_000);
    assertThat(results).allMatch(result -> result.get().getCode() == RESULT_CODE_ACCEPTED);
    assertThat(harness.appliedCommands.stream().filter(Command::hasSend).map(Command::getRunId))
        .containsExactlyElementsOf(
            IntStream.range(0, RUN_COUNT).mapToObj(i -> "run-" + i).toList());
  }

  @Test
  void sendsThatWaitForASecondAreRefusedWithAllThatFollow() {
    harness.setCommitDelayMillis(3_000);

    List<AtomicReference<CommandResult>> results = sendToAllRuns();
    harness.advanceMillis(10_000);

    int acceptedCount = (int) harness.appliedCommands.stream().filter(Command::hasSend).count();
    assertThat(acceptedCount).isBetween(100, MAX_PINNED_COUNT);
    assertThat(results.subList(acceptedCount, RUN_COUNT))
        .allMatch(result -> result.get().getCode() == RESULT_CODE_UNAVAILABLE);
    assertThat(harness.getPinnedRunCount()).isZero();
  }

  @Test
  void followerPrefetchesEntriesWithinTheWindow() {
    Partition partition = harness.partitions.findPartition(0);
    partition.onLeadershipEnd();

    for (int index = 0; index < RUN_COUNT && partition.canPrefetch(); index++) {
      var entry = CommandBatch.newBuilder().addCommands(TestCommands.createSend("run-" + index));
      partition.onAppend(1_000_000 + index, 2, entry.build().toByteString());
      harness.advanceMillis(2);
    }

    assertThat(partition.getPinnedRunCount()).isBetween(100, MAX_PINNED_COUNT);
    partition.onTruncate(0);
    assertThat(partition.canPrefetch()).isTrue();
  }

  @Test
  void timeoutsInFlightHoldAtMostTheRecordsOfOneLoad() {
    harness.setCommitDelayMillis(3_000);

    harness.advanceMillis(deadline - harness.getTime() + 2_900);

    assertThat(harness.getPinnedRunCount()).isBetween(100, 512);
    harness.setCommitDelayMillis(1);
    harness.advanceMillis(6_000);
    assertThat(harness.appliedCommands).filteredOn(Command::hasExpire).hasSize(RUN_COUNT);
  }

  private List<AtomicReference<CommandResult>> sendToAllRuns() {
    List<AtomicReference<CommandResult>> results = new ArrayList<>();
    for (int index = 0; index < RUN_COUNT; index++) {
      results.add(harness.submit(TestCommands.createSend("run-" + index)));
    }
    return results;
  }
}
