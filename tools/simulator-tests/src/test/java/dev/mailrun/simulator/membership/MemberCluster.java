package dev.mailrun.simulator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.ClusterStatus;
import dev.mailrun.cluster.wire.InitRequest;
import dev.mailrun.cluster.wire.SetIntentRequest;
import dev.mailrun.cluster.wire.StatusRequest;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Cluster members on virtual time, with the operator's commands and a steady trickle of writes. */
final class MemberCluster {
  static final ClusterTimeouts TIMEOUTS =
      ClusterTimeouts.DEFAULT.withRepairDelay(Duration.ofSeconds(20));

  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(500);

  final Scheduler scheduler = new Scheduler(null);
  final SplittableRandom random;
  final SimulatedNetwork network;
  final List<MemberNode> nodes = new ArrayList<>();
  final Set<ByteString> committedKeys = new LinkedHashSet<>();

  private final List<String> seedAddresses;
  private final int zoneCount;
  private boolean writing = true;

  /** Starts empty nodes. The first three are the seeds. */
  MemberCluster(long seed, int nodeCount, int zoneCount) {
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(scheduler, random.split(), Latency.ofMicros(100, 1_000));
    this.zoneCount = zoneCount;
    this.seedAddresses =
        IntStream.range(0, Math.min(3, nodeCount)).mapToObj(i -> getName(i) + ":7422").toList();
    addNodes(nodeCount);
    writeKeys();
  }

  static MemberCluster form(long seed, int nodeCount, int zoneCount) {
    var cluster = new MemberCluster(seed, nodeCount, zoneCount);
    var request = InitRequest.newBuilder().setExpectedNodeCount(nodeCount);
    cluster.waitUntil("init succeeds", () -> cluster.init(cluster.getNode(0), request).hasStatus());
    cluster.waitUntilSettled();
    return cluster;
  }

  MemberNode getNode(int index) {
    return nodes.get(index);
  }

  MemberNode getNodeById(int nodeId) {
    String address =
        getMap().getNodesList().stream()
            .filter(node -> node.getId() == nodeId)
            .findFirst()
            .orElseThrow()
            .getPeerAddress();
    return nodes.stream().filter(n -> n.getPeerAddress().equals(address)).findFirst().orElseThrow();
  }

  List<MemberNode> listUpNodes() {
    return nodes.stream().filter(MemberNode::isUp).toList();
  }

  MemberNode createNode() {
    Machine machine = network.addMachine(getName(nodes.size()));
    nodes.add(new MemberNode(this, machine, "zone" + nodes.size() % zoneCount, seedAddresses));
    return nodes.getLast();
  }

  void addNodes(int count) {
    IntStream.range(0, count).forEach(_ -> createNode().start());
  }

  /** Cuts {@code side} off from all other nodes, and returns an action that ends the partition. */
  Runnable isolate(List<MemberNode> side) {
    return network.partition(
        side.stream().map(node -> node.machine).toList(),
        nodes.stream().filter(node -> !side.contains(node)).map(node -> node.machine).toList());
  }

  /** Returns the newest map of any running node. */
  ClusterMap getMap() {
    return findBestInformedNode().member.getMap();
  }

  AdminResponse execute(MemberNode node, AdminRequest.Builder request) {
    var response = new AtomicReference<AdminResponse>();
    node.member.getAdmin().execute(request.build(), response::set);
    assertThat(scheduler.runUntil(() -> response.get() != null, Duration.ofSeconds(30))).isTrue();
    return response.get();
  }

  AdminResponse init(MemberNode node, InitRequest.Builder request) {
    return execute(node, AdminRequest.newBuilder().setInit(request));
  }

  AdminResponse setIntent(String name, NodeIntent intent) {
    var request = SetIntentRequest.newBuilder().setNode(name).setIntent(intent);
    return execute(findBestInformedNode(), AdminRequest.newBuilder().setSetIntent(request));
  }

  ClusterStatus getStatus() {
    var request = AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance());
    return execute(findBestInformedNode(), request).getStatus();
  }

  void runSeconds(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    long endMillis = scheduler.getNowMillis() + TIMEOUT.toMillis();
    while (!condition.getAsBoolean()) {
      if (scheduler.getNowMillis() > endMillis) {
        throw new AssertionError("timed out until " + description + describeState());
      }
      scheduler.runFor(POLL_INTERVAL);
    }
  }

  /** Waits until the map has caught up with the running nodes, and nothing is left to change. */
  void waitUntilSettled() {
    waitUntil(
        "the cluster is settled",
        () -> {
          runSeconds(1);
          ClusterStatus status = getStatus();
          return status.getSettled()
              && listUpNodes().stream().allMatch(node -> node.member.getNodeId() != 0)
              && status.getNodesList().stream()
                  .allMatch(
                      node ->
                          getNodeById(node.getInfo().getId()).isUp()
                              == (node.getInfo().getState() != NodeState.NODE_STATE_DEAD));
        });
  }

  /** Checks that each committed key is on exactly the nodes that the map names for its slot. */
  void verifyKeys() {
    writing = false;
    runSeconds(5);
    if (hasPendingMove()) {
      waitUntil("no move is pending", () -> !hasPendingMove());
      runSeconds(5);
    }
    ClusterMap map = getMap();
    assertThat(committedKeys).isNotEmpty();
    for (ByteString key : committedKeys) {
      int slot = KeyWriter.getSlot(key);
      PartitionInfo partition =
          map.getPartitionsList().stream()
              .filter(p -> slot < p.getEndSlot())
              .findFirst()
              .orElseThrow();
      List<Integer> holderIds =
          listUpNodes().stream()
              .filter(node -> node.store.get(Table.RUNS, key.toByteArray()) != null)
              .map(node -> node.member.getNodeId())
              .toList();
      assertThat(holderIds)
          .as("holders of a key in partition %d", partition.getId())
          .containsExactlyInAnyOrderElementsOf(partition.getReplicaNodeIdsList());
    }
    writing = true;
  }

  private boolean hasPendingMove() {
    return getMap().getPartitionsList().stream().anyMatch(p -> p.getTargetNodeIdsCount() > 0);
  }

  /** Returns the running node that leads the group, or null. */
  MemberNode findLeader(int groupId) {
    return listUpNodes().stream()
        .filter(
            node ->
                node.member.listReplicas().stream()
                    .anyMatch(r -> r.groupId() == groupId && r.role() == ReplicaStatus.Role.LEADER))
        .findFirst()
        .orElse(null);
  }

  private MemberNode findBestInformedNode() {
    return listUpNodes().stream()
        .max(Comparator.comparingLong(MemberCluster::getMapVersion))
        .orElseThrow();
  }

  private static long getMapVersion(MemberNode node) {
    return node.member.getMap() == null ? 0 : node.member.getMap().getVersion();
  }

  private void writeKeys() {
    if (writing) {
      nodes.forEach(node -> node.partitions.values().forEach(p -> p.proposeKeyIfLeading(random)));
    }
    scheduler.schedule(WRITE_INTERVAL, this::writeKeys);
  }

  private String describeState() {
    var text =
        new StringBuilder("\n" + String.valueOf(getMap()).replaceAll("\n(?!partitions)", " "));
    for (MemberNode node : listUpNodes()) {
      node.member
          .listReplicas()
          .forEach(r -> text.append("\n" + node.member.getNodeId() + " " + r));
    }
    return text.toString();
  }

  private static String getName(int index) {
    return "node%04d".formatted(index);
  }
}
