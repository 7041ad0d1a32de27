package dev.mailrun.cluster.time;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.time.ClockSimulation.Node;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster in which a node needs much longer than one poll to connect to a majority. */
class ClockPollerTest {
  private static final int NODE_COUNT = 1_000;

  private ClockSimulation cluster;

  private void startNodes(int nodeCount) {
    cluster = new ClockSimulation(nodeCount, 1);
    cluster.handshakeNanos = ofSeconds(10).toNanos() / nodeCount;
    cluster.groupSize = 10;
    cluster.nodes.forEach(Node::start);
    cluster.advance(ofSeconds(15));
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 700, 1_000})
  void coldStartEstablishesTimeWithFewConnections(int nodeCount) {
    startNodes(nodeCount);

    cluster.nodes.forEach(Node::assertAvailable);
    assertThat(countConnections()).isLessThan(60L * nodeCount);
  }

  @Test
  void deadPollerIsReplacedWithFewConnections() {
    startNodes(NODE_COUNT);
    Node poller = findBusiestNode();
    long earlierCount = countConnections();

    poller.kill();

    Node successor = findBusiestNode();
    assertThat(successor.sentCount).as("polls and results").isGreaterThan(4 * NODE_COUNT);
    successor.assertAccurate(20);
    assertThat(countConnections() - earlierCount).isLessThan(40 * NODE_COUNT);
  }

  @Test
  void pollerSendsOnlyItsPollsAndResults() {
    startNodes(NODE_COUNT);

    assertThat(findBusiestNode().sentCount).isBetween(4L * NODE_COUNT, 5L * NODE_COUNT);
  }

  /** Waits for 15 s, and returns the node that sends the most in the next two periods. */
  private Node findBusiestNode() {
    cluster.advance(ofSeconds(15));
    cluster.nodes.forEach(node -> node.sentCount = 0);
    cluster.advance(ofSeconds(10));
    return cluster.nodes.stream()
        .max(Comparator.comparingLong(node -> node.sentCount))
        .orElseThrow();
  }

  private long countConnections() {
    return cluster.nodes.stream().mapToLong(node -> node.connectedNanosByNodeId.size()).sum() / 2;
  }
}
