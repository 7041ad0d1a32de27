package dev.mailrun.server.http;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The routes of each {@link RunAction}: one for a run, and one for a batch, which is not atomic.
 */
final class RunActionRoutes {
  /** The memory for the command and the result of one run. */
  private static final int RUN_OVERHEAD_BYTES = 512;

  private final RunAccess runs;

  RunActionRoutes(RunAccess runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    List<Route> routes = new ArrayList<>();
    for (RunAction action : RunAction.ALL) {
      Permission permission = action.deletesData() ? Permission.ADMIN : Permission.OPERATE;
      routes.add(
          Route.of(
              action.deletesData() ? HttpMethod.DELETE : HttpMethod.POST,
              "/v1/runs/{runId}/" + (action.deletesData() ? "data" : action.path()),
              permission,
              exchange -> applyToRun(action, exchange)));
      routes.add(
          Route.of(
                  HttpMethod.POST,
                  "/v1/run-batches/" + action.path(),
                  permission,
                  exchange -> applyToBatch(action, exchange))
              .withMaxBodyBytes(Limits.MAX_BATCH_BYTES));
    }
    return routes;
  }

  private void applyToRun(RunAction action, Exchange exchange) {
    JsonBody body = exchange.parseJsonBody(action.fields().toArray(String[]::new));
    Command command =
        action.createCommand(
            exchange.getPathParameter("{runId}"), body, createRequestToken(action, exchange));
    runs.submit(
        exchange,
        addTokenName(command, exchange),
        ResultCallbacks.onCommandSuccess(
            exchange,
            result ->
                exchange.respond(
                    Response.json(
                        action.successStatus(),
                        json -> action.writeSuccess(json, command, result)))));
  }

  /** Parses the whole body first, so a refusal of the request means that no run has changed. */
  private void applyToBatch(RunAction action, Exchange exchange) {
    List<String> fields = Stream.concat(Stream.of("runId"), action.fields().stream()).toList();
    long requestToken = createRequestToken(action, exchange);
    List<Command> commands =
        exchange
            .parseJsonBody("runs")
            .requireObjects("runs", fields, Limits.MAX_BATCH_EVENTS)
            .stream()
            .map(
                run ->
                    action.createCommand(
                        Utf8.checkName(run.requireString("runId"), "runId"), run, requestToken))
            .toList();
    if (!exchange.tryReserveBytes(commands.size() * RUN_OVERHEAD_BYTES)) {
      throw Problem.fromResult(
          RESULT_CODE_OVERLOADED, "The node has no buffer space for the batch");
    }
    var resultsByIndex = new TreeMap<Integer, CommandResult>();
    for (int index = 0; index < commands.size(); index++) {
      int commandIndex = index;
      runs.submit(
          exchange,
          addTokenName(commands.get(index), exchange),
          exchange.guard(
              result -> {
                resultsByIndex.put(commandIndex, result);
                if (resultsByIndex.size() == commands.size()) {
                  exchange.respond(describeResults(action, commands, resultsByIndex));
                }
              }));
    }
  }

  private static long createRequestToken(RunAction action, Exchange exchange) {
    return action.createRequestToken(exchange.getRawHeader("Idempotency-Key"));
  }

  private static Command addTokenName(Command command, Exchange exchange) {
    return command.toBuilder().setTokenName(exchange.getTokenName()).build();
  }

  private static Response describeResults(
      RunAction action, List<Command> commands, Map<Integer, CommandResult> resultsByIndex) {
    return Response.json(
        HttpResponseStatus.OK,
        document ->
            Json.writeList(
                document,
                "results",
                List.copyOf(resultsByIndex.entrySet()),
                (json, entry) -> {
                  CommandResult result = entry.getValue();
                  if (result.getCode() == RESULT_CODE_OK) {
                    json.writeNumberField("status", action.successStatus().code());
                    action.writeSuccess(json, commands.get(entry.getKey()), result);
                  } else {
                    Problem.fromResult(result.getCode(), result.getMessage()).writeFields(json);
                  }
                }));
  }
}
