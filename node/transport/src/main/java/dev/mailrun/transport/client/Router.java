package dev.mailrun.transport.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FieldVersions;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MapLineage;
import dev.mailrun.protocol.MapLineages;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Finds the leader for each {@link Operation}, and keeps the cluster map current. */
final class Router implements NodeConnection.Listener {
  private static final long MAP_REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final RandomGenerator random;
  private final ClusterClient.Settings settings;
  private final ClusterClient client;
  private final ConnectionPool pool;
  private final NodeWatcher watcher;
  private final Set<Operation> operationsWithoutMap = new LinkedHashSet<>();
  private final ClusterReplacementDetector replacementDetector;
  private final List<Consumer<RoutingTable>> mapListeners = new ArrayList<>();

  /** Parallel to the partition list of {@link #table}. */
  private List<Route> routes = List.of();

  private @Nullable RoutingTable table;
  private @Nullable CommandResult lastRejection;
  private String lastConnectionFailure = "";
  private ByteString nodeHello = ByteString.EMPTY;
  private int refreshCount;
  private boolean refreshThrottled;
  private boolean closed;

  Router(
      NodeConnection.Context context,
      RandomGenerator random,
      ClusterClient.Settings settings,
      ClusterClient client) {
    this.loop = context.loop();
    this.random = random;
    this.settings = settings;
    this.replacementDetector = new ClusterReplacementDetector(settings.seedAddresses());
    this.client = client;
    this.pool = new ConnectionPool(context, this::createHello, this);
    this.watcher = new NodeWatcher(loop, pool, this);
    this.refreshCount = random.nextInt(Short.MAX_VALUE);
  }

  @Nullable RoutingTable getTable() {
    return table;
  }

  String getLastConnectionFailure() {
    return lastConnectionFailure;
  }

  void setNodeHello(ByteString nodeHello) {
    this.nodeHello = nodeHello;
  }

  void addMapListener(Consumer<RoutingTable> listener) {
    mapListeners.add(listener);
  }

  /** Returns the number of operations that wait for a leader of the partition of {@code slot}. */
  int countWaitingOperations(int slot) {
    Route route = findRoute(slot);
    return route == null ? 0 : route.waitingOperations.size();
  }

  /** Sends an attempt to the presumed leader, or queues the operation until there is one. */
  void dispatch(Operation operation) {
    Route route = findRoute(operation.slot);
    if (route == null) {
      operation.waitIn(operationsWithoutMap);
      refreshMap();
    } else if (!isSupported(operation.call)) {
      refreshMap();
      operation.detach();
      client.retryLater(operation, FieldVersions.UPGRADE_IN_PROGRESS.getMessage());
    } else if (route.suspended || !trySend(route, operation)) {
      operation.waitIn(route.waitingOperations);
      suspendRoute(route);
    }
  }

  private boolean isSupported(Call call) {
    int version = requireNonNull(table).getMap().getStateMachineVersion();
    return version >= FieldVersions.LATEST_VERSION
        || FieldVersions.isSupported(call.createRequest(loop.getNanoTime(), false), version);
  }

  /** Records that a leader has executed {@code operation}. */
  void recordAnswer(Operation operation) {
    Route route = findRoute(operation.slot);
    if (route != null) {
      route.window.recordAnswer();
      route.retries.recordAnswer();
    }
  }

  /** Returns whether {@code operation}, which an overloaded leader has refused, may retry. */
  boolean takeRetry(Operation operation) {
    Route route = findRoute(operation.slot);
    return route != null && route.retries.takeRetry(operation.attemptCount, loop.getNanoTime());
  }

  /** Records that the last attempt of {@code operation} was answered by a leader. */
  void confirmLeader(Operation operation) {
    Route route = findRoute(operation.slot);
    if (route == null) {
      return;
    }
    if (route.confirmedNodeId != operation.lastNodeId) {
      route.changeLeader(operation.lastNodeId, loop.getNanoTime());
    }
    if (route.resume()) {
      route.targetNodeId = operation.lastNodeId;
      List.copyOf(route.waitingOperations).forEach(this::dispatch);
    }
    NodeConnection stalled = route.findStalledConnection(operation.lastNodeId);
    if (stalled != null) {
      route.targetNodeId = operation.lastNodeId;
      stalled.close();
    }
  }

