package dev.mailrun.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;

/** Operations on Netty channels. */
public final class Channels {
  private Channels() {}

  /**
   * Closes {@code channel} and frees its unsent output at once. An ordinary close keeps the output
   * for seconds, while the TLS handler waits to send its alert behind it.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure to handle.
  public static void abortChannel(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }
}
