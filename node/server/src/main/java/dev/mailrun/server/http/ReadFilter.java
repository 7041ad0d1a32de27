package dev.mailrun.server.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;

/**
 * Drops read requests after the end of the input. Netty has then removed the socket from its epoll
 * set, and such a request would fail with ENOENT and close a connection that still owes answers.
 */
final class ReadFilter extends ChannelDuplexHandler {
  private boolean inputEnded;

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    inputEnded |= event instanceof ChannelInputShutdownEvent;
    context.fireUserEventTriggered(event);
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (!inputEnded) {
      context.read();
    }
  }
}
