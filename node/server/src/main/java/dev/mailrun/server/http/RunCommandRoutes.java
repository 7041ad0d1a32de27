package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.StartRun;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** The route that starts a run. */
final class RunCommandRoutes {
  /** Room for the workflow name, the labels and the field names, also with escapes. */
  private static final int START_ENVELOPE_BYTES = 128 << 10;

  private final RunAccess runs;

  RunCommandRoutes(RunAccess runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(PUT, "/v1/runs/{runId}", Permission.SEND, this::startRun)
            .withMaxBodyBytes(Limits.MAX_PAYLOAD_BYTES + START_ENVELOPE_BYTES));
  }

  private void startRun(Exchange exchange) {
    JsonBody body = exchange.parseJsonBody("workflow", "input", "labels", "headers");
    StartRun.Builder start =
        StartRun.newBuilder()
            .setWorkflow(Utf8.checkName(body.requireString("workflow"), "workflow"))
            .setRequestToken(ThreadLocalRandom.current().nextLong() | 1);
    start.addAllLabels(LabelParser.parseLabels(body.getStringMap("labels")));
    String input = body.getSource("input");
    if (input != null) {
      start.setInput(Payload.newBuilder().setData(ByteString.copyFromUtf8(input)));
    }
    Map<String, String> headers = EventHeaders.checkHeaders(body.getStringMap("headers"));
    runs.submit(
        exchange,
        HeaderMaps.addToCommand(
            createCommand(exchange).setStart(start).build(),
            EventHeaders.addTraceContext(headers, exchange)),
        exchange.guard(result -> exchange.respond(describeStart(result))));
  }

  private static Response describeStart(CommandResult result) {
    if (result.getCode() == ResultCode.RESULT_CODE_STARTED) {
      return describeOutcome(HttpResponseStatus.CREATED, "started");
    }
    if (result.getCode() == ResultCode.RESULT_CODE_ALREADY_EXISTS) {
      return Response.json(
          HttpResponseStatus.OK,
          json -> {
            json.writeStringField("outcome", "already_exists");
            RunJson.writeConflict(json, result);
          });
    }
    throw Problem.fromResult(result.getCode(), result.getMessage());
  }

  static Response describeOutcome(HttpResponseStatus status, String outcome) {
    return Response.json(status, json -> json.writeStringField("outcome", outcome));
  }

  static Command.Builder createCommand(Exchange exchange) {
    return Command.newBuilder()
        .setRunId(exchange.getPathParameter("{runId}"))
        .setTokenName(exchange.getTokenName());
  }
}
