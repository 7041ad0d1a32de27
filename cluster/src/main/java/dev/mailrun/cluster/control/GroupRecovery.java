package dev.mailrun.cluster.control;

import static dev.mailrun.cluster.AdminErrors.createError;
import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static dev.mailrun.cluster.wire.AdminError.Code.UNAVAILABLE;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.ForceRequest;
import dev.mailrun.cluster.wire.RecoveryReport;
import dev.mailrun.cluster.wire.ReplicaInspection;
import dev.mailrun.cluster.wire.Reply;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes one request to recover a group that has lost its majority. It runs on the node that the
 * operator asked, because the lost group may be the controller's. It inspects every replica, and
 * then makes the most complete one the only voter, or creates the group anew if none is left.
 */
final class GroupRecovery {
  private static final long BOOTSTRAP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int BOOTSTRAP_POLL_COUNT = 100;

  private final ControlContext context;
  private final CallClient calls;
  private final ReportRoute route;
  private final PartitionInfo group;
  private final boolean execute;
  private final Consumer<AdminResponse> onResponse;
  private final List<Integer> nodeIds;
  private final int maxEndSlot;
  private final Map<Integer, ReplicaInspection> inspectionsByNodeId = new TreeMap<>();
  private int pendingInspectionCount;

  GroupRecovery(
      ControlContext context,
      CallClient calls,
      ReportRoute route,
      PartitionInfo group,
      boolean execute,
      Consumer<AdminResponse> onResponse) {
    this.context = context;
    this.calls = calls;
    this.route = route;
    this.group = group;
    this.execute = execute;
    this.onResponse = onResponse;
    this.nodeIds = Topology.listInvolvedNodeIds(group);
    this.maxEndSlot = findMaxEndSlot();
  }

  static ReplicaInspection inspectReplica(@Nullable ReplicaStatus replica) {
    if (replica == null) {
      return ReplicaInspection.getDefaultInstance();
    }
    return ReplicaInspection.newBuilder()
        .setHasData(true)
        .setLeading(replica.role() == ReplicaStatus.Role.LEADER)
        .setTerm(replica.term())
        .setSuspect(replica.suspect())
        .addAllVoterIds(replica.voters())
        // A promotion counts once it is in the log, and only a majority can commit it.
        .addAllVoterIds(replica.changePending() ? replica.learners() : List.of())
        .setLastIndex(replica.lastIndex())
        .setCommitIndex(replica.commitIndex())
        .setEndSlot(replica.slots().endSlot())
        .build();
  }

  void start() {
    pendingInspectionCount = nodeIds.size();
    for (int nodeId : nodeIds) {
      calls.send(
          () -> nodeId,
          Call.newBuilder().setInspectGroupId(group.getId()),
          reply -> handleInspection(nodeId, reply));
    }
  }

  private void handleInspection(int nodeId, Reply reply) {
    if (reply.hasInspection()) {
      inspectionsByNodeId.put(nodeId, reply.getInspection());
    }
    if (--pendingInspectionCount > 0) {
      return;
    }
    // The inspection of a silent node takes seconds, in which another recovery may have finished.
    if (!Objects.equals(group, context.getTopology().findGroup(group.getId()))
        || maxEndSlot != findMaxEndSlot()) {
      onResponse.accept(
          createError(UNAVAILABLE, "The partition changed during the inspection; check it again"));
      return;
    }
    int survivorId = chooseSurvivor();
    String obstacle = findObstacle(survivorId);
    if (obstacle != null) {
      onResponse.accept(createError(FAILED_PRECONDITION, obstacle));
    } else if (!execute) {
      respond(survivorId, false);
    } else if (survivorId != 0) {
      forceSurvivor(survivorId);
    } else if (isController()) {
      recreateController();
    } else {
      recreatePartition();
    }
  }

  /** Returns 0 if no replica is usable. */
  private int chooseSurvivor() {
    return nodeIds.stream()
        .filter(this::isUsable)
        .max(
            Comparator.<Integer>comparingLong(nodeId -> getInspection(nodeId).getCommitIndex())
                .thenComparingLong(nodeId -> getInspection(nodeId).getLastIndex()))
        .orElse(0);
  }

  /** A replica that missed a finished split would serve slots that another partition owns. */
  private boolean isUsable(int nodeId) {
    return getInspection(nodeId).getHasData() && getInspection(nodeId).getEndSlot() <= maxEndSlot;
  }

  /** Returns the end of the group's slots, including those of a pending split. */
  private int findMaxEndSlot() {
    return context.getTopology().getMap().getPartitionsList().stream()
        .filter(child -> !isController() && child.getParentId() == group.getId())
        .mapToInt(PartitionInfo::getEndSlot)
        .max()
        .orElse(group.getEndSlot());
  }

