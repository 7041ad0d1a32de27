package dev.mailrun.cluster.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.wire.Handshake;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends one request per connection, so that a seed holds no connection to a waiting node. */
public final class SeedClient {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final Network network;

  public SeedClient(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /**
   * Calls {@code onResponse} exactly once, with null if the seed did not answer. Closing the result
   * abandons the request.
   */
  public Connection send(
      String address, SeedRequest request, Consumer<@Nullable SeedResponse> onResponse) {
    var exchange = new Exchange(onResponse);
    Connection connection = network.connect(address, exchange);
    exchange.timeout = loop.schedule(TIMEOUT_NANOS, connection::close);
    connection.send(Handshakes.newHandshake().setSeedRequest(request).build());
    return connection;
  }

  private static final class Exchange implements ConnectionHandler {
    private final Consumer<@Nullable SeedResponse> onResponse;
    private EventLoop.@Nullable ScheduledTask timeout;
    private @Nullable SeedResponse response;

    Exchange(Consumer<@Nullable SeedResponse> onResponse) {
      this.onResponse = onResponse;
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) throws InvalidProtocolBufferException {
      Handshake handshake = Handshake.parseFrom(frame);
      response =
          handshake.hasSeedResponse()
              ? handshake.getSeedResponse()
              : SeedResponse.newBuilder().setRefusal(handshake.getRefusal()).build();
      connection.close();
    }

    @Override
    public void onClose(Connection connection, @Nullable Throwable cause) {
      if (timeout != null) {
        timeout.cancel();
      }
      onResponse.accept(response);
    }
  }
}
