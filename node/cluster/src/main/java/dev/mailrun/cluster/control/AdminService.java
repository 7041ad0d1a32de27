package dev.mailrun.cluster.control;

import static dev.mailrun.cluster.AdminErrors.createError;
import static dev.mailrun.cluster.wire.AdminError.Code.ALREADY_INITIALIZED;
import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static dev.mailrun.cluster.wire.AdminError.Code.INVALID_ARGUMENT;
import static dev.mailrun.cluster.wire.AdminError.Code.UNAVAILABLE;

import dev.mailrun.cluster.ClusterAdmin;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.ControlMessage;
import dev.mailrun.cluster.wire.NodeStatus;
import dev.mailrun.cluster.wire.Reply;
import dev.mailrun.cluster.wire.StatusRequest;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Executes operators' commands on a member, and serves the calls that other members make. */
final class AdminService implements ClusterAdmin {
  private static final int MAX_PROBED_NODES = 64;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final ControlContext context;
  private final ControlChannel channel;
  private final ReportRoute route;
  private final ControllerHost controllerHost;
  private final CallClient calls;
  private final ForkElections forkElections;
  private final RecoveryService recoveries;

  AdminService(
      ControlContext context,
      ControlChannel channel,
      ReportRoute route,
      ControllerHost controllerHost,
      CallClient calls,
      ForkElections forkElections) {
    this.context = context;
    this.channel = channel;
    this.route = route;
    this.controllerHost = controllerHost;
    this.calls = calls;
    this.forkElections = forkElections;
    this.recoveries = new RecoveryService(context, calls, route);
  }

  @Override
  public void execute(AdminRequest request, Consumer<AdminResponse> onResponse) {
    switch (request.getKindCase()) {
      case INIT ->
          onResponse.accept(createError(ALREADY_INITIALIZED, "This node belongs to a cluster"));
      case STATUS, SET_INTENT ->
          forwardToController(request, response -> onResponse.accept(addTimeStatus(response)));
      case CORRECT_TIME -> correctTime(onResponse);
      case CONFIRM_DISKS -> confirmDisks(request, onResponse);
      case CHANGE_SETTINGS ->
          new SettingsChange(context.environment().loop(), this::forwardToController, onResponse)
              .start(request.getChangeSettings().getChanges());
      case CHANGE_PLACEMENT -> changePlacement(request, onResponse);
      case RECOVER -> recoveries.recoverGroup(request.getRecover(), onResponse);
      case KIND_NOT_SET -> onResponse.accept(createError(INVALID_ARGUMENT, "The request is empty"));
    }
  }

  /** A call that this node cannot serve now gets no reply, and the caller repeats it. */
  void onCall(int senderId, Call call) {
    Consumer<Reply.Builder> onReply =
        reply ->
            channel.send(senderId, ControlMessage.newBuilder().setReply(reply.setId(call.getId())));
    Controller controller = controllerHost.getController();
    if (controller != null && call.hasAdmin()) {
      new ControllerCommands(controller, onReply).executeAdminRequest(call.getAdmin());
    } else if (controller != null && call.hasReplacePartitionId()) {
      new ControllerCommands(controller, onReply).replacePartition(call, senderId);
    } else if (call.hasConfirmDisks()) {
      context.replicas().confirmRemount();
      onReply.accept(Reply.newBuilder().setDisksConfirmed(true));
    } else if (call.hasListPositions()) {
      forkElections.answerPoll(call.getListPositions(), onReply);
    } else {
      recoveries.onCall(call, onReply);
    }
  }

  private void changePlacement(AdminRequest request, Consumer<AdminResponse> onResponse) {
    forwardToController(
        AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build(),
        response -> {
          if (!response.getStatus().getControllerAvailable()) {
            onResponse.accept(createError(UNAVAILABLE, "No controller answered"));
            return;
          }
          AdminRequest.Builder call = request.toBuilder();
          call.getChangePlacementBuilder()
              .setBaseRevision(response.getStatus().getSettings().getRevision());
          forwardToController(call.build(), onResponse);
        });
  }

  /** The controllers may be among the replicas that wait, so this node calls each node itself. */
  private void confirmDisks(AdminRequest request, Consumer<AdminResponse> onResponse) {
    calls.sendToAll(
        context.getTopology().getMap().getNodesList().stream().map(NodeInfo::getId).toList(),
        _ -> Call.newBuilder().setConfirmDisks(request.getConfirmDisks()),
        PROBE_TIMEOUT,
        _ ->
            execute(
                AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build(),
                onResponse));
  }

  /** Without a majority of wall clocks that agree, the new epoch would have no time. */
  private void correctTime(Consumer<AdminResponse> onResponse) {
    if (context.clock().compareToWallClocks() == null) {
      onResponse.accept(
          createError(
              FAILED_PRECONDITION,
              "A correction needs a majority of all nodes running, with wall clocks within 1 s of each other"));
      return;
    }
    new SettingsChange(context.environment().loop(), this::forwardToController, onResponse)
        .start(ClusterSettings.newBuilder().setTimeEpoch(context.clock().getEpoch() + 1).build());
  }

  /** The highest log time spreads to every node, so this one speaks for the cluster. */
  private AdminResponse addTimeStatus(AdminResponse response) {
    ClusterClock.WallComparison comparison = context.clock().compareToWallClocks();
    if (comparison == null || !response.hasStatus()) {
      return response;
    }
    AdminResponse.Builder extended = response.toBuilder();
    extended
        .getStatusBuilder()
        .setTimeAheadMs(comparison.aheadMillis())
        .setAwaitingTimeCorrection(comparison.awaitsCorrection())
        .setSettled(response.getStatus().getSettled() && !comparison.awaitsCorrection());
    return extended.build();
  }

  private void forwardToController(AdminRequest request, Consumer<AdminResponse> onResponse) {
    calls.send(
        route::chooseController,
        Call.newBuilder().setAdmin(request),
        reply -> {
          if (reply.hasAdmin()) {
            onResponse.accept(reply.getAdmin());
          } else if (request.hasStatus()) {
            describeWithoutController(onResponse);
          } else {
            onResponse.accept(createError(UNAVAILABLE, "No controller answered"));
          }
        });
  }

  /** Only a controller marks nodes as dead in the map, so this node probes them itself. */
  private void describeWithoutController(Consumer<AdminResponse> onResponse) {
    ClusterMap.Builder map = context.getTopology().getMap().toBuilder();
    List<Integer> nodeIds =
        Stream.concat(
                map.getControllerNodeIdsList().stream(),
                map.getNodesList().stream().map(NodeInfo::getId))
            .distinct()
            .limit(MAX_PROBED_NODES)
            .toList();
    calls.sendToAll(
        nodeIds,
        _ -> Call.newBuilder().setInspectGroupId(Topology.CONTROLLER_GROUP_ID),
        PROBE_TIMEOUT,
        replies -> {
          for (NodeInfo.Builder node : map.getNodesBuilderList()) {
            if (nodeIds.contains(node.getId())) {
              node.setState(
                  MapEdits.deriveState(!replies.containsKey(node.getId()), node.getIntent()));
            }
          }
          AdminResponse.Builder response =
              StatusBuilder.describeMap(new Topology(map.build())).toBuilder();
          for (NodeStatus.Builder node : response.getStatusBuilder().getNodesBuilderList()) {
            Reply reply = replies.getOrDefault(node.getInfo().getId(), Reply.getDefaultInstance());
            node.setDiskStateValue(reply.getInspection().getDiskStateValue());
          }
          onResponse.accept(response.build());
        });
  }
}
