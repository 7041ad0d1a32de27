package dev.mailrun.replication.group;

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
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.checkpoint.CheckpointInbox;
import dev.mailrun.replication.checkpoint.RetainedCheckpoints;
import dev.mailrun.replication.log.DurableGroupState;
import dev.mailrun.replication.log.GroupLog;
import dev.mailrun.replication.log.MessageCodec;
import dev.mailrun.replication.log.RecordBatch;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.GroupMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The local member of one Raft group: it connects the Raft core to the log and to the peers.
 *
 * <p>A member has state, and then an {@link Applier}, or it is stateless: new, destroyed, waiting
 * for a snapshot, or in a fast-forward. A stateless member remembers where its log ended and votes
 * accordingly, but takes no entries and never leads. The core is rebuilt whenever state comes or
 * goes, once the log has synced the change; until then the member ignores messages.
 */
public final class Group implements RaftHost, RaftLog, RaftMember {
  public final int id;
  public final DurableGroupState durable;
  public final GroupLog log;
  final EntryLoader loader;
  public final RetainedCheckpoints retainedCheckpoints;
  public final CheckpointSender checkpointSender;
  public final CheckpointInbox inbox;
  public final BacklogHandover handover = new BacklogHandover();
  final Refills refills = new Refills();
  public final ApplyDelay applyDelay = new ApplyDelay();

  /** The followers for which the core has asked for a snapshot in this turn. */
  public final List<Integer> requestedSnapshotIds = new ArrayList<>();

  /** The slots in which the member has keys, possibly those of a partial snapshot. */
  public @Nullable SlotRange slots;

  /** Whether the member is being created, split, installed or destroyed. */
  public boolean busy;

  /** Whether the log was damaged, copied or forked when the process started. */
  public boolean hasUnverifiedLog;

  /** Whether a leader, or another voter that is not suspect, has contacted this process. */
  public boolean hasMetTrustedVoter;

  /** The version of the configuration that removed the member, or 0. */
  public long removedVersion;

  public long sizeBytes;

  /** The index that a stateless member has reached in a fast-forward, or 0. */
  public long fastForwardIndex;

  /** By group ID: the slots that become dormant replicas once the whole log is applied. */
  Map<Integer, SlotRange> dormantChildren = Map.of();

