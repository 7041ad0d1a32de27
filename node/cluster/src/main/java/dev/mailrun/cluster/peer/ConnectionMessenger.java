package dev.mailrun.cluster.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.cluster.wire.BannedNodes;
import dev.mailrun.cluster.wire.Envelope;
import dev.mailrun.cluster.wire.Handshake;
import dev.mailrun.cluster.wire.Hello;
import dev.mailrun.protocol.MapLineages;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries all channels between two members over one connection, with one frame per peer and turn.
 * It drops every message until {@link #start} gives it an identity.
 */
public final class ConnectionMessenger implements PeerMessenger {
  /** What this node states in a handshake. */
  public record Identity(
      String clusterId, int nodeId, String peerAddress, long processId, long forkToken) {
    Hello.Builder newHello() {
      return Hello.newBuilder()
          .setClusterId(clusterId)
          .setSenderNodeId(nodeId)
          .setSenderProcessId(processId)
          .setSenderForkToken(forkToken)
          .setSenderPeerAddress(peerAddress);
    }
  }

  private final EventLoop loop;
  private final TurnScheduler turns;
  private final Network network;
  private final PeerDirectory directory;
  private final Consumer<? super FencedException> onFenced;
  private final Map<Integer, Receiver> receiversByWireId = new TreeMap<>();
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final Queue<Peer> peersToFlush = new ArrayDeque<>();
  private final ConnectQueue connectQueue = new ConnectQueue();
  private final Peer.Host peerHost = new PeerHost();
  private @Nullable Identity identity;
  private long maxPropagationNanos;

  public ConnectionMessenger(
      EventLoop loop,
      TurnScheduler turns,
      Network network,
      PeerDirectory directory,
      Consumer<? super FencedException> onFenced) {
    this.loop = loop;
    this.turns = turns;
    this.network = network;
    this.directory = directory;
    this.onFenced = onFenced;
  }

  /** Adds the SEND stage. It follows the stages that exist, and so carries their messages too. */
  public void start(Identity newIdentity) {
    identity = newIdentity;
    turns.addStage(TurnScheduler.Phase.SEND, this::flushPeers);
    loop.schedule(Peer.TICK_NANOS, this::tickPeers);
  }

  /** Closes every connection, and drops all later messages. */
  public void close() {
    identity = null;
    List.copyOf(peers.values()).forEach(Peer::close);
    peers.clear();
  }

  public int getConnectionCount() {
    return (int) peers.values().stream().filter(Peer::isConnected).count();
  }

  @Override
  public void register(PeerChannel channel, Receiver receiver) {
    if (receiversByWireId.putIfAbsent(channel.getWireId(), receiver) != null) {
      throw new IllegalStateException("Channel " + channel + " already has a receiver");
    }
  }

  @Override
  public void send(int nodeId, PeerChannel channel, MessageLite message) {
    Peer peer = enqueue(nodeId, channel, message);
    if (peer != null && peer.markFlushScheduled()) {
      peersToFlush.add(peer);
      turns.requestTurn();
    }
  }

  @Override
  public void sendNow(int nodeId, PeerChannel channel, MessageLite message) {
    Peer peer = enqueue(nodeId, channel, message);
    if (peer != null) {
      peer.flush();
    }
  }

  @Override
  public void sendWithin(int nodeId, PeerChannel channel, MessageLite message, long maxDelayNanos) {
    Peer peer = enqueue(nodeId, channel, message);
    if (peer != null) {
      peer.flushWithin(maxDelayNanos);
    }
  }

  @Override
  public boolean isWritable(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null || peer.isWritable();
  }

  @Override
  public long getRetransmissionCount(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null ? 0 : peer.getRetransmissionCount();
  }

  @Override
  public void recordRoundTrip(int nodeId, long roundTripNanos) {
    Peer peer = peers.get(nodeId);
    if (peer != null && roundTripNanos > 0) {
      peer.roundTripNanos.addSample(roundTripNanos, loop.getNanoTime());
    }
  }

  @Override
  public long getPropagationNanos(int nodeId) {
    Peer peer = peers.get(nodeId);
    NodeInfo node = directory.findNode(nodeId);
    NodeInfo self = identity == null ? null : directory.findNode(identity.nodeId());
    return peer == null || node == null || self == null || node.getRegion().equals(self.getRegion())
        ? 0
        : peer.roundTripNanos.getMinimum();
  }

  @Override
  public long getMaxPropagationNanos() {
    return maxPropagationNanos;
  }

  @Nullable Identity getIdentity() {
    return identity;
  }

  public PeerDirectory getDirectory() {
    return directory;
  }

  /** Takes over an inbound connection whose hello was verified. */
  ConnectionHandler acceptLink(int nodeId, Connection connection) {
    return getPeer(nodeId).acceptLink(connection);
  }

  private @Nullable Peer enqueue(int nodeId, PeerChannel channel, MessageLite message) {
    if (identity == null || nodeId == identity.nodeId() || directory.isBanned(nodeId)) {
      return null;
    }
    Peer peer = getPeer(nodeId);
    return peer.enqueue(channel, message) ? peer : null;
  }

  private Peer getPeer(int nodeId) {
    Peer peer = peers.get(nodeId);
    if (peer == null) {
      peer = new Peer(nodeId, peerHost, loop);
      peers.put(nodeId, peer);
    }
    return peer;
  }

  private void flushPeers() {
    for (Peer peer = peersToFlush.poll(); peer != null; peer = peersToFlush.poll()) {
      peer.runScheduledFlush();
    }
  }

  private void tickPeers() {
    if (identity != null) {
      List.copyOf(peers.values()).forEach(Peer::tick);
      peers.values().removeIf(Peer::isUnused);
      connectQueue.tick();
      maxPropagationNanos =
          peers.keySet().stream().mapToLong(this::getPropagationNanos).max().orElse(0);
      loop.schedule(Peer.TICK_NANOS, this::tickPeers);
    }
  }

  private final class PeerHost implements Peer.Host {
    @Override
    public @Nullable Connection connect(int nodeId, ConnectionHandler handler) {
      NodeInfo node = directory.findNode(nodeId);
      if (node == null || identity == null) {
        return null;
      }
      Hello.Builder hello =
          identity
              .newHello()
              .setLineage(MapLineages.getLineage(directory.getMap()))
              .setBannedNodes(
                  BannedNodes.newBuilder().addAllIds(directory.getMap().getBannedNodeIdsList()))
              .setReceiverNodeId(nodeId)
              .setReceiverName(node.getName())
              .setReceiverForkToken(node.getForkToken());
      Handshake handshake = Handshakes.newHandshake().setHello(hello).build();
      Connection connection = network.connect(node.getPeerAddress(), handler);
      connection.send(handshake);
      return connection;
    }

    @Override
    public void requestConnect(Peer peer) {
      connectQueue.addPeer(peer);
    }

    @Override
    public void onConnectEnded(Peer peer) {
      connectQueue.onConnectEnded(peer);
    }

    @Override
    public @Nullable String checkAnswer(Handshake answer) {
      return PeerReleases.checkHandshake(answer);
    }

    @Override
    public boolean winsSimultaneousConnect(int nodeId) {
      return identity != null && identity.nodeId() < nodeId;
    }

    @Override
    public void onMessage(int nodeId, Envelope envelope) throws InvalidProtocolBufferException {
      Receiver receiver = receiversByWireId.get(envelope.getChannel());
      if (directory.isBanned(nodeId)) {
        getPeer(nodeId).close();
      } else if (receiver != null) {
        receiver.onMessage(nodeId, envelope.getBody());
      }
    }

    @Override
    public void onFenced(FencedException cause) {
      onFenced.accept(cause);
    }

    @Override
    public void onWritable() {
      turns.requestTurn();
    }

    @Override
    public void onDisconnect(int nodeId) {
      receiversByWireId.values().forEach(receiver -> receiver.onDisconnect(nodeId));
    }
  }
}
