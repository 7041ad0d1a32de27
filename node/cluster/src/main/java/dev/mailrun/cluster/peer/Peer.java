package dev.mailrun.cluster.peer;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.cluster.wire.Envelope;
import dev.mailrun.cluster.wire.Handshake;
import dev.mailrun.cluster.wire.Hello;
import dev.mailrun.cluster.wire.PeerFrame;
import dev.mailrun.protocol.Limits;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.DeadlineTimer;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.peer.PeerChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outbound queue and the connection to one other member.
 *
 * <p>Each side answers messages, also partly received ones, with some frame within two ticks.
 * Silence after a message therefore means that the connection is dead, and it is replaced long
 * before TCP would give up. Timeouts count ticks, not time, so that a pause of this process does
 * not expire them.
 */
final class Peer {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int SILENCE_TIMEOUT_TICKS = 10;

  /** Exceeds the default interval of backups, whose coordinator needs a connection to each node. */
  private static final int IDLE_TIMEOUT_TICKS = 600;

  private static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final int ACKNOWLEDGEMENT_TICKS = 2;
  private static final int SIMULTANEOUS_CONNECT_TICKS = 5;
  private static final int TARGET_FRAME_BYTES = 1 << 20;
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int NEVER = -1;
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  /** What a peer needs from the messenger. */
  interface Host {
    /** Connects and sends the hello. Returns null if the address of the node is unknown. */
    @Nullable Connection connect(int nodeId, ConnectionHandler handler);

    /** Calls {@link Peer#connectIfRequested} now or later. */
    void requestConnect(Peer peer);

    /** Returns why the release of a node that has accepted the hello is refused, or null. */
    @Nullable String checkAnswer(Handshake answer);

    boolean winsSimultaneousConnect(int nodeId);

    void onMessage(int nodeId, Envelope envelope) throws InvalidProtocolBufferException;

    void onWritable();

    /** The connection of {@code peer} has been established, or has failed. */
    void onConnectEnded(Peer peer);

    void onDisconnect(int nodeId);

    void onFenced(FencedException cause);
  }

  final RecentMinimum roundTripNanos;

  private final int nodeId;
  private final Host host;
  private final EventLoop loop;
  private final DeadlineTimer flushTimer;
  private final Queue<OutgoingFrame.Message> queue = new ArrayDeque<>();
  private long queuedBytes;
  private boolean flushScheduled;
  private boolean isConnectRequested;
  private @Nullable Link link;

  /** An unanswered inbound connection that lost against a simultaneous outbound one. */
  private @Nullable Link standbyLink;

  private long tickCount;
  private long lastUsedTick;
  private long backoffNanos;
  private long nextConnectNanos;
  private String lastRefusal = "";

  Peer(int nodeId, Host host, EventLoop loop) {
    this.nodeId = nodeId;
    this.host = host;
    this.loop = loop;
    this.flushTimer = new DeadlineTimer(loop, this::flush);
    this.roundTripNanos = new RecentMinimum(loop.getNanoTime());
    this.nextConnectNanos = loop.getNanoTime();
  }

  boolean isConnected() {
    return link != null && link.established;
  }

  boolean isWritable() {
    return queuedBytes < TARGET_FRAME_BYTES && (link == null || link.isWritable());
  }

  long getRetransmissionCount() {
    return link == null || link.connection == null ? 0 : link.connection.getRetransmissionCount();
  }

  boolean isUnused() {
    return link == null && !isConnectRequested && isIdle();
  }

