package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The route that sends a batch of events. The whole body is parsed before the first send, so a
 * refusal of the request means that none of its events was stored.
 */
final class BatchRoutes {
  /**
   * The memory for the objects and the result of an event, which may be far larger than its text.
   */
  private static final int EVENT_OVERHEAD_BYTES = 512;

  /** A payload is inside the batch's object, its array and the event's object. */
  private static final int ENVELOPE_DEPTH = 3;

  private static final StreamReadConstraints CONSTRAINTS =
      StreamReadConstraints.builder()
          .maxNumberLength(Limits.MAX_BATCH_BYTES)
          .maxNameLength(Limits.MAX_BATCH_BYTES)
          .maxNestingDepth(StreamReadConstraints.DEFAULT_MAX_DEPTH + ENVELOPE_DEPTH)
          .build();

  private final RunAccess runs;

  BatchRoutes(RunAccess runs) {
    this.runs = runs;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(HttpMethod.POST, "/v1/events", Permission.SEND, this::handleBatch)
            .withQueryParameters("buffer")
            .withAdmission(Payloads::checkEncoding)
            .withMaxBodyBytes(Limits.MAX_BATCH_BYTES));
  }

  private void handleBatch(Exchange exchange) {
    boolean buffer = exchange.getQueryFlag("buffer");
    List<BatchEvent> events = parseEvents(exchange.getBody());
    reserveMemory(exchange, events.size());
    List<Command> sends = new ArrayList<>(events.size());
    for (BatchEvent event : events) {
      if (event.getProblem() == null) {
        sends.add(event.createSend(buffer, exchange));
      }
    }
    runs.submitBatch(
        exchange,
        sends,
        exchange.guard(results -> exchange.respond(describeResults(events, results))));
  }

  static void reserveMemory(Exchange exchange, int eventCount) {
    if (!exchange.tryReserveBytes(eventCount * EVENT_OVERHEAD_BYTES)) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_OVERLOADED, "The node has no buffer space for the batch");
    }
  }

  static void checkEventCount(int eventCount) {
    if (eventCount > Limits.MAX_BATCH_EVENTS) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_PAYLOAD_TOO_LARGE,
          "The batch exceeds the limit of " + Limits.MAX_BATCH_EVENTS + " events");
    }
  }

  private static List<BatchEvent> parseEvents(byte[] body) {
    if (!UnsafeByteOperations.unsafeWrap(body).isValidUtf8()) {
      throw Problem.invalidArgument("The request body is not valid UTF-8");
    }
    try (JsonParser parser = createParser(body)) {
      checkEnvelope(
          parser.nextToken() == JsonToken.START_OBJECT
              && "events".equals(parser.nextFieldName())
              && parser.nextToken() == JsonToken.START_ARRAY);
      List<BatchEvent> events = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        checkEventCount(events.size() + 1);
        events.add(BatchEvent.readEvent(parser, body));
      }
      checkEnvelope(parser.nextToken() == JsonToken.END_OBJECT && parser.nextToken() == null);
      return events;
    } catch (IOException e) {
      throw Json.describeSyntaxError(e);
    }
  }

  /**
   * Only a parser with a table of field names reports byte offsets. A factory keeps that table, so
   * a shared one would retain the names in users' payloads.
   */
  private static JsonParser createParser(byte[] body) throws IOException {
    return JsonFactory.builder()
        .disable(JsonFactory.Feature.CHARSET_DETECTION)
        .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
        .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
        .streamReadConstraints(CONSTRAINTS)
        .build()
        .createParser(body);
  }

  private static void checkEnvelope(boolean isValid) {
    if (!isValid) {
      throw Problem.invalidArgument(
          "The request body must be one JSON object whose only field is the array \"events\"");
    }
  }

  /** {@code results} has an element for each of {@code events} that has no problem. */
  private static Response describeResults(List<BatchEvent> events, List<CommandResult> results) {
    var writer = new ResultWriter(results.iterator());
    Response response =
        Response.json(
            HttpResponseStatus.OK, json -> Json.writeList(json, "results", events, writer));
    return writer.hasRetryableResult ? response.markRetryable() : response;
  }

  private static final class ResultWriter implements Json.ElementWriter<BatchEvent> {
    private final Iterator<CommandResult> results;
    private boolean hasRetryableResult;

    ResultWriter(Iterator<CommandResult> results) {
      this.results = results;
    }

    @Override
    public void write(JsonGenerator json, BatchEvent event) throws IOException {
      Problem problem = event.getProblem();
      if (problem != null) {
        problem.writeFields(json);
        return;
      }
      SendAnswer answer = event.createAnswer(results.next());
      answer.writeBatchResult(json);
      hasRetryableResult |= Response.isRetryable(answer.getStatus());
    }
  }
}
