package dev.mailrun.server;

import dev.mailrun.server.http.HttpApi;
import dev.mailrun.server.http.HttpSettings;
import dev.mailrun.transport.Network;
import dev.mailrun.transport.bridge.BridgedNetwork;
import dev.mailrun.transport.bridge.LoopBridge;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyLoopGroup;
import dev.mailrun.transport.netty.NettyNetwork;
import dev.mailrun.transport.netty.NettyNetworkGroup;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The event loops of a node's process. On one core a second loop would only add context switches,
 * so the node loop then does all their work. See journal/several-loops.md.
 */
final class NodeLoops implements AutoCloseable {
  /** An I/O loop costs more CPU than it saves the node loop, so it needs a spare core. */
  private static final int CORES_PER_IO_LOOP = 4;

  /** HTTP and TLS take about half of a node's CPU for a webhook. */
  private static final int CORES_PER_HTTP_LOOP = 2;

  /** Threads start on demand, and a turn has at most one job for each partition. */
  private static final int MAX_JOB_THREADS = 64;

  private final int coreCount;
  private final NettyEventLoop nodeLoop;
  private final List<NettyEventLoop> ioLoops;
  private final List<NettyEventLoop> httpLoops = new CopyOnWriteArrayList<>();

  NodeLoops(int coreCount, int maxConnectionsPerPort, Consumer<Throwable> onFailure) {
    this.coreCount = coreCount;
    nodeLoop = new NettyEventLoop("mailrun-loop", onFailure);
    ioLoops =
        Stream.generate(() -> new NettyEventLoop("mailrun-io", onFailure))
            .limit(countIoLoops(coreCount))
            .toList();
    if (coreCount > 1) {
      nodeLoop.addJobThreads("mailrun-job", Math.min(coreCount - 1, MAX_JOB_THREADS));
    }
    nodeLoop.setMaxConnectionsPerPort(maxConnectionsPerPort);
    ioLoops.forEach(loop -> loop.setMaxConnectionsPerPort(maxConnectionsPerPort));
  }

  private static int countIoLoops(int coreCount) {
    return Math.min(coreCount / CORES_PER_IO_LOOP, NettyNetwork.getMaxNetworkCount());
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

  /**
   * Returns the loops that serve HTTP, each with a client of its own. It is called on the node
   * loop. They poll as rarely as that one, because each request arrives in a packet of its own.
   */
  List<HttpApi.LoopClient> createHttpLoops(
      Node node, HttpSettings settings, @Nullable SslContext clientContext) {
    int loopCount =
        Math.min(
            coreCount / CORES_PER_HTTP_LOOP,
            settings.getMaxLoopCount(nodeLoop.getMaxConnectionsPerPort()));
    if (loopCount == 0) {
      return List.of(new HttpApi.LoopClient(nodeLoop, node.getClient()));
    }
    List<HttpApi.LoopClient> clients = new ArrayList<>();
    while (clients.size() < loopCount) {
      NettyEventLoop loop = nodeLoop.createSibling("mailrun-http");
      loop.setMaxConnectionsPerPort(nodeLoop.getMaxConnectionsPerPort());
      httpLoops.add(loop);
      var network = new NettyNetwork(loop, clientContext, null, loopCount);
      clients.add(new HttpApi.LoopClient(loop, node.createClientOn(loop, network).join()));
    }
    return clients;
  }

  /** Stops the node loop, and then the others once they have written its last frames. */
  @Override
  public void close() {
    nodeLoop.close();
    ioLoops.forEach(NettyEventLoop::closeAfterTasks);
    httpLoops.forEach(NettyEventLoop::closeAfterTasks);
  }
}
