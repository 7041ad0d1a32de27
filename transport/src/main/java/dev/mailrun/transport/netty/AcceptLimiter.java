package dev.mailrun.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Closes the connections that one listening socket accepts while too many are open. */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  private final int maxConnectionCount;
  private int connectionCount;

  AcceptLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var accepted = (Channel) message;
    if (connectionCount >= maxConnectionCount) {
      // The ordinary close() needs a channel that is registered with a loop.
      accepted.unsafe().closeForcibly();
      return;
    }
    connectionCount++;
    var unused = accepted.closeFuture().addListener(closed -> connectionCount--);
    context.fireChannelRead(accepted);
  }
}
