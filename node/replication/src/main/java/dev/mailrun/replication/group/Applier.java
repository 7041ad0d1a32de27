package dev.mailrun.replication.group;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Entry;
import dev.mailrun.raft.Membership;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.Replica;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.StateMachine;
import dev.mailrun.replication.checkpoint.CheckpointInbox;
import dev.mailrun.replication.log.DurableGroupState;
import dev.mailrun.replication.log.EntryCache;
import dev.mailrun.replication.log.GroupLog;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.Checkpoint;
import dev.mailrun.replication.proto.GroupOutline;
import dev.mailrun.transport.Job;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Drives one instance of a group's state machine: announcements, application and checkpoints. */
public final class Applier implements Replica {
  /** Leaves room for the envelope in a frame of the peer connection. */
  private static final int MAX_COMMAND_BYTES = 15 << 20;

  /** Application pauses at this multiple of the checkpoint size. */
  private static final int MAX_DIRTY_CHECKPOINTS = 4;

  static final int VERSION_INDEX_BITS = 48;

  private final HostContext context;
  private final ReplicationSettings.Apply settings;
  private final RaftMember group;
  private final DurableGroupState durable;
  private final GroupLog log;
  private final SlotRange slots;
  private final ReadQueue reads = new ReadQueue();
  private final CheckpointInbox inbox;
  private final CheckpointWriter checkpoints;
  private final StateMachine machine;
  private Membership membership;
  private GroupOutline outline;
  private long appliedIndex;
  private long announcedIndex;

  /** The first split in the log, or {@link Long#MAX_VALUE}. This instance ends there. */
  private long splitIndex = Long.MAX_VALUE;

  private long executeUntilNanos;
  private long leadingTerm;

  /** One proposal in flight, whose latency stands for that of all, or 0. */
  private long timedIndex;

  private long timedStartNanos;
  private boolean waitingForData;
  private boolean proposalRefused;
  private boolean closed;

  /** Whether uncommitted entries are applied too. No checkpoint may then be written. */
  private boolean applyingWholeLog;

  /** The checkpoint in flight is the leader's, so the state machine is out of date. */
  private boolean reloadPending;

  private final long ancestorTerm;
  private final long ancestorIndex;

  Applier(
      HostContext context,
      RaftMember group,
      CheckpointSender sender,
      CheckpointInbox inbox,
      AppliedState state) {
    this.context = context;
    this.settings = context.settings.apply();
    this.group = group;
    durable = group.getDurableState();
    log = durable.log;
    executeUntilNanos = context.getNanoTime();
    slots = Records.decodeSlots(state.getSlots());
    membership = Membership.decode(state.getMembership());
    outline =
        GroupOutline.newBuilder()
            .setSlots(state.getSlots())
            .setConfigurationVersion(state.getConfigurationVersion())
            .build();
    appliedIndex = state.getIndex();
    ancestorTerm = state.getAncestorTerm();
    ancestorIndex = state.getAncestorIndex();
    announcedIndex = appliedIndex;
    checkpoints = new CheckpointWriter(context, durable.groupId, sender, appliedIndex);
    this.inbox = inbox;
    for (long index = appliedIndex + 1; index <= log.getLastIndex(); index++) {
      trackEntry(log.cache.getEntry(index));
    }
    machine = context.factory.create(this, state.getMetadata());
  }

