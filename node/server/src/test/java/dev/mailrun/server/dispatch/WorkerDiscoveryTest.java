package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.QueueProbe;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.dispatch.wire.DiscoveryMessage;
import dev.mailrun.server.dispatch.wire.WorkerSighting;
import dev.mailrun.server.environment.NodeLimits;
import dev.mailrun.server.environment.NodeMetrics;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Discovery on virtual time, among nodes that always have a run that waits for a worker. */
class WorkerDiscoveryTest {
  private static final String WORKFLOW = "shipment";
  private static final long LATENCY_NANOS = MILLISECONDS.toNanos(2);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int SUBSET_SIZE = 4;

  /** The longest time that the SDK takes, as {@code ReferralsTest} checks. */
  private static final long REPORT_DELAY_NANOS = MILLISECONDS.toNanos(1_500);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final Random random = new Random(1);
  private final List<FakeNode> nodes = new ArrayList<>();
  private int stateMachineVersion = 5;
  private boolean hasTasks;
  private int maxMessageBytes;
  private long sentBytes;

  private final class FakeNode implements PeerMessenger {
    final int nodeId = nodes.size() + 1;
    final Dispatcher dispatcher =
        new Dispatcher(
            loop,
            new TurnScheduler(loop),
            new NodeMetrics(new CompositeMeterRegistry(), loop),
            NodeLimits.DEFAULT);
    final WorkerPool pool = dispatcher.getOrCreatePool(WORKFLOW);
    final WorkerDiscovery discovery = new WorkerDiscovery(loop, random, this, dispatcher);

    void start() {
      discovery.start();
      pollRuns();
    }

    void pollRuns() {
      loop.schedule(POLL_INTERVAL_NANOS, this::pollRuns);
      if (!hasWorker()) {
        pool.markStarved();
      } else if (hasTasks) {
        pool.idleRoundCount = 0;
      }
    }

    boolean hasWorker() {
      return !pool.getSessions().isEmpty();
    }

    @Override
    public void register(PeerChannel channel, Receiver receiver) {}

    @Override
    public void send(int targetId, PeerChannel channel, MessageLite message) {
      maxMessageBytes = Math.max(maxMessageBytes, message.getSerializedSize());
      sentBytes += message.getSerializedSize();
      loop.schedule(
          LATENCY_NANOS,
          () -> {
            try {
              nodes.get(targetId - 1).discovery.onMessage(nodeId, message.toByteString());
            } catch (InvalidProtocolBufferException e) {
              throw new AssertionError(e);
            }
          });
    }

    @Override
    public void sendNow(int targetId, PeerChannel channel, MessageLite message) {
      send(targetId, channel, message);
    }

    @Override
    public boolean isWritable(int targetId) {
      return true;
    }
  }

  private final class FakeWorker implements WorkerSession.Link {
    final Map<FakeNode, WorkerSession> sessions = new LinkedHashMap<>();
    final WorkerHello hello;
    boolean killed;
    long handshakeNanos;

    /** The nodes to which the worker's connections carry no data. */
    Predicate<FakeNode> isBlocked = _ -> false;

    FakeWorker(String workerId) {
      this(workerId, "old", Limits.WORKER_PROTOCOL_VERSION);
    }

    FakeWorker(String workerId, String buildId, int protocolVersion) {
      hello =
          WorkerHello.newBuilder()
              .setProtocolVersion(protocolVersion)
              .setBuildId(buildId)
              .setWorkerId(workerId)
              .addWorkflows(WORKFLOW)
              .build();
      while (sessions.size() < SUBSET_SIZE) {
        attachTo(nodes.get(random.nextInt(nodes.size())));
      }
      sendHeartbeats();
    }

    private void sendHeartbeats() {
      if (!killed) {
        sessions.forEach(
            (node, session) ->
                node.dispatcher.handleWorkerFrame(session, ClientFrame.getDefaultInstance()));
        loop.schedule(SECONDS.toNanos(1), this::sendHeartbeats);
      }
    }

    void attachTo(FakeNode node) {
      if (!killed) {
        sessions.computeIfAbsent(node, _ -> node.dispatcher.attach(this, hello));
      }
    }

    void kill() {
      killed = true;
      sessions.forEach((node, session) -> node.dispatcher.detach(session));
    }

    @Override
    public @Nullable CommandResult validateCommand(Command command) {
      return CommandHandlers.validateCommand(command);
    }

