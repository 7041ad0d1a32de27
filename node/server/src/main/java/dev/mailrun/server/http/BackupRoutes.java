package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.server.partition.BackupSession;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The steps of a {@link BackupSession}. Unlike other routes, they concern only this node. */
final class BackupRoutes {
  private static final String PATH = "/v1/backups/{backupId}";

  private final Function<String, BackupSession> sessionFactory;
  private @Nullable BackupSession session;

  BackupRoutes(Function<String, BackupSession> sessionFactory) {
    this.sessionFactory = sessionFactory;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(PUT, PATH, Permission.ADMIN, this::openSession),
        Route.of(POST, PATH + "/snapshot", Permission.ADMIN, this::takeSnapshot),
        Route.of(POST, PATH + "/confirm", Permission.ADMIN, this::confirmSnapshot),
        Route.of(POST, PATH + "/chunks/{index}", Permission.ADMIN, this::readChunk),
        Route.of(DELETE, PATH, Permission.ADMIN, this::closeSession));
  }

  private void openSession(Exchange exchange) {
    String backupId = exchange.getPathParameter("{backupId}");
    if (session != null && !session.isClosed()) {
      throw new Problem(
          CONFLICT,
          "backup_in_progress",
          "Backup " + session.getBackupId() + " is in progress. An abandoned one ends after 60 s.");
    }
    session = sessionFactory.apply(backupId);
    exchange.respond(describeSession(session));
  }

  private void takeSnapshot(Exchange exchange) {
    BackupSession current = requireSession(exchange);
    current.takeSnapshot(createStepCallback(exchange, current));
  }

  private void confirmSnapshot(Exchange exchange) {
    BackupSession current = requireSession(exchange);
    current.confirmSnapshot(createStepCallback(exchange, current));
  }

  private void readChunk(Exchange exchange) {
    BackupSession current = requireSession(exchange);
    current.readChunk(
        exchange.getPathNumber("{index}"),
        chunk ->
            exchange.respond(
                chunk == null
                    ? describeReadFailure(current).toResponse()
                    : new Response(OK, "application/x-protobuf", chunk)));
  }

  private static Problem describeReadFailure(BackupSession failed) {
    String failure = failed.findReadFailure();
    return failure == null
        ? createInterruption()
        : Problem.fromResult(
            ResultCode.RESULT_CODE_UNAVAILABLE, "The node cannot read its store: " + failure);
  }

  private void closeSession(Exchange exchange) {
    requireSession(exchange).close();
    exchange.respond(RunCommandRoutes.describeOutcome(OK, "closed"));
  }

  private BackupSession requireSession(Exchange exchange) {
    if (session == null || !session.getBackupId().equals(exchange.getPathParameter("{backupId}"))) {
      throw createInterruption();
    }
    return session;
  }

  private static Consumer<Boolean> createStepCallback(Exchange exchange, BackupSession session) {
    return succeeded ->
        exchange.respond(succeeded ? describeSession(session) : createInterruption().toResponse());
  }

  private static Response describeSession(BackupSession session) {
    return Response.json(
        OK,
        json -> {
          json.writeNumberField("time", session.getTime());
          Json.writeList(
              json,
              "slotRanges",
              session.getSlotRanges(),
              (element, slots) -> {
                element.writeNumberField("firstSlot", slots.firstSlot());
                element.writeNumberField("endSlot", slots.endSlot());
              });
          writeBuilds(json, session.getLastBuilds());
          writeRandomSecret(json, session.getRandomSecret());
        });
  }

  static void writeRandomSecret(JsonGenerator json, ByteString secret) throws IOException {
    if (!secret.isEmpty()) {
      json.writeStringField("randomSecret", HexFormat.of().formatHex(secret.toByteArray()));
    }
  }

  static void writeBuilds(JsonGenerator json, List<SourceBuild> builds) throws IOException {
    Json.writeList(
        json,
        "builds",
        builds,
        (element, build) -> {
          element.writeStringField("workflow", build.getWorkflow());
          element.writeStringField("buildId", build.getBuildId());
          element.writeNumberField("deactivatedAt", build.getDeactivatedAt());
          Json.writeNumbers(element, "versions", build.getVersionsMap());
        });
  }

  private static Problem createInterruption() {
    return new Problem(
        CONFLICT,
        "backup_interrupted",
        "A leader changed, the node restarted, the session timed out or a step is out of order");
  }
}
