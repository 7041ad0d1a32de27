package dev.mailrun.replication.host;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.protocol.Fitness;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Entry;
import dev.mailrun.raft.Membership;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.ErasurePolicy;
import dev.mailrun.replication.FitnessInputs;
import dev.mailrun.replication.HostEnvironment;
import dev.mailrun.replication.HostStatistics;
import dev.mailrun.replication.MissedChildren;
import dev.mailrun.replication.ProbeResult;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.StateMachine;
import dev.mailrun.replication.group.Applier;
import dev.mailrun.replication.group.DiskScrubber;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupLifecycle;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import dev.mailrun.replication.group.LogTruncator;
import dev.mailrun.replication.group.LogWriter;
import dev.mailrun.replication.group.ReplicaStatuses;
import dev.mailrun.replication.group.SnapshotSender;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.Split;
import dev.mailrun.replication.recovery.HostRecovery;
import dev.mailrun.storage.StateStore;
import dev.mailrun.transport.TurnScheduler;
import dev.mailrun.transport.peer.PeerChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hosts all Raft groups of one node on one write-ahead log, one store and one connection per peer.
 * After {@link #open} it is confined to the loop. See docs/internals/replication.md.
 */
public final class ReplicaHost implements ReplicaManager {

  private static final int SIZE_REFRESH_TICKS = 30;

  private final HostContext context;
  private final GroupTable groups = new GroupTable();
  private final LogWriter writer;
  private final FitnessMonitor fitness;
  private final LogTruncator truncator;
  private final GroupLifecycle lifecycle;
  private final SnapshotSender snapshotSender;
  private final SnapshotReceiver snapshotReceiver;
  private final DiskVerifier diskVerifier;
  private final MessageRouter router;
  private final ApplyScheduler applyScheduler;
  private final FastForwarder fastForwarder;
  private final StartupReplay replay;
  private final List<HostRecovery.RecoveredGroup> recoveredGroups;
  private final List<Runnable> changeListeners = new ArrayList<>();
  private @Nullable GracefulShutdown shutdown;
  private @Nullable DiskScrubber scrubber;
  private long tickCount;
  private boolean refreshingSizes;

  /** Whether the next full turn publishes this node's mark, which can then share its packets. */
  private boolean areMarksDue;

  private ReplicaHost(HostContext context, List<HostRecovery.RecoveredGroup> recoveredGroups) {
    this.context = context;
    this.recoveredGroups = recoveredGroups;
    writer = new LogWriter(context, groups);
    fitness = new FitnessMonitor(context, groups, writer);
    truncator = new LogTruncator(context, groups, writer);
    lifecycle = new GroupLifecycle(context, groups, truncator, this::onGroupStarted);
    snapshotSender = new SnapshotSender(context);
    snapshotReceiver = new SnapshotReceiver(context, groups, lifecycle);
    diskVerifier = new DiskVerifier(context, groups);
    router =
        new MessageRouter(
            context, groups, lifecycle, diskVerifier, snapshotSender, snapshotReceiver);
    applyScheduler = new ApplyScheduler(context, groups, lifecycle);
    fastForwarder = new FastForwarder(context, groups, lifecycle);
    replay = new StartupReplay(context, groups);
  }

  /**
   * Replays the write-ahead log, which the host owns from then on. It blocks.
   *
   * @throws IllegalStateException if the only copy of a group is damaged
   */
  public static ReplicaHost open(
      int nodeId,
      ReplicationSettings settings,
      HostEnvironment environment,
      StateMachine.Factory factory) {
    HostRecovery.Result recovered =
        new HostRecovery(nodeId, environment).recover(settings.log().files());
    return new ReplicaHost(
        new HostContext(nodeId, settings, environment, factory, recovered), recovered.groups());
  }

  /** Creates the state machines of the stored replicas, and joins their groups. */
  public void start() {
    context.environment.messenger().register(PeerChannel.REPLICATION, router);
    context.environment.turns().addStage(TurnScheduler.Phase.APPLY, this::runApplyStage);
    context.environment.turns().addStage(TurnScheduler.Phase.REPLICATE, this::runReplicateStage);
    context.environment.turns().addStage(TurnScheduler.Phase.WRITE, this::runWriteStage);
    recoveredGroups.forEach(lifecycle::restore);
    replay.start();
    tick();
  }

  /** Sets this node's part of {@code Replica.hasDiskSpace}. */
  public void setDiskNearlyFull(boolean diskNearlyFull) {
    context.peers.diskNearlyFull = diskNearlyFull;
  }

  /** Makes the host remove erased bytes from its disk, and returns the part that does. */
  public DiskScrubber enableScrubbing(ErasurePolicy policy) {
    scrubber =
        new DiskScrubber(
            context, groups, writer, truncator, snapshotReceiver::isInstalling, policy);
    return scrubber;
  }

  public void setFitnessInputs(FitnessInputs inputs) {
    fitness.setInputs(inputs);
  }

  @Override
  public Fitness getFitness() {
    return fitness.getFitness();
  }

  @Override
  public boolean acceptsLeadership() {
    return fitness.acceptsLeadership();
  }

  @Override
  public int getCapacityPercent() {
    return fitness.getCapacityPercent();
  }

  public HostStatistics getStatistics() {
    return new HostStatistics(
        context.wal.getEndPosition() - context.wal.getStartPosition(),
        writer.getSyncCount(),
        truncator.getFlushCount(),
        snapshotReceiver.getInstalledCount());
  }

  private void onGroupStarted(int groupId) {
    router.onGroupStarted(groupId);
  }

  private void runApplyStage() {
    if (context.stopped) {
      return;
    }
    fastForwarder.runTurn();
    applyScheduler.runTurn();
    router.routeDeferredProbes();
    replay.advance();
    if (context.statusChanged) {
      context.statusChanged = false;
      changeListeners.forEach(Runnable::run);
    }
  }

  private void runReplicateStage() {
    if (!context.stopped) {
      groups.values().forEach(this::flushGroup);
      if (areMarksDue) {
        areMarksDue = false;
        groups.values().forEach(this::publishMark);
      }
    }
  }

  private void runWriteStage() {
    if (!context.stopped) {
      writer.writeBatch();
      context.peers.flush(context.environment.turns().isTurnAwaited());
    }
    if (shutdown != null) {
      shutdown.advance();
    }
    truncator.flushIfDue();
  }

  private void flushGroup(Group group) {
    RaftNode raft = group.getRaft();
    Applier applier = group.getApplier();
    if (raft != null && applier != null) {
      raft.flush();
      group.requestedSnapshotIds.forEach(
          id -> snapshotSender.start(new SnapshotSender.Target(group, id)));
      group.requestedSnapshotIds.clear();
      applier.announceEntries();
      if (applier.hasConfirmedRead()) {
        context.requestTurn();
      }
    }
  }

  private void tick() {
    if (context.stopped) {
      return;
    }
    long tickNanos = context.settings.tickInterval().toNanos();
    context.environment.loop().schedule(tickNanos, this::tick);

    diskVerifier.tick();
    writer.tick();
    groups.values().forEach(Group::tick);
    areMarksDue = true;
    fitness.tick(isCatchingUp());
    context.peers.tick(context.getNanoTime());
    context.peers.ledger.tick();
    router.tick();
    context.catchUpPacer.tick();
    snapshotSender.tick();
    snapshotReceiver.tick();
    if (scrubber != null) {
      scrubber.tick();
    }
    if (tickCount++ % SIZE_REFRESH_TICKS == 0) {
      refreshSizes();
    }
    context.requestTurn();
  }

  /** Followers exchange no Raft messages, but each must be able to reveal the other's rollback. */
  private void publishMark(Group group) {
    Applier applier = group.getApplier();
    if (applier != null) {
      for (int voterId : applier.getMembership().voters()) {
        if (voterId != context.nodeId) {
          context.peers.publishMark(voterId);
        }
      }
    }
  }

  private void refreshSizes() {
    if (refreshingSizes) {
      return;
    }
    refreshingSizes = true;
    List<Group> measuredGroups = List.copyOf(groups.values());
    List<@Nullable SlotRange> ranges = new ArrayList<>();
    measuredGroups.forEach(group -> ranges.add(group.slots));
    StateStore store = context.environment.store();
    context.tasks.call(
        context.environment.executors().readers(),
        () -> ranges.stream().map(s -> s == null ? 0L : store.estimateSizeBytes(s)).toList(),
        sizes -> {
          refreshingSizes = false;
          for (int i = 0; i < sizes.size(); i++) {
            measuredGroups.get(i).sizeBytes = sizes.get(i);
          }
        });
  }

  @Override
  public void bootstrapGroup(
      int groupId, SlotRange slots, List<Integer> voters, ByteString metadata) {
    if (groupId < 0 || !voters.contains(context.nodeId)) {
      throw new IllegalArgumentException(
          "expected groupId >= 0 and node %d among the voters, got %d and %s"
              .formatted(context.nodeId, groupId, voters));
    }
    if (!context.shuttingDown) {
      lifecycle.bootstrap(groupId, slots, voters, metadata, 0);
    }
  }

  @Override
  public List<ReplicaStatus> listReplicas() {
    return groups.values().stream()
        .map(group -> getStatus(group.id))
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public @Nullable ReplicaStatus getStatus(int groupId) {
    Group group = groups.get(groupId);
    Applier applier = group == null ? null : group.getApplier();
    return group == null || applier == null
        ? null
        : ReplicaStatuses.describeReplica(group, applier);
  }

  @Override
  public boolean isReplaying() {
    return context.replaying;
  }

  @Override
  public boolean canGroupsSpareNode() {
    return fitness.canGroupsSpareNode();
  }

  @Override
  public boolean lacksSpaceForRefill() {
    return snapshotReceiver.lacksSpace();
  }

  @Override
  public boolean isCatchingUp() {
    return context.replaying
        || snapshotReceiver.isInstalling()
        || lacksSpaceForRefill()
        || isLagging();
  }

  @Override
  public boolean isLagging() {
    return groups.values().stream().anyMatch(Group::isLagging);
  }

  @Override
  public boolean isLagging(int groupId) {
    Group group = groups.get(groupId);
    return group != null && group.isLagging();
  }

  @Override
  public void addChangeListener(Runnable listener) {
    changeListeners.add(listener);
  }

  @Override
  public boolean addLearner(int groupId, int nodeId) {
    return startChange(
        groupId,
        (_, leader) ->
            !leader.getMembership().contains(nodeId)
                && leader.proposeMembership(leader.getMembership().withLearner(nodeId)) != 0);
  }

  @Override
  public boolean promoteLearner(int groupId, int nodeId) {
    return startChange(
        groupId,
        (group, leader) -> {
          Membership current = leader.getMembership();
          boolean isAllowed =
              current.jointVoters().isEmpty()
                  ? isPromotable(group, current, nodeId)
                  : current.jointVoters().contains(nodeId);
          return isAllowed && leader.proposeMembership(current.withVoter(nodeId)) != 0;
        });
  }

  @Override
  public boolean promoteLearners(int groupId, List<Integer> nodeIds) {
    return startChange(
        groupId,
        (group, leader) -> {
          Membership current = leader.getMembership();
          Membership next =
              current.voters().equals(List.of(context.nodeId))
                  ? current.withVoter(nodeIds.getFirst()).withVoter(nodeIds.getLast())
                  : current.withResize(nodeIds);
          return current.jointVoters().isEmpty()
              && nodeIds.stream().allMatch(nodeId -> isPromotable(group, current, nodeId))
              && leader.proposeMembership(next) != 0;
        });
  }

  @Override
  public boolean removeVoters(int groupId, List<Integer> nodeIds) {
    return startChange(
        groupId,
        (_, leader) -> {
          Membership current = leader.getMembership();
          if (nodeIds.contains(context.nodeId) || !current.voters().containsAll(nodeIds)) {
            return false;
          }
          Membership joint = current.withResize(nodeIds);
          return current.jointVoters().isEmpty()
              ? leader.proposeMembership(joint) != 0
              : current.equals(joint)
                  && leader.proposeMembership(
                          current.without(nodeIds.getFirst()).without(nodeIds.getLast()))
                      != 0;
        });
  }

  @Override
  public boolean replaceVoter(int groupId, int learnerId, int voterId) {
    return startChange(
        groupId,
        (group, leader) -> {
          Membership current = leader.getMembership();
          return current.jointVoters().isEmpty()
              && current.isVoter(voterId)
              && isPromotable(group, current, learnerId)
              && leader.proposeMembership(current.withReplacement(learnerId, voterId)) != 0;
        });
  }

  private static boolean isPromotable(Group group, Membership membership, int nodeId) {
    return membership.learners().contains(nodeId) && ReplicaStatuses.isCaughtUp(group, nodeId);
  }

  @Override
  public boolean removeMember(int groupId, int nodeId) {
    return startChange(
        groupId,
        (_, leader) -> {
          Membership current = leader.getMembership();
          List<Integer> removableVoters =
              current.jointVoters().isEmpty() ? current.voters() : current.jointVoters();
          return nodeId != context.nodeId
              && (removableVoters.contains(nodeId) || current.learners().contains(nodeId))
              && leader.proposeMembership(current.without(nodeId)) != 0;
        });
  }

  @Override
  public boolean transferLeadership(int groupId, int nodeId) {
    return startChange(
        groupId,
        (group, leader) ->
            !group.isSendingSnapshot()
                && ReplicaStatuses.isCaughtUp(group, nodeId)
                && leader.transferLeadership(nodeId));
  }

  @Override
  public void executeLog(int groupId, Duration duration) {
    Group group = groups.get(groupId);
    if (group != null && group.getApplier() != null) {
      group.getApplier().executeUntil(context.getNanoTime() + duration.toNanos());
    }
  }

  @Override
  public boolean prepareLeadership(int groupId) {
    Group group = groups.get(groupId);
    return group != null && group.getApplier() != null && group.getApplier().prepareLeadership();
  }

  @Override
  public boolean splitGroup(int groupId, int splitSlot, int newGroupId) {
    return proposeSplit(groupId, splitSlot, newGroupId, /* dormant= */ false);
  }

  @Override
  public boolean splitOffDormantReplica(int groupId, int splitSlot, int newGroupId) {
    return proposeSplit(groupId, splitSlot, newGroupId, /* dormant= */ true);
  }

  @Override
  public void preserveMissedChildren(MissedChildren missedChildren) {
    context.missedChildren = missedChildren;
  }

  @Override
  public void restrictServingLeaders(IntPredicate mayServe) {
    context.mayServe = mayServe;
  }

  private boolean proposeSplit(int groupId, int splitSlot, int newGroupId, boolean dormant) {
    Split split =
        Split.newBuilder()
            .setSplitSlot(splitSlot)
            .setNewGroupId(newGroupId)
            .setDormant(dormant)
            .build();
    Group child = groups.get(newGroupId);
    return startChange(
        groupId,
        (group, leader) ->
            requireNonNull(group.slots).contains(splitSlot)
                && splitSlot > group.slots.firstSlot()
                && newGroupId > 0
                && (child == null || child.slots == null)
                && leader.propose(Entry.Type.HOST, split.toByteString()) != 0);
  }

  private boolean startChange(int groupId, Change change) {
    Group group = groups.get(groupId);
    if (group == null || context.shuttingDown) {
      return false;
    }
    RaftNode leader = group.getLeader();
    Applier applier = group.getApplier();
    context.requestTurn();
    return leader != null
        && applier != null
        && !applier.hasPendingChange()
        && change.start(group, leader);
  }

  private interface Change {
    boolean start(Group group, RaftNode leader);
  }

  @Override
  public boolean destroyReplica(int groupId, long configurationVersion) {
    Group group = groups.get(groupId);
    return group != null && !context.shuttingDown && lifecycle.destroy(group, configurationVersion);
  }

  @Override
  public void restrictSuspectCandidates(IntPredicate isCandidate) {
    context.isSuspectCandidate = isCandidate;
    groups.values().forEach(Group::updateElectability);
  }

  @Override
  public void setPeerProbe(Supplier<ProbeResult> probe) {
    diskVerifier.setPeerProbe(probe);
  }

  @Override
  public DiskState getDiskState() {
    return diskVerifier.getDiskState();
  }

  @Override
  public boolean confirmDisk() {
    return diskVerifier.confirmDisk();
  }

  @Override
  public void confirmRemount() {
    diskVerifier.confirmRemount();
  }

  public DiskVerifier getDiskVerifier() {
    return diskVerifier;
  }

  @Override
  public void acceptMissingCopy() {
    if (!context.peers.ledger.recordMissingCopy()) {
      return;
    }
    for (Group group : groups.values()) {
      if (group.durable.getTrust() == Trust.LOST && group.getLastIndex() == 0 && !group.busy) {
        group.durable.acceptLoss();
        group.restartRaft();
      }
    }
    context.requestTurn();
  }

  @Override
  public boolean resetSuspectMembers(Set<Integer> groupIds) {
    boolean complete = true;
    for (Group group : groups.values()) {
      RaftNode raft = group.getRaft();
      if (raft == null) {
        complete = false;
      } else if (group.durable.isSuspect()
          && (raft.getMembership().isVoter(context.nodeId)
              ? groupIds.contains(group.id)
              : group.hasUnverifiedLog
                  && (groupIds.contains(group.id)
                      || !isLearner(group.id)
                      || group.getApplier() == null))) {
        lifecycle.resetMember(group);
        complete = false;
      }
    }
    return complete;
  }

  @Override
  public boolean isLearner(int groupId) {
    Group group = groups.get(groupId);
    RaftNode raft = group == null ? null : group.getRaft();
    return raft != null && raft.getMembership().learners().contains(context.nodeId);
  }

  @Override
  public void campaignAsLearner(int groupId) {
    if (isLearner(groupId)) {
      requireNonNull(requireNonNull(groups.get(groupId)).getRaft()).campaignAsLearner();
      context.requestTurn();
    }
  }

  @Override
  public int findUncommittedChildId(int groupId) {
    Group group = groups.get(groupId);
    Entry entry = group == null ? null : group.findUncommittedCopiedSplit();
    return entry == null ? 0 : Records.parse(Split.parser(), entry.data()).getNewGroupId();
  }

  @Override
  public void discardUncommittedSplit(int groupId) {
    Group group = groups.get(groupId);
    Entry entry = group == null ? null : group.findUncommittedCopiedSplit();
    if (group != null && entry != null) {
      group.truncate(entry.index());
      group.restartRaft();
    }
  }

  @Override
  public boolean forceSingleVoter(int groupId) {
    Group group = groups.get(groupId);
    RaftNode raft = group == null || group.getApplier() == null ? null : group.getRaft();
    if (raft == null || context.shuttingDown) {
      return false;
    }
    Membership single = Membership.ofVoters(List.of(context.nodeId));
    if (raft.isSuspect() || !raft.getMembership().equals(single)) {
      raft.forceMembership(single);
      context.requestTurn();
    }
    return true;
  }

  @Override
  public int getRecoveryEpoch(int groupId) {
    Group group = groups.get(groupId);
    return group == null ? 0 : group.getRecoveryEpoch();
  }

  @Override
  public long getLastTerm(int groupId) {
    Group group = groups.get(groupId);
    return group == null ? 0 : group.getTerm(group.getLastIndex());
  }

  @Override
  public long getAncestorTerm(int groupId) {
    Group group = groups.get(groupId);
    return group == null || group.getApplier() == null ? 0 : group.getApplier().getAncestorTerm();
  }

  @Override
  public long getAncestorIndex(int groupId) {
    Group group = groups.get(groupId);
    return group == null || group.getApplier() == null ? 0 : group.getApplier().getAncestorIndex();
  }

  @Override
  public void recreateGroup(int groupId, SlotRange slots, ByteString metadata, int recoveryEpoch) {
    if (!context.shuttingDown) {
      lifecycle.bootstrap(groupId, slots, List.of(context.nodeId), metadata, recoveryEpoch);
    }
  }

  @Override
  public void shutDown(Runnable onStopped) {
    if (shutdown != null) {
      throw new IllegalStateException("shutDown was already called on node " + context.nodeId);
    }
    context.shuttingDown = true;
    snapshotSender.abortAll();
    shutdown = new GracefulShutdown(context, groups, truncator, onStopped);
    context.requestTurn();
  }
}
