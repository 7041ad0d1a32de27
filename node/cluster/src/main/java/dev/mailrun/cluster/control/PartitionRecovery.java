package dev.mailrun.cluster.control;

import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static dev.mailrun.cluster.wire.AdminError.Code.UNAVAILABLE;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.ReplicaInspection;
import dev.mailrun.cluster.wire.Reply;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.SlotRange;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Recovers a partition, on the node that the operator asked. The controller decides which replicas
 * are lost: those on nodes that it has marked dead. Those nodes are banned, because together they
 * would be a second majority.
 */
final class PartitionRecovery extends GroupRecovery {
  private final ReportRoute route;
  private final int maxEndSlot;
  private final LossProbe probe;

  PartitionRecovery(
      ControlContext context,
      CallClient calls,
      ReportRoute route,
      PartitionInfo group,
      boolean execute,
      Consumer<AdminResponse> onResponse) {
    super(context, calls, group, execute, onResponse);
    this.route = route;
    this.maxEndSlot = context.getTopology().findMaxEndSlot(group);
    this.probe =
        new LossProbe(
            context,
            Topology.listInvolvedNodeIds(group).stream()
                .filter(nodeId -> !context.getTopology().isAlive(nodeId))
                .toList());
  }

  @Override
  void start() {
    probe.start(calls);
    calls.sendToAll(
        Topology.listInvolvedNodeIds(group).stream()
            .filter(nodeId -> !context.getPeers().isBanned(nodeId))
            .toList(),
        _ -> Call.newBuilder().setInspectGroupId(group.getId()).setInspectedPartition(group),
        replies -> probe.runWhenFinished(() -> handleInspections(replies)));
  }

  private void handleInspections(Map<Integer, Reply> replies) {
    replies.forEach((nodeId, reply) -> inspectionsByNodeId.put(nodeId, reply.getInspection()));
    // The inspection of a silent node takes seconds, in which another recovery may have finished.
    if (!Objects.equals(group, context.getTopology().findGroup(group.getId()))
        || maxEndSlot != context.getTopology().findMaxEndSlot(group)) {
      refuse(UNAVAILABLE, "The partition changed during the inspection; check it again");
      return;
    }
    if (refuseIfMajorityExists() || refuseIfReplaying()) {
      return;
    }
    String obstacle = findObstacle();
    if (obstacle != null) {
      refuse(FAILED_PRECONDITION, obstacle);
    } else if (execute) {
      context.getPeers().banNodes(listLostNodeIds(), this::rebuildGroup);
    } else {
      sendReport();
    }
  }

  @Override
  List<Integer> listLostNodeIds() {
    return Topology.listInvolvedNodeIds(group).stream()
        .filter(nodeId -> !inspectionsByNodeId.containsKey(nodeId))
        .toList();
  }

  private @Nullable String findObstacle() {
    int survivorId = chooseSurvivor();
    // Nodes that have yet to apply the split get a replica later, and could elect another leader.
    boolean majorityAnswered = inspectionsByNodeId.size() > listLostNodeIds().size();
    boolean parentMayHoldSlots =
        inspectionsByNodeId.values().stream()
            .anyMatch(reply -> !reply.hasAncestorGroupId() || reply.getAncestorGroupId() != 0);
    if ((survivorId == 0 || majorityAnswered) && group.getParentId() != 0 && parentMayHoldSlots) {
      return "The slots are still being split off; recover partition %d first"
          .formatted(group.getParentId());
    }
    if (survivorId == 0
        && listLostNodeIds().isEmpty()
        && !inspectionsByNodeId.containsKey(context.getNodeId())) {
      return "Another recovery may be creating the partition; repeat this on one of nodes %s"
          .formatted(inspectionsByNodeId.keySet());
    }
    if (survivorId == 0 && hasOverlappingReplica()) {
      return "This node holds an outdated replica of these slots; use another node";
    }
    String missedSplit = findMissedSplit(survivorId);
    return missedSplit != null ? missedSplit : findUnconfirmedLoss();
  }

  /** A replica that missed a split is the last copy of the slots if no other one survives. */
  private @Nullable String findMissedSplit(int survivorId) {
    for (int nodeId : inspectionsByNodeId.keySet()) {
      ReplicaInspection inspection = getInspection(nodeId);
      boolean needed =
          survivorId == 0 || (survivorId == nodeId && inspection.getEndSlot() > maxEndSlot);
      if (needed && !inspection.hasAncestorGroupId()) {
        return "Node %d may hold the last copy of these slots; upgrade it first".formatted(nodeId);
      }
      if (survivorId == 0 && inspection.getAncestorGroupId() != 0) {
        return "Node %d holds these slots, but has missed their split; recover partition %d first"
            .formatted(nodeId, inspection.getAncestorGroupId());
      }
    }
    return null;
  }

  /** Guards against recovering on a node that is merely cut off from a working majority. */
  private @Nullable String findUnconfirmedLoss() {
    if (!route.isMapCurrent()) {
      return "No controller is reachable; if it has lost its majority, recover partition 0 first";
    }
    for (int nodeId : listLostNodeIds()) {
      if (context.getTopology().isAlive(nodeId) || !probe.covers(nodeId)) {
        return "Node %d did not answer, but the controller has not marked it dead"
            .formatted(nodeId);
      }
    }
    return probe.findReachedNodes(listLostNodeIds());
  }

  private boolean hasOverlappingReplica() {
    SlotRange slots = Topology.getSlots(group);
    return context.replicas().listReplicas().stream().anyMatch(r -> r.slots().overlaps(slots));
  }

  @Override
  void recreateGroup() {
    calls.send(
        route::chooseController,
        Call.newBuilder().setReplacePartitionId(group.getId()).setInspectedPartition(group),
        reply -> {
          if (reply.hasReplacement()) {
            bootstrapReplacement(reply.getReplacement().getId());
          } else {
            finish(false);
          }
        });
  }

  private void bootstrapReplacement(int groupId) {
    // In epoch 0, the log would start like that of a dormant replica, which has other contents.
    context.replicas().recreateGroup(groupId, Topology.getSlots(group), ByteString.EMPTY, 1);
    awaitReplica(groupId);
  }

  @Override
  String describeLoss(int survivorId) {
    String slots = "slots %d to %d".formatted(group.getFirstSlot(), group.getEndSlot() - 1);
    if (survivorId == 0) {
      return "No usable replica is left. Every run in " + slots + " is lost.";
    }
    return ("Node %d has the log up to index %d. Anything that the lost replicas committed after it"
            + " is lost for the runs in %s: acknowledged sends may vanish, a wait may get a"
            + " different outcome, and steps may run again.")
        .formatted(survivorId, getInspection(survivorId).getLastIndex(), slots);
  }
}
