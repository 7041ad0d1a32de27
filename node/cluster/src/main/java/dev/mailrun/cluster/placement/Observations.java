package dev.mailrun.cluster.placement;

import dev.mailrun.cluster.wire.GroupReport;
import java.util.Map;
import java.util.Set;

/**
 * What the controller knows beyond the map. The planners only look keys up in these collections.
 *
 * @param reportsByGroupId the groups that have a leader
 * @param leaderIdsByGroupId the nodes that lead those groups, preferred or not
 * @param loadRatiosByPartitionId load per slot relative to the cluster's; 1 if missing
 * @param freeBytesByNodeId the nodes that have reported; only they receive replicas
 * @param capacityPercentsByNodeId how much each node should lead; 100 if missing
 * @param impairedNodeIds the nodes that are unfit to lead, catching up or warming up; balancing
 *     gives them no replica and no leadership
 * @param leadershipAcceptorIds the nodes that may get a leadership even if they are impaired
 * @param lostNodeIds the nodes that have been dead for long enough to be replaced
 * @param stalledGroupIds the groups whose move has timed out
 * @param loadKnown false while {@code loadRatiosByPartitionId} is not yet meaningful
 * @param round a counter that rotates bounded searches through a large cluster
 */
public record Observations(
    Map<Integer, GroupReport> reportsByGroupId,
    Map<Integer, Integer> leaderIdsByGroupId,
    Map<Integer, Double> loadRatiosByPartitionId,
    Map<Integer, Long> freeBytesByNodeId,
    Map<Integer, Integer> capacityPercentsByNodeId,
    Set<Integer> impairedNodeIds,
    Set<Integer> leadershipAcceptorIds,
    Set<Integer> lostNodeIds,
    Set<Integer> stalledGroupIds,
    boolean loadKnown,
    long round) {}
