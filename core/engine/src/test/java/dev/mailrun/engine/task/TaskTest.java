package dev.mailrun.engine.task;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ALREADY_EXISTS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.PermitRequest;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskTest extends EngineTestBase {
  @Test
  void startIsIdempotentOnTheRunId() {
    TestRun other = partition.getRun("other");

    assertThat(
            List.of(
                other.start(createStart("first").setRequestToken(7)),
                other.start(createStart("first").setRequestToken(7)),
                other.start(createStart("second").setRequestToken(8)),
                run.start(createStart("second"))))
        .extracting(CommandResult::getCode)
        .containsExactly(
            RESULT_CODE_STARTED,
            RESULT_CODE_STARTED,
            RESULT_CODE_ALREADY_EXISTS,
            RESULT_CODE_ALREADY_EXISTS);
    assertThat(other.describe().getWorkflow()).isEqualTo("first");
  }

  @Test
  void staleCommitRecordsNothing() {
    CommitTask stale = run.addFence(createCommit(createStep("book", "stale"))).build();
    run.commit(createCommit(createStep("book", "current")));

    for (CommitTask.Builder commit :
        List.of(
            stale.toBuilder(),
            stale.toBuilder().setPosition(2),
            stale.toBuilder().setPosition(1).setGeneration(1),
            stale.toBuilder().setPosition(1).setInstanceId(1))) {
      assertThat(run.apply(Command.newBuilder().setCommit(commit)).getCode())
          .isEqualTo(RESULT_CODE_TASK_LOST);
    }
    assertThat(run.readHistory())
        .extracting(entry -> entry.getStep().getResult())
        .containsExactly(createPayload("current"));
  }

  @Test
  void taskOfAnAbsentRunIsLost() {
    TestRun absent = partition.getRun("absent");

    assertThat(absent.apply(Command.newBuilder().setCommit(createCommit())).getCode())
        .isEqualTo(RESULT_CODE_TASK_LOST);
    assertThat(
            absent.apply(Command.newBuilder().setFailTask(FailTask.getDefaultInstance())).getCode())
        .isEqualTo(RESULT_CODE_TASK_LOST);
  }

  @Test
  void suspendedRunRefusesCommits() {
    run.openWait(createWait("a"));

    assertThat(run.complete().getCode()).isEqualTo(RESULT_CODE_TASK_LOST);
    assertThat(run.failTask(true).getCode()).isEqualTo(RESULT_CODE_TASK_LOST);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "0, 1, 1", "0, 2, 2", "0, 3, 0", "1, 1, 0", "-1, -1, 0"})
  void taskCarriesTheHistoryThatTheWorkerLacks(
      int cachedGeneration, int cachedPosition, int firstPosition) {
    run.commit(createCommit(createStep("book", "booked"), createEntry(createWait("a"))));
    run.send("a", "r1");

    Task.Builder task = run.buildTask(cachedGeneration, cachedPosition);

    assertThat(task.getFirstPosition()).isEqualTo(firstPosition);
    assertThat(HistoryBlocks.expand(task.getHistoryList()))
        .isEqualTo(run.readHistory().subList(firstPosition, 2));
    assertThat(task.getInput()).isEqualTo(createPayload("input"));
  }

  @Test
  void repeatedFailuresBackOffAndThenPark() {
    List<Long> delays = new ArrayList<>();
    for (int count = 1; count <= 12; count++) {
      boolean parked = count >= Parking.MAX_CONSECUTIVE_FAILURES;
      assertThat(run.failTask(false).getRunStatus())
          .isEqualTo(parked ? RUN_STATUS_PARKED : RUN_STATUS_RUNNING);
      assertThat(run.getDueTime(parked ? Table.RUNNABLE : Table.PARKED)).isEqualTo(Long.MAX_VALUE);
      delays.add(run.getDueTime(parked ? Table.PARKED : Table.RUNNABLE) - partition.now);
      partition.now += delays.getLast();
      run.commit(createCommit());
    }

    assertThat(delays.subList(0, 4)).containsExactly(100L, 200L, 400L, 800L);
    assertThat(delays.subList(4, 12))
        .zipSatisfy(
            List.of(10_000L, 20_000L, 40_000L, 80_000L, 160_000L, 320_000L, 640_000L, 640_000L),
            (delay, minDelay) -> assertThat(delay).isBetween(minDelay, minDelay * 3 / 2));
    assertThat(run.describe().getFailure().getMessage()).isEqualTo("handler crashed");
  }

  @Test
  void runsThatParkTogetherAreRetriedAtDifferentTimes() {
    Set<Long> retrySeconds = new TreeSet<>();
    for (int index = 0; index < 100; index++) {
      TestRun parkedRun = partition.startRun("parked-" + index);
      parkedRun.failTask(true);
      retrySeconds.add((parkedRun.getDueTime(Table.PARKED) - partition.now) / 1_000);
    }

    assertThat(retrySeconds).containsExactly(10L, 11L, 12L, 13L, 14L);
  }

  @Test
  void runThatProgressesBeforeItsRetryTimeIsDueAtOnce() {
    run.failTask(true);

    run.commit(createCommit(createStep("book", "booked")));

    assertThat(run.getDueTime(Table.RUNNABLE)).isEqualTo(partition.now);
  }

  @Test
  void parkedRunAcceptsSendsAndUnparksOnProgress() {
    run.failTask(true);

    assertThat(run.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(run.buildTask(0, 0)).isNotNull();
    assertThat(run.openWait(createWait("a")).getRunStatus()).isEqualTo(RUN_STATUS_RUNNING);
    assertThat(run.describe().hasFailure()).isFalse();
  }

  @Test
  void resumeMakesAParkedRunRunnable() {
    run.failTask(true);
    partition.now += 5;

    assertThat(run.resume().getRunStatus()).isEqualTo(RUN_STATUS_RUNNING);
    assertThat(partition.notifications)
        .last()
        .isEqualTo(new TestPartition.Notification(Table.RUNNABLE, "order-17", partition.now));
  }

  @Test
  void resumeEndsTheBackoffOfAStepButNoOtherWait() {
    var sleep = WaitEntry.newBuilder().setTimeoutMs(60_000);
    run.openWait(sleep.clone().setRetriedStep("book"));
    partition.now += 5;

    assertThat(run.resume().getUnchanged()).isFalse();

    assertThat(run.describe().hasOpenWait()).isFalse();
    assertThat(partition.notifications)
        .last()
        .isEqualTo(new TestPartition.Notification(Table.RUNNABLE, "order-17", partition.now));
    run.openWait(sleep);
    assertThat(run.resume().getUnchanged()).isTrue();
    assertThat(run.describe().hasOpenWait()).isTrue();
  }

  @Test
  void resumeEndsTheBackoffOfAFailedTask() {
    run.failTask(false);

    assertThat(run.resume().getUnchanged()).isFalse();

    assertThat(partition.notifications)
        .last()
        .isEqualTo(new TestPartition.Notification(Table.RUNNABLE, "order-17", partition.now));
  }

  @Test
  void historyAboveTheQuotaParksTheRunAndItsWaitStillResolves() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(100));

    CommandResult result =
        run.commit(
            createCommit(
                createStep("book", "x".repeat(200)),
                createEntry(createWait("a").setTimeoutMs(10))));
    partition.now += 10;
    run.expire();

    assertThat(result.getRunStatus()).isEqualTo(RUN_STATUS_PARKED);
    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_TIMEOUT);
    assertThat(run.complete().getRunStatus()).isEqualTo(RUN_STATUS_COMPLETED);
  }

  @Test
  void retryAboveTheQuotaPassesTheCommitsBeforeItsStep() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(100));
    run.commit(createCommit(createStep("book", "x".repeat(200))));

    CommandResult result = run.commit(createCommit().setStatusValue(Payload.getDefaultInstance()));
    assertThat(result.getTaskContinues()).isTrue();

    StepLimit limit = StepLimit.newBuilder().setName("carrier").setPerSecond(1).build();
    run.commit(
        createCommit()
            .setPermitRequest(PermitRequest.newBuilder().addLimits(limit).setStepCount(1)));
    assertThat(run.getDueTime(Table.LIMITED)).isLessThan(Long.MAX_VALUE);

    result = run.commit(createCommit(createStep("ship", "x")));
    assertThat(result.getRunStatus()).isEqualTo(RUN_STATUS_PARKED);
    assertThat(result.getTaskContinues()).isFalse();
  }

  @Test
  void continueAsNewKeepsUnreadEventsAndReferenceIds() {
    run.send("a", "r1");
    run.send("a", "r2");
    run.openWait(createWait("a"));
    run.commit(createCommit().setCodec(CodecRecord.newBuilder().setVersion(4)));
    partition.notifications.clear();

    assertThat(run.continueAsNew().getTaskContinues()).isFalse();

    assertThat(partition.notifications)
        .extracting(TestPartition.Notification::index)
        .contains(Table.RUNNABLE);
    assertThat(run.buildTask(0, 1))
        .extracting(
            Task.Builder::getGeneration, Task.Builder::getHistoryLength, Task.Builder::getInput)
        .containsExactly(1, 0, createPayload("the next input"));
    assertThat(run.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_DUPLICATE);
    run.openWait(createWait("a"));
    assertThat(run.getLastSequences()).containsExactly(2L);
    assertThat(partition.closedRunIds).isEmpty();
  }

  @Test
  void readersSeeTheLatestStatusValue() {
    run.commit(createCommit().setStatusValue(createPayload("awaiting payment")));
    run.commit(createCommit().setStatusValue(createPayload("awaiting customs")));
    run.openWait(createWait("customs"));

    assertThat(run.describe().getCustomStatus()).isEqualTo(createPayload("awaiting customs"));
  }

  @Test
  void earlyRetriesDoNotLengthenTheDelayOfAParkedRun() {
    run.failTask(true);
    long retryTime = run.getDueTime(Table.PARKED);

    run.failTask(true);
    run.failTask(true);

    assertThat(run.getDueTime(Table.PARKED)).isEqualTo(retryTime);
  }
}