    @Override
    public String getPrefix() {
      return "";
    }

    @Override
    public boolean canSendTask() {
      return true;
    }

    @Override
    public void sendTask(Task task) {}

    @Override
    public void sendTaskNotice(TaskNotice notice) {}

    @Override
    public void addWritableListener(Runnable listener) {
      listener.run();
    }

    @Override
    public void sendWaitingRunCount(String workflow, int runCount) {}

    @Override
    public void sendQueueProbe(QueueProbe probe) {}

    @Override
    public void sendAttachAddress(String clientAddress) {
      FakeNode node = nodes.get(Integer.parseInt(clientAddress) - 1);
      if (!isBlocked.test(node)) {
        loop.schedule(LATENCY_NANOS + handshakeNanos, () -> attachTo(node));
      } else if (hello.getProtocolVersion() >= 5) {
        loop.schedule(REPORT_DELAY_NANOS, () -> reportFailure(clientAddress));
      }
    }

    void reportFailure(String clientAddress) {
      Map.Entry<FakeNode, WorkerSession> referrer = sessions.entrySet().iterator().next();
      var frame = ClientFrame.newBuilder().addUnreachableAddresses(clientAddress).build();
      referrer.getKey().dispatcher.handleWorkerFrame(referrer.getValue(), frame);
    }
  }

  private void startNodes(int nodeCount) {
    while (nodes.size() < nodeCount) {
      nodes.add(new FakeNode());
    }
    publishMap(List.of());
    nodes.forEach(node -> loop.schedule(random.nextLong(SECONDS.toNanos(1)), node::start));
    loop.advance(SECONDS.toNanos(1));
  }

  private void publishMap(List<FakeNode> deadNodes) {
    var builder = ClusterMap.newBuilder().setStateMachineVersion(stateMachineVersion);
    for (FakeNode node : nodes) {
      NodeInfo.Builder info =
          builder.addNodesBuilder().setId(node.nodeId).setClientAddress("" + node.nodeId);
      if (deadNodes.contains(node)) {
        info.setState(NodeState.NODE_STATE_DEAD);
      }
    }
    ClusterMap map = builder.build();
    nodes.forEach(node -> node.discovery.updateMap(map, node.nodeId));
  }

  /** Returns the milliseconds until every node has a worker. */
  private long measureAttachmentMillis() {
    long startNanos = loop.getNanoTime();
    while (!nodes.stream().allMatch(FakeNode::hasWorker)) {
      assertThat(loop.getNanoTime() - startNanos).isLessThan(SECONDS.toNanos(60));
      loop.advance(MILLISECONDS.toNanos(50));
    }
    return NANOSECONDS.toMillis(loop.getNanoTime() - startNanos);
  }

  @Test
  void replacesTheWorkerOfMostNodesWithoutWaitingForGossip() {
    startNodes(200);
    var workers = new ArrayList<>(List.of(new FakeWorker("first"), new FakeWorker("second")));
    for (int killCount = 0; killCount < 5; killCount++) {
      loop.advance(SECONDS.toNanos(15));
      workers.sort(Comparator.comparingInt(worker -> worker.sessions.size()));
      assertThat(workers.getLast().sessions).hasSizeGreaterThanOrEqualTo(100);
      workers.removeLast().kill();
      assertThat(measureAttachmentMillis()).isBetween(1L, 1_000L);
      workers.add(new FakeWorker("replacement-" + killCount));
    }
  }

  @Test
  void noNodeIsUnreachableWhileAWorkerIsBusyWithItsHandshakes() {
    startNodes(100);
    new FakeWorker("cold").handshakeNanos = SECONDS.toNanos(6);

    for (int pollCount = 0; pollCount < 200; pollCount++) {
      loop.advance(POLL_INTERVAL_NANOS);
      assertThat(nodes).noneMatch(node -> node.discovery.isUnreachable());
    }
    assertThat(nodes).allMatch(FakeNode::hasWorker);
  }

  @Test
  void noNodeIsUnreachableWhileTheReplacementOfItsWorkerIsBusyWithItsHandshakes() {
    startNodes(100);
    var worker = new FakeWorker("first");
    measureAttachmentMillis();
    loop.advance(SECONDS.toNanos(5));
    new FakeWorker("cold").handshakeNanos = SECONDS.toNanos(6);
    worker.kill();

    for (int pollCount = 0; pollCount < 200; pollCount++) {
      loop.advance(POLL_INTERVAL_NANOS);
      assertThat(nodes).noneMatch(node -> node.discovery.isUnreachable());
    }
    assertThat(nodes).allMatch(FakeNode::hasWorker);
  }

