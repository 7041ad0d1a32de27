package dev.mailrun.server.http;

import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.transport.netty.HandshakeLimiter;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyLoopGroup;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The listening socket of one {@link HttpServer} on each loop. Closing it leaves accepted
 * connections open.
 */
final class HttpListener implements Closeable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  /** Bounds the input that a connection holds outside the buffer budget. */
  private static final int MAX_READ_BYTES = 16 << 10;

  /** A replaced allocator defaults to one read, and a busy loop polls only once a millisecond. */
  private static final int MAX_READS_PER_POLL = 16;

  private final NettyLoopGroup loops;
  private final List<HttpServer> servers;
  private final Channel channel;

  /** A loop, and the routes whose handlers are confined to it. */
  record LoopRoutes(NettyEventLoop loop, List<Route> routes) {}

  /** Starts to listen. The loops divide the connections and the buffers of {@code settings}. */
  HttpListener(
      List<LoopRoutes> loopRoutes,
      InetSocketAddress address,
      HttpSettings settings,
      NodeSecurity security,
      MeterRegistry registry)
      throws IOException {
    boolean loopback = address.getAddress().isLoopbackAddress();
    var accessControl = new AccessControl(security.authorizer(), loopback, settings.allowedHosts());
    loops = new NettyLoopGroup(loopRoutes.stream().map(LoopRoutes::loop).toList());
    // A server accepts a connection before it evicts another or refuses its request.
    int maxConnections =
        Math.min(
            settings.maxConnections(),
            getFirstLoop().getMaxConnectionsPerPort() - 2 * loopRoutes.size());
    var share = new HttpServer.Share(maxConnections, loopRoutes.size());
    servers =
        loopRoutes.stream()
            .map(
                entry ->
                    new HttpServer(
                        entry.loop(),
                        settings,
                        share,
                        new Router(entry.routes(), accessControl),
                        registry))
            .toList();
    addGauge(
        registry,
        "mailrun.http.connections",
        "Open HTTP connections",
        HttpServer::getConnectionCount);
    addGauge(
        registry,
        "mailrun.http.buffered.bytes",
        "Memory for request and response bodies",
        server -> server.getBudget().getUsedBytes());
    servers.forEach(server -> server.tick(getFirstLoop().getNanoTime()));
    channel = bind(address, security.serverTls(), maxConnections);
    for (int index = 0; index < servers.size(); index++) {
      NettyEventLoop loop = loops.getLoops().get(index);
      HttpServer server = servers.get(index);
      loop.execute(() -> tick(loop, server));
    }
  }

  private void addGauge(
      MeterRegistry registry, String name, String description, ToLongFunction<HttpServer> value) {
    Gauge.builder(name, () -> servers.stream().mapToLong(value).sum())
        .description(description)
        .register(registry);
  }

  private NettyEventLoop getFirstLoop() {
    return loops.getLoops().getFirst();
  }

  InetSocketAddress getLocalAddress() {
    return (InetSocketAddress) channel.localAddress();
  }

  @Override
  public void close() {
    var _ = channel.close();
  }

  private Channel bind(InetSocketAddress address, @Nullable SslContext tls, int maxConnections)
      throws IOException {
    NettyEventLoop firstLoop = tls == null ? getFirstLoop() : createHandshakeLoop(getFirstLoop());
    var handshakeLimiter = HandshakeLimiter.createWithoutDelay(firstLoop, maxConnections);
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel accepted) {
            accepted.pipeline().addLast(new ReadFilter());
            if (tls != null) {
              handshakeLimiter.addTlsHandlers(accepted, tls);
              CloseNotifyDelay.addBeforeTlsHandler(accepted);
              accepted
                  .pipeline()
                  .addLast(
                      new ConnectionHandover(loops.getGroup(), HttpListener.this::addConnection));
            } else {
              addConnection(accepted);
            }
          }
        };
    ServerBootstrap bootstrap =
        (tls == null ? loops.createServerBootstrap() : firstLoop.createServerBootstrap())
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(4_096, 4_096, MAX_READ_BYTES)
                    .maxMessagesPerRead(MAX_READS_PER_POLL))
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(initializer);
    return NettyEventLoop.bindServer(bootstrap, address);
  }

  private void addConnection(Channel accepted) {
    servers.get(loops.getLoopIndex(accepted)).addConnection(accepted);
  }

  /** A handshake costs as much as several requests, so no request may wait behind one. */
  private static NettyEventLoop createHandshakeLoop(NettyEventLoop loop) {
    var handshakeLoop = new NettyEventLoop("mailrun-tls", loop::reportFailure);
    handshakeLoop.setMaxConnectionsPerPort(loop.getMaxConnectionsPerPort());
    // The listener runs on the thread that completes termination futures, so it must not wait.
    var _ =
        loop.getGroup()
            .terminationFuture()
            .addListener(_ -> handshakeLoop.execute(handshakeLoop::close));
    return handshakeLoop;
  }

  private void tick(NettyEventLoop loop, HttpServer server) {
    server.tick(loop.getNanoTime());
    if (channel.isOpen()) {
      loop.schedule(TICK_INTERVAL.toNanos(), () -> tick(loop, server));
    }
  }
}
