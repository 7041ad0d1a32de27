package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.ClusterAdmin;
import dev.mailrun.cluster.map.NodeLabels;
import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.ChangeSettingsRequest;
import dev.mailrun.cluster.wire.ConfirmDisksRequest;
import dev.mailrun.cluster.wire.CorrectTimeRequest;
import dev.mailrun.cluster.wire.InitRequest;
import dev.mailrun.cluster.wire.RecoverRequest;
import dev.mailrun.cluster.wire.SetIntentRequest;
import dev.mailrun.cluster.wire.StatusRequest;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.protocol.RandomSeeds;
import dev.mailrun.server.backup.BackupService;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes that show the cluster and change its membership. */
final class ClusterRoutes {
  private static final int MAX_LEADER_REGIONS = 16;

  private final ClusterAdmin admin;
  private final Supplier<BackupService.@Nullable Health> backupHealth;

  ClusterRoutes(ClusterAdmin admin, Supplier<BackupService.@Nullable Health> backupHealth) {
    this.backupHealth = backupHealth;
    this.admin = admin;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(GET, "/v1/cluster", Permission.READ, this::showStatus),
        Route.of(POST, "/v1/cluster/init", Permission.ADMIN, this::initializeCluster),
        Route.of(POST, "/v1/cluster/settings", Permission.ADMIN, this::changeSettings),
        Route.of(POST, "/v1/cluster/placement", Permission.ADMIN, this::changePlacement),
        Route.of(POST, "/v1/cluster/correct-time", Permission.ADMIN, this::correctTime)
            .withoutBody(),
        Route.of(POST, "/v1/cluster/confirm-disks", Permission.ADMIN, this::confirmDisks)
            .withoutBody(),
        createHoldRoute("hold", true),
        createHoldRoute("release", false),
        Route.of(PUT, "/v1/cluster/versions/{changeId}", Permission.ADMIN, this::chooseVersion),
        Route.of(DELETE, "/v1/cluster/versions", Permission.ADMIN, this::endRestoredState)
            .withoutBody(),
        createIntentRoute("drain", NodeIntent.NODE_INTENT_DRAIN),
        createIntentRoute("remove", NodeIntent.NODE_INTENT_REMOVE),
        createIntentRoute("activate", NodeIntent.NODE_INTENT_SERVE),
        Route.of(
                POST,
                "/v1/cluster/partitions/{id}/recover",
                Permission.ADMIN,
                this::recoverPartition)
            .withQueryParameters("acceptDataLoss", "lost")
            .withoutBody());
  }

  private void showStatus(Exchange exchange) {
    execute(exchange, AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()));
  }

  private void initializeCluster(Exchange exchange) {
    JsonBody body =
        exchange.parseJsonBody("nodeCount", "replicationFactor", "partitionCount", "forRestore");
    var init =
        InitRequest.newBuilder()
            .setExpectedNodeCount(body.getInt("nodeCount", 0))
            .setReplicationFactor(body.getInt("replicationFactor", 0))
            .setPartitionCount(body.getInt("partitionCount", 0))
            .setForRestore(body.getBoolean("forRestore"));
    execute(exchange, AdminRequest.newBuilder().setInit(init));
  }

  private void changeSettings(Exchange exchange) {
    JsonBody body =
        exchange.parseJsonBody(
            "runRetentionMs",
            "historyRetentionMs",
            "runQuotaBytes",
            "keyBufferTimeoutMs",
            "erasureTimeoutMs",
            "randomSecret");
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request
        .getChangeSettingsBuilder()
        .getChangesBuilder()
        .setRunRetentionMs(body.getPositiveLong("runRetentionMs"))
        .setHistoryRetentionMs(body.getPositiveLong("historyRetentionMs"))
        .setRunQuotaBytes(body.getPositiveLong("runQuotaBytes"))
        .setKeyBufferTimeoutMs(body.getPositiveLong("keyBufferTimeoutMs"))
        .setErasureTimeoutMs(body.getPositiveLong("erasureTimeoutMs"))
        .setRandomSecret(parseRandomSecret(body.getString("randomSecret")));
    execute(exchange, request);
  }

  private static ByteString parseRandomSecret(@Nullable String text) {
    if (text == null) {
      return ByteString.EMPTY;
    }
    if (text.length() != 2 * RandomSeeds.SEED_BYTES
        || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw Problem.invalidArgument(
          "randomSecret must have " + 2 * RandomSeeds.SEED_BYTES + " hexadecimal digits");
    }
    return ByteString.fromHex(text);
  }

  private void changePlacement(Exchange exchange) {
    JsonBody body = exchange.parseJsonBody("replicationFactor", "leaderRegions");
    AdminRequest.Builder request = AdminRequest.newBuilder();
    var change = request.getChangePlacementBuilder();
    change.setReplicationFactor(
        Math.clamp(body.getPositiveLong("replicationFactor"), 0, Integer.MAX_VALUE));
    List<String> regions = body.getStringList("leaderRegions");
    if (regions != null) {
      if (regions.size() > MAX_LEADER_REGIONS || !regions.stream().allMatch(NodeLabels::isValid)) {
        throw Problem.invalidArgument(
            "leaderRegions must have at most %d names of %s"
                .formatted(MAX_LEADER_REGIONS, NodeLabels.RULE));
      }
      change.setSetsLeaderRegions(true).addAllLeaderRegions(regions);
    }
    execute(exchange, request);
  }

  private void correctTime(Exchange exchange) {
    execute(
        exchange,
        AdminRequest.newBuilder().setCorrectTime(CorrectTimeRequest.getDefaultInstance()));
  }

  private void confirmDisks(Exchange exchange) {
    execute(
        exchange,
        AdminRequest.newBuilder().setConfirmDisks(ConfirmDisksRequest.getDefaultInstance()));
  }

  private void chooseVersion(Exchange exchange) {
    int version = exchange.parseJsonBody("version").getInt("version", -1);
    if (version < 0) {
      throw Problem.invalidArgument("The field \"version\" is required");
    }
    String changeId = exchange.getPathParameter("{changeId}");
    if (changeId.isEmpty() || changeId.getBytes(UTF_8).length > Limits.MAX_NAME_BYTES) {
      throw Problem.invalidArgument(
          "changeId must have 1 to " + Limits.MAX_NAME_BYTES + " bytes of UTF-8");
    }
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getChangeSettingsBuilder().getChangesBuilder().putChosenVersions(changeId, version);
    execute(exchange, request);
  }

  private void endRestoredState(Exchange exchange) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getChangeSettingsBuilder().getChangesBuilder().setRestored(false);
    execute(exchange, request);
  }

  private Route createHoldRoute(String action, boolean held) {
    var change =
        ChangeSettingsRequest.newBuilder()
            .setChanges(ClusterSettings.newBuilder().setTimeoutsHeld(held))
            .build();
    return Route.of(
            POST,
            "/v1/cluster/timeouts/" + action,
            Permission.ADMIN,
            exchange -> execute(exchange, AdminRequest.newBuilder().setChangeSettings(change)))
        .withoutBody();
  }

  private Route createIntentRoute(String action, NodeIntent intent) {
    return Route.of(
            POST,
            "/v1/cluster/nodes/{node}/" + action,
            Permission.ADMIN,
            exchange -> {
              String node = exchange.getPathParameter("{node}");
              var setIntent = SetIntentRequest.newBuilder().setNode(node).setIntent(intent);
              execute(exchange, AdminRequest.newBuilder().setSetIntent(setIntent));
            })
        .withoutBody();
  }

  private void recoverPartition(Exchange exchange) {
    var recover =
        RecoverRequest.newBuilder()
            .setPartitionId(Math.clamp(exchange.getPathNumber("{id}"), 0, Integer.MAX_VALUE))
            .setAcceptDataLoss(exchange.getQueryFlag("acceptDataLoss"));
    String lostNodes = exchange.getQueryParameter("lost");
    if (lostNodes != null) {
      recover.addAllLostNodes(List.of(lostNodes.split(",", -1)));
    }
    execute(exchange, AdminRequest.newBuilder().setRecover(recover));
  }

  private void execute(Exchange exchange, AdminRequest.Builder request) {
    admin.execute(
        request.build(), exchange.guard(response -> exchange.respond(createResponse(response))));
  }

  private Response createResponse(AdminResponse response) {
    if (response.hasStatus()) {
      return Response.json(
          OK,
          json -> {
            ClusterJson.writeStatus(json, response.getStatus());
            StoredBackupRoutes.writeHealth(json, backupHealth.get());
          });
    }
    if (response.hasRecovery()) {
      return Response.json(OK, json -> ClusterJson.writeRecovery(json, response.getRecovery()));
    }
    throw createProblem(response.getError());
  }

  private static Problem createProblem(AdminError error) {
    String detail = error.getMessage();
    return switch (error.getCode()) {
      case INVALID_ARGUMENT -> new Problem(BAD_REQUEST, "invalid_argument", detail);
      case NOT_FOUND -> new Problem(NOT_FOUND, "not_found", detail);
      case NOT_INITIALIZED -> new Problem(SERVICE_UNAVAILABLE, "not_initialized", detail);
      case ALREADY_INITIALIZED -> new Problem(CONFLICT, "already_initialized", detail);
      case NOT_ENOUGH_NODES -> new Problem(SERVICE_UNAVAILABLE, "not_enough_nodes", detail);
      case FAILED_PRECONDITION -> new Problem(CONFLICT, "failed_precondition", detail);
      default -> new Problem(SERVICE_UNAVAILABLE, "outcome_unknown", detail);
    };
  }
}
