package dev.mailrun.cluster.peer;

import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the requests that need no identity in the cluster. */
public final class SeedClient {
  private final EventLoop loop;
  private final Network network;

  public SeedClient(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /**
   * Sends one request on a new connection. Calls {@code onResponse} exactly once, with null if the
   * seed did not answer. Closing the result abandons the request.
   */
  public Connection send(
      String address, SeedRequest request, Consumer<@Nullable SeedResponse> onResponse) {
    var seed = new SeedConnection(loop, network, address, /* isReusable= */ false);
    seed.send(request, onResponse);
    return seed.connection;
  }

  /** Opens a connection for repeated requests, which spares the seed a handshake for each. */
  public SeedConnection connect(String address) {
    return new SeedConnection(loop, network, address, /* isReusable= */ true);
  }
}
