package dev.mailrun.replication;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Entry;
import dev.mailrun.raft.HardState;
import dev.mailrun.raft.Membership;
import dev.mailrun.raft.Message;
import dev.mailrun.raft.RaftHost;
import dev.mailrun.raft.RaftLog;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.raft.RestoredState;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.GroupMessage;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The local member of one Raft group: it connects the Raft core to the log and to the peers.
 *
 * <p>A member has state, and then an {@link Applier}, or it is stateless: new, destroyed, or
 * waiting for a snapshot. A stateless member remembers where its log ended and votes accordingly,
 * but takes no entries and never leads. The core is rebuilt whenever state comes or goes, once the
 * log has synced the change; until then the member ignores messages.
 */
final class Group implements RaftHost, RaftLog {
  final int id;
  final DurableGroupState durable;
  final GroupLog log;
  final EntryLoader loader;
  final CheckpointHistory checkpointHistory;
  final CheckpointSender checkpointSender;
  final BacklogHandover handover = new BacklogHandover();
  final ApplyDelay applyDelay = new ApplyDelay();

  /** The slots in which the member has keys, possibly those of a partial snapshot. */
  @Nullable SlotRange slots;

  /** Whether the member is being created, split, installed or destroyed. */
  boolean busy;

  /** Whether the log was already suspect when the process started. */
  boolean hasUnverifiedLog;

  /** The version of the configuration that removed the member, or 0. */
  long removedVersion;

  long sizeBytes;

  /** Until this time the member executes every entry, also as a follower. */
  long executeUntilNanos;

  private final HostContext context;
  private @Nullable RaftNode raft;
  private @Nullable Applier applier;
  private @Nullable Runnable onRaftStarted;
  private boolean restartPending;
  private int reportedLeaderId;
  private int lastKnownLeaderId;

  /** The last index that the store covers, and the last one that it covers durably. */
  private long storedIndex;

  private long flushedIndex;
  private int stateGeneration;

  Group(HostContext context, DurableGroupState durable) {
    this.context = context;
    this.id = durable.groupId;
    this.durable = durable;
    this.log = durable.log;
    this.loader = new EntryLoader(context, log);
    this.checkpointHistory = new CheckpointHistory(context.checkpointPages);
    this.checkpointSender = new CheckpointSender(context, this, checkpointHistory);
    this.storedIndex = log.getBaseIndex();
    this.flushedIndex = storedIndex;
    this.executeUntilNanos = context.getNanoTime();
  }

  @Nullable RaftNode getRaft() {
    return raft;
  }

  /** Returns the core if this member leads. */
  @Nullable RaftNode getLeader() {
    return raft != null && raft.isLeader() ? raft : null;
  }

  @Nullable Applier getApplier() {
    return applier;
  }

  /** Returns the number of forced recoveries that the member has seen. */
  int getRecoveryEpoch() {
    return (int)
        Math.max(
            durable.getHardState().term() >> RaftNode.FORCED_TERM_BITS,
            removedVersion >> Applier.VERSION_INDEX_BITS);
  }

  /** Gives the member state that is in the store, and that a restart would find or recreate. */
  void attachState(AppliedState state) {
    durable.alignWith(state);
    stateGeneration++;
    storedIndex = state.getIndex();
    flushedIndex = storedIndex;
    removedVersion = 0;
    restartRaft();
    replaceApplier(state);
  }

  /** Continues from {@code state} with a new state machine and the same Raft core. */
  void replaceApplier(AppliedState state) {
    slots = Records.decodeSlots(state.getSlots());
    busy = false;
    applier = new Applier(context, this, state);
    context.markStatusChanged();
  }

  /** Makes the member stateless. The caller deletes the keys. */
  void detachState() {
    if (applier != null) {
      applier.close();
      durable.onStateDiscarded(applier.getSlots(), applier.getAppliedIndex());
      applier = null;
      checkpointHistory.clear();
      restartRaft();
      context.markStatusChanged();
    }
  }

  /** Empties the log of a member without state. */
  void clearLog() {
    durable.resetLog(0, 0);
    hasUnverifiedLog = false;
    stateGeneration++;
    storedIndex = 0;
    flushedIndex = 0;
    restartRaft();
  }

  /** Stops the core, and starts a new one when all earlier writes are durable. */
  void restartRaft() {
    raft = null;
    restartPending = true;
    durable.markDirty();
    context.requestTurn();
  }

  void setOnRaftStarted(Runnable action) {
    onRaftStarted = action;
  }

  private void startRaft() {
    restartPending = false;
    raft =
        new RaftNode(
            context.nodeId,
            context.settings.raft(),
            createRestoredState(),
            this,
            this,
            context.environment.random());
    updateElectability();
    Runnable action = onRaftStarted;
    onRaftStarted = null;
    if (action != null) {
      action.run();
    }
  }

  /**
   * Lets the core campaign if the member can serve. The last leader does not wait for its election
   * timeout, so a cluster that restarts as a whole gets its balanced leaders back.
   */
  void updateElectability() {
    if (raft == null) {
      return;
    }
    raft.setElectable(isElectable());
    if (isElectable()
        && raft.getLeaderId() == 0
        && (durable.getHardState().votedFor() == context.nodeId
            || raft.getMembership().voters().equals(List.of(context.nodeId)))) {
      raft.campaign();
    }
  }

  private boolean isElectable() {
    return applier != null && !context.shuttingDown && !context.replaying;
  }

