package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RetentionServiceTest {
  private final LeaderHarness harness = new LeaderHarness();
  private final TestWorker worker = new TestWorker(harness, "build", 60_000);

  /** At 2,000 purges a second, the lookahead has more entries than the queue keeps in memory. */
  @Test
  void steadyPurgesAreScannedInLargeBatches() {
    harness.policy =
        harness.policy.toBuilder().setRunRetentionMs(20_000).setHistoryRetentionMs(20_000).build();
    int runCount = 30_000;
    for (int index = 0; index < runCount; index++) {
      harness.submit(TestCommands.createStart("run-" + index));
      // A dead letter keeps the run out of the archive, so it has a purge.
      harness.submit(TestCommands.createSend("run-" + index));
      if (index % 40 == 39) {
        worker
            .takeTasksAfter(20)
            .forEach(task -> worker.commit(TestCommands.createCompletion(task)));
      }
    }
    var scanCount = new AtomicInteger();
    harness.scanExecutor =
        scan -> {
          scanCount.incrementAndGet();
          harness.loop.execute(scan);
        };

    harness.advanceMillis(30_000);

    assertThat(countPurgesOfRuns()).isEqualTo(runCount);
    assertThat(scanCount.get()).isLessThan(runCount / 500);
  }

  @Test
  void idleLeaderExpiresArchivedRunsWithFewEntriesAndBeforeAQuery() {
    harness.policy =
        harness.policy.toBuilder()
            .setRunRetentionMs(100_000)
            .setHistoryRetentionMs(100_000)
            .build();
    for (int index = 0; index < 20; index++) {
      harness.submit(TestCommands.createStart("run-" + index));
      worker
          .takeTasksAfter(1_000)
          .forEach(task -> worker.commit(TestCommands.createCompletion(task)));
    }
    harness.advanceMillis(90_500);
    assertThat(harness.appliedCommands).filteredOn(Command::hasPurge).hasSizeBetween(1, 2);

    var expired = harness.describe("run-9", 0);
    var retained = harness.describe("run-10", 0);
    harness.advanceMillis(100);
    assertThat(expired.get().getCode()).isEqualTo(ResultCode.RESULT_CODE_RUN_NOT_FOUND);
    assertThat(retained.get().getCode()).isEqualTo(ResultCode.RESULT_CODE_OK);

    harness.advanceMillis(10_000);
    assertThat(harness.store.get(Table.ARCHIVED_RUNS, RunKeys.encodeRunKey("run-19"))).isNull();
    harness.advanceMillis(200_000);
    assertThat(harness.appliedCommands).filteredOn(Command::hasPurge).hasSizeLessThanOrEqualTo(5);
  }

  @Test
  void archivingWaitsForTheEndOfASurge() {
    startRunWithEvents("run-0");
    harness.advanceMillis(1_000);
    var commit = CommitTask.newBuilder();
    commit.addEntriesBuilder().getWaitBuilder().addNames("scan").setMaxEvents(1_000);
    submitCommit("run-0", commit);
    harness.advanceMillis(5_000);
    byte[] key = RunKeys.encodeRunKey("run-0");

    harness.partitions.recordOverload();
    var completion = CommitTask.newBuilder().setPosition(1);
    completion.getCompleteBuilder();
    submitCommit("run-0", completion);
    for (int count = 0; count < 100; count++) {
      harness.partitions.recordOverload();
      harness.advanceMillis(100);
    }
    assertThat(harness.store.get(Table.ARCHIVED_RUNS, key)).isNull();

    harness.advanceMillis(1_100);
    harness.turns.requestTurn();
    harness.advanceMillis(1_000);
    assertThat(harness.store.get(Table.ARCHIVED_RUNS, key)).isNotNull();
  }

  /** A checkpoint between the proposal and the command would leave all reads to the loop. */
  @Test
  void longRunIsArchivedOnlyOnceItsEntriesCanBePrefetched() {
    harness.submit(TestCommands.createStart("run-0"));
    harness.advanceMillis(1_000);
    harness.setCheckpointDelayMillis(1_000);
    var commit = CommitTask.newBuilder();
    for (int index = 0; index < 2_000; index++) {
      commit.addEntriesBuilder().getStepBuilder().setName("step").getResultBuilder();
    }
    commit.getCompleteBuilder();

    submitCommit("run-0", commit);
    harness.advanceMillis(900);

    assertThat(countPurgesOfRuns()).isZero();
    harness.advanceMillis(5_000);
    assertThat(harness.store.get(Table.ARCHIVED_RUNS, RunKeys.encodeRunKey("run-0"))).isNotNull();
  }

  /** Each run needs one purge of the sweep, and four that seal up to 256 spilled entries each. */
  @Test
  void conversionOfLongRunsIsPacedByTheirEntries() {
    int runCount = 100;
    startRunsWithStepsAtVersion1(runCount);
    harness.advanceMillis(1_000);

    harness.policy = PartitionEngine.DEFAULT_POLICY;
    harness.advanceMillis(750);
    assertThat(countPurgesOfRuns()).isBetween(runCount + 1L, 2L * runCount);

    harness.advanceMillis(10_000);
    assertThat(countPurgesOfRuns()).isEqualTo(5L * runCount);
  }

  /** A send waits for the purges that precede it in the log. */
  @Test
  void conversionOfBatchWaitsIsPacedByTheirEvents() {
    harness.setStateMachineVersion(1);
    for (int index = 0; index < 50; index++) {
      startRunWithEvents("run-" + index);
      for (int waitCount = 0; waitCount <= 10; waitCount++) {
        var commit = CommitTask.newBuilder();
        commit.addEntriesBuilder().getWaitBuilder().addNames("scan").setMaxEvents(100);
        submitCommit("run-" + index, commit.setPosition(waitCount));
      }
    }
    harness.advanceMillis(1_000);

    harness.policy = PartitionEngine.DEFAULT_POLICY;
    assertThat(countMaxKeysPerCommitDelay()).isBetween(500L, 5_000L);
  }

  @Test
  void sweepDoesNotSealRunsThatASendHasConvertedSinceItsScan() {
    startRunsWithStepsAtVersion1(100);
    harness.advanceMillis(1_000);
    harness.scanExecutor =
        scan -> {
          scan.run();
          for (int index = 0; index < 100; index++) {
            sendEvent("run-" + index, 1);
          }
        };

    harness.policy = PartitionEngine.DEFAULT_POLICY;
    assertThat(countMaxKeysPerCommitDelay()).isBetween(200L, 5_000L);
  }

  /** The next generation gets no task until the search has discarded the history. */
  @Test
  void searchAfterContinueAsNewOvertakesTheConversionOfOtherRuns() {
    harness.setStateMachineVersion(1);
    for (int index = 0; index < 30; index++) {
      String runId = "run-" + index;
      harness.submit(TestCommands.createStart(runId));
      sendEvent(runId, 1);
      var wait = CommitTask.newBuilder();
      wait.addEntriesBuilder().getWaitBuilder().addNames("scan");
      submitCommit(runId, wait);
      var steps = CommitTask.newBuilder();
      for (int stepCount = 0; stepCount < 1_000; stepCount++) {
        steps.addEntriesBuilder().getStepBuilder().setName("step").getResultBuilder();
      }
      for (int position = 1; position < 5_000; position += 1_000) {
        submitCommit(runId, steps.setPosition(position));
      }
    }
    harness.advanceMillis(1_000);
    harness.policy = PartitionEngine.DEFAULT_POLICY;
    harness.advanceMillis(750);
    harness.setCommitDelayMillis(100);

    for (int index = 0; index < 3; index++) {
      var commit = CommitTask.newBuilder().setPosition(5_001);
      commit.getContinueAsNewBuilder();
      submitCommit("run-" + index, commit);
      harness.advanceMillis(1_000);
      var description = harness.describe("run-" + index, 0);
      harness.advanceMillis(200);
      assertThat(description.get().getRun().getGeneration()).isEqualTo(1);
      assertThat(description.get().getRun().getHistoryLength()).isZero();
    }
  }

  /** Returns the most keys that commands write which are in flight together. */
  private long countMaxKeysPerCommitDelay() {
    harness.setCommitDelayMillis(1_000);
    long maxKeyCount = 0;
    for (int round = 0; round < 15; round++) {
      harness.writtenKeyCount = 0;
      harness.advanceMillis(1_000);
      maxKeyCount = Math.max(maxKeyCount, harness.writtenKeyCount);
    }
    return maxKeyCount;
  }

  private void startRunsWithStepsAtVersion1(int runCount) {
    harness.setStateMachineVersion(1);
    var commit = CommitTask.newBuilder();
    for (int index = 0; index < 999; index++) {
      commit.addEntriesBuilder().getStepBuilder().setName("step").getResultBuilder();
    }
    commit.addEntriesBuilder().getWaitBuilder().addNames("event");
    for (int index = 0; index < runCount; index++) {
      harness.submit(TestCommands.createStart("run-" + index));
      submitCommit("run-" + index, commit);
    }
  }

  private void startRunWithEvents(String runId) {
    harness.submit(TestCommands.createStart(runId));
    for (int sequence = 1; sequence <= 1_000; sequence++) {
      sendEvent(runId, sequence);
    }
  }

  private void sendEvent(String runId, int sequence) {
    Command.Builder send = Command.newBuilder().setRunId(runId);
    send.getSendBuilder().setName("scan").setReferenceId("r" + sequence);
    harness.submit(send.build());
  }

  private void submitCommit(String runId, CommitTask.Builder commit) {
    harness.submit(createCommit(runId, commit));
  }

  private Command createCommit(String runId, CommitTask.Builder commit) {
    harness.advanceMillis(10);
    var description = harness.describe(runId, 0);
    harness.advanceMillis(10);
    commit.setInstanceId(description.get().getRun().getInstanceId());
    return Command.newBuilder().setRunId(runId).setCommit(commit).build();
  }

  /** A timeout waits for the purges that precede it in the log. */
  @Test
  void fewPurgesOfLongRunsAreInFlight() {
    harness.policy = harness.policy.toBuilder().setHistoryRetentionMs(10_000).build();
    int runCount = 50;
    for (int index = 0; index < runCount; index++) {
      harness.submit(TestCommands.createStart("run-" + index));
      for (int sequence = 1; sequence <= 1_000; sequence++) {
        Command.Builder send = TestCommands.createSend("run-" + index).toBuilder();
        send.getSendBuilder().setReferenceId("r" + sequence);
        harness.submit(send.build());
      }
    }
    worker
        .takeTasksAfter(1_000)
        .forEach(task -> worker.commit(TestCommands.createCompletion(task)));
    harness.advanceMillis(9_000);
    long previousCount = countPurgesOfRuns();
    harness.setCommitDelayMillis(2_000);

    harness.advanceMillis(4_500);
    assertThat(countPurgesOfRuns() - previousCount).isBetween(1L, 5L);

    harness.setCommitDelayMillis(1);
    harness.advanceMillis(10_000);
    for (int index = 0; index < runCount; index++) {
      var description = harness.describe("run-" + index, 0);
      harness.advanceMillis(10);
      assertThat(description.get().getRun().getHistoryPurged()).isTrue();
    }
  }

  /** Archiving does the work of both purges in one command, for which sends and queries wait. */
  @Test
  void fewArchivingCommandsOfLongRunsAreInFlight() {
    int runCount = 20;
    List<Command> completions = startRunsThatHaveReadEvents(runCount);
    long previousCount = countPurgesOfRuns();
    harness.setCommitDelayMillis(1_000);
    completions.forEach(harness::submit);

    harness.advanceMillis(2_500);
    assertThat(countPurgesOfRuns() - previousCount).isBetween(1L, 2L);

    harness.setCommitDelayMillis(1);
    harness.advanceMillis(10_000);
    for (int index = 0; index < runCount; index++) {
      assertThat(harness.store.get(Table.ARCHIVED_RUNS, RunKeys.encodeRunKey("run-" + index)))
          .isNotNull();
    }
  }

  @Test
  void archivingIsProposedOnlyAfterItsReadsSoThatNoSendWaitsForThem() {
    List<Command> completions = startRunsThatHaveReadEvents(2);
    long previousCount = countPurgesOfRuns();
    List<Runnable> reads = new ArrayList<>();
    harness.searchExecutor = reads::add;

    harness.submit(completions.getFirst());
    harness.advanceMillis(100);
    sendEvent("run-1", 1_001);
    harness.advanceMillis(100);
    assertThat(reads).hasSize(1);
    assertThat(countPurgesOfRuns()).isEqualTo(previousCount);
    assertThat(harness.appliedCommands)
        .anyMatch(command -> command.getSend().getReferenceId().equals("r1001"));

    reads.getFirst().run();
    harness.advanceMillis(5_000);
    assertThat(harness.store.get(Table.ARCHIVED_RUNS, RunKeys.encodeRunKey("run-0"))).isNotNull();
  }

  /** Returns the commits that complete the runs, each of which has read 1,000 events at once. */
  private List<Command> startRunsThatHaveReadEvents(int runCount) {
    for (int index = 0; index < runCount; index++) {
      startRunWithEvents("run-" + index);
    }
    harness.advanceMillis(1_000);
    List<Command> completions = new ArrayList<>();
    for (int index = 0; index < runCount; index++) {
      var commit = CommitTask.newBuilder();
      commit.addEntriesBuilder().getWaitBuilder().addNames("scan").setMaxEvents(1_000);
      submitCommit("run-" + index, commit);
      var completion = CommitTask.newBuilder().setPosition(1);
      completion.getCompleteBuilder();
      completions.add(createCommit("run-" + index, completion));
    }
    harness.advanceMillis(5_000);
    return completions;
  }

  private long countPurgesOfRuns() {
    return harness.appliedCommands.stream()
        .filter(command -> command.hasPurge() && command.getRunId().startsWith("run-"))
        .count();
  }
}
