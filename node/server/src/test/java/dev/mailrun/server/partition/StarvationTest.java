package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Task;
import dev.mailrun.server.partition.Scheduler.Flow;
import dev.mailrun.server.partition.Scheduler.WorkClass;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every run gets a task although its worker never has a spare credit. */
class StarvationTest {
  private final LeaderHarness harness = new LeaderHarness();

  @Test
  void evictedRunsGetTasksWhilePollingRunsKeepTheBufferFull() {
    int runCount = 12_000;
    var worker = new TestWorker(harness, "build", 0);
    IntStream.range(0, runCount)
        .forEach(index -> harness.submit(TestCommands.createStart("run-" + index)));
    harness.advanceMillis(2_000);

    Set<String> servedRunIds = new HashSet<>();
    for (int round = 0; round < 600; round++) {
      worker.addCredits(100);
      for (Task task : worker.takeTasksAfter(50)) {
        servedRunIds.add(task.getRunId());
        worker.commit(TestCommands.createWait(task, harness.getTime() + 100));
      }
    }

    assertThat(runCount - servedRunIds.size()).as("runs without a task").isZero();
  }

  @Test
  void blockedFlowsKeepTheirOrderWhileAnotherFlowIsServed() {
    var scheduler = new Scheduler(harness.partitions.getContext());
    var credits = new Semaphore(0);
    var otherItems = new Semaphore(0);
    List<Integer> servedIndexes = new ArrayList<>();
    List<Flow> flows = new ArrayList<>();
    for (WorkClass workClass :
        List.of(WorkClass.LIVE_TASK, WorkClass.LIVE_TASK, WorkClass.BACKLOG_TASK)) {
      int index = flows.size();
      flows.add(new Flow(workClass, () -> credits.tryAcquire() && servedIndexes.add(index)));
    }
    flows.add(new Flow(WorkClass.TIMEOUT, otherItems::tryAcquire));

    for (int turn = 0; turn < 90; turn++) {
      harness.advanceMillis(10);
      credits.release();
      otherItems.release(3);
      flows.forEach(scheduler::offerFlow);
      scheduler.serveFlows();
    }

    assertThat(servedIndexes.subList(80, 90)).contains(0, 1, 2);
  }

  @Test
  void blockedFlowsShareCreditsByWeightWhileAnotherFlowIsServed() {
    var scheduler = new Scheduler(harness.partitions.getContext());
    var group = new Scheduler.FlowGroup();
    var credits = new Semaphore(0);
    var otherItems = new Semaphore(0);
    List<WorkClass> servedClasses = new ArrayList<>();
    List<Flow> flows = new ArrayList<>();
    for (WorkClass workClass : List.of(WorkClass.LIVE_TASK, WorkClass.BACKLOG_TASK)) {
      flows.add(
          new Flow(workClass, group, () -> credits.tryAcquire() && servedClasses.add(workClass)));
    }
    flows.add(new Flow(WorkClass.TIMEOUT, otherItems::tryAcquire));

    for (int turn = 0; turn < 100; turn++) {
      harness.advanceMillis(10);
      credits.release();
      otherItems.release(3);
      flows.forEach(scheduler::offerFlow);
      scheduler.serveFlows();
    }

    assertThat(servedClasses.stream().filter(WorkClass.LIVE_TASK::equals).count()).isEqualTo(80);
  }

  @Test
  void queuesOfOneWorkflowShareCreditsHalfEvenlyAndHalfByLength() {
    var scheduler = new Scheduler(harness.partitions.getContext());
    var group = new Scheduler.FlowGroup();
    var credits = new Semaphore(0);
    List<Integer> servedLengths = new ArrayList<>();
    Map<Flow, Integer> lengthsByFlow = new LinkedHashMap<>();
    for (int length : List.of(1, 1, 1, 17)) {
      BooleanSupplier startItem = () -> credits.tryAcquire() && servedLengths.add(length);
      lengthsByFlow.put(new Flow(WorkClass.BACKLOG_TASK, group, startItem), length);
    }

    for (int turn = 0; turn < 200; turn++) {
      harness.advanceMillis(10);
      credits.release();
      lengthsByFlow.forEach(scheduler::offerFlow);
      scheduler.serveFlows();
    }

    // A quarter of one half, and 17/20 of the other.
    assertThat(Collections.frequency(servedLengths, 17)).isBetween(108, 112);
  }

  @Test
  void flowsOfTwoGroupsShareTheCreditsOfOneWorker() {
    var scheduler = new Scheduler(harness.partitions.getContext());
    var credits = new Semaphore(0);
    List<WorkClass> servedClasses = new ArrayList<>();
    List<Flow> flows = new ArrayList<>();
    for (WorkClass workClass : List.of(WorkClass.LIVE_TASK, WorkClass.BACKLOG_TASK)) {
      var group = new Scheduler.FlowGroup();
      flows.add(
          new Flow(workClass, group, () -> credits.tryAcquire() && servedClasses.add(workClass)));
    }

    for (int turn = 0; turn < 100; turn++) {
      harness.advanceMillis(10);
      credits.release();
      flows.forEach(scheduler::offerFlow);
      scheduler.serveFlows();
    }

    assertThat(servedClasses.subList(50, 100)).contains(WorkClass.BACKLOG_TASK);
  }
}
