package dev.mailrun.transport.netty;

import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.bridge.NetworkGroup;
import io.netty.handler.ssl.SslContext;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A {@link NettyNetwork} on each loop of a group. They divide the memory limits of one. */
public final class NettyNetworkGroup implements NetworkGroup {
  private final NettyLoopGroup loops;
  private final List<NettyNetwork> networks;

  /** A null context means plain text for outgoing or incoming connections respectively. */
  public NettyNetworkGroup(
      NettyLoopGroup loops,
      @Nullable SslContext clientContext,
      @Nullable SslContext serverContext) {
    this.loops = loops;
    int loopCount = loops.getLoops().size();
    networks =
        loops.getLoops().stream()
            .map(loop -> new NettyNetwork(loop, clientContext, serverContext, loopCount))
            .toList();
  }

  @Override
  public List<NettyEventLoop> getLoops() {
    return loops.getLoops();
  }

  @Override
  public Connection connect(int loopIndex, String address, ConnectionHandler handler) {
    return networks.get(loopIndex).connect(address, handler);
  }

  @Override
  public Closeable listen(String address, IntFunction<ConnectionHandler> handlerFactory)
      throws IOException {
    return networks
        .getFirst()
        .bindServer(
            loops.createServerBootstrap(),
            address,
            channel -> {
              int loopIndex = loops.getLoopIndex(channel);
              networks.get(loopIndex).acceptChannel(channel, handlerFactory.apply(loopIndex));
            });
  }
}
