package dev.mailrun.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.host.ReplicaHost;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.PeerBatch;
import dev.mailrun.transport.ManualEventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntBinaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Hosts on a simulated network, with a record of what they acknowledged and applied. */
public final class TestCluster {
  public static final int FIRST_GROUP_ID = 1;

  private static final long TIMEOUT_MILLIS = 60_000;

  final ManualEventLoop loop = new ManualEventLoop();
  final SplittableRandom random;
  public ReplicationSettings settings = ReplicationSettings.TINY;
  public final List<TestNode> nodes = new ArrayList<>();
  UnaryOperator<ByteString> messageFilter = UnaryOperator.identity();
  public final List<ByteString> acknowledged = new ArrayList<>();
  int confirmedReadCount;

  /** Whether batches lack their fitness reports. */
  boolean dropsFitnessReports;

  /** Whether commands also change the archive. */
  boolean archivesCommands;

  int messageCount;

  /** Added to each round trip, as between regions. */
  long propagationNanos;

  /** The share of messages that are lost, and the share that are repeated after a long delay. */
  double messageFaultRate;

  /** By sender and receiver: the percentage of messages that count as retransmitted. */
  IntBinaryOperator lossPercents = (_, _) -> 0;

  /** By sender and receiver. */
  public final Map<List<Integer>, ByteString> lastMessages = new HashMap<>();

  private final Set<List<Integer>> blockedLinks = new HashSet<>();
  private final Map<List<Integer>, Long> lastArrivalNanos = new HashMap<>();
  private final Map<List<Long>, Long> digests = new HashMap<>();
  private final Map<List<Long>, Integer> leaderIds = new HashMap<>();
  private long serialNumber;

  public TestCluster(long seed, int nodeCount) {
    random = new SplittableRandom(seed);
    for (int id = 1; id <= nodeCount; id++) {
      nodes.add(new TestNode(this, id));
    }
    nodes.forEach(TestNode::start);
  }

  /** Returns a cluster in which nodes 1 to 3 hold one group with all slots, and node 1 leads. */
  public static TestCluster createWithGroup(long seed, int nodeCount) {
    TestCluster cluster = new TestCluster(seed, nodeCount);
    cluster.bootstrap(FIRST_GROUP_ID, SlotRange.ALL, List.of(1, 2, 3));
    cluster.write(1);
    cluster.waitForConvergence();
    return cluster;
  }

  void restartWithSnapshotLimits(long bytesPerSecond, long minFreeBytes) {
    settings =
        new ReplicationSettings(
            settings.tickInterval(),
            settings.raft(),
            settings.log(),
            settings.apply(),
            new ReplicationSettings.Snapshots(
                4 << 10, bytesPerSecond, minFreeBytes, settings.snapshots().resumeTimeout()),
            ReplicationSettings.DiskVerification.DEFAULT);
    nodes.forEach(TestNode::kill);
    nodes.forEach(TestNode::start);
  }

  public TestNode getNode(int id) {
    return nodes.get(id - 1);
  }

  List<TestNode> listUpNodes() {
    return nodes.stream().filter(TestNode::isUp).toList();
  }

  public void runFor(long millis) {
    loop.advance(MILLISECONDS.toNanos(millis));
  }

  /** Returns whether {@code condition} became true within the timeout. */
  public boolean runUntil(long timeoutMillis, BooleanSupplier condition) {
    return loop.advanceUntil(MILLISECONDS.toNanos(timeoutMillis), condition);
  }

  public void bootstrap(int groupId, SlotRange slots, List<Integer> voters) {
    voters.forEach(id -> getNode(id).host.bootstrapGroup(groupId, slots, voters, ByteString.EMPTY));
  }

  public void block(int senderId, int receiverId) {
    blockedLinks.add(List.of(senderId, receiverId));
  }

  public void isolate(int nodeId) {
    for (TestNode peer : nodes) {
      block(nodeId, peer.id);
      block(peer.id, nodeId);
    }
  }

  public void heal() {
    blockedLinks.clear();
  }

  public void transmit(int senderId, int receiverId, ByteString sentMessage) {
    ByteString message = messageFilter.apply(sentMessage);
    messageCount++;
    List<Integer> link = List.of(senderId, receiverId);
    lastMessages.put(link, message);
    if (blockedLinks.contains(link) || random.nextDouble() < messageFaultRate) {
      return;
    }
    Runnable delivery =
        () -> {
          if (getNode(receiverId).isUp()) {
            getNode(receiverId)
                .process
                .deliver(senderId, dropsFitnessReports ? removeFitnessReport(message) : message);
          }
        };
    long nowNanos = loop.getNanoTime();
    long arrivalNanos =
        lastArrivalNanos.merge(
            link, nowNanos + propagationNanos / 2 + random.nextLong(100_000, 2_000_000), Math::max);
    loop.schedule(arrivalNanos - nowNanos, delivery);
    if (random.nextDouble() < messageFaultRate) {
      loop.schedule(random.nextLong(3_000_000_000L), delivery);
    }
  }

  private static ByteString removeFitnessReport(ByteString batch) {
    return Records.parse(PeerBatch.parser(), batch).toBuilder()
        .clearFitness()
        .build()
        .toByteString();
  }

