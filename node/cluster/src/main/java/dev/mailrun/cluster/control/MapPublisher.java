package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.MapHistory;
import dev.mailrun.cluster.wire.ControlMessage;
import java.util.Map;
import java.util.TreeMap;

/**
 * Pushes each new map version to the nodes that report to this one, so the map travels down the
 * tree that the reports travel up. A lost push is repeated after the receiver's next report.
 */
final class MapPublisher {
  private static final int SUBSCRIPTION_TICKS = 3;

  private record Subscription(long version, long expiryTick) {}

  private final MapHistory history;
  private final ControlChannel channel;
  private final Map<Integer, Subscription> subscriptionsByNodeId = new TreeMap<>();
  private long tickCount;

  MapPublisher(MapHistory history, ControlChannel channel) {
    this.history = history;
    this.channel = channel;
  }

  void tick() {
    tickCount++;
    subscriptionsByNodeId.values().removeIf(entry -> entry.expiryTick() < tickCount);
  }

  void subscribe(int nodeId, long knownVersion) {
    sendIfNewer(nodeId, knownVersion);
    long version = Math.max(knownVersion, history.getVersion());
    subscriptionsByNodeId.put(nodeId, new Subscription(version, tickCount + SUBSCRIPTION_TICKS));
  }

  void publish() {
    subscriptionsByNodeId.forEach((nodeId, entry) -> sendIfNewer(nodeId, entry.version()));
    subscriptionsByNodeId.replaceAll(
        (_, entry) -> new Subscription(history.getVersion(), entry.expiryTick()));
  }

  void sendIfNewer(int nodeId, long knownVersion) {
    if (knownVersion < history.getVersion()) {
      channel.send(
          nodeId, ControlMessage.newBuilder().setMapUpdate(history.createUpdate(knownVersion)));
    }
  }
}
