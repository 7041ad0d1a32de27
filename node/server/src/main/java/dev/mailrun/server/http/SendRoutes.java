package dev.mailrun.server.http;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonPointer;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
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
            .withAdmission(exchange -> admitSend(exchange.getPathParameter("{runId}")))
            .withMaxBodyBytes(Limits.MAX_PAYLOAD_BYTES),
        Route.of(
                HttpMethod.POST,
                "/v1/keys/{key}/events/{name}",
                Permission.SEND,
                this::handleKeySend)
            .withQueryParameters(
                "referenceId",
                "referenceHeader",
                "referencePointer",
                "buffer",
                ReplyWaits.PARAMETER)
            .withAdmission(
                exchange -> admitSend(Keys.formatRecordId(exchange.getPathParameter("{key}"))))
            .withMaxBodyBytes(Limits.MAX_PAYLOAD_BYTES));
  }

  private void admitSend(String runId) {
    if (runs.isOverloaded(runId)) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_OVERLOADED, "The leader of the run's partition is overloaded");
    }
  }

  private void handleSend(Exchange exchange) {
    sendEvent(
        exchange,
        addressRun(
            exchange.getPathParameter("{runId}"), exchange.getQueryParameter("startWorkflow")),
        exchange.getPathParameter("{name}"),
        findReferenceId(exchange));
  }

  private void handleKeySend(Exchange exchange) {
    sendEvent(
        exchange,
        addressKey(exchange.getPathParameter("{key}"), exchange.getQueryFlag("buffer")),
        exchange.getPathParameter("{name}"),
        findReferenceId(exchange));
  }

  /** Returns a function that completes the command of a send to a run. */
  static Function<SendEvent.Builder, Command> addressRun(
      String runId, @Nullable String startWorkflow) {
    return send -> {
      if (startWorkflow != null) {
        send.setStart(
            StartRun.newBuilder().setWorkflow(Utf8.checkName(startWorkflow, "startWorkflow")));
      }
      return Command.newBuilder().setRunId(runId).setSend(send).build();
    };
  }

  static Function<SendEvent.Builder, Command> addressKey(String key, boolean buffer) {
    return send -> Keys.createSend(key, send, buffer);
  }

  /** Sends the body of {@code exchange}, with a generated reference ID if none is given. */
  void sendEvent(
      Exchange exchange,
      Function<SendEvent.Builder, Command> address,
      String name,
      @Nullable String givenReferenceId) {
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
    runs.submit(
        address.apply(send),
        exchange.guard(result -> answerSend(exchange, result, referenceId, generated)));
  }

  private static boolean isStored(CommandResult result) {
    return switch (result.getCode()) {
      case RESULT_CODE_ACCEPTED, RESULT_CODE_QUEUED, RESULT_CODE_DUPLICATE -> true;
      default -> false;
    };
  }

  private void answerSend(
      Exchange exchange, CommandResult result, String referenceId, boolean generated) {
    String generatedId = generated ? referenceId : null;
    if (result.hasReplyAddress() && ReplyWaits.isRequested(exchange)) {
      ReplyWaits.answerSend(
          runs, exchange, result, reply -> describeStoredEvent(result, generatedId, reply));
    } else if (isStored(result) && generated) {
      exchange.respond(describeStoredEvent(result, generatedId, _ -> {}));
    } else {
      exchange.respond(describeSend(result, referenceId));
    }
  }

  static Response describeSend(CommandResult result, String referenceId) {
    return switch (result.getCode()) {
      case RESULT_CODE_QUEUED -> describeStoredEvent(result, null, _ -> {});
      case RESULT_CODE_ACCEPTED -> {
        if (result.hasKey()) {
          yield describeStoredEvent(result, null, _ -> {});
        }
        String body = "{\"outcome\":\"accepted\",\"sequence\":" + result.getSequence() + "}";
        yield new Response(
            HttpResponseStatus.ACCEPTED,
            HttpHeaderValues.APPLICATION_JSON,
            body.getBytes(StandardCharsets.US_ASCII));
      }
      case RESULT_CODE_DUPLICATE -> describeStoredEvent(result, null, _ -> {});
      default -> {
        Problem problem =
            Problem.fromResult(result.getCode(), result.getMessage())
                .withMember("referenceId", referenceId);
        yield (result.hasKey() ? problem.withMember("runId", result.getKey().getRunId()) : problem)
            .toResponse();
      }
    };
  }

  /** Writes the outcome of a send whose event is in a mailbox, or else at its key. */
  private static void writeStored(JsonGenerator json, CommandResult result) throws IOException {
    if (result.getSequence() == 0) {
      json.writeStringField("outcome", "queued");
      json.writeNumberField("subscriberCount", result.getKey().getSubscriberCount());
    } else {
      json.writeStringField("outcome", "accepted");
      writeLocation(json, result);
    }
  }

  private static void writeLocation(JsonGenerator json, CommandResult result) throws IOException {
    if (!result.getKey().getRunId().isEmpty()) {
      json.writeStringField("runId", result.getKey().getRunId());
    }
    if (result.getSequence() != 0) {
      json.writeNumberField("sequence", result.getSequence());
    }
  }

  /** The duplicate of a generated ID is the node's own retry, so the sender sees "accepted". */
  private static Response describeStoredEvent(
      CommandResult result, @Nullable String generatedId, Json.FieldWriter moreFields) {
    boolean isDuplicate =
        result.getCode() == ResultCode.RESULT_CODE_DUPLICATE && generatedId == null;
    return Response.json(
        isDuplicate ? HttpResponseStatus.OK : HttpResponseStatus.ACCEPTED,
        json -> {
          if (isDuplicate) {
            json.writeStringField("outcome", "duplicate");
            writeLocation(json, result);
            RunJson.writeConflict(json, result);
            if (result.getRunStatusValue() != 0) {
              RunJson.writeStatus(json, "runStatus", result.getRunStatus());
            }
          } else {
            writeStored(json, result);
          }
          if (generatedId != null) {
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
