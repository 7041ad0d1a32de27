package dev.mailrun.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.Limits;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Network} on TCP, with optional TLS. {@link FrameDecoder} describes the byte stream. Host
 * names are resolved on separate threads for every connection attempt, so a slow name server never
 * blocks the loop and a node may come back under a new IP address.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
public final class NettyNetwork implements Network {
  /** The name that is verified in a node's certificate. All nodes of a cluster share one. */
  public static final String TLS_SERVER_NAME = "mailrun";

  /** An eighth of the heap, because a node has two networks and must survive both being full. */
  private static final long INCOMPLETE_FRAME_LIMIT_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 8, 8L * Limits.MAX_FRAME_BYTES);

  /** For accepted connections. The JVM's default limit of direct memory is the size of the heap. */
  private static final long UNSENT_FRAME_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final long MIN_LIMIT_BYTES = 2L * Limits.MAX_FRAME_BYTES;

  private static final int MAX_RESOLVER_THREADS = 64;

  /** A client's first requests may open a connection to every node of the largest cluster. */
  private static final int MAX_PENDING_CONNECTIONS = 4_096;

  private static final int MAX_READ_BYTES = 256 << 10;

  /** Takes a checkpoint's frame in one poll. A replaced allocator defaults to one read. */
  private static final int MAX_READS_PER_POLL = 8;

  private final NettyEventLoop loop;
  private final @Nullable SslContext clientContext;
  private final @Nullable SslContext serverContext;
  private final HandshakeLimiter handshakeLimiter;
  private final HandshakeLimiter outgoingHandshakes;
  private final HostResolver hostResolver;
  private final FrameEncoder encoder = new FrameEncoder();
  private final FrameMemory memory;
  private final FrameMemory outputMemory;

  /** The index of the address to try next, for each target with several addresses. */
  private final Map<InetSocketAddress, Integer> addressIndexes = new HashMap<>();

  private final Executor resolver = createResolver();

  /** A null context means plain text for outgoing or incoming connections respectively. */
  public NettyNetwork(
      NettyEventLoop loop, @Nullable SslContext clientContext, @Nullable SslContext serverContext) {
    this(loop, clientContext, serverContext, 1);
  }

  /** Creates one of {@code networkCount} networks that divide the memory limits. */
  public NettyNetwork(
      NettyEventLoop loop,
      @Nullable SslContext clientContext,
      @Nullable SslContext serverContext,
      int networkCount) {
    this(
        loop,
        clientContext,
        serverContext,
        divideLimit(INCOMPLETE_FRAME_LIMIT_BYTES, networkCount),
        divideLimit(UNSENT_FRAME_LIMIT_BYTES, networkCount),
        HostResolver.createDefault(loop));
  }

  NettyNetwork(
      NettyEventLoop loop,
      @Nullable SslContext clientContext,
      @Nullable SslContext serverContext,
      long maxUnsentBytes,
      HostResolver hostResolver) {
    this(
        loop,
        clientContext,
        serverContext,
        divideLimit(INCOMPLETE_FRAME_LIMIT_BYTES, 1),
        maxUnsentBytes,
        hostResolver);
  }

  private NettyNetwork(
      NettyEventLoop loop,
      @Nullable SslContext clientContext,
      @Nullable SslContext serverContext,
      long maxIncompleteBytes,
      long maxUnsentBytes,
      HostResolver hostResolver) {
    this.memory = new FrameMemory(maxIncompleteBytes);
    this.outputMemory = new FrameMemory(maxUnsentBytes);
    this.loop = loop;
    this.clientContext = clientContext;
    this.serverContext = serverContext;
    this.hostResolver = hostResolver;
    this.handshakeLimiter = new HandshakeLimiter(loop);
    this.outgoingHandshakes = HandshakeLimiter.createWithoutDelay(loop, MAX_PENDING_CONNECTIONS);
  }

  /** Returns how many networks can divide the memory limits without exceeding them. */
  public static int getMaxNetworkCount() {
    return Math.clamp(INCOMPLETE_FRAME_LIMIT_BYTES / MIN_LIMIT_BYTES, 1, Integer.MAX_VALUE);
  }

  private static long divideLimit(long limitBytes, int networkCount) {
    return Math.max(limitBytes / networkCount, MIN_LIMIT_BYTES);
  }

  static Executor createResolver() {
    var executor =
        new ThreadPoolExecutor(
            MAX_RESOLVER_THREADS,
            MAX_RESOLVER_THREADS,
            10,
            SECONDS,
            new LinkedBlockingQueue<>(MAX_PENDING_CONNECTIONS),
            new DefaultThreadFactory("mailrun-resolver", true));
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  @Override
  public Connection connect(String address, ConnectionHandler handler) {
    var connection = new NettyConnection(loop, handler, encoder, memory, null);
    try {
      InetSocketAddress target = Addresses.parse(address);
      InetAddress literal = NetUtil.createInetAddressFromIpAddressString(target.getHostString());
      if (literal != null) {
        openChannel(connection, target, literal);
      } else {
        resolver.execute(() -> resolveAndOpenChannel(connection, target));
      }
    } catch (IllegalArgumentException | RejectedExecutionException e) {
      connection.closeWithCause(e);
    }
    return connection;
  }

  private void resolveAndOpenChannel(NettyConnection connection, InetSocketAddress target) {
    try {
      List<InetAddress> resolved = hostResolver.resolve(target.getHostString());
      loop.execute(
          () -> openChannel(connection, target, selectAddress(connection, target, resolved)));
    } catch (UnknownHostException e) {
      loop.execute(() -> connection.closeWithCause(e));
    }
  }

  /** Keeps to one address until a connection to it fails to open, or its user avoids it. */
  private InetAddress selectAddress(
      NettyConnection connection, InetSocketAddress target, List<InetAddress> addresses) {
    if (addresses.size() == 1) {
      return addresses.getFirst();
    }
    // Name servers rotate their answers, which would make an index meaningless.
    List<InetAddress> sorted =
        addresses.stream()
            .sorted(Comparator.comparing(InetAddress::getAddress, Arrays::compareUnsigned))
            .toList();
    int index =
        addressIndexes.computeIfAbsent(target, key -> sorted.indexOf(addresses.getFirst()))
            % sorted.size();
    connection.setAddressFailureListener(() -> addressIndexes.put(target, index + 1));
    return sorted.get(index);
  }

  private void openChannel(NettyConnection connection, InetSocketAddress target, InetAddress ip) {
    if (connection.isClosed()) {
      return;
    }
    ChannelHandler initializer =
        createInitializer(
            channel -> {
              if (clientContext != null) {
                outgoingHandshakes.addClientTlsHandlers(
                    channel,
                    clientContext.newHandler(channel.alloc(), TLS_SERVER_NAME, target.getPort()));
              }
              channel.pipeline().addLast(connection);
            });
    new Bootstrap()
        .group(loop.getGroup())
        .channel(loop.getSocketChannelClass())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(initializer)
        .connect(ip, target.getPort())
        .addListener(
            attempt -> {
              // Netty notifies on another thread if it could not create the socket.
              if (!attempt.isSuccess()) {
                loop.execute(() -> connection.closeWithCause(attempt.cause()));
              }
            });
  }

  /** Resolves {@code address} on the calling thread, which may also be another than the loop's. */
  @Override
  public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory)
      throws IOException {
    return bindServer(
        loop.createServerBootstrap(),
        address,
        channel -> acceptChannel(channel, handlerFactory.get()));
  }

  Closeable bindServer(ServerBootstrap bootstrap, String address, Consumer<SocketChannel> acceptor)
      throws IOException {
    InetSocketAddress parsed = Addresses.parse(address);
    var localAddress =
        new InetSocketAddress(InetAddress.getByName(parsed.getHostString()), parsed.getPort());
    bootstrap.childHandler(createInitializer(acceptor));
    return NettyEventLoop.bindServer(bootstrap, localAddress)::close;
  }

  void acceptChannel(SocketChannel channel, ConnectionHandler handler) {
    if (serverContext != null) {
      handshakeLimiter.addTlsHandlers(channel, serverContext);
    }
    channel.pipeline().addLast(new NettyConnection(loop, handler, encoder, memory, outputMemory));
  }

  private ChannelHandler createInitializer(Consumer<SocketChannel> pipelineBuilder) {
    return new ChannelInitializer<SocketChannel>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        int highWaterMark = NettyConnection.HIGH_WATER_MARK_BYTES;
        channel
            .config()
            .setTcpNoDelay(true)
            .setKeepAlive(true)
            .setRecvByteBufAllocator(
                new AdaptiveRecvByteBufAllocator(4096, 16384, MAX_READ_BYTES)
                    .maxMessagesPerRead(MAX_READS_PER_POLL))
            .setWriteBufferWaterMark(new WriteBufferWaterMark(highWaterMark / 2, highWaterMark));
        loop.runGuarded(() -> pipelineBuilder.accept(channel));
      }
    };
  }
}
