package dev.mailrun.server.http;

import dev.mailrun.server.security.Webhook;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** Counts the webhook events that one loop has not stored. */
final class WebhookMetrics {
  /** Senders choose the types, so further and longer ones are counted without their name. */
  private static final int MAX_TYPE_COUNT = 100;

  private static final int MAX_TYPE_LENGTH = 100;

  private final MeterRegistry registry;
  private final Set<String> labeledTypes = new HashSet<>();

  WebhookMetrics(MeterRegistry registry) {
    this.registry = registry;
    // These series stay at 0, so that a sum exists before its first increase.
    getIgnoredCounter("", WebhookEvent.IgnoreCause.IGNORED_TYPE, "");
    getRefusedCounter("", "");
  }

  void countIgnored(Webhook webhook, WebhookEvent.Ignored event) {
    String type = event.type();
    if (labeledTypes.size() < MAX_TYPE_COUNT && type.length() <= MAX_TYPE_LENGTH) {
      labeledTypes.add(type);
    }
    getIgnoredCounter(webhook.name(), event.cause(), labeledTypes.contains(type) ? type : "")
        .increment();
  }

  /** Omits 429 and 503, which say nothing about the webhook's configuration. */
  void countRefusal(Webhook webhook, Problem problem) {
    if (!Response.isRetryable(problem.getStatus())) {
      getRefusedCounter(webhook.name(), problem.getCode()).increment();
    }
  }

  private Counter getIgnoredCounter(String name, WebhookEvent.IgnoreCause cause, String type) {
    return Counter.builder("mailrun.webhook.ignored")
        .description("Webhook events that were answered with a 2xx and not stored")
        .tags("webhook", name, "cause", cause.name().toLowerCase(Locale.ROOT), "type", type)
        .register(registry);
  }

  private Counter getRefusedCounter(String name, String code) {
    return Counter.builder("mailrun.webhook.refused")
        .description("Webhook requests, or elements of their arrays, that got a 4xx other than 429")
        .tags("webhook", name, "code", code)
        .register(registry);
  }
}
