package dev.mailrun.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;

/**
 * Follows the TLS handler of a new connection, and moves the connection from the handshake thread
 * to a serving loop once the handshake is complete. Input that was decrypted by then, which is at
 * most that of one poll, is passed on afterwards. The channel's registration orders the accesses of
 * the two threads.
 */
final class ConnectionHandover extends ChannelInboundHandlerAdapter {
  private final EventLoopGroup servingLoops;
  private final Consumer<Channel> onMoved;
  private final Queue<Object> earlyInput = new ArrayDeque<>(1);
  private boolean inputEnded;

  ConnectionHandover(EventLoopGroup servingLoops, Consumer<Channel> onMoved) {
    this.servingLoops = servingLoops;
    this.onMoved = onMoved;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    earlyInput.add(message);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      var _ = context.deregister();
    }
    inputEnded |= event instanceof ChannelInputShutdownEvent;
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    Channel channel = context.channel();
    if (channel.isOpen()) {
      // Netty still uses the pipeline on this thread after this method returns.
      context
          .executor()
          .execute(
              () -> {
                var _ = servingLoops.register(channel);
              });
    }
  }

  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    if (StreamSupport.stream(servingLoops.spliterator(), false)
        .anyMatch(EventExecutor::inEventLoop)) {
      onMoved.accept(context.channel());
      while (!earlyInput.isEmpty()) {
        context.fireChannelRead(earlyInput.remove());
      }
      context.fireChannelReadComplete();
      if (inputEnded) {
        context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      }
      context.pipeline().remove(this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    earlyInput.forEach(ReferenceCountUtil::release);
    earlyInput.clear();
  }
}
