package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.replay.Decision;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** The worker has one handler, and a second task arrives while the first commits. */
final class HandlerSchedulerTest {
  private static final HistoryEntry ANNOUNCEMENT =
      HistoryEntry.newBuilder()
          .setMarker(MarkerEntry.newBuilder().setKind(MarkerKind.MARKER_KIND_STEP_START))
          .build();
  private static final HistoryEntry STEP =
      HistoryEntry.newBuilder().setStep(StepEntry.getDefaultInstance()).build();

  private final HandlerScheduler scheduler = new HandlerScheduler(1, 1 << 20, 1);
  private final HostedWorkflow workflow =
      new HostedWorkflow(
          WorkflowDefinition.of("test", Integer.class, (context, input) -> 0),
          HandlerEnvironment.createInline(() -> 0, new Random(1)),
          Runnable::run);
  private final ActiveTask first = createTask();
  private final ActiveTask second = createTask();

  @Test
  void announcedStepKeepsItsHandlerUntilItsResult() {
    scheduler.enqueue(first, 0);
    commitInFirstTask(ANNOUNCEMENT);
    scheduler.enqueue(second, 0);
    assertThat(scheduler.findStartableTask(0)).isNull();

    scheduler.enqueue(first, 0);
    commitInFirstTask(STEP);

    assertThat(scheduler.findStartableTask(0)).isSameAs(second);
  }

  @Test
  void replayKeepsItsHandlerWhileItReadsAPage() {
    scheduler.enqueue(first, 0);
    scheduler.onHandlerStarting(first, 0);
    scheduler.onHandlerStopped(first, new Decision(List.of(), 0, false), 0);
    scheduler.enqueue(second, 0);
    assertThat(scheduler.findStartableTask(0)).isNull();

    scheduler.enqueue(first, 0);
    commitInFirstTask(STEP);

    assertThat(scheduler.findStartableTask(0)).isSameAs(second);
  }

  @Test
  void suspectThatAwaitsALeaseBetweenPagesStartsOnce() {
    long nowNanos = SECONDS.toNanos(1);
    ActiveTask suspect = createTask(Task.newBuilder().setWorkerLossCount(2).build());
    scheduler.enqueue(suspect, 0);
    scheduler.onHandlerStarting(suspect, nowNanos);
    scheduler.onHandlerStopped(suspect, new Decision(List.of(), 0, false), nowNanos);
    scheduler.enqueue(suspect, nowNanos);

    scheduler.dequeue(suspect);
    scheduler.enqueue(suspect, nowNanos);

    assertThat(scheduler.findStartableTask(2 * nowNanos)).isSameAs(suspect);
    scheduler.onHandlerStarting(suspect, 2 * nowNanos);
    assertThat(scheduler.getSuspectDelayNanos(2 * nowNanos)).isZero();
  }

  @Test
  void taskThatHoldsAllMemoryBecomesOverdueAfterItsTimeSlice() {
    var input = Payload.newBuilder().setData(ByteString.copyFrom(new byte[1 << 20]));
    ActiveTask large = createTask(Task.newBuilder().setInput(input).build());
    scheduler.enqueue(large, 0);
    commitEntry(large, STEP);
    large.markStepsCommitted(0);
    long nowNanos = SECONDS.toNanos(60);

    scheduler.enqueue(large, nowNanos);

    assertThat(scheduler.listOverdueTasks(nowNanos)).containsExactly(large);
  }

  @Test
  void taskThatEndsAfterAnAnnouncementFreesItsHandler() {
    scheduler.enqueue(first, 0);
    commitInFirstTask(ANNOUNCEMENT);
    scheduler.enqueue(second, 0);
    scheduler.enqueue(first, 0);

    scheduler.onTaskEnded(first);

    assertThat(scheduler.findStartableTask(0)).isSameAs(second);
  }

  @Test
  void taskThatWaitsForAHandlerAfterAStepBecomesOverdue() {
    scheduler.enqueue(first, 0);
    commitInFirstTask(STEP);
    scheduler.enqueue(second, 0);
    scheduler.onHandlerStarting(second, 0);

    scheduler.enqueue(first, 0);

    assertThat(scheduler.listOverdueTasks(0)).isEmpty();
    assertThat(scheduler.listOverdueTasks(SECONDS.toNanos(1))).containsExactly(first);
  }

