package dev.mailrun.sdk.internal.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.ExpireWait;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A node for one worker connection at a time: the real state machine without replication, with a
 * manual log time. It is confined to the worker's loop.
 */
final class EngineNode implements Network, KeyValueReader {
  static final long START_MILLIS = 1_800_000_000_000L;

  /** It takes effect with the next change of time. */
  ByteString randomSecret = ByteString.EMPTY;

  final List<ClientFrame> receivedFrames = new ArrayList<>();
  final Set<String> suspectRunIds = new HashSet<>();

  private final EventLoop loop;
  private final PartitionEngine engine =
      new PartitionEngine(SlotRange.ALL, ByteString.EMPTY, this, 1 << 20);
  private final Map<String, RunHandle> runs = new LinkedHashMap<>();
  private final Map<String, CommitTask> cachedCommits = new HashMap<>();
  private Link link;
  private long taskCounter;
  long taskClusterTime;
  long nodeMillis;
  long recoveryId;
  Task lastTask;

  /**
   * Makes the node grant reclaims, and close the connection in place of its answer to a failure.
   */
  boolean dropsNextFailureResult;

  /** Does the same for a commit. */
  boolean dropsNextCommitResult;

  /** Makes the node record steps as an earlier SDK commits them. */
  boolean dropsKeyContexts;

  /** Makes each task follow a lost task of another build. */
  boolean reportsEarlierBuilds;

  /** The changes that tasks name, or null. */
  DeclaredChanges declaredChanges;

  volatile boolean lastCommitStartsStep;

  /** Gives each task a permit, as if an earlier task had reached a step with a limit. */
  boolean attachesPermits;

  /** Makes the node end the task after the next commit whose last entry is a marker. */
  boolean endsTaskAtNextMarkerCommit;

  long runQuotaBytes = PartitionEngine.DEFAULT_POLICY.getRunQuotaBytes();

  /** The version that tasks name. The engine always has the latest. */
  int stateMachineVersion = PartitionEngine.STATE_MACHINE_VERSION;

  private boolean grantsReclaims;

  /**
   * While set, reclaims get no answer and their runs no task, as in a partition without a leader.
   */
  boolean defersReclaims;

  EngineNode(EventLoop loop) {
    this.loop = loop;
    setTime(START_MILLIS);
  }

  long getTime() {
    return engine.getLogTime();
  }

  void setTime(long millis) {
    engine.beginBatch(
        CommandBatch.newBuilder()
            .setEarliest(millis)
            .setLatest(millis)
            .setPolicy(
                PartitionEngine.DEFAULT_POLICY.toBuilder()
                    .setRunQuotaBytes(runQuotaBytes)
                    .setRandomSecret(randomSecret))
            .build());
  }

  private static Command removeKeyContexts(Command command) {
    Command.Builder copy = command.toBuilder();
    for (int index = 0; index < command.getCommit().getEntriesCount(); index++) {
      var entry = copy.getCommitBuilder().getEntriesBuilder(index);
      if (entry.hasStep()) {
        entry.getStepBuilder().clearKeyContext();
      } else if (entry.getMarker().hasScope()) {
        entry.getMarkerBuilder().getScopeBuilder().clearKeyContext();
      }
    }
    return copy.build();
  }

  CommandResult apply(Command submitted) {
    if (submitted.hasCommit()) {
      lastCommitStartsStep = submitted.getCommit().getStartsStep();
    }
    Command command = dropsKeyContexts ? removeKeyContexts(submitted) : submitted;
    CommandResult refusal = CommandHandlers.validateCommand(command);
    return refusal != null ? refusal : engine.apply(getRun(command.getRunId()), command).result();
  }

  QueryResult query(Query query) {
    return engine.query(getRun(query.getRunId()), query);
  }

  /** Performs due work, and returns whether the worker has nothing to do. */
  boolean dispatch() {
    var frame = NodeFrame.newBuilder();
    boolean idle = assignTasks(frame);
    if (frame.getTasksCount() > 0) {
      link.deliver(frame.build(), 0);
    }
    return idle;
  }

  void disconnect() {
    link.close();
  }

  private boolean assignTasks(NodeFrame.Builder frame) {
    if (nodeMillis != 0) {
      frame.setNodeMillis(nodeMillis).setEarliestMillis(taskClusterTime);
    }
    while (List.copyOf(runs.values()).stream().anyMatch(this::deliverMessage)) {
      // A delivery may cause another one.
    }
    boolean idle = link == null || link.runIdsByToken.isEmpty();
    for (RunHandle run : runs.values()) {
      apply(
          Command.newBuilder()
              .setRunId(run.getRunId())
              .setExpire(ExpireWait.getDefaultInstance())
              .build());
      if (isDue(run)) {
        idle = false;
        if (link != null
            && link.credits > 0
            && link.creditBytes > 0
            && link.deferredReclaims.stream()
                .noneMatch(request -> request.getReclaimTask().getRunId().equals(run.getRunId()))
            && !link.runIdsByToken.containsValue(run.getRunId())) {
          Task task = assignTask(run);
          if (reportsEarlierBuilds) {
            task = task.toBuilder().setEarlierBuilds(EarlierBuilds.getDefaultInstance()).build();
          }
          link.creditBytes -= task.getSerializedSize();
          frame.addTasks(task);
          lastTask = task;
        }
      }
    }
    return idle;
  }

  private boolean isDue(RunHandle run) {
    return run.getDueTime(Table.RUNNABLE) <= getTime();
  }

