package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.CompletedSteps;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.GetEvent;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.transport.netty.NettyEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a {@link WorkerCore} against an {@link EngineNode}. Actions wait until both are idle. */
final class WorkerHarness implements AutoCloseable {
  static final String RUN_ID = "run";
  static final String WORKFLOW = "test";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final CompletableFuture<Void> loopFailure = new CompletableFuture<>();
  private final NettyEventLoop loop =
      new NettyEventLoop("test-worker", loopFailure::completeExceptionally);
  private final EngineNode node = new EngineNode(loop);
  private final HandlerEnvironment environment;
  private WorkerSettings settings = WorkerSettings.of(List.of("node:1"), "worker", "build");
  private WorkerCore worker;
  private int sendCount;

  WorkerHarness(boolean threaded) {
    this(
        threaded
            ? HandlerEnvironment.createThreaded(new HandlerThreadPool("test-handler").createQueue())
            : HandlerEnvironment.createInline(System::nanoTime, new Random(1)));
  }

  WorkerHarness(HandlerEnvironment environment) {
    this.environment = environment;
  }

  void setLimits(int maxConcurrentTasks, long maxTaskBytes, int maxCachedHandlers) {
    settings =
        new WorkerSettings(
            settings.seedAddresses(),
            "",
            "worker",
            "build",
            maxConcurrentTasks,
            maxTaskBytes,
            maxCachedHandlers);
  }

  /** Replaces the worker with one that hosts {@code handler} as {@link #WORKFLOW}. */
  void deploy(Workflow<Integer, ?> handler) {
    deployAll(WorkflowDefinition.of(WORKFLOW, Integer.class, handler));
  }

  void deployAll(WorkflowDefinition<?>... workflows) {
    stopWorker();
    worker = new WorkerCore(loop, node, environment, settings, List.of(workflows));
    update(unused -> worker.start(() -> {}));
  }

  void stopWorker() {
    if (worker != null) {
      waitUntil(beginStop(Duration.ZERO)::isDone);
    }
  }

  /** Returns a future that completes when the worker has stopped. */
  CompletableFuture<Void> beginStop(Duration timeout) {
    var stopped = new CompletableFuture<Void>();
    update(unused -> worker.stop(timeout.toNanos(), () -> stopped.complete(null)));
    worker = null;
    return stopped;
  }

  /** Deploys {@code handler} and starts {@link #RUN_ID} without an input. */
  void run(Workflow<Integer, ?> handler) {
    deploy(handler);
    submitStart(RUN_ID, null);
    waitUntilIdle();
  }

  void submitStart(String runId, Integer input) {
    submitStart(WORKFLOW, runId, input);
  }

  void submitStart(String workflow, String runId, Integer input) {
    var start = StartRun.newBuilder().setWorkflow(workflow).setInput(Payloads.encode(input));
    submit(Command.newBuilder().setRunId(runId).setStart(start));
  }

  ResultCode submitSend(String runId, EventKey<?> key, Object payload) {
    var send =
        SendEvent.newBuilder()
            .setName(key.name())
            .setReferenceId("r" + ++sendCount)
            .setPayload(Payloads.encode(payload));
    return submit(Command.newBuilder().setRunId(runId).setSend(send));
  }

  ResultCode send(EventKey<?> key, Object payload) {
    ResultCode code = submitSend(RUN_ID, key, payload);
    waitUntilIdle();
    return code;
  }

  void cancel() {
    submit(Command.newBuilder().setRunId(RUN_ID).setCancel(CancelRun.getDefaultInstance()));
    waitUntilIdle();
  }

  void resume() {
    resume(ResumeRun.newBuilder());
  }

  void resume(ResumeRun.Builder resume) {
    submit(Command.newBuilder().setRunId(RUN_ID).setResume(resume));
    waitUntilIdle();
  }

  CommandResult reset(ResetRun.Builder reset) {
    Command command =
        Command.newBuilder().setRunId(RUN_ID).setReset(reset.setRequestToken(++sendCount)).build();
    CommandResult result = read(unused -> node.apply(command));
    waitUntilIdle();
    return result;
  }

  void advanceTime(Duration duration) {
    update(unused -> node.setTime(node.getTime() + duration.toMillis()));
    waitUntilIdle();
  }

  RunDescription describe() {
    return describe(RUN_ID);
  }

  RunDescription describe(String runId) {
    var query = Query.newBuilder().setRunId(runId).setDescribe(DescribeRun.getDefaultInstance());
    return read(unused -> node.query(query.build())).getRun();
  }

  String getResultJson() {
    RunDescription run = describe();
    assertThat(run.getStatus()).as("%s", run).isEqualTo(RunStatus.RUN_STATUS_COMPLETED);
    return run.getResult().getData().toStringUtf8();
  }

  List<HistoryEntry> readHistory() {
    var query =
        Query.newBuilder()
            .setRunId(RUN_ID)
            .setReadHistory(ReadHistory.newBuilder().setLimit(100).setIncludePayloads(true));
    return read(unused -> node.query(query.build())).getHistoryList();
  }

  CompletedSteps getCompletedSteps(long sequence) {
    var query =
        Query.newBuilder()
            .setRunId(RUN_ID)
            .setGetEvent(GetEvent.newBuilder().setSequence(sequence));
    return read(unused -> node.query(query.build()))
        .getEvents(0)
        .getDeadLetter()
        .getCompletedSteps();
  }

  Task getLastTask() {
    return HistoryBlocks.expandTask(read(unused -> node.lastTask).toBuilder()).build();
  }

  List<ClientFrame> getFrames() {
    return read(unused -> List.copyOf(node.receivedFrames));
  }

  List<CommitTask> getCommits() {
    return getFrames().stream()
        .flatMap(frame -> frame.getRequestsList().stream())
        .filter(request -> request.getCommand().hasCommit())
        .map(request -> request.getCommand().getCommit())
        .toList();
  }

  void waitUntilIdle() {
    waitUntil(() -> read(EngineNode::dispatch));
  }

  void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      loopFailure.getNow(null);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      read(EngineNode::dispatch);
      LockSupport.parkNanos(200_000);
    }
    loopFailure.getNow(null);
  }

  void update(Consumer<EngineNode> action) {
    CompletableFuture.runAsync(() -> action.accept(node), loop).join();
  }

  private <T> T read(Function<EngineNode, T> reader) {
    return CompletableFuture.supplyAsync(() -> reader.apply(node), loop)
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  private ResultCode submit(Command.Builder command) {
    return read(unused -> node.apply(command.build())).getCode();
  }

  @Override
  public void close() {
    try (loop) {
      stopWorker();
    }
  }
}
