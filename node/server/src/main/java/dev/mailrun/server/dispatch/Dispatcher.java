package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.TextFormat;
import dev.mailrun.protocol.AcquirePermits;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.LimitStatus;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.QueueProbe;
import dev.mailrun.protocol.ReclaimReport;
import dev.mailrun.protocol.ReclaimTask;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.protocol.SuspectReport;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.protocol.TaskTokens;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.replication.Replica;
import dev.mailrun.server.environment.NodeLimits;
import dev.mailrun.server.environment.NodeMetrics;
import dev.mailrun.server.environment.WorkflowMetrics;
import dev.mailrun.server.limit.SparePermits;
import dev.mailrun.server.partition.CommandRouter;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.NodeResults;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the workers of a node to the assignments of the partitions that it leads. */
public final class Dispatcher {
  public static final int MAX_WORKFLOWS_PER_WORKER = 4_096;

  /** Bounds the workflows of all attached or recently located workers together. */
  public static final int MAX_WORKFLOWS_PER_NODE = 16_384;

  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  /** Workers send a frame at least once a second. */
  private static final long HEARTBEAT_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_250);

  private final EventLoop loop;
  private final WorkflowMetrics workflowMetrics;
  private final TurnScheduler turns;
  private final ReconnectPeriod reconnectPeriod;
  private final TaskMemory memory;
  private final CommitLimit commitLimit;
  private final SparePermits sparePermits = new SparePermits();
  private final Map<String, WorkerPool> poolsByWorkflow = new LinkedHashMap<>();

  /** The pools that have had assignments lately. Only they take part in turns. */
  private final Set<WorkerPool> activePools = new LinkedHashSet<>();

  /** The pools whose runs have waited since one found no credit. */
  private final Set<WorkerPool> starvedPools = new LinkedHashSet<>();

  private final Map<Integer, PartitionDispatcher> partitionsById = new LinkedHashMap<>();
  private final Set<WorkerSession> sessions = new LinkedHashSet<>();
  private final Map<WorkerSession, Long> lastFrameNanosBySession = new HashMap<>();
  private @Nullable CommandRouter router;
  private @Nullable BiConsumer<WorkerSession, List<String>> failedReferralListener;
  private BiConsumer<Replica, List<WorkerSession>> formerHolderListener = (_, _) -> {};
  private long turnStartNanos;
  private long lastActivityNanos;
  private long pauseRecoveryEndNanos;
  private boolean needsUnstoredRuns;
  private boolean hasChangedPoolSizes;
  private boolean knowsAllWorkflows;

  public Dispatcher(EventLoop loop, TurnScheduler turns, NodeMetrics metrics, NodeLimits limits) {
    this.memory = new TaskMemory(limits);
    this.commitLimit = new CommitLimit(loop.getNanoTime());
    this.loop = loop;
    this.turns = turns;
    this.reconnectPeriod = new ReconnectPeriod(loop);
    this.lastActivityNanos = loop.getNanoTime();
    this.pauseRecoveryEndNanos = lastActivityNanos;
    turns.addStage(TurnScheduler.Phase.APPLY, () -> startTurn(loop.getNanoTime()));
    turns.addStage(TurnScheduler.Phase.SEND, this::endTurn);
    workflowMetrics = metrics.getWorkflows();
    metrics.addGauge("mailrun.workers", "Attached workers", sessions::size);
    metrics.addGauge(
        "mailrun.tasks.assigned",
        "Tasks that workers hold",
        () -> partitionsById.values().stream().mapToInt(p -> p.getAssignments().getSize()).sum());
    metrics.addGauge(
        "mailrun.tasks.memory.bytes",
        "The heap of assignments, their records and their unanswered commands",
        this::getTaskMemoryBytes);
  }

  long getTaskMemoryBytes() {
    return memory.getUsedBytes();
  }

  private void startTurn(long nowNanos) {
    turnStartNanos = nowNanos;
    recordActivity(nowNanos);
    if (needsUnstoredRuns) {
      needsUnstoredRuns = false;
      partitionsById.values().forEach(p -> p.getLeadership().announceUnstoredRuns());
    }
    if (hasChangedPoolSizes) {
      hasChangedPoolSizes = false;
      sessions.forEach(this::updateSmallestPoolSize);
    }
    for (WorkerPool pool : activePools) {
      pool.startTurn(nowNanos);
    }
  }

  private void updateSmallestPoolSize(WorkerSession session) {
    int size = Integer.MAX_VALUE;
    for (String workflow : session.getWorkflows()) {
      size = Math.min(size, getPool(workflow).getSessions().size());
    }
    session.setSmallestPoolSize(size);
  }

  private void endTurn() {
    memory.evictExcessRecords();
    activePools.removeIf(WorkerPool::isIdle);
    commitLimit.recordTurn(activePools.size(), loop.getNanoTime());
    for (Iterator<WorkerPool> pools = starvedPools.iterator(); pools.hasNext(); ) {
      WorkerPool pool = pools.next();
      int runCount = 0;
      for (PartitionDispatcher partition : partitionsById.values()) {
        runCount += partition.countWaitingRuns(pool.workflow);
      }
      pool.reportWaitingRuns(runCount);
      if (runCount == 0) {
        pools.remove();
      }
    }
  }

  /**
   * Returns how many live runs wait for a credit because of this node. Each counts by the fraction
   * of its workflow's tasks that wait for a commit, so runs that wait for slow or absent workers
   * count for little or nothing. Fewer sends would speed up no commit unless the loop is saturated,
   * so the result is 0 otherwise.
   */
  public int countBlockedRuns() {
    double runCount = 0;
    for (WorkerPool pool : starvedPools) {
      for (PartitionDispatcher partition : partitionsById.values()) {
        runCount += partition.countLiveRuns(pool.workflow) * pool.getCommittingFraction();
      }
    }
    return commitLimit.isSaturated() ? (int) runCount : 0;
  }

  /** Returns whether tasks have lately waited because the loop had too many commits to execute. */
  public boolean isHoldingTasks() {
    return commitLimit.isHoldingTasks();
  }

  /** No task is held back while {@code canYield} returns true. */
  public void setBackgroundSource(BooleanSupplier canYield) {
    commitLimit.setBackgroundSource(canYield);
  }

  /** {@code busyNanos} returns, on the loop, the total time that it has had work. */
  public void setLoopMeter(LongSupplier busyNanos) {
    commitLimit.setLoopMeter(busyNanos);
  }

  /** Sets the route to the leaders of limits, before the first leadership. */
  public void setRouter(CommandRouter router) {
    this.router = router;
  }

  /** Answers a valid request for permits of a limit whose slot {@code leadership} has. */
  public void acquirePermits(
      Leadership leadership, AcquirePermits request, Consumer<QueryResult> callback) {
    requireNonNull(partitionsById.get(leadership.getReplica().getGroupId()))
        .getIssuer()
        .acquirePermits(request, callback);
  }

  /** Adds the state of its limits to the description of a run that has requested a permit. */
  public QueryResult addLimitStatuses(Leadership leadership, QueryResult result) {
    PartitionDispatcher partition = partitionsById.get(leadership.getReplica().getGroupId());
    if (partition == null || !result.getRun().hasPermitRequest()) {
      return result;
    }
    List<LimitStatus> statuses = partition.getLimits().listStatuses(result.getRun());
    return result.toBuilder()
        .setRun(result.getRun().toBuilder().addAllLimitStatuses(statuses))
        .build();
  }

  /** Notes that workers can connect from now on. */
  public void onClientPortOpened() {
    reconnectPeriod.onClientPortOpened();
  }

  /** Counts the connections of the client port whose first frame has not arrived. */
  public void addPendingHandshakes(int countDelta) {
    reconnectPeriod.addPendingHandshakes(countDelta);
  }

  /** {@code listener} gets a worker and the client addresses that it was referred to in vain. */
  void setFailedReferralListener(BiConsumer<WorkerSession, List<String>> listener) {
    failedReferralListener = listener;
  }

  public void onLeadershipStart(Leadership leadership) {
    int partitionId = leadership.getReplica().getGroupId();
    var partition =
        new PartitionDispatcher(
            leadership,
            reconnectPeriod,
            this::activatePool,
            this::listInstanceIds,
            () -> requireNonNull(router),
            sparePermits,
            memory,
            () -> onLeadershipEnd(leadership.getReplica()));
    for (WorkerPool pool : poolsByWorkflow.values()) {
      partition.addWorkflow(pool);
      // The previous leader may not have finished its passes over the parked runs.
      partition.retryParkedRunsOnEachBuild(pool);
    }
    sessions.forEach(partition.getReclaimWindow()::addWorker);
    partitionsById.put(partitionId, partition);
    leadership.addService(partition);
  }

  private void onLeadershipEnd(Replica replica) {
    PartitionDispatcher partition = requireNonNull(partitionsById.remove(replica.getGroupId()));
    formerHolderListener.accept(replica, partition.getAssignments().listHolders());
  }

  /** {@code listener} gets the workers that held tasks when a leadership ended. */
  void setFormerHolderListener(BiConsumer<Replica, List<WorkerSession>> listener) {
    formerHolderListener = listener;
  }

  /** Handles a report of the partition's previous leader: see {@link HolderHandover}. */
  void onHoldersAlive(int partitionId, List<Long> holderIds) {
    PartitionDispatcher partition = partitionsById.get(partitionId);
    if (partition != null) {
      partition.getReclaimWindow().onHoldersAlive(holderIds);
    }
  }

  /** Attaches a worker, or returns null if its workflows exceed one of the two limits. */
  public @Nullable WorkerSession attach(WorkerSession.Link link, WorkerHello hello) {
    if (hello.getWorkflowsCount() > MAX_WORKFLOWS_PER_WORKER) {
      return null;
    }
    // The rest of the hello identifies the worker across its connections.
    var session = new WorkerSession(link, hello.toBuilder().clearHasReceivedNoTask().build());
    long newPoolCount =
        session.getWorkflows().stream().filter(name -> !poolsByWorkflow.containsKey(name)).count();
    if (poolsByWorkflow.size() + newPoolCount > MAX_WORKFLOWS_PER_NODE) {
      return null;
    }
    for (String workflow : session.getWorkflows()) {
      WorkerPool pool = requireNonNull(getOrCreatePool(workflow));
      if (listInstanceIds(pool.workflow, hello.getBuildId(), hello.getProtocolVersion())
          .isEmpty()) {
        partitionsById.values().forEach(p -> p.onBuildAttached(workflow, hello));
        needsUnstoredRuns = true;
      }
      pool.add(session);
    }
    sessions.add(session);
    reconnectPeriod.onWorkerAttached(!hello.getHasReceivedNoTask());
    lastFrameNanosBySession.put(session, loop.getNanoTime());
    partitionsById.values().forEach(p -> p.getReclaimWindow().addWorker(session));
    hasChangedPoolSizes = true;
    return session;
  }

  /** Reassigns the tasks of a worker that has timed out or was rejected. */
  public void detach(WorkerSession session) {
    removeSession(session);
    reassignTasks(session, loop.getNanoTime());
  }

  /**
   * Reassigns the tasks of a worker whose connection has closed, unless it reclaims them in time. A
   * reset looks like a death, and a worker also closes its connection to a node that is paused.
   */
  public void detachAfterReconnectPeriod(WorkerSession session) {
    removeSession(session);
    partitionsById.values().forEach(p -> p.onWorkerClosed(session.hello));
    long lossNanos = loop.getNanoTime();
    loop.schedule(
        MILLISECONDS.toNanos(ReclaimWindow.CONNECT_MILLIS),
        () -> loop.schedule(getPauseRecoveryNanos(), () -> reassignTasks(session, lossNanos)));
  }

  /** Returns for how long the workers, which all reconnect after a pause, may still be at it. */
  private long getPauseRecoveryNanos() {
    long nowNanos = loop.getNanoTime();
    recordActivity(nowNanos);
    return Math.max(0, pauseRecoveryEndNanos - nowNanos);
  }

  private void recordActivity(long nowNanos) {
    if (nowNanos - lastActivityNanos > PauseDetector.MIN_PAUSE_NANOS) {
      pauseRecoveryEndNanos = nowNanos + MILLISECONDS.toNanos(ReclaimWindow.MAX_DURATION_MILLIS);
    }
    lastActivityNanos = nowNanos;
  }

  private void removeSession(WorkerSession session) {
    session.markDetached();
    session.getWorkflows().forEach(workflow -> getPool(workflow).remove(session));
    sessions.remove(session);
    lastFrameNanosBySession.remove(session);
    hasChangedPoolSizes = true;
    partitionsById.values().forEach(p -> p.getReclaimWindow().removeWorker(session));
  }

  private void reassignTasks(WorkerSession session, long lossNanos) {
    int lostTaskCount = 0;
    for (PartitionDispatcher partition : partitionsById.values()) {
      lostTaskCount += partition.getAssignments().onWorkerLost(session, lossNanos);
    }
    if (lostTaskCount > 0) {
      LOG.info(
          "Reassigning {} tasks of worker \"{}\", which has disconnected or timed out",
          lostTaskCount,
          TextFormat.escapeBytes(session.hello.getWorkerIdBytes()));
    }
  }

  /** Handles the reports, releases and credits of {@code frame}, after its requests. */
  public void handleWorkerFrame(WorkerSession session, ClientFrame frame) {
    lastFrameNanosBySession.replace(session, loop.getNanoTime());
    if (frame.getRoundTripMillis() > 0 && session.isAttached()) {
      session.roundTripMillis = frame.getRoundTripMillis();
      session.getWorkflows().forEach(workflow -> getPool(workflow).updateMinRoundTrip());
    }
    if (frame.getUnreachableAddressesCount() > 0 && failedReferralListener != null) {
      failedReferralListener.accept(session, frame.getUnreachableAddressesList());
    }

    for (SuspectReport report : frame.getSuspectReportsList()) {
      TaskToken token = report.getToken();
      withAssignments(token, table -> table.markStarted(session, token, report.getAlone()));
    }
    for (TaskToken token : frame.getIdleReleasedTasksList()) {
      withAssignments(token, table -> table.release(session, token, true));
    }
    for (TaskToken token : frame.getReleasedTasksList()) {
      withAssignments(token, table -> table.release(session, token, false));
    }
    for (ReclaimReport report : frame.getReclaimReportsList()) {
      PartitionDispatcher partition = findPartition(report.getToken());
      if (partition != null) {
        partition.getReclaimWindow().onReport(session, report.getToken());
      }
    }
    for (QueueProbe answer : frame.getQueueProbesList()) {
      if (session.getWorkflows().contains(answer.getWorkflow())) {
        session.getWindow(answer.getWorkflow()).recordAnswer(answer, loop.getNanoTime());
        turns.requestTurn();
      }
    }
    if (frame.hasWorkflowLimits()) {
      session.setWorkflowLimits(frame.getWorkflowLimits().getTaskCountsMap());
      turns.requestTurn();
    }
    if (frame.getCredits() != 0 || frame.getCreditBytes() != 0) {
      session.addCredits(frame.getCredits(), frame.getCreditBytes());
      turns.requestTurn();
    }
  }

  /** Validates and proposes the CommitTask or FailTask of {@code request}. */
  public void submit(WorkerSession session, Request request, Consumer<CommandResult> callback) {
    AssignmentTable table = findAssignments(request.getTaskToken());
    int sizeBytes = TaskMemory.computeCommandBytes(request.getCommand().getSerializedSize());
    if (table == null) {
      callback.accept(NodeResults.NOT_LEADER);
    } else if (!memory.tryAddCommand(sizeBytes)) {
      // The worker keeps the task and repeats the command.
      callback.accept(NodeResults.OVERLOADED);
    } else {
      commitLimit.recordCommit();
      table.submit(
          session,
          request,
          result -> {
            memory.removeCommand(sizeBytes);
            commitLimit.recordAnswer();
            callback.accept(result);
          });
    }
  }

  /** Answers the ReclaimTask of {@code request} with a response that lacks only its ID. */
  public void reclaim(WorkerSession session, Request request, Consumer<Response.Builder> callback) {
    ReclaimTask reclaim = request.getReclaimTask();
    int slot = Slots.computeSlot(reclaim.getRunId());
    for (PartitionDispatcher partition : partitionsById.values()) {
      Leadership leadership = partition.getLeadership();
      Replica replica = leadership.getReplica();
      // A deposed leader that has not noticed yet would refuse a task that it does not know.
      if (replica.getSlots().contains(slot)
          && !TaskTokens.isAfter(
              request.getTaskToken(), replica.getGroupId(), leadership.getTerm())) {
        reclaimWithinBudget(partition, session, reclaim, callback);
        return;
      }
    }
    callback.accept(Response.newBuilder().setResult(NodeResults.NOT_LEADER));
  }

  private void reclaimWithinBudget(
      PartitionDispatcher partition,
      WorkerSession session,
      ReclaimTask reclaim,
      Consumer<Response.Builder> callback) {
    if (!memory.canReclaimTask()) {
      // The worker keeps the task and asks again.
      callback.accept(Response.newBuilder().setResult(NodeResults.OVERLOADED));
      return;
    }
    int sizeBytes = TaskMemory.computeAssignmentBytes(reclaim.getRunId());
    memory.addAssignmentBytes(sizeBytes);
    partition.getReclaimWindow().addPendingReclaims(1);
    partition
        .getLeadership()
        .loadAssignedRun(
            reclaim.getRunId(),
            0,
            (run, reservation) -> {
              memory.addAssignmentBytes(-sizeBytes);
              partition.getReclaimWindow().addPendingReclaims(-1);
              callback.accept(partition.reclaim(run, session, reclaim));
              reservation.releaseBytes();
            });
  }

  /** Tells the worker of a run that {@code leadership} has cancelled or terminated it. */
  public void onStopRequested(Leadership leadership, String runId) {
    PartitionDispatcher partition = partitionsById.get(leadership.getReplica().getGroupId());
    if (partition != null) {
      partition.getAssignments().onStopRequested(runId);
    }
  }

  private void withAssignments(TaskToken token, Consumer<AssignmentTable> action) {
    AssignmentTable table = findAssignments(token);
    if (table != null) {
      action.accept(table);
    }
  }

  private @Nullable AssignmentTable findAssignments(TaskToken token) {
    PartitionDispatcher partition = findPartition(token);
    return partition == null ? null : partition.getAssignments();
  }

  private @Nullable PartitionDispatcher findPartition(TaskToken token) {
    PartitionDispatcher partition = partitionsById.get(token.getPartitionId());
    return partition != null && partition.getLeadership().getTerm() == token.getTerm()
        ? partition
        : null;
  }

  /** Returns the workers of {@code pool} that have not missed their heartbeat. */
  List<WorkerSession> listResponsiveWorkers(WorkerPool pool) {
    long nowNanos = loop.getNanoTime();
    return pool.getSessions().stream()
        .filter(
            worker ->
                nowNanos - requireNonNull(lastFrameNanosBySession.get(worker))
                    < HEARTBEAT_TIMEOUT_NANOS)
        .toList();
  }

  /**
   * Returns true if no node of the cluster has had a worker of {@code workflow} for a few seconds.
   */
  public boolean hasNoWorker(String workflow) {
    WorkerPool pool = findPool(workflow);
    return knowsAllWorkflows
        && (pool == null || (pool.getSessions().isEmpty() && !pool.hasRemoteWorker));
  }

  /** Reports that gossip has had the time to tell this node of every hosted workflow. */
  void onWorkflowsDiscovered() {
    knowsAllWorkflows = true;
  }

  @Nullable WorkerPool findPool(String workflow) {
    return poolsByWorkflow.get(workflow);
  }

  @Nullable WorkerPool getOrCreatePool(String workflow) {
    WorkerPool pool = poolsByWorkflow.get(workflow);
    if (pool == null && poolsByWorkflow.size() < MAX_WORKFLOWS_PER_NODE) {
      pool = new WorkerPool(workflow, memory, commitLimit, starvedPools::add);
      workflowMetrics.registerHostedWorkflow(workflow);
      poolsByWorkflow.put(workflow, pool);
      for (PartitionDispatcher partition : partitionsById.values()) {
        partition.addWorkflow(pool);
      }
      needsUnstoredRuns = true;
      turns.requestTurn();
    }
    return pool;
  }

  /** Removes a pool without workers and assignments. Its runs stay in the due indexes. */
  void removePool(WorkerPool pool) {
    poolsByWorkflow.remove(pool.workflow);
    partitionsById.values().forEach(partition -> partition.removeWorkflow(pool.workflow));
  }

  List<WorkerPool> listPools() {
    return List.copyOf(poolsByWorkflow.values());
  }

  private WorkerPool getPool(String workflow) {
    return requireNonNull(poolsByWorkflow.get(workflow));
  }

  /** Returns each build of each workflow that has a worker on this node. */
  public List<SourceBuild> listAttachedBuilds() {
    List<SourceBuild> builds = new ArrayList<>();
    for (WorkerPool pool : poolsByWorkflow.values()) {
      pool.getSessions().stream()
          .map(worker -> worker.hello.getBuildId())
          .distinct()
          .map(
              buildId ->
                  SourceBuild.newBuilder().setWorkflow(pool.workflow).setBuildId(buildId).build())
          .forEach(builds::add);
    }
    return builds;
  }

  private List<Long> listInstanceIds(String workflow, String buildId, int protocolVersion) {
    return Stream.ofNullable(poolsByWorkflow.get(workflow))
        .flatMap(pool -> pool.getSessions().stream())
        .filter(worker -> worker.hello.getBuildId().equals(buildId))
        .filter(worker -> worker.hello.getProtocolVersion() == protocolVersion)
        .map(worker -> worker.hello.getInstanceId())
        .toList();
  }

  private WorkerPool activatePool(String workflow) {
    WorkerPool pool = getPool(workflow);
    if (activePools.add(pool)) {
      pool.startTurn(turnStartNanos);
    }
    return pool;
  }
}
