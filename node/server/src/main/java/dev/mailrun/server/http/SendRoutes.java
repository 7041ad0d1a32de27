package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonPointer;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The send route, which is the hot path of the HTTP API. */
final class SendRoutes {
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");

  private final RunService runs;

  SendRoutes(RunService runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(
                HttpMethod.POST,
                "/v1/runs/{runId}/events/{name}",
                Permission.SEND,
                this::handleSend)
            .withQueryParameters(
                "referenceId",
                "referenceHeader",
                "referencePointer",
                "startWorkflow",
                ReplyWaits.PARAMETER)
            .withAdmission(this::admitSend)
            .withMaxBodyBytes(Limits.MAX_PAYLOAD_BYTES));
  }

  private void admitSend(Exchange exchange) {
    if (runs.isOverloaded(exchange.getPathParameter("{runId}"))) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_OVERLOADED, "The leader of the run's partition is overloaded");
    }
  }

  private void handleSend(Exchange exchange) {
    sendEvent(
        exchange,
        exchange.getPathParameter("{runId}"),
        exchange.getPathParameter("{name}"),
        findReferenceId(exchange),
        exchange.getQueryParameter("startWorkflow"));
  }

  /** Sends the body of {@code exchange}, with a generated reference ID if none is given. */
  void sendEvent(
      Exchange exchange,
      String runId,
      String name,
      @Nullable String givenReferenceId,
      @Nullable String startWorkflow) {
    boolean generated = givenReferenceId == null;
    String referenceId =
        givenReferenceId == null
            ? UUID.randomUUID().toString()
            : Utf8.checkName(givenReferenceId, "The reference ID");
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(name)
            .setReferenceId(referenceId)
            .setPayload(Payloads.readPayload(exchange))
            .setAwaitsReply(ReplyWaits.isRequested(exchange));
    if (startWorkflow != null) {
      send.setStart(
          StartRun.newBuilder().setWorkflow(Utf8.checkName(startWorkflow, "startWorkflow")));
    }
    runs.submit(
        Command.newBuilder().setRunId(runId).setSend(send).build(),
        exchange.guard(result -> answerSend(exchange, result, referenceId, generated)));
  }

  private void answerSend(
      Exchange exchange, CommandResult result, String referenceId, boolean generated) {
    String generatedId = generated ? referenceId : null;
    if (result.getSequence() != 0 && ReplyWaits.isRequested(exchange)) {
      ReplyWaits.answerSend(
          runs, exchange, result, reply -> describeStoredEvent(result, generatedId, reply));
    } else if (result.getSequence() != 0 && generated) {
      exchange.respond(describeStoredEvent(result, generatedId, _ -> {}));
    } else {
      exchange.respond(describeSend(result, referenceId));
    }
  }

  static Response describeSend(CommandResult result, String referenceId) {
    return switch (result.getCode()) {
      case RESULT_CODE_ACCEPTED -> {
        String body = "{\"outcome\":\"accepted\",\"sequence\":" + result.getSequence() + "}";
        yield new Response(
            HttpResponseStatus.ACCEPTED,
            HttpHeaderValues.APPLICATION_JSON,
            body.getBytes(StandardCharsets.US_ASCII));
      }
      case RESULT_CODE_DUPLICATE -> describeStoredEvent(result, null, _ -> {});
      default ->
          Problem.fromResult(result.getCode(), result.getMessage())
              .withMember("referenceId", referenceId)
              .toResponse();
    };
  }

  /** The duplicate of a generated ID is the node's own retry, so the sender sees "accepted". */
  private static Response describeStoredEvent(
      CommandResult result, @Nullable String generatedId, Json.FieldWriter moreFields) {
    boolean isDuplicate =
        result.getCode() == ResultCode.RESULT_CODE_DUPLICATE && generatedId == null;
    return Response.json(
        isDuplicate ? HttpResponseStatus.OK : HttpResponseStatus.ACCEPTED,
        json -> {
          json.writeStringField("outcome", isDuplicate ? "duplicate" : "accepted");
          json.writeNumberField("sequence", result.getSequence());
          if (isDuplicate) {
            RunJson.writeConflict(json, result);
            RunJson.writeStatus(json, "runStatus", result.getRunStatus());
          } else if (generatedId != null) {
            json.writeStringField("referenceId", generatedId);
          }
          moreFields.write(json);
        });
  }

  /** A source that the URL names takes precedence over the header Idempotency-Key. */
  private static @Nullable String findReferenceId(Exchange exchange) {
    String literal = exchange.getQueryParameter("referenceId");
    String header = exchange.getQueryParameter("referenceHeader");
    String pointer = exchange.getQueryParameter("referencePointer");
    if ((literal == null ? 0 : 1) + (header == null ? 0 : 1) + (pointer == null ? 0 : 1) > 1) {
      throw Problem.invalidArgument(
          "Give only one of referenceId, referenceHeader and referencePointer");
    }
    if (literal != null) {
      return literal;
    }
    if (header != null) {
      return requireHeader(exchange, header);
    }
    if (pointer != null) {
      if (!pointer.startsWith("/")) {
        throw Problem.invalidArgument("referencePointer must start with /, as in /data/id");
      }
      return requireScalar(Payloads.readDocument(exchange), JsonPointer.compile(pointer));
    }
    String key = exchange.getRawHeader(IDEMPOTENCY_KEY);
    return key == null ? null : Utf8.decodeHeader(key, "Idempotency-Key");
  }

  static String requireHeader(Exchange exchange, String name) {
    String value = exchange.getRawHeader(name);
    if (value == null) {
      throw Problem.invalidArgument("The request lacks the header " + name);
    }
    return Utf8.decodeHeader(value, name);
  }

  static String requireScalar(String document, JsonPointer pointer) {
    String value = Json.findScalar(document, pointer);
    if (value == null) {
      throw Problem.invalidArgument("The request body has no string or number at " + pointer);
    }
    return value;
  }
}