  private RestoredState createRestoredState() {
    long lastIndex = log.getLastIndex();
    if (applier == null) {
      return new RestoredState(durable.getHardState(), lastIndex, Membership.EMPTY, List.of());
    }
    long commitIndex = durable.getCommitIndex();
    List<Entry> committedChanges =
        log.findEntries(Entry.Type.MEMBERSHIP, applier.getAppliedIndex(), commitIndex);
    return new RestoredState(
        durable.getHardState(),
        commitIndex,
        committedChanges.isEmpty()
            ? applier.getMembership()
            : Membership.decode(committedChanges.getLast().data()),
        log.findEntries(Entry.Type.MEMBERSHIP, commitIndex, lastIndex));
  }

  /** Adds the member's writes to {@code batch}, and returns what to run once it is durable. */
  Runnable writeTo(RecordBatch batch) {
    observeRaft();
    durable.writeTo(batch);
    RaftNode writer = raft;
    long sequence = writer == null ? 0 : writer.beginSync();
    return () -> {
      if (writer != null && writer.equals(raft)) {
        writer.onSynced(sequence);
      } else if (restartPending && !durable.isDirty()) {
        startRaft();
      }
    };
  }

  /** Takes over the core's commit index and leader. */
  void observeRaft() {
    if (raft != null && applier != null) {
      durable.advanceCommitIndex(raft.getCommitIndex());
      if (raft.getLeaderId() != reportedLeaderId) {
        reportedLeaderId = raft.getLeaderId();
        context.markStatusChanged();
      }
    }
  }

  void markSuspect() {
    if (raft != null) {
      raft.markSuspect();
    } else {
      durable.setSuspect(true);
    }
  }

  void tick() {
    loader.tick();
    checkpointSender.tick();
    if (raft != null) {
      raft.tick();
    }
    if (raft != null && applier != null) {
      handover.tick(raft, applier.getAppliedIndex());
    }
    if (raft != null && raft.isLeader() && applier != null) {
      applyDelay.tick(raft.getCommitIndex(), applier.getAppliedIndex());
    } else {
      applyDelay.reset();
    }
  }

  /** Lets the election timer run in spite of the leader's messages if it passes {@code test}. */
  void distrustLeaderIf(IntPredicate test) {
    if (raft != null) {
      lastKnownLeaderId = raft.getLeaderId() == 0 ? lastKnownLeaderId : raft.getLeaderId();
      raft.setDistrustedLeaderId(test.test(lastKnownLeaderId) ? lastKnownLeaderId : 0);
    }
  }

  /** Returns whether a split is committed and not yet applied. Its child may already be running. */
  boolean hasCommittedSplit() {
    observeRaft();
    return applier != null
        && !log.findEntries(Entry.Type.HOST, applier.getAppliedIndex(), durable.getCommitIndex())
            .isEmpty();
  }

  /** Notes that the store no longer needs the entries up to {@code index}, once it is flushed. */
  void onStored(long index) {
    storedIndex = index;
  }

  /** Returns what to run after a flush that starts now. */
  Runnable beginFlush() {
    long index = storedIndex;
    int generation = stateGeneration;
    return () -> {
      if (generation == stateGeneration) {
        flushedIndex = index;
      }
    };
  }

  long getFlushedIndex() {
    return flushedIndex;
  }

  /** Evicts applied entries. A leader keeps a bounded amount that some follower lacks. */
  void trimCache(long appliedIndex) {
    long unneededIndex = Math.min(appliedIndex, log.getWrittenIndex());
    RaftNode leader = getLeader();
    if (leader != null && log.cache.getFirstIndex() <= unneededIndex) {
      log.cache.evict(unneededIndex, context.settings.log().cachedBytes());
      for (int voterId : leader.getMembership().voters()) {
        if (voterId != context.nodeId) {
          unneededIndex = Math.min(unneededIndex, leader.getMatchIndex(voterId));
        }
      }
      for (int learnerId : leader.getMembership().learners()) {
        unneededIndex = Math.min(unneededIndex, leader.getMatchIndex(learnerId));
      }
    }
    log.cache.evict(unneededIndex, 0);
  }

  GroupMessage.Builder createMessage() {
    return GroupMessage.newBuilder().setGroupId(id).setTerm(durable.getHardState().term());
  }

  @Override
  public void send(int nodeId, Message message) {
    GroupMessage.Builder wire = MessageCodec.encode(id, message);
    RaftNode leader = getLeader();
    wire.setToLearner(leader != null && leader.getMembership().learners().contains(nodeId));
    if (wire.hasHeartbeat() || wire.hasVoteRequest()) {
      wire.setOutline(requireNonNull(applier).getOutline());
    } else if (wire.hasHeartbeatReply() && applier != null) {
      wire.getHeartbeatReplyBuilder()
          .setAppliedIndex(applier.getAppliedIndex())
          .setUnelectable(!isElectable());
    }
    context.peers.send(nodeId, wire.build());
  }

  @Override
  public void saveHardState(HardState state) {
    durable.setHardState(state);
  }

  @Override
  public void requestSnapshot(int nodeId) {
    context.requestedSnapshots.add(new SnapshotSender.Target(this, nodeId));
  }

  @Override
  public long getBaseIndex() {
    return log.getBaseIndex();
  }

  @Override
  public long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return log.getTerm(index);
  }

  @Override
  public List<Entry> getEntries(long fromIndex, int maxBytes) {
    return fromIndex >= log.cache.getFirstIndex()
        ? log.getCachedEntries(fromIndex, maxBytes)
        : loader.takeEntries(fromIndex, maxBytes);
  }

  @Override
  public void append(Entry entry) {
    log.append(entry);
    requireNonNull(applier).onAppended(entry);
  }

  @Override
  public void truncate(long fromIndex) {
    log.truncate(fromIndex);
    requireNonNull(applier).onTruncated(fromIndex);
  }
}
