package dev.mailrun.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeFilter;
import dev.mailrun.protocol.ChangeType;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.feed.FeedCursor;
import dev.mailrun.protocol.feed.FeedPage;
import dev.mailrun.protocol.feed.FeedPositions;
import dev.mailrun.protocol.feed.FeedReader;
import dev.mailrun.protocol.feed.FeedRefusalException;
import dev.mailrun.transport.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The route of the change feed. */
final class ChangeRoutes {
  private static final String TYPE_PREFIX = "CHANGE_TYPE_";
  private static final List<String> TYPE_NAMES =
      List.of("started", "closed", "parked", "dead_letter", "operation");
  private static final Pattern SHARD = Pattern.compile("(\\d{1,5})/(\\d{1,5})");

  private final RunAccess runs;

  ChangeRoutes(RunAccess runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(HttpMethod.GET, "/v1/changes", Permission.READ, this::readChanges)
            .withQueryParameters("cursor", "types", "waitMs", "shard"));
  }

  private void readChanges(Exchange exchange) {
    String cursorText = readParameter(exchange, "cursor");
    SlotRange shard;
    FeedCursor cursor;
    try {
      shard = parseShard(readParameter(exchange, "shard"));
      cursor = cursorText.isEmpty() ? null : FeedCursor.decode(cursorText, shard);
    } catch (IllegalArgumentException e) {
      throw Problem.invalidArgument(String.valueOf(e.getMessage()));
    }
    ChangeFilter filter =
        FeedReader.createFilter(shard)
            .addAllTypes(parseTypes(readParameter(exchange, "types")))
            .build();
    var _ =
        FeedReader.readPage(
                new FeedEnvironment(runs, exchange),
                filter,
                cursor,
                exchange.getWaitMillis("waitMs"))
            .thenAccept(exchange.guard(page -> exchange.respond(describePage(page))))
            .exceptionally(
                failure -> {
                  exchange.guard(ChangeRoutes::throwRefusal).accept(failure);
                  return null;
                });
  }

  /** An empty parameter has its default, so that a reader's first request needs no other URL. */
  private static String readParameter(Exchange exchange, String name) {
    String value = exchange.getQueryParameter(name);
    return value == null ? "" : value;
  }

  private static SlotRange parseShard(String text) {
    Matcher matcher = SHARD.matcher(text.isEmpty() ? "0/1" : text);
    if (!matcher.matches()) {
      throw Problem.invalidArgument("shard is \"" + text + "\"; expected INDEX/COUNT, such as 0/4");
    }
    return FeedCursor.computeShard(
        Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  private static Set<ChangeType> parseTypes(String text) {
    Set<ChangeType> types = EnumSet.noneOf(ChangeType.class);
    for (String name : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      if (!TYPE_NAMES.contains(name)) {
        throw Problem.invalidArgument("types has \"" + name + "\"; expected " + TYPE_NAMES);
      }
      types.add(ChangeType.valueOf(TYPE_PREFIX + name.toUpperCase(Locale.ROOT)));
    }
    return types;
  }

  private static void throwRefusal(Throwable failure) {
    CommandResult refusal = FeedRefusalException.toResult(failure);
    throw Problem.fromResult(refusal.getCode(), refusal.getMessage());
  }

  private static Response describePage(FeedPage page) {
    return Response.json(
        HttpResponseStatus.OK,
        json -> {
          Json.writeList(json, "changes", page.changes(), ChangeRoutes::writeChange);
          json.writeStringField("cursor", page.cursor().encode());
          json.writeBooleanField("hasMore", page.hasMore());
        });
  }

  private static void writeChange(JsonGenerator json, Change change) throws IOException {
    json.writeStringField("type", TYPE_NAMES.get(change.getTypeValue() - 1));
    json.writeStringField("runId", change.getRunId());
    json.writeStringField("instanceId", HexFormat.of().toHexDigits(change.getInstanceId()));
    json.writeStringField("workflow", change.getWorkflow());
    if (change.getStatus() == RunStatus.RUN_STATUS_UNSPECIFIED) {
      json.writeNullField("status");
    } else {
      RunJson.writeStatus(json, "status", change.getStatus());
    }
    RunJson.writeLabels(json, change.getLabelsList());
    json.writeNumberField("time", FeedPositions.getLogTime(change.getFeedTime()));
    if (change.getType() == ChangeType.CHANGE_TYPE_OPERATION) {
      json.writeStringField("action", change.getAction());
      json.writeStringField(
          "tokenName", change.getTokenName().isEmpty() ? null : change.getTokenName());
    } else if (change.getType() == ChangeType.CHANGE_TYPE_DEAD_LETTER) {
      json.writeNumberField("deadLetterCount", change.getDeadLetterCount());
    }
  }

  /** Executes the queries of one request, within its memory and until its client leaves. */
  private static final class FeedEnvironment implements FeedReader.Environment {

    private final EventLoop loop;
    private final ListingQueries queries;

    FeedEnvironment(RunAccess runs, Exchange exchange) {
      loop = runs.getLoop();
      queries = new ListingQueries(runs, exchange);
    }

    @Override
    public CompletableFuture<QueryResult> executeQuery(Query query) {
      return queries.executeQuery(query);
    }

    @Override
    public CompletableFuture<Void> delay(long delayMillis) {
      var elapsed = new CompletableFuture<Void>();
      loop.schedule(MILLISECONDS.toNanos(delayMillis), () -> elapsed.complete(null));
      return elapsed;
    }

    @Override
    public long getNanoTime() {
      return loop.getNanoTime();
    }
  }
}
