package dev.mailrun.server.http;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.server.backup.BackupService;
import dev.mailrun.server.partition.BackupSession;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.client.ClusterClient;
import dev.mailrun.transport.netty.Addresses;
import dev.mailrun.transport.netty.NettyEventLoop;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Connects the HTTP API to a running node or gateway. */
public final class HttpApi {
  /** The parts of the node that the API uses. */
  public record Environment(
      NettyEventLoop nodeLoop,
      List<LoopClient> httpLoops,
      ClusterMember member,
      PrometheusMeterRegistry registry,
      Function<String, BackupSession> backupSessions,
      BackupService backups) {}

  /** A loop that serves HTTP, and the client that is confined to it. */
  public record LoopClient(NettyEventLoop loop, ClusterClient client) {}

  private record ClusterRunService(EventLoop loop, ClusterClient client, Duration timeout)
      implements RunService {
    @Override
    public void submit(Command command, Consumer<CommandResult> callback) {
      client.submit(command, timeout.toNanos(), callback);
    }

    @Override
    public void submitBatch(List<Command> sends, Consumer<List<CommandResult>> callback) {
      client.submitBatch(sends, timeout.toNanos(), callback);
    }

    @Override
    public int getStateMachineVersion() {
      var table = client.getRoutingTable();
      return table == null ? 0 : table.getMap().getStateMachineVersion();
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public boolean isOverloaded(String runId, int sizeBytes) {
      return client.isOverloaded(runId, sizeBytes);
    }

    @Override
    public Runnable query(Query query, Consumer<QueryResult> callback) {
      return client.query(
          query, timeout.plusMillis(Queries.getWaitMillis(query)).toNanos(), callback);
    }
  }

  private HttpApi() {}

  /** Listens on {@code address} until the result is closed. It must be called on the node loop. */
  public static Closeable start(
      Environment environment, String address, HttpSettings settings, NodeSecurity security)
      throws IOException {
    ClusterMember member = environment.member();
    HealthMetrics.register(environment.registry(), member, security);
    List<Route> nodeRoutes =
        RouteTable.createNodeRoutes(
            member.getAdmin(),
            member::findUnreadyCause,
            environment.registry(),
            environment.backupSessions(),
            environment::backups);
    List<HttpListener.LoopRoutes> loopRoutes = new ArrayList<>();
    for (LoopClient server : environment.httpLoops()) {
      List<Route> routes =
          RouteTable.createRoutes(
              new ClusterRunService(server.loop(), server.client(), settings.requestTimeout()),
              security.webhooks(),
              environment.registry(),
              nodeRoutes.stream()
                  .map(route -> route.withHandlerOn(environment.nodeLoop(), server.loop()))
                  .toList());
      loopRoutes.add(new HttpListener.LoopRoutes(server.loop(), routes));
    }
    return new HttpListener(
        loopRoutes, resolveAddress(address), settings, security, environment.registry());
  }

  /** Does the same as {@link #start} for a gateway, which is ready once it has the cluster map. */
  public static Closeable startGateway(
      NettyEventLoop loop,
      ClusterClient client,
      String address,
      HttpSettings settings,
      NodeSecurity security)
      throws IOException {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    HealthMetrics.registerProcessMeters(registry, security);
    List<Route> routes =
        RouteTable.createGatewayRoutes(
            new ClusterRunService(loop, client, settings.requestTimeout()),
            security.webhooks(),
            registry,
            new MonitoringRoutes(
                    () ->
                        client.getRoutingTable() == null
                            ? "The gateway has no cluster map yet"
                            : null,
                    registry)
                .getRoutes());
    return new HttpListener(
        List.of(new HttpListener.LoopRoutes(loop, routes)),
        resolveAddress(address),
        settings,
        security,
        registry);
  }

  private static InetSocketAddress resolveAddress(String address) throws IOException {
    InetSocketAddress parsed = Addresses.parse(address);
    return new InetSocketAddress(InetAddress.getByName(parsed.getHostString()), parsed.getPort());
  }
}
