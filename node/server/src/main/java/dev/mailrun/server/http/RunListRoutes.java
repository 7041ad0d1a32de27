package dev.mailrun.server.http;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.RunStatus;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Locale;

/** The route that lists runs by status, workflow and start time. */
final class RunListRoutes {
  private static final List<String> STATUS_NAMES =
      List.of("running", "parked", "cancelling", "completed", "failed", "cancelled");

  private final RunService runs;

  RunListRoutes(RunService runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(HttpMethod.GET, "/v1/runs", Permission.READ, this::listRuns)
            .withPaging()
            .withQueryParameters("status", "workflow", "startedAfter", "startedBefore", "overdue"));
  }

  private void listRuns(Exchange exchange) {
    ListRuns.Builder filter = parseFilter(exchange);
    ListingPage.answerRequest(
        runs,
        exchange,
        new ListingPage.Listing<>(
            "runs",
            (cursor, limit) ->
                Query.newBuilder().setListRuns(filter.setCursor(cursor).setLimit(limit)).build(),
            result -> result.getRunsList().stream().map(RunJson::selectSummary).toList(),
            RunJson::writeSummary));
  }

  private static ListRuns.Builder parseFilter(Exchange exchange) {
    ListRuns.Builder filter = ListRuns.newBuilder().setOverdue(exchange.getQueryFlag("overdue"));
    String status = exchange.getQueryParameter("status");
    if (status != null) {
      if (!STATUS_NAMES.contains(status)) {
        throw Problem.invalidArgument("status is \"" + status + "\"; expected " + STATUS_NAMES);
      }
      filter.setStatus(RunStatus.valueOf(RunJson.STATUS_PREFIX + status.toUpperCase(Locale.ROOT)));
    }
    String workflow = exchange.getQueryParameter("workflow");
    if (workflow != null) {
      filter.setWorkflow(Utf8.checkName(workflow, "workflow"));
    }
    long startedAfter = exchange.getQueryNumber("startedAfter", -1);
    if (startedAfter >= 0) {
      filter.setStartedAfter(startedAfter);
    }
    long startedBefore = exchange.getQueryNumber("startedBefore", -1);
    if (startedBefore >= 0) {
      filter.setStartedBefore(startedBefore);
    }
    return filter;
  }
}
