package dev.mailrun.server;

import dev.mailrun.transport.Network;
import dev.mailrun.transport.bridge.BridgedNetwork;
import dev.mailrun.transport.bridge.LoopBridge;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyLoopGroup;
import dev.mailrun.transport.netty.NettyNetwork;
import dev.mailrun.transport.netty.NettyNetworkGroup;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The event loops of a node's process. On one core a second loop would only add context switches,
 * so the node loop then does all their work. See journal/several-loops.md.
 */
final class NodeLoops implements AutoCloseable {
  private static final int CORES_PER_IO_LOOP = 4;

  /** The sockets of a saturated node loop need fewer, and each loop has its own frame buffers. */
  private static final int MAX_IO_LOOPS = 4;

  private final NettyEventLoop nodeLoop;
  private final List<NettyEventLoop> ioLoops;

  NodeLoops(int coreCount, int maxConnectionsPerPort, Consumer<Throwable> onFailure) {
    nodeLoop = new NettyEventLoop("mailrun-loop", onFailure);
    ioLoops =
        Stream.generate(() -> new NettyEventLoop("mailrun-io", onFailure))
            .limit(countIoLoops(coreCount))
            .toList();
    nodeLoop.setMaxConnectionsPerPort(maxConnectionsPerPort);
    ioLoops.forEach(loop -> loop.setMaxConnectionsPerPort(maxConnectionsPerPort));
  }

  private static int countIoLoops(int coreCount) {
    return coreCount == 1 ? 0 : Math.min(Math.ceilDiv(coreCount, CORES_PER_IO_LOOP), MAX_IO_LOOPS);
  }

  NettyEventLoop getNodeLoop() {
    return nodeLoop;
  }

  /** Returns a network for the node loop. A null context means plain text. */
  Network createNetwork(@Nullable SslContext clientContext, @Nullable SslContext serverContext) {
    if (ioLoops.isEmpty()) {
      return new NettyNetwork(nodeLoop, clientContext, serverContext);
    }
    var group = new NettyNetworkGroup(new NettyLoopGroup(ioLoops), clientContext, serverContext);
    return new BridgedNetwork(nodeLoop, group, LoopBridge.Settings.DEFAULT);
  }

  /** Stops the node loop, and then the others once they have written its last frames. */
  @Override
  public void close() {
    nodeLoop.close();
    ioLoops.forEach(NettyEventLoop::closeAfterTasks);
  }
}
