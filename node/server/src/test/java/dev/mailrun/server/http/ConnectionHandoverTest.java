package dev.mailrun.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionHandoverTest {
  @Test
  void endOfInputFollowsTheEarlyInput() {
    List<Object> received = new ArrayList<>();
    var receiver =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            received.add(message);
          }

          @Override
          public void userEventTriggered(ChannelHandlerContext context, Object event) {
            received.add(event);
          }
        };
    var channel = new EmbeddedChannel();
    channel
        .pipeline()
        .addLast(
            new ConnectionHandover(
                channel.eventLoop(), moved -> moved.pipeline().addLast(receiver)));

    channel.pipeline().fireChannelRead("request");
    channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    channel.pipeline().fireChannelRegistered();

    assertThat(received).containsExactly("request", ChannelInputShutdownEvent.INSTANCE);
  }
}