  /** Returns false if the message was dropped. */
  boolean enqueue(PeerChannel channel, MessageLite message) {
    lastUsedTick = tickCount;
    if (link == null && loop.getNanoTime() - nextConnectNanos >= 0) {
      if (!channel.isBroadcast()) {
        connect();
      } else if (!isConnectRequested) {
        isConnectRequested = true;
        host.requestConnect(this);
      }
    }
    if ((link == null && !isConnectRequested) || queuedBytes >= MAX_QUEUED_BYTES) {
      return false;
    }
    var queued = new OutgoingFrame.Message(channel.getWireId(), message);
    if (queued.computeEnvelopeSize() > Limits.MAX_FRAME_BYTES - TARGET_FRAME_BYTES) {
      LOG.error(
          "Dropping a message of {} bytes on channel {} to node {}, which may not fit into a frame",
          queued.computeEnvelopeSize(),
          channel,
          nodeId);
      return false;
    }
    queue.add(queued);
    queuedBytes += queued.computeEnvelopeSize();
    return true;
  }

  /** Returns false if a flush was already scheduled. */
  boolean markFlushScheduled() {
    boolean wasScheduled = flushScheduled;
    flushScheduled = true;
    return !wasScheduled;
  }

  void runScheduledFlush() {
    flushScheduled = false;
    flush();
  }

  void flushWithin(long maxDelayNanos) {
    if (maxDelayNanos > 0) {
      flushTimer.runWithin(maxDelayNanos);
    } else {
      flush();
    }
  }

  void flush() {
    flushTimer.cancel();
    while (!queue.isEmpty() && link != null && link.established && link.isWritable()) {
      link.sendFrame(takeFrame());
    }
  }

  ConnectionHandler acceptLink(Connection connection) {
    var inbound = new Link(false);
    inbound.connection = connection;
    closeStandbyLink();
    if (link != null && link.isRecentOutbound() && host.winsSimultaneousConnect(nodeId)) {
      standbyLink = inbound;
    } else {
      adoptLink(inbound);
    }
    return inbound;
  }

  void tick() {
    tickCount++;
    if (link == null) {
      return;
    }
    boolean connectStalled = !link.established && !link.isRecentOutbound();
    if (isIdle() || link.isSilent() || (connectStalled && standbyLink != null)) {
      handleLinkFailure();
    } else if (link.owesAcknowledgement()) {
      link.sendFrame(OutgoingFrame.EMPTY);
    }
  }

  void close() {
    closeStandbyLink();
    if (link != null) {
      link.close();
      link = null;
    }
    isConnectRequested = false;
    queue.clear();
    queuedBytes = 0;
  }

  private boolean isIdle() {
    return tickCount - lastUsedTick > IDLE_TIMEOUT_TICKS;
  }

  /** Returns whether it has opened the connection for which queued messages were waiting. */
  boolean connectIfRequested() {
    if (isConnectRequested && link == null) {
      connect();
      return link != null;
    }
    return false;
  }

  private void connect() {
    var outbound = new Link(true);
    outbound.connection = host.connect(nodeId, outbound);
    if (outbound.connection == null) {
      close();
    } else {
      link = outbound;
    }
  }

  private OutgoingFrame takeFrame() {
    List<OutgoingFrame.Message> messages = new ArrayList<>();
    long frameBytes = 0;
    while (!queue.isEmpty() && frameBytes < TARGET_FRAME_BYTES) {
      messages.add(queue.remove());
      frameBytes += messages.getLast().computeEnvelopeSize();
    }
    queuedBytes -= frameBytes;
    return new OutgoingFrame(messages);
  }

  private void adoptLink(Link inbound) {
    Link replaced = link;
    link = inbound;
    if (replaced != null) {
      replaced.close();
    }
    inbound.send(Handshakes.newHandshake().setHello(Hello.getDefaultInstance()).build());
    inbound.markEstablished();
    if (replaced != null && replaced.established) {
      host.onDisconnect(nodeId);
    }
  }

  private void handleLinkFailure() {
    Link standby = standbyLink;
    standbyLink = null;
    if (standby != null) {
      adoptLink(standby);
      return;
    }
    close();
    nextConnectNanos = loop.getNanoTime() + backoffNanos;
    backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    host.onDisconnect(nodeId);
    host.onConnectEnded(this);
  }

  private void closeStandbyLink() {
    if (standbyLink != null) {
      standbyLink.close();
      standbyLink = null;
    }
  }

