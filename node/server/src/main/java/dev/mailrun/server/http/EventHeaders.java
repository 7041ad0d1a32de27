package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Payload;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads and writes the headers of events and starts. */
final class EventHeaders {
  /** The query parameter of a send, in the form name:value. */
  static final String PARAMETER = "header";

  private static final AsciiString TRACE_PARENT = AsciiString.cached(HeaderMaps.TRACE_PARENT);
  private static final AsciiString TRACE_STATE = AsciiString.cached(HeaderMaps.TRACE_STATE);

  private EventHeaders() {}

  /** Returns the headers of a single send. */
  static Map<String, String> readFromQuery(Exchange exchange) {
    List<String> parameters = exchange.getQueryValues(PARAMETER);
    if (parameters.isEmpty()) {
      return addTraceContext(Map.of(), exchange);
    }
    Map<String, String> headers = new LinkedHashMap<>();
    for (String parameter : parameters) {
      String[] parts = parameter.split(":", 2);
      if (parts.length < 2 || headers.put(parts[0], parts[1]) != null) {
        throw Problem.invalidArgument(
            "header is \"" + parameter + "\"; expected name:value, and each name only once");
      }
    }
    return addTraceContext(checkHeaders(headers), exchange);
  }

  /** Leaves {@code parser} on the first or last token of the value, also if it throws a problem. */
  static Map<String, String> readObject(JsonParser parser) throws IOException {
    boolean isValid = parser.currentToken() == JsonToken.START_OBJECT;
    Map<String, String> headers = new LinkedHashMap<>();
    if (isValid) {
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        isValid &=
            parser.nextToken() == JsonToken.VALUE_STRING
                && headers.size() < HeaderMaps.MAX_COUNT
                && headers.put(name, parser.getText()) == null;
        parser.skipChildren();
      }
    }
    if (!isValid) {
      throw Problem.invalidArgument(
          "The field \"headers\" must be an object of up to "
              + HeaderMaps.MAX_COUNT
              + " strings with distinct names");
    }
    return checkHeaders(headers);
  }

  static Map<String, String> checkHeaders(Map<String, String> headers) {
    String violation = HeaderMaps.findViolation(headers);
    if (violation != null) {
      throw Problem.invalidArgument(violation);
    }
    return headers;
  }

  /**
   * Adds the request's trace context to valid {@code headers} that have none. A sender may not know
   * that its requests carry one, so a part that exceeds the limits is dropped, and refuses nothing.
   */
  static Map<String, String> addTraceContext(Map<String, String> headers, Exchange exchange) {
    String parent = exchange.joinRawHeaders(TRACE_PARENT);
    if (parent == null || headers.containsKey(HeaderMaps.TRACE_PARENT)) {
      return headers;
    }
    Map<String, String> traced = new LinkedHashMap<>(headers);
    String state = exchange.joinRawHeaders(TRACE_STATE);
    if (addIfValid(traced, HeaderMaps.TRACE_PARENT, parent) && state != null) {
      addIfValid(traced, HeaderMaps.TRACE_STATE, state);
    }
    return traced;
  }

  private static boolean addIfValid(Map<String, String> headers, String name, String value) {
    if (headers.putIfAbsent(name, value) == null && HeaderMaps.findViolation(headers) != null) {
      headers.remove(name);
      return false;
    }
    return true;
  }

  static void writeHeaders(JsonGenerator json, Payload payload) throws IOException {
    if (payload.hasHeaders()) {
      json.writeObjectFieldStart("headers");
      for (Map.Entry<String, String> header : HeaderMaps.getHeaders(payload).entrySet()) {
        json.writeStringField(header.getKey(), header.getValue());
      }
      json.writeEndObject();
    }
  }
}
