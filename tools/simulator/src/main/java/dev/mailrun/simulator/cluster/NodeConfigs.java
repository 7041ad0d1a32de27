package dev.mailrun.simulator.cluster;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.NodeLocation;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.server.NodeConfig;
import dev.mailrun.simulator.runtime.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The configuration of simulated nodes. Election, clock and worker timeouts are the production
 * defaults, because P7 depends on them. Sizes and the controller's timeouts are scaled down.
 */
final class NodeConfigs {
  private static final String CLIENT_PORT_SUFFIX = ":7421";
  private static final int MAX_SEED_COUNT = 5;
  private static final long MIN_FREE_DISK_BYTES = 1 << 20;
  private static final ClusterTimeouts TIMEOUTS =
      new ClusterTimeouts(Duration.ofMillis(400), Duration.ofSeconds(2), Duration.ofSeconds(1));

  private NodeConfigs() {}

  static String getNodeName(int index) {
    return "node" + (index + 1);
  }

  static List<String> listClientSeeds(ClusterShape shape) {
    return listSeeds(shape, CLIENT_PORT_SUFFIX);
  }

  private static List<String> listSeeds(ClusterShape shape, String portSuffix) {
    return IntStream.range(0, Math.min(shape.nodeCount(), MAX_SEED_COUNT))
        .mapToObj(i -> getNodeName(i) + portSuffix)
        .toList();
  }

  static NodeConfig create(int index, ClusterShape shape) {
    String name = getNodeName(index);
    String peerAddress = name + SimulatedNetwork.PEER_PORT_SUFFIX;
    String clientAddress = name + CLIENT_PORT_SUFFIX;
    var member =
        new MemberSettings(
            name,
            new NodeLocation(
                shape.regionIndexes().isEmpty()
                    ? ""
                    : SimulatedNetwork.REGION_NAMES.get(shape.regionIndexes().get(index)),
                shape.zoneCount() == 0 ? "" : "zone" + index % shape.zoneCount(),
                "",
                shape.hostIds().isEmpty() ? 0 : shape.hostIds().get(index)),
            peerAddress,
            peerAddress,
            clientAddress,
            name + ":7420",
            listSeeds(shape, SimulatedNetwork.PEER_PORT_SUFFIX),
            TIMEOUTS);
    var resources =
        new NodeConfig.Resources(
            shape.limits().runCacheBytes(),
            MIN_FREE_DISK_BYTES,
            NodeConfig.Resources.DEFAULT.maxLinger());
    return new NodeConfig(
        member,
        clientAddress,
        index == 0 ? shape.policy() : shortenRetention(shape.policy()),
        limitBacklog(
            createReplicationSettings(shape.smallBuffers()), shape.limits().maxBacklogBytes()),
        resources,
        shape.limits().node());
  }

  private static ReplicationSettings limitBacklog(ReplicationSettings settings, long maxBytes) {
    ReplicationSettings.Apply apply = settings.apply();
    return new ReplicationSettings(
        settings.tickInterval(),
        settings.raft(),
        settings.log(),
        new ReplicationSettings.Apply(
            Math.min(maxBytes, apply.maxBacklogBytes()),
            apply.announceBytes(),
            apply.checkpointInterval(),
            apply.checkpointBytes()),
        settings.snapshots(),
        ReplicationSettings.DiskVerification.DEFAULT);
  }

  /** The cluster adopts the longest retention of its nodes, so this value must have no effect. */
  private static PartitionPolicy shortenRetention(PartitionPolicy policy) {
    return policy.toBuilder().setRunRetentionMs(policy.getRunRetentionMs() * 7 / 8).build();
  }

  private static ReplicationSettings createReplicationSettings(boolean smallBuffers) {
    ReplicationSettings tiny = ReplicationSettings.TINY;
    ReplicationSettings defaults = ReplicationSettings.DEFAULT;
    if (smallBuffers) {
      return tiny;
    }
    // Zero-filling production segments would dominate the cost of a seed.
    var log =
        new ReplicationSettings.Log(
            tiny.log().files(),
            defaults.log().flushIntervalBytes(),
            defaults.log().retainedBytes(),
            defaults.log().maxRetainedBytes(),
            defaults.log().spareDiskBytes(),
            defaults.log().cachedBytes());
    return new ReplicationSettings(
        defaults.tickInterval(),
        defaults.raft(),
        log,
        defaults.apply(),
        new ReplicationSettings.Snapshots(
            defaults.snapshots().chunkBytes(),
            defaults.snapshots().bytesPerSecond(),
            defaults.snapshots().minFreeBytes(),
            tiny.snapshots().resumeTimeout()),
        ReplicationSettings.DiskVerification.DEFAULT);
  }
}
