package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.PageSearch;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResendDeadLetter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The routes that list, acknowledge and re-send dead letters. */
final class DeadLetterRoutes {
  private static final String PATH = "/v1/dead-letters/{runId}/{sequence}";

  private final RunAccess runs;

  DeadLetterRoutes(RunAccess runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(GET, "/v1/dead-letters", Permission.READ, this::listDeadLetters).withPaging(),
        Route.of(POST, PATH + "/acknowledge", Permission.OPERATE, this::acknowledgeDeadLetter)
            .withoutBody(),
        Route.of(POST, PATH + "/resend", Permission.OPERATE, this::resendDeadLetter));
  }

  private void listDeadLetters(Exchange exchange) {
    ListingPage.answerRequest(
        runs,
        exchange,
        new ListingPage.Listing<>(
            "deadLetters",
            (queries, cursor, limit) ->
                new PageSearch(
                        Query.newBuilder()
                            .setListDeadLetters(
                                ListDeadLetters.newBuilder().setCursor(cursor).setLimit(limit))
                            .build(),
                        queries::executeQuery)
                    .readPage(),
            QueryResult::getDeadLettersList,
            DeadLetterRoutes::writeDeadLetter));
  }

  private static void writeDeadLetter(JsonGenerator json, DeadLetter letter) throws IOException {
    json.writeStringField("runId", letter.getRunId());
    json.writeStringField("workflow", letter.getWorkflow());
    RunJson.writeEvent(json, letter.getEvent());
  }

  private void acknowledgeDeadLetter(Exchange exchange) {
    var request =
        AcknowledgeDeadLetter.newBuilder().setSequence(exchange.getPathNumber("{sequence}"));
    Response response = RunCommandRoutes.describeOutcome(HttpResponseStatus.OK, "acknowledged");
    runs.submit(
        exchange,
        RunCommandRoutes.createCommand(exchange).setAcknowledgeDeadLetter(request).build(),
        ResultCallbacks.onCommandSuccess(exchange, _ -> exchange.respond(response)));
  }

  private void resendDeadLetter(Exchange exchange) {
    JsonBody body =
        exchange.parseJsonBody(
            "runId", "name", "referenceId", "startWorkflow", "force", "forceDuplicate");
    var request =
        ResendDeadLetter.newBuilder()
            .setSequence(exchange.getPathNumber("{sequence}"))
            .setTargetRunId(Utf8.checkName(body.requireString("runId"), "runId"))
            .setName(readOptionalName(body, "name"))
            .setReferenceId(readOptionalName(body, "referenceId"))
            .setStartWorkflow(readOptionalName(body, "startWorkflow"))
            .setForce(body.getBoolean("force"))
            .setForceDuplicate(body.getBoolean("forceDuplicate"))
            .setRequestToken(ThreadLocalRandom.current().nextLong() | 1);

    runs.submit(
        exchange,
        RunCommandRoutes.createCommand(exchange).setResendDeadLetter(request).build(),
        exchange.guard(result -> exchange.respond(describeResend(result))));
  }

  private static Response describeResend(CommandResult result) {
    if (result.getSequence() == 0) {
      throw Problem.fromResult(result.getCode(), result.getMessage());
    }
    return new SendAnswer(result, "", false).toResponse();
  }

  private static String readOptionalName(JsonBody body, String field) {
    String name = body.getString(field);
    return name == null ? "" : Utf8.checkName(name, field);
  }
}
