package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.server.rpc.Right;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;

/**
 * The routes that list, acknowledge and re-send dead letters. A re-send first delivers the event
 * under its original reference ID and only then acknowledges it, so a failure in between loses
 * nothing and a retry adds nothing.
 */
final class DeadLetterRoutes {
  private static final String PATH = "/v1/dead-letters/{runId}/{sequence}";

  private final RunService runs;

  DeadLetterRoutes(RunService runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(GET, "/v1/dead-letters", Right.READ, this::listDeadLetters).withPaging(),
        Route.of(POST, PATH + "/acknowledge", Right.ADMIN, this::acknowledgeDeadLetter),
        Route.of(POST, PATH + "/resend", Right.ADMIN, this::resendDeadLetter));
  }

  private void listDeadLetters(Exchange exchange) {
    ListingPage.answerRequest(
        runs,
        exchange,
        new ListingPage.Listing<>(
            "deadLetters",
            (cursor, limit) ->
                Query.newBuilder()
                    .setListDeadLetters(
                        ListDeadLetters.newBuilder().setCursor(cursor).setLimit(limit))
                    .build(),
            QueryResult::getDeadLettersList,
            DeadLetterRoutes::writeDeadLetter));
  }

  private static void writeDeadLetter(JsonGenerator json, DeadLetter letter) throws IOException {
    json.writeStringField("runId", letter.getRunId());
    json.writeStringField("workflow", letter.getWorkflow());
    RunJson.writeEvent(json, letter.getEvent());
  }

  private void acknowledgeDeadLetter(Exchange exchange) {
    Response response = RunCommandRoutes.describeOutcome(HttpResponseStatus.OK, "acknowledged");
    runs.submit(
        createAcknowledgement(exchange),
        ResultCallbacks.onCommandSuccess(exchange, _ -> exchange.respond(response)));
  }

  private void resendDeadLetter(Exchange exchange) {
    JsonBody body = exchange.parseJsonBody("runId", "name", "referenceId", "startWorkflow");
    String targetRunId = Utf8.checkName(body.requireString("runId"), "runId");
    if (targetRunId.equals(exchange.getPathParameter("{runId}"))) {
      throw Problem.invalidArgument("runId must differ from the run of the dead letter");
    }
    runs.query(
        RunQueryRoutes.createEventQuery(exchange),
        ResultCallbacks.onQuerySuccess(
            exchange,
            result -> {
              SendEvent send = createSend(result.getEvents(0), body);
              runs.submit(
                  Command.newBuilder().setRunId(targetRunId).setSend(send).build(),
                  exchange.guard(sent -> finishResend(exchange, sent, send.getReferenceId())));
            }));
  }

  private static SendEvent createSend(MailboxEvent event, JsonBody body) {
    if (event.getState() != EventState.EVENT_STATE_DEAD_LETTER) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_EVENT_NOT_FOUND,
          "Event " + event.getSequence() + " is not a dead letter");
    }
    String name = requireNonNullElse(body.getString("name"), event.getName());
    String referenceId = requireNonNullElse(body.getString("referenceId"), event.getReferenceId());
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(Utf8.checkName(name, "name"))
            .setReferenceId(Utf8.checkName(referenceId, "referenceId"))
            .setPayload(RunQueryRoutes.requirePayload(event));
    String workflow = body.getString("startWorkflow");
    if (workflow != null) {
      send.setStart(StartRun.newBuilder().setWorkflow(Utf8.checkName(workflow, "startWorkflow")));
    }
    return send.build();
  }

  private void finishResend(Exchange exchange, CommandResult sent, String referenceId) {
    if (sent.getConflict()) {
      throw new Problem(
          HttpResponseStatus.CONFLICT,
          "reference_conflict",
          "The target run has a different event with this reference ID; give another referenceId");
    }
    Response response = SendRoutes.describeSend(sent, referenceId);
    if (sent.getCode() != ResultCode.RESULT_CODE_ACCEPTED
        && sent.getCode() != ResultCode.RESULT_CODE_DUPLICATE) {
      exchange.respond(response);
      return;
    }
    runs.submit(
        createAcknowledgement(exchange),
        exchange.guard(
            acknowledged -> {
              // The event was delivered, so a failure here must not read as a refusal.
              if (acknowledged.getCode() != ResultCode.RESULT_CODE_OK) {
                throw Problem.fromResult(ResultCode.RESULT_CODE_UNKNOWN, "");
              }
              exchange.respond(response);
            }));
  }

  private static Command createAcknowledgement(Exchange exchange) {
    return Command.newBuilder()
        .setRunId(exchange.getPathParameter("{runId}"))
        .setAcknowledgeDeadLetter(
            AcknowledgeDeadLetter.newBuilder().setSequence(exchange.getPathNumber("{sequence}")))
        .build();
  }
}
