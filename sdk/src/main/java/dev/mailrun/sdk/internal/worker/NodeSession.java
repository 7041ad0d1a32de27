package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.client.NodeConnection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The tasks and credits of one connection to a node. When the connection closes, its tasks end,
 * because the node reassigns them.
 */
final class NodeSession implements NodeConnection.Listener {
  /** Generous, since giving up on a slow node repeats steps, and a dead one is replaced anyway. */
  private static final long NODE_TIMEOUT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2L * Limits.WORKER_TIMEOUT_MILLIS);

  /**
   * A task that waits for the node gives its credit back, so that commit latency does not limit
   * throughput. This many windows bound all tasks of the session.
   */
  private static final int MAX_HELD_WINDOWS = 4;

  /** Receives what concerns the cluster rather than a task. */
  interface Listener {
    /** Receives every frame that is not a rejection. */
    void onNodeFrame(NodeSession session, NodeFrame frame);

    /** Called once. {@code failure} is null if the session was retiring. */
    void onSessionClosed(NodeSession session, @Nullable String failure);
  }

  /** The collaborators that all sessions share. */
  record Context(NodeConnection.Context connections, TurnScheduler turns, TaskHost host) {}

  private final Context context;
  private final Listener listener;
  private final NodeConnection connection;
  private final Set<ActiveTask> tasks = new LinkedHashSet<>();
  private int taskWindow;
  private int unusedCredits;
  private int openRequestCount;
  private int workerCount;
  private double demand;
  private long lastTaskNanos;
  private boolean hasNewRequests;
  private boolean retiring;

  NodeSession(
      String address,
      Context context,
      Listener listener,
      ClientHello hello,
      WorkerHello workerHello) {
    this.context = context;
    this.listener = listener;
    this.lastTaskNanos = context.connections().loop().getNanoTime();
    this.connection = new NodeConnection(address, context.connections(), hello, this);
    connection.setSilenceTimeoutNanos(NODE_TIMEOUT_NANOS);
    connection.enableHeartbeats();
    connection.editNextFrame().setWorkerHello(workerHello);
  }

  String getAddress() {
    return connection.getAddress();
  }

  boolean isResponsive() {
    return connection.isReady();
  }

  /** Returns how many workers the node last reported, including this one. */
  int getWorkerCount() {
    return workerCount;
  }

  /** Returns when the last task arrived, or the session started. */
  long getLastTaskNanos() {
    return lastTaskNanos;
  }

  /** Returns the number of recent tasks, which {@link #decayDemand} halves. */
  double getDemand() {
    return demand;
  }

  /** Tasks that are still held keep counting, or a slow step could fill a window of one. */
  void decayDemand() {
    demand = Math.max(demand / 2, tasks.size());
  }

  /** Sets how many executing tasks and unused credits the session may have together. */
  void setTaskWindow(int taskWindow) {
    this.taskWindow = taskWindow;
    if (unusedCredits > 2 * taskWindow) {
      addCredits(taskWindow - unusedCredits);
    }
  }

  /** While retiring, the session accepts no task, and closes after its last one has ended. */
  void setRetiring(boolean retiring) {
    this.retiring = retiring;
  }

  void sendRequest(NodeConnection.ResponseHandler handler, Request.Builder request) {
    hasNewRequests = true;
    openRequestCount++;
    connection.send(request, handler);
  }

  void onRequestAnswered() {
    openRequestCount--;
  }

  void releaseTask(TaskToken token) {
    connection.editNextFrame().addReleasedTasks(token);
  }

  /** Writes at once, since the task may kill the process before the next turn. */
  void announceIsolatedTask(TaskToken token) {
    connection.editNextFrame().addStartedIsolatedTasks(token);
    connection.flush();
  }

  void requestMap(long knownVersion) {
    connection.editNextFrame().setKnownMapVersion(knownVersion);
  }

  void removeTask(ActiveTask task) {
    tasks.remove(task);
    if (retiring || countGrantableCredits() > unusedCredits) {
      context.turns().requestTurn();
    }
  }

  /** Runs in every turn. Credits travel with commits, and alone only when they run low. */
  void prepareFrame() {
    int credits = countGrantableCredits();
    if (credits > (hasNewRequests ? 0 : unusedCredits)) {
      addCredits(credits);
    }
    hasNewRequests = false;
    if (retiring && tasks.isEmpty()) {
      releaseAllAndClose();
    }
  }

  /** Gives back every task, so that the node does not count the close as a worker's death. */
  void releaseAllAndClose() {
    retiring = true;
    tasks.forEach(task -> releaseTask(task.getToken()));
    connection.flush();
    connection.close();
  }

  @Override
  public void onFrame(NodeConnection source, NodeFrame frame) {
    workerCount = frame.getWorkerCount();
    if (frame.getTasksCount() > 0) {
      if (frame.getResponsesCount() == 0) {
        acceptTasks(frame.getTasksList());
      } else {
        // The frame's responses come first: one may cache the handler that a task resumes.
        context.connections().loop().execute(() -> acceptTasks(frame.getTasksList()));
      }
    }
    if (!frame.hasRejection()) {
      listener.onNodeFrame(this, frame);
    }
  }

  @Override
  public void onClose(NodeConnection source, CommandResult reason) {
    List.copyOf(tasks).forEach(ActiveTask::end);
    listener.onSessionClosed(this, retiring ? null : reason.getMessage());
  }

  private void acceptTasks(List<Task> deliveredTasks) {
    if (!connection.isReady()) {
      return;
    }
    lastTaskNanos = context.connections().loop().getNanoTime();
    // Tasks that crossed a revocation make this negative. Stopping at 0, here or on the node, would
    // let the two counts differ for good.
    unusedCredits -= deliveredTasks.size();
    demand += deliveredTasks.size();
    for (Task task : deliveredTasks) {
      if (!retiring && context.host().admit(task)) {
        var activeTask = new ActiveTask(context.host(), this, task);
        tasks.add(activeTask);
        activeTask.begin();
      } else {
        releaseTask(task.getToken());
      }
    }
  }

  private void addCredits(int count) {
    unusedCredits += count;
    var frame = connection.editNextFrame();
    frame.setCredits(frame.getCredits() + count);
  }

  private int countGrantableCredits() {
    if (retiring || !context.host().canGrantCredits()) {
      return 0;
    }
    long capacity =
        Math.min((long) taskWindow + openRequestCount, (long) taskWindow * MAX_HELD_WINDOWS);
    return Math.clamp(capacity - unusedCredits - tasks.size(), 0, taskWindow);
  }
}
