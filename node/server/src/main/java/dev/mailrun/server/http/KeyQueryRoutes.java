package dev.mailrun.server.http;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.KeyDescription;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ResultCode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The route that describes a key. {@link SendRoutes} has the send to one. */
final class KeyQueryRoutes {
  private final RunAccess runs;

  KeyQueryRoutes(RunAccess runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(Route.of(HttpMethod.GET, "/v1/keys/{key}", Permission.READ, this::describeKey));
  }

  private void describeKey(Exchange exchange) {
    runs.query(
        exchange,
        Keys.createDescribe(exchange.getPathParameter("{key}")),
        ResultCallbacks.onQuerySuccess(exchange, result -> checkHolder(exchange, result.getKey())));
  }

  private void checkHolder(Exchange exchange, KeyDescription key) {
    if (!key.hasLastHolder()) {
      respond(exchange, key, null);
      return;
    }
    KeyMember last = key.getLastHolder();
    runs.query(
        exchange,
        Query.newBuilder()
            .setRunId(last.getRunId())
            .setDescribe(DescribeRun.getDefaultInstance())
            .build(),
        exchange.guard(
            result -> {
              if (!result.hasRun() && result.getCode() != ResultCode.RESULT_CODE_RUN_NOT_FOUND) {
                throw Problem.fromResult(result.getCode(), result.getMessage());
              }
              respond(exchange, key, Keys.isHolder(last, result.getRun()) ? last.getRunId() : null);
            }));
  }

  private static void respond(Exchange exchange, KeyDescription key, @Nullable String holder) {
    if (holder == null && key.getSubscriberCount() == 0 && key.getQueuedCount() == 0) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_KEY_NOT_FOUND,
          "The key has no holder, subscriber or queued event");
    }
    exchange.respond(
        Response.json(
            HttpResponseStatus.OK,
            json -> {
              json.writeStringField("holder", holder);
              json.writeNumberField("subscriberCount", key.getSubscriberCount());
              json.writeNumberField("queuedCount", key.getQueuedCount());
            }));
  }
}
