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

  /** A waiting node asks each of its seeds in turn, every 3 s at the slowest. */
  private static final long NEXT_REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Serves the nodes that are not members yet. */
  public interface SeedHandler {
    void onSeedRequest(SeedRequest request, Consumer<SeedResponse> onResponse);

    /** A member of some cluster connected while this node has no identity. */
    void onUnexpectedHello(Hello hello);
  }

  private final EventLoop loop;
  private final ConnectionMessenger messenger;
  private final SeedClient seedClient;
  private final SeedHandler seedHandler;

  public PeerListener(
      EventLoop loop,
      ConnectionMessenger messenger,
      SeedClient seedClient,
      SeedHandler seedHandler) {
    this.loop = loop;
    this.messenger = messenger;
    this.seedClient = seedClient;
    this.seedHandler = seedHandler;
  }

  public ConnectionHandler createHandler() {
    return new InboundHandler();
  }

  private void handleSeedRequest(SeedRequest request, Consumer<SeedResponse> onResponse) {
    ConnectionMessenger.Identity identity = messenger.getIdentity();
    if (request.hasIdentify() && identity != null) {
      SeedResponse.Builder response =
          SeedResponse.newBuilder()
              .setClusterId(identity.clusterId())
              .setNodeId(identity.nodeId())
              .setProcessId(identity.processId())
              .setHasReplicas(messenger.getDirectory().hasReplicas())
              .setMapVersion(messenger.getDirectory().getMap().getVersion())
              .setMapCurrent(messenger.getDirectory().isMapCurrent());
      onResponse.accept(response.build());
    } else {
      boolean isMapCurrent = messenger.getDirectory().isMapCurrent();
      seedHandler.onSeedRequest(
          request,
          response -> onResponse.accept(response.toBuilder().setMapCurrent(isMapCurrent).build()));
    }
  }

  private final class InboundHandler implements ConnectionHandler {
    private EventLoop.@Nullable ScheduledTask timeout;
    private boolean handshakeReceived;
    private @Nullable Connection dialBack;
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
    public void onPartialFrame(Connection connection) {
      if (link != null) {
        link.onPartialFrame(connection);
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
      if (dialBack != null) {
        dialBack.close();
        dialBack = null;
      }
      if (link != null) {
        link.onClose(connection, cause);
      }
    }

    private void handleHandshake(Connection connection, Handshake handshake) {
      if (handshake.getProtocolVersion() != Handshakes.PROTOCOL_VERSION) {
        connection.send(
            Handshakes.createRefusal(
                "it supports only peer protocol version " + Handshakes.PROTOCOL_VERSION));
      } else if (handshake.hasSeedRequest()) {
        handleSeedRequest(
            handshake.getSeedRequest(), response -> answerSeedRequest(connection, response));
      } else {
        handleHello(connection, handshake);
      }
    }

    private void answerSeedRequest(Connection connection, SeedResponse response) {
      // A peer that does not read its answers must not make them accumulate.
      handshakeReceived = !connection.isWritable();
      cancelTimeout();
      timeout = loop.schedule(NEXT_REQUEST_TIMEOUT_NANOS, connection::close);
      SeedResponse.Builder answer = response.toBuilder().setAcceptsMoreRequests(!handshakeReceived);
      connection.send(Handshakes.newHandshake().setSeedResponse(answer).build());
    }

    private void handleHello(Connection connection, Handshake handshake) {
      Hello hello = handshake.getHello();
      ConnectionMessenger.Identity identity = messenger.getIdentity();
      if (identity == null) {
        seedHandler.onUnexpectedHello(hello);
        connection.close();
        return;
      }
      var verifier = new HelloVerifier(identity, messenger.getDirectory(), hello);
      Handshake refusal = verifier.checkHello();
      String releaseRefusal = PeerReleases.checkHandshake(handshake);
      if (refusal == null && releaseRefusal != null) {
        connection.send(Handshakes.createRefusal(releaseRefusal));
      } else if (refusal != null && !refusal.getFenced() && verifier.mayBeSuperseded()) {
        dialBack =
            verifier.checkSupersession(seedClient, () -> answerHello(connection, hello, refusal));
      } else if (refusal != null) {
        connection.send(refusal);
      } else {
        dialBack = verifier.dialBack(seedClient, result -> answerHello(connection, hello, result));
      }
    }

    private void answerHello(Connection connection, Hello hello, @Nullable Handshake refusal) {
      if (dialBack == null) {
        return; // The sender has closed the connection.
      }
      dialBack = null;
      if (messenger.getIdentity() == null) {
        connection.close();
      } else if (refusal != null) {
        connection.send(refusal);
      } else {
        cancelTimeout();
        link = messenger.acceptLink(hello.getSenderNodeId(), connection);
      }
    }

    private void cancelTimeout() {
      if (timeout != null) {
        timeout.cancel();
      }
    }
  }
}
