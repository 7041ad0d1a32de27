package dev.mailrun.server.http;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.server.security.Reloadable;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The meters of the process and of its replicas. They are sums over the node, so the number of time
 * series does not grow with the number of partitions. They must be read on the node's loop.
 */
final class HealthMetrics {
  private final MeterRegistry registry;
  private final ClusterMember member;

  private HealthMetrics(MeterRegistry registry, ClusterMember member) {
    this.registry = registry;
    this.member = member;
  }

  static void register(MeterRegistry registry, ClusterMember member, NodeSecurity security) {
    registerProcessMeters(registry, security);
    new HealthMetrics(registry, member).registerReplicaMeters();
  }

  static void registerProcessMeters(MeterRegistry registry, NodeSecurity security) {
    Supplier<Instant> expiry = security.certificateExpiry();
    Gauge.builder(
            "mailrun.certificate.expiry.seconds",
            () ->
                expiry == null ? Double.POSITIVE_INFINITY : (double) expiry.get().getEpochSecond())
        .description("When the node certificate expires")
        .register(registry);
    Gauge.builder(
            "mailrun.credentials.invalid",
            () -> security.sources().stream().filter(Reloadable::hasError).count())
        .description("How many of tokens, certificates and webhooks cannot be reloaded")
        .register(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    FunctionCounter.builder(
            "process.cpu.seconds",
            ProcessHandle.current(),
            process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3)
        .description("User and system CPU time of the process")
        .register(registry);
  }

  private void registerReplicaMeters() {
    addGauge("mailrun.ready", "1 if the node is ready", () -> member.isReady() ? 1 : 0);
    addGauge(
        "mailrun.clock.ahead.seconds",
        "How far cluster time, or a log's time, is ahead of a majority of wall clocks",
        () -> {
          ClusterClock.WallComparison comparison = member.getClock().compareToWallClocks();
          return comparison == null ? 0 : comparison.aheadMillis() / 1e3;
        });
    addGauge("mailrun.peer.connections", "Connections to peers", member::getPeerConnectionCount);
    addSum("mailrun.replicas", "Replicas on this node", _ -> 1);
    addSum(
        "mailrun.replicas.leading",
        "Replicas that lead their group",
        replica -> replica.role() == ReplicaStatus.Role.LEADER ? 1 : 0);
    addSum(
        "mailrun.replicas.leaderless",
        "Replicas that know no leader",
        replica -> replica.leaderNodeId() == 0 ? 1 : 0);
    addSum(
        "mailrun.replicas.suspect",
        "Replicas that may have lost data and do not vote",
        replica -> replica.suspect() ? 1 : 0);
    addSum(
        "mailrun.replicas.lagging.followers",
        "Followers of this node's leaders that are unreachable or behind",
        replica -> replica.followers().stream().filter(follower -> !follower.caughtUp()).count());
    addSum(
        "mailrun.replicas.unapplied.entries",
        "Log entries that are not yet applied",
        replica -> replica.lastIndex() - replica.appliedIndex());
    addSum("mailrun.replicas.size.bytes", "Estimated size of the state", ReplicaStatus::sizeBytes);
  }

  private void addSum(String name, String description, ToLongFunction<ReplicaStatus> value) {
    addGauge(name, description, () -> member.listReplicas().stream().mapToLong(value).sum());
  }

  private void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder(name, value).description(description).register(registry);
  }
}
