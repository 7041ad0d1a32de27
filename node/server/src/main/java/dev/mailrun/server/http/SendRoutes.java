package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonPointer;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The send route, which is the hot path of the HTTP API. */
final class SendRoutes {
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");

  private final RunAccess runs;

  SendRoutes(RunAccess runs) {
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
                EventHeaders.PARAMETER,
                ReplyWaits.PARAMETER)
            .withAdmission(exchange -> admitSend(exchange, exchange.getPathParameter("{runId}")))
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
                EventHeaders.PARAMETER,
                ReplyWaits.PARAMETER)
            .withAdmission(
                exchange ->
                    admitSend(exchange, Keys.formatRecordId(exchange.getPathParameter("{key}"))))
            .withMaxBodyBytes(Limits.MAX_PAYLOAD_BYTES));
  }

  private void admitSend(Exchange exchange, String runId) {
    if (runs.isOverloaded(runId, exchange.getDeclaredBodyBytes())) {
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
  private void sendEvent(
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
        exchange,
        HeaderMaps.addToCommand(address.apply(send), EventHeaders.readFromQuery(exchange)),
        exchange.guard(
            result -> answerSend(exchange, new SendAnswer(result, referenceId, generated))));
  }

  private void answerSend(Exchange exchange, SendAnswer answer) {
    if (answer.isStored() && ReplyWaits.isRequested(exchange)) {
      ReplyWaits.answerSend(runs, exchange, answer.result(), answer::describeStoredEvent);
    } else {
      exchange.respond(answer.toResponse());
    }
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
