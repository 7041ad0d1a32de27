package dev.mailrun.cluster.peer;

import dev.mailrun.cluster.wire.Handshake;
import dev.mailrun.cluster.wire.Hello;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.MapLineages;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.transport.Connection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the sender of a hello is the node that it claims to be, by dialing back.
 *
 * <p>Everything on a disk can be copied, so nothing stored there proves an identity. An address
 * does: a node keeps it for life, and it leads to one process. A hello is therefore accepted only
 * if the address that the receiver knows for the sender answers with the hello's random process ID.
 * Silence is a refusal, because the real node may be merely cut off. Outbound connections need no
 * check, since they go to that address.
 */
final class HelloVerifier {
  private static final Handshake DIVERGENCE_REFUSAL =
      Handshakes.createRefusal("its map grew separately from one node, whose volume was restored");

  private final ConnectionMessenger.Identity identity;
  private final PeerDirectory directory;
  private final Hello hello;

  HelloVerifier(ConnectionMessenger.Identity identity, PeerDirectory directory, Hello hello) {
    this.identity = identity;
    this.directory = directory;
    this.hello = hello;
  }

  /** Returns the refusal that needs no dial back, or null. */
  @Nullable Handshake checkHello() {
    int senderId = hello.getSenderNodeId();
    if (!identity.clusterId().equals(hello.getClusterId())) {
      return Handshakes.createRefusal("it belongs to another cluster, " + identity.clusterId());
    }
    if (identity.nodeId() != hello.getReceiverNodeId()) {
      return Handshakes.createRefusal("its node ID is " + identity.nodeId());
    }
    NodeInfo sender = directory.findNode(senderId);
    if (areConflictingTokens(identity.forkToken(), hello.getReceiverForkToken())
        || (sender != null
            && areConflictingTokens(sender.getForkToken(), hello.getSenderForkToken()))) {
      return Handshakes.createRefusal("it belongs to another fork with the same name");
    }
    if (directory.isBanned(senderId) || wasAdmittedByLostController()) {
      return createFence(FencedException.describeBan(senderId));
    }
    // Otherwise the dial back decides whether the sender is also fenced.
    if (hasDiverged() && (directory.mayHaveReusedNodeIds() || !directory.isMapCurrent())) {
      return DIVERGENCE_REFUSAL;
    }
    if (mayHaveReusedSenderId()) {
      return Handshakes.createRefusal("its map has another address for node " + senderId);
    }
    return directory.mayBeAssigned(senderId)
        ? null
        : Handshakes.createRefusal("its map does not list node " + senderId + " yet");
  }

  /** Calls {@code onResult} once, with a refusal or null. */
  Connection dialBack(SeedClient seedClient, Consumer<@Nullable Handshake> onResult) {
    return seedClient.send(
        getSenderAddress(),
        SeedRequest.newBuilder().setIdentify(true).build(),
        holder -> {
          Handshake refusal = checkHolder(holder);
          onResult.accept(refusal == null && hasDiverged() ? DIVERGENCE_REFUSAL : refusal);
        });
  }

  boolean mayBeSuperseded() {
    return identity.clusterId().equals(hello.getClusterId())
        && identity.nodeId() == hello.getReceiverNodeId()
        && !areConflictingTokens(identity.forkToken(), hello.getReceiverForkToken())
        && (directory.isLeadingAloneWithout(hello.getSenderNodeId())
            || (directory.mayHaveReusedNodeIds() && hasDiverged()));
  }

  /**
   * Stops this node if the sender holds a replica, which it can only have received from a process
   * at this address. A node that an unforked copy has admitted holds none. A node that has admitted
   * others yields only to a cluster that has a controller.
   */
  Connection checkSupersession(SeedClient seedClient, Runnable onDone) {
    return seedClient.send(
        hello.getSenderPeerAddress(),
        SeedRequest.newBuilder().setIdentify(true).build(),
        holder -> {
          if (holder != null
              && holder.getHasReplicas()
              && checkHolder(holder) == null
              && mayBeSuperseded()
              && (holder.getMapCurrent()
                  || directory.isLeadingAloneWithout(hello.getSenderNodeId()))) {
            directory.stopSupersededNode(hello.getSenderNodeId());
          }
          onDone.run();
        });
  }

  /** A node that joined after this map was committed would have all of its bans. */
  private boolean wasAdmittedByLostController() {
    ClusterMap map = directory.getMap();
    return hello.getSenderNodeId() > map.getLastNodeId()
        && hello.hasBannedNodes()
        && !hello.getBannedNodes().getIdsList().containsAll(map.getBannedNodeIdsList())
        && !hasDiverged();
  }

  /** A copy states the listed address. */
  private boolean mayHaveReusedSenderId() {
    return directory.mayHaveReusedNodeIds()
        && !getSenderAddress().equals(hello.getSenderPeerAddress());
  }

  private boolean hasDiverged() {
    return MapLineages.hasDiverged(directory.getMap(), hello.getLineage());
  }

  /** A node that has just joined, or has been removed, is known only by its own statement. */
  private String getSenderAddress() {
    NodeInfo sender = directory.findNode(hello.getSenderNodeId());
    return sender == null ? hello.getSenderPeerAddress() : sender.getPeerAddress();
  }

  /** Returns a refusal, or null if {@code holder}, the answer of the address, is the sender. */
  private @Nullable Handshake checkHolder(@Nullable SeedResponse holder) {
    boolean member = holder != null && holder.getClusterId().equals(identity.clusterId());
    if (holder != null && member && holder.getProcessId() == hello.getSenderProcessId()) {
      return null;
    }
    if (holder != null && member && holder.getNodeId() == hello.getSenderNodeId()) {
      return createFence(
          "another process runs as node %d at %s; a copied data directory needs `mailrun fork`"
              .formatted(holder.getNodeId(), getSenderAddress()));
    }
    return Handshakes.createRefusal("it cannot reach this process at " + getSenderAddress());
  }

  private static boolean areConflictingTokens(long firstToken, long secondToken) {
    return firstToken != 0 && secondToken != 0 && firstToken != secondToken;
  }

  private static Handshake createFence(String reason) {
    return Handshakes.createRefusal(reason).toBuilder().setFenced(true).build();
  }
}
