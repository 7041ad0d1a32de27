package dev.mailrun.server.rpc;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.ClientProber;
import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.peer.FencedException;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeProbe;
import dev.mailrun.server.environment.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reaches nodes through this node's clients, which may have paths that no peer has. Before a
 * recovery they look for the lost nodes, and afterwards they deliver the bans.
 */
public final class NodeProbes implements ClientProber {
  private static final long BAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClusterMember member;
  private final NodeEnvironment environment;
  private final Consumer<NodeProbe> broadcaster;
  private final List<Consumer<String>> addressListeners = new ArrayList<>();

  /** {@code broadcaster} sends a probe to every client. */
  public NodeProbes(
      ClusterMember member, NodeEnvironment environment, Consumer<NodeProbe> broadcaster) {
    this.member = member;
    this.environment = environment;
    this.broadcaster = broadcaster;
  }

  /** Sends the bans of the nodes that the map still lists, now and periodically. */
  public void broadcastBans() {
    for (NodeInfo node : member.listBannedNodes()) {
      ByteString banProof = createSigner().signStatement("ban " + node.getId());
      broadcaster.accept(createProbe(node).setBanProof(banProof).build());
    }
    environment.loop().schedule(BAN_INTERVAL_NANOS, this::broadcastBans);
  }

  @Override
  public Runnable probeNodes(List<NodeInfo> nodes, Consumer<NodeInfo> onReached) {
    Consumer<String> listener =
        address ->
            nodes.stream().filter(n -> n.getClientAddress().equals(address)).forEach(onReached);
    addressListeners.add(listener);
    nodes.forEach(node -> broadcaster.accept(createProbe(node).build()));
    return () -> addressListeners.remove(listener);
  }

  void onAddressReached(String address) {
    addressListeners.forEach(listener -> listener.accept(address));
  }

  /**
   * Stops this node if {@code banProof} is its own. A banned node's address may be in use again.
   */
  void checkBanProof(ByteString banProof) {
    if (createSigner().isValidSignature("ban " + member.getNodeId(), banProof)) {
      var cause = FencedException.createForRelayedBan(member.getNodeId());
      environment.loop().execute(() -> environment.onFatalError().accept(cause));
    }
  }

  private NodeProbe.Builder createProbe(NodeInfo node) {
    return NodeProbe.newBuilder().setAddress(node.getClientAddress()).setClusterId(getClusterId());
  }

  private NodeSigner createSigner() {
    return new NodeSigner(getClusterId(), environment.networks().nodeToken());
  }

  private String getClusterId() {
    ClusterMap map = Objects.requireNonNull(member.getMap());
    return map.getClusterId();
  }
}
