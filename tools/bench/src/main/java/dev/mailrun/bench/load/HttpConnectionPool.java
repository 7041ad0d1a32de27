package dev.mailrun.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.transport.netty.Addresses;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1 keep-alive connections to one node on one loop, with one request at a time on each. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive through the channel's handler.
final class HttpConnectionPool {
  record Reply(int status, int retryAfterSeconds, String body) {}

  private static final int MAX_REPLY_BYTES = 4 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** Counts from the last read or write, so a request on a long-idle connection gets all of it. */
  private static final int IDLE_TIMEOUT_SECONDS = 20;

  private final NettyEventLoop loop;
  private final FixedChannelPool pool;
  private final int maxConnections;
  private final LongAdder queuedCount = new LongAdder();

  HttpConnectionPool(
      NettyEventLoop loop, String address, @Nullable SslContext sslContext, int maxConnections) {
    this.loop = loop;
    this.maxConnections = maxConnections;
    InetSocketAddress target = Addresses.parse(address);
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop.getGroup())
            .channel(loop.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .remoteAddress(new InetSocketAddress(target.getHostString(), target.getPort()));
    var initializer =
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            initializeChannel(channel, sslContext, target.getPort());
          }
        };
    pool =
        new FixedChannelPool(bootstrap, initializer, maxConnections) {
          // Netty skips closed connections recursively, and a surge leaves thousands of them.
          @Override
          protected @Nullable Channel pollChannel() {
            Channel channel;
            do {
              channel = super.pollChannel();
            } while (channel != null && !channel.isActive());
            return channel;
          }
        };
  }

  private void initializeChannel(Channel channel, @Nullable SslContext sslContext, int port) {
    if (sslContext != null) {
      channel
          .pipeline()
          .addLast(sslContext.newHandler(channel.alloc(), NettyNetwork.TLS_SERVER_NAME, port));
    }
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
            new HttpClientCodec(),
            new HttpObjectAggregator(MAX_REPLY_BYTES),
            new ReplyHandler());
  }

  /**
   * Creates the request once it has a connection, since a surge queues millions. The future fails
   * with a {@link ConnectException} only if nothing was sent.
   */
  CompletableFuture<Reply> execute(Supplier<FullHttpRequest> request) {
    var reply = new CompletableFuture<Reply>();
    loop.execute(
        () -> {
          if (pool.acquiredChannelCount() >= maxConnections) {
            queuedCount.increment();
          }
          Future<Channel> acquisition = pool.acquire();
          acquisition.addListener(_ -> writeRequest(acquisition, request, reply));
        });
    return reply;
  }

  /** Returns the number of requests that found every permitted connection in use. */
  long getQueuedCount() {
    return queuedCount.sum();
  }

  private static void writeRequest(
      Future<Channel> acquisition,
      Supplier<FullHttpRequest> request,
      CompletableFuture<Reply> reply) {
    if (!acquisition.isSuccess()) {

      reply.completeExceptionally(new ConnectException(acquisition.cause().getMessage()));
      return;
    }
    Channel channel = acquisition.getNow();
    channel.pipeline().get(ReplyHandler.class).pendingReply = reply;
    channel.writeAndFlush(request.get(), channel.voidPromise());
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable CompletableFuture<Reply> pendingReply;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (!HttpUtil.isKeepAlive(response)) {
        context.close();
      }
      CompletableFuture<Reply> reply = releaseChannel(context);
      if (reply != null) {
        int retryAfterSeconds = response.headers().getInt(HttpHeaderNames.RETRY_AFTER, 1);
        reply.complete(
            new Reply(
                response.status().code(), retryAfterSeconds, response.content().toString(UTF_8)));
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent) {
        exceptionCaught(context, new IOException("No reply within " + IDLE_TIMEOUT_SECONDS + " s"));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      exceptionCaught(context, new IOException("The node closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      SslHandler tls = context.pipeline().get(SslHandler.class);
      boolean isUnsent = tls != null && !tls.handshakeFuture().isSuccess();
      context.close();
      CompletableFuture<Reply> reply = releaseChannel(context);
      if (reply != null) {
        reply.completeExceptionally(isUnsent ? new ConnectException(cause.toString()) : cause);
      }
    }

    private @Nullable CompletableFuture<Reply> releaseChannel(ChannelHandlerContext context) {
      CompletableFuture<Reply> reply = pendingReply;
      pendingReply = null;
      if (reply != null) {
        pool.release(context.channel());
      }
      return reply;
    }
  }
}
