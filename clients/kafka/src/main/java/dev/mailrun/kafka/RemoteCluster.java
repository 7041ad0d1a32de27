package dev.mailrun.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Slots;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.internal.client.ClientTls;
import dev.mailrun.transport.client.ClusterClient;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import dev.mailrun.transport.client.RoutingTable;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;

/** A Mailrun cluster behind its client ports. It is confined to its loop. */
final class RemoteCluster implements Forwarder.Cluster {
  /** It covers a failover. The forwarder reports a longer outage, and tries again. */
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final ClusterClient client;

  RemoteCluster(NettyEventLoop loop, ConnectionOptions options) {
    var network = new NettyNetwork(loop, ClientTls.createContext(options.caFile()), null);
    // The forwarder's windows bound the pending sends.
    client =
        new ClusterClient(
            new NodeConnection.Context(loop, network, FrameBatcher.createAdaptive(loop)),
            new SecureRandom(),
            new ClusterClient.Settings(
                options.addresses(), options.accessToken(), Integer.MAX_VALUE, Long.MAX_VALUE));
    loop.execute(client::refreshMap);
  }

  @Override
  public void submitSends(List<Command> sends, Consumer<List<CommandResult>> callback) {
    client.submitBatch(sends, REQUEST_TIMEOUT_NANOS, Forwarder::isRepeated, callback);
  }

  @Override
  public int getPartitionIndex(String runId) {
    RoutingTable table = client.getRoutingTable();
    return table == null ? -1 : table.getPartitionIndex(Slots.computeSlot(runId));
  }

  @Override
  public int getPartitionCount() {
    RoutingTable table = client.getRoutingTable();
    return table == null ? 1 : table.getMap().getPartitionsCount();
  }

  @Override
  public boolean isOverloaded(String runId) {
    return client.isOverloaded(runId);
  }
}
