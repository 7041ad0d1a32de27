package dev.mailrun.cluster.control;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.protocol.PartitionInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds moves that do not finish although their nodes are alive, as when the leader cannot reach
 * the receiver. Such a move would otherwise hold its share of the move budget forever.
 */
final class MoveTimer {
  private static final int NODE_TIMEOUTS_PER_MOVE = 6;
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  private final ClusterTimeouts timeouts;

  /** A move that gets another target has another key, and so starts again. */
  private Map<PartitionInfo, Long> startTicksByMove = new HashMap<>();

  MoveTimer(ClusterTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  Set<Integer> findStalledGroupIds(
      Topology topology, Map<Integer, LeaderReport> leaders, long tickCount) {
    Map<PartitionInfo, Long> startTicks = new HashMap<>();
    Set<Integer> stalledGroupIds = new HashSet<>();
    for (PartitionInfo group : topology.listGroups()) {
      LeaderReport leader = leaders.get(group.getId());
      if (leader != null && Topology.isMoving(group)) {
        long startTick = startTicksByMove.getOrDefault(group, tickCount);
        startTicks.put(group, startTick);
        if (tickCount - startTick > computeTimeoutTicks(leader)) {
          stalledGroupIds.add(group.getId());
        }
      }
    }
    startTicksByMove = startTicks;
    return stalledGroupIds;
  }

  private long computeTimeoutTicks(LeaderReport leader) {
    Duration copyTime = Duration.ofSeconds(leader.report().getSizeBytes() / MIN_BYTES_PER_SECOND);
    return timeouts.countIntervals(
        timeouts.nodeTimeout().multipliedBy(NODE_TIMEOUTS_PER_MOVE).plus(copyTime));
  }
}
