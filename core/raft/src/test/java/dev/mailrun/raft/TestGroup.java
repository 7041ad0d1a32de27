package dev.mailrun.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.raft.TestReplica.DiskImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Replicas with a network that the test controls. It checks Raft's safety properties. */
final class TestGroup {
  static final RaftSettings SETTINGS = new RaftSettings(8, 13, 200, 1000);

  /** The payload is a {@link Message} or a {@link Snapshot}. */
  record Envelope(int senderId, int receiverId, Object payload) {
    boolean involves(int nodeId) {
      return senderId == nodeId || receiverId == nodeId;
    }
  }

  record Snapshot(long leaderTerm, long index, long term, Membership membership) {}

  final SplittableRandom random;
  final List<TestReplica> replicas = new ArrayList<>();
  final List<Envelope> inFlight = new ArrayList<>();

  /** Every envelope that {@link #runUntilIdle} delivered or dropped. */
  final List<Envelope> sent = new ArrayList<>();

  Predicate<Envelope> dropFilter = envelope -> false;
  long maxCommitIndex;

  private final Map<Long, Entry> committedEntries = new HashMap<>();
  private final Map<Long, Integer> leaderByTerm = new HashMap<>();

  /** Creates voters with IDs from 1, followed by empty replicas that are not members. */
  TestGroup(long seed, int voterCount, int spareCount) {
    random = new SplittableRandom(seed);
    Membership membership =
        Membership.ofVoters(IntStream.rangeClosed(1, voterCount).boxed().toList());
    DiskImage initial =
        new DiskImage(new HardState(1, 0, Trust.TRUSTED), new MemoryLog(1, 1), membership);
    for (int id = 1; id <= voterCount + spareCount; id++) {
      replicas.add(new TestReplica(this, id, id <= voterCount ? initial : DiskImage.createEmpty()));
    }
  }

  /** Creates a group in which node 1 leads and has committed an entry on every voter. */
  static TestGroup createWithLeader(int voterCount, int spareCount) {
    TestGroup group = new TestGroup(1, voterCount, spareCount);
    group.getNode(1).campaign();
    group.runUntilIdle();
    group.runTicks(1);
    return group;
  }

  TestReplica get(int nodeId) {
    return replicas.get(nodeId - 1);
  }

  RaftNode getNode(int nodeId) {
    return get(nodeId).node;
  }

  List<Integer> getLeaderIds() {
    return replicas.stream().filter(r -> r.node.isLeader()).map(r -> r.id).toList();
  }

  void isolate(int... nodeIds) {
    dropFilter = envelope -> IntStream.of(nodeIds).anyMatch(envelope::involves);
  }

  void heal() {
    dropFilter = envelope -> false;
  }

  /** Syncs disks and delivers messages in order until none is left. No time passes. */
  void runUntilIdle() {
    for (int round = 0; round < 10_000; round++) {
      for (TestReplica replica : replicas) {
        replica.node.flush();
        if (!replica.diskStalled) {
          replica.sync();
          replica.node.flush();
        }
        checkSafety(replica);
      }
      if (inFlight.isEmpty()) {
        return;
      }
      List<Envelope> batch = List.copyOf(inFlight);
      inFlight.clear();
      sent.addAll(batch);
      batch.forEach(envelope -> transmit(envelope, !dropFilter.test(envelope)));
    }
    throw new AssertionError("messages are still in flight after 10000 rounds: " + inFlight);
  }

  void transmit(Envelope envelope, boolean delivered) {
    TestReplica receiver = get(envelope.receiverId());
    if (envelope.payload() instanceof Snapshot snapshot) {
      if (delivered) {
        receiver.receiveSnapshot(envelope.senderId(), snapshot);
      }
      getNode(envelope.senderId()).onSnapshotTransferEnded(receiver.id);
    } else if (delivered) {
      receiver.node.receive(envelope.senderId(), (Message) envelope.payload());
    }
    checkSafety(receiver);
  }

  void runTicks(int tickCount) {
    for (int i = 0; i < tickCount; i++) {
      for (TestReplica replica : replicas) {
        replica.node.tick();
        runUntilIdle();
      }
    }
  }

  void runUntil(BooleanSupplier condition) {
    for (int i = 0; i < 200 && !condition.getAsBoolean(); i++) {
      runTicks(1);
    }
    assertThat(condition.getAsBoolean()).as("the condition holds within 200 ticks").isTrue();
  }

  /** Lets a new leader overwrite the entries that a rollback has lost. */
  void forgetCommittedEntries() {
    committedEntries.clear();
  }

  /** Checks election safety, and that no two replicas commit different entries at one index. */
  void checkSafety(TestReplica replica) {
    RaftNode node = replica.node;
    if (node.isLeader()) {
      int firstLeaderId = leaderByTerm.computeIfAbsent(node.getTerm(), term -> replica.id);
      if (firstLeaderId != replica.id) {
        throw new AssertionError("term " + node.getTerm() + " has two leaders");
      }
    }
    long fromIndex = Math.max(replica.checkedIndex, replica.log.getBaseIndex()) + 1;
    for (long index = fromIndex; index <= node.getCommitIndex(); index++) {
      Entry entry = replica.log.getEntry(index);
      assertThat(entry).isEqualTo(committedEntries.computeIfAbsent(index, _ -> entry));
    }
    replica.checkedIndex = node.getCommitIndex();
    maxCommitIndex = Math.max(maxCommitIndex, node.getCommitIndex());
  }
}
