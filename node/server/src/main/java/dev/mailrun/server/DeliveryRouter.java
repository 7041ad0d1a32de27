package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Slots;
import dev.mailrun.server.partition.CommandRouter;
import dev.mailrun.transport.client.ClusterClient;
import dev.mailrun.transport.client.RoutingTable;
import java.util.function.Consumer;

/** Delivers the commands of outboxes through the node's own client. */
record DeliveryRouter(ClusterClient client) implements CommandRouter {
  private static final long DELIVERY_TIMEOUT_NANOS = SECONDS.toNanos(3);

  @Override
  public void submit(Command command, Consumer<CommandResult> callback) {
    client.submit(command, DELIVERY_TIMEOUT_NANOS, callback);
  }

  @Override
  public void query(Query query, Consumer<QueryResult> callback) {
    client.query(query, DELIVERY_TIMEOUT_NANOS, callback);
  }

  @Override
  public int getPartitionIndex(String runId) {
    RoutingTable table = client.getRoutingTable();
    return table == null ? 0 : table.getPartitionIndex(Slots.computeSlot(runId));
  }
}
