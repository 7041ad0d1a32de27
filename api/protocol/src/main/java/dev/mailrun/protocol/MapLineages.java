package dev.mailrun.protocol;

/** Distinguishes the maps of one cluster ID that grew separately from the same single node. */
public final class MapLineages {
  private MapLineages() {}

  public static MapLineage getLineage(ClusterMap map) {
    return MapLineage.newBuilder()
        .setLastNodeId(map.getLastNodeId())
        .putAllGrowthTokens(map.getGrowthTokensMap())
        .build();
  }

  /**
   * Returns whether a node ID that both have assigned has different growth tokens. No map drops a
   * token, so a missing one differs too.
   */
  public static boolean hasDiverged(ClusterMap map, MapLineage lineage) {
    MapLineage own = getLineage(map);
    return lacksToken(own, lineage) || lacksToken(lineage, own);
  }

  private static boolean lacksToken(MapLineage lineage, MapLineage other) {
    return other.getGrowthTokensMap().entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey() <= lineage.getLastNodeId()
                    && lineage.getGrowthTokensOrDefault(entry.getKey(), 0) != entry.getValue());
  }
}
