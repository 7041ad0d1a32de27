package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.server.http.HttpApi;
import dev.mailrun.server.http.HttpSettings;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.transport.client.ClusterClient;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Serves the HTTP routes for runs outside the nodes, and passes their commands and queries to the
 * leaders in batches. It stores nothing, and answers a request only with the cluster's answer.
 */
public final class GatewayProcess implements AutoCloseable {
  private static final int MAX_PENDING_COUNT = 65_536;

  /** Requests that arrive this close together share a wake-up. */
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  /**
   * The settings of a gateway.
   *
   * @param seedAddresses the client addresses of some nodes
   */
  public record Settings(
      List<String> seedAddresses, String listenAddress, HttpSettings http, NodeSecurity security) {}

  private final Settings settings;
  private final NettyEventLoop loop;
  private final ClusterClient client;

  /** Returns once the port is open. {@code failureHandler} receives unexpected exceptions. */
  public GatewayProcess(Settings settings, Consumer<Throwable> failureHandler) throws IOException {
    this.settings = settings;
    loop = new NettyEventLoop("mailrun-gateway", failureHandler);
    loop.setMaxConnectionsPerPort(FileDescriptorLimits.readFromProcess().totalCount() / 2);
    Future<ClusterClient> started = loop.getGroup().submit(this::startServing);
    if (!started.awaitUninterruptibly().isSuccess()) {
      loop.close();
      throw new IOException(started.cause().getMessage(), started.cause());
    }
    client = started.getNow();
  }

  private ClusterClient startServing() throws IOException {
    loop.setPollIntervalNanos(POLL_INTERVAL_NANOS);
    NodeSecurity security = settings.security();
    var network = new NettyNetwork(loop, security.outboundTls(), null);
    var newClient =
        new ClusterClient(
            new NodeConnection.Context(loop, network, FrameBatcher.createAdaptive(loop)),
            new SplittableRandom(new SecureRandom().nextLong()),
            new ClusterClient.Settings(
                settings.seedAddresses(),
                security.nodeToken(),
                MAX_PENDING_COUNT,
                2 * settings.http().maxBufferedBytes()));
    HttpApi.startGateway(loop, newClient, settings.listenAddress(), settings.http(), security);
    // With a listener, the client asks the seeds until it has a map, which readiness requires.
    newClient.addMapListener(_ -> {});
    return newClient;
  }

  /** Refuses new requests, answers the pending commands, and closes the connections. */
  @Override
  public void close() {
    var drained = new CompletableFuture<Boolean>();
    loop.execute(() -> client.closeAfterCommands(() -> drained.complete(true)));
    long timeoutMillis = settings.http().requestTimeout().plusSeconds(1).toMillis();
    drained.completeOnTimeout(false, timeoutMillis, MILLISECONDS).join();
    loop.close();
  }
}
