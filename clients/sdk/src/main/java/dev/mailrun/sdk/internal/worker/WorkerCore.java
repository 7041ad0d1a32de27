package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.FailureLog;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MapLineage;
import dev.mailrun.protocol.MapLineages;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.PrintableText;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.client.ClusterReplacementDetector;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker without threads of its own: it keeps a session to each selected node, reconnects with
 * backoff, and follows the cluster map. It is confined to {@code loop}, and is deterministic with
 * {@link HandlerEnvironment#createInline}.
 */
public final class WorkerCore {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerCore.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long TICKS_PER_FAILURE_LOG_PERIOD =
      TimeUnit.SECONDS.toNanos(FailureLog.PERIOD_SECONDS) / TICK_NANOS;
  private static final long LAST_COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int TICKS_PER_MAP_REQUEST = 4;
  private static final int MAX_BACKOFF_TICKS = 4;
  private static final int TICKS_PER_VERSION_WARNING = 240;

  private record Backoff(int failureCount, long retryTick) {}

  private final EventLoop loop;
  private final WorkerSettings settings;
  private final RandomGenerator random;
  private final TurnScheduler turns;
  private final NodeConnection.Context connections;
  private final WorkerHello workerHello;
  private final TaskManager tasks;
  private final NodeSelector selector;
  private final Referrals referrals = new Referrals();
  private final NodeSession.Listener listener = new SessionListener();
  private final Map<String, NodeSession> sessions = new LinkedHashMap<>();
  private final Map<String, Backoff> backoffs = new HashMap<>();

  /** The failures in a row by address. Unlike a backoff, a count outlasts the node's selection. */
  private final Map<String, Integer> failureCounts = new HashMap<>();

  private final ClusterReplacementDetector replacementDetector;
  private final List<Runnable> stopListeners = new ArrayList<>();
  private @Nullable Runnable onAttached;
  private volatile boolean isAttached;
  private String clusterId = "";
  private MapLineage lineage = MapLineage.getDefaultInstance();
  private long mapVersion = -1;
  private Set<String> reclaimAddresses = Set.of();
  private long tickCount;
  private long lastTickNanos;
  private long lastCommitId;
  private int stateMachineVersion = Limits.MIN_SUPPORTED_VERSION;

  /** Creates a worker whose handlers run on the executor of {@code environment}. */
  public WorkerCore(
      EventLoop loop,
      Network network,
      HandlerEnvironment environment,
      WorkerSettings settings,
      List<WorkflowDefinition<?>> workflows) {
    this(
        loop,
        network,
        environment,
        environment::executor,
        environment::executor,
        settings,
        workflows);
  }

  /**
   * Creates a worker that is idle until {@link #start}.
   *
   * @param handlerExecutors supplies the executor for the handlers of each workflow
   * @param stepExecutors supplies the executor for the parallel and timed steps of each workflow
   */
  public WorkerCore(
      EventLoop loop,
      Network network,
      HandlerEnvironment environment,
      Supplier<Executor> handlerExecutors,
      Supplier<Executor> stepExecutors,
      WorkerSettings settings,
      List<WorkflowDefinition<?>> workflows) {
    this.loop = loop;
    this.settings = settings;
    this.replacementDetector = new ClusterReplacementDetector(settings.seedAddresses());
    this.random = environment.random();
    this.turns = new TurnScheduler(loop);
    this.connections = new NodeConnection.Context(loop, network, FrameBatcher.attachTo(turns));
    this.selector = new NodeSelector(settings.seedAddresses(), random);
    this.lastCommitId = random.nextLong();
    this.workerHello =
        WorkerHello.newBuilder()
            .setWorkerId(settings.workerId())
            .setInstanceId(random.nextLong())
            .setBuildId(settings.buildId())
            .putAllDeclaredChanges(settings.declaredChanges())
            .setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION)
            .setAnswersQueueProbes(true)
            .addAllWorkflows(workflows.stream().map(WorkflowDefinition::name).toList())
            .build();
    List<HostedWorkflow> hosted =
        workflows.stream()
            .map(
                workflow ->
                    new HostedWorkflow(
                        workflow,
                        environment.withExecutor(stepExecutors.get()),
                        handlerExecutors.get()))
            .toList();
    this.tasks =
        new TaskManager(
            loop,
            turns,
            settings,
            hosted,
            Collections.unmodifiableMap(sessions),
            this::reconcileSessions,
            () -> ++lastCommitId);
    // A single-threaded worker has nothing to wait for: its handlers finish before the turn.
    turns.setLingerNanos(environment.canBlock() ? TimeUnit.MILLISECONDS.toNanos(1) : 0);
    turns.addStage(TurnScheduler.Phase.PROPOSE, this::prepareFrames);
  }

  /** Starts to connect. {@code onAttached} runs once, when a node has accepted the worker. */
  public void start(Runnable onAttached) {
    this.onAttached = onAttached;
    tick();
  }

  /**
   * Starts no further step, records those that end within {@code timeoutNanos}, and interrupts the
   * rest. {@code onStopped} runs when all connections are closed.
   */
  public void stop(long timeoutNanos, Runnable onStopped) {
    stopListeners.add(onStopped);
    tasks.beginStop();
    turns.requestTurn();
    loop.schedule(
        timeoutNanos,
        () -> {
          tasks.interruptSteps();
          turns.requestTurn();
          loop.schedule(LAST_COMMIT_TIMEOUT_NANOS, this::closeAllSessions);
        });
  }

  /** Returns whether a node accepted this worker at the last tick. Any thread may call it. */
  public boolean isAttached() {
    return isAttached;
  }

  private void closeAllSessions() {
    tasks.releaseAll();
    List.copyOf(sessions.values()).forEach(NodeSession::close);
    turns.requestTurn();
  }

  private boolean hasStopped() {
    return tasks.isStopping() && stopListeners.isEmpty();
  }

  private boolean tryDrainSessions() {
    boolean areDrained = true;
    for (NodeSession session : sessions.values()) {
      areDrained &= session.tryDrain();
    }
    return areDrained;
  }

  private void prepareFrames() {
    boolean takesTasks =
        !tasks.isStopping()
            && !tasks.isHostStalled()
            && stateMachineVersion >= Limits.MIN_SUPPORTED_VERSION;
    tasks.getCreditAllocator().prepareFrames(List.copyOf(sessions.values()), takesTasks);
    if (!stopListeners.isEmpty() && !tasks.hasUnfinishedTasks() && tryDrainSessions()) {
      closeAllSessions();
      tasks.endFailureLogPeriod();
      stopListeners.forEach(Runnable::run);
      stopListeners.clear();
    }
  }

  private void tick() {
    if (hasStopped()) {
      return;
    }
    dropTasksAfterPause();
    tickCount++;
    loop.schedule(TICK_NANOS, this::tick);
    Map<String, Integer> workerCounts = new HashMap<>();
    for (NodeSession session : sessions.values()) {
      selector.onTaskActivity(session.getAddress(), session.getLastTaskNanos());
      session.onTick();
      if (session.isResponsive()) {
        workerCounts.put(session.getAddress(), session.getWorkerCount());
      }
    }
    isAttached = !workerCounts.isEmpty();
    selector.adjustSubset(workerCounts);
    referrals.reportSilentNodes(sessions);
    tasks.getCreditAllocator().onTick(sessions.values());
    tasks.onTick();
    if (tickCount % TICKS_PER_FAILURE_LOG_PERIOD == 0) {
      tasks.endFailureLogPeriod();
    }
    if (tickCount % TICKS_PER_VERSION_WARNING == 0) {
      warnIfClusterIsOutdated();
    }
    // A task that is being reclaimed may belong to a partition that has just moved.
    boolean needsMap = mapVersion < 0 || tasks.getReclaimer().hasTasks();
    if (!sessions.isEmpty() && (needsMap || tickCount % TICKS_PER_MAP_REQUEST == 0)) {
      List.copyOf(sessions.values()).get(random.nextInt(sessions.size())).requestMap(mapVersion);
    }
    reconcileSessions();
  }

  /** Other workers have the tasks by now, and must not lose a race to reclaim them. */
  private void dropTasksAfterPause() {
    long nowNanos = loop.getNanoTime();
    if (tickCount > 0
        && nowNanos - lastTickNanos > TimeUnit.MILLISECONDS.toNanos(Limits.WORKER_TIMEOUT_MILLIS)) {
      tasks.releaseAll();
    }
    lastTickNanos = nowNanos;
  }

  private void reconcileSessions() {
    Set<String> responsiveAddresses = new LinkedHashSet<>(sessions.keySet());
    sessions.values().stream()
        .filter(session -> !session.isResponsive())
        .forEach(session -> responsiveAddresses.remove(session.getAddress()));
    updateReclaimAddresses();
    Set<String> selected = new LinkedHashSet<>(reclaimAddresses);
    // A stopping worker stays attached, so that a new leader waits for its tasks.
    selected.addAll(selector.select(responsiveAddresses, loop.getNanoTime()));
    backoffs.keySet().retainAll(selected);
    referrals.retainAddresses(selected);
    for (String address : selected) {
      Backoff backoff = reclaimAddresses.contains(address) ? null : backoffs.get(address);
      if (!sessions.containsKey(address) && (backoff == null || tickCount >= backoff.retryTick())) {
        sessions.put(address, openSession(address));
      }
    }
    for (NodeSession session : sessions.values()) {
      session.setRetiring(!selected.contains(session.getAddress()));
    }
    assignCapacityShares(Math.max(1, selected.size()));
    turns.requestTurn();
  }

  /**
   * A connection to a machine that was off or unreachable can hang for seconds, which is longer
   * than a new leader waits. So it is replaced once when a task needs that node.
   */
  private void updateReclaimAddresses() {
    Set<String> previous = reclaimAddresses;
    reclaimAddresses = tasks.getReclaimer().listReplicaAddresses();
    for (String address : reclaimAddresses) {
      NodeSession session = sessions.get(address);
      if (session != null && session.isStalled() && !previous.contains(address)) {
        session.close();
      }
    }
  }

  /** Shares half of the free capacity evenly, and half by where recent tasks came from. */
  private void assignCapacityShares(int nodeCount) {
    double totalDemand =
        sessions.values().stream().mapToDouble(NodeSession::getRecentTaskCount).sum();
    for (NodeSession session : sessions.values()) {
      double share =
          (1.0 / nodeCount + (session.getRecentTaskCount() + 1.0 / nodeCount) / (totalDemand + 1))
              / 2;
      session.setCapacityShare(share);
    }
  }

  private NodeSession openSession(String address) {
    var hello =
        ClientHello.newBuilder()
            .setAccessToken(settings.accessToken())
            .setClusterId(clusterId)
            .setLineage(lineage);
    var session =
        new NodeSession(
            address,
            connections,
            listener,
            hello.build(),
            workerHello.toBuilder().setHasReceivedNoTask(!tasks.hasReceivedTask()).build());
    session.requestMap(mapVersion);
    return session;
  }

  private void adoptMap(ClusterMap map) {
    clusterId = map.getClusterId();
    lineage = MapLineages.getLineage(map);
    mapVersion = map.getVersion();
    selector.setMap(map);
    failureCounts.keySet().retainAll(selector.listKnownAddresses());
    tasks.getReclaimer().setMap(map);
    if (map.getStateMachineVersion() != stateMachineVersion) {
      stateMachineVersion = map.getStateMachineVersion();
      warnIfClusterIsOutdated();
    }
  }

  private void warnIfClusterIsOutdated() {
    if (stateMachineVersion < Limits.MIN_SUPPORTED_VERSION) {
      LOG.warn(
          "This worker takes no tasks: the cluster is at state machine version {}, and this SDK"
              + " needs version {}. Upgrade every node",
          stateMachineVersion,
          Limits.MIN_SUPPORTED_VERSION);
    }
  }

  private void onOtherCluster(String address) {
    if (replacementDetector.recordOtherCluster(address)) {
      LOG.warn("Another cluster has replaced cluster {}; dropping its tasks", clusterId);
      clusterId = "";
      lineage = MapLineage.getDefaultInstance();
      mapVersion = -1;
      selector.setMap(ClusterMap.getDefaultInstance());
      closeAllSessions();
    }
  }

  private final class SessionListener implements NodeSession.Listener {
    @Override
    public boolean spansRegions() {
      return selector.spansRegions();
    }

    @Override
    public void onSessionReady(NodeSession session) {
      isAttached = true;
      if (onAttached != null) {
        onAttached.run();
        onAttached = null;
      }
      backoffs.remove(session.getAddress());
      if (failureCounts.remove(session.getAddress()) != null) {
        LOG.info("Connected to node {}", session.getAddress());
      }
      replacementDetector.recordSameCluster(session.getAddress());
      tasks.getReclaimer().onSessionReady(session);
    }

    @Override
    public void onNodeFrame(NodeSession session, NodeFrame frame) {
      if (frame.hasClusterMap() && MapLineages.hasDiverged(frame.getClusterMap(), lineage)) {
        // The node answers the next hello with other_cluster.
        session.close();
        return;
      }
      if (frame.getOtherCluster()) {
        onOtherCluster(session.getAddress());
        return;
      }
      boolean selectionChanged =
          frame.hasClusterMap() && frame.getClusterMap().getVersion() > mapVersion;
      if (selectionChanged) {
        adoptMap(frame.getClusterMap());
      }
      tasks.onNodeFrame(session, frame);
      if (!frame.hasRejection()) {
        referrals.recordAnswer(session.getAddress());
      }
      for (String address : frame.getAttachAddressesList()) {
        referrals.addReferral(address, session);
        selectionChanged |= selector.onAttachRequest(address, loop.getNanoTime());
      }
      if (selectionChanged) {
        reconcileSessions();
      }
    }

    @Override
    public void onSessionClosed(NodeSession session, @Nullable String failure) {
      String address = session.getAddress();
      sessions.remove(address);
      if (failure != null) {
        int totalFailureCount = failureCounts.merge(address, 1, Integer::sum);
        if (Integer.bitCount(totalFailureCount) == 1) {
          LOG.warn("Will reconnect to node {} after: {}", address, PrintableText.escape(failure));
        }
        if (mapVersion < 0 && totalFailureCount == 1 && !session.wasRejected()) {
          LOG.warn("No node has accepted this worker yet. {}", NodeConnection.SETTINGS_HINT);
        }
        Backoff previous = backoffs.get(address);
        int failureCount = previous == null ? 1 : previous.failureCount() + 1;
        // The time that the attempt took counts toward the backoff.
        long elapsedTicks = (loop.getNanoTime() - session.getDialNanos()) / TICK_NANOS;
        long retryTick =
            tickCount + Math.max(1, Math.min(failureCount, MAX_BACKOFF_TICKS) - elapsedTicks);
        backoffs.put(address, new Backoff(failureCount, retryTick));
        if (session.hasFailedAtNode()) {
          referrals.reportFailure(address);
        }
        selector.onFailure(address);
      }
      tasks.onSessionClosed(session);
    }
  }
}