  @Test
  void deathOfOneOfTwoWorkersLeavesNoneOfAThousandNodesWithoutAWorker() {
    hasTasks = true;
    startNodes(1_000);
    var workers = new ArrayList<>(List.of(new FakeWorker("first"), new FakeWorker("second")));
    for (int killCount = 0; killCount < 2; killCount++) {
      workers.getLast().handshakeNanos = SECONDS.toNanos(1);
      loop.advance(SECONDS.toNanos(28));
      workers.removeFirst().kill();

      assertThat(nodes).allMatch(FakeNode::hasWorker);
      workers.add(new FakeWorker("replacement-" + killCount));
    }
  }

  @Test
  void nodeWithoutTasksAsksForNoSecondWorker() {
    startNodes(40);
    nodes.forEach(new FakeWorker("first")::attachTo);
    loop.advance(SECONDS.toNanos(1));
    var second = new FakeWorker("second");

    loop.advance(SECONDS.toNanos(10));

    assertThat(second.sessions).hasSize(SUBSET_SIZE);
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "5, 4", "4, 5"})
  void nodeThatLosesItsPathIsUnreachableUntilAWorkerAttaches(int version, int protocolVersion) {
    stateMachineVersion = version;
    startNodes(10);
    var worker = new FakeWorker("disconnected", "old", protocolVersion);
    loop.advance(SECONDS.toNanos(5));
    FakeNode node = nodes.getFirst();
    assertThat(node.hasWorker()).isTrue();

    worker.isBlocked = node::equals;
    node.dispatcher.detach(worker.sessions.remove(node));
    loop.advance(SECONDS.toNanos(3));
    assertThat(nodes).filteredOn(other -> other.discovery.isUnreachable()).containsExactly(node);

    worker.isBlocked = _ -> false;
    loop.advance(MILLISECONDS.toNanos(1_100));
    assertThat(node.discovery.isUnreachable()).isFalse();
  }

  @Test
  void failedAttemptOfAnotherWorkflowsWorkerIsNoEvidence() {
    startNodes(10);
    var worker = new FakeWorker("cold");
    worker.handshakeNanos = SECONDS.toNanos(60);
    loop.advance(SECONDS.toNanos(5));
    Dispatcher referrer = worker.sessions.keySet().iterator().next().dispatcher;
    var hello = WorkerHello.newBuilder().addWorkflows("other").build();
    var report = ClientFrame.newBuilder();
    nodes.forEach(node -> report.addUnreachableAddresses("" + node.nodeId));

    referrer.handleWorkerFrame(referrer.attach(worker, hello), report.build());
    loop.advance(SECONDS.toNanos(1));

    assertThat(nodes).noneMatch(node -> node.discovery.isUnreachable());
  }

  @Test
  void nodeIsUnreachableIfJitterPutsItsPeersGossipIntoEveryOtherRound() throws Exception {
    startNodes(2);
    FakeNode node = nodes.getFirst();
    var sighting = WorkerSighting.newBuilder().setWorkflow(WORKFLOW).setNodeId(2).build();
    DiscoveryMessage gossip =
        SightingCodec.encodeSightings(List.of(sighting), stateMachineVersion).getFirst();

    for (int pairCount = 0; pairCount < 3; pairCount++) {
      node.discovery.onMessage(2, gossip.toByteString());
      node.discovery.onMessage(2, gossip.toByteString());
      loop.advance(SECONDS.toNanos(1));
    }

    assertThat(node.discovery.isUnreachable()).isTrue();
    loop.advance(SECONDS.toNanos(1));
    assertThat(node.discovery.isUnreachable()).as("after the gossip has ended").isFalse();
  }

  /** A proxy may accept connections and carry no data. P7 gives the handler 5 s. */
  @Test
  void nodeIsUnreachableWithinFiveSecondsIfItsConnectionsCarryNoData() {
    startNodes(10);
    new FakeWorker("blocked").isBlocked = _ -> true;

    loop.advance(SECONDS.toNanos(5));

    assertThat(nodes.stream().filter(node -> node.discovery.isUnreachable()).count())
        .as("unreachable nodes after 5 s")
        .isEqualTo(nodes.size() - SUBSET_SIZE);
    loop.advance(SECONDS.toNanos(11));
    assertThat(nodes).allMatch(node -> node.hasWorker() != node.discovery.isUnreachable());
  }

  @Test
  void everyNodeFindsTheOnlyCanaryWithinItsDiscoveryTime() {
    startNodes(100);
    IntStream.range(0, 100).forEach(index -> new FakeWorker("worker-" + index));
    loop.advance(SECONDS.toNanos(5));
    var canary = new FakeWorker("canary", "new", Limits.WORKER_PROTOCOL_VERSION);

    loop.advance(MILLISECONDS.toNanos(nodes.getFirst().pool.remoteBuilds.getDiscoveryMillis()));
    assertThat(nodes)
        .filteredOn(node -> node.pool.remoteBuilds.requestOtherBuilds(Set.of("old")))
        .hasSize(nodes.size() - SUBSET_SIZE);
    loop.advance(SECONDS.toNanos(1));

    assertThat(canary.sessions).hasSameSizeAs(nodes);
  }

  @Test
  void refersTheOnlyWorkerWithCreditsToAStarvedNode() {
    startNodes(SUBSET_SIZE);
    IntStream.range(0, 120).forEach(index -> new FakeWorker("busy-" + index));
    var idle = new FakeWorker("idle");
    FakeNode starved = nodes.getFirst();
    starved.dispatcher.detach(idle.sessions.remove(starved));
    idle.sessions.values().forEach(session -> session.addCredits(1, 1));
    loop.advance(SECONDS.toNanos(5));

    starved.pool.markStarved();
    loop.advance(SECONDS.toNanos(1));

    assertThat(idle.sessions).containsKey(starved);
  }

  @Test
  void nodesForgetAWorkflowAfterItsLastWorkerHasLeft() {
    startNodes(5);
    Dispatcher dispatcher = nodes.getFirst().dispatcher;
    WorkerSession session =
        dispatcher.attach(
            new FakeWorker("link"), WorkerHello.newBuilder().addWorkflows("retired").build());
    loop.advance(SECONDS.toNanos(5));
    assertThat(nodes).allMatch(node -> node.dispatcher.findPool("retired") != null);

    dispatcher.detach(session);
    loop.advance(SECONDS.toNanos(40));

    assertThat(nodes).allMatch(node -> node.dispatcher.findPool("retired") == null);
  }

  @ParameterizedTest
  @CsvSource({"4, 30000000", "5, 3000000"})
  void gossipAboutThousandsOfLongNamesArrivesInSmallMessages(int version, long maxRoundBytes) {
    stateMachineVersion = version;
    startNodes(SUBSET_SIZE);
    List<String> workflows =
        IntStream.range(0, 4_000).mapToObj(index -> "w".repeat(500) + index).toList();
    var link = new FakeWorker("link");
    for (FakeNode node : nodes.subList(1, SUBSET_SIZE)) {
      for (String buildId : List.of("a".repeat(500), "b".repeat(500))) {
        var hello = WorkerHello.newBuilder().setBuildId(buildId).addAllWorkflows(workflows);
        WorkerSession session = node.dispatcher.attach(link, hello.build());
        loop.schedule(
            SECONDS.toNanos(1),
            () -> node.dispatcher.handleWorkerFrame(session, ClientFrame.getDefaultInstance()));
      }
    }
    loop.advance(MILLISECONDS.toNanos(1_500));
    sentBytes = 0;

    loop.advance(MILLISECONDS.toNanos(500));

    assertThat(maxMessageBytes).isLessThan(2 * Limits.PAGE_BYTES);
    assertThat(sentBytes / SUBSET_SIZE).isLessThan(maxRoundBytes);
    assertThat(workflows).allMatch(name -> nodes.getFirst().dispatcher.findPool(name) != null);
  }

  @Test
  void refersAWorkerToANodeThatTheMapStillListsAsDead() {
    startNodes(40);
    FakeNode deadNode = nodes.getLast();
    publishMap(List.of(deadNode));
    var worker = new FakeWorker("only");
    nodes.forEach(worker::attachTo);
    loop.advance(SECONDS.toNanos(5));
    deadNode.dispatcher.detach(worker.sessions.remove(deadNode));
    assertThat(measureAttachmentMillis()).isBetween(1L, 1_000L);
  }
}
