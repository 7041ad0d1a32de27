package dev.mailrun.server.http;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Command;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The routes that hold and release the timeouts of one run. {@link ClusterRoutes} has those of all.
 */
final class TimeoutHoldRoutes {
  private static final String PATH = "/v1/runs/{runId}/timeouts/";

  private final RunService runs;

  TimeoutHoldRoutes(RunService runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(
            HttpMethod.POST, PATH + "hold", Permission.ADMIN, exchange -> setHold(exchange, true)),
        Route.of(
            HttpMethod.POST,
            PATH + "release",
            Permission.ADMIN,
            exchange -> setHold(exchange, false)));
  }

  private void setHold(Exchange exchange, boolean held) {
    Command.Builder command = Command.newBuilder().setRunId(exchange.getPathParameter("{runId}"));
    command
        .getSetTimeoutHoldBuilder()
        .setHeld(held)
        .setRequestToken(ThreadLocalRandom.current().nextLong() | 1);
    String outcome = held ? "held" : "released";
    runs.submit(
        command.build(),
        ResultCallbacks.onCommandSuccess(
            exchange,
            _ ->
                exchange.respond(
                    RunCommandRoutes.describeOutcome(HttpResponseStatus.OK, outcome))));
  }
}
