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

/** A connection for seed requests, one at a time. */
public final class SeedConnection {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Request(
      Consumer<@Nullable SeedResponse> onResponse, EventLoop.ScheduledTask timeout) {}

  final Connection connection;
  private final EventLoop loop;
  private final boolean isReusable;
  private @Nullable Request request;
  private @Nullable SeedResponse lastResponse;
  private boolean isClosed;

  /** Unless it is reusable, and the seed accepts more requests, it closes at the first answer. */
  SeedConnection(EventLoop loop, Network network, String address, boolean isReusable) {
    this.loop = loop;
    this.isReusable = isReusable;
    connection = network.connect(address, new Handler());
  }

  public boolean isClosed() {
    return isClosed;
  }

  public boolean isBusy() {
    return request != null;
  }

  /** Calls {@code onResponse} exactly once, with null if the seed did not answer. */
  public void send(SeedRequest message, Consumer<@Nullable SeedResponse> onResponse) {
    request = new Request(onResponse, loop.schedule(TIMEOUT_NANOS, connection::close));
    connection.send(Handshakes.newHandshake().setSeedRequest(message).build());
  }

  public void close() {
    connection.close();
  }

  private void endRequest() {
    Request ended = request;
    SeedResponse response = lastResponse;
    request = null;
    lastResponse = null;
    if (ended != null) {
      ended.timeout().cancel();
      ended.onResponse().accept(response);
    }
  }

  private final class Handler implements ConnectionHandler {
    @Override
    public void onFrame(Connection source, byte[] frame) throws InvalidProtocolBufferException {
      Handshake handshake = Handshake.parseFrom(frame);
      lastResponse =
          handshake.hasSeedResponse()
              ? handshake.getSeedResponse()
              : SeedResponse.newBuilder().setRefusal(handshake.getRefusal()).build();
      if (isReusable && lastResponse.getAcceptsMoreRequests()) {
        endRequest();
      } else {
        source.close();
      }
    }

    @Override
    public void onClose(Connection source, @Nullable Throwable cause) {
      isClosed = true;
      endRequest();
    }
  }
}
