package dev.mailrun.cluster.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.mailrun.cluster.map.FailureDomains.Level;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rates how a replica would share failure domains with the others of its group. In each domain, a
 * further replica costs at least as much as the previous one. The domains nest, so a group that no
 * single move improves is spread as evenly as possible, and a series of improving moves ends.
 *
 * <p>A penalty has one digit for each level. A group also needs a replica in each of the first
 * leader regions, and each one that it lacks counts like an excess in a region.
 */
final class SpreadRule {
  private static final Level[] LEVELS = Level.values();
  private static final int REGION_DEPTH = 0;
  private static final int ZONE_DEPTH = 1;

  /** Exceeds the highest digit, so that each level outweighs all inner ones. */
  private static final int LEVEL_WEIGHT = 8;

  private static final int ZONE_WEIGHT = LEVEL_WEIGHT * LEVEL_WEIGHT;
  private static final int REGION_WEIGHT = LEVEL_WEIGHT * ZONE_WEIGHT;

  /** The region that leads, and the one that takes over. */
  private static final int MAX_REQUIRED_REGIONS = 2;

  private final Map<String, Long> zoneCountsByRegion;
  private final List<String> requiredRegions;

  /** Takes the domains of the nodes that can receive replicas. */
  SpreadRule(List<List<String>> paths, List<String> leaderRegions) {
    zoneCountsByRegion =
        paths.stream()
            .map(path -> path.subList(0, ZONE_DEPTH + 1))
            .distinct()
            .collect(groupingBy(SpreadRule::getRegion, counting()));
    requiredRegions =
        leaderRegions.stream()
            .filter(zoneCountsByRegion::containsKey)
            .limit(MAX_REQUIRED_REGIONS)
            .toList();
  }

  /**
   * Returns 0 if {@code added} would exceed no limit in a group of {@code replicaCount}, beside
   * {@code members} other than {@code removed}.
   */
  <T> int computePenalty(
      int replicaCount,
      List<T> members,
      @Nullable T removed,
      T added,
      Function<T, List<String>> getPath) {
    List<String> path = getPath.apply(added);
    int penalty = 0;
    for (int depth = 0; depth < LEVELS.length; depth++) {
      int count = 1 + countMembers(depth, path.get(depth), members, removed, getPath);
      penalty =
          penalty * LEVEL_WEIGHT + Math.max(0, count - getLimit(LEVELS[depth], replicaCount, path));
    }
    for (String region : requiredRegions) {
      boolean isMissing =
          !region.equals(getRegion(path))
              && countMembers(REGION_DEPTH, region, members, removed, getPath) == 0;
      penalty += isMissing ? REGION_WEIGHT : 0;
    }
    return penalty;
  }

  /** Returns the part of {@code penalty} that stems from regions. */
  static int getRegionPenalty(int penalty) {
    return penalty - penalty % REGION_WEIGHT;
  }

  /** Returns the part of {@code penalty} that stems from hosts and their addresses. */
  static int getHostPenalty(int penalty) {
    return penalty % ZONE_WEIGHT;
  }

  /** Returns whether some nodes have a region and others may be in any. */
  boolean hasUnknownRegions() {
    return zoneCountsByRegion.size() > 1 && zoneCountsByRegion.containsKey("");
  }

  private static <T> int countMembers(
      int depth,
      String domain,
      List<T> members,
      @Nullable T removed,
      Function<T, List<String>> getPath) {
    int count = 0;
    for (T member : members) {
      if (!member.equals(removed) && getPath.apply(member).get(depth).equals(domain)) {
        count++;
      }
    }
    return count;
  }

  /**
   * The outermost domains may each hold a minority if there are enough, and otherwise as few
   * replicas as possible. Allowing any minority lets unequal domains balance their load. The zones
   * of one region among several share its replicas evenly.
   */
  private int getLimit(Level level, int replicaCount, List<String> path) {
    int regionCount = Math.max(1, zoneCountsByRegion.size());
    int minority = (replicaCount - 1) / 2;
    int regionLimit = Math.max(minority, Math.ceilDiv(replicaCount, regionCount));
    return switch (level) {
      case REGION -> regionLimit;
      case ZONE -> {
        int zoneCount = zoneCountsByRegion.getOrDefault(getRegion(path), 1L).intValue();
        yield Math.max(regionCount == 1 ? minority : 0, Math.ceilDiv(regionLimit, zoneCount));
      }
      case HOST, ADDRESS -> 1;
    };
  }

  private static String getRegion(List<String> path) {
    return path.get(REGION_DEPTH);
  }
}
