package dev.mailrun.simulator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.peer.ConnectionMessenger;
import dev.mailrun.cluster.peer.PeerDirectory;
import dev.mailrun.cluster.peer.PeerListener;
import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.cluster.wire.Hello;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.PeerBatch;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedNetwork;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    runMillis(31_000);

    assertThat(first.messenger.getConnectionCount()).isZero();
    assertThat(second.messenger.getConnectionCount()).isZero();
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
  @ValueSource(longs = {0, 7})
  void fencesACopyOfARunningNodeOfAnyRelease(long processId) {
    var copy = new Endpoint(network.addMachine("copy"), 1, processId);
    List<GroupMessage> messages = new ArrayList<>();
    copy.messenger.register(
        PeerChannel.REPLICATION,
        (_, batch) -> messages.addAll(PeerBatch.parseFrom(batch).getMessagesList()));
    first.send(2, "a");
    runMillis(100);
    copy.send(2, "forged");
    copy.messenger.send(2, PeerChannel.REPLICATION, PeerBatch.getDefaultInstance());
    runMillis(100);
    first.send(2, "b");
    runMillis(100);

    assertThat(second.received).containsExactly("a", "b");
    if (processId == 0) {
      // The first release ignores Handshake.fenced, and exits on a group without slots.
      assertThat(messages)
          .anyMatch(message -> message.hasOutline() && !message.getOutline().hasSlots());
    } else {
      assertThat(copy.fenced).isTrue();
    }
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
  void sendsABannedNodeOfTheFirstReleaseAGroupWithoutSlots() throws Exception {
    var banned = new Endpoint(network.addMachine("node3"), 3, 0);
    List<ByteString> batches = new ArrayList<>();
    banned.messenger.register(PeerChannel.REPLICATION, (_, batch) -> batches.add(batch));
    second.bannedNodeId = 3;
    SyncMark mark = SyncMark.newBuilder().setIncarnationId(7).build();

    banned.send(2, "forged");
    banned.messenger.send(
        2, PeerChannel.REPLICATION, PeerBatch.newBuilder().setReceiver(mark).build());
    runMillis(1_000);

    assertThat(second.received).isEmpty();
    assertThat(batches).hasSize(1);
    PeerBatch batch = PeerBatch.parseFrom(batches.getFirst());
    assertThat(batch.getSender()).isEqualTo(mark);
    assertThat(batch.getMessages(0).hasOutline()).isTrue();
    assertThat(batch.getMessages(0).getOutline().hasSlots()).isFalse();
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

  private static final class Endpoint
      implements PeerMessenger.Receiver, PeerDirectory, PeerListener.SeedHandler {
    final Machine machine;
    final SimulatedProcess process;
    final ConnectionMessenger messenger;
    final List<String> received = new ArrayList<>();
    int disconnectCount;
    int bannedNodeId;
    boolean fenced;

    Endpoint(Machine machine, int nodeId) {
      this(machine, nodeId, machine.toString().hashCode());
    }

    Endpoint(Machine machine, int nodeId, long processId) {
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
      return ClusterMap.getDefaultInstance();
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
      return nodeId == bannedNodeId;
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
