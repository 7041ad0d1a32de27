package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.engine.command.Permission;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes for load balancers and Prometheus. The health routes need no token. */
final class MonitoringRoutes {
  private static final String PROMETHEUS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final Supplier<@Nullable String> unreadyCause;
  private final PrometheusMeterRegistry registry;

  /** {@code unreadyCause} supplies null while the process is ready. */
  MonitoringRoutes(Supplier<@Nullable String> unreadyCause, PrometheusMeterRegistry registry) {
    this.unreadyCause = unreadyCause;
    this.registry = registry;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.of(GET, "/health/ready", null, this::showReadiness),
        Route.of(GET, "/health/live", null, exchange -> sendStatus(exchange, "live")),
        Route.of(GET, "/metrics", Permission.METRICS, this::showMetrics));
  }

  private void showReadiness(Exchange exchange) {
    String cause = unreadyCause.get();
    if (cause != null) {
      throw new Problem(HttpResponseStatus.SERVICE_UNAVAILABLE, "not_ready", cause);
    }
    sendStatus(exchange, "ready");
  }

  private void showMetrics(Exchange exchange) {
    exchange.respond(new Response(OK, PROMETHEUS_TYPE, registry.scrape().getBytes(UTF_8)));
  }

  private static void sendStatus(Exchange exchange, String status) {
    exchange.respond(
        Response.json(
            OK,
            json -> {
              json.writeStringField("status", status);
              json.writeNumberField("pid", ProcessHandle.current().pid());
            }));
  }
}