  @Test
  void announcedStepWhoseHandlerWasFreedStartsFirstAndIsNeverOverdue() {
    long nowNanos = SECONDS.toNanos(1);
    scheduler.enqueue(first, 0);
    commitInFirstTask(ANNOUNCEMENT);
    scheduler.enqueue(second, 0);
    assertThat(scheduler.freeOverdueHandler(first, 0)).isFalse();
    assertThat(scheduler.freeOverdueHandler(first, nowNanos)).isTrue();
    assertThat(scheduler.findStartableTask(nowNanos)).isSameAs(second);
    scheduler.onHandlerStarting(second, nowNanos);
    ActiveTask third = createTask();
    scheduler.enqueue(third, nowNanos);

    scheduler.enqueue(first, nowNanos);

    assertThat(scheduler.findStartableTask(nowNanos)).isNull();
    assertThat(scheduler.listOverdueTasks(2 * nowNanos)).containsExactly(third);
    Command commit =
        Command.newBuilder().setCommit(CommitTask.newBuilder().addEntries(STEP)).build();
    scheduler.onHandlerStopped(second, new Decision(List.of(commit), 0, false), nowNanos);
    commitInFirstTask(STEP);
    assertThat(scheduler.findStartableTask(nowNanos)).isSameAs(third);
  }

  @Test
  void tasksThatAwaitAPacerLeaveCreditsForOtherTasksOfTheirWorkflow() {
    var largeScheduler = new HandlerScheduler(2_048, 1 << 20, 1);
    Step<Integer> step = Step.of("render", Integer.class, unused -> 0);
    StepPacer pacer = workflow.getPacer(step, new ResultBudget(1 << 20), 2_048);
    for (int sample = 0; sample < 500; sample++) {
      pacer.recordCpuNanos(SECONDS.toNanos(1));
    }
    int refusedCount = 0;

    while (refusedCount < 500) {
      Task task = Task.getDefaultInstance();
      var handler = new TaskHandler(task, workflow, new HandlerCache(0, 0));
      var active =
          new ActiveTask(
              createHostWithLimits(),
              task,
              workflow,
              handler,
              new HistoryPager(task, new Semaphore(0)),
              0);
      if (!active.admitStep(List.of(step))) {
        largeScheduler.onTaskAdded(active);
        largeScheduler.enqueue(active, 0);
        refusedCount++;
      }
    }

    assertThat(largeScheduler.countAcceptableTasks(workflow)).isEqualTo(2_048);
  }

  private static ActiveTask.Host createHostWithLimits() {
    return (ActiveTask.Host)
        Proxy.newProxyInstance(
            ActiveTask.Host.class.getClassLoader(),
            new Class<?>[] {ActiveTask.Host.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getResultBudget" -> new ResultBudget(1 << 20);
                  case "getMaxConcurrentTasks" -> Integer.valueOf(2_048);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private void commitInFirstTask(HistoryEntry entry) {
    commitEntry(first, entry);
  }

  private void commitEntry(ActiveTask task, HistoryEntry entry) {
    assertThat(scheduler.findStartableTask(0)).isSameAs(task);
    scheduler.onHandlerStarting(task, 0);
    var command = Command.newBuilder().setCommit(CommitTask.newBuilder().addEntries(entry));
    var decision = new Decision(List.of(command.build()), 0, false);
    scheduler.onHandlerStopped(task, decision, 0);
    task.handler.acceptDecision(decision, () -> 1);
    task.handler.onCommitted(CommandResult.getDefaultInstance(), true);
  }

  private ActiveTask createTask() {
    return createTask(Task.getDefaultInstance());
  }

  private ActiveTask createTask(Task task) {
    var handler = new TaskHandler(task, workflow, new HandlerCache(0, 0));
    var active =
        new ActiveTask(null, task, workflow, handler, new HistoryPager(task, new Semaphore(0)), 0);
    scheduler.onTaskAdded(active);
    return active;
  }
}
