package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Keeps a client connected to the nodes that have sent it disk marks, also while it has no request.
 * A restarted node waits only two seconds for the marks that reveal a restored volume.
 *
 * <p>A machine that loses power closes no connection, so idle ones are pinged. While a node is
 * unreachable, the other replicas of its partitions are watched too: it has passed on their marks,
 * and they can form a majority without it.
 */
final class NodeWatcher {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  /** With the tick, this gives one ping a second. */
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(900);

  /** Bounds the cost in a large cluster, whose nodes are then pinged less often. */
  private static final int MAX_PINGS_PER_TICK = 4;

  private final EventLoop loop;
  private final ConnectionPool pool;
  private final Router router;

  /** In the order of their last ping. */
  private final SequencedSet<Integer> watchedNodeIds = new LinkedHashSet<>();

  private boolean tickScheduled;
  private boolean closed;

  NodeWatcher(EventLoop loop, ConnectionPool pool, Router router) {
    this.loop = loop;
    this.pool = pool;
    this.router = router;
  }

  /** Watches {@code nodeId} until it leaves the map. */
  void watchNode(int nodeId) {
    watchedNodeIds.add(nodeId);
    scheduleTick();
  }

  void close() {
    closed = true;
  }

  private void scheduleTick() {
    if (!tickScheduled && !watchedNodeIds.isEmpty()) {
      tickScheduled = true;
      loop.schedule(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    tickScheduled = false;
    if (closed) {
      return;
    }
    RoutingTable table = router.getTable();
    if (table != null) {
      checkConnections(table);
    }
    scheduleTick();
  }

  private void checkConnections(RoutingTable table) {
    Set<Integer> unreachableNodeIds = new HashSet<>();
    List<NodeConnection> idleConnections = new ArrayList<>();
    for (int nodeId : List.copyOf(watchedNodeIds)) {
      NodeInfo node = table.findNode(nodeId);
      if (node == null) {
        watchedNodeIds.remove(nodeId);
      } else if (!pool.hasDeniedAccess(node.getClientAddress())) {
        NodeConnection connection = pool.findConnection(node.getClientAddress());
        if (connection == null) {
          unreachableNodeIds.add(nodeId);
        } else if (connection.isIdleFor(IDLE_NANOS)
            && idleConnections.size() < MAX_PINGS_PER_TICK) {
          idleConnections.add(connection);
          watchedNodeIds.addLast(nodeId);
        }
      }
    }
    if (unreachableNodeIds.isEmpty()) {
      idleConnections.forEach(NodeConnection::ping);
      return;
    }
    // A newer map may have moved or removed the unreachable nodes.
    idleConnections.forEach(router::requestMap);
    for (PartitionInfo partition : table.getMap().getPartitionsList()) {
      if (!Collections.disjoint(unreachableNodeIds, partition.getReplicaNodeIdsList())) {
        watchedNodeIds.addAll(partition.getReplicaNodeIdsList());
      }
    }
  }
}
