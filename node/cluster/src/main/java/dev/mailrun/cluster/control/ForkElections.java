package dev.mailrun.cluster.control;

import dev.mailrun.cluster.formation.MembershipStore;
import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.MapUpdate;
import dev.mailrun.cluster.wire.PositionsRequest;
import dev.mailrun.cluster.wire.ReplicaPositions;
import dev.mailrun.cluster.wire.Reply;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.replication.ReplicaStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls all nodes of a fork and applies the {@link ForkDecision}, until no replica is suspect. */
final class ForkElections {
  private static final Logger LOG = LoggerFactory.getLogger(ForkElections.class);

  private final ControlContext context;
  private final CallClient calls;
  private final MembershipStore store;
  private final ReplicaManager replicas;
  private final Set<Integer> electableGroupIds = new HashSet<>();
  private final Set<Integer> discardedGroupIds = new HashSet<>();
  private final Map<Integer, Long> forkTokensByNodeId = new TreeMap<>();
  private boolean prepared;
  private boolean polling;

  ForkElections(ControlContext context, CallClient calls) {
    this.context = context;
    this.calls = calls;
    this.store = context.store();
    this.replicas = context.replicas();
  }

  /** Must precede the first turn of the replicas. */
  void start() {
    if (!store.listForkedNodeIds().isEmpty()) {
      replicas.restrictSuspectCandidates(electableGroupIds::contains);
    }
  }

  void tick() {
    if (store.listForkedNodeIds().isEmpty()
        || polling
        || replicas.isReplaying()
        || !replicas.resetSuspectMembers(discardedGroupIds)) {
      return;
    }
    discardedGroupIds.clear();
    prepared = true;
    if (replicas.listReplicas().stream().noneMatch(this::isUnsettled)) {
      store.markForkResumed();
      replicas.restrictSuspectCandidates(_ -> true);
      return;
    }
    List<Integer> nodeIds = store.listForkedNodeIds().stream().filter(this::isMember).toList();
    replicas.restrictSuspectCandidates(electableGroupIds::contains);
    polling = true;
    var request =
        PositionsRequest.newBuilder()
            .setMapVersion(context.history().getVersion())
            .putAllForkTokens(forkTokensByNodeId);
    calls.sendToAll(
        nodeIds,
        _ -> Call.newBuilder().setListPositions(request),
        replies -> onReplies(nodeIds, replies));
  }

  /** A learner that has won is no longer suspect, but may crash before a voter has its log. */
  private boolean isUnsettled(ReplicaStatus replica) {
    return replica.suspect()
        || replica.changePending()
        || (replicas.isLearner(replica.groupId())
            && (replica.leaderNodeId() == 0 || replica.role() == ReplicaStatus.Role.LEADER));
  }

  /** Returns whether the committed splits are applied, and the obsolete members are reset. */
  private boolean isPrepared() {
    return prepared || store.listForkedNodeIds().isEmpty();
  }

  void answerPoll(PositionsRequest request, Consumer<Reply.Builder> onReply) {
    replicas.acceptMissingCopy();
    store.saveForkTokens(
        request.getForkTokensMap(),
        () -> {
          if (isPrepared()) {
            onReply.accept(Reply.newBuilder().setPositions(listPositions(request)));
          }
        });
  }

  private ReplicaPositions listPositions(PositionsRequest request) {
    ReplicaPositions.Builder positions =
        ReplicaPositions.newBuilder()
            .setForkToken(store.getForkToken())
            .setForkRevision(store.getForkRevision());
    if (request.getMapVersion() < context.history().getVersion()) {
      positions.setMapUpdate(context.history().createUpdate(request.getMapVersion()));
    }
    for (ReplicaStatus replica : replicas.listReplicas()) {
      positions
          .addPositionsBuilder()
          .setGroupId(replica.groupId())
          .setFirstSlot(replica.slots().firstSlot())
          .setEndSlot(replica.slots().endSlot())
          .setLastTerm(replicas.getLastTerm(replica.groupId()))
          .setLastIndex(replica.lastIndex())
          .setLearner(replicas.isLearner(replica.groupId()))
          .setUncommittedChildId(replicas.findUncommittedChildId(replica.groupId()))
          .setLastMemberId(
              Stream.concat(replica.voters().stream(), replica.learners().stream())
                  .max(Integer::compare)
                  .orElse(0));
    }
    return positions.build();
  }

  private boolean isMember(int nodeId) {
    return nodeId == context.getNodeId()
        || (context.getTopology().findNode(nodeId) != null && !store.isBanned(nodeId));
  }

  /**
   * A directory may have been forked more often. Partitions would take two counts for two forks.
   */
  private void adoptForkCount(long revision) {
    ClusterMap map = context.getTopology().getMap();
    ClusterMap raised = SettingsEdits.raiseForkCount(map, revision);
    if (!raised.equals(map)) {
      ClusterMap.Builder next = raised.toBuilder().setVersion(map.getVersion() + 1);
      context.history().apply(MapUpdate.newBuilder().setMap(next).build());
    }
  }

  private void onReplies(List<Integer> nodeIds, Map<Integer, Reply> replies) {
    polling = false;
    List<Integer> silentIds = nodeIds.stream().filter(id -> !replies.containsKey(id)).toList();
    if (!silentIds.isEmpty()) {
      LOG.warn("The fork waits for nodes {}, which may have the newest copies", silentIds);
      return;
    }
    // A controller must know the splits of all copies before it allocates a group ID.
    replies.values().forEach(reply -> context.history().apply(reply.getPositions().getMapUpdate()));
    replies.values().forEach(reply -> adoptForkCount(reply.getPositions().getForkRevision()));
    // No log may grow before every node could tell this fork from a later one with its name.
    Map<Integer, Long> previousTokens = Map.copyOf(forkTokensByNodeId);
    forkTokensByNodeId.clear();
    replies.forEach(
        (nodeId, reply) -> forkTokensByNodeId.put(nodeId, reply.getPositions().getForkToken()));
    forkTokensByNodeId.values().removeIf(token -> token == 0);
    if (!forkTokensByNodeId.equals(previousTokens)) {
      tick();
      return;
    }
    ForkDecision decision =
        ForkDecision.decide(
            context.getNodeId(),
            replies,
            context.getTopology().getLastPartitionId(),
            context.getTopology().getMap().getLastNodeId());
    decision.truncatedGroupIds().forEach(replicas::discardUncommittedSplit);
    electableGroupIds.addAll(decision.electableGroupIds());
    discardedGroupIds.addAll(decision.discardedGroupIds());
    // Each decision can name a member that needs no reset. If that cleared the flag until the next
    // tick, the polls of the other nodes could miss the short intervals in which it is set.
    prepared = discardedGroupIds.isEmpty() || replicas.resetSuspectMembers(discardedGroupIds);
    replicas.restrictSuspectCandidates(electableGroupIds::contains);
    decision.electableGroupIds().forEach(replicas::campaignAsLearner);
  }
}
