package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.QueueProbe;
import dev.mailrun.protocol.Task;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestCommands;
import dev.mailrun.server.partition.TestWorker;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends a storm to workers that have credits for all of it. */
class TaskWindowTest {
  private static final int STORM_SIZE = 3_000;
  private static final int SLOW_DELAY_MILLIS = 500;

  private final LeaderHarness harness = new LeaderHarness();
  private final long deadline = harness.getTime() + 20_000;
  private final TestWorker worker = attachWorker("first");

  private TestWorker attachWorker(String workerId) {
    var hello = TestWorker.createHello("build").setWorkerId(workerId).setAnswersQueueProbes(true);
    var attached = new TestWorker(harness, hello, 60_000);
    attached.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));
    return attached;
  }

  private void startStorm() {
    worker.openWaits(STORM_SIZE, deadline);
    harness.advanceMillis(deadline - harness.getTime());
  }

  private static void answerProbes(TestWorker sender, long delayMillis) {
    ClientFrame.Builder frame = ClientFrame.newBuilder();
    for (QueueProbe probe : sender.queueProbes) {
      frame.addQueueProbes(probe.toBuilder().setDelayMicros(MILLISECONDS.toMicros(delayMillis)));
    }
    sender.queueProbes.clear();
    sender.sendFrame(frame);
  }

  @Test
  void liveTaskOvertakesTheStormThatAWorkerHasNotStarted() {
    startStorm();
    assertThat(worker.takeTasksAfter(2_000)).hasSize(TaskWindow.MIN_SIZE);

    harness.submit(TestCommands.createStart("live"));

    assertThat(worker.takeTasksAfter(10)).extracting(Task::getRunId).containsExactly("live");
  }

  /** No task commits, and each answer takes {@code roundTripMillis} to reach the node. */
  @ParameterizedTest
  @CsvSource({"50", "2000"})
  void windowDoublesInEachRoundTripHoweverLongHandlersTake(int roundTripMillis) {
    startStorm();
    harness.advanceMillis(2_000);

    for (int size = TaskWindow.MIN_SIZE; size <= 256; size *= 2) {
      assertThat(worker.takeTasksAfter(roundTripMillis).size()).isBetween(size * 7 / 8, size);
      answerProbes(worker, 1);
    }
  }

  @Test
  void stormGoesToTheWorkerThatKeepsUp() {
    startStorm();
    TestWorker fastWorker = attachWorker("second");
    int fastTaskCount = 0;

    for (int step = 0; step < 200; step++) {
      fastTaskCount += fastWorker.takeTasksAfter(10).size();
      answerProbes(fastWorker, 1);
    }

    assertThat(worker.takeTasksAfter(0)).hasSize(TaskWindow.MIN_SIZE);
    assertThat(fastTaskCount).isEqualTo(STORM_SIZE - TaskWindow.MIN_SIZE);
  }

  @Test
  void stormKeepsItsShareOfAWorkerThatLiveTasksFill() {
    startStorm();
    worker.takeTasksAfter(2_000);
    answerProbes(worker, SLOW_DELAY_MILLIS);
    worker.takeTasksAfter(10);

    for (int index = 0; index < 400; index++) {
      harness.submit(TestCommands.createStart("live-" + index));
    }

    List<Task> tasks = worker.takeTasksAfter(1_000);
    assertThat(tasks).filteredOn(task -> task.getRunId().startsWith("run-")).hasSize(100);
  }

  @Test
  void answerForTasksThatWereNotSentOpensNoWindow() {
    startStorm();
    worker.takeTasksAfter(2_000);

    ClientFrame.Builder frame = ClientFrame.newBuilder();
    frame.addQueueProbesBuilder().setWorkflow("unknown").setTaskCount(1);
    frame.addQueueProbesBuilder().setWorkflow(TestCommands.WORKFLOW).setTaskCount(-1);
    frame.addQueueProbesBuilder().setWorkflow(TestCommands.WORKFLOW).setTaskCount(Long.MAX_VALUE);
    worker.sendFrame(frame);

    assertThat(worker.takeTasksAfter(1_000)).hasSize(2 * TaskWindow.MIN_SIZE);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0.9", "20, 1, 0.9", "20, 30, 0.9", "5, 400, 0.6"})
  void workerStaysBusyWithAShortQueue(
      int tasksPerMilli, int roundTripMillis, double minUtilization) {
    var model = new WorkerModel(roundTripMillis);
    model.runMillis(20 * roundTripMillis + 1_000, tasksPerMilli);
    model.maxDelayMillis = 0;

    long startCount = model.runMillis(10_000, tasksPerMilli);

    assertThat((double) startCount).isGreaterThan(minUtilization * 10_000 * tasksPerMilli);
    assertThat(MILLISECONDS.toNanos(model.maxDelayMillis))
        .isLessThan(Math.max(3 * TaskWindow.TARGET_DELAY_NANOS, roundTripMillis * 1_000_000L));
  }

  @Test
  void windowShrinksWhenAWorkerBecomesSlower() {
    var model = new WorkerModel(1);
    model.runMillis(1_000, 20);
    model.runMillis(3_000, 1);
    model.maxDelayMillis = 0;

    model.runMillis(1_000, 1);

    assertThat(MILLISECONDS.toNanos(model.maxDelayMillis))
        .isLessThan(2 * TaskWindow.TARGET_DELAY_NANOS);
  }

  @Test
  void nextStormStartsWithTheSmallestWindow() {
    var model = new WorkerModel(1);
    model.runMillis(1_000, 20);
    model.hasBacklog = false;
    model.runMillis(10_000, 20);

    model.hasBacklog = true;
    long startCount = model.runMillis(2, 1_000);

    assertThat(startCount).isBetween(1L, 3L * TaskWindow.MIN_SIZE);
  }

  /** A worker with one queue, whose answers take a round trip. */
  private static final class WorkerModel {
    /** A task if {@code probedCount} is 0, and otherwise a probe. */
    record Item(long probedCount, long arrivalMillis) {}

    record Answer(QueueProbe probe, long arrivalMillis) {}

    final ArrayDeque<Item> queue = new ArrayDeque<>();
    final ArrayDeque<Answer> answers = new ArrayDeque<>();
    final int roundTripMillis;
    long nowMillis;
    final TaskWindow window = new TaskWindow(count -> queue.add(new Item(count, nowMillis)));
    boolean hasBacklog = true;
    long maxDelayMillis;

    WorkerModel(int roundTripMillis) {
      this.roundTripMillis = roundTripMillis;
    }

    /** Returns the number of tasks that have started. */
    long runMillis(int durationMillis, int tasksPerMilli) {
      long startCount = 0;
      for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
        while (!answers.isEmpty() && answers.getFirst().arrivalMillis() <= nowMillis) {
          window.recordAnswer(answers.removeFirst().probe(), MILLISECONDS.toNanos(nowMillis));
        }
        while (hasBacklog && window.hasRoom()) {
          queue.add(new Item(0, nowMillis));
          window.recordPacedTask(MILLISECONDS.toNanos(nowMillis));
        }
        startCount += startTasks(tasksPerMilli);
      }
      return startCount;
    }

    private int startTasks(int maxCount) {
      int count = 0;
      while (count < maxCount && !queue.isEmpty()) {
        Item item = queue.removeFirst();
        long delayMillis = nowMillis - item.arrivalMillis();
        maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
        if (item.probedCount() == 0) {
          count++;
        } else {
          QueueProbe.Builder probe = QueueProbe.newBuilder().setTaskCount(item.probedCount());
          probe.setDelayMicros(MILLISECONDS.toMicros(delayMillis));
          answers.add(new Answer(probe.build(), nowMillis + roundTripMillis));
        }
      }
      return count;
    }
  }
}
