package dev.mailrun.simulator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.peer.ConnectionMessenger;
import dev.mailrun.cluster.peer.PeerDirectory;
import dev.mailrun.cluster.peer.PeerListener;
import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.cluster.wire.Handshake;
import dev.mailrun.cluster.wire.Hello;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedNetwork;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionMessengerTest {
  private final Scheduler scheduler = new Scheduler(null);
  private final SimulatedNetwork network =
      new SimulatedNetwork(scheduler, new SplittableRandom(1), Latency.ofMicros(100, 1_000));
  private final Endpoint first = new Endpoint(network.addMachine("node1"), 1);
  private final Endpoint second = new Endpoint(network.addMachine("node2"), 2);

  @Test
  void simultaneousConnectsLoseNothing() {
    first.send(2, "a");
    second.send(1, "b");
    first.send(2, "c");
    runMillis(3_000);

    assertThat(second.received).containsExactly("a", "c");
    assertThat(first.received).containsExactly("b");
    assertThat(first.disconnectCount + second.disconnectCount).isZero();
  }

  @Test
  void oneWayTrafficKeepsAConnectionOpenAndIdlenessClosesIt() {
    for (int count = 0; count < 40; count++) {
      first.send(2, "a");
      runMillis(1_000);
    }
    assertThat(first.disconnectCount).isZero();

    runMillis(121_000);

    assertThat(first.messenger.getConnectionCount()).isZero();
    assertThat(second.messenger.getConnectionCount()).isZero();
  }

  @Test
  void aBroadcastConnectsToFewNodesAtATimeAndDelaysNoOtherChannel() {
    List<SilentNode> silentNodes = new ArrayList<>();
    for (int nodeId = 10; nodeId < 110; nodeId++) {
      network
          .addMachine("node" + nodeId)
          .startProcess(Assertions::fail)
          .listen(
              "node" + nodeId + ":7422",
              () -> {
                silentNodes.add(new SilentNode());
                return silentNodes.getLast();
              });
      first.messenger.send(nodeId, PeerChannel.BACKUP, BytesValue.getDefaultInstance());
    }
    first.send(2, "a");

    runMillis(100);
    assertThat(second.received).containsExactly("a");
    assertThat(silentNodes).hasSize(8);
    runMillis(3_000);
    assertThat(silentNodes).hasSize(100);
  }

  @Test
  void aDelayedMessageLeavesWithTheNextFrameOrAtItsDeadline() {
    first.send(2, "a");
    runMillis(1_000);

    first.sendWithinMillis(2, "b", 50);
    runMillis(20);
    assertThat(second.received).containsExactly("a");
    first.send(2, "c");
    runMillis(5);
    assertThat(second.received).containsExactly("a", "b", "c");

    first.sendWithinMillis(2, "d", 500);
    first.sendWithinMillis(2, "e", 50);
    runMillis(45);
    assertThat(second.received).hasSize(3);
    runMillis(10);
    assertThat(second.received).containsExactly("a", "b", "c", "d", "e");
  }

  @Test
  void replacesAConnectionThatIsSilentlyDead() {
    first.send(2, "a");
    runMillis(1_000);
    second.process.losePower();

    first.send(2, "lost");
    runMillis(2_200);
    assertThat(first.disconnectCount).isOne();
    var restarted = new Endpoint(second.machine, 2);
    first.send(2, "b");
    runMillis(100);

    assertThat(restarted.received).containsExactly("b");
  }

  @Test
  void frameThatTakesLongerThanTheSilenceTimeoutKeepsItsConnection() {
    first.send(2, "a");
    runMillis(1_000);
    first.machine.setBytesPerSecond(200_000);

    first.send(2, "x".repeat(1 << 20));
    runMillis(7_000);

    assertThat(first.disconnectCount + second.disconnectCount).isZero();
    assertThat(second.received).hasSize(2);
  }

  @Test
  void messageThatExceedsAFrameIsDroppedAlone() {
    first.send(2, "x".repeat(Limits.MAX_FRAME_BYTES));
    first.send(2, "a");
    runMillis(1_000);

    assertThat(second.received).map(String::length).containsExactly(1);
  }

  @Test
  void aPauseOfTheSenderDoesNotCloseTheConnection() {
    first.send(2, "a");
    runMillis(100);

    first.process.pause(false);
    runMillis(10_000);
    first.process.resume();
    runMillis(3_000);

    assertThat(first.disconnectCount).isZero();
  }

  @Test
  void refusesAProcessWithAnotherNodeId() {
    second.process.kill();
    var other = new Endpoint(second.machine, 3);

    first.send(2, "a");
    runMillis(1_000);

    assertThat(other.received).isEmpty();
    assertThat(first.disconnectCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0, Stop every node", "3,"})
  void answersTheHelloOfAnEarlierRelease(int minSupportedVersion, String expectedRefusal)
      throws Exception {
    var handshake =
        Handshake.newBuilder().setProtocolVersion(1).setMinSupportedVersion(minSupportedVersion);
    Hello.Builder hello = handshake.getHelloBuilder().setClusterId("cluster").setSenderNodeId(1);
    hello.setReceiverNodeId(2).setSenderProcessId(first.machine.toString().hashCode());
    hello.getLineageBuilder();
    var earlierRelease = new EarlierRelease();

    first.process.connect("node2:7422", earlierRelease).send(handshake.build());
    runMillis(100);

    Handshake answer = Handshake.parseFrom(earlierRelease.frames.getFirst());
    assertThat(answer.hasHello()).isEqualTo(expectedRefusal == null);
    assertThat(answer.getRefusal()).contains(Objects.toString(expectedRefusal, ""));
  }

  @Test
  void sendsNoMessageToAReleaseBefore4() {
    var earlierRelease = new EarlierRelease();
    network
        .addMachine("node3")
        .startProcess(Assertions::fail)
        .listen("node3:7422", () -> earlierRelease);

    first.send(3, "a");
    runMillis(100);

    assertThat(earlierRelease.frames).hasSize(1);
  }

  @Test
  void fencesACopyOfARunningNode() {
    var copy = new Endpoint(network.addMachine("copy"), 1);
    first.send(2, "a");
    runMillis(100);
    copy.send(2, "forged");

    runMillis(100);
    first.send(2, "b");
    runMillis(100);

    assertThat(second.received).containsExactly("a", "b");
    assertThat(copy.fenced).isTrue();
    assertThat(first.disconnectCount + second.disconnectCount).isZero();
  }

  @Test
  void refusesACopyOfANodeThatIsCutOff() {
    network.partition(List.of(first.machine), List.of(second.machine));
    new Endpoint(network.addMachine("copy"), 1).send(2, "forged");
    runMillis(10_000);

    assertThat(second.received).isEmpty();
  }

  @Test
  void refusesANodeIdThatTheClusterHasNotAssigned() {
    new Endpoint(network.addMachine("node4"), 4).send(2, "forged");
    runMillis(1_000);

    assertThat(second.received).isEmpty();
  }

  @Test
  void boundsTheQueueOfAPeer() {
    String megabyte = "x".repeat(1 << 20);

    for (int count = 0; count < 50; count++) {
      first.send(2, megabyte);
    }
    assertThat(first.messenger.isWritable(2)).isFalse();
    runMillis(1_000);

    assertThat(second.received.size()).isEqualTo(32);
    assertThat(first.messenger.isWritable(2)).isTrue();
  }

  private void runMillis(long millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  /** Accepts a hello as releases 0.1.0 to 0.3.0 do, and collects the frames that it receives. */
  private static final class EarlierRelease implements ConnectionHandler {
    final List<byte[]> frames = new ArrayList<>();

    @Override
    public void onFrame(Connection connection, byte[] frame) throws InvalidProtocolBufferException {
      frames.add(frame);
      if (frames.size() == 1 && Handshake.parseFrom(frame).getHello().getSenderNodeId() != 0) {
        connection.send(
            Handshake.newBuilder()
                .setProtocolVersion(1)
                .setHello(Hello.getDefaultInstance())
                .build());
      }
    }

    @Override
    public void onClose(Connection connection, Throwable cause) {}
  }

  private static final class SilentNode implements ConnectionHandler {
    @Override
    public void onFrame(Connection connection, byte[] frame) {}

    @Override
    public void onClose(Connection connection, Throwable cause) {}
  }

  private static final class Endpoint
      implements PeerMessenger.Receiver, PeerDirectory, PeerListener.SeedHandler {
    final Machine machine;
    final SimulatedProcess process;
    final ConnectionMessenger messenger;
    final List<String> received = new ArrayList<>();
    int disconnectCount;
    boolean fenced;

    Endpoint(Machine machine, int nodeId) {
      long processId = machine.toString().hashCode();
      this.machine = machine;
      this.process =
          machine.startProcess(
              failure -> {
                throw new AssertionError(failure);
              });
      this.messenger =
          new ConnectionMessenger(
              process, new TurnScheduler(process), process, this, _ -> fenced = true);
      messenger.register(PeerChannel.CONTROL, this);
      messenger.start(
          new ConnectionMessenger.Identity("cluster", nodeId, machine + ":7422", processId, 0));
      process.listen(
          machine + ":7422",
          new PeerListener(process, messenger, new SeedClient(process, process), this)
              ::createHandler);
    }

    void send(int nodeId, String text) {
      messenger.send(nodeId, PeerChannel.CONTROL, BytesValue.of(ByteString.copyFromUtf8(text)));
    }

    void sendWithinMillis(int nodeId, String text, long maxDelayMillis) {
      var message = BytesValue.of(ByteString.copyFromUtf8(text));
      messenger.sendWithin(nodeId, PeerChannel.CONTROL, message, maxDelayMillis * 1_000_000);
    }

    @Override
    public void onMessage(int nodeId, ByteString message) throws InvalidProtocolBufferException {
      received.add(BytesValue.parseFrom(message).getValue().toStringUtf8());
    }

    @Override
    public NodeInfo findNode(int nodeId) {
      return NodeInfo.newBuilder().setPeerAddress("node" + nodeId + ":7422").build();
    }

    @Override
    public boolean isLeadingAloneWithout(int nodeId) {
      return false;
    }

    @Override
    public boolean isMapCurrent() {
      return false;
    }

    @Override
    public boolean mayHaveReusedNodeIds() {
      return false;
    }

    @Override
    public ClusterMap getMap() {
      return ClusterMap.newBuilder().setStateMachineVersion(4).build();
    }

    @Override
    public boolean hasReplicas() {
      return false;
    }

    @Override
    public void stopSupersededNode(int nodeId) {
      throw new AssertionError("superseded by node " + nodeId);
    }

    @Override
    public void setMapCurrent(boolean current) {}

    @Override
    public void banNodes(Collection<Integer> nodeIds, Runnable onDurable) {}

    @Override
    public List<Integer> listUnpublishedBans() {
      return List.of();
    }

    @Override
    public boolean isBanned(int nodeId) {
      return false;
    }

    @Override
    public boolean mayBeAssigned(int nodeId) {
      return nodeId <= 3;
    }

    @Override
    public void onDisconnect(int nodeId) {
      disconnectCount++;
    }

    @Override
    public void onSeedRequest(SeedRequest request, Consumer<SeedResponse> onResponse) {
      throw new AssertionError("unexpected " + request);
    }

    @Override
    public void onUnexpectedHello(Hello hello) {
      throw new AssertionError("unexpected " + hello);
    }
  }
}