  private @Nullable String findObstacle(int survivorId) {
    List<Integer> voters = getInspection(survivorId).getVoterIdsList();
    long healthyCount =
        voters.stream().filter(id -> isUsable(id) && !getInspection(id).getSuspect()).count();
    if (2 * healthyCount > voters.size()
        || inspectionsByNodeId.values().stream().anyMatch(ReplicaInspection::getLeading)) {
      return "Group %d has a majority and needs no recovery".formatted(group.getId());
    }
    if (survivorId == 0 && group.getParentId() != 0) {
      return "The slots are still being split off; recover partition %d first"
          .formatted(group.getParentId());
    }
    if (survivorId == 0 && hasOverlappingReplica()) {
      return "This node holds an outdated replica of these slots; use another node";
    }
    return isController() ? null : findUnconfirmedLoss();
  }

  /** Guards against recovering on a node that is merely cut off from a working majority. */
  private @Nullable String findUnconfirmedLoss() {
    if (!route.isMapCurrent()) {
      return "No controller is reachable; if it has lost its majority, recover partition 0 first";
    }
    for (int nodeId : nodeIds) {
      if (!inspectionsByNodeId.containsKey(nodeId) && context.getTopology().isAlive(nodeId)) {
        return "Node %d did not answer, but the controller has not marked it dead"
            .formatted(nodeId);
      }
    }
    return null;
  }

  private boolean hasOverlappingReplica() {
    SlotRange slots = Topology.getSlots(group);
    return context.replicas().listReplicas().stream().anyMatch(r -> r.slots().overlaps(slots));
  }

  private void forceSurvivor(int survivorId) {
    calls.send(
        () -> survivorId,
        Call.newBuilder()
            .setForce(
                ForceRequest.newBuilder()
                    .setGroupId(group.getId())
                    .setTerm(getInspection(survivorId).getTerm())),
        reply -> finish(survivorId, reply.getForced()));
  }

  private void recreatePartition() {
    calls.send(
        route::chooseController,
        Call.newBuilder().setReplacePartitionId(group.getId()),
        reply -> {
          if (reply.hasReplacement()) {
            bootstrapAlone(reply.getReplacement().getId(), ByteString.EMPTY);
          } else {
            finish(0, false);
          }
        });
  }

  private void recreateController() {
    ClusterMap map = context.getTopology().getMap();
    ClusterMap next =
        map.toBuilder()
            .setVersion(map.getVersion() + 1)
            .clearTargetControllerNodeIds()
            .clearControllerNodeIds()
            .addControllerNodeIds(context.getNodeId())
            .build();
    bootstrapAlone(Topology.CONTROLLER_GROUP_ID, next.toByteString());
  }

  private void bootstrapAlone(int groupId, ByteString metadata) {
    List<Integer> voters = List.of(context.getNodeId());
    context.replicas().bootstrapGroup(groupId, Topology.getSlots(group), voters, metadata);
    awaitReplica(groupId, BOOTSTRAP_POLL_COUNT);
  }

  private void awaitReplica(int groupId, int remainingPollCount) {
    boolean exists = context.replicas().getStatus(groupId) != null;
    if (exists || remainingPollCount == 0) {
      finish(0, exists);
    } else {
      context
          .environment()
          .loop()
          .schedule(BOOTSTRAP_POLL_NANOS, () -> awaitReplica(groupId, remainingPollCount - 1));
    }
  }

  private void finish(int survivorId, boolean confirmed) {
    if (confirmed) {
      respond(survivorId, true);
    } else {
      onResponse.accept(
          createError(UNAVAILABLE, "The recovery was not confirmed; repeat it on another node"));
    }
  }

  private void respond(int survivorId, boolean executed) {
    List<Integer> lostNodeIds = nodeIds.stream().filter(nodeId -> !isUsable(nodeId)).toList();
    RecoveryReport.Builder report =
        RecoveryReport.newBuilder()
            .setPartitionId(group.getId())
            .setFirstSlot(group.getFirstSlot())
            .setEndSlot(group.getEndSlot())
            .setSurvivorNodeId(survivorId)
            .setSurvivorLastIndex(getInspection(survivorId).getLastIndex())
            .addAllLostNodeIds(lostNodeIds)
            .setWarning(
                "%s Nodes %s must never start again with their old data directories."
                    .formatted(describeLoss(survivorId), lostNodeIds))
            .setExecuted(executed);
    onResponse.accept(AdminResponse.newBuilder().setRecovery(report).build());
  }

  private String describeLoss(int survivorId) {
    if (isController()) {
      return "No run is affected. Map changes that no surviving node has received are lost.";
    }
    String slots = "slots %d to %d".formatted(group.getFirstSlot(), group.getEndSlot() - 1);
    if (survivorId == 0) {
      return "No usable replica is left. Every run in " + slots + " is lost.";
    }
    return ("Node %d has the log up to index %d. Anything that the lost replicas committed after it"
            + " is lost for the runs in %s: acknowledged sends may vanish, a wait may get a"
            + " different outcome, and steps may run again.")
        .formatted(survivorId, getInspection(survivorId).getLastIndex(), slots);
  }

  private boolean isController() {
    return group.getId() == Topology.CONTROLLER_GROUP_ID;
  }

  private ReplicaInspection getInspection(int nodeId) {
    return inspectionsByNodeId.getOrDefault(nodeId, ReplicaInspection.getDefaultInstance());
  }
}
