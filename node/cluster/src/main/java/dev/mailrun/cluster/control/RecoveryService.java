package dev.mailrun.cluster.control;

import static dev.mailrun.cluster.AdminErrors.createError;
import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static dev.mailrun.cluster.wire.AdminError.Code.INVALID_ARGUMENT;
import static dev.mailrun.cluster.wire.AdminError.Code.NOT_FOUND;
import static dev.mailrun.cluster.wire.AdminError.Code.UNAVAILABLE;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.ControllerRecoveryRequest;
import dev.mailrun.cluster.wire.ForceRequest;
import dev.mailrun.cluster.wire.RecoverRequest;
import dev.mailrun.cluster.wire.ReplicaInspection;
import dev.mailrun.cluster.wire.Reply;
import dev.mailrun.cluster.wire.Survey;
import dev.mailrun.cluster.wire.SurveyRequest;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts the recoveries that operators request, and serves the calls that recoveries make. */
final class RecoveryService {
  /** Covers the three rounds of calls of one recovery, behind an earlier request. */
  private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(25);

  private static final int MAX_REMEMBERED_CALLS = 256;

  private final ControlContext context;
  private final CallClient calls;
  private final ReportRoute route;

  /** The last calls that this node has coordinated. A response is null while its call runs. */
  private final SequencedMap<Long, @Nullable AdminResponse> responsesByCallId =
      new LinkedHashMap<>();

  private final Set<Long> probingCallIds = new HashSet<>();
  private final Set<Integer> recoveringFirstSlots = new HashSet<>();
  private boolean executing;

  RecoveryService(ControlContext context, CallClient calls, ReportRoute route) {
    this.context = context;
    this.calls = calls;
    this.route = route;
  }

  void recoverGroup(RecoverRequest request, Consumer<AdminResponse> onResponse) {
    PartitionInfo group = context.getTopology().findGroup(request.getPartitionId());
    if (group == null) {
      onResponse.accept(createError(NOT_FOUND, "No partition has ID " + request.getPartitionId()));
    } else if (group.getId() == Topology.CONTROLLER_GROUP_ID) {
      forwardToCoordinator(request, onResponse);
    } else if (request.getLostNodesCount() > 0) {
      onResponse.accept(createError(INVALID_ARGUMENT, "--lost applies only to partition 0"));
    } else if (request.getAcceptDataLoss()) {
      executePartitionRecovery(group, onResponse);
    } else {
      new PartitionRecovery(context, calls, route, group, /* execute= */ false, onResponse).start();
    }
  }

  /**
   * A recovery that recreates a partition changes the map before this node has the replica. A
   * second one would take the new partition for lost, and replace it after it has begun to serve.
   */
  private void executePartitionRecovery(PartitionInfo group, Consumer<AdminResponse> onResponse) {
    if (!recoveringFirstSlots.add(group.getFirstSlot())) {
      onResponse.accept(
          createError(
              UNAVAILABLE,
              "This node is already recovering the slots of partition %d; check it again"
                  .formatted(group.getId())));
      return;
    }
    Consumer<AdminResponse> onEnd =
        response -> {
          recoveringFirstSlots.remove(group.getFirstSlot());
          onResponse.accept(response);
        };
    new PartitionRecovery(context, calls, route, group, /* execute= */ true, onEnd).start();
  }

  /** Ignores a call that is not part of a recovery. */
  void onCall(Call call, Consumer<Reply.Builder> onReply) {
    switch (call.getKindCase()) {
      case INSPECT_GROUP_ID -> {
        ReplicaInspection.Builder inspection =
            inspectGroup(call.getInspectGroupId())
                .setAncestorGroupId(findAncestorId(call.getInspectedPartition()));
        onReply.accept(Reply.newBuilder().setInspection(inspection));
      }
      case FORCE -> answerForce(call.getForce(), onReply);
      case PROBE -> answerProbe(call, onReply);
      case SURVEY -> answerSurvey(call.getSurvey(), onReply);
      case RECOVER_CONTROLLER -> coordinateRecovery(call, onReply);
      default -> {}
    }
  }

  private void forwardToCoordinator(RecoverRequest request, Consumer<AdminResponse> onResponse) {
    var recovery = ControllerRecoveryRequest.newBuilder().setExecute(request.getAcceptDataLoss());
    for (String name : request.getLostNodesList()) {
      NodeInfo node = context.getTopology().findNodeByNameOrId(name);
      if (node == null) {
        onResponse.accept(createError(NOT_FOUND, "No node has the name or ID " + name));
        return;
      }
      recovery.addLostNodeIds(node.getId());
    }
    Set<Integer> survivorIds =
        new TreeSet<>(ControllerRecovery.listSurvivorIds(context, recovery.getLostNodeIdsList()));
    if (survivorIds.isEmpty()) {
      survivorIds.add(context.getNodeId());
    }
    // The call to the coordinator has a long timeout, which a dead node would use up.
    calls.sendToAll(
        survivorIds,
        _ -> Call.newBuilder().setInspectGroupId(Topology.CONTROLLER_GROUP_ID),
        replies -> {
          int coordinatorId = survivorIds.iterator().next();
          survivorIds.removeAll(replies.keySet());
          if (survivorIds.contains(coordinatorId)) {
            onResponse.accept(
                createError(
                    FAILED_PRECONDITION,
                    ControllerRecovery.describeSilentNodes(context, survivorIds)));
          } else {
            callCoordinator(coordinatorId, recovery.build(), onResponse);
          }
        });
  }