  /**
   * Records that the last attempt of {@code operation} found no leader. Returns true if the route
   * now points to {@code hintedNodeId}, which is 0 if the node named no leader.
   */
  boolean rejectLeader(Operation operation, int hintedNodeId) {
    Route route = findRoute(operation.slot);
    if (route == null || route.targetNodeId != operation.lastNodeId) {
      return false;
    }
    if (hintedNodeId != operation.lastNodeId && findConnection(hintedNodeId) != null) {
      route.targetNodeId = hintedNodeId;
      route.unreachableNodeId = 0;
      return true;
    }
    if (hintedNodeId != 0 && hintedNodeId != operation.lastNodeId) {
      route.unreachableNodeId = hintedNodeId;
    }
    // A node that names itself has been elected, and serves once it has applied its log.
    if (hintedNodeId != operation.lastNodeId) {
      route.selectNextReplica();
    }
    suspendRoute(route);
    return false;
  }

  /** Moves on from a node that lacks the slot, unless its newer map will correct the route. */
  void rejectNodeWithoutSlot(Operation operation, long nodeMapVersion) {
    if (nodeMapVersion <= getMapVersion()) {
      rejectLeader(operation, 0);
    }
  }

  /** Sends an attempt to a hinted leader, also if the route is suspended. */
  void redirect(Operation operation) {
    Route route = findRoute(operation.slot);
    if (route == null || !trySend(route, operation)) {
      dispatch(operation);
    }
  }

  @Nullable Route findRoute(int slot) {
    return table == null ? null : routes.get(table.getPartitionIndex(slot));
  }

  private @Nullable NodeConnection findConnection(int nodeId) {
    NodeInfo node = table == null ? null : table.findNode(nodeId);
    return node == null ? null : pool.findConnection(node.getClientAddress());
  }

  private boolean trySend(Route route, Operation operation) {
    long nowNanos = loop.getNanoTime();
    if (route.pollOverdue(nowNanos)) {
      // The next replica serves or names the leader. Any answer of the leader resumes the route.
      route.selectNextReplica();
      suspendRoute(route);
    }
    if (route.unreachableNodeId != 0 && findConnection(route.unreachableNodeId) != null) {
      route.unreachableNodeId = 0;
    }
    NodeConnection connection = findConnection(route.targetNodeId);
    if (connection != null) {
      operation.sendAttempt(route, connection, nowNanos);
      route.recordAttempt(operation, nowNanos);
    }
    return connection != null;
  }

  private void suspendRoute(Route route) {
    route.suspended = true;
    if (!route.probeScheduled) {
      route.probeScheduled = true;
      long intervalNanos = route.takeProbeIntervalNanos();
      loop.schedule(intervalNanos / 2 + random.nextLong(intervalNanos), () -> probeRoute(route));
    }
  }

  private void probeRoute(Route route) {
    route.probeScheduled = false;
    if (route.waitingOperations.isEmpty()) {
      route.suspended = false;
      return;
    }
    Operation probe = route.waitingOperations.getFirst();
    for (int count = 0; count < route.getReplicaCount() && !trySend(route, probe); count++) {
      route.selectNextReplica();
    }
    suspendRoute(route);
    failOperationsIfDenied(route);
    refreshMap();
  }

  private void failOperationsIfDenied(Route route) {
    List<String> addresses = new ArrayList<>();
    for (int nodeId : route.getReplicaNodeIds()) {
      NodeInfo node = table == null ? null : table.findNode(nodeId);
      if (node != null) {
        addresses.add(node.getClientAddress());
      }
    }
    CommandResult denial = pool.findDenial(addresses);
    if (denial != null) {
      List.copyOf(route.waitingOperations).forEach(operation -> client.fail(operation, denial));
    }
  }

  /** Asks the node behind {@code connection} for its map if {@code mapVersion} is news. */
  void requestMapIfNewer(NodeConnection connection, long mapVersion) {
    if (mapVersion > getMapVersion() && !refreshThrottled && !settings.seedAddresses().isEmpty()) {
      requestMap(connection);
      throttleRefresh();
    }
  }

  /** Asks the next seed or known node for a newer map, and repeats that while it needs one. */
  void refreshMap() {
    if (refreshThrottled || closed || settings.seedAddresses().isEmpty()) {
      return;
    }
    NodeConnection connection = pool.findConnection(selectMapSource());
    if (connection != null) {
      requestMap(connection);
    }
    throttleRefresh();
  }

  private String selectMapSource() {
    List<String> seeds = settings.seedAddresses();
    refreshCount = (refreshCount + 1) & Integer.MAX_VALUE;
    if (table == null || table.getMap().getNodesCount() == 0 || random.nextBoolean()) {
      return seeds.get(refreshCount % seeds.size());
    }
    ClusterMap map = table.getMap();
    return map.getNodes(random.nextInt(map.getNodesCount())).getClientAddress();
  }

