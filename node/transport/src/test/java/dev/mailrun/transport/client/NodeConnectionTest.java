package dev.mailrun.transport.client;

import static dev.mailrun.transport.client.NodeConnection.DEFAULT_SILENCE_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class NodeConnectionTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private boolean isHandshakeQueued = true;

  private final class SilentNetwork implements Network {
    @Override
    public Connection connect(String address, ConnectionHandler handler) {
      return new ManualConnection(loop, handler) {
        @Override
        public void send(MessageLite frame) {}

        @Override
        public boolean isHandshakeQueued() {
          return isHandshakeQueued;
        }
      };
    }

    @Override
    public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) {
      throw new UnsupportedOperationException();
    }
  }

  private static final class IgnoringListener implements NodeConnection.Listener {
    @Override
    public void onFrame(NodeConnection connection, NodeFrame frame) {}

    @Override
    public void onClose(NodeConnection connection, CommandResult reason) {}
  }

  @Test
  void countsSilenceOnlyAfterTheHandshakeHasLeftTheLocalQueue() {
    var context =
        new NodeConnection.Context(loop, new SilentNetwork(), FrameBatcher.createAdaptive(loop));
    var connection =
        new NodeConnection(
            "a:7421", context, ClientHello.getDefaultInstance(), new IgnoringListener());

    loop.advance(5 * DEFAULT_SILENCE_TIMEOUT_NANOS);
    isHandshakeQueued = false;
    loop.advance(DEFAULT_SILENCE_TIMEOUT_NANOS);
    assertThat(connection.hasTimedOut()).isFalse();

    loop.advance(DEFAULT_SILENCE_TIMEOUT_NANOS);
    assertThat(connection.hasTimedOut()).isTrue();
  }
}
