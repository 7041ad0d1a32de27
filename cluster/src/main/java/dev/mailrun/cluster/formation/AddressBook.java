package dev.mailrun.cluster.formation;

import dev.mailrun.cluster.map.NodeLabels;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.cluster.wire.Relocation;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The peer addresses of the map, corrected for nodes that restarted elsewhere. Only the controller
 * can change the map, and it cannot form if most nodes have moved. A node that has moved therefore
 * exchanges relocations with the seeds until the map has its new address.
 */
public final class AddressBook {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final SeedClient seedClient;
  private final List<String> seedAddresses;
  private final Supplier<@Nullable Topology> topologySource;
  private final Map<Integer, Relocation> relocationsByNodeId = new TreeMap<>();
  private int pollCount;
  private boolean stopped;

  public AddressBook(
      EventLoop loop,
      SeedClient seedClient,
      List<String> seedAddresses,
      Supplier<@Nullable Topology> topologySource) {
    this.loop = loop;
    this.seedClient = seedClient;
    this.seedAddresses = seedAddresses;
    this.topologySource = topologySource;
  }

  /** Announces {@code peerAddress} as this node's, if the map has another. */
  public void start(int nodeId, String peerAddress) {
    Topology topology = topologySource.get();
    NodeInfo listed = topology == null ? null : topology.findNode(nodeId);
    if (topology != null && listed != null && !listed.getPeerAddress().equals(peerAddress)) {
      Relocation relocation =
          Relocation.newBuilder()
              .setClusterId(topology.getMap().getClusterId())
              .setNodeId(nodeId)
              .setOldPeerAddress(listed.getPeerAddress())
              .setNewPeerAddress(peerAddress)
              .build();
      addRelocation(relocation);
      announce(relocation);
    }
  }

  public void stop() {
    stopped = true;
  }

  /** Returns the node with its current peer address, or null if the map does not list it. */
  public @Nullable NodeInfo findNode(int nodeId) {
    Topology topology = topologySource.get();
    NodeInfo node = topology == null ? null : topology.findNode(nodeId);
    Relocation relocation = relocationsByNodeId.get(nodeId);
    return node != null && relocation != null
        ? node.toBuilder().setPeerAddress(relocation.getNewPeerAddress()).build()
        : node;
  }

  void addRelocation(Relocation relocation) {
    if (isPending(relocation) && NodeLabels.isValid(relocation.getNewPeerAddress())) {
      relocationsByNodeId.put(relocation.getNodeId(), relocation);
    }
  }

  List<Relocation> listRelocations() {
    return List.copyOf(relocationsByNodeId.values());
  }

  /** Forgets the relocations that the current map has recorded. */
  public void removeRecordedRelocations() {
    relocationsByNodeId.values().removeIf(relocation -> !isPending(relocation));
  }

  private boolean isPending(Relocation relocation) {
    Topology topology = topologySource.get();
    if (topology == null || !topology.getMap().getClusterId().equals(relocation.getClusterId())) {
      return false;
    }
    NodeInfo node = topology.findNode(relocation.getNodeId());
    return node != null && node.getPeerAddress().equals(relocation.getOldPeerAddress());
  }

  private void announce(Relocation relocation) {
    if (stopped || !isPending(relocation)) {
      return;
    }
    seedClient.send(
        seedAddresses.get(Math.floorMod(pollCount++, seedAddresses.size())),
        SeedRequest.newBuilder().setRelocate(relocation).build(),
        response -> {
          if (response != null) {
            response.getRelocationsList().forEach(this::addRelocation);
          }
          loop.schedule(POLL_INTERVAL_NANOS, () -> announce(relocation));
        });
  }
}
