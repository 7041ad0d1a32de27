package dev.mailrun.server.http;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Limits;
import dev.mailrun.server.environment.Grant;
import dev.mailrun.server.security.Webhook;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The route for senders that authenticate with a signature of the body instead of a token. */
final class WebhookRoutes {
  private final Supplier<Map<String, Webhook>> webhooks;
  private final SendRoutes sendRoutes;

  WebhookRoutes(Supplier<Map<String, Webhook>> webhooks, SendRoutes sendRoutes) {
    this.webhooks = webhooks;
    this.sendRoutes = sendRoutes;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(HttpMethod.POST, "/v1/webhooks/{webhook}", null, this::receiveWebhook)
            .withMaxBodyBytes(Limits.MAX_PAYLOAD_BYTES));
  }

  private void receiveWebhook(Exchange exchange) {
    Webhook webhook = webhooks.get().get(exchange.getPathParameter("{webhook}"));
    if (webhook == null) {
      throw new Problem(
          HttpResponseStatus.NOT_FOUND, "webhook_not_found", "No webhook has this name");
    }
    String signature = exchange.getRawHeader(webhook.signatureHeader());
    if (signature == null
        || !webhook.verifier().isValid(signature, exchange.getBody(), Instant.now())) {
      throw new Problem(
          HttpResponseStatus.FORBIDDEN,
          "invalid_signature",
          "The header " + webhook.signatureHeader() + " has no valid signature of the body");
    }
    exchange.setCaller("", new Grant("", Set.of(Permission.SEND), webhook.prefix()));
    String document = Payloads.readDocument(exchange);
    String eventName = webhook.findEventName(readValue(exchange, document, webhook.eventType()));
    if (eventName == null) {
      // A provider retries every answer but a 2xx. An ignored type need not have a run ID.
      exchange.respond(RunCommandRoutes.describeOutcome(HttpResponseStatus.OK, "ignored"));
      return;
    }
    String receiver = readValue(exchange, document, webhook.receiver());
    Webhook.KeyOptions key = webhook.key();
    sendRoutes.sendEvent(
        exchange,
        key == null
            ? SendRoutes.addressRun(Utf8.checkName(receiver, "The run ID"), webhook.startWorkflow())
            : SendRoutes.addressKey(
                Utf8.checkName(key.prefix() + Utf8.checkName(receiver, "The key"), "The key"),
                key.buffer()),
        Utf8.checkName(eventName, "The event name"),
        readValue(exchange, document, webhook.referenceId()));
  }

  private static String readValue(Exchange exchange, String document, Webhook.Source source) {
    return switch (source) {
      case Webhook.Constant constant -> constant.value();
      case Webhook.Header header -> SendRoutes.requireHeader(exchange, header.name());
      case Webhook.BodyField field -> SendRoutes.requireScalar(document, field.pointer());
    };
  }
}
