package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.GetEvent;
import dev.mailrun.protocol.GetReply;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.RunDescription;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;

/** The routes that read one run: its status, mailbox, payloads and history. */
final class RunQueryRoutes {

  private final RunAccess runs;

  RunQueryRoutes(RunAccess runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(GET, "/v1/runs/{runId}", Permission.READ, this::describeRun)
            .withQueryParameters("waitMs"),
        Route.of(GET, "/v1/runs/{runId}/events", Permission.READ, this::listEvents).withPaging(),
        Route.of(
            GET, "/v1/runs/{runId}/events/{sequence}/payload", Permission.READ, this::readPayload),
        Route.of(GET, "/v1/runs/{runId}/events/{sequence}/reply", Permission.READ, this::readReply)
            .withQueryParameters("waitMs"),
        Route.of(GET, "/v1/runs/{runId}/history", Permission.READ, this::readHistory)
            .withPaging()
            .withQueryParameters("export", "payloads", "reset"));
  }

  private void describeRun(Exchange exchange) {
    int waitMillis = exchange.getWaitMillis("waitMs");
    answerQuery(
        exchange,
        createQuery(exchange).setDescribe(DescribeRun.newBuilder().setWaitMs(waitMillis)),
        (json, result) -> RunJson.writeDescription(json, result.getRun()));
  }

  private void listEvents(Exchange exchange) {
    long afterSequence = Paging.readToken(exchange, Long.MAX_VALUE - 1).position();
    var listEvents =
        ListEvents.newBuilder()
            .setAfterSequence(afterSequence)
            .setLimit(Paging.getPageSize(exchange, Paging.MAX_PAGE_SIZE));
    answerQuery(
        exchange,
        createQuery(exchange).setListEvents(listEvents),
        (json, result) -> {
          List<MailboxEvent> events = result.getEventsList();
          Json.writeList(json, "events", events, RunJson::writeEvent);
          long lastSequence = events.isEmpty() ? afterSequence : events.getLast().getSequence();
          writeNextPageToken(json, result, new Paging.Token(lastSequence, ByteString.EMPTY));
        });
  }

  private void readHistory(Exchange exchange) {
    Paging.Token token = Paging.readToken(exchange, Integer.MAX_VALUE / 2);
    int firstPosition = (int) token.position();
    boolean export = exchange.getQueryFlag("export");
    int resetNumber = (int) Math.min(exchange.getQueryNumber("reset", 0), Integer.MAX_VALUE);
    if (export && resetNumber != 0) {
      throw Problem.invalidArgument("export needs a whole history, so it excludes reset");
    }
    var readHistory =
        ReadHistory.newBuilder()
            .setFromPosition(firstPosition)
            .setResetNumber(resetNumber)
            .setLimit(Paging.getPageSize(exchange, Paging.MAX_PAGE_SIZE))
            .setIncludePayloads(export || exchange.getQueryFlag("payloads"));
    answerQuery(
        exchange,
        createQuery(exchange).setReadHistory(readHistory),
        (json, result) -> {
          ByteString historyId = identifyHistory(result.getRun());
          if (firstPosition > 0 && !historyId.equals(token.key())) {
            throw new Problem(
                HttpResponseStatus.CONFLICT,
                "history_changed",
                "The run has begun another history since pageToken was issued; start again");
          }
          int offset = resetNumber == 0 ? 0 : findResetPosition(result.getRun(), resetNumber);
          HistoryJson.writePage(json, result, offset + firstPosition, export);
          long nextPosition = (long) firstPosition + result.getHistoryCount();
          writeNextPageToken(json, result, new Paging.Token(nextPosition, historyId));
        });
  }

  private static int findResetPosition(RunDescription run, int resetNumber) {
    return run.getResetsList().stream()
        .filter(reset -> reset.getNumber() == resetNumber)
        .findFirst()
        .orElseThrow(
            () -> Problem.invalidArgument("The run retains no reset with number " + resetNumber))
        .getPosition();
  }

  /** Returns a value that changes with continue-as-new, a reset and a later run of the same ID. */
  private static ByteString identifyHistory(RunDescription run) {
    return ByteString.copyFromUtf8(
        Long.toHexString(run.getInstanceId()) + "." + (run.getGeneration() + run.getResetCount()));
  }

  private void readPayload(Exchange exchange) {
    runs.query(
        exchange,
        createEventQuery(exchange),
        ResultCallbacks.onQuerySuccess(
            exchange,
            result ->
                exchange.respond(Payloads.createResponse(requirePayload(result.getEvents(0))))));
  }

  private void readReply(Exchange exchange) {
    var getReply =
        GetReply.newBuilder()
            .setSequence(exchange.getPathNumber("{sequence}"))
            .setWaitMs(exchange.getWaitMillis("waitMs"));
    answerQuery(exchange, createQuery(exchange).setGetReply(getReply), ReplyWaits::writeReply);
  }

  /** Returns the query for the event that the path names with {runId} and {sequence}. */
  static Query createEventQuery(Exchange exchange) {
    var getEvent = GetEvent.newBuilder().setSequence(exchange.getPathNumber("{sequence}"));
    return createQuery(exchange).setGetEvent(getEvent).build();
  }

  static Payload requirePayload(MailboxEvent event) {
    if (!event.hasPayload()) {
      throw new Problem(
          HttpResponseStatus.GONE,
          "payload_expired",
          "The payload of event " + event.getSequence() + " is no longer retained");
    }
    return event.getPayload();
  }

  private void answerQuery(
      Exchange exchange, Query.Builder query, Json.ElementWriter<QueryResult> writer) {
    Runnable cancellation =
        runs.query(
            exchange,
            query.build(),
            ResultCallbacks.onQuerySuccess(
                exchange,
                result -> exchange.respond(Response.json(OK, json -> writer.write(json, result)))));
    exchange.setCancellation(cancellation);
  }

  private static void writeNextPageToken(JsonGenerator json, QueryResult result, Paging.Token token)
      throws IOException {
    json.writeStringField("nextPageToken", result.getHasMore() ? Paging.encodeToken(token) : null);
  }

  private static Query.Builder createQuery(Exchange exchange) {
    return Query.newBuilder().setRunId(exchange.getPathParameter("{runId}"));
  }
}
