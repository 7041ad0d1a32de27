package dev.mailrun.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MapLineage;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The sender and the worker of a {@link WarmUp}, on one connection. It keeps a fixed number of runs
 * in flight, with a step after each event. Half of them are long enough to be sealed into blocks.
 */
final class WarmUpLoad implements ConnectionHandler {
  private static final String NAME = "warm-up";
  private static final int CONCURRENT_RUNS = 32;
  private static final int EVENTS_PER_SHORT_RUN = 3;
  private static final int EVENTS_PER_LONG_RUN = 24;
  private static final String LONG_RUN_PREFIX = "long-";
  private static final long WAIT_TIMEOUT_MILLIS = 86_400_000;
  private static final long PING_INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Limits.WORKER_TIMEOUT_MILLIS / 10);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final Payload PAYLOAD =
      Payload.newBuilder()
          .setContentType("application/json")
          .setData(ByteString.copyFromUtf8("1".repeat(200)))
          .build();

  private static final Payload LARGE_PAYLOAD =
      PAYLOAD.toBuilder().setData(ByteString.copyFromUtf8("1".repeat(1_000))).build();

  private final EventLoop loop;
  private final Map<Long, Task> tasksByCommitRequestId = new HashMap<>();
  private final Map<Long, Request> openRequestsById = new HashMap<>();
  private long lastRequestId;
  private final AtomicLong completedRunCount = new AtomicLong();

  WarmUpLoad(EventLoop loop) {
    this.loop = loop;
  }

  long getCompletedRunCount() {
    return completedRunCount.get();
  }

  @Override
  public void onOpen(Connection connection) {
    ClientFrame.Builder output =
        ClientFrame.newBuilder()
            .setHello(
                ClientHello.newBuilder()
                    .setLineage(MapLineage.getDefaultInstance())
                    .setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION))
            .setWorkerHello(
                WorkerHello.newBuilder()
                    .setWorkerId(NAME)
                    .setBuildId(NAME)
                    .addWorkflows(NAME)
                    .setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION))
            .setCredits(4 * CONCURRENT_RUNS)
            .setCreditBytes(16 << 20);
    for (int count = 0; count < CONCURRENT_RUNS; count++) {
      startRun(output, /* isLong= */ count % 2 == 0);
    }
    connection.send(output.build());
    sendPings(connection);
  }

  /** On busy cores the node may answer nothing for so long that it would time this worker out. */
  private void sendPings(Connection connection) {
    connection.send(ClientFrame.newBuilder().setPing(true).build());
    loop.schedule(PING_INTERVAL_NANOS, () -> sendPings(connection));
  }

  @Override
  public void onFrame(Connection connection, byte[] bytes) throws InvalidProtocolBufferException {
    NodeFrame input = NodeFrame.parseFrom(bytes);
    ClientFrame.Builder output = ClientFrame.newBuilder().setCredits(input.getTasksCount());
    for (Task task : input.getTasksList()) {
      output.setCreditBytes(output.getCreditBytes() + HistoryBlocks.computeExpandedSize(task));
      addRequest(
          output,
          Request.newBuilder().setTaskToken(task.getToken()).setCommand(createCommit(task)));
      tasksByCommitRequestId.put(lastRequestId, task);
    }
    for (Response response : input.getResponsesList()) {
      Request request = openRequestsById.remove(response.getId());
      if (request != null && Results.isRetryable(response.getResult())) {
        loop.schedule(RETRY_DELAY_NANOS, () -> repeatRequest(connection, request));
        continue;
      }
      Task task = tasksByCommitRequestId.remove(response.getId());
      if (task != null && response.getResult().getCode() == ResultCode.RESULT_CODE_OK) {
        continueRun(output, task);
      }
    }
    connection.send(output.build());
  }

  /** The node can be ready before it leads its partitions, and a refused command ends its run. */
  private void repeatRequest(Connection connection, Request request) {
    openRequestsById.put(request.getId(), request);
    connection.send(ClientFrame.newBuilder().addRequests(request).build());
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {
    throw new IllegalStateException("The warm-up node closed the connection", cause);
  }

  private void continueRun(ClientFrame.Builder output, Task task) {
    if (hasAllEvents(task)) {
      completedRunCount.incrementAndGet();
      Query.Builder query = Query.newBuilder().setRunId(task.getRunId());
      addRequest(
          output,
          Request.newBuilder().setQuery(query.setDescribe(DescribeRun.getDefaultInstance())));
      startRun(output, isLongRun(task));
      return;
    }
    if (timesOut(task)) {
      return;
    }
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(NAME)
            .setReferenceId("event-" + lastRequestId)
            .setPayload(isLongRun(task) ? LARGE_PAYLOAD : PAYLOAD);
    Request.Builder request =
        Request.newBuilder()
            .setCommand(Command.newBuilder().setRunId(task.getRunId()).setSend(send));
    addRequest(output, request);
    if (countEvents(task) == 1) {
      addRequest(output, request); // A duplicate.
    }
  }

  private void startRun(ClientFrame.Builder output, boolean isLong) {
    String runId = (isLong ? LONG_RUN_PREFIX : "short-") + lastRequestId;
    StartRun.Builder start =
        StartRun.newBuilder()
            .setWorkflow(NAME)
            .setInput(PAYLOAD)
            .setRequestToken(lastRequestId + 1);
    addRequest(
        output,
        Request.newBuilder().setCommand(Command.newBuilder().setRunId(runId).setStart(start)));
  }

  private static Command createCommit(Task task) {
    CommitTask.Builder commit =
        CommitTask.newBuilder()
            .setInstanceId(task.getInstanceId())
            .setGeneration(task.getGeneration())
            .setKeyScheme(task.getKeyScheme())
            .setPosition(task.getHistoryLength());
    if (countEvents(task) > 0) {
      commit.addEntries(
          HistoryEntry.newBuilder()
              .setStep(StepEntry.newBuilder().setName(NAME).setResult(PAYLOAD)));
    }
    if (hasAllEvents(task)) {
      commit.setComplete(PAYLOAD);
    } else {
      WaitEntry.Builder wait = WaitEntry.newBuilder().addNames(NAME).setMaxEvents(1);
      if (timesOut(task)) {
        wait.setTimeoutMs(1);
      }
      commit.addEntries(
          HistoryEntry.newBuilder()
              .setWait(countEvents(task) == 0 ? wait.setTimeoutMs(WAIT_TIMEOUT_MILLIS) : wait));
    }
    return Command.newBuilder().setRunId(task.getRunId()).setCommit(commit).build();
  }

  private static boolean isLongRun(Task task) {
    return task.getRunId().startsWith(LONG_RUN_PREFIX);
  }

  private static boolean hasAllEvents(Task task) {
    return countEvents(task) == (isLongRun(task) ? EVENTS_PER_LONG_RUN : EVENTS_PER_SHORT_RUN);
  }

  /** Without timeouts in the profile, a node's first storm would deoptimize its engine. */
  private static boolean timesOut(Task task) {
    return countEvents(task) == 2 && task.getRunId().hashCode() % 8 == 0;
  }

  /** The history alternates between waits and steps, and ends with a wait. */
  private static int countEvents(Task task) {
    return (task.getHistoryLength() + 1) / 2;
  }

  private void addRequest(ClientFrame.Builder output, Request.Builder request) {
    Request built = request.setId(++lastRequestId).build();
    openRequestsById.put(lastRequestId, built);
    output.addRequests(built);
  }
}
