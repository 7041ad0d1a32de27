package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.QueueProbe;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.sdk.internal.foreign.ForeignHandler;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testing.ExpectedToFail;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker serves so many nodes that each has a window of a few tasks, which keeps changing. */
class CreditTest {
  private static final String WORKFLOW = "test";
  private static final int NODE_COUNT = 200;

  /** The worker reads its sockets this rarely, as it does when its loop is busy. */
  private static final long READ_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final Random random = new Random(1);
  private final List<FakeNode> nodes = new ArrayList<>();
  private int nextPartitionId;

  /** Without it, the nodes behave as those of 0.3.0. */
  private boolean reportsWaitingRuns;

  @Test
  void nodesKeepGettingCreditsAfterRevocationsCrossedTasks() {
    startWorker(HandlerEnvironment.createInline(loop::getNanoTime, random), List.of());

    for (int round = 0; round < 2_000; round++) {
      loop.advance(READ_INTERVAL_NANOS);
      boolean isStorm = random.nextInt(50) == 0;
      for (FakeNode node : nodes) {
        node.addTasks(isStorm || random.nextInt(100) == 0 ? random.nextInt(8) : 0);
      }
      // Each new node makes the worker assign all windows again.
      if (nodes.size() < NODE_COUNT || isStorm) {
        nodes.getFirst().deliver(NodeFrame.newBuilder().addAttachAddresses("host-" + round + ":1"));
      }
    }
    loop.advance(MILLISECONDS.toNanos(2_000));

    assertThat(nodes).hasSizeGreaterThanOrEqualTo(NODE_COUNT);
    assertThat(nodes).allMatch(node -> node.waitingTaskCount == 0 && node.credits > 0);
  }

