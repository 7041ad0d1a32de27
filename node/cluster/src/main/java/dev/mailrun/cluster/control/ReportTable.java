package dev.mailrun.cluster.control;

import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.cluster.wire.NodeReport;
import dev.mailrun.protocol.Fitness;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The recent reports that a leading controller holds in memory. They are never replicated. */
final class ReportTable {
  private static final int TTL_TICKS = 5;

  private final Map<Integer, NodeReport> reportsByNodeId = new TreeMap<>();
  private final Map<Integer, Long> receiptTicksByNodeId = new HashMap<>();

  private final Map<Integer, Long> creationNanosByNodeId = new HashMap<>();
  private long tickCount;

  void tick() {
    tickCount++;
    receiptTicksByNodeId.values().removeIf(tick -> tickCount - tick > TTL_TICKS);
    reportsByNodeId.keySet().retainAll(receiptTicksByNodeId.keySet());
    creationNanosByNodeId.keySet().retainAll(receiptTicksByNodeId.keySet());
  }

  long getTickCount() {
    return tickCount;
  }

  void add(NodeReport report, long creationNanos) {
    creationNanosByNodeId.put(report.getNodeId(), creationNanos);
    reportsByNodeId.put(report.getNodeId(), report);
    receiptTicksByNodeId.put(report.getNodeId(), tickCount);
  }

  /** Returns {@link Integer#MAX_VALUE} for a node without a recent report. */
  long getAgeMillis(int nodeId, long nowNanos) {
    Long creationNanos = creationNanosByNodeId.get(nodeId);
    return creationNanos == null
        ? Integer.MAX_VALUE
        : Math.ceilDiv(nowNanos - creationNanos, 1_000_000);
  }

  boolean isSuspect(int nodeId, int groupId) {
    NodeReport report = findReport(nodeId);
    return report != null && report.getSuspectGroupIdsList().contains(groupId);
  }

  @Nullable NodeReport findReport(int nodeId) {
    return reportsByNodeId.get(nodeId);
  }

  /** Returns, for each group, the report of the leader with the highest term. */
  Map<Integer, LeaderReport> indexLeaderReports() {
    Map<Integer, LeaderReport> leaders = new HashMap<>();
    for (NodeReport node : reportsByNodeId.values()) {
      for (GroupReport group : node.getGroupsList()) {
        leaders.merge(
            group.getGroupId(),
            new LeaderReport(node.getNodeId(), group),
            (a, b) -> a.report().getTerm() >= b.report().getTerm() ? a : b);
      }
    }
    return leaders;
  }

  Set<Integer> listImpairedNodeIds() {
    return reportsByNodeId.values().stream()
        .filter(report -> report.getFitnessValue() >= Fitness.FITNESS_CATCHING_UP_VALUE)
        .map(NodeReport::getNodeId)
        .collect(Collectors.toSet());
  }

  Set<Integer> listLeadershipAcceptorIds() {
    return reportsByNodeId.values().stream()
        .filter(NodeReport::getAcceptsLeadership)
        .map(NodeReport::getNodeId)
        .collect(Collectors.toSet());
  }

  boolean hasCatchingUpNode() {
    return reportsByNodeId.values().stream()
        .anyMatch(report -> report.getFitness() == Fitness.FITNESS_CATCHING_UP);
  }

  Map<Integer, Integer> indexCapacityPercents() {
    return reportsByNodeId.values().stream()
        .filter(NodeReport::hasCapacityPercent)
        .collect(Collectors.toMap(NodeReport::getNodeId, NodeReport::getCapacityPercent));
  }

  /** Omits a node whose report preceded its first measurement. */
  Map<Integer, Long> indexFreeDiskBytes() {
    Map<Integer, Long> freeBytes = new HashMap<>();
    reportsByNodeId.forEach((nodeId, report) -> freeBytes.put(nodeId, report.getFreeDiskBytes()));
    freeBytes.values().removeIf(bytes -> bytes == 0);
    return freeBytes;
  }
}
