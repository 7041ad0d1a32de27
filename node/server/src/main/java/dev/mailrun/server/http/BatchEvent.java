package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.SendEvent;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One element of a batch: a send, or the problem that refuses this element alone. */
final class BatchEvent {
  private static final List<String> FIELDS =
      List.of("runId", "key", "name", "referenceId", "payload", "headers");
  private static final ByteString NULL_PAYLOAD = ByteString.copyFromUtf8("null");

  private String runId = "";
  private String key = "";
  private String name = "";
  private String referenceId = "";
  private boolean generated;
  private ByteString payload = NULL_PAYLOAD;
  private Map<String, String> headers = Map.of();
  private int seenFieldMask;
  private @Nullable Problem problem;

  private BatchEvent() {}

  /** Reads the value at the current token of {@code parser}, whose input is {@code body}. */
  static BatchEvent readEvent(JsonParser parser, byte[] body) throws IOException {
    var event = new BatchEvent();
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      event.refuse(Problem.invalidArgument("An event must be a JSON object"));
      parser.skipChildren();
      return event;
    }
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String field = parser.currentName();
      parser.nextToken();
      try {
        event.readField(field, parser, body);
      } catch (Problem refusal) {
        event.refuse(refusal);
        parser.skipChildren();
      }
    }
    event.completeFields();
    return event;
  }

  /** Leaves {@code parser} on the first or last token of the value if it throws a problem. */
  private void readField(String field, JsonParser parser, byte[] body) throws IOException {
    int fieldIndex = FIELDS.indexOf(field);
    if (fieldIndex < 0) {
      throw Problem.invalidArgument("Unknown field \"" + field + "\"; expected " + FIELDS);
    }
    if ((seenFieldMask & (1 << fieldIndex)) != 0) {
      throw Problem.invalidArgument("The field \"" + field + "\" appears twice");
    }
    seenFieldMask |= 1 << fieldIndex;
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return;
    }
    switch (field) {
      case "runId" -> runId = readName(parser, field);
      case "key" -> key = readName(parser, field);
      case "name" -> name = readName(parser, field);
      case "referenceId" -> referenceId = readName(parser, field);
      case "payload" -> payload = readPayload(parser, body);
      default -> headers = EventHeaders.readObject(parser);
    }
  }

  private static String readName(JsonParser parser, String field) throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw Problem.invalidArgument("The field \"" + field + "\" must be a string");
    }
    return Utf8.checkName(parser.getText(), field);
  }

  /** Returns the source bytes of the value, as a copy that does not keep the whole body alive. */
  private static ByteString readPayload(JsonParser parser, byte[] body) throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren().finishToken();
    int byteCount = (int) parser.currentLocation().getByteOffset() - start;
    Payloads.checkSize(byteCount);
    return ByteString.copyFrom(body, start, byteCount);
  }

  private void completeFields() {
    if (runId.isEmpty() == key.isEmpty()) {
      refuse(Problem.invalidArgument("An event needs exactly one of \"runId\" and \"key\""));
    } else if (name.isEmpty()) {
      refuse(Problem.invalidArgument("The field \"name\" is required"));
    }
    generated = problem == null && referenceId.isEmpty();
    if (generated) {
      referenceId = UUID.randomUUID().toString();
    } else if (problem != null && !referenceId.isEmpty()) {
      problem.withMember("referenceId", referenceId);
    }
  }

  private void refuse(Problem refusal) {
    if (problem == null) {
      problem = refusal;
    }
  }

  @Nullable Problem getProblem() {
    return problem;
  }

  /** {@code buffer} applies only to an event with a key. */
  Command createSend(boolean buffer, Exchange exchange) {
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(name)
            .setReferenceId(referenceId)
            .setPayload(
                HeaderMaps.addToPayload(
                    Payload.newBuilder().setData(payload).build(),
                    EventHeaders.addTraceContext(headers, exchange)));
    return key.isEmpty()
        ? Command.newBuilder().setRunId(runId).setSend(send).build()
        : Keys.createSend(key, send, buffer);
  }

  SendAnswer createAnswer(CommandResult result) {
    return new SendAnswer(result, referenceId, generated);
  }
}
