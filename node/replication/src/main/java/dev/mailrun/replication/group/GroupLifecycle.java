package dev.mailrun.replication.group;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Entry;
import dev.mailrun.raft.Membership;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.MissedChildren;
import dev.mailrun.replication.log.DurableGroupState;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.ReplicaRecord;
import dev.mailrun.replication.proto.Split;
import dev.mailrun.replication.recovery.HostRecovery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, splits and destroys the members of a node. Each operation writes the store first, in an
 * order that leaves a state which {@link HostRecovery} accepts after a crash at any point.
 */
public final class GroupLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLifecycle.class);

  /** A recreated group starts at an index that the lost one cannot have reached. */
  private static final int RECOVERY_INDEX_BITS = 32;

  private final HostContext context;
  private final GroupTable groups;
  private final LogTruncator truncator;
  private final IntConsumer onGroupStarted;

  /** {@code onGroupStarted} receives the ID of a new group that has begun to handle messages. */
  public GroupLifecycle(
      HostContext context, GroupTable groups, LogTruncator truncator, IntConsumer onGroupStarted) {
    this.context = context;
    this.groups = groups;
    this.truncator = truncator;
    this.onGroupStarted = onGroupStarted;
  }

  public void restore(HostRecovery.RecoveredGroup recovered) {
    Group group = addGroup(recovered.durable());
    ReplicaRecord record = recovered.record();
    group.removedVersion = record.getRemovedVersion();
    group.hasUnverifiedLog = group.durable.isSuspect() && !group.durable.isRemounted();
    if (record.hasState()) {
      group.attachState(record.getState());
    } else if (recovered.awaitsSplit()) {
      group.busy = true;
    } else {
      group.restartRaft();
      if (record.hasPartialSlots()) {
        group.slots = Records.decodeSlots(record.getPartialSlots());
        discardState(group, null, () -> {});
      }
    }
  }

  /** Adds a member for a group that a peer says this node belongs to. */
  public void addStatelessGroup(int groupId, SlotRange slots) {
    boolean neverHosted =
        groups.values().stream().anyMatch(group -> group.durable.provesNeverHosted(slots));
    Trust trust = context.peers.ledger.getStatelessTrust(neverHosted);
    // A disk that never hosted the group leaves only a doubt that the operator can end.
    var durable = new DurableGroupState(groupId, neverHosted ? Trust.TRUSTED : trust);
    durable.lowerTrust(trust);
    Group group = addGroup(durable);
    group.setOnRaftStarted(() -> onGroupStarted.accept(groupId));
    group.restartRaft();
  }

  private Group addGroup(DurableGroupState durable) {
    Group group = new Group(context, durable);
    groups.add(group);
    return group;
  }

  /** Creates a group whose log supersedes every log of a lower {@code recoveryEpoch}. */
  public void bootstrap(
      int groupId, SlotRange slots, List<Integer> voters, ByteString metadata, int recoveryEpoch) {
    Group existing = groups.get(groupId);
    boolean used =
        existing != null
            && (existing.busy
                || existing.getApplier() != null
                || (existing.getLastIndex() > 0 && existing.getRecoveryEpoch() >= recoveryEpoch));
    if (used || groups.isOccupied(slots, groupId)) {
      return;
    }
    // The operator has accepted the loss of a group that is recreated.
    Trust trust = recoveryEpoch > 0 ? Trust.TRUSTED : context.peers.ledger.trustBootstrap();
    Group group = existing != null ? existing : addGroup(new DurableGroupState(groupId, trust));
    group.busy = true;
    group.slots = slots;
    if (trust.compareTo(group.durable.getTrust()) < 0) {
      // A peer's message arrived first and created the member.
      group.durable.setTrust(trust);
      group.restartRaft();
    }
    var start =
        new Entry(
            ((long) recoveryEpoch << RECOVERY_INDEX_BITS) + Records.INITIAL_VERSION,
            ((long) recoveryEpoch << RaftNode.FORCED_TERM_BITS) + Records.INITIAL_VERSION,
            Entry.Type.MEMBERSHIP,
            Membership.ofVoters(voters).encode());
    AppliedState state =
        AppliedState.newBuilder()
            .setIndex(start.index())
            .setTerm(start.term())
            .setConfigurationVersion(Applier.computeConfigurationVersion(start))
            .setSlots(Records.encodeSlots(slots))
            .setMembership(start.data())
            .setMetadata(metadata)
            .build();
    installState(group, state, () -> prepareStart(group, voters.getFirst() == context.nodeId));
  }

  /** Makes the keys in the member's slots its state. The log follows once that is durable. */
  public void installState(Group group, AppliedState state, Runnable onInstalled) {
    WriteBatch batch =
        Records.putReplica(new WriteBatch(), group.id, createStartRecord(group, state));
    context.writeStore(
        store -> store.write(batch),
        () ->
            truncator.requestFlush(
                () -> {
                  group.attachState(state);
                  onInstalled.run();
                }));
  }

  public ReplicaRecord createStartRecord(Group group, AppliedState state) {
    return ReplicaRecord.newBuilder()
        .setState(state)
        .setStartsLog(true)
        .setIncarnationId(context.peers.ledger.getOwnMark().getIncarnationId())
        .setSuspect(group.durable.isSuspect())
        .setUnverified(group.durable.getTrust() == Trust.UNVERIFIED)
        .build();
  }

  private void prepareStart(Group group, boolean campaign) {
    group.setOnRaftStarted(
        () -> {
          if (campaign) {
            requireNonNull(group.getRaft()).campaign();
          }
          onGroupStarted.accept(group.id);
        });
  }

  /**
   * Writes the parent's changes and the records of both halves in one batch. Nothing waits for a
   * flush: the log learns that the split is committed no later than it takes a record of the child,
   * so after a crash the parent applies the split again without a leader.
   */
  public void applySplit(Group parent, Applier applier, Entry entry) {
    Split split = Records.parse(Split.parser(), entry.data());
    SlotRange slots = applier.getSlots();
    Group child = prepareChild(parent, split.getNewGroupId(), entry.index());
    RaftNode leader = parent.getLeader();
    if (leader != null) {
      leader.requestHeartbeat();
    }
    parent.busy = true;
    parent.durable.markDirty();

    WriteBatch batch = new WriteBatch();
    AppliedState.Builder state =
        applier.drainState(batch).toBuilder()
            .setIndex(entry.index())
            .setTerm(entry.term())
            .setConfigurationVersion(Applier.computeConfigurationVersion(entry));
    applier.close();
    AppliedState lower = withSlots(state, slots.firstSlot(), split.getSplitSlot());
    AppliedState upper =
        withSlots(Records.startChildState(state, split), split.getSplitSlot(), slots.endSlot());
    Records.putReplica(batch, parent.id, ReplicaRecord.newBuilder().setState(lower).build());
    Records.putReplica(batch, child.id, createStartRecord(child, upper));
    context.writeStore(
        store -> {
          batch.compressRecords();
          store.write(batch);
        },
        () -> {
          LOG.info("Split group {} from {} at slot {}", child.id, parent.id, split.getSplitSlot());
          parent.onStored(entry.index());
          parent.replaceApplier(lower);
          child.attachState(upper);
          prepareStart(child, leader != null && !split.getDormant());
        });
  }

  /**
   * Returns whether a snapshot of {@code slots} may replace the state of {@code group} now. Its
   * other slots must first become dormant replicas.
   */
  public boolean prepareForSnapshot(Group group, SlotRange slots) {
    MissedChildren finder = context.missedChildren;
    Map<Integer, SlotRange> children =
        finder == null ? Map.of() : finder.findBeforeSnapshot(group.id, slots.endSlot());
    return children != null
        && !tryPreserveMissedChildren(group, children)
        && group.prepareForSnapshot(slots);
  }

  /**
   * Starts to discard the state of {@code parent}, except for the slots of {@code children}.
   * Returns false, and changes nothing, if there are none.
   *
   * <p>The last acknowledged entries may lie beyond the known commit index, so the whole log is
   * applied first, as in a forced recovery. The parent itself never stores or serves the result.
   */
  private boolean tryPreserveMissedChildren(Group parent, Map<Integer, SlotRange> children) {
    if (children.isEmpty()) {
      return false;
    }
    parent.dormantChildren = children;
    parent.busy = true;
    parent.stopRaft();
    requireNonNull(parent.getApplier()).applyWholeLog();
    return true;
  }

  /** The parent stays visible until its children are, so that a recovery finds one of them. */
  public void storeDormantChildren(Group parent, Applier applier) {
    WriteBatch batch = new WriteBatch();
    AppliedState.Builder state = Records.createDormantState(applier.drainState(batch).toBuilder());
    applier.close();
    Map<Group, AppliedState> statesByChild = new LinkedHashMap<>();
    int endSlot = applier.getSlots().endSlot();
    for (Map.Entry<Integer, SlotRange> entry : parent.dormantChildren.entrySet()) {
      Group child = prepareChild(parent, entry.getKey(), parent.getLastIndex() + 1);
      SlotRange slots = entry.getValue();
      AppliedState childState = withSlots(state, slots.firstSlot(), slots.endSlot());
      Records.putReplica(batch, child.id, createStartRecord(child, childState));
      statesByChild.put(child, childState);
      endSlot = Math.min(endSlot, slots.firstSlot());
    }
    var ownSlots = new SlotRange(applier.getSlots().firstSlot(), endSlot);
    Records.putReplica(batch, parent.id, createStatelessRecord(parent, ownSlots));
    Runnable onFlushed =
        () -> {
          LOG.info("Kept groups {} of group {}", parent.dormantChildren.keySet(), parent.id);
          parent.slots = ownSlots;
          discardState(parent, null, () -> truncator.requestFlush(() -> {}));
          statesByChild.forEach(Group::attachState);
        };
    context.writeStore(
        store -> {
          batch.compressRecords();
          store.write(batch);
        },
        () -> truncator.requestFlush(onFlushed));
  }

  private Group prepareChild(Group parent, int childId, long splitIndex) {
    Group child = groups.get(childId);
    if (child == null) {
      child = addGroup(parent.durable.createChild(childId, splitIndex));
    } else if (child.slots != null) {
      throw new IllegalStateException(
          "group %d splits into group %d, which holds %s"
              .formatted(parent.id, childId, child.slots));
    }
    child.busy = true;
    return child;
  }

  private static AppliedState withSlots(AppliedState.Builder state, int firstSlot, int endSlot) {
    return state.setSlots(Records.encodeSlots(new SlotRange(firstSlot, endSlot))).build();
  }

  public boolean destroy(Group group, long configurationVersion) {
    Applier applier = group.getApplier();
    if (applier == null || group.busy || group.hasCommittedSplit()) {
      return false;
    }
    long knownVersion = applier.getOutline().getConfigurationVersion();
    if (knownVersion > configurationVersion && applier.getMembership().contains(context.nodeId)) {
      return false;
    }
    LOG.info("Destroying the replica of group {}", group.id);
    group.removedVersion = Math.max(configurationVersion, knownVersion);
    MissedChildren finder = context.missedChildren;
    if (finder == null || !tryPreserveMissedChildren(group, finder.findBeforeRemoval(group.id))) {
      // Without the log's record of the slots, the groups of a missed split would count as lost.
      group.detachState();
      group.busy = true;
      group.runAfterIntactSlotsSync(
          () -> discardState(group, null, () -> truncator.requestFlush(() -> {})));
    }
    return true;
  }

  /**
   * Makes a suspect member start again from a snapshot. A copy that cannot win the election may
   * hold committed entries that the leader lacks.
   */
  public void resetMember(Group group) {
    if (group.busy || group.hasCommittedSplit()) {
      return;
    }
    LOG.info("Discarding the suspect state of group {}", group.id);
    group.removedVersion = 0;
    Runnable onFlushed =
        () -> {
          group.clearLog();
          group.busy = false;
        };
    discardState(group, null, () -> truncator.requestFlush(onFlushed));
    group.busy = true;
  }

  /**
   * Deletes the member's keys. Its record names their slots until they are gone.
   *
   * @param snapshotSlots the slots that a snapshot is about to fill, for which the member stays
   *     busy; null to release all slots
   */
  public void discardState(Group group, @Nullable SlotRange snapshotSlots, Runnable onDiscarded) {
    SlotRange oldSlots = group.slots;
    long lastIndex = group.getLastIndex();
    group.detachState();
    group.slots = snapshotSlots;
    group.busy = snapshotSlots != null;
    WriteBatch before = createStatelessBatch(group, oldSlots);
    WriteBatch after = createStatelessBatch(group, snapshotSlots);
    context.writeStore(
        store -> {
          if (oldSlots != null) {
            store.write(before);
            store.deleteSlots(oldSlots);
          }
          store.write(after);
        },
        () -> {
          group.onStored(lastIndex);
          group.log.cache.evict(group.log.getWrittenIndex(), 0);
          onDiscarded.run();
        });
  }

  private static WriteBatch createStatelessBatch(Group group, @Nullable SlotRange partialSlots) {
    return Records.putReplica(
        new WriteBatch(), group.id, createStatelessRecord(group, partialSlots));
  }

  private static ReplicaRecord createStatelessRecord(
      Group group, @Nullable SlotRange partialSlots) {
    ReplicaRecord.Builder record =
        ReplicaRecord.newBuilder()
            .setDiscardedIndex(group.getLastIndex())
            .setRemovedVersion(group.removedVersion);
    if (partialSlots != null) {
      record.setPartialSlots(Records.encodeSlots(partialSlots));
    }
    return record.build();
  }
}
