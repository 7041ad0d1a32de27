package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunSearch;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.WorkflowCount;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The routes that list and count the runs that match a filter. */
final class RunListRoutes {
  private static final List<String> STATUS_NAMES =
      List.of("running", "parked", "cancelling", "completed", "failed", "cancelled");

  private static final Pattern SHARD = Pattern.compile("([0-9]{1,4})/([0-9]{1,4})");

  private final RunAccess runs;

  RunListRoutes(RunAccess runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        createFilterRoute("/v1/runs", this::listRuns).withPaging().withQueryParameters("shard"),
        createFilterRoute("/v1/run-count", this::countRuns),
        createFilterRoute("/v1/workflows", this::countByWorkflow));
  }

  private static Route createFilterRoute(String path, Consumer<Exchange> handler) {
    return Route.of(HttpMethod.GET, path, Permission.READ, handler)
        .withQueryParameters("status", "workflow", "label", "overdue")
        .withQueryParameters("waitingFor", "failureType", "retryingStep")
        .withQueryParameters("lacksVersion", "needsVersionCall")
        .withQueryParameters("startedAfter", "startedBefore", "closedAfter", "closedBefore");
  }

  private void listRuns(Exchange exchange) {
    ListRuns.Builder filter = parseFilter(exchange);
    ListCursor start = selectShard(exchange, filter);
    ListingPage.answerRequest(
        runs,
        exchange,
        new ListingPage.Listing<>(
            "runs",
            (queries, cursor, limit) ->
                new RunSearch(
                        filter
                            .setCursor(cursor.getSlot() < start.getSlot() ? start : cursor)
                            .setLimit(limit)
                            .build(),
                        queries::executeQuery)
                    .readPage(),
            QueryResult::getRunsList,
            RunJson::writeSummary,
            true));
  }

  /** Ends {@code filter} with the shard that the request names, and returns the shard's start. */
  private static ListCursor selectShard(Exchange exchange, ListRuns.Builder filter) {
    String shard = exchange.getQueryParameter("shard");
    if (shard == null) {
      return ListCursor.getDefaultInstance();
    }
    Matcher numbers = SHARD.matcher(shard);
    int count = numbers.matches() ? Integer.parseInt(numbers.group(2)) : 0;
    int index = count == 0 ? 0 : Integer.parseInt(numbers.group(1));
    if (index >= count) {
      throw Problem.invalidArgument("shard must be INDEX/COUNT, with 0 <= INDEX < COUNT < 10000");
    }
    filter.setEndSlot((index + 1) * Slots.COUNT / count);
    return ListCursor.newBuilder().setSlot(index * Slots.COUNT / count).build();
  }

  private void countRuns(Exchange exchange) {
    answerCount(
        exchange,
        parseFilter(exchange).build(),
        (json, result) -> json.writeNumberField("count", result.getRunCount()));
  }

  private void countByWorkflow(Exchange exchange) {
    answerCount(
        exchange,
        parseFilter(exchange).setCountsByWorkflow(true).build(),
        (json, result) -> {
          json.writeNumberField("count", result.getRunCount());
          Json.writeList(
              json, "workflows", result.getWorkflowCountsList(), RunListRoutes::writeWorkflow);
        });
  }

  private void answerCount(
      Exchange exchange, ListRuns filter, Json.ElementWriter<QueryResult> writer) {
    var _ =
        new RunSearch(filter, new ListingQueries(runs, exchange)::executeQuery)
            .countRuns()
            .thenAccept(
                ResultCallbacks.onQuerySuccess(
                    exchange,
                    result ->
                        exchange.respond(
                            Response.json(
                                HttpResponseStatus.OK, json -> writer.write(json, result)))));
  }

  private static void writeWorkflow(JsonGenerator json, WorkflowCount count) throws IOException {
    json.writeStringField("workflow", count.getWorkflow());
    json.writeBooleanField("noWorker", count.getNoWorker());
    for (String status : STATUS_NAMES) {
      json.writeNumberField(
          status, count.getCountsByStatusOrDefault(parseStatus(status).getNumber(), 0));
    }
  }

  private static RunStatus parseStatus(String name) {
    return RunStatus.valueOf(RunJson.STATUS_PREFIX + name.toUpperCase(Locale.ROOT));
  }

  private static ListRuns.Builder parseFilter(Exchange exchange) {
    ListRuns.Builder filter = ListRuns.newBuilder().setOverdue(exchange.getQueryFlag("overdue"));
    String status = exchange.getQueryParameter("status");
    if (status != null) {
      List<String> names = List.of(status.split(",", -1));
      if (!STATUS_NAMES.containsAll(names)) {
        throw Problem.invalidArgument("status is \"" + status + "\"; expected " + STATUS_NAMES);
      }
      if (names.size() == 1) {
        filter.setStatus(parseStatus(status));
      } else {
        filter.addAllStatuses(names.stream().distinct().map(RunListRoutes::parseStatus).toList());
      }
    }
    filter.addAllLabels(LabelParser.parseLabels(exchange.getQueryValues("label")));
    parseName(exchange, "workflow", filter::setWorkflow);
    parseName(exchange, "waitingFor", filter::setWaitingFor);
    parseName(exchange, "failureType", filter::setFailureType);
    parseName(exchange, "retryingStep", filter::setRetryingStep);
    parseName(exchange, "needsVersionCall", filter::setNeedsVersionCall);
    String version = exchange.getQueryParameter("lacksVersion");
    if (version != null) {
      filter.setLacksVersion(ChangeVersions.parseVersion(version, "lacksVersion", 1));
    }
    parseTime(exchange, "startedAfter", filter::setStartedAfter);
    parseTime(exchange, "startedBefore", filter::setStartedBefore);
    parseTime(exchange, "closedAfter", filter::setClosedAfter);
    parseTime(exchange, "closedBefore", filter::setClosedBefore);
    return filter;
  }

  private static void parseName(Exchange exchange, String parameter, Consumer<String> setter) {
    String name = exchange.getQueryParameter(parameter);
    if (name != null) {
      setter.accept(Utf8.checkName(name, parameter));
    }
  }

  private static void parseTime(Exchange exchange, String parameter, LongConsumer setter) {
    long time = exchange.getQueryNumber(parameter, -1);
    if (time >= 0) {
      setter.accept(time);
    }
  }
}
