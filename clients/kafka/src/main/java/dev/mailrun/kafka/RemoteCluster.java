package dev.mailrun.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Slots;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.internal.client.ClientTls;
import dev.mailrun.transport.client.ClusterClient;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import dev.mailrun.transport.client.RoutingTable;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The Mailrun cluster that first answers at the client ports. It sends nothing to a later one,
 * which lacks records that precede the pending ones. It is confined to its loop.
 */
final class RemoteCluster implements Forwarder.Cluster {
  /** It covers a failover. The forwarder reports a longer outage, and tries again. */
  static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Until a node has answered, a wrong address cannot be told from an outage. */
  private static final long CONNECT_TIMEOUT_SECONDS = 60;

  private static final int PREDECESSOR_VERSION = 5;

  private final NettyEventLoop loop;
  private final ClusterClient client;
  private final String addresses;
  private final Health health;
  private final CompletableFuture<Boolean> firstAttempt = new CompletableFuture<>();
  private Runnable cancelProbe = () -> {};
  private @Nullable String replacementMessage;
  private volatile String identity = "";

  RemoteCluster(NettyEventLoop loop, ConnectionOptions options, Health health) {
    this.loop = loop;
    this.health = health;
    addresses = String.join(",", options.addresses());
    var network = new NettyNetwork(loop, ClientTls.createContext(options.caFile()), null);
    // The forwarder's windows bound the pending sends.
    client =
        new ClusterClient(
            new NodeConnection.Context(loop, network, FrameBatcher.createAdaptive(loop)),
            new SecureRandom(),
            new ClusterClient.Settings(
                options.addresses(), options.accessToken(), Integer.MAX_VALUE, Long.MAX_VALUE));
  }

  /**
   * Blocks the calling thread, which is not the loop, for one attempt to connect. {@code onFailure}
   * gets a refusal of the token, or the failure to reach any node within the timeout.
   */
  void connect(Consumer<IOException> onFailure) {
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(CONNECT_TIMEOUT_SECONDS);
    loop.execute(
        () -> {
          client.addMapListener(table -> checkIdentity(table.getMap()));
          probeCluster(deadlineNanos, onFailure);
        });
    firstAttempt.join();
  }

  /** Only a call learns why there is no map. The first map cancels it before it is sent. */
  private void probeCluster(long deadlineNanos, Consumer<IOException> onFailure) {
    Query.Builder query =
        Query.newBuilder().setRunId("probe").setDescribe(DescribeRun.getDefaultInstance());
    cancelProbe =
        client.query(
            query.build(),
            REQUEST_TIMEOUT_NANOS,
            result -> {
              if (identity.isEmpty()) {
                handleProbeFailure(result, deadlineNanos, onFailure);
              }
              firstAttempt.complete(true);
            });
  }

  private void handleProbeFailure(
      QueryResult result, long deadlineNanos, Consumer<IOException> onFailure) {
    String message = "Cannot use Mailrun at --addresses " + addresses + ": " + result.getMessage();
    if (result.getCode() != ResultCode.RESULT_CODE_UNAVAILABLE
        || loop.getNanoTime() - deadlineNanos >= 0) {
      onFailure.accept(new IOException(message));
    } else {
      health.recordFailure(Health.Activity.SENDING, message);
      probeCluster(deadlineNanos, onFailure);
    }
  }

  /** The client transmits only after this frame, so closing it stops all waiting sends. */
  private void checkIdentity(ClusterMap map) {
    // A restore forms a cluster with a new ID.
    String mapIdentity = map.getClusterId();
    if (identity.isEmpty()) {
      identity = mapIdentity;
      cancelProbe.run();
    } else if (!identity.equals(mapIdentity) && replacementMessage == null) {
      replacementMessage = describeReplacement(identity, mapIdentity);
      health.recordPermanentFailure(Health.Activity.SENDING, replacementMessage);
      client.close();
    }
  }

  static String describeReplacement(String formerIdentity, String identity) {
    return ("The earlier records went to the cluster %s, but --addresses reaches %s, which may lack"
            + " some, as after a restore. Stop all instances, and set the group's offsets"
            + " with kafka-consumer-groups.sh --reset-offsets")
        .formatted(formerIdentity, identity);
  }

  /** Returns an empty string until a node has answered. Any thread may call it. */
  String getIdentity() {
    return identity;
  }

  @Override
  public void submitSends(List<Command> sends, Consumer<List<CommandResult>> callback) {
    client.submitBatch(sends, REQUEST_TIMEOUT_NANOS, Forwarder::isRepeated, callback);
  }

  @Override
  public boolean checksPredecessors() {
    RoutingTable table = client.getRoutingTable();
    return table != null && table.getMap().getStateMachineVersion() >= PREDECESSOR_VERSION;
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
    return client.isOverloaded(runId, Integer.MAX_VALUE);
  }
}
