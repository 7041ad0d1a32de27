package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.backup.BackupEnvironment;
import dev.mailrun.server.backup.BackupName;
import dev.mailrun.server.backup.BackupService;
import dev.mailrun.server.backup.DamagedBackupException;
import dev.mailrun.server.backup.RangeLoad;
import dev.mailrun.server.backup.RestoreService;
import dev.mailrun.server.backup.StoredBackup;
import dev.mailrun.server.backup.format.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The backups in this node's {@code backup-location}. A request can name no other location. */
final class StoredBackupRoutes {
  private static final String PATH = "/v1/stored-backups";

  private final Supplier<@Nullable RestoreService> services;

  StoredBackupRoutes(Supplier<@Nullable RestoreService> services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(GET, PATH, Permission.ADMIN, this::listBackups),
        Route.of(GET, PATH + "/{backupId}", Permission.ADMIN, this::describeBackup)
            .withQueryParameters("attemptId"),
        Route.of(POST, PATH + "/{backupId}/ranges/{index}", Permission.ADMIN, this::loadRange)
            .withQueryParameters("attemptId", "verifyOnly"));
  }

  static void writeHealth(JsonGenerator json, BackupService.@Nullable Health health)
      throws IOException {
    if (health == null) {
      return;
    }
    json.writeObjectFieldStart("backup");
    if (health.status().getRestorableTime() != 0) {
      json.writeNumberField("windowStart", health.status().getRestorableTime());
      json.writeNumberField("ageMs", health.ageMillis());
    }
    json.writeBooleanField("behind", health.isBehind());
    json.writeNumberField("missingSlotCount", health.status().getMissingSlotCount());
    if (!health.status().getFailure().isEmpty()) {
      json.writeStringField("failure", health.status().getFailure());
    }
    json.writeEndObject();
  }

  private void listBackups(Exchange exchange) {
    requireService()
        .listBackups(
            catalog ->
                exchange.respond(
                    Response.json(
                        OK,
                        json -> {
                          Json.writeList(
                              json, "backups", catalog.restorable(), StoredBackupRoutes::writeName);
                          Json.writeList(
                              json,
                              "damagedBackups",
                              catalog.damaged(),
                              StoredBackupRoutes::writeName);
                        })),
            failure -> exchange.respond(createProblem(failure).toResponse()));
  }

  private void describeBackup(Exchange exchange) {
    findBackup(
        exchange,
        backup -> {
          Manifest manifest = backup.getManifest();
          int rangeCount = requireService().listRanges(backup).size();
          exchange.respond(
              Response.json(
                  OK,
                  json -> {
                    writeName(json, backup.getName());
                    json.writeNumberField("stateMachineVersion", manifest.getStateMachineVersion());
                    json.writeNumberField("rangeCount", rangeCount);
                    ClusterJson.writeSettings(json, manifest.getSettings());
                    BackupRoutes.writeBuilds(json, manifest.getBuilds().getBuildsList());
                    BackupRoutes.writeRandomSecret(json, manifest.getSettings().getRandomSecret());
                  }));
        });
  }

  private void loadRange(Exchange exchange) {
    long index = exchange.getPathNumber("{index}");
    boolean isVerifyOnly = exchange.getQueryFlag("verifyOnly");
    findBackup(
        exchange,
        backup -> {
          List<SlotRange> ranges = requireService().listRanges(backup);
          if (index >= ranges.size()) {
            throw Problem.invalidArgument(
                "index must be below " + ranges.size() + ", but is " + index);
          }
          exchange.respond(
              describeLoad(
                  requireService()
                      .pollLoad(
                          backup, getAttemptId(exchange), ranges.get((int) index), isVerifyOnly)));
        });
  }

  private static Response describeLoad(@Nullable RangeLoad load) {
    boolean isDone = load != null && load.isDone();
    if (load != null && isDone) {
      IOException failure = load.getReadFailure();
      CommandResult refusal = load.getRefusal();
      if (failure != null) {
        throw createProblem(failure);
      }
      if (refusal != null) {
        throw Problem.fromResult(refusal.getCode(), refusal.getMessage());
      }
    }
    return Response.json(
        OK,
        json -> {
          json.writeBooleanField("done", isDone);
          json.writeNumberField("runCount", load == null ? 0 : load.getRunCount());
        });
  }

  private void findBackup(Exchange exchange, Consumer<StoredBackup> callback) {
    String backupId = exchange.getPathParameter("{backupId}");
    requireService()
        .findBackup(
            backupId,
            getAttemptId(exchange),
            exchange.guard(
                found ->
                    callback.accept(
                        found.orElseThrow(
                            () ->
                                new Problem(
                                    NOT_FOUND,
                                    "not_found",
                                    "The node's backup-location has no backup " + backupId)))),
            failure -> exchange.respond(createProblem(failure).toResponse()));
  }

  private static String getAttemptId(Exchange exchange) {
    return Objects.requireNonNullElse(exchange.getQueryParameter("attemptId"), "");
  }

  private RestoreService requireService() {
    RestoreService service = services.get();
    if (service == null) {
      throw new Problem(CONFLICT, "failed_precondition", "The node has no backup-location");
    }
    return service;
  }

  private static Problem createProblem(IOException failure) {
    String detail = BackupEnvironment.describeFailure(failure);
    return failure instanceof DamagedBackupException
        ? new Problem(CONFLICT, "backup_damaged", detail)
        : Problem.fromResult(ResultCode.RESULT_CODE_UNAVAILABLE, detail);
  }

  private static void writeName(JsonGenerator json, BackupName name) throws IOException {
    json.writeStringField("backupId", name.id());
    json.writeStringField("clusterId", name.clusterId());
    json.writeNumberField("windowStart", name.windowStart());
    json.writeNumberField("windowEnd", name.windowEnd());
  }
}
