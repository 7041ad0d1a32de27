package dev.mailrun.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Validates the headers of events and starts, and puts them into the payloads that carry them. */
public final class HeaderMaps {
  public static final int MAX_COUNT = 16;

  /** The total of the names and values, in UTF-8. */
  public static final int MAX_BYTES = 1_024;

  public static final String TRACE_PARENT = "traceparent";
  public static final String TRACE_STATE = "tracestate";

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,64}");

  private HeaderMaps() {}

  /** Returns why {@code headers} are invalid, or null. */
  public static @Nullable String findViolation(Map<String, String> headers) {
    if (headers.size() > MAX_COUNT) {
      return "headers has " + headers.size() + " elements; the limit is " + MAX_COUNT;
    }
    long byteCount = 0;
    for (Map.Entry<String, String> header : headers.entrySet()) {
      if (!NAME.matcher(header.getKey()).matches()) {
        return "A header name must have 1 to 64 ASCII letters, digits, periods, underscores or hyphens";
      }
      if (!header.getValue().codePoints().allMatch(HeaderMaps::isAllowedInValue)) {
        return "The value of header "
            + header.getKey()
            + " has a control character or an unpaired surrogate";
      }
      byteCount +=
          header.getKey().length() + header.getValue().getBytes(StandardCharsets.UTF_8).length;
    }
    return byteCount > MAX_BYTES
        ? "headers has " + byteCount + " bytes of UTF-8; the limit is " + MAX_BYTES
        : null;
  }

  private static boolean isAllowedInValue(int codePoint) {
    return !Character.isISOControl(codePoint)
        && Character.getType(codePoint) != Character.SURROGATE;
  }

  public static Map<String, String> getHeaders(Payload payload) {
    return payload.hasHeaders() ? payload.getHeaders().getValuesMap() : Map.of();
  }

  public static Payload addToPayload(Payload payload, Map<String, String> headers) {
    return headers.isEmpty()
        ? payload
        : payload.toBuilder().setHeaders(Headers.newBuilder().putAllValues(headers)).build();
  }

  /** Gives {@code headers} to the event and to the start that {@code command} has. */
  public static Command addToCommand(Command command, Map<String, String> headers) {
    if (headers.isEmpty()) {
      return command;
    }
    Command.Builder changed = command.toBuilder();
    if (command.hasStart()) {
      addToStart(changed.getStartBuilder(), headers);
    } else if (command.hasSend()) {
      SendEvent.Builder send = changed.getSendBuilder();
      send.setPayload(addToPayload(send.getPayload(), headers));
      if (send.hasStart()) {
        addToStart(send.getStartBuilder(), headers);
      }
    }
    return changed.build();
  }

  private static void addToStart(StartRun.Builder start, Map<String, String> headers) {
    start.setInput(addToPayload(start.getInput(), headers));
  }
}
