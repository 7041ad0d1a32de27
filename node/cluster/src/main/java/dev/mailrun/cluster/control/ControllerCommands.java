package dev.mailrun.cluster.control;

import static dev.mailrun.cluster.AdminErrors.createError;
import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static dev.mailrun.cluster.wire.AdminError.Code.INVALID_ARGUMENT;
import static dev.mailrun.cluster.wire.AdminError.Code.NOT_FOUND;

import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.ChangePlacementRequest;
import dev.mailrun.cluster.wire.Reply;
import dev.mailrun.cluster.wire.SetIntentRequest;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.protocol.PartitionInfo;
import java.util.function.Consumer;

/** Serves the calls that need the leading controller. Without a reply, the caller retries. */
final class ControllerCommands {
  private final Controller controller;
  private final Consumer<Reply.Builder> onReply;

  ControllerCommands(Controller controller, Consumer<Reply.Builder> onReply) {
    this.controller = controller;
    this.onReply = onReply;
  }

  void executeAdminRequest(AdminRequest request) {
    if (request.hasChangeSettings()) {
      changeSettings(request.getChangeSettings().getChanges());
    } else if (request.hasChangePlacement()) {
      changePlacement(request.getChangePlacement());
    } else if (!request.hasSetIntent()) {
      replyWithStatus();
    } else if (controller.canPropose() && controller.isWarmedUp()) {
      setIntent(request.getSetIntent());
    }
  }

  /** Gives the slots of a leaderless partition to a new, empty one on {@code nodeId}. */
  void replacePartition(Call call, int nodeId) {
    int partitionId = call.getReplacePartitionId();
    Topology topology = controller.getTopology();
    PartitionInfo lost = topology.findGroup(partitionId);
    // A call is repeated for seconds, in which another recovery can put the partition in service.
    if (lost == null
        || (call.hasInspectedPartition() && !lost.equals(call.getInspectedPartition()))
        || topology.findNode(nodeId) == null
        || !controller.canPropose()
        || !controller.isWarmedUp()
        || controller.hasLeaderReport(partitionId)) {
      return;
    }
    PartitionInfo replacement =
        PartitionInfo.newBuilder()
            .setId(topology.getLastPartitionId() + 1)
            .setFirstSlot(lost.getFirstSlot())
            .setEndSlot(lost.getEndSlot())
            .addReplicaNodeIds(nodeId)
            .build();
    controller.proposeMap(
        MapEdits.replacePartition(topology.getMap(), partitionId, replacement),
        () -> onReply.accept(Reply.newBuilder().setReplacement(replacement)));
  }

  private void setIntent(SetIntentRequest request) {
    ClusterMap map = controller.getTopology().getMap();
    NodeInfo node = controller.getTopology().findNodeByNameOrId(request.getNode());
    if (request.getIntent() == NodeIntent.UNRECOGNIZED) {
      reply(createError(INVALID_ARGUMENT, "Unknown intent " + request.getIntentValue()));
    } else if (node == null) {
      reply(createError(NOT_FOUND, "No node has that name or ID"));
    } else if (node.getIntent() == request.getIntent()) {
      replyWithStatus();
    } else if (node.getIntent() == NodeIntent.NODE_INTENT_SERVE && !hasSpareNode(map)) {
      reply(
          createError(
              FAILED_PRECONDITION,
              "Replication factor %d needs as many nodes; add one before %s leaves"
                  .formatted(map.getReplicationFactor(), node.getName())));
    } else {
      controller.proposeMap(
          MapEdits.setIntent(map, node.getId(), request.getIntent()), this::replyWithStatus);
    }
  }

  private void changeSettings(ClusterSettings changes) {
    if (!controller.canPropose()) {
      return;
    }
    ClusterMap map = controller.getTopology().getMap();
    ClusterSettings current = map.getSettings();
    ClusterSettings expected =
        current.toBuilder().mergeFrom(changes).setRevision(changes.getRevision() + 1).build();
    if (current.getRevision() == changes.getRevision()) {
      controller.proposeMap(SettingsEdits.changeSettings(map, changes), this::replyWithStatus);
    } else if (current.equals(expected)) {
      replyWithStatus();
    } else {
      replyWithConflict();
    }
  }

  private void changePlacement(ChangePlacementRequest request) {
    if (!controller.canPropose()) {
      return;
    }
    ClusterMap map = controller.getTopology().getMap();
    AdminResponse error = PlacementEdits.findError(map, request);
    if (error != null) {
      reply(error);
    } else if (map.getSettings().getRevision() == request.getBaseRevision()) {
      controller.proposeMap(PlacementEdits.changePlacement(map, request), this::replyWithStatus);
    } else if (PlacementEdits.isApplied(map, request)) {
      replyWithStatus();
    } else {
      replyWithConflict();
    }
  }

  private void replyWithConflict() {
    reply(
        createError(
            AdminError.Code.UNAVAILABLE, "Another command changed the settings at the same time"));
  }

  private static boolean hasSpareNode(ClusterMap map) {
    long stayingCount =
        map.getNodesList().stream()
            .filter(node -> node.getIntent() == NodeIntent.NODE_INTENT_SERVE)
            .count();
    return stayingCount > map.getReplicationFactor();
  }

  private void replyWithStatus() {
    reply(AdminResponse.newBuilder().setStatus(controller.buildStatus()).build());
  }

  private void reply(AdminResponse response) {
    onReply.accept(Reply.newBuilder().setAdmin(response));
  }
}
