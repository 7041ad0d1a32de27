package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.transport.TurnScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameBatcherTest implements NodeConnection.Listener {
  private static final long LINGER_MILLIS = 3;

  private final FakeCluster cluster = new FakeCluster();
  private final TurnScheduler turns = new TurnScheduler(cluster.loop);
  private final List<NodeConnection> answeredConnections = new ArrayList<>();

  @Override
  public void onFrame(NodeConnection connection, NodeFrame frame) {
    answeredConnections.add(connection);
  }

  @Override
  public void onClose(NodeConnection connection, CommandResult reason) {
    throw new AssertionError(reason.getMessage());
  }

  /** Returns ready connections. The next turn is one linger away. */
  private List<NodeConnection> openConnections(FrameBatcher batcher, int connectionCount) {
    var context = new NodeConnection.Context(cluster.loop, cluster, batcher);
    var connections = new ArrayList<NodeConnection>();
    for (int index = 0; index < connectionCount; index++) {
      connections.add(
          new NodeConnection("node:1", context, ClientHello.getDefaultInstance(), this));
    }
    cluster.advanceMillis(10);
    answeredConnections.clear();
    turns.setLingerNanos(MILLISECONDS.toNanos(LINGER_MILLIS));
    turns.requestTurn();
    cluster.advanceMillis(1);
    return connections;
  }

  @Test
  void addsNoDelayWithoutALinger() {
    var connections = openConnections(FrameBatcher.attachTo(turns), 12);
    turns.setLingerNanos(0);
    connections.forEach(NodeConnection::ping);
    cluster.advanceMillis(1);
    assertThat(answeredConnections).isEqualTo(connections);
  }

  @Test
  void anAttachedBatcherFlushesEveryConnectionInOneTurn() {
    var connections = openConnections(FrameBatcher.attachTo(turns), 12);
    connections.forEach(NodeConnection::ping);
    cluster.advanceMillis(LINGER_MILLIS);
    assertThat(answeredConnections).isEqualTo(connections);
  }
}
