package dev.mailrun.server.backup;

import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.IntConsumer;

/**
 * Sends a request to some nodes, and repeats it in rotation, so that the cost of a poll does not
 * grow with the cluster. A node is silent from the first request that it has not answered.
 */
final class NodePoller {
  private static final int MAX_REQUESTS_PER_POLL = 100;

  private final EventLoop loop;
  private final IntConsumer sender;

  /** The node whose last request is the oldest comes first. */
  private final SequencedSet<Integer> nodeIds = new LinkedHashSet<>();

  private final SequencedMap<Integer, Long> silentSinceNanosByNodeId = new LinkedHashMap<>();

  NodePoller(EventLoop loop, IntConsumer sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Replaces the nodes, and sends each a request. */
  void start(Collection<Integer> newNodeIds) {
    nodeIds.clear();
    silentSinceNanosByNodeId.clear();
    newNodeIds.forEach(this::sendRequest);
  }

  void repeatRequests() {
    nodeIds.stream().limit(MAX_REQUESTS_PER_POLL).toList().forEach(this::sendRequest);
  }

  /** Returns false if {@code nodeId} is not polled. */
  boolean recordAnswer(int nodeId) {
    silentSinceNanosByNodeId.remove(nodeId);
    return nodeIds.contains(nodeId);
  }

  void removeNode(int nodeId) {
    silentSinceNanosByNodeId.remove(nodeId);
    nodeIds.remove(nodeId);
  }

  int countNodes() {
    return nodeIds.size();
  }

  List<Integer> listSilentNodes(long timeoutNanos) {
    List<Integer> silentIds = new ArrayList<>();
    for (Map.Entry<Integer, Long> entry : silentSinceNanosByNodeId.entrySet()) {
      if (loop.getNanoTime() - entry.getValue() <= timeoutNanos) {
        break;
      }
      silentIds.add(entry.getKey());
    }
    return silentIds;
  }

  private void sendRequest(int nodeId) {
    nodeIds.addLast(nodeId);
    silentSinceNanosByNodeId.putIfAbsent(nodeId, loop.getNanoTime());
    sender.accept(nodeId);
  }
}
