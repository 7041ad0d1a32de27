package dev.mailrun.cluster.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.wire.Handshake;
import dev.mailrun.cluster.wire.Hello;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the handshake of each inbound connection, and passes it to the messenger or the seed. */
public final class PeerListener {
  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Serves the nodes that are not members yet. */
  public interface SeedHandler {
    void onSeedRequest(SeedRequest request, Consumer<SeedResponse> onResponse);

    /** A member of some cluster connected while this node has no identity. */
    void onUnexpectedHello(Hello hello);
  }

  private final EventLoop loop;
  private final ConnectionMessenger messenger;
  private final SeedHandler seedHandler;

  public PeerListener(EventLoop loop, ConnectionMessenger messenger, SeedHandler seedHandler) {
    this.loop = loop;
    this.messenger = messenger;
    this.seedHandler = seedHandler;
  }

  public ConnectionHandler createHandler() {
    return new InboundHandler();
  }

  private final class InboundHandler implements ConnectionHandler {
    private EventLoop.@Nullable ScheduledTask timeout;
    private boolean handshakeReceived;
    private @Nullable ConnectionHandler link;

    @Override
    public void onOpen(Connection connection) {
      timeout = loop.schedule(HANDSHAKE_TIMEOUT_NANOS, connection::close);
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) throws InvalidProtocolBufferException {
      if (link != null) {
        link.onFrame(connection, frame);
      } else if (!handshakeReceived) {
        handshakeReceived = true;
        handleHandshake(connection, Handshake.parseFrom(frame));
      }
    }

    @Override
    public void onWritable(Connection connection) {
      if (link != null) {
        link.onWritable(connection);
      }
    }

    @Override
    public void onClose(Connection connection, @Nullable Throwable cause) {
      cancelTimeout();
      if (link != null) {
        link.onClose(connection, cause);
      }
    }

    private void handleHandshake(Connection connection, Handshake handshake) {
      if (handshake.getProtocolVersion() != Handshakes.PROTOCOL_VERSION) {
        refuse(connection, "it supports only peer protocol version " + Handshakes.PROTOCOL_VERSION);
      } else if (handshake.hasSeedRequest()) {
        seedHandler.onSeedRequest(
            handshake.getSeedRequest(),
            response ->
                connection.send(Handshakes.newHandshake().setSeedResponse(response).build()));
      } else {
        handleHello(connection, handshake.getHello());
      }
    }

    private void handleHello(Connection connection, Hello hello) {
      ConnectionMessenger.Identity identity = messenger.getIdentity();
      if (identity == null) {
        seedHandler.onUnexpectedHello(hello);
        connection.close();
      } else if (!identity.clusterId().equals(hello.getClusterId())) {
        refuse(connection, "it belongs to another cluster, " + identity.clusterId());
      } else if (identity.nodeId() != hello.getReceiverNodeId()) {
        refuse(connection, "its node ID is " + identity.nodeId());
      } else {
        cancelTimeout();
        link = messenger.acceptLink(hello.getSenderNodeId(), connection);
      }
    }

    /** The other side closes the connection after it has read the reason. */
    private void refuse(Connection connection, String reason) {
      connection.send(Handshakes.newHandshake().setRefusal(reason).build());
    }

    private void cancelTimeout() {
      if (timeout != null) {
        timeout.cancel();
      }
    }
  }
}