  private void callCoordinator(
      int coordinatorId, ControllerRecoveryRequest recovery, Consumer<AdminResponse> onResponse) {
    calls.send(
        () -> coordinatorId,
        Call.newBuilder().setRecoverController(recovery),
        COORDINATOR_TIMEOUT,
        reply ->
            onResponse.accept(
                reply.hasAdmin()
                    ? reply.getAdmin()
                    : createError(
                        UNAVAILABLE,
                        "Node %d did not finish the recovery; upgrade it, or repeat the command"
                            .formatted(coordinatorId))));
  }

  /**
   * A call that would execute beside another gets no reply, so its caller repeats it. Dry runs
   * change nothing and run at once, so that they cannot starve a recovery.
   */
  private void coordinateRecovery(Call call, Consumer<Reply.Builder> onReply) {
    AdminResponse earlierResponse = responsesByCallId.get(call.getId());
    if (earlierResponse != null) {
      onReply.accept(Reply.newBuilder().setAdmin(earlierResponse));
    }
    boolean execute = call.getRecoverController().getExecute();
    if (responsesByCallId.containsKey(call.getId()) || (execute && executing)) {
      return;
    }
    responsesByCallId.put(call.getId(), null);
    if (responsesByCallId.size() > MAX_REMEMBERED_CALLS) {
      responsesByCallId.pollFirstEntry();
    }
    executing |= execute;
    Consumer<AdminResponse> onResponse =
        response -> {
          executing &= !execute;
          responsesByCallId.replace(call.getId(), response);
          onReply.accept(Reply.newBuilder().setAdmin(response));
        };
    new ControllerRecovery(context, calls, call.getRecoverController(), onResponse).start();
  }

  /** The caller repeats the call several times during one probe. */
  private void answerProbe(Call call, Consumer<Reply.Builder> onReply) {
    if (probingCallIds.add(call.getId())) {
      LossProbe.answerProbe(
          context,
          call.getProbe(),
          reached -> {
            probingCallIds.remove(call.getId());
            onReply.accept(Reply.newBuilder().setReached(reached));
          });
    }
  }

  private void answerSurvey(SurveyRequest request, Consumer<Reply.Builder> onReply) {
    Runnable sendReply = () -> onReply.accept(Reply.newBuilder().setSurvey(createSurvey(request)));
    if (request.getBannedNodeIdsCount() == 0) {
      sendReply.run();
    } else {
      context.getPeers().banNodes(request.getBannedNodeIdsList(), sendReply);
    }
  }

  private Survey.Builder createSurvey(SurveyRequest request) {
    Survey.Builder survey =
        Survey.newBuilder()
            .setController(inspectGroup(Topology.CONTROLLER_GROUP_ID))
            .addAllBannedNodeIds(context.getPeers().listUnpublishedBans());
    if (request.getMapVersion() < context.history().getVersion()) {
      survey.setMapUpdate(context.history().createUpdate(request.getMapVersion()));
    }
    return survey;
  }

  private ReplicaInspection.Builder inspectGroup(int groupId) {
    return GroupRecovery.inspectReplica(context.replicas().getStatus(groupId)).toBuilder()
        .setDiskState(context.replicas().getDiskState())
        .setReplaying(context.replicas().isReplaying())
        .setLastTerm(context.replicas().getLastTerm(groupId))
        .setAncestorTerm(context.replicas().getAncestorTerm(groupId))
        .setAncestorIndex(context.replicas().getAncestorIndex(groupId))
        .setRecoveryEpoch(context.replicas().getRecoveryEpoch(groupId));
  }

  private int findAncestorId(PartitionInfo partition) {
    return context.replicas().listReplicas().stream()
        .filter(replica -> replica.slots().contains(partition.getFirstSlot()))
        .mapToInt(ReplicaStatus::groupId)
        .filter(groupId -> groupId != partition.getId())
        .findFirst()
        .orElse(0);
  }

  /**
   * Only the map keeps a replica that missed a split from serving, also after a restart, so it is
   * stored first. The reply waits until the replica has made up for those splits.
   */
  private void answerForce(ForceRequest request, Consumer<Reply.Builder> onReply) {
    if (context.history().getVersion() < request.getMapVersion()) {
      return;
    }
    Runnable force =
        () -> {
          boolean forced = forceSingleVoter(request);
          if (!context.hasMissedSplit(request.getGroupId())) {
            onReply.accept(Reply.newBuilder().setForced(forced));
          }
        };
    context.getPeers().banNodes(request.getBannedNodeIdsList(), force);
  }

  private boolean forceSingleVoter(ForceRequest request) {
    ReplicaStatus replica = context.replicas().getStatus(request.getGroupId());
    if (replica == null) {
      return false;
    }
    return replica.role() == ReplicaStatus.Role.LEADER
        || (replica.term() == request.getTerm()
            && context.replicas().forceSingleVoter(request.getGroupId()));
  }
}
