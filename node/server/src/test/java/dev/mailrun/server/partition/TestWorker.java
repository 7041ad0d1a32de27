package dev.mailrun.server.partition;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.QueueProbe;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.dispatch.WorkerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** An attached worker that collects its tasks. */
public final class TestWorker implements WorkerSession.Link {
  private static final AtomicLong LAST_INSTANCE_ID = new AtomicLong();

  public final WorkerSession session;
  private final LeaderHarness harness;
  private final WorkerHello.Builder hello;
  private final List<Task> tasks = new ArrayList<>();

  public final List<TaskNotice> notices = new ArrayList<>();
  public final List<QueueProbe> queueProbes = new ArrayList<>();
  public final List<Integer> waitingRunCounts = new ArrayList<>();

  public TestWorker(LeaderHarness harness, String buildId, int credits) {
    this(harness, createHello(buildId), credits);
    sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));
  }

  /** Attaches a worker that has granted no credits in bytes. */
  public TestWorker(LeaderHarness harness, WorkerHello.Builder hello, int credits) {
    this.harness = harness;
    this.hello = hello;
    if (hello.getInstanceId() == 0) {
      hello.setInstanceId(LAST_INSTANCE_ID.incrementAndGet());
    }
    session = harness.dispatcher.attach(this, hello.build());
    addCredits(credits);
  }

  public static WorkerHello.Builder createHello(String buildId) {
    return WorkerHello.newBuilder()
        .addWorkflows(TestCommands.WORKFLOW)
        .setWorkerId(buildId)
        .setBuildId(buildId)
        .setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION);
  }

  /** Attaches the same worker on another connection. */
  public TestWorker reconnect() {
    return new TestWorker(harness, hello, 0);
  }

  public void addCredits(int credits) {
    sendFrame(ClientFrame.newBuilder().setCredits(credits));
  }

  public void sendFrame(ClientFrame.Builder frame) {
    harness.dispatcher.handleWorkerFrame(session, frame.build());
  }

  @Override
  public void sendTaskNotice(TaskNotice notice) {
    notices.add(notice);
  }

  /** Lets {@code millis} pass, and returns the tasks that arrived since the previous call. */
  public List<Task> takeTasksAfter(long millis) {
    harness.advanceMillis(millis);
    List<Task> taken = List.copyOf(tasks);
    tasks.clear();
    return taken;
  }

  public AtomicReference<CommandResult> commit(Request request) {
    var result = new AtomicReference<CommandResult>();
    harness.dispatcher.submit(session, request, result::set);
    return result;
  }

  /** Starts runs named run-0 and up, and suspends each in a wait until {@code deadline}. */
  public void openWaits(int runCount, long deadline) {
    for (int index = 0; index < runCount; index++) {
      harness.submit(TestCommands.createStart("run-" + index));
    }
    takeTasksAfter(5_000).forEach(task -> commit(TestCommands.createWait(task, deadline)));
    harness.advanceMillis(1_000);
  }

  @Override
  public @Nullable CommandResult validateCommand(Command command) {
    return CommandHandlers.validateCommand(command);
  }

  @Override
  public String getPrefix() {
    return "";
  }

  @Override
  public boolean canSendTask() {
    return true;
  }

  @Override
  public void sendTask(Task task) {
    tasks.add(task);
  }

  @Override
  public void addWritableListener(Runnable listener) {
    listener.run();
  }

  @Override
  public void sendWaitingRunCount(String workflow, int runCount) {
    waitingRunCounts.add(runCount);
  }

  @Override
  public void sendQueueProbe(QueueProbe probe) {
    queueProbes.add(probe);
  }

  @Override
  public void sendAttachAddress(String clientAddress) {
    throw new AssertionError("A single node refers no workers");
  }
}
