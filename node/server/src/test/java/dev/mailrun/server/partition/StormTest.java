package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the order and the rate of timeouts when more are due than a queue keeps in memory. */
class StormTest {
  private static final int STORM_SIZE = 12_000;
  private static final int OTHER_COUNT = 50;
  private static final long OTHER_INTERVAL_MILLIS = 20;
  private static final int CREDIT_COUNT = 60_000;

  private final LeaderHarness harness = new LeaderHarness();
  private final TestWorker worker = new TestWorker(harness, "build", CREDIT_COUNT);
  private final long deadline = harness.getTime() + 20_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherTimeoutsOvertakeTheStorm(boolean changesLeader) {
    worker.openWaits(STORM_SIZE, deadline);
    openWaits("earlier-", 50, deadline - 1);
    openWaits("later-", 50, deadline + 1);
    harness.advanceMillis(deadline - harness.getTime() - 2);
    if (changesLeader) {
      harness.reelect();
    }

    List<Task> tasks = worker.takeTasksAfter(20);

    assertThat(tasks).filteredOn(task -> !task.getRunId().startsWith("run-")).hasSize(100);
    assertThat(tasks).hasSizeLessThan(STORM_SIZE / 4);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 40, 1_000})
  void stormDoesNotDelayTimeoutsOfAnotherWorkflow(long spreadMillis) {
    assertWorkflowOvertakesStorm("other", spreadMillis);
  }

  @Test
  void workOfANewLeaderDoesNotGrowWithTheNumberOfWorkflows() {
    var hello = TestWorker.createHello("other");
    IntStream.range(0, 500).forEach(index -> hello.addWorkflows("workflow-" + index));
    worker.openWaits(10, deadline);
    new TestWorker(harness, hello, 100).sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 20));
    harness.advanceMillis(1_000);
    var scanCount = new AtomicInteger();
    harness.scanExecutor =
        scan -> {
          scanCount.incrementAndGet();
          harness.loop.execute(scan);
        };

    harness.reelect();
    harness.advanceMillis(10_000);

    assertThat(scanCount.get()).as("scans of the new leader").isLessThan(100);
  }

  /** With only 255 groups, the waits of this workflow share the group of the storm. */
  @Test
  void stormDoesNotDelayAWorkflowWithASimilarHash() {
    assertWorkflowOvertakesStorm("w228", 1_000);
  }

  @Test
  void stormOfVersion1DoesNotDelayTimeoutsOfAnotherWorkflow() {
    var otherWorker = attachWorker("other");
    openWaitsAtVersion1("other", OTHER_COUNT, index -> deadline + index * OTHER_INTERVAL_MILLIS);
    openWaitsAtVersion1(
        TestCommands.WORKFLOW, STORM_SIZE, index -> deadline + index * 1_000L / STORM_SIZE);
    assertWorkerOvertakesStorm(otherWorker);
  }

  /** A scan of the timers reads the record of each entry without a group. */
  @Test
  void sweepStoresTheGroupsOfWaitsFromVersion1() {
    openWaitsAtVersion1(TestCommands.WORKFLOW, 1_000, _ -> deadline);
    harness.policy = PartitionEngine.DEFAULT_POLICY;
    harness.advanceMillis(2_000);

    int groupedCount = 0;
    try (var cursor = harness.store.openCursor(Table.TIMERS, Slots.encodeKeyPrefix(Slots.COUNT))) {
      for (boolean valid = cursor.seek(new byte[0]); valid; valid = cursor.next()) {
        groupedCount += cursor.getValue().length > 0 ? 1 : 0;
      }
    }
    assertThat(groupedCount).isEqualTo(1_000);
    harness.advanceMillis(deadline - harness.getTime() + 1_000);
    assertThat(countExpiries()).isEqualTo(1_000);
  }

  /** No worker gets a task at version 1, so this submits the commits that a log of it holds. */
  private void openWaitsAtVersion1(String workflow, int runCount, IntToLongFunction deadlines) {
    harness.setStateMachineVersion(1);
    List<AtomicReference<QueryResult>> results = new ArrayList<>();
    for (int index = 0; index < runCount; index++) {
      Command.Builder start = TestCommands.createStart(workflow + "-" + index).toBuilder();
      start.getStartBuilder().setWorkflow(workflow);
      harness.submit(start.build());
    }
    harness.advanceMillis(1_000);
    for (int index = 0; index < runCount; index++) {
      results.add(harness.describe(workflow + "-" + index, 0));
    }
    harness.advanceMillis(100);
    for (int index = 0; index < runCount; index++) {
      Task.Builder task = Task.newBuilder().setRunId(workflow + "-" + index);
      task.setInstanceId(results.get(index).get().getRun().getInstanceId());
      harness.submit(
          TestCommands.createWait(task.build(), deadlines.applyAsLong(index)).getCommand());
    }
    harness.advanceMillis(1_000);
  }

  private TestWorker attachWorker(String workflow) {
    var hello = TestWorker.createHello("other").setWorkflows(0, workflow);
    var otherWorker = new TestWorker(harness, hello, 1_000);
    otherWorker.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));
    return otherWorker;
  }

  private void assertWorkflowOvertakesStorm(String workflow, long spreadMillis) {
    TestWorker otherWorker = attachWorker(workflow);
    for (int index = 0; index < OTHER_COUNT; index++) {
      Command.Builder start = TestCommands.createStart("other-" + index).toBuilder();
      start.getStartBuilder().setWorkflow(workflow);
      harness.submit(start.build());
      Task task = otherWorker.takeTasksAfter(10).getFirst();
      otherWorker.commit(TestCommands.createWait(task, deadline + index * OTHER_INTERVAL_MILLIS));
    }
    IntStream.range(0, STORM_SIZE)
        .forEach(index -> harness.submit(TestCommands.createStart("run-" + index)));
    List<Task> tasks = worker.takeTasksAfter(5_000);
    for (int index = 0; index < STORM_SIZE; index++) {
      worker.commit(
          TestCommands.createWait(tasks.get(index), deadline + index * spreadMillis / STORM_SIZE));
    }
    assertWorkerOvertakesStorm(otherWorker);
  }

  private void assertWorkerOvertakesStorm(TestWorker otherWorker) {
    harness.advanceMillis(deadline - harness.getTime() - 700);
    // An upgrade leaves too little time to convert the waits of version 1.
    harness.policy = PartitionEngine.DEFAULT_POLICY;
    // This lowers the budget to its minimum.
    harness.setCheckpointDelayMillis(3_000);
    harness.advanceMillis(699);

    for (int index = 0; index < OTHER_COUNT; index++) {
      assertThat(otherWorker.takeTasksAfter(OTHER_INTERVAL_MILLIS))
          .extracting(Task::getRunId)
          .containsExactly("other-" + index);
    }
    assertThat(countExpiries()).isBetween(1_000L, STORM_SIZE / 2L);
  }

  @Test
  void shortWaitOvertakesAStormOfItsWorkflowWithTheSameDeadline() {
    worker.openWaits(STORM_SIZE, deadline);
    harness.advanceMillis(deadline - harness.getTime() - 1_000);
    openWaits("short-", 20, deadline);

    assertThat(worker.takeTasksAfter(deadline - harness.getTime() + 30))
        .hasSizeLessThan(STORM_SIZE / 4)
        .filteredOn(task -> task.getRunId().startsWith("short-"))
        .hasSize(20);
  }

  @Test
  void shortWaitOvertakesAStormIfBothFallDueDuringAnOutage() {
    worker.openWaits(STORM_SIZE, deadline);
    harness.advanceMillis(deadline - harness.getTime() - 4_000);
    openWaits("short-", 20, deadline);
    harness.advanceMillis(2_000);
    harness.catchUpClusterTime(5_000);
    harness.reelect();

    assertThat(worker.takeTasksAfter(30))
        .hasSizeLessThan(STORM_SIZE / 4)
        .extracting(Task::getRunId)
        .filteredOn(runId -> runId.startsWith("short-"))
        .hasSize(20);
  }

  @Test
  void stormYieldsWhileCheckpointsAreSlow() {
    worker.openWaits(STORM_SIZE, deadline);
    harness.advanceMillis(deadline - harness.getTime() - 700);
    harness.setCheckpointDelayMillis(3_000);
    harness.advanceMillis(1_000);
    long firstCount = countExpiries();

    harness.advanceMillis(1_000);

    // A timeout takes two tokens.
    assertThat(2.0 * (countExpiries() - firstCount))
        .isCloseTo(WorkBudget.MIN_RATE, withinPercentage(5));
  }

  @Test
  void timeoutsKeepUpWithTheBacklogThatOpensThem() {
    worker.addCredits(-CREDIT_COUNT);
    IntStream.range(0, 4_000)
        .forEach(index -> harness.submit(TestCommands.createStart("run-" + index)));
    harness.advanceMillis(2_000);
    harness.setCheckpointDelayMillis(5_000);
    for (int index = 0; index < 30; index++) {
      harness.submit(TestCommands.createStart("other-" + index));
      harness.advanceMillis(25);
    }

    for (int step = 0; step < 100; step++) {
      worker.addCredits(100);
      for (Task task : worker.takeTasksAfter(10)) {
        if (task.getHistoryLength() == 0) {
          worker.commit(TestCommands.createWait(task, harness.getTime() + 100));
        }
      }
    }

    assertThat(countExpiries()).isGreaterThan(3_500);
  }

  @Test
  void laterTimeoutOvertakesTasksThatWaitForCredits() {
    worker.openWaits(STORM_SIZE, deadline);
    openWaits("later-", 1, deadline + 300);
    worker.addCredits(STORM_SIZE + 1 - CREDIT_COUNT);
    assertThat(worker.takeTasksAfter(deadline - harness.getTime() + 400)).isEmpty();

    worker.addCredits(8);

    assertThat(worker.takeTasksAfter(10)).extracting(Task::getRunId).contains("later-0");
  }

  @Test
  void liveRunsAndTimeoutsShareScarceCreditsByWeight() {
    worker.openWaits(1_000, deadline);
    worker.addCredits(1_000 - CREDIT_COUNT);
    IntStream.range(0, 1_000)
        .forEach(index -> harness.submit(TestCommands.createStart("live-" + index)));
    harness.advanceMillis(deadline - harness.getTime() + 1_000);

    List<Task> tasks = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      worker.addCredits(5);
      tasks.addAll(worker.takeTasksAfter(5));
    }

    assertThat(tasks)
        .extracting(Task::getRunId)
        .hasSize(500)
        .filteredOn(runId -> runId.startsWith("run-"))
        .hasSizeBetween(75, 175);
  }

  /**
   * Waits join storms until shortly before their deadlines, while checkpoints take varying times.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyWaitOfOverlappingStormsTimesOutOnce(long seed) {
    var random = new Random(seed);
    long[] deadlines = {deadline, deadline + 1 + random.nextInt(300), deadline + 1_500};
    int runCount = 15_000;
    IntStream.range(0, runCount)
        .forEach(index -> harness.submit(TestCommands.createStart("run-" + index)));
    List<Task> tasks = worker.takeTasksAfter(deadline - harness.getTime() - 3_000);
    Map<String, Long> deadlinesByRunId = new HashMap<>();
    for (Task task : tasks) {
      int stormIndex = random.nextInt(deadlines.length);
      long offsetMillis = random.nextInt(10) == 0 ? random.nextInt(1_000) : 0;
      deadlinesByRunId.put(task.getRunId(), deadlines[stormIndex] + offsetMillis);
      worker.commit(TestCommands.createWait(task, deadlines[stormIndex] + offsetMillis));
      if (deadlinesByRunId.size() % 100 == 0) {
        harness.setCheckpointDelayMillis(1 + random.nextInt(400));
        harness.advanceMillis(19);
      }
    }

    List<String> timedOutRunIds = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      harness.setCheckpointDelayMillis(1 + random.nextInt(400));
      for (Task task : worker.takeTasksAfter(50)) {
        assertThat(deadlinesByRunId.get(task.getRunId())).isLessThanOrEqualTo(harness.getTime());
        timedOutRunIds.add(task.getRunId());
      }
    }

    assertThat(timedOutRunIds).hasSize(runCount).doesNotHaveDuplicates();
    assertThat(countExpiries()).isEqualTo(runCount);
  }

  @Test
  void newLeaderFinishesTheStorm() {
    worker.openWaits(STORM_SIZE, deadline);
    harness.advanceMillis(deadline - harness.getTime() + 200);
    assertThat(countExpiries()).isBetween(1L, STORM_SIZE / 2L);
    worker.takeTasksAfter(0);

    harness.reelect();

    assertThat(worker.takeTasksAfter(10_000)).hasSize(STORM_SIZE);
  }

  /** The refused timeouts are retried about 1,100 ms after their deadline. */
  @ParameterizedTest
  @ValueSource(longs = {1_100, 1_102, 1_104, 1_106})
  void refusedTimeoutsAreRetriedAtTheDeadlineOfAStorm(long leadMillis) {
    worker.openWaits(3_000, deadline);
    openWaits("earlier-", 50, deadline - leadMillis);
    harness.advanceMillis(deadline - leadMillis - harness.getTime() - 1);
    harness.scanExecutor = scan -> harness.loop.schedule(MILLISECONDS.toNanos(475), scan);
    harness.refusesProposals = true;
    harness.advanceMillis(1_200);
    harness.refusesProposals = false;

    assertThat(worker.takeTasksAfter(20_000).size()).isEqualTo(3_050);
  }

  private void openWaits(String prefix, int runCount, long waitDeadline) {
    IntStream.range(0, runCount)
        .forEach(index -> harness.submit(TestCommands.createStart(prefix + index)));
    worker
        .takeTasksAfter(100)
        .forEach(task -> worker.commit(TestCommands.createWait(task, waitDeadline)));
  }

  private long countExpiries() {
    return harness.appliedCommands.stream().filter(Command::hasExpire).count();
  }
}
