package dev.mailrun.cluster.control;

import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static dev.mailrun.cluster.wire.AdminError.Code.UNAVAILABLE;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.ControllerRecoveryRequest;
import dev.mailrun.cluster.wire.ReplicaInspection;
import dev.mailrun.cluster.wire.Reply;
import dev.mailrun.cluster.wire.SurveyRequest;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Recovers the controller group. No majority can arbitrate, so the operator names the lost nodes,
 * and every other node must take part.
 *
 * <ol>
 *   <li>The survivor with the lowest ID coordinates, one request at a time.
 *   <li>It surveys all nodes. Every survivor must answer, and the {@link LossProbe} must reach no
 *       node that was named.
 *   <li>Every survivor durably bans the lost nodes, and is then surveyed again.
 *   <li>If the survivors still lack a majority, the group is rebuilt with the newest map.
 * </ol>
 *
 * <p>Requests with equal survivors have the same coordinator, so the later one sees the result of
 * the earlier. Of two requests with different coordinators, one names the other's coordinator as
 * lost. A survivor of both has banned that node before the second group is built, so no node
 * follows two controllers.
 */
final class ControllerRecovery extends GroupRecovery {
  private final List<Integer> namedNodeIds;
  private final LossProbe probe;

  /** The named nodes, and those that an earlier request has banned on any survivor. */
  private final Set<Integer> lostNodeIds;

  ControllerRecovery(
      ControlContext context,
      CallClient calls,
      ControllerRecoveryRequest request,
      Consumer<AdminResponse> onResponse) {
    super(
        context,
        calls,
        context.getTopology().getControllerGroup(),
        request.getExecute(),
        onResponse);
    this.namedNodeIds = request.getLostNodeIdsList();
    this.lostNodeIds = new TreeSet<>(namedNodeIds);
    this.probe = new LossProbe(context, namedNodeIds);
  }

  /** Returns the IDs, in ascending order, of the nodes that are neither lost nor banned. */
  static List<Integer> listSurvivorIds(ControlContext context, Collection<Integer> lostNodeIds) {
    return context.getTopology().getMap().getNodesList().stream()
        .map(NodeInfo::getId)
        .filter(nodeId -> !lostNodeIds.contains(nodeId) && !context.getPeers().isBanned(nodeId))
        .sorted()
        .toList();
  }

  @Override
  void start() {
    Set<Integer> nodeIds = new TreeSet<>(listSurvivorIds(context, List.of()));
    nodeIds.add(context.getNodeId());
    probe.start(calls);
    calls.sendToAll(
        nodeIds,
        // A node of any release answers an inspection.
        nodeId ->
            namedNodeIds.contains(nodeId)
                ? Call.newBuilder().setInspectGroupId(group.getId())
                : createSurvey(List.of()),
        replies -> probe.runWhenFinished(() -> handleSurvey(replies, this::confirmLoss)));
  }

  private void confirmLoss() {
    String refusal = probe.findReachedNodes(namedNodeIds);
    if (refusal != null) {
      refuse(FAILED_PRECONDITION, refusal);
    } else if (execute) {
      banLostNodes();
    } else {
      sendReport();
    }
  }

  private void banLostNodes() {
    calls.sendToAll(
        listSurvivorIds(context, lostNodeIds),
        _ -> createSurvey(lostNodeIds),
        replies -> handleSurvey(replies, this::rebuildGroup));
  }

  private Call.Builder createSurvey(Collection<Integer> bannedNodeIds) {
    return Call.newBuilder()
        .setSurvey(
            SurveyRequest.newBuilder()
                .setMapVersion(context.history().getVersion())
                .addAllBannedNodeIds(bannedNodeIds));
  }

  private void handleSurvey(Map<Integer, Reply> replies, Runnable nextStep) {
    List<Integer> answeringIds = namedNodeIds.stream().filter(replies::containsKey).toList();
    if (!answeringIds.isEmpty()) {
      refuse(
          FAILED_PRECONDITION,
          "These nodes answer, and are not lost: " + context.getTopology().joinNames(answeringIds));
      return;
    }
    for (Reply reply : replies.values()) {
      context.history().apply(reply.getSurvey().getMapUpdate());
      lostNodeIds.addAll(reply.getSurvey().getBannedNodeIdsList());
    }
    List<Integer> survivorIds = listSurvivorIds(context, lostNodeIds);
    inspectionsByNodeId.clear();
    replies.forEach((id, reply) -> inspectionsByNodeId.put(id, reply.getSurvey().getController()));
    inspectionsByNodeId.keySet().retainAll(survivorIds);
    if (refuseIfMajorityExists() || refuseIfReplaying()) {
      return;
    }
    List<Integer> silentIds = survivorIds.stream().filter(id -> !replies.containsKey(id)).toList();
    if (!silentIds.isEmpty()) {
      refuse(FAILED_PRECONDITION, describeSilentNodes(context, silentIds));
    } else if (survivorIds.indexOf(context.getNodeId()) != 0) {
      refuse(
          UNAVAILABLE, "The nodes changed during the survey; repeat the command on another node");
    } else {
      nextStep.run();
    }
  }

  @Override
  void recreateGroup() {
    ClusterMap map = context.getTopology().getMap();
    ClusterMap next =
        map.toBuilder()
            .setVersion(map.getVersion() + 1)
            .clearTargetControllerNodeIds()
            .clearControllerNodeIds()
            .addControllerNodeIds(context.getNodeId())
            .build();
    int lastEpoch =
        inspectionsByNodeId.values().stream()
            .mapToInt(ReplicaInspection::getRecoveryEpoch)
            .max()
            .orElseThrow();
    context
        .replicas()
        .recreateGroup(group.getId(), Topology.getSlots(group), next.toByteString(), lastEpoch + 1);
    awaitReplica(group.getId());
  }

  @Override
  Set<Integer> listLostNodeIds() {
    return lostNodeIds;
  }

  @Override
  String describeLoss(int survivorId) {
    return "Map changes that no surviving node has received are lost.";
  }

  static String describeSilentNodes(ControlContext context, Collection<Integer> nodeIds) {
    return "Every node must answer, or be named with --lost if it is gone for good. No answer from: "
        + context.getTopology().joinNames(nodeIds);
  }
}
