package dev.mailrun.server.http;

import dev.mailrun.cluster.ClusterAdmin;
import dev.mailrun.server.partition.BackupSession;
import dev.mailrun.server.security.Webhook;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every route of a node. A new route is added here and to {@code openapi.yaml}. */
final class RouteTable {
  private RouteTable() {}

  /** Returns the routes that need only a client of the cluster. */
  static List<Route> createGatewayRoutes(
      RunService runs,
      Supplier<@Nullable String> unreadyCause,
      PrometheusMeterRegistry registry,
      Map<String, Webhook> webhooks) {
    var sendRoutes = new SendRoutes(runs);
    return Stream.of(
            sendRoutes.getRoutes(),
            new BatchRoutes(runs).getRoutes(),
            new WebhookRoutes(webhooks, sendRoutes).getRoutes(),
            new RunCommandRoutes(runs).getRoutes(),
            new TimeoutHoldRoutes(runs).getRoutes(),
            new RunQueryRoutes(runs).getRoutes(),
            new KeyQueryRoutes(runs).getRoutes(),
            new RunListRoutes(runs).getRoutes(),
            new DeadLetterRoutes(runs).getRoutes(),
            new MonitoringRoutes(unreadyCause, registry).getRoutes())
        .flatMap(List::stream)
        .toList();
  }

  static List<Route> createRoutes(
      RunService runs,
      ClusterAdmin admin,
      Supplier<@Nullable String> unreadyCause,
      PrometheusMeterRegistry registry,
      Map<String, Webhook> webhooks,
      Function<String, BackupSession> backupSessions) {
    return Stream.of(
            createGatewayRoutes(runs, unreadyCause, registry, webhooks),
            new ClusterRoutes(admin).getRoutes(),
            new BackupRoutes(backupSessions).getRoutes(),
            new RestoreRoutes(runs).getRoutes(),
            new ConsoleRoutes().getRoutes(),
            List.of(
                StaticResources.createRoute("/openapi.yaml", "openapi.yaml", "application/yaml")))
        .flatMap(List::stream)
        .toList();
  }
}