  @Test
  void slowHandlersDoNotUseUpTheWindowOfTheirNode() {
    Workflow<Integer, ?> handler = (context, input) -> 0;
    startWorker(
        new HandlerEnvironment(execution -> {}, false, () -> 0, () -> 0, random),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    var referrals = NodeFrame.newBuilder();
    for (int index = 1; index < NODE_COUNT; index++) {
      referrals.addAttachAddresses("host-" + index + ":1");
    }
    nodes.getFirst().deliver(referrals);
    loop.advance(MILLISECONDS.toNanos(1_000));

    nodes.getLast().addTasks(20);
    loop.advance(MILLISECONDS.toNanos(10_000));

    assertThat(nodes.getLast().waitingTaskCount).isZero();
    assertThat(nodes.getLast().credits).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30})
  void nodesAlternateOnTheOnlyHandlerOfAWorker(long dispatchDelayMillis) {
    List<Runnable> executions = new ArrayList<>();
    Workflow<Integer, ?> handler = (context, input) -> 0;
    startWorker(
        new HandlerEnvironment(executions::add, false, () -> 0, () -> 0, random),
        new WorkerSettings(List.of("host-0:1"), "", "worker", "build", 1, 1 << 28, 0),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    nodes
        .getFirst()
        .deliver(
            NodeFrame.newBuilder().addAttachAddresses("host-1:1").addAttachAddresses("host-2:1"));
    loop.advance(MILLISECONDS.toNanos(1_000));
    for (FakeNode node : nodes) {
      node.endsTasks = true;
      node.addTasks(100);
    }
    nodes.getLast().dispatchDelayNanos = MILLISECONDS.toNanos(dispatchDelayMillis);

    for (int count = 0; count < 12; count++) {
      loop.advance(MILLISECONDS.toNanos(2_000));
      executions.removeFirst().run();
    }
    loop.advance(MILLISECONDS.toNanos(100));

    assertThat(nodes).map(node -> node.completedTaskCount).containsExactly(4, 4, 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 16})
  void creditsOfAllNodesNeverExceedTheFreeHandlers(int handlerCount) {
    List<Runnable> executions = startWorkerWithNodes(handlerCount, 4, (context, input) -> 0);
    int addedCount = 0;

    for (int round = 0; round < 500; round++) {
      int count = round < 300 ? random.nextInt(2) : 0;
      nodes.get(random.nextInt(nodes.size())).addTasks(count);
      addedCount += count;
      loop.advance(MILLISECONDS.toNanos(60));
      assertThat(nodes.stream().mapToInt(node -> node.credits).sum() + executions.size())
          .isLessThanOrEqualTo(handlerCount);
      if (nodes.stream().anyMatch(node -> node.waitingTaskCount > 0)) {
        assertThat(executions).hasSize(handlerCount);
      }
      if (!executions.isEmpty() && (round >= 300 || random.nextInt(3) == 0)) {
        executions.removeFirst().run();
        loop.advance(MILLISECONDS.toNanos(60));
      }
    }

    assertThat(nodes).allMatch(node -> node.idleReleaseCount == 0);
    assertThat(nodes.stream().mapToInt(node -> node.completedTaskCount).sum())
        .isEqualTo(addedCount);
  }

  @Test
  void nodeWithMoreWaitingRunsGetsMoreOfTheOnlyHandler() {
    List<Runnable> executions = startWorkerWithNodes(1, 2, (context, input) -> 0);
    nodes.getFirst().addTasks(10_000);
    nodes.getLast().addTasks(1_000_000);

    for (int count = 0; count < 100; count++) {
      loop.advance(MILLISECONDS.toNanos(100));
      executions.removeFirst().run();
    }

    assertThat(nodes.getFirst().completedTaskCount).isBetween(24, 27);
  }

  @Test
  void nodeThatCannotUseItsCreditDoesNotKeepTheOnlyHandler() {
    List<Runnable> executions = startWorkerWithNodes(1, 2, (context, input) -> 0);
    nodes.getFirst().deliver(NodeFrame.newBuilder().putWaitingRunCounts(WORKFLOW, 1_000));
    loop.advance(MILLISECONDS.toNanos(50));

    nodes.getLast().addTasks(1);
    loop.advance(MILLISECONDS.toNanos(500));

    assertThat(executions).hasSize(1);
  }

  @Test
  void distantNodeGetsTheHandlerOfARunWithEndlessLongSteps() {
    List<Runnable> executions =
        startWorkerWithNodes(
            1,
            2,
            (context, input) -> {
              while (true) {
                context.step("work", Integer.class, step -> 0);
              }
            });
    nodes.getFirst().continuesAfterSteps = true;
    nodes.getFirst().addTasks(1);
    loop.advance(MILLISECONDS.toNanos(100));
    nodes.getLast().dispatchDelayNanos = MILLISECONDS.toNanos(100);
    nodes.getLast().addTasks(1);

    for (int count = 0; count < 8 && nodes.getLast().waitingTaskCount > 0; count++) {
      executions.removeFirst().run();
      loop.advance(MILLISECONDS.toNanos(1_000));
    }

    assertThat(nodes.getLast().waitingTaskCount).isZero();
    assertThat(nodes.getLast().idleReleaseCount).isZero();
  }

  /** Returns the executions that have not ended. The nodes report their waiting runs. */
  private List<Runnable> startWorkerWithNodes(
      int handlerCount, int nodeCount, Workflow<Integer, ?> handler) {
    List<Runnable> executions = new ArrayList<>();
    reportsWaitingRuns = true;
    startWorker(
        new HandlerEnvironment(executions::add, false, () -> 0, () -> 0, random),
        new WorkerSettings(List.of("host-0:1"), "", "worker", "build", handlerCount, 1 << 28, 0),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    for (int index = 1; index < nodeCount; index++) {
      nodes.getFirst().deliver(NodeFrame.newBuilder().addAttachAddresses("host-" + index + ":1"));
    }
    loop.advance(MILLISECONDS.toNanos(1_000));
    nodes.forEach(node -> node.endsTasks = true);
    return executions;
  }

  @Test
  void consecutiveStepsOfOneRunLeaveACreditForAnotherNode() {
    verifyOtherNodeGetsACredit(1, 200);
  }

  @Test
  void consecutiveShortStepsLeaveACreditForAnotherNode() {
    verifyOtherNodeGetsACredit(2, 200);
  }

  @Test
  void consecutiveLongStepsLeaveACreditForAnotherNode() {
    verifyOtherNodeGetsACredit(100, 1_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 1_000})
  void consecutiveAtMostOnceStepsLeaveACreditForAnotherNode(long stepMillis) {
    verifyOtherNodeGetsACredit(2, stepMillis, StepOptions.DEFAULT.atMostOnce());
  }

  private void verifyOtherNodeGetsACredit(int taskCount, long stepMillis) {
    verifyOtherNodeGetsACredit(taskCount, stepMillis, StepOptions.DEFAULT);
  }

  private void verifyOtherNodeGetsACredit(int taskCount, long stepMillis, StepOptions options) {
    List<Runnable> executions = new ArrayList<>();
    Workflow<Integer, ?> handler =
        (context, input) -> {
          for (int count = 0; count < 100; count++) {
            context.step("work", Integer.class, options, step -> 0);
          }
          return 0;
        };
    startWorker(
        new HandlerEnvironment(executions::add, false, () -> 0, () -> 0, random),
        new WorkerSettings(List.of("host-0:1"), "", "worker", "build", 1, 1 << 28, 0),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    nodes.getFirst().deliver(NodeFrame.newBuilder().addAttachAddresses("host-1:1"));
    loop.advance(MILLISECONDS.toNanos(1_000));
    nodes.getFirst().endsTasks = true;
    nodes.getFirst().continuesAfterSteps = true;
    nodes.getFirst().addTasks(taskCount);

    for (int count = 0; count < 40; count++) {
      loop.advance(MILLISECONDS.toNanos(stepMillis));
      nodes.getLast().addTasks(count == 10 ? 1 : 0);
      // FakeNode does not send a released task again, so the worker can become idle.
      if (count <= 10 || nodes.getLast().waitingTaskCount > 0) {
        executions.removeFirst().run();
      }
    }

    assertThat(nodes.getLast().waitingTaskCount).isZero();
  }

  @Test
  void exclusiveTaskWaitsForTheLongStepOfAnother() {
    List<Runnable> executions = new ArrayList<>();
    Workflow<Integer, ?> handler = (context, input) -> 0;
    startWorker(
        new HandlerEnvironment(executions::add, false, () -> 0, () -> 0, random),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    FakeNode node = nodes.getFirst();
    node.endsTasks = true;
    var suspect = Task.newBuilder().setWorkflow(WORKFLOW).setWorkerLossCount(10);
    loop.advance(MILLISECONDS.toNanos(100));
    node.deliver(NodeFrame.newBuilder().addTasks(suspect));
    loop.advance(MILLISECONDS.toNanos(8_000));

    node.deliver(NodeFrame.newBuilder().addTasks(suspect.setExclusive(true)));
    loop.advance(MILLISECONDS.toNanos(52_000));

    assertThat(executions).hasSize(1);
    executions.getFirst().run();
    loop.advance(MILLISECONDS.toNanos(200));
    assertThat(executions).hasSize(2);
  }

  @Test
  void exclusiveTasksThatArriveTogetherExecuteOneAtATime() {
    List<Runnable> executions = new ArrayList<>();
    Workflow<Integer, ?> handler = (context, input) -> 0;
    startWorker(
        new HandlerEnvironment(executions::add, false, () -> 0, () -> 0, random),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    FakeNode node = nodes.getFirst();
    node.endsTasks = true;
    var retry = Task.newBuilder().setWorkflow(WORKFLOW).setWorkerLossCount(10).setExclusive(true);
    loop.advance(MILLISECONDS.toNanos(100));

    node.deliver(NodeFrame.newBuilder().addTasks(retry).addTasks(retry).addTasks(retry));

    for (int count = 1; count <= 3; count++) {
      loop.advance(MILLISECONDS.toNanos(60_000));
      assertThat(executions).hasSize(count);
      executions.getLast().run();
    }
  }

  @Test
  void suspectsWithFewLossesOvertakeThoseWithMany() {
    var startCount = new AtomicInteger();
    Workflow<Integer, ?> handler = (context, input) -> 0;
    startWorker(
        new HandlerEnvironment(
            execution -> startCount.incrementAndGet(), false, loop::getNanoTime, () -> 0, random),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    loop.advance(MILLISECONDS.toNanos(100));
    var frame = NodeFrame.newBuilder();
    for (int lossCount : new int[] {10, 10, 4, 3, 2}) {
      frame.addTasksBuilder().setWorkflow(WORKFLOW).setWorkerLossCount(lossCount);
    }
    nodes.getFirst().deliver(frame);

    loop.advance(MILLISECONDS.toNanos(200));
    assertThat(startCount).hasValue(1);
    loop.advance(MILLISECONDS.toNanos(200));
    assertThat(startCount).hasValue(4);
  }

  @Test
  void suspectsStartFasterOnceTheWorkerHasOutlivedTheirSurvivalTime() {
    assertThat(countSuspectStartsInFiveSeconds(1_000, 100)).isEqualTo(1_000);
  }

  @Test
  @ExpectedToFail(
      reason = "journal/bugs/repeated-worker-losses.md",
      messagePattern = "expected: 20\\s+but was: 1?\\d\\b")
  void runsThatManyUnrelatedLossesHitStartWithinFiveSeconds() {
    assertThat(countSuspectStartsInFiveSeconds(20, 20_000)).isEqualTo(20);
  }

  private int countSuspectStartsInFiveSeconds(int suspectCount, long survivalMillis) {
    var startCount = new AtomicInteger();
    Workflow<Integer, ?> handler = (context, input) -> 0;
    startWorker(
        new HandlerEnvironment(
            execution -> startCount.incrementAndGet(), false, loop::getNanoTime, () -> 0, random),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    loop.advance(MILLISECONDS.toNanos(100));
    var frame = NodeFrame.newBuilder();
    for (int count = 0; count < suspectCount; count++) {
      frame
          .addTasksBuilder()
          .setWorkflow(WORKFLOW)
          .setWorkerLossCount(7)
          .setWorkerSurvivalMicros(MILLISECONDS.toMicros(survivalMillis));
    }
    nodes.getFirst().deliver(frame);

    for (int count = 0; count < 10; count++) {
      loop.advance(MILLISECONDS.toNanos(500));
      nodes.getFirst().deliver(NodeFrame.newBuilder());
    }

    return startCount.get();
  }

  @Test
  void twoBlockedWorkflowsLeaveHandlersForAThird() {
    var startCount = new AtomicInteger();
    Workflow<Integer, ?> handler = (context, input) -> 0;
    startWorker(
        new HandlerEnvironment(
            execution -> startCount.incrementAndGet(), false, loop::getNanoTime, () -> 0, random),
        Stream.of("first", "second", "third")
            .<WorkflowDefinition<?>>map(name -> WorkflowDefinition.of(name, Integer.class, handler))
            .toList());
    loop.advance(MILLISECONDS.toNanos(100));
    deliverTasks("first", 2_000);
    deliverTasks("second", 2_000);
    int blockedCount = startCount.get();

    deliverTasks("third", 10);

    assertThat(startCount).hasValue(blockedCount + 10);
  }

  @Test
  void announcedStepsWithoutALeaderFreeTheirHandlers() {
    var startCount = new AtomicInteger();
    Workflow<Integer, ?> handler =
        (context, input) -> {
          startCount.incrementAndGet();
          return context.step("charge", Integer.class, StepOptions.DEFAULT.atMostOnce(), step -> 0);
        };
    int handlerCount = 8;
    startWorker(
        HandlerEnvironment.createInline(loop::getNanoTime, random),
        new WorkerSettings(List.of("host-0:1"), "", "worker", "build", handlerCount, 1 << 28, 0),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    loop.advance(MILLISECONDS.toNanos(100));
    deliverTasks(WORKFLOW, handlerCount);
    loop.advance(MILLISECONDS.toNanos(1_000));
    deliverTasks(WORKFLOW, 1);
    assertThat(startCount).hasValue(handlerCount);
    var frame = NodeFrame.newBuilder();
    for (int index = 0; index < handlerCount; index++) {
      frame
          .addTaskNoticesBuilder()
          .setKind(TaskNotice.Kind.KIND_LEADER_CHANGED)
          .getTokenBuilder()
          .setPartitionId(index);
    }
    nodes.getFirst().deliver(frame);
    loop.advance(MILLISECONDS.toNanos(1_000));

    deliverTasks(WORKFLOW, handlerCount);

    assertThat(startCount).hasValue(2 * handlerCount);
  }

  @Test
  void taskThatAnEarlierAnnouncementSupersedesIsReleasedToItsNode() {
    List<Runnable> executions = new ArrayList<>();
    Workflow<Integer, ?> handler = (context, input) -> 0;
    startWorker(
        new HandlerEnvironment(executions::add, false, () -> 0, () -> 0, random),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    loop.advance(MILLISECONDS.toNanos(100));
    var frame = NodeFrame.newBuilder();
    frame
        .addTaskNoticesBuilder()
        .setKind(TaskNotice.Kind.KIND_LEADERSHIP_STARTED)
        .setEndSlot(Integer.MAX_VALUE)
        .getTokenBuilder()
        .setPartitionId(9);
    nodes.getFirst().deliver(frame);
    loop.advance(MILLISECONDS.toNanos(100));

    deliverTasks(WORKFLOW, 1);

    assertThat(executions).isEmpty();
    assertThat(nodes.getFirst().idleReleaseCount).isOne();
    loop.advance(MILLISECONDS.toNanos(8_000));
    deliverTasks(WORKFLOW, 1);
    assertThat(executions).hasSize(1);
  }

  @Test
  void tasksThatFindNoThreadGoBackAndNoneFollowUntilOneIsFree() {
    List<Runnable> jobs = new ArrayList<>();
    var startCount = new AtomicInteger();
    Workflow<Integer, ?> handler = (context, input) -> startCount.incrementAndGet();
    startWorker(
        new HandlerEnvironment(jobs::add, true, loop::getNanoTime, () -> 0, random),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    loop.advance(MILLISECONDS.toNanos(100));
    FakeNode node = nodes.getFirst();

    deliverTasks(WORKFLOW, 20);
    loop.advance(MILLISECONDS.toNanos(1_000));
    assertThat(node.idleReleaseCount).isEqualTo(20);
    assertThat(node.workflowLimits).containsEntry(WORKFLOW, 0);

    jobs.forEach(Runnable::run);
    loop.advance(MILLISECONDS.toNanos(500));
    assertThat(startCount).hasValue(0);
    assertThat(node.workflowLimits).containsEntry(WORKFLOW, 1);
  }

  @Test
  void probeIsAnsweredOnceTheTasksBeforeItHaveAThread() {
    List<Runnable> jobs = new ArrayList<>();
    Workflow<Integer, ?> handler = (context, input) -> 0;
    startWorker(
        new HandlerEnvironment(jobs::add, true, loop::getNanoTime, () -> 0, random),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    loop.advance(MILLISECONDS.toNanos(100));
    FakeNode node = nodes.getFirst();
    QueueProbe.Builder probe = QueueProbe.newBuilder().setWorkflow(WORKFLOW);

    node.deliver(NodeFrame.newBuilder().addQueueProbes(probe.setTaskCount(1)));
    deliverTasks(WORKFLOW, 3);
    node.deliver(NodeFrame.newBuilder().addQueueProbes(probe.setTaskCount(4)));
    loop.advance(MILLISECONDS.toNanos(200));
    assertThat(node.queueProbes).extracting(QueueProbe::getTaskCount).containsExactly(1L);
    assertThat(node.queueProbes.getFirst().getDelayMicros()).isZero();

    jobs.getLast().run();
    loop.advance(MILLISECONDS.toNanos(10));
    assertThat(node.queueProbes).extracting(QueueProbe::getTaskCount).containsExactly(1L, 4L);
    assertThat(node.queueProbes.getLast().getDelayMicros()).isBetween(150_000L, 200_000L);
  }

  @Test
  void taskThatAwaitsItsPacerGoesBackAfterACommit() {
    List<Runnable> executions = new ArrayList<>();
    Runnable runHandlers =
        () -> {
          for (int count = 0; count < 20; count++) {
            if (!executions.isEmpty()) {
              executions.removeFirst().run();
            }
            loop.advance(MILLISECONDS.toNanos(50));
          }
        };
    Workflow<Integer, ?> handler =
        (context, input) -> {
          context.step("validate", step -> {});
          return context.step(
              "export",
              String.class,
              step -> {
                runHandlers.run();
                return "";
              });
        };
    startWorker(
        new HandlerEnvironment(executions::add, false, loop::getNanoTime, () -> 0, random),
        new WorkerSettings(List.of("host-0:1"), "", "worker", "build", 10, 1 << 19, 0),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, handler)));
    loop.advance(MILLISECONDS.toNanos(100));
    FakeNode node = nodes.getFirst();
    node.endsTasks = true;
    node.continuesAfterSteps = true;
    deliverTasks(WORKFLOW, 2);

    runHandlers.run();

    assertThat(node.idleReleaseCount).isOne();
  }

  @Test
  void stalledHostReturnsItsTasksAndGetsNoneUntilItAnswers() {
    List<Runnable> pings = new ArrayList<>();
    List<Runnable> executions = startForeignWorker(pings, (context, input) -> 0);
    FakeNode node = nodes.getFirst();

    node.addTasks(20);
    loop.advance(MILLISECONDS.toNanos(1_000));
    assertThat(node.idleReleaseCount).isEqualTo(20);
    assertThat(node.credits).isZero();

    pings.removeFirst().run();
    loop.advance(MILLISECONDS.toNanos(50));
    assertThat(executions).isEmpty();
    assertThat(node.credits).isPositive();
  }

  @Test
  void taskThatComesBackWaitsForAStalledHost() {
    List<Runnable> pings = new ArrayList<>();
    List<Runnable> executions = startForeignWorker(pings, (context, input) -> 0);

    for (int stall = 0; stall < 2; stall++) {
      deliverTasks(WORKFLOW, 1);
      loop.advance(MILLISECONDS.toNanos(2_000));
      pings.removeFirst().run();
      loop.advance(MILLISECONDS.toNanos(50));
    }

    assertThat(nodes.getFirst().idleReleaseCount).isOne();
    assertThat(executions).hasSize(1);
  }

  @Test
  void executingHandlerStaysWithAStalledHost() {
    List<Runnable> pings = new ArrayList<>();
    var stepCount = new AtomicInteger();
    List<Runnable> executions =
        startForeignWorker(
            pings,
            (context, input) ->
                context.step("book", Integer.class, step -> stepCount.incrementAndGet()));
    deliverTasks(WORKFLOW, 1);
    pings.removeFirst().run();

    loop.advance(MILLISECONDS.toNanos(1_500));
    executions.removeFirst().run();

    assertThat(nodes.getFirst().idleReleaseCount).isZero();
    assertThat(stepCount).hasValue(1);
  }

  @Test
  void taskWithAnUncommittedStepStaysWithAStalledHost() {
    List<Runnable> pings = new ArrayList<>();
    List<Runnable> executions =
        startForeignWorker(
            pings,
            (context, input) -> {
              context.step("book", step -> loop.advance(MILLISECONDS.toNanos(1_500)));
              return 0;
            });
    FakeNode node = nodes.getFirst();
    node.endsTasks = true;
    node.addTasks(1);
    loop.advance(MILLISECONDS.toNanos(50));
    pings.removeFirst().run();
    loop.advance(MILLISECONDS.toNanos(50));

    executions.removeFirst().run();
    loop.advance(MILLISECONDS.toNanos(50));

    assertThat(node.credits).isZero();
    assertThat(node.idleReleaseCount).isZero();
    assertThat(node.completedTaskCount).isOne();
  }

  /** Returns the executions of handlers. The host adds the answer to each ping to {@code pings}. */
  private List<Runnable> startForeignWorker(List<Runnable> pings, Workflow<Integer, ?> handler) {
    List<Runnable> executions = new ArrayList<>();
    var foreign = new ForeignHandler<>(handler, DeclaredChanges.getDefaultInstance(), pings::add);
    startWorker(
        new HandlerEnvironment(executions::add, false, loop::getNanoTime, () -> 0, random),
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, foreign)));
    loop.advance(MILLISECONDS.toNanos(100));
    return executions;
  }

  /** Each task has its own partition, so that its token is unique. */
  private void deliverTasks(String workflow, int count) {
    var frame = NodeFrame.newBuilder();
    for (int index = 0; index < count; index++) {
      frame
          .addTasksBuilder()
          .setWorkflow(workflow)
          .getTokenBuilder()
          .setPartitionId(nextPartitionId++);
    }
    nodes.getFirst().deliver(frame);
    loop.advance(MILLISECONDS.toNanos(50));
  }

  private void startWorker(HandlerEnvironment environment, List<WorkflowDefinition<?>> workflows) {
    startWorker(environment, WorkerSettings.of(List.of("host-0:1"), "worker", "build"), workflows);
  }

  private void startWorker(
      HandlerEnvironment environment,
      WorkerSettings settings,
      List<WorkflowDefinition<?>> workflows) {
    new WorkerCore(loop, new FakeNetwork(), environment, settings, workflows).start(() -> {});
  }

  private final class FakeNetwork implements Network {
    @Override
    public Connection connect(String address, ConnectionHandler handler) {
      nodes.add(new FakeNode(handler));
      return nodes.getLast();
    }

    @Override
    public Closeable listen(String address, Supplier<ConnectionHandler> handlers) {
      throw new UnsupportedOperationException("a worker does not listen");
    }
  }

  /** A worker that lacks {@link #WORKFLOW} releases each task at once. */
  private final class FakeNode extends ManualConnection {
    int credits;
    int waitingTaskCount;
    int reportedTaskCount;
    int completedTaskCount;
    int idleReleaseCount;
    final List<QueueProbe> queueProbes = new ArrayList<>();
    Map<String, Integer> workflowLimits = Map.of();
    long dispatchDelayNanos;
    boolean endsTasks;
    boolean continuesAfterSteps;

    FakeNode(ConnectionHandler handler) {
      super(loop, handler);
    }

    void addTasks(int count) {
      for (waitingTaskCount += count; waitingTaskCount > 0 && credits > 0; waitingTaskCount--) {
        credits--;
        deliver(NodeFrame.newBuilder().addTasks(Task.newBuilder().setWorkflow(WORKFLOW)));
      }
      if (reportsWaitingRuns && waitingTaskCount != reportedTaskCount) {
        reportedTaskCount = waitingTaskCount;
        deliver(NodeFrame.newBuilder().putWaitingRunCounts(WORKFLOW, waitingTaskCount));
      }
    }

    void deliver(NodeFrame.Builder frame) {
      frame.setReportsWaitingRuns(reportsWaitingRuns);
      deliver(frame.build(), READ_INTERVAL_NANOS - loop.getNanoTime() % READ_INTERVAL_NANOS);
    }

    @Override
    public void send(MessageLite frame) {
      credits += ((ClientFrame) frame).getCredits();
      if (((ClientFrame) frame).hasWorkflowLimits()) {
        workflowLimits = ((ClientFrame) frame).getWorkflowLimits().getTaskCountsMap();
      }
      idleReleaseCount += ((ClientFrame) frame).getIdleReleasedTasksCount();
      queueProbes.addAll(((ClientFrame) frame).getQueueProbesList());
      var answer = NodeFrame.newBuilder().setAcknowledgedNanos(loop.getNanoTime());
      if (endsTasks) {
        for (Request request : ((ClientFrame) frame).getRequestsList()) {
          completedTaskCount++;
          answer
              .addResponsesBuilder()
              .setId(request.getId())
              .getResultBuilder()
              .setTaskContinues(
                  continuesAfterSteps && !request.getCommand().getCommit().hasComplete())
              .setCode(ResultCode.RESULT_CODE_OK);
        }
      }
      deliver(answer);
      if (dispatchDelayNanos == 0) {
        addTasks(0);
      } else {
        loop.schedule(dispatchDelayNanos, () -> addTasks(0));
      }
    }
  }
}
