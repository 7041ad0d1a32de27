package dev.mailrun.server.http;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.server.environment.Grant;
import dev.mailrun.server.security.Webhook;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The route for senders that authenticate with a signature instead of a token. They read only the
 * status and retry everything but a 2xx, so a 2xx means that each event is durable or ignored.
 */
final class WebhookRoutes {
  private final Supplier<Map<String, Webhook>> webhooks;
  private final RunAccess runs;
  private final WebhookMetrics metrics;

  WebhookRoutes(Supplier<Map<String, Webhook>> webhooks, RunAccess runs, MeterRegistry registry) {
    this.webhooks = webhooks;
    this.runs = runs;
    this.metrics = new WebhookMetrics(registry);
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(HttpMethod.POST, "/v1/webhooks/{webhook}", null, this::receiveWebhook)
            .withAdmission(this::raiseLimitForArray)
            .withMaxBodyBytes(Limits.MAX_PAYLOAD_BYTES));
  }

  private void raiseLimitForArray(Exchange exchange) {
    Webhook webhook = webhooks.get().get(exchange.getPathParameter("{webhook}"));
    if (webhook != null && webhook.eventsPointer() != null) {
      exchange.setMaxBodyBytes(Limits.MAX_BATCH_BYTES);
    }
  }

  private void receiveWebhook(Exchange exchange) {
    Webhook webhook = webhooks.get().get(exchange.getPathParameter("{webhook}"));
    if (webhook == null) {
      throw new Problem(
          HttpResponseStatus.NOT_FOUND, "webhook_not_found", "No webhook has this name");
    }
    try {
      if (!webhook.verifier().isValid(exchange::getRawHeader, exchange.getBody(), Instant.now())) {
        throw new Problem(
            HttpResponseStatus.FORBIDDEN,
            "invalid_signature",
            webhook.verifier().describeFailure());
      }
      exchange.setCaller("", new Grant("", Set.of(Permission.SEND), webhook.prefix()));
      var reader = new WebhookReader(webhook, exchange);
      if (webhook.eventsPointer() == null) {
        handleEvent(exchange, webhook, reader.readBody());
      } else {
        handleArray(exchange, webhook, reader.readArray(webhook.eventsPointer()));
      }
    } catch (Problem problem) {
      metrics.countRefusal(webhook, problem);
      throw problem;
    }
  }

  private void handleEvent(Exchange exchange, Webhook webhook, WebhookEvent event) {
    switch (event) {
      case WebhookEvent.Invalid invalid -> throw invalid.problem();
      case WebhookEvent.Ignored ignored -> {
        metrics.countIgnored(webhook, ignored);
        exchange.respond(RunCommandRoutes.describeOutcome(HttpResponseStatus.OK, "ignored"));
      }
      case WebhookEvent.Send send ->
          runs.submit(
              exchange,
              send.command(),
              exchange.guard(
                  result -> {
                    var answer = new SendAnswer(result, send.referenceId(), false);
                    Problem problem = findProblem(answer);
                    if (problem != null) {
                      metrics.countRefusal(webhook, problem);
                    }
                    exchange.respond(problem == null ? answer.toResponse() : problem.toResponse());
                  }));
    }
  }

  private void handleArray(Exchange exchange, Webhook webhook, List<WebhookEvent> events) {
    List<Command> sends = new ArrayList<>(events.size());
    for (WebhookEvent event : events) {
      if (event instanceof WebhookEvent.Send send) {
        sends.add(send.command());
      }
    }
    runs.submitBatch(
        exchange,
        sends,
        exchange.guard(
            results -> exchange.respond(answerArray(webhook, events, results.iterator()))));
  }

  /** {@code results} has an element for each send in {@code events}. */
  private Response answerArray(
      Webhook webhook, List<WebhookEvent> events, Iterator<CommandResult> results) {
    List<Json.FieldWriter> writers = new ArrayList<>(events.size());
    List<Problem> problems = new ArrayList<>();
    for (WebhookEvent event : events) {
      switch (event) {
        case WebhookEvent.Invalid invalid -> {
          problems.add(invalid.problem());
          writers.add(invalid.problem()::writeFields);
        }
        case WebhookEvent.Ignored ignored -> {
          metrics.countIgnored(webhook, ignored);
          writers.add(
              json -> {
                json.writeNumberField("status", HttpResponseStatus.OK.code());
                json.writeStringField("outcome", "ignored");
              });
        }
        case WebhookEvent.Send send -> {
          var answer = new SendAnswer(results.next(), send.referenceId(), false);
          Problem problem = findProblem(answer);
          if (problem != null) {
            problems.add(problem);
          }
          writers.add(problem == null ? answer::writeBatchResult : problem::writeFields);
        }
      }
    }
    problems.forEach(problem -> metrics.countRefusal(webhook, problem));
    Json.FieldWriter resultList =
        json -> Json.writeList(json, "results", writers, (output, writer) -> writer.write(output));
    return problems.isEmpty()
        ? Response.json(HttpResponseStatus.OK, resultList)
        : summarizeProblems(problems, events.size()).toResponse(resultList);
  }

  /** A conflict may be another event with the same ID, which a 2xx would make its sender drop. */
  private static @Nullable Problem findProblem(SendAnswer answer) {
    if (!answer.isStored()) {
      return answer.createProblem();
    }
    return answer.result().getConflict()
        ? new Problem(
                HttpResponseStatus.CONFLICT,
                "reference_conflict",
                "An event with this reference ID and another name or payload is stored, so this one is not")
            .withMember("referenceId", answer.referenceId())
        : null;
  }

  /** A retryable status takes precedence, because some senders do not retry a 4xx. */
  private static Problem summarizeProblems(List<Problem> problems, int eventCount) {
    Problem decisive =
        problems.stream()
            .filter(problem -> Response.isRetryable(problem.getStatus()))
            .findFirst()
            .orElse(problems.getFirst());
    return new Problem(
        decisive.getStatus(),
        "partial_failure",
        "%d of %d events failed, at least one with %s; see \"results\". It is safe to repeat the request"
            .formatted(problems.size(), eventCount, decisive.getCode()));
  }
}