  private Task assignTask(RunHandle run) {
    CommitTask cached = cachedCommits.remove(run.getRunId());
    Task.Builder task =
        cached == null
            ? engine.buildTask(run, 0, 0)
            : engine.buildTask(
                run, cached.getGeneration(), cached.getPosition() + cached.getEntriesCount() - 1);
    TaskToken token = TaskToken.newBuilder().setCounter(++taskCounter).build();
    link.credits--;
    link.runIdsByToken.put(token, run.getRunId());
    if (declaredChanges != null) {
      task.setDeclaredChanges(declaredChanges);
    }
    if (attachesPermits) {
      task.setPermit(Permit.getDefaultInstance());
    }
    return task.setToken(token)
        .setStateMachineVersion(stateMachineVersion)
        .addAllUnreadEventNames(engine.listUnreadEventNames(run))
        .setClusterTime(taskClusterTime)
        .setRecoveryId(recoveryId)
        .setWorkerLossCount(suspectRunIds.contains(run.getRunId()) ? 10 : 0)
        .build();
  }

  private boolean deliverMessage(RunHandle run) {
    Delivery delivery = engine.getNextDelivery(run);
    if (delivery == null) {
      return false;
    }
    Query lookup = delivery.lookup();
    if (lookup != null) {
      apply(delivery.createBinding(run.getRunId(), query(lookup).getReceiver()));
      return true;
    }
    // Leaves a part of a large batch unanswered, as an unavailable partition would.
    Map<String, CommandResult> answers = new HashMap<>();
    delivery.commands().reversed().stream()
        .limit(100)
        .forEach(command -> answers.put(command.getRunId(), apply(command)));
    apply(delivery.command());
    return apply(delivery.createCompletion(run.getRunId(), answers)).getCode()
        == ResultCode.RESULT_CODE_OK;
  }

  private RunHandle getRun(String runId) {
    RunHandle run = runs.computeIfAbsent(runId, engine::pinRun);
    if (run.beginLoad()) {
      run.completeLoad(null);
    }
    return run;
  }

  @Override
  public Connection connect(String address, ConnectionHandler handler) {
    link = new Link(handler);
    return link;
  }

  @Override
  public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) {
    throw new UnsupportedOperationException("a worker does not listen");
  }

  /** The store is empty, because the engine's writes are never drained. */
  @Override
  public byte[] get(Table table, byte[] key) {
    return null;
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    throw new UnsupportedOperationException("commands do not scan");
  }

  private final class Link extends ManualConnection {
    final Map<TaskToken, String> runIdsByToken = new HashMap<>();
    final List<Request> deferredReclaims = new ArrayList<>();
    int credits;
    long creditBytes;

    Link(ConnectionHandler handler) {
      super(loop, handler);
    }

    @Override
    public void send(MessageLite message) {
      var frame = (ClientFrame) message;
      receivedFrames.add(frame);
      var answer = NodeFrame.newBuilder().setAcknowledgedNanos(frame.getSentNanos());
      for (Request request : frame.getRequestsList()) {
        if (defersReclaims && request.hasReclaimTask()) {
          deferredReclaims.add(request);
        } else {
          answer.addResponses(execute(request));
        }
      }
      while (!defersReclaims && !deferredReclaims.isEmpty()) {
        answer.addResponses(execute(deferredReclaims.removeFirst()));
      }
      if (frame.getRequestsList().stream()
          .map(Request::getCommand)
          .anyMatch(
              command ->
                  (dropsNextFailureResult && command.hasFailTask())
                      || (dropsNextCommitResult && command.hasCommit()))) {
        dropsNextFailureResult = false;
        dropsNextCommitResult = false;
        grantsReclaims = true;
        loop.execute(this::close);
        return;
      }
      frame.getReleasedTasksList().forEach(runIdsByToken::remove);
      credits += frame.getCredits();
      creditBytes += frame.getCreditBytes();
      assignTasks(answer);
      deliver(answer.build(), 0);
    }

    private Response execute(Request request) {
      var response = Response.newBuilder().setId(request.getId());
      if (request.hasReclaimTask() && grantsReclaims) {
        TaskToken token = TaskToken.newBuilder().setCounter(++taskCounter).build();
        runIdsByToken.put(token, request.getReclaimTask().getRunId());
        return response
            .setResult(Results.create(ResultCode.RESULT_CODE_OK, ""))
            .setTaskToken(token)
            .build();
      }
      if (request.hasReclaimTask()) {
        return response.setResult(Results.create(ResultCode.RESULT_CODE_TASK_LOST, "")).build();
      }
      if (request.hasQuery()) {
        return response.setQueryResult(query(request.getQuery())).build();
      }
      CommandResult result = apply(request.getCommand());
      List<HistoryEntry> entries = request.getCommand().getCommit().getEntriesList();
      if (endsTaskAtNextMarkerCommit && !entries.isEmpty() && entries.getLast().hasMarker()) {
        endsTaskAtNextMarkerCommit = false;
        result = result.toBuilder().setTaskContinues(false).build();
      }
      if (!result.getTaskContinues()) {
        runIdsByToken.remove(request.getTaskToken());
        if (request.getHandlerCached()) {
          cachedCommits.put(request.getCommand().getRunId(), request.getCommand().getCommit());
        }
      }
      return response.setResult(result).build();
    }

    @Override
    public void close() {
      super.close();
      if (this.equals(link)) {
        link = null;
      }
    }
  }
}
