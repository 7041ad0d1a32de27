package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.PrintableText;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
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
  private static final int TICKS_PER_MAP_REQUEST = 4;
  private static final int MAX_BACKOFF_TICKS = 4;

  private record Backoff(int failureCount, long retryTick) {}

  private final EventLoop loop;
  private final WorkerSettings settings;
  private final RandomGenerator random;
  private final NodeSession.Context context;
  private final NodeSelector selector;
  private final NodeSession.Listener listener = new SessionListener();
  private final Map<String, NodeSession> sessions = new LinkedHashMap<>();
  private final Map<String, Backoff> backoffs = new HashMap<>();
  private final List<Runnable> stopListeners = new ArrayList<>();
  private @Nullable Runnable onAttached;
  private String clusterId = "";
  private long mapVersion = -1;
  private long tickCount;
  private boolean stopping;

  /** Creates a worker that is idle until {@link #start}. */
  public WorkerCore(
      EventLoop loop,
      Network network,
      HandlerEnvironment environment,
      WorkerSettings settings,
      List<WorkflowDefinition<?>> workflows) {
    var turns = new TurnScheduler(loop);
    // A single-threaded worker has nothing to wait for: its handlers finish before the turn.
    turns.setLingerNanos(environment.canBlock() ? TimeUnit.MILLISECONDS.toNanos(1) : 0);
    var host = new TaskHost(loop, turns, environment, settings, workflows);
    this.loop = loop;
    this.settings = settings;
    this.random = environment.random();
    this.context =
        new NodeSession.Context(
            new NodeConnection.Context(loop, network, FrameBatcher.attachTo(turns)), turns, host);
    this.selector = new NodeSelector(settings.seedAddresses(), random);
    turns.addStage(
        TurnScheduler.Phase.PROPOSE,
        () -> List.copyOf(sessions.values()).forEach(NodeSession::prepareFrame));
  }

  /** Starts to connect. {@code onAttached} runs once, when a node has accepted the worker. */
  public void start(Runnable onAttached) {
    this.onAttached = onAttached;
    tick();
  }

  /**
   * Stops taking tasks, lets current ones end for up to {@code timeoutNanos}, and releases the
   * rest. {@code onStopped} runs when all connections are closed.
   */
  public void stop(long timeoutNanos, Runnable onStopped) {
    stopListeners.add(onStopped);
    stopping = true;
    reconcileSessions();
    loop.schedule(timeoutNanos, this::releaseAllTasks);
    completeIfStopped();
  }

  private void releaseAllTasks() {
    List.copyOf(sessions.values()).forEach(NodeSession::releaseAllAndClose);
  }

  private void completeIfStopped() {
    if (stopping && sessions.isEmpty()) {
      context.host().getCache().clear();
      stopListeners.forEach(Runnable::run);
      stopListeners.clear();
    }
  }

  private void tick() {
    if (stopping) {
      return;
    }
    tickCount++;
    loop.schedule(TICK_NANOS, this::tick);
    Map<String, Integer> workerCounts = new HashMap<>();
    for (NodeSession session : sessions.values()) {
      selector.onTaskActivity(session.getAddress(), session.getLastTaskNanos());
      session.decayDemand();
      if (session.isResponsive()) {
        workerCounts.put(session.getAddress(), session.getWorkerCount());
      }
    }
    selector.adjustSubset(workerCounts);
    if (!sessions.isEmpty() && (mapVersion < 0 || tickCount % TICKS_PER_MAP_REQUEST == 0)) {
      List.copyOf(sessions.values()).get(random.nextInt(sessions.size())).requestMap(mapVersion);
    }
    reconcileSessions();
  }

  private void reconcileSessions() {
    Set<String> responsiveAddresses = new LinkedHashSet<>(sessions.keySet());
    sessions.values().stream()
        .filter(session -> !session.isResponsive())
        .forEach(session -> responsiveAddresses.remove(session.getAddress()));
    Set<String> selected =
        stopping ? Set.of() : selector.select(responsiveAddresses, loop.getNanoTime());
    backoffs.keySet().retainAll(selected);
    for (String address : selected) {
      Backoff backoff = backoffs.get(address);
      if (!sessions.containsKey(address) && (backoff == null || tickCount >= backoff.retryTick())) {
        sessions.put(address, openSession(address));
      }
    }
    for (NodeSession session : sessions.values()) {
      session.setRetiring(!selected.contains(session.getAddress()));
    }
    assignTaskWindows(Math.max(1, selected.size()));
    context.turns().requestTurn();
  }

  /** Shares half of the concurrency evenly, and half by where recent tasks came from. */
  private void assignTaskWindows(int nodeCount) {
    double totalDemand = sessions.values().stream().mapToDouble(NodeSession::getDemand).sum();
    for (NodeSession session : sessions.values()) {
      double share =
          (1.0 / nodeCount + (session.getDemand() + 1.0 / nodeCount) / (totalDemand + 1)) / 2;
      session.setTaskWindow(Math.max(1, (int) Math.round(share * settings.maxConcurrentTasks())));
    }
  }

  private NodeSession openSession(String address) {
    var hello =
        ClientHello.newBuilder().setAccessToken(settings.accessToken()).setClusterId(clusterId);
    var workerHello =
        WorkerHello.newBuilder()
            .setWorkerId(settings.workerId())
            .setBuildId(settings.buildId())
            .setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION)
            .addAllWorkflows(context.host().getWorkflowNames());
    var session = new NodeSession(address, context, listener, hello.build(), workerHello.build());
    session.requestMap(mapVersion);
    return session;
  }

  private final class SessionListener implements NodeSession.Listener {
    @Override
    public void onNodeFrame(NodeSession session, NodeFrame frame) {
      if (onAttached != null) {
        onAttached.run();
        onAttached = null;
      }
      if (backoffs.remove(session.getAddress()) != null) {
        LOG.info("Connected to node {}", session.getAddress());
      }
      ClusterMap map = frame.getClusterMap();
      boolean selectionChanged = frame.hasClusterMap() && map.getVersion() > mapVersion;
      if (selectionChanged) {
        clusterId = map.getClusterId();
        mapVersion = map.getVersion();
        selector.setMap(map);
      }
      for (String address : frame.getAttachAddressesList()) {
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
        Backoff previous = backoffs.get(address);
        int failureCount = previous == null ? 1 : previous.failureCount() + 1;
        if (Integer.bitCount(failureCount) == 1) {
          LOG.warn("Will reconnect to node {} after: {}", address, PrintableText.escape(failure));
        }
        long retryTick = tickCount + Math.min(failureCount, MAX_BACKOFF_TICKS);
        backoffs.put(address, new Backoff(failureCount, retryTick));
        selector.onFailure(address);
      }
      completeIfStopped();
    }
  }
}