  /** One connection. Its events are ignored once another link has replaced it. */
  private final class Link implements ConnectionHandler {
    private final boolean outbound;
    private final long openedTick = tickCount;
    private @Nullable Connection connection;
    private boolean established;
    private long awaitingFrameSinceTick = tickCount;
    private long owingFrameSinceTick = NEVER;

    Link(boolean outbound) {
      this.outbound = outbound;
    }

    @Override
    public void onFrame(Connection source, byte[] frame) throws InvalidProtocolBufferException {
      if (this != link) {
        return;
      }
      awaitingFrameSinceTick = NEVER;
      if (established) {
        deliverMessages(parseFrame(frame));
      } else {
        handleHandshake(Handshake.parseFrom(frame));
      }
    }

    @Override
    public void onPartialFrame(Connection source) {
      if (established) {
        awaitingFrameSinceTick = NEVER;
        oweAcknowledgement();
      }
    }

    private void oweAcknowledgement() {
      if (owingFrameSinceTick == NEVER) {
        owingFrameSinceTick = tickCount;
      }
    }

    @Override
    public void onWritable(Connection source) {
      flush();
      host.onWritable();
    }

    @Override
    public void onClose(Connection source, @Nullable Throwable cause) {
      if (this == link) {
        handleLinkFailure();
      } else if (this == standbyLink) {
        standbyLink = null;
      }
    }

    boolean isRecentOutbound() {
      return outbound && tickCount - openedTick <= SIMULTANEOUS_CONNECT_TICKS;
    }

    boolean isSilent() {
      return hasElapsed(awaitingFrameSinceTick, SILENCE_TIMEOUT_TICKS);
    }

    boolean owesAcknowledgement() {
      return hasElapsed(owingFrameSinceTick, ACKNOWLEDGEMENT_TICKS);
    }

    boolean isWritable() {
      return !established || (connection != null && connection.isWritable());
    }

    void markEstablished() {
      established = true;
      awaitingFrameSinceTick = NEVER;
      lastUsedTick = tickCount;
      backoffNanos = 0;
      lastRefusal = "";
      flush();
      host.onWritable();
      host.onConnectEnded(Peer.this);
    }

    void sendFrame(OutgoingFrame frame) {
      owingFrameSinceTick = NEVER;
      if (!frame.isEmpty() && awaitingFrameSinceTick == NEVER) {
        awaitingFrameSinceTick = tickCount;
      }
      send(frame);
    }

    void send(MessageLite frame) {
      if (connection != null) {
        connection.send(frame);
      }
    }

    void close() {
      if (connection != null) {
        connection.close();
      }
    }

    private boolean hasElapsed(long sinceTick, int ticks) {
      return sinceTick != NEVER && tickCount - sinceTick >= ticks;
    }

    private void handleHandshake(Handshake handshake) {
      String reason =
          handshake.hasHello()
              ? host.checkAnswer(handshake)
              : TextFormat.escapeBytes(handshake.getRefusalBytes());
      if (reason == null) {
        markEstablished();
        return;
      }
      if (handshake.getFenced()) {
        host.onFenced(new FencedException(nodeId, reason));
      } else if (!reason.equals(lastRefusal)) {
        lastRefusal = reason;
        LOG.error(
            "The process at the address of node {} {}: {}",
            nodeId,
            handshake.hasHello() ? "runs an earlier release" : "refuses the connection",
            reason);
      }
      close();
    }

    private void deliverMessages(PeerFrame frame) throws InvalidProtocolBufferException {
      if (frame.getMessagesCount() == 0) {
        return;
      }
      lastUsedTick = tickCount;
      oweAcknowledgement();
      for (Envelope envelope : frame.getMessagesList()) {
        host.onMessage(nodeId, envelope);
      }
    }
  }

  /** Parses without copying the bodies out of {@code frame}. */
  private static PeerFrame parseFrame(byte[] frame) throws InvalidProtocolBufferException {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(frame).newCodedInput();
    input.enableAliasing(true);
    return PeerFrame.parser().parseFrom(input);
  }
}