  /**
   * Returns the version of the configuration that {@code entry} starts. A forced configuration
   * outranks those that the lost replicas may have committed at higher indexes.
   */
  static long computeConfigurationVersion(Entry entry) {
    return ((entry.term() >> RaftNode.FORCED_TERM_BITS) << VERSION_INDEX_BITS) | entry.index();
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public long getAncestorTerm() {
    return membership.voters().isEmpty() ? ancestorTerm : 0;
  }

  public long getAncestorIndex() {
    return membership.voters().isEmpty() ? ancestorIndex : 0;
  }

  public Membership getMembership() {
    return membership;
  }

  @Override
  public List<Integer> listOtherVoterIds() {
    List<Integer> voterIds = new ArrayList<>(membership.voters());
    voterIds.remove(Integer.valueOf(context.nodeId));
    return voterIds;
  }

  public GroupOutline getOutline() {
    return outline;
  }

  /** Returns whether the log holds a membership change or a split that is not applied. */
  public boolean hasPendingChange() {
    RaftNode raft = group.getRaft();
    return splitIndex != Long.MAX_VALUE
        || (raft != null
            && !(raft.isMembershipCommitted() && raft.getMembership().equals(membership)));
  }

  /** Returns whether so much is committed and unapplied that a follower should take no more. */
  public boolean isBacklogged() {
    return getBacklogBytes() > 2 * settings.maxBacklogBytes();
  }

  /** Returns whether more is committed and unapplied than a follower that keeps up ever has. */
  public boolean isLagging() {
    return getBacklogBytes() > settings.maxBacklogBytes();
  }

  /** Returns the size of the entries that are committed and not applied. */
  private long getBacklogBytes() {
    EntryCache cache = log.cache;
    long commitIndex = Math.max(appliedIndex, durable.getCommitIndex());
    return cache.getBytesAfter(appliedIndex) - cache.getBytesAfter(commitIndex);
  }

  void onAppended(Entry entry) {
    trackEntry(entry);
    if (entry.type() == Entry.Type.COMMAND) {
      machine.onCommandLogged();
    }
  }

  private void trackEntry(Entry entry) {
    if (entry.type() == Entry.Type.HOST || entry.type() == Entry.Type.MEMBERSHIP) {
      inbox.requireExecution(entry.index());
    }
    if (entry.type() == Entry.Type.HOST) {
      splitIndex = Math.min(splitIndex, entry.index());
    }
  }

  void onTruncated(long fromIndex) {
    machine.onTruncate(fromIndex);
    announcedIndex = Math.min(announcedIndex, fromIndex - 1);
    if (splitIndex >= fromIndex) {
      splitIndex = Long.MAX_VALUE;
    }
  }

  /** Tells the state machine of a change of leadership, and completes the reads that are ready. */
  public void updateLeadership() {
    if (leadingTerm != 0 && getCurrentLeader() == null) {
      endLeadership();
    }
    RaftNode leader = group.getLeader();
    if (closed || leader == null) {
      return;
    }
    if (leadingTerm == 0
        && appliedIndex >= leader.getLeaderFirstIndex()
        && context.mayServe.test(getGroupId())) {
      leadingTerm = leader.getTerm();
      machine.onLeadershipStart(leadingTerm);
    }
    reads.advance(leader, appliedIndex);
    if (proposalRefused && acceptsProposal(leader)) {
      proposalRefused = false;
      context.requestTurn();
    }
  }

  private void endLeadership() {
    leadingTerm = 0;
    timedIndex = 0;
    machine.onLeadershipEnd();
    reads.failAll();
  }

  /** Returns the core if it still leads the term that the state machine was told of. */
  private @Nullable RaftNode getCurrentLeader() {
    RaftNode leader = group.getLeader();
    return leader != null && leader.getTerm() == leadingTerm ? leader : null;
  }

  public boolean hasUnansweredProposals() {
    return leadingTerm != 0 && appliedIndex < log.getLastIndex();
  }

  /** Returns whether a read was confirmed without a message, as in a group of one voter. */
  public boolean hasConfirmedRead() {
    RaftNode leader = getCurrentLeader();
    return leader != null && reads.hasConfirmedRead(leader);
  }

  public void announceEntries() {
    EntryCache cache = log.cache;
    long lastIndex = Math.min(getExecutionLimit(), Math.min(cache.getLastIndex(), splitIndex - 1));
    long windowBytes = getAnnounceWindowBytes();
    while (announcedIndex < lastIndex
        && cache.getBytesAfter(appliedIndex) - cache.getBytesAfter(announcedIndex) < windowBytes
        && (announcedIndex <= appliedIndex || machine.canPrefetch())) {
      Entry entry = cache.getEntry(++announcedIndex);
      if (entry.type() == Entry.Type.COMMAND) {
        machine.onAppend(entry.index(), entry.term(), entry.data());
      }
    }
  }

  /** Reads for announced entries share one queue, in which a follower must not delay a leader. */
  private long getAnnounceWindowBytes() {
    if (!followsCheckpoints() && !context.replaying) {
      return settings.announceBytes();
    }
    return settings.announceBytes() / (isLagging() ? 4 : 16);
  }

  private boolean isNextEntryReady() {
    return appliedIndex < Math.min(getExecutionLimit(), getApplicableIndex());
  }

  /** Only logged entries are applied, so the store is never ahead of the log. */
  private long getApplicableIndex() {
    if (applyingWholeLog && !closed) {
      return Math.min(log.getLastIndex(), splitIndex - 1);
    }
    RaftNode raft = group.getRaft();
    return closed || raft == null ? 0 : Math.min(raft.getCommitIndex(), raft.getLoggedIndex());
  }

  private long getExecutionLimit() {
    if (closed || reloadPending) {
      return 0;
    }
    return followsCheckpoints() ? inbox.getExecutionLimit() : Long.MAX_VALUE;
  }

  private boolean followsCheckpoints() {
    int leaderId = group.getLeaderId();
    return machine instanceof StateMachine.Reloadable
        && leaderId != 0
        && leaderId != context.nodeId;
  }

  public void onCheckpoint(Checkpoint checkpoint) {
    if (followsCheckpoints()) {
      inbox.add(checkpoint);
    }
  }

  /** Returns the next checkpoint of the leader, if the store holds exactly its predecessors. */
  public @Nullable Checkpoint findStorableCheckpoint() {
    return followsCheckpoints()
            && !closed
            && !checkpoints.isWriting()
            && checkpoints.getIndex() == appliedIndex
        ? inbox.findNext(appliedIndex)
        : null;
  }

  /** Stores the leader's next checkpoints if they fit, or else chooses entries to execute. */
  public void followCheckpoints() {
    long applicableIndex = getApplicableIndex();
    if (!followsCheckpoints() || reloadPending || applicableIndex < appliedIndex) {
      return;
    }
    Checkpoint next = inbox.findNext(appliedIndex);
    // A follower that is catching up stores its queued checkpoints first.
    if (next == null && context.getNanoTime() - executeUntilNanos < 0) {
      inbox.requireExecution(log.getLastIndex());
    }
    if (next != null && checkpoints.getIndex() < appliedIndex) {
      checkpoints.requestCheckpoint();
    } else if (next == null || next.getIndex() > applicableIndex) {
      EntryCache cache = log.cache;
      long backlogBytes = cache.getBytesAfter(appliedIndex) - cache.getBytesAfter(applicableIndex);
      inbox.limitBacklog(appliedIndex, applicableIndex, backlogBytes, context.getNanoTime());
    } else if (!checkpoints.isWriting()) {
      adoptCheckpoints(
          inbox.takeConsecutive(
              later -> later.getIndex() <= applicableIndex, context.getNanoTime()));
    }
  }

  /** Makes a follower execute the entries up to {@code index}, instead of awaiting checkpoints. */
  public void requireExecution(long index) {
    inbox.requireExecution(index);
  }

  /** Makes a follower execute every entry that arrives before {@code endNanos}. */
  public void executeUntil(long endNanos) {
    executeUntilNanos = endNanos - executeUntilNanos > 0 ? endNanos : executeUntilNanos;
  }

  public boolean prepareLeadership() {
    return machine.prepareLeadership();
  }

  private void adoptCheckpoints(List<Checkpoint> consecutive) {
    Checkpoint last = consecutive.getLast();
    if (log.getTerm(last.getIndex()) == last.getTerm()) {
      reloadPending = true;
      AppliedState state = describeState(last.getIndex(), last.getMetadata());
      checkpoints.writeReceived(consecutive, state, () -> reloadMachine(state));
    }
  }

  private void reloadMachine(AppliedState state) {
    if (!closed) {
      appliedIndex = state.getIndex();
      announcedIndex = appliedIndex;
      reloadPending = false;
      waitingForData = false;
      group.onStored(appliedIndex);
      ((StateMachine.Reloadable) machine).reload(state.getMetadata());
    }
  }

  /** Returns the next entry other than a split, announced, if it can be applied now. */
  private @Nullable Entry findApplicableEntry() {
    if (!isNextEntryReady()
        || waitingForData
        || appliedIndex + 1 == splitIndex
        || (machine.getDirtyBytes() > MAX_DIRTY_CHECKPOINTS * settings.checkpointBytes()
            && !applyingWholeLog)) {
      return null;
    }
    announceEntries();
    return log.cache.getEntry(appliedIndex + 1);
  }

  /** Returns the job of the next entry, if any. {@link #finishApplyJob} must follow if it runs. */
  public @Nullable Job createApplyJob() {
    Entry entry = findApplicableEntry();
    return entry != null && entry.type() == Entry.Type.COMMAND ? machine.createApplyJob() : null;
  }

  /** Applies the rest of the entry whose job has run, and returns its size. */
  public int finishApplyJob() {
    int sizeBytes = applyEntry(log.cache.getEntry(appliedIndex + 1));
    if (sizeBytes == 0) {
      throw new IllegalStateException(
          "Group " + getGroupId() + " did not finish the entry after " + appliedIndex);
    }
    return sizeBytes;
  }

  /** Applies one entry other than a split. Returns its size, or 0 if none can be applied now. */
  public int applyNextEntry() {
    Entry entry = findApplicableEntry();
    return entry == null ? 0 : applyEntry(entry);
  }

  private int applyEntry(Entry entry) {
    if (entry.type() == Entry.Type.COMMAND) {
      // Set first, because the state machine may call resumeApply before it returns.
      waitingForData = true;
      if (!machine.apply(entry.index(), entry.term(), entry.data())) {
        return 0;
      }
      waitingForData = false;
    } else if (entry.type() == Entry.Type.MEMBERSHIP) {
      membership = Membership.decode(entry.data());
      outline =
          outline.toBuilder().setConfigurationVersion(computeConfigurationVersion(entry)).build();
      // A new learner declines a snapshot whose membership lacks it.
      checkpoints.requestCheckpoint();
      context.markStatusChanged();
    }
    if (++appliedIndex == timedIndex) {
      timedIndex = 0;
      context.catchUpPacer.recordProposal(context.getNanoTime() - timedStartNanos);
    }
    return entry.getSizeBytes();
  }

  /** Returns the split that is next to be applied, if {@link #drainState} may be called. */
  public @Nullable Entry getReadySplit() {
    return appliedIndex + 1 == splitIndex && isNextEntryReady() && !checkpoints.isWriting()
        ? log.cache.getEntry(splitIndex)
        : null;
  }

  /** Treats the log up to its first split as committed. The Raft core must have been stopped. */
  void applyWholeLog() {
    applyingWholeLog = true;
    context.requestTurn();
  }

  /** Returns whether {@link #applyWholeLog} has finished, and {@link #drainState} may be called. */
  public boolean hasAppliedWholeLog() {
    return applyingWholeLog
        && !closed
        && !checkpoints.isWriting()
        && appliedIndex >= getApplicableIndex();
  }

  public boolean isCheckpointDue(long nowNanos) {
    return !closed
        && !applyingWholeLog
        && checkpoints.isDue(appliedIndex, machine.getDirtyBytes(), nowNanos);
  }

  public void startCheckpoint() {
    WriteBatch batch = new WriteBatch();
    AppliedState state = drainState(batch);
    boolean hasFollowers =
        leadingTerm != 0
            && machine instanceof StateMachine.Reloadable
            && membership.getMembers().size() > 1;
    checkpoints.writeLocal(
        batch,
        state,
        hasFollowers,
        () -> {
          if (!closed) {
            group.onStored(state.getIndex());
            machine.onWritesStored();
          }
        });
  }

  /** Moves the state machine's changes to {@code batch}, and describes the resulting state. */
  AppliedState drainState(WriteBatch batch) {
    return describeState(appliedIndex, machine.drainWrites(batch));
  }

  private AppliedState describeState(long index, ByteString metadata) {
    return AppliedState.newBuilder()
        .setMetadata(metadata)
        .setIndex(index)
        .setTerm(log.getTerm(index))
        .setSlots(outline.getSlots())
        .setMembership(membership.encode())
        .setAncestorTerm(getAncestorTerm())
        .setAncestorIndex(getAncestorIndex())
        .setConfigurationVersion(outline.getConfigurationVersion())
        .build();
  }

  public void checkpointAndClose() {
    // Until the core starts, the log may lack the state's index, which only a start record allows.
    if (!closed && !checkpoints.isWriting() && group.getRaft() != null) {
      startCheckpoint();
    }
    close();
  }

  public void close() {
    if (!closed) {
      closed = true;
      if (leadingTerm != 0) {
        endLeadership();
      }
      machine.close();
    }
  }

  @Override
  public int getGroupId() {
    return durable.groupId;
  }

  @Override
  public SlotRange getSlots() {
    return slots;
  }

  @Override
  public long getTerm() {
    return durable.getHardState().term();
  }

  @Override
  public int getLeaderNodeId() {
    RaftNode raft = group.getRaft();
    return raft == null ? 0 : raft.getExpectedLeaderId();
  }

  @Override
  public long propose(ByteString data) {
    if (data.isEmpty() || data.size() > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "a command has %d bytes; expected 1 to %d".formatted(data.size(), MAX_COMMAND_BYTES));
    }
    RaftNode leader = getCurrentLeader();
    if (leader == null || !acceptsProposal(leader)) {
      proposalRefused = true;
      return 0;
    }
    context.requestTurn();
    long index = leader.propose(Entry.Type.COMMAND, data);
    if (timedIndex == 0) {
      timedIndex = index;
      timedStartNanos = context.getNanoTime();
    }
    return index;
  }

  private boolean acceptsProposal(RaftNode leader) {
    return leader.canPropose()
        && splitIndex == Long.MAX_VALUE
        && log.cache.getBytesAfter(appliedIndex) < settings.maxBacklogBytes();
  }

  @Override
  public boolean hasDiskSpace() {
    RaftNode leader = group.getLeader();
    return leader == null || context.peers.hasQuorumWithSpace(leader);
  }

  @Override
  public boolean isIsolated() {
    RaftNode leader = group.getLeader();
    return leader != null && leader.isIsolated();
  }

  @Override
  public void confirmRead(ReadCallback callback) {
    RaftNode leader = getCurrentLeader();
    if (leader == null) {
      context.environment.loop().execute(() -> callback.onRead(false));
    } else {
      reads.add(leader.requestRead(), callback);
      context.requestTurn();
    }
  }

  @Override
  public void resumeApply() {
    waitingForData = false;
    context.requestPartialTurn();
  }

  @Override
  public void requestCheckpoint() {
    checkpoints.requestCheckpoint();
    context.requestTurn();
  }
}
