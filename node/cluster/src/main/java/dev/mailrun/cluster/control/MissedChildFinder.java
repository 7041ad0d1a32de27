package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.SurveyRequest;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.MissedChildren;
import dev.mailrun.replication.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds missed splits in the map. The health of a child is irrelevant, because the map shows a loss
 * only seconds after it.
 */
final class MissedChildFinder implements MissedChildren {
  private final ControlContext context;
  private final CallClient calls;
  private boolean fetchingMap;

  MissedChildFinder(ControlContext context, CallClient calls) {
    this.context = context;
    this.calls = calls;
  }

  @Override
  public Map<Integer, SlotRange> findBeforeRemoval(int groupId) {
    ReplicaStatus replica = findReplica(groupId);
    return replica == null ? Map.of() : findFinishedChildren(replica.slots());
  }

  @Override
  public @Nullable Map<Integer, SlotRange> findBeforeSnapshot(int groupId, int endSlot) {
    ReplicaStatus replica = findReplica(groupId);
    if (replica == null || endSlot >= replica.slots().endSlot()) {
      return Map.of();
    }
    var missedSlots = new SlotRange(endSlot, replica.slots().endSlot());
    for (PartitionInfo child : context.getTopology().getMap().getPartitionsList()) {
      // The snapshot proves this split, even if the map shows it as pending.
      if (child.getFirstSlot() == endSlot) {
        Map<Integer, SlotRange> slotsByChildId = findFinishedChildren(missedSlots);
        slotsByChildId.put(child.getId(), computeSlots(child, missedSlots));
        return slotsByChildId;
      }
    }
    fetchMap(replica.leaderNodeId());
    return null;
  }

  /**
   * Returns null in a fork, where {@link ForkDecision} ensures that each child has a copy, and for
   * a former only voter, whose log may have diverged.
   */
  private @Nullable ReplicaStatus findReplica(int groupId) {
    ReplicaStatus replica = context.replicas().getStatus(groupId);
    return replica == null
            || replica.voters().equals(List.of(context.getNodeId()))
            || !context.store().listForkedNodeIds().isEmpty()
        ? null
        : replica;
  }

  private Map<Integer, SlotRange> findFinishedChildren(SlotRange parentSlots) {
    Map<Integer, SlotRange> slotsByChildId = new TreeMap<>();
    for (PartitionInfo child : context.getTopology().getMap().getPartitionsList()) {
      if (child.getParentId() == 0
          && child.getFirstSlot() > parentSlots.firstSlot()
          && child.getFirstSlot() < parentSlots.endSlot()) {
        slotsByChildId.put(child.getId(), computeSlots(child, parentSlots));
      }
    }
    return slotsByChildId;
  }

  private SlotRange computeSlots(PartitionInfo child, SlotRange parentSlots) {
    Topology topology = context.getTopology();
    return new SlotRange(
        child.getFirstSlot(), Math.min(topology.findMaxEndSlot(child), parentSlots.endSlot()));
  }

  /** Asks the sender of a snapshot, so that a catch-up needs no controller. */
  private void fetchMap(int nodeId) {
    if (fetchingMap) {
      return;
    }
    fetchingMap = true;
    var request = SurveyRequest.newBuilder().setMapVersion(context.history().getVersion());
    calls.send(
        () -> nodeId,
        Call.newBuilder().setSurvey(request),
        reply -> {
          fetchingMap = false;
          context.history().apply(reply.getSurvey().getMapUpdate());
        });
  }
}