  void recordDigest(int groupId, long index, long digest) {
    Long first = digests.putIfAbsent(List.of((long) groupId, index), digest);
    if (first != null) {
      assertThat(digest).as("the digest of group %d at index %d", groupId, index).isEqualTo(first);
    }
  }

  /** Lets a forced recovery reuse the indexes of lost entries. */
  public void forgetDigests() {
    digests.clear();
  }

  /** Lets two forced recoveries use the same term. */
  void forgetLeaders() {
    leaderIds.clear();
  }

  void recordLeader(int groupId, long term, int nodeId) {
    Integer first = leaderIds.putIfAbsent(List.of((long) groupId, term), nodeId);
    if (first != null) {
      assertThat(nodeId).as("the leader of group %d in term %d", groupId, term).isEqualTo(first);
    }
  }

  /** Returns the machines that believe they lead the slot, including deposed ones. */
  List<KeySetMachine> findLeaders(int slot) {
    List<KeySetMachine> leaders = new ArrayList<>();
    for (TestNode node : nodes) {
      for (KeySetMachine machine : node.machines.values()) {
        if (machine.leadingTerm != 0 && machine.replica.getSlots().contains(slot)) {
          leaders.add(machine);
        }
      }
    }
    return leaders;
  }

  /** Offers a new command for a random slot to its leaders, and returns whether one took it. */
  boolean propose() {
    return propose(random.nextInt(Slots.COUNT));
  }

  public boolean propose(int slot) {
    boolean proposed = false;
    for (KeySetMachine leader : findLeaders(slot)) {
      proposed |= leader.propose(KeySetMachine.createCommand(slot, serialNumber++));
    }
    return proposed;
  }

  /** Returns whether {@code count} more commands were acknowledged within the timeout. */
  public boolean tryWrite(int count, long timeoutMillis, Runnable proposer) {
    int expectedCount = acknowledged.size() + count;
    for (long millis = 0;
        millis < timeoutMillis && acknowledged.size() < expectedCount;
        millis += 5) {
      proposer.run();
      runFor(5);
    }
    return acknowledged.size() >= expectedCount;
  }

  public boolean tryWrite(long timeoutMillis) {
    return tryWrite(1, timeoutMillis, this::propose);
  }

  public void write(int count) {
    assertThat(tryWrite(count, TIMEOUT_MILLIS, this::propose)).as(this::describe).isTrue();
  }

  public void writeToSlot(int slot, int count) {
    assertThat(tryWrite(count, TIMEOUT_MILLIS, () -> propose(slot))).as(this::describe).isTrue();
  }

  public void waitUntil(BooleanSupplier condition) {
    assertThat(runUntil(TIMEOUT_MILLIS, condition)).as(this::describe).isTrue();
  }

  /** Repeats {@code request} on the leader of a group until it is accepted. */
  public void requestOnLeader(int groupId, Predicate<ReplicaHost> request) {
    for (int attempt = 0; attempt < 600; attempt++) {
      for (TestNode node : listUpNodes()) {
        KeySetMachine machine = node.machines.get(groupId);
        if (machine != null && machine.leadingTerm != 0 && request.test(node.host)) {
          return;
        }
      }
      runFor(50);
    }
    throw new AssertionError("no leader accepted the request: " + describe());
  }

  public List<ReplicaStatus> listLeaders() {
    return listUpNodes().stream()
        .flatMap(node -> node.host.listReplicas().stream())
        .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
        .toList();
  }

  /** Waits until every running member is up to date, and checks that it holds every command. */
  public void waitForConvergence() {
    for (long millis = 0; !hasConverged(); millis += 100) {
      assertThat(millis).as(this::describe).isLessThan(TIMEOUT_MILLIS);
      runFor(100);
    }
    for (ReplicaStatus leader : listLeaders()) {
      for (TestNode node : listUpMembers(leader)) {
        KeySetMachine machine = node.machines.get(leader.groupId());
        assertThat(acknowledged)
            .filteredOn(command -> leader.slots().contains(KeySetMachine.getSlot(command)))
            .as("the commands of group %d on node %d", leader.groupId(), node.id)
            .allMatch(machine::contains);
      }
    }
  }

  private List<TestNode> listUpMembers(ReplicaStatus status) {
    return listUpNodes().stream()
        .filter(node -> status.voters().contains(node.id) || status.learners().contains(node.id))
        .toList();
  }

  private boolean hasConverged() {
    List<ReplicaStatus> leaders = listLeaders();
    return leaders.stream().mapToInt(leader -> leader.slots().size()).sum() == Slots.COUNT
        && leaders.stream().map(ReplicaStatus::groupId).distinct().count() == leaders.size()
        && leaders.stream()
            .allMatch(leader -> listUpMembers(leader).stream().allMatch(n -> isCurrent(n, leader)));
  }

  private static boolean isCurrent(TestNode node, ReplicaStatus leader) {
    ReplicaStatus status = node.host.getStatus(leader.groupId());
    return status != null
        && !status.suspect()
        && status.term() == leader.term()
        && status.appliedIndex() == leader.lastIndex();
  }

  String describe() {
    StringBuilder text = new StringBuilder();
    for (TestNode node : listUpNodes()) {
      node.host.listReplicas().forEach(s -> text.append("\nnode " + node.id + ": " + s));
    }
    return text.toString();
  }
}
