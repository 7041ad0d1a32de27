package dev.mailrun.server.http;

import dev.mailrun.cluster.ClusterAdmin;
import dev.mailrun.server.backup.BackupService;
import dev.mailrun.server.partition.BackupSession;
import dev.mailrun.server.security.Webhook;
import io.micrometer.core.instrument.MeterRegistry;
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

  /**
   * Returns the routes of one loop that need only a client of the cluster, and {@code otherRoutes}.
   */
  static List<Route> createGatewayRoutes(
      RunService service,
      Supplier<Map<String, Webhook>> webhooks,
      MeterRegistry registry,
      List<Route> otherRoutes) {
    var runs = new RunAccess(service);
    Stream<Route> runRoutes =
        Stream.of(
                new SendRoutes(runs).getRoutes(),
                new BatchRoutes(runs).getRoutes(),
                new WebhookRoutes(webhooks, runs, registry).getRoutes(),
                new RunCommandRoutes(runs).getRoutes(),
                new RunActionRoutes(runs).getRoutes(),
                new RunQueryRoutes(runs).getRoutes(),
                new KeyQueryRoutes(runs).getRoutes(),
                new RunListRoutes(runs).getRoutes(),
                new DeadLetterRoutes(runs).getRoutes(),
                new ChangeRoutes(runs).getRoutes())
            .flatMap(List::stream);
    return Stream.concat(runRoutes.map(Route::withPrefixSupport), otherRoutes.stream()).toList();
  }

  /** Returns the routes that exist once in a node, and whose handlers run on the node loop. */
  static List<Route> createNodeRoutes(
      ClusterAdmin admin,
      Supplier<@Nullable String> unreadyCause,
      PrometheusMeterRegistry registry,
      Function<String, BackupSession> backupSessions,
      Supplier<BackupService> backups) {
    return Stream.of(
            new MonitoringRoutes(unreadyCause, registry).getRoutes(),
            new ClusterRoutes(admin, () -> backups.get().findHealth()).getRoutes(),
            new StoredBackupRoutes(() -> backups.get().findRestoreService()).getRoutes(),
            new BackupRoutes(backupSessions).getRoutes())
        .flatMap(List::stream)
        .toList();
  }

  /** Returns all routes of one loop of a node. */
  static List<Route> createRoutes(
      RunService runs,
      Supplier<Map<String, Webhook>> webhooks,
      MeterRegistry registry,
      List<Route> nodeRoutes) {
    return Stream.of(
            createGatewayRoutes(runs, webhooks, registry, nodeRoutes),
            new RestoreRoutes(new RunAccess(runs)).getRoutes(),
            new ConsoleRoutes().getRoutes(),
            List.of(
                StaticResources.createRoute("/openapi.yaml", "openapi.yaml", "application/yaml")))
        .flatMap(List::stream)
        .toList();
  }
}
