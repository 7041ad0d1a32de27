package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.protobuf.ByteString;
import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.server.http.WebhookEvent.IgnoreCause;
import dev.mailrun.server.security.Webhook;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts the body of one authenticated webhook request to events. */
final class WebhookReader {
  private static final WebhookEvent PING = new WebhookEvent.Ignored(IgnoreCause.PING, "");
  private static final int WHOLE_BODY = -1;

  private final Webhook webhook;
  private final Exchange exchange;
  private final String document;
  private final Map<String, String> headers;
  private final Set<String> startedRunIds = new HashSet<>();

  WebhookReader(Webhook webhook, Exchange exchange) {
    this.webhook = webhook;
    this.exchange = exchange;
    this.document = Payloads.readDocument(exchange);
    this.headers = EventHeaders.addTraceContext(Map.of(), exchange);
  }

  /** Reads the body as one event. An invalid one throws a {@link Problem}. */
  WebhookEvent readBody() {
    return readEvent(document, WHOLE_BODY);
  }

  /** Reads the elements of the array at {@code pointer}, or a ping that has no array. */
  List<WebhookEvent> readArray(JsonPointer pointer) {
    List<String> elements = Json.findElements(document, pointer, Limits.MAX_BATCH_EVENTS + 1);
    if (elements == null) {
      if (hasPingField(document)) {
        return List.of(PING);
      }
      throw Problem.invalidArgument(
          "The request body has no array at "
              + (pointer.matches() ? "its top level" : pointer)
              + " (events-pointer), and no field of a ping (ping-pointer)");
    }
    BatchRoutes.checkEventCount(elements.size());
    BatchRoutes.reserveMemory(exchange, elements.size());
    List<WebhookEvent> events = new ArrayList<>(elements.size());
    for (int index = 0; index < elements.size(); index++) {
      try {
        events.add(readEvent(elements.get(index), index));
      } catch (Problem problem) {
        events.add(new WebhookEvent.Invalid(problem));
      }
    }
    return events;
  }

  /** An event that has a type is never a ping, so a wrong ping-pointer alone loses nothing. */
  private WebhookEvent readEvent(String event, int index) {
    String type = findValue(event, index, webhook.eventType());
    if (type == null) {
      return requirePing(event, webhook.eventType(), "event-name-pointer");
    }
    if (webhook.ignoredTypes().contains(type)) {
      return new WebhookEvent.Ignored(IgnoreCause.IGNORED_TYPE, type);
    }
    String name = webhook.findEventName(type);
    if (name == null) {
      throw Problem.invalidArgument(
          "The type \"%s\" is in neither event-types nor ignored-types"
              .formatted(Utf8.checkName(type, "The type")));
    }
    String receiver = findValue(event, index, webhook.receiver());
    if (receiver == null) {
      String setting = webhook.key() == null ? "run-id-pointer" : "key-pointer";
      if (webhook.eventType() instanceof Webhook.Constant) {
        return requirePing(event, webhook.receiver(), setting);
      }
      throw Problem.invalidArgument(describeMissingValue(webhook.receiver(), setting));
    }
    if (webhook.key() != null
        && webhook.receiver() instanceof Webhook.BodyField field
        && Json.hasFloat(event, field.pointer())) {
      // A buffering key would queue the event under a spelling that no run claims.
      throw Problem.invalidArgument(
          "The key at %s is a number with a fraction or an exponent; send a string or an integer"
              .formatted(field.pointer()));
    }
    String referenceId = findValue(event, index, webhook.referenceId());
    if (referenceId == null) {
      throw Problem.invalidArgument(
          describeMissingValue(webhook.referenceId(), "reference-pointer"));
    }
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(Utf8.checkName(name, "The event name"))
            .setReferenceId(Utf8.checkName(referenceId, "The reference ID"))
            .setPayload(createPayload(event, index));
    return new WebhookEvent.Send(
        HeaderMaps.addToCommand(createCommand(receiver, send), headers), referenceId);
  }

  private WebhookEvent requirePing(String event, Webhook.Source missingSource, String setting) {
    if (!hasPingField(event)) {
      throw Problem.invalidArgument(
          describeMissingValue(missingSource, setting) + ", and no field of a ping (ping-pointer)");
    }
    return PING;
  }

  private boolean hasPingField(String event) {
    JsonPointer pointer = webhook.pingPointer();
    return pointer != null && Json.hasValue(event, pointer);
  }

  private static String describeMissingValue(Webhook.Source source, String setting) {
    return "The event has no string or number at %s (%s)"
        .formatted(((Webhook.BodyField) source).pointer(), setting);
  }

  /** Only a field can be null. A header identifies the request, so an element adds its index. */
  private @Nullable String findValue(String event, int index, Webhook.Source source) {
    return switch (source) {
      case Webhook.Constant constant -> constant.value();
      case Webhook.BodyField field -> Json.findScalar(event, field.pointer());
      case Webhook.Header header -> {
        String value =
            Utf8.checkName(
                SendRoutes.requireHeader(exchange, header.name()), "The header " + header.name());
        yield index == WHOLE_BODY ? value : value + "/" + index;
      }
    };
  }

  private Payload createPayload(String event, int index) {
    if (index == WHOLE_BODY) {
      return Payloads.readPayload(exchange);
    }
    ByteString data = ByteString.copyFromUtf8(event);
    Payloads.checkSize(data.size());
    return Payload.newBuilder().setData(data).build();
  }

  /**
   * Only the first valid send to a run starts it. Each send with a start needs a log entry of its
   * own, so a long array for one run would exceed the request timeout, in every retry too.
   */
  private Command createCommand(String receiver, SendEvent.Builder send) {
    Webhook.KeyOptions key = webhook.key();
    if (key != null) {
      String fullKey =
          Utf8.checkName(key.prefix() + Utf8.checkName(receiver, "The key"), "The key");
      return SendRoutes.addressKey(fullKey, key.buffer()).apply(send);
    }
    String runId = Utf8.checkName(receiver, "The run ID");
    String workflow = startedRunIds.contains(runId) ? null : webhook.startWorkflow();
    Command command = SendRoutes.addressRun(runId, workflow).apply(send);
    if (workflow != null && CommandHandlers.validateCommand(command) == null) {
      startedRunIds.add(runId);
    }
    return command;
  }
}
