package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.RestoreAction;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.SourceBuilds;
import java.util.List;
import java.util.function.Consumer;

/** The routes that put a backup into the logs of a new cluster. Every request is idempotent. */
final class RestoreRoutes {
  private static final String PATH = "/v1/restores/{backupId}";

  private final RunAccess runs;

  RestoreRoutes(RunAccess runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(POST, PATH + "/chunks", Permission.ADMIN, this::loadChunk)
            .withMaxBodyBytes(RunRowReader.MAX_CHUNK_BYTES),
        Route.of(POST, PATH + "/slots/{slot}/{action}", Permission.ADMIN, this::changePartition)
            .withMaxBodyBytes(LastBuilds.MAX_BYTES)
            .withQueryParameters("backupTime", "stateMachineVersion"));
  }

  private void changePartition(Exchange exchange) {
    long slot = exchange.getPathNumber("{slot}");
    if (slot >= Slots.COUNT) {
      throw Problem.invalidArgument("slot must be below " + Slots.COUNT + ", but is " + slot);
    }
    long version = exchange.getQueryNumber("stateMachineVersion", 0);
    RestoreStep.Builder step =
        createStep(exchange, parseAction(exchange.getPathParameter("{action}")))
            .setBackupTime(exchange.getQueryNumber("backupTime", 0))
            .setStateMachineVersion(Math.clamp(version, 0, Integer.MAX_VALUE));
    if (step.getAction() == RestoreAction.RESTORE_ACTION_FINISH && exchange.getBody().length > 0) {
      step.setSourceBuilds(parseBuilds(exchange.getBody()));
    }
    runs.submit(
        exchange,
        Command.newBuilder().setRunId(Slots.findRunId((int) slot)).setRestore(step).build(),
        ResultCallbacks.onCommandSuccess(
            exchange,
            result ->
                exchange.respond(
                    Response.json(
                        OK,
                        json -> {
                          json.writeNumberField("endSlot", result.getEndSlot());
                          json.writeBooleanField("finished", result.getRestoreFinished());
                        }))));
  }

  private void loadChunk(Exchange exchange) {
    List<RunRow> rows = parseRows(exchange.getBody());
    RestoreStep.Builder step = createStep(exchange, RestoreAction.RESTORE_ACTION_LOAD_ROW);
    int[] pendingCount = {rows.size()};
    Consumer<CommandResult> callback =
        ResultCallbacks.onCommandSuccess(
            exchange,
            _ -> {
              if (--pendingCount[0] == 0) {
                exchange.respond(RunCommandRoutes.describeOutcome(OK, "loaded"));
              }
            });
    for (RunRow row : rows) {
      runs.submit(
          exchange,
          Command.newBuilder().setRunId(row.getRunId()).setRestore(step.setRow(row)).build(),
          callback);
    }
  }

  private static SourceBuilds parseBuilds(byte[] body) {
    try {
      return SourceBuilds.parseFrom(body);
    } catch (InvalidProtocolBufferException e) {
      throw Problem.invalidArgument("The body is not a list of builds: " + e.getMessage());
    }
  }

  private static List<RunRow> parseRows(byte[] body) {
    List<RunRow> rows;
    try {
      rows = BackupChunk.parseFrom(body).getRowsList();
    } catch (InvalidProtocolBufferException e) {
      throw Problem.invalidArgument("The body is not a backup chunk: " + e.getMessage());
    }
    if (rows.isEmpty() || rows.size() > RunRowReader.MAX_CHUNK_ROWS) {
      throw Problem.invalidArgument(
          "A chunk has 1 to " + RunRowReader.MAX_CHUNK_ROWS + " rows, not " + rows.size());
    }
    return rows;
  }

  private static RestoreStep.Builder createStep(Exchange exchange, RestoreAction action) {
    return RestoreStep.newBuilder()
        .setBackupId(exchange.getPathParameter("{backupId}"))
        .setAction(action);
  }

  private static RestoreAction parseAction(String name) {
    return switch (name) {
      case "check" -> RestoreAction.RESTORE_ACTION_CHECK;
      case "begin" -> RestoreAction.RESTORE_ACTION_BEGIN;
      case "finish" -> RestoreAction.RESTORE_ACTION_FINISH;
      case "abort" -> RestoreAction.RESTORE_ACTION_ABORT;
      default ->
          throw Problem.invalidArgument(
              "action is \"" + name + "\"; expected check, begin, finish or abort");
    };
  }
}
