package dev.mailrun.raft;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;

/** A node with a host whose disk keeps only synced writes. */
final class TestReplica implements RaftHost {
  /** The durable state of a replica. {@code baseMembership} is that at the log's base index. */
  record DiskImage(HardState hardState, MemoryLog log, Membership baseMembership) {
    static DiskImage createEmpty() {
      return new DiskImage(new HardState(0, 0, Trust.LOST), new MemoryLog(0, 0), Membership.EMPTY);
    }

    DiskImage withTrust(Trust trust) {
      return new DiskImage(hardState.withTrust(trust), log, baseMembership);
    }
  }

  private record PendingSync(long sequence, DiskImage image) {}

  final int id;
  RaftNode node;
  MemoryLog log;
  DiskImage disk;
  boolean diskStalled;
  long checkedIndex;

  private final TestGroup group;
  private final ArrayDeque<PendingSync> pendingSyncs = new ArrayDeque<>();
  private PendingSync lastLoggedSync;
  private DiskImage syncedDisk;
  private HardState hardState;
  private Membership baseMembership;

  TestReplica(TestGroup group, int id, DiskImage image) {
    this.group = group;
    this.id = id;
    restart(image);
  }

  void restart() {
    restart(disk);
  }

  void restart(DiskImage image) {
    disk = image;
    syncedDisk = image;
    log = image.log().copy();
    hardState = image.hardState();
    baseMembership = image.baseMembership();
    checkedIndex = 0;
    pendingSyncs.clear();
    lastLoggedSync = null;
    List<Entry> membershipEntries =
        log.getEntriesAfter(log.getBaseIndex()).stream()
            .filter(entry -> entry.type() == Entry.Type.MEMBERSHIP)
            .toList();
    RestoredState restored =
        new RestoredState(hardState, log.getBaseIndex(), baseMembership, membershipEntries);
    SplittableRandom random = group.random.split();
    node = new RaftNode(id, TestGroup.SETTINGS, restored, log, this, random);
  }

  long propose(String command) {
    return node.propose(Entry.Type.COMMAND, ByteString.copyFromUtf8(command));
  }

  List<String> getCommittedCommands() {
    return log.getEntriesAfter(log.getBaseIndex()).stream()
        .filter(entry -> entry.index() <= node.getCommitIndex())
        .filter(entry -> entry.type() == Entry.Type.COMMAND)
        .map(entry -> entry.data().toStringUtf8())
        .toList();
  }

  void beginSync() {
    DiskImage image = new DiskImage(hardState, log.copy(), baseMembership);
    pendingSyncs.add(new PendingSync(node.beginSync(), image));
  }

  /** Makes the oldest write survive a restart, but not {@link #rollBackLoggedWrites}. */
  void completeLogWrite() {
    PendingSync sync = pendingSyncs.poll();
    if (sync != null) {
      disk = sync.image();
      lastLoggedSync = sync;
      node.onLogged(sync.sequence());
    }
  }

  void completeSync() {
    PendingSync sync = lastLoggedSync == null ? pendingSyncs.poll() : lastLoggedSync;
    lastLoggedSync = null;
    if (sync != null) {
      disk = sync.image();
      syncedDisk = disk;
      node.onSynced(sync.sequence());
    }
  }

  /** Restarts as a trusted replica without the writes that were logged but not synced. */
  void rollBackLoggedWrites() {
    restart(syncedDisk);
  }

  void sync() {
    beginSync();
    while (!pendingSyncs.isEmpty()) {
      completeSync();
    }
  }

  void compact() {
    baseMembership = getCommittedMembership();
    log.compact(node.getCommitIndex());
  }

  Membership getCommittedMembership() {
    Membership membership = baseMembership;
    for (Entry entry : log.getEntriesAfter(log.getBaseIndex())) {
      if (entry.index() <= node.getCommitIndex() && entry.type() == Entry.Type.MEMBERSHIP) {
        membership = Membership.decode(entry.data());
      }
    }
    return membership;
  }

  void receiveSnapshot(int leaderId, TestGroup.Snapshot snapshot) {
    if (!node.offerSnapshot(leaderId, snapshot.leaderTerm(), snapshot.index(), snapshot.term())) {
      return;
    }
    MemoryLog emptyLog = new MemoryLog(snapshot.index(), snapshot.term());
    restart(new DiskImage(hardState, emptyLog, snapshot.membership()));
  }

  @Override
  public void send(int nodeId, Message message) {
    group.inFlight.add(new TestGroup.Envelope(id, nodeId, message));
  }

  @Override
  public long getMaxSendIndex(int nodeId) {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean hasUnansweredProposals() {
    return false;
  }

  @Override
  public void saveHardState(HardState state) {
    hardState = state;
  }

  @Override
  public void requestSnapshot(int nodeId) {
    long index = node.getCommitIndex();
    TestGroup.Snapshot snapshot =
        new TestGroup.Snapshot(node.getTerm(), index, log.getTerm(index), getCommittedMembership());
    group.inFlight.add(new TestGroup.Envelope(id, nodeId, snapshot));
  }
}
