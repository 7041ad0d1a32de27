package dev.mailrun.transport.bridge;

import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/**
 * A {@link Network} for the handlers of one loop, whose sockets, TLS and serialization are on the
 * loops of a {@link NetworkGroup}.
 */
public final class BridgedNetwork implements Network {
  private final NetworkGroup group;
  private final List<LoopBridge> bridges;

  public BridgedNetwork(EventLoop handlerLoop, NetworkGroup group, LoopBridge.Settings settings) {
    this.group = group;
    bridges =
        group.getLoops().stream().map(loop -> new LoopBridge(handlerLoop, loop, settings)).toList();
  }

  /** An address always has the same loop, which remembers the IP addresses that have failed. */
  @Override
  public Connection connect(String address, ConnectionHandler handler) {
    int loopIndex = Math.floorMod(address.hashCode(), bridges.size());
    return bridges
        .get(loopIndex)
        .connect(handler, socketHandler -> group.connect(loopIndex, address, socketHandler));
  }

  @Override
  public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory)
      throws IOException {
    return group.listen(address, loopIndex -> bridges.get(loopIndex).accept(handlerFactory));
  }
}
