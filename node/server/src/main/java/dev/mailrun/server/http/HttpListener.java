package dev.mailrun.server.http;

import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.transport.netty.HandshakeLimiter;
import dev.mailrun.transport.netty.NettyEventLoop;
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
import org.jspecify.annotations.Nullable;

/** The listening socket of an {@link HttpServer}. Closing it leaves accepted connections open. */
final class HttpListener implements Closeable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  /** Bounds the input that a connection holds outside the buffer budget. */
  private static final int MAX_READ_BYTES = 16 << 10;

  /** A replaced allocator defaults to one read, and a busy loop polls only once a millisecond. */
  private static final int MAX_READS_PER_POLL = 16;

  private final NettyEventLoop loop;
  private final HttpServer server;
  private final Channel channel;

  /** Starts to listen. It must be called on {@code loop}. */
  HttpListener(
      NettyEventLoop loop,
      InetSocketAddress address,
      List<Route> routes,
      HttpSettings settings,
      NodeSecurity security,
      MeterRegistry registry)
      throws IOException {
    boolean loopback = address.getAddress().isLoopbackAddress();
    var accessControl = new AccessControl(security.authorizer(), loopback, settings.allowedHosts());
    this.loop = loop;
    // The server accepts a connection before it evicts another or refuses its request.
    int maxConnections = Math.min(settings.maxConnections(), loop.getMaxConnectionsPerPort() - 2);
    this.server =
        new HttpServer(loop, settings, maxConnections, new Router(routes, accessControl), registry);
    this.channel = bind(address, security.serverTls(), maxConnections);
    tick();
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
    NettyEventLoop firstLoop = tls == null ? loop : createHandshakeLoop();
    var handshakeLimiter = HandshakeLimiter.createForDedicatedLoop(firstLoop, maxConnections);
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
                  .addLast(new ConnectionHandover(loop.getGroup(), server::addConnection));
            } else {
              server.addConnection(accepted);
            }
          }
        };
    ServerBootstrap bootstrap =
        firstLoop
            .createServerBootstrap()
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(4_096, 4_096, MAX_READ_BYTES)
                    .maxMessagesPerRead(MAX_READS_PER_POLL))
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(initializer);
    return NettyEventLoop.bindServer(bootstrap, address);
  }

  /** A handshake costs as much as several requests, so no request may wait behind one. */
  private NettyEventLoop createHandshakeLoop() {
    var handshakeLoop = new NettyEventLoop("mailrun-tls", loop::reportFailure);
    handshakeLoop.setMaxConnectionsPerPort(loop.getMaxConnectionsPerPort());
    // The listener runs on the thread that completes termination futures, so it must not wait.
    var _ =
        loop.getGroup()
            .terminationFuture()
            .addListener(_ -> handshakeLoop.execute(handshakeLoop::close));
    return handshakeLoop;
  }

  private void tick() {
    server.tick(loop.getNanoTime());
    if (channel.isOpen()) {
      loop.schedule(TICK_INTERVAL.toNanos(), this::tick);
    }
  }
}
