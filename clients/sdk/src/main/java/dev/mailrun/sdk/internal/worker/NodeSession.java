package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.QueueProbe;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.client.NodeConnection;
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

  /** Longer than a round trip and a read from disk, and shorter than a tick. */
  private static final long UNUSED_CREDIT_NANOS = MILLISECONDS.toNanos(200);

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

    /** Returns whether the nodes are in several regions, and so prefer the nearest workers. */
    boolean spansRegions();
  }

  final NodeDemand demand = new NodeDemand();
  private final EventLoop loop;
  private final Listener listener;
  private final NodeConnection connection;
  private final CreditBalance taskCredits = new CreditBalance();
  private final CreditBalance byteCredits = new CreditBalance();
  private final ArrivalClock arrivalClock = new ArrivalClock();
  private int reportedRoundTripMillis = Integer.MAX_VALUE;
  private final long dialNanos;
  private volatile long leaseEndNanos;
  private double capacityShare;
  private int taskCount;
  private int openRequestCount;
  private int silentTickCount;
  private int workerCount;
  private double recentTaskCount;
  private long lastTaskNanos;
  private @Nullable Map<String, Integer> reportedLimits;

  /** When the node last had no credit, or used one. */
  private long creditUseNanos;

  private boolean hasNewTasks;
  private boolean hasNewRequests;
  private boolean accepted;
  private boolean retiring;
  private boolean wasRejected;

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
    this.creditUseNanos = lastTaskNanos;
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

  /** Returns whether this closed session shows that the worker cannot reach the node. */
  boolean hasFailedAtNode() {
    return connection.hasFailedAtNode(dialNanos);
  }

  boolean isPingOverdue() {
    return connection.isPingOverdue();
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
  double getRecentTaskCount() {
    return recentTaskCount;
  }

  void onTick() {
    // Tasks that are still held keep counting, or a slow step could use up a share of one.
    recentTaskCount = Math.max(recentTaskCount / 2, taskCount);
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

  double getCapacityShare() {
    return capacityShare;
  }

  /** Sets the node's part of the credits that the worker spreads in advance. */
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
    recentTaskCount++;
    hasNewTasks = true;
    creditUseNanos = lastTaskNanos;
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

  /** Returns {@code probe}, which arrived at {@code arrivalNanos}, to the node. */
  void answerQueueProbe(QueueProbe probe, long arrivalNanos) {
    if (connection.isReady()) {
      long delayMicros = NANOSECONDS.toMicros(loop.getNanoTime() - arrivalNanos);
      connection.editNextFrame().addQueueProbes(probe.toBuilder().setDelayMicros(delayMicros));
    }
  }

  void reportUnreachableNode(String address) {
    connection.editNextFrame().addUnreachableAddresses(address);
  }

  void requestMap(long knownVersion) {
    connection.editNextFrame().setKnownMapVersion(knownVersion);
  }

  /** Returns the unused credits in tasks, which are negative after a task crossed a revocation. */
  int getCreditCount() {
    return Math.toIntExact(taskCredits.getBalance());
  }

  /** Returns whether the node has left its credits unused for long, and restarts that period. */
  boolean pollUnusedCredits() {
    boolean isUnused =
        getCreditCount() > 0 && loop.getNanoTime() - creditUseNanos >= UNUSED_CREDIT_NANOS;
    creditUseNanos = isUnused ? loop.getNanoTime() : creditUseNanos;
    return isUnused;
  }

  /** Credits travel with commits, and alone only when they run low or must be revoked. */
  void grantCredits(int targetCount, boolean revokesExcess, long freeBytes) {
    if (getCreditCount() <= 0) {
      creditUseNanos = loop.getNanoTime();
    }
    long targetBytes = freeBytes <= 0 ? 0 : Math.max(1, Math.round(capacityShare * freeBytes));
    long maxBytes = Math.max(2 * targetBytes, NEGLIGIBLE_CREDIT_BYTES);
    long maxCount = revokesExcess ? targetCount : Long.MAX_VALUE;
    sendCredits(
        taskCredits.adjustTo(targetCount, maxCount, hasNewRequests),
        byteCredits.adjustTo(targetBytes, maxBytes, hasNewRequests));
  }

  private void sendCredits(long taskChange, long byteChange) {
    if (taskChange < 0) {
      expectAcknowledgement();
    }
    if (taskChange != 0 || byteChange != 0) {
      ClientFrame.Builder frame = connection.editNextFrame();
      frame.setCredits(Math.toIntExact(frame.getCredits() + taskChange));
      frame.setCreditBytes(frame.getCreditBytes() + byteChange);
    }
  }

  /** Limits travel alone only if tasks have used them, or if one has halved or left 0. */
  void reportLimits(Map<String, Integer> limits) {
    Map<String, Integer> previous = reportedLimits;
    if (previous == null
        || (!(previous.isEmpty() && limits.isEmpty())
            && (hasNewTasks || hasNewRequests || areOutdated(previous, limits)))) {
      connection.editNextFrame().getWorkflowLimitsBuilder().clear().putAllTaskCounts(limits);
      reportedLimits = limits;
    }
    hasNewTasks = false;
  }

  private static boolean areOutdated(Map<String, Integer> previous, Map<String, Integer> limits) {
    return limits.entrySet().stream()
            .anyMatch(
                limit ->
                    previous.getOrDefault(limit.getKey(), Integer.MAX_VALUE) > 2 * limit.getValue())
        || previous.entrySet().stream()
            .anyMatch(limit -> limit.getValue() == 0 && limits.getOrDefault(limit.getKey(), 1) > 0);
  }

  /** Ends every turn. */
  void finishFrame(boolean takesTasks) {
    if (connection.isReady() && (!takesTasks || retiring)) {
      sendCredits(taskCredits.revokeAll(), 0);
    }
    hasNewRequests = false;
    if (retiring && taskCount == 0 && openRequestCount == 0 && tryDrain()) {
      close();
    }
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
    demand.readFrame(frame);
    arrivalClock.recordFrame(frame, loop.getNanoTime());
    silentTickCount = 0;
    if (frame.hasAcknowledgedNanos()) {
      leaseEndNanos = frame.getAcknowledgedNanos() + LEASE_NANOS;
      recordRoundTrip(loop.getNanoTime() - frame.getAcknowledgedNanos());
    }
    if (!accepted && connection.isReady()) {
      accepted = true;
      listener.onSessionReady(this);
    }
    listener.onNodeFrame(this, frame);
  }

  private void recordRoundTrip(long nanos) {
    int millis = Math.clamp(NANOSECONDS.toMillis(nanos), 1, Integer.MAX_VALUE);
    if (millis < reportedRoundTripMillis && listener.spansRegions()) {
      reportedRoundTripMillis = millis;
      connection.editNextFrame().setRoundTripMillis(millis);
    }
  }

  @Override
  public void onClose(NodeConnection source, CommandResult reason) {
    leaseEndNanos = loop.getNanoTime();
    wasRejected = reason.getCode() != ResultCode.RESULT_CODE_UNAVAILABLE;
    listener.onSessionClosed(this, retiring ? null : reason.getMessage());
  }

  /** Returns whether the node has closed the session with a reason, such as an unknown token. */
  boolean wasRejected() {
    return wasRejected;
  }
}
