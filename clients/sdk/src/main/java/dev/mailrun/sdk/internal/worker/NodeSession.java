package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.client.NodeConnection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a node: its credits, and the lease under which its tasks may start steps.
 *
 * <p>A node reassigns tasks {@link Limits#WORKER_TIMEOUT_MILLIS} after it last received a frame. It
 * returns the time at which the worker sent that frame, and the lease is counted from there. So
 * frames that waited in a buffer while this process was frozen renew nothing.
 */
final class NodeSession implements NodeConnection.Listener {
  /** Generous, since giving up on a slow node repeats steps, and a dead one is replaced anyway. */
  private static final long NODE_TIMEOUT_NANOS =
      MILLISECONDS.toNanos(2L * Limits.WORKER_TIMEOUT_MILLIS);

  /** Also shorter than the 2 s for which a new leader waits for a frozen worker. */
  private static final long LEASE_NANOS = MILLISECONDS.toNanos(Limits.WORKER_TIMEOUT_MILLIS - 750);

  /** A node might process a credit and its revocation in one turn, and so never send a task. */
  private static final long MIN_OFFER_NANOS = MILLISECONDS.toNanos(50);

  /** How long a closing session waits for the acknowledgement of a revocation or a release. */
  private static final long DRAIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(2_000);

  private static final int PING_AFTER_TICKS = 1;
  private static final int SILENT_AFTER_TICKS = 3;
  private static final long NEGLIGIBLE_CREDIT_BYTES = 64 << 10;

  /** Receives the events of all sessions. */
  interface Listener {
    /** Called once, when the node has accepted the worker. */
    void onSessionReady(NodeSession session);

    /** Receives every frame, before the callbacks of its responses run. */
    void onNodeFrame(NodeSession session, NodeFrame frame);

    /** Called once. {@code failure} is null if the session was retiring. */
    void onSessionClosed(NodeSession session, @Nullable String failure);
  }

  private final EventLoop loop;
  private final Listener listener;
  private final NodeConnection connection;
  private final CreditBalance taskCredits = new CreditBalance(0);
  private final CreditBalance byteCredits = new CreditBalance(NEGLIGIBLE_CREDIT_BYTES);
  private final ArrivalClock arrivalClock = new ArrivalClock();
  private final long dialNanos;
  private volatile long leaseEndNanos;
  private double capacityShare;
  private int taskCount;
  private int openRequestCount;
  private int silentTickCount;
  private int workerCount;
  private double demand;
  private long lastTaskNanos;
  private @Nullable Map<String, Integer> reportedLimits;
  private long offerEndNanos;
  private boolean hasOfferedCredits;
  private boolean hasNewTasks;
  private boolean hasNewRequests;
  private boolean accepted;
  private boolean retiring;

  /** The time of the last revocation of credits or release, until the node acknowledges it. */
  private OptionalLong unacknowledgedNanos = OptionalLong.empty();

  private boolean hasRequestedAcknowledgement;

  NodeSession(
      String address,
      NodeConnection.Context context,
      Listener listener,
      ClientHello hello,
      WorkerHello workerHello) {
    this.loop = context.loop();
    this.listener = listener;
    this.dialNanos = loop.getNanoTime();
    this.lastTaskNanos = dialNanos;
    this.leaseEndNanos = lastTaskNanos;
    this.offerEndNanos = lastTaskNanos;
    this.connection = new NodeConnection(address, context, hello, this);
    connection.setSilenceTimeoutNanos(NODE_TIMEOUT_NANOS);
    connection.enableHeartbeats();
    connection.editNextFrame().setWorkerHello(workerHello);
  }

  String getAddress() {
    return connection.getAddress();
  }

  long getDialNanos() {
    return dialNanos;
  }

  boolean isResponsive() {
    return connection.isReady();
  }

  /** Returns whether the node cannot have timed this worker out. Any thread may call it. */
  boolean hasLease() {
    return loop.getNanoTime() - leaseEndNanos < 0;
  }

  /** Returns whether the node has sent nothing for so long that it may have been replaced. */
  boolean isSilent() {
    return silentTickCount >= SILENT_AFTER_TICKS;
  }

  /** Returns whether the node has acknowledged nothing lately, and closing would lose no task. */
  boolean isStalled() {
    return taskCount == 0 && !hasLease();
  }

  /** Returns how many workers the node last reported, including this one. */
  int getWorkerCount() {
    return workerCount;
  }

  /** Returns when the last task arrived, or the session started. */
  long getLastTaskNanos() {
    return lastTaskNanos;
  }

  /** Returns the number of recent tasks, which each tick halves. */
  double getDemand() {
    return demand;
  }

  void onTick() {
    // Tasks that are still held keep counting, or a slow step could use up a share of one.
    demand = Math.max(demand / 2, taskCount);
    silentTickCount = taskCount == 0 ? 0 : silentTickCount + 1;
    if (silentTickCount == PING_AFTER_TICKS) {
      connection.ping();
    } else if (isSilent()) {
      // A step that started now might not be reclaimed before a new leader stops waiting.
      leaseEndNanos = loop.getNanoTime();
    }
  }

  void renewLease() {
    connection.ping();
  }

  /** Sets the part of the worker's free capacity that the node gets as credits. */
  void setCapacityShare(double capacityShare) {
    this.capacityShare = capacityShare;
  }

  /** While retiring, the session accepts no task, and closes after its last one has ended. */
  void setRetiring(boolean retiring) {
    this.retiring = retiring;
  }

  boolean isRetiring() {
    return retiring;
  }

  /**
   * Returns a lower bound on the time since the node built {@code task}, which has just arrived.
   */
  long getTransitMillis(Task task) {
    return task.getClusterTime() == 0
        ? 0
        : Math.max(0, arrivalClock.getLastArrivalTime() - task.getClusterTime());
  }

  void countDelivery(Task task) {
    lastTaskNanos = loop.getNanoTime();
    demand++;
    hasNewTasks = true;
    offerEndNanos = lastTaskNanos;
    taskCredits.subtract(1);
    byteCredits.subtract(HistoryBlocks.computeExpandedSize(task));
  }

  boolean isLowOnCredits() {
    return taskCredits.isLow()
        || byteCredits.isLow()
        || (reportedLimits != null && !reportedLimits.isEmpty());
  }

  void addTaskCount(int change) {
    taskCount += change;
  }

  /** Sends {@code request}. If the connection closes first, {@code callback} is not called. */
  void sendRequest(Request.Builder request, Consumer<Response> callback) {
    hasNewRequests = true;
    openRequestCount++;
    connection.send(
        request,
        new NodeConnection.ResponseHandler() {
          @Override
          public void onResponse(Response response) {
            openRequestCount--;
            callback.accept(response);
          }

          @Override
          public void onConnectionLost(boolean sent, CommandResult reason) {}
        });
  }

  void releaseTask(TaskToken token) {
    connection.editNextFrame().addReleasedTasks(token);
    expectAcknowledgement();
  }

  /** Releases a task that has no uncommitted step and can start none, so it is no lost task. */
  void releaseIdleTask(TaskToken token) {
    releaseTask(token);
    connection.editNextFrame().addIdleReleasedTasks(token);
  }

  private void expectAcknowledgement() {
    unacknowledgedNanos = OptionalLong.of(loop.getNanoTime());
    hasRequestedAcknowledgement = false;
  }

  /** Call it once each task of {@code frame} is accepted or released. */
  void recordAcknowledgement(NodeFrame frame) {
    if (unacknowledgedNanos.isPresent()
        && frame.hasAcknowledgedNanos()
        && frame.getAcknowledgedNanos() - unacknowledgedNanos.getAsLong() >= 0) {
      unacknowledgedNanos = OptionalLong.empty();
    }
  }

  /**
   * Returns false, and pings the node, while a task or a release may be in transit. The node would
   * count that task as lost if the session closed now. The credits must have been revoked.
   */
  boolean tryDrain() {
    if (!connection.isReady()
        || unacknowledgedNanos.isEmpty()
        || loop.getNanoTime() - unacknowledgedNanos.getAsLong() >= DRAIN_TIMEOUT_NANOS) {
      return true;
    }
    if (!hasRequestedAcknowledgement) {
      hasRequestedAcknowledgement = true;
      connection.ping();
    }
    return false;
  }

  /** Writes at once, since the task may kill the process before the next turn. */
  void reportSuspect(TaskToken token, boolean alone) {
    connection.editNextFrame().addSuspectReportsBuilder().setToken(token).setAlone(alone);
    connection.flush();
  }

  void reportReclaimed(TaskToken leadership) {
    connection.editNextFrame().addReclaimReportsBuilder().setToken(leadership);
  }

  void requestMap(long knownVersion) {
    connection.editNextFrame().setKnownMapVersion(knownVersion);
  }

  /** Runs in every turn. Credits travel with commits, and alone only when they run low. */
  void prepareFrame(
      boolean takesTasks, int freeTaskCount, long freeBytes, Map<String, Integer> workflowLimits) {
    if (connection.isReady()
        && (tryUpdateOffer(freeTaskCount > 0, workflowLimits) || !takesTasks || retiring)) {
      reportLimits(workflowLimits);
      long taskChange =
          takesTasks && !retiring
              ? taskCredits.adjustTo(computeShare(freeTaskCount), hasNewRequests)
              : taskCredits.revokeAll();
      if (taskChange < 0) {
        expectAcknowledgement();
      }
      long byteChange = byteCredits.adjustTo(computeShare(freeBytes), hasNewRequests);
      if (taskChange != 0 || byteChange != 0) {
        ClientFrame.Builder frame = connection.editNextFrame();
        frame.setCredits(Math.toIntExact(frame.getCredits() + taskChange));
        frame.setCreditBytes(frame.getCreditBytes() + byteChange);
      }
    }
    hasNewRequests = false;
    if (retiring && taskCount == 0 && openRequestCount == 0 && tryDrain()) {
      close();
    }
  }

  /** Returns false if the update would withdraw an unused offer before {@link #offerEndNanos}. */
  private boolean tryUpdateOffer(boolean hasCredits, Map<String, Integer> workflowLimits) {
    Map<String, Integer> previous = reportedLimits == null ? Map.of() : reportedLimits;
    if (hasCredits && (!hasOfferedCredits || blocksMoreWorkflows(previous, workflowLimits))) {
      offerEndNanos = loop.getNanoTime() + MIN_OFFER_NANOS;
    } else if ((!hasCredits || blocksMoreWorkflows(workflowLimits, previous))
        && loop.getNanoTime() - offerEndNanos < 0) {
      return false;
    }
    hasOfferedCredits = hasCredits;
    return true;
  }

  /** Limits travel alone only if tasks have used them, or if one has reached or left 0. */
  private void reportLimits(Map<String, Integer> workflowLimits) {
    Map<String, Integer> previous = reportedLimits;
    if (previous == null
        || ((hasNewTasks || hasNewRequests) && !(previous.isEmpty() && workflowLimits.isEmpty()))
        || blocksMoreWorkflows(workflowLimits, previous)
        || blocksMoreWorkflows(previous, workflowLimits)) {
      Map<String, Integer> shares = new LinkedHashMap<>(workflowLimits);
      shares.replaceAll((workflow, count) -> Math.toIntExact(computeShare(count)));
      connection.editNextFrame().getWorkflowLimitsBuilder().clear().putAllTaskCounts(shares);
      reportedLimits = shares;
    }
    hasNewTasks = false;
  }

  private static boolean blocksMoreWorkflows(
      Map<String, Integer> limits, Map<String, Integer> otherLimits) {
    for (Map.Entry<String, Integer> limit : limits.entrySet()) {
      if (limit.getValue() == 0 && otherLimits.getOrDefault(limit.getKey(), 1) > 0) {
        return true;
      }
    }
    return false;
  }

  /** Sends pending releases first, so that the node does not count the close as a lost worker. */
  void close() {
    retiring = true;
    connection.flush();
    connection.close();
  }

  @Override
  public void onFrame(NodeConnection source, NodeFrame frame) {
    workerCount = frame.getWorkerCount();
    arrivalClock.recordFrame(frame, loop.getNanoTime());
    silentTickCount = 0;
    if (frame.hasAcknowledgedNanos()) {
      leaseEndNanos = frame.getAcknowledgedNanos() + LEASE_NANOS;
    }
    if (!accepted && connection.isReady()) {
      accepted = true;
      listener.onSessionReady(this);
    }
    listener.onNodeFrame(this, frame);
  }

  @Override
  public void onClose(NodeConnection source, CommandResult reason) {
    leaseEndNanos = loop.getNanoTime();
    listener.onSessionClosed(this, retiring ? null : reason.getMessage());
  }

  private long computeShare(long freeAmount) {
    return freeAmount <= 0 ? 0 : Math.max(1, Math.round(capacityShare * freeAmount));
  }
}