  /** Pings the node, and asks it for a newer map unless the client's owner supplies the maps. */
  void requestMap(NodeConnection connection) {
    if (!settings.seedAddresses().isEmpty()) {
      connection.editNextFrame().setKnownMapVersion(getMapVersion());
    }
    connection.ping();
  }

  private void throttleRefresh() {
    refreshThrottled = true;
    loop.schedule(
        MAP_REFRESH_INTERVAL_NANOS,
        () -> {
          refreshThrottled = false;
          failOperationsWithoutMapIfRejected();
          if (needsNewerMap()) {
            refreshMap();
          }
        });
  }

  private boolean needsNewerMap() {
    return table == null && (!operationsWithoutMap.isEmpty() || !mapListeners.isEmpty());
  }

  private long getMapVersion() {
    return table == null ? -1 : table.getMap().getVersion();
  }

  void updateMap(ClusterMap map) {
    if (map.getVersion() <= getMapVersion() || !RoutingTable.isComplete(map)) {
      return;
    }
    // Bans are permanent, so such a map is from banned nodes that go on as a separate cluster.
    if (table != null
        && !map.getBannedNodeIdsList().containsAll(table.getMap().getBannedNodeIdsList())) {
      return;
    }
    List<Operation> waitingOperations = new ArrayList<>(operationsWithoutMap);
    Map<Integer, Route> previousRoutes = new HashMap<>();
    for (int index = 0; table != null && index < routes.size(); index++) {
      previousRoutes.put(table.getMap().getPartitions(index).getId(), routes.get(index));
      waitingOperations.addAll(routes.get(index).waitingOperations);
    }
    routes = new ArrayList<>();
    for (PartitionInfo partition : map.getPartitionsList()) {
      Route route = previousRoutes.computeIfAbsent(partition.getId(), id -> new Route(partition));
      route.updateReplicas(partition);
      routes.add(route);
    }
    var newTable = new RoutingTable(map);
    table = newTable;
    client.onMapChange();
    waitingOperations.forEach(this::dispatch);
    mapListeners.forEach(listener -> listener.accept(newTable));
  }

  void close() {
    closed = true;
    watcher.close();
    pool.closeConnections();
  }

  /**
   * Starts again from the seeds, most of which now belong to another cluster, as after a restore.
   * One reused address must not take the client from a cluster that is only unreachable.
   */
  private void forgetCluster() {
    for (Route route : routes) {
      List.copyOf(route.waitingOperations).forEach(waiting -> waiting.waitIn(operationsWithoutMap));
    }
    routes = List.of();
    table = null;
    pool.closeConnections();
    refreshMap();
  }

  private ClientHello createHello() {
    return ClientHello.newBuilder()
        .setAccessToken(settings.accessToken())
        .setNodeHello(nodeHello)
        .setClusterId(table == null ? "" : table.getMap().getClusterId())
        .setLineage(getLineage())
        .setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION)
        .build();
  }

  private MapLineage getLineage() {
    return table == null ? MapLineage.getDefaultInstance() : MapLineages.getLineage(table.getMap());
  }

  @Override
  public void onFrame(NodeConnection connection, NodeFrame frame) {
    if (connection.isReady()) {
      lastRejection = null;
      replacementDetector.recordSameCluster(connection.getAddress());
    }
    if (frame.getDiskMarksCount() > 0) {
      watcher.watchNode(connection.getMarkedNodeId());
    }
    if (frame.getOtherCluster()
        && replacementDetector.recordOtherCluster(connection.getAddress())) {
      forgetCluster();
    }
    if (frame.hasClusterMap() && MapLineages.hasDiverged(frame.getClusterMap(), getLineage())) {
      // The node answers the next hello with other_cluster.
      connection.close();
    } else if (frame.hasClusterMap()) {
      updateMap(frame.getClusterMap());
    }
  }

  @Override
  public void onClose(NodeConnection connection, CommandResult reason) {
    lastConnectionFailure = reason.getMessage();
    if (ClusterClient.isAccessDenied(reason.getCode())) {
      lastRejection = reason;
    }
  }

  private void failOperationsWithoutMapIfRejected() {
    CommandResult rejection = lastRejection;
    if (rejection != null) {
      List.copyOf(operationsWithoutMap).forEach(operation -> client.fail(operation, rejection));
    }
  }
}
