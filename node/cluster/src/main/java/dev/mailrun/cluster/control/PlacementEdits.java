package dev.mailrun.cluster.control;

import static dev.mailrun.cluster.AdminErrors.createError;
import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static dev.mailrun.cluster.wire.AdminError.Code.INVALID_ARGUMENT;

import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.placement.PlacementRules;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.ChangePlacementRequest;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeIntent;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks and applies an operator's change of the replication factor or the leader regions. */
final class PlacementEdits {
  private PlacementEdits() {}

  /** Returns null if {@code request} can be applied to {@code map}. */
  static @Nullable AdminResponse findError(ClusterMap map, ChangePlacementRequest request) {
    int factor = request.getReplicationFactor();
    if (factor != 0 && !PlacementRules.isValidReplicationFactor(factor)) {
      return createError(INVALID_ARGUMENT, "The replication factor must be 3 or 5, not " + factor);
    }
    List<NodeInfo> stayingNodes =
        map.getNodesList().stream()
            .filter(node -> node.getIntent() == NodeIntent.NODE_INTENT_SERVE)
            .toList();
    if (factor > map.getReplicationFactor() && factor > stayingNodes.size()) {
      return createError(
          FAILED_PRECONDITION,
          "Replication factor %d needs as many nodes, but the cluster has %d"
              .formatted(factor, stayingNodes.size()));
    }
    List<String> knownRegions =
        stayingNodes.stream()
            .map(NodeInfo::getRegion)
            .filter(region -> !region.isEmpty())
            .distinct()
            .sorted()
            .toList();
    List<String> regions = request.getLeaderRegionsList();
    if (!knownRegions.containsAll(regions) || Set.copyOf(regions).size() < regions.size()) {
      return createError(
          INVALID_ARGUMENT, "The leader regions must be distinct, and among " + knownRegions);
    }
    return null;
  }

  /** Returns whether {@code map} has the requested values. */
  static boolean isApplied(ClusterMap map, ChangePlacementRequest request) {
    return setValues(map, request).equals(map);
  }

  /** Also raises the revision of the settings, which orders all changes by operators. */
  static ClusterMap changePlacement(ClusterMap map, ChangePlacementRequest request) {
    return SettingsEdits.changeSettings(
        setValues(map, request), ClusterSettings.getDefaultInstance());
  }

  private static ClusterMap setValues(ClusterMap map, ChangePlacementRequest request) {
    ClusterMap.Builder next = map.toBuilder();
    if (request.getReplicationFactor() != 0) {
      next.setReplicationFactor(request.getReplicationFactor());
    }
    if (request.getSetsLeaderRegions()) {
      next.clearLeaderRegions().addAllLeaderRegions(request.getLeaderRegionsList());
    }
    return next.build();
  }
}
