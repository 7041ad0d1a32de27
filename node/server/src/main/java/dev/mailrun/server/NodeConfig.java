package dev.mailrun.server;

import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.server.environment.NodeLimits;
import java.time.Duration;

/**
 * The settings of a {@link Node}.
 *
 * @param policy the retention periods and the quota; the cluster chooses the state machine version
 */
public record NodeConfig(
    MemberSettings member,
    String clientListenAddress,
    PartitionPolicy policy,
    ReplicationSettings replication,
    Resources resources,
    NodeLimits limits) {
  /** Creates a configuration with the limits of production. */
  public NodeConfig(
      MemberSettings member,
      String clientListenAddress,
      PartitionPolicy policy,
      ReplicationSettings replication,
      Resources resources) {
    this(member, clientListenAddress, policy, replication, resources, NodeLimits.DEFAULT);
  }

  /** Creates a configuration with the default policy and tuning. */
  public NodeConfig(MemberSettings member, String clientListenAddress) {
    this(
        member,
        clientListenAddress,
        PartitionEngine.DEFAULT_POLICY,
        ReplicationSettings.DEFAULT,
        Resources.DEFAULT);
  }

  /**
   * How a node spends memory, disk and latency.
   *
   * @param runCacheBytes the heap for run records that are not in use
   * @param minFreeDiskBytes the free space below which starts and sends are refused
   * @param maxLinger the longest time between turns that have work
   */
  public record Resources(long runCacheBytes, long minFreeDiskBytes, Duration maxLinger) {
    public static final Resources DEFAULT =
        new Resources(2L << 20, 768L << 20, Duration.ofMillis(32));
  }
}