  private final HostContext context;
  private @Nullable RaftNode raft;
  private @Nullable Applier applier;
  private @Nullable Runnable onRaftStarted;
  private @Nullable Runnable onIntactSlotsSynced;
  private @Nullable Write lastWrite;
  private boolean restartPending;
  private boolean electable;
  private int reportedLeaderId;
  private int lastKnownLeaderId;
  private long leaderCommitIndex;
  private long lastRepliedReadId;
  private long silentTicks;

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
    this.retainedCheckpoints = new RetainedCheckpoints(context.checkpointFiles);
    this.inbox = new CheckpointInbox(context.settings.apply(), context.getNanoTime());
    this.checkpointSender = new CheckpointSender(context, this, retainedCheckpoints);
    this.storedIndex = log.getBaseIndex();
    this.flushedIndex = storedIndex;
  }

  @Override
  public DurableGroupState getDurableState() {
    return durable;
  }

  @Override
  public @Nullable RaftNode getRaft() {
    return raft;
  }

  public @Nullable Applier getApplier() {
    return applier;
  }

  /** The core's own commit index ends with the local log. */
  public void setLeaderCommitIndex(long index) {
    leaderCommitIndex = index;
  }

  /** Returns whether the member lacks committed entries, or has many of them left to apply. */
  public boolean isLagging() {
    return applier == null ? fastForwardIndex != 0 : applier.isLagging() || lacksCommittedEntries();
  }

  public boolean lacksCommittedEntries() {
    return getLeader() == null && leaderCommitIndex > getLastIndex();
  }

  /**
   * Returns whether a follower is receiving a snapshot, which another leader would have to begin
   * again.
   */
  public boolean isSendingSnapshot() {
    return refills.acceptedTransferCount > 0;
  }

  /** Returns whether this leader sends entries to {@code nodeId} as it appends them. */
  public boolean isFollowerCurrent(int nodeId) {
    return ReplicaStatuses.isCaughtUp(this, nodeId) && getMaxSendIndex(nodeId) == Long.MAX_VALUE;
  }

  /**
   * Returns whether the member has no keys, and no leader or candidate has addressed it for an
   * election timeout. It was destroyed, or was removed from its group before its snapshot arrived.
   */
  public boolean isUnused() {
    return slots == null && !busy && silentTicks > context.settings.raft().maxElectionTicks();
  }

  /** Notes a message that treats this stateless member as part of the group. */
  public void recordContact() {
    silentTicks = 0;
  }

  /** Returns the number of forced recoveries that the member has seen. */
  public int getRecoveryEpoch() {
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
    applier = new Applier(context, this, checkpointSender, inbox, state);
    context.markStatusChanged();
  }

  /**
   * Returns whether a snapshot of {@code snapshotSlots} may replace the state. After a missed
   * split, the log must first record that the new groups never ran here, or they would count as
   * lost.
   */
  boolean prepareForSnapshot(SlotRange snapshotSlots) {
    if (applier != null && !applier.getSlots().equals(snapshotSlots)) {
      durable.onStateDiscarded(applier.getSlots(), applier.getAppliedIndex());
    }
    return !durable.hasUnsyncedIntactSlots();
  }

  /** Makes the member stateless. The caller deletes the keys. */
  public void detachState() {
    if (applier != null) {
      applier.close();
      durable.onStateDiscarded(applier.getSlots(), applier.getAppliedIndex());
      applier = null;
      retainedCheckpoints.releaseUpTo(Long.MAX_VALUE);
      restartRaft();
      context.markStatusChanged();
    }
  }

  /** Runs {@code action} once the log durably shows which slots {@link #detachState} gave up. */
  void runAfterIntactSlotsSync(Runnable action) {
    if (durable.hasUnsyncedIntactSlots()) {
      onIntactSlotsSynced = action;
    } else {
      action.run();
    }
  }

  /** Empties the log of a member without state. */
  void clearLog() {
    durable.resetLog(0, 0);
    durable.setTrust(durable.getTrust()); // An emptied log cannot be confirmed as intact.
    hasUnverifiedLog = false;
    stateGeneration++;
    storedIndex = 0;
    flushedIndex = 0;
    restartRaft();
  }

  /** Stops the core until {@link #restartRaft}. */
  void stopRaft() {
    raft = null;
    restartPending = false;
  }

  /** Stops the core, and starts a new one when all earlier writes are durable. */
  public void restartRaft() {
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
    electable = false;
    raft =
        new RaftNode(
            context.nodeId,
            context.settings.raft(),
            createRestoredState(),
            this,
            this,
            context.environment.random());
    updateAwaitingEvidence();
    updateElectability();
    Runnable action = onRaftStarted;
    onRaftStarted = null;
    if (action != null) {
      action.run();
    }
  }

  /** Leaves the last leader, which may have restarted too, time to finish its own replay. */
  public void onReplayEnd() {
    updateElectability();
    if (raft != null) {
      raft.postponeCampaign();
    }
  }

  /**
   * Lets the core campaign if the member can serve. The last leader does not wait for its election
   * timeout, so a cluster that restarts as a whole gets its balanced leaders back.
   */
  public void updateElectability() {
    if (raft == null) {
      return;
    }
    boolean wasElectable = electable;
    electable = isElectable();
    raft.setElectable(electable);
    // Repeated campaigns would keep two candidates in step, and split every vote.
    if (electable
        && !wasElectable
        && raft.getLeaderId() == 0
        && (durable.getHardState().votedFor() == context.nodeId || isOnlyVoter())) {
      raft.campaign();
    }
  }

  private boolean isElectable() {
    return applier != null
        && !context.shuttingDown
        && !context.replaying
        && (!durable.isSuspect() || context.isSuspectCandidate.test(id));
  }

  /**
   * An only voter needs no answer to win, so nothing else makes it wait for the evidence that its
   * volume was restored from before the group grew.
   */
  public boolean mayHaveUnknownVoters() {
    return durable.isRemounted() && isOnlyVoter();
  }

  public void updateAwaitingEvidence() {
    if (raft != null) {
      raft.setAwaitingEvidence(context.awaitingEvidence && durable.isRemounted());
    }
  }

  /** Trusts a member that is suspect only because its directory was remounted or copied. */
  public void confirmIntact() {
    if (raft != null && durable.isConfirmable()) {
      raft.markTrusted();
    }
    durable.confirmIntact();
    updateElectability();
  }

  /**
   * Returns whether {@code message} shows that the group went on with voters that this only voter
   * does not know. Its log may then differ from theirs even at equal indexes and terms.
   */
  public boolean isSupersededBy(GroupMessage message) {
    boolean isForked = durable.getTrust() == Trust.UNVERIFIED && !durable.isRemounted();
    if (applier == null || !isOnlyVoter() || isForked || applier.hasPendingChange()) {
      return false;
    }
    boolean isFromLeader = message.hasHeartbeat() || message.hasAppend();
    return (isFromLeader && message.getTerm() >= durable.getHardState().term())
        || message.getOutline().getConfigurationVersion()
            > applier.getOutline().getConfigurationVersion();
  }

  /** All dormant replicas start their logs alike, whatever they hold, so none may take entries. */
  public boolean isDormant() {
    return raft != null && raft.getMembership().voters().isEmpty();
  }

  private boolean isOnlyVoter() {
    Membership membership =
        raft != null ? raft.getMembership() : applier != null ? applier.getMembership() : null;
    return membership != null && membership.voters().equals(List.of(context.nodeId));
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

  /** Adds the member's writes to {@code batch}. */
  Write writeTo(RecordBatch batch) {
    observeRaft();
    durable.writeTo(batch);
    lastWrite = new Write();
    return lastWrite;
  }

  /** The member's records in one batch of the write-ahead log. */
  final class Write {
    private final @Nullable RaftNode writer = raft;
    private final long sequence = writer == null ? 0 : writer.beginSync();
    private final boolean syncsIntactSlots = durable.hasUnsyncedIntactSlots();

    /** The batch is in the log. No later batch has begun. */
    void onLogged(boolean awaitsStateFile) {
      if (syncsIntactSlots) {
        durable.onIntactSlotsSynced();
        Runnable action = onIntactSlotsSynced;
        onIntactSlotsSynced = null;
        if (action != null) {
          action.run();
        }
      }
      if (!awaitsStateFile) {
        onSynced();
      } else if (writer != null && writer.equals(raft)) {
        writer.onLogged(sequence);
      }
    }

    /** The batch is in the log, and the state file has its mark if that is required. */
    void onSynced() {
      if (writer != null && writer.equals(raft)) {
        writer.onSynced(sequence);
      } else if (restartPending && !durable.isDirty() && equals(lastWrite)) {
        startRaft();
      }
    }
  }

  /** Takes over the core's commit index and leader. */
  public void observeRaft() {
    if (raft != null && applier != null) {
      durable.advanceCommitIndex(raft.getCommitIndex());
      if (raft.getLeaderId() != reportedLeaderId) {
        reportedLeaderId = raft.getLeaderId();
        context.markStatusChanged();
      }
    }
  }

  public void markLost() {
    if (raft != null) {
      raft.markLost();
    }
    durable.setTrust(Trust.LOST);
  }

  public void tick() {
    silentTicks = slots == null ? silentTicks + 1 : 0;
    loader.tick();
    retainedCheckpoints.releaseUpTo(
        context.checkpointFiles.isDiskSpaceLow() ? Long.MAX_VALUE : log.getBaseIndex());
    checkpointSender.tick();
    refills.tick(this);
    if (raft != null) {
      raft.tick();
    }
    if (raft != null && applier != null) {
      handover.tick(raft, applier.getAppliedIndex());
      applyDelay.tick(raft.isLeader(), raft.getCommitIndex(), applier.getAppliedIndex());
    } else {
      applyDelay.reset();
    }
  }

  /** Lets the election timer run in spite of the leader's messages if it passes {@code test}. */
  public void distrustLeaderIf(IntPredicate test) {
    if (raft != null) {
      lastKnownLeaderId = raft.getLeaderId() == 0 ? lastKnownLeaderId : raft.getLeaderId();
      raft.setDistrustedLeaderId(test.test(lastKnownLeaderId) ? lastKnownLeaderId : 0);
    }
  }

  /** Returns whether a split is committed and not yet applied. Its child may already be running. */
  public boolean hasCommittedSplit() {
    observeRaft();
    return applier != null
        && !log.findEntries(Entry.Type.HOST, applier.getAppliedIndex(), durable.getCommitIndex())
            .isEmpty();
  }

  /** Returns the uncommitted split of a copied log that no leader has adopted, or null. */
  public @Nullable Entry findUncommittedCopiedSplit() {
    observeRaft();
    if (applier == null
        || busy
        || !hasUnverifiedLog
        || !durable.isSuspect()
        || getLeaderId() != 0) {
      return null;
    }
    List<Entry> splits = log.findEntries(Entry.Type.HOST, durable.getCommitIndex(), getLastIndex());
    return splits.isEmpty() ? null : splits.getFirst();
  }

  @Override
  public void onStored(long index) {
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
  public void trimCache(long appliedIndex) {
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

  @Override
  public void send(int nodeId, Message message) {
    GroupMessage.Builder wire = MessageCodec.encode(id, message);
    RaftNode leader = getLeader();
    wire.setToLearner(leader != null && leader.getMembership().learners().contains(nodeId));
    if (wire.hasHeartbeat()) {
      wire.getHeartbeatBuilder().setMinAppliedIndex(checkpointSender.getMinAppliedIndex());
    }
    if (wire.hasVoteRequest()) {
      wire.getVoteRequestBuilder().setTrusted(!durable.isSuspect());
    }
    if (wire.hasHeartbeat() || wire.hasVoteRequest()) {
      wire.setOutline(requireNonNull(applier).getOutline());
    } else if (wire.hasHeartbeatReply()) {
      wire.getHeartbeatReplyBuilder()
          .setAppliedIndex(applier == null ? fastForwardIndex : applier.getAppliedIndex())
          .setUnelectable(!isElectable());
      if (!confirmsNewRead(wire.getHeartbeatReply().getReadId())) {
        context.peers.sendDeferred(nodeId, wire.build());
        return;
      }
    }
    context.peers.send(nodeId, wire.build());
  }

  /** Records the {@code readId} of a heartbeat reply, and returns whether the last one differed. */
  private boolean confirmsNewRead(long readId) {
    boolean isNew = readId != lastRepliedReadId;
    lastRepliedReadId = readId;
    return isNew;
  }

  @Override
  public void saveHardState(HardState state) {
    durable.setHardState(state);
  }

  @Override
  public void requestSnapshot(int nodeId) {
    requestedSnapshotIds.add(nodeId);
  }

  @Override
  public long getMaxSendIndex(int nodeId) {
    long matchIndex = requireNonNull(raft).getMatchIndex(nodeId);
    return checkpointSender.getMaxEntryIndex(
        nodeId, matchIndex, matchIndex + 1 >= log.cache.getFirstIndex());
  }

  @Override
  public boolean hasUnansweredProposals() {
    return applier != null && applier.hasUnansweredProposals();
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
