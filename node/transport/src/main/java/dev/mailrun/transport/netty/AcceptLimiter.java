package dev.mailrun.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/** Closes the connections that one listening socket accepts while too many are open. */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  private final int maxConnectionCount;

  /** A connection may close on another loop. */
  private final AtomicInteger connectionCount = new AtomicInteger();

  AcceptLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var accepted = (Channel) message;
    if (connectionCount.get() >= maxConnectionCount) {
      // The ordinary close() needs a channel that is registered with a loop.
      accepted.unsafe().closeForcibly();
      return;
    }
    connectionCount.incrementAndGet();
    var unused = accepted.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
    context.fireChannelRead(accepted);
  }
}
